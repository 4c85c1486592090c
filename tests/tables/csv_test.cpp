#include <gtest/gtest.h>

#include <cmath>

#include "tables/csv_reader.hpp"
#include "tables/csv_writer.hpp"
#include "tables/refusal.hpp"

namespace meridian::tables {
namespace {

using Rows = std::vector<std::tuple<std::int64_t, std::string, double>>;

Rows read(std::string_view text) {
  CsvReader table = CsvReader::from_text(text, "t.csv", {"to_bus", "value"});
  Rows rows;
  while (table.next()) {
    rows.emplace_back(table.integer(table.column("to_bus"), 1, 99'999), table.text(table.column("name")),
                      table.number(table.column("value")));
  }
  return rows;
}

TEST(CsvReader, ReadsATableHoweverItWasSaved) {
  const Rows expected{{7, "North, \"old\"", 0.5}, {1200, "", -2}};
  for (const char* text : {
           "to_bus,name,value\n7,\"North, \"\"old\"\"\",0.5\n1200,,-2\n",
           "\xEF\xBB\xBFTo Bus;Name;VALUE;\r\n7;North, \"old\";0,5;\r\n;;;\r\n1200;;-2",
           "Survey, January\n\nvalue\tname\textra\tToBus\r+5E-1\t North, \"old\" \tx\t7.0\r\xE2\x88\x92"
           "2\t\t\t1200\r",
           "sep=|\nto_bus|value|name\n7|.5|North, \"old\"\n# again\nto_bus|value|name\n1.2E+03|-2\xC2\xA0\n",
       }) {
    EXPECT_EQ(read(text), expected) << text;
  }
}

TEST(CsvReader, NamesTheLineAndCause) {
  EXPECT_REFUSED(read("title\nto_bus,valeu\n"), "t.csv:2: there is no column named value");
  EXPECT_REFUSED(read("to_bus,value,Value\n1,2,3"), "t.csv:1: two columns are named value");
  EXPECT_REFUSED(read("to_bus,value,name\n1,2,\"a\nb\"\n2,x"),
                 "t.csv:4: value is \"x\"; it should be a number");
  EXPECT_REFUSED(read("to_bus,value\n1,nan"), "t.csv:2: value is \"nan\"");
  EXPECT_REFUSED(read("to_bus,value\n1"), "t.csv:2: value is empty");
  EXPECT_REFUSED(read("to_bus,value\n1,\"2\n3,4\n"), "t.csv:2: a quotation mark is never closed");
  EXPECT_REFUSED(read(std::string_view("\xFF\xFEt\0o\0", 6)), "t.csv:1: this isn't UTF-8");
  EXPECT_REFUSED(read("to_bus,value\n" + std::string(2 << 20, '1')), "t.csv:2: a line is longer");
}

TEST(CsvReader, RefusesNumbersWithTwoMeanings) {
  EXPECT_REFUSED(read("to_bus,value\n1,0,5"), "t.csv:2: this row has 3 cells");
  EXPECT_REFUSED(read("to_bus,value\n1,\"1,234\""), "t.csv:2: value is \"1,234\"");
  EXPECT_REFUSED(read("to_bus;value\n1;0,5\n1;1.234"), "t.csv:3: value is \"1.234\"");
  EXPECT_REFUSED(read("to_bus;value\n12.000;1"), "t.csv:2: to_bus is \"12.000\"");
}

TEST(CsvReader, APointThatMayMarkThousandsNeedsAnotherNumberToTell) {
  const auto first = [](std::string_view text) {
    CsvReader table = CsvReader::from_text(text, "t.csv", {"mw"});
    std::vector<double> values;
    while (table.next()) values.push_back(table.quantity(table.column("mw")));
    return values.front();
  };
  EXPECT_REFUSED(first("bus;mw\n1;-1.450\n2;900"), "t.csv:2: mw is \"-1.450\", and its point may be");
  EXPECT_REFUSED(first("bus\tmw\n1\t1.450\n2\t0,5"), "t.csv:2: mw is \"1.450\"");
  EXPECT_EQ(first("bus;mw\n1;1.450\n2;0.125"), 1.45);
  EXPECT_EQ(first("bus;mw\n1;1.45"), 1.45);
  EXPECT_EQ(first("bus,mw\n1,1.450"), 1.45);
}

TEST(CsvReader, PassesOverCommentsThatHoldSeparators) {
  EXPECT_EQ(read("to_bus,value\n# West, then east, then north\n#1,5\n\"# a, b\",\n2,3\n"),
            (Rows{{2, "", 3}}));
  ::testing::internal::CaptureStderr();
  EXPECT_EQ(read("name,to_bus,value\n# West,,\n# Retired,1,5\n#2,2,3\n"), (Rows{{2, "#2", 3}}));
  const std::string said = ::testing::internal::GetCapturedStderr();
  EXPECT_EQ(said.find("t.csv:2"), std::string::npos);
  EXPECT_NE(said.find("t.csv:3: \"# Retired\" is taken for a comment"), std::string::npos);
  EXPECT_NE(said.find("t.csv:4: \"#2\" is taken for text"), std::string::npos);
}

TEST(CsvReader, TakesNoSpreadsheetsErrorForACommentInSilence) {
  for (const std::string error : {"#N/A", "#VALUE!", "#NAME?", "#Н/Д", "#¡VALOR!", "#DIV/0!"})
    EXPECT_REFUSED(read("to_bus,value\n" + error + ",3\n"), "t.csv:2: ");
  for (const std::string error : {"#NV", "#YOK", "#NENÍ_K_DISPOZICI", "#######"}) {
    ::testing::internal::CaptureStderr();
    EXPECT_EQ(read("to_bus,value\n" + error + ",3\n#Rewired in May, see the drawing\n#7,1\n"), Rows{});
    const std::string said = ::testing::internal::GetCapturedStderr();
    EXPECT_TRUE(said.starts_with("meridian: t.csv:2: ") && said.find('\n') == said.size() - 1) << said;
  }
}

TEST(CsvReader, CountsLinesAcrossItsBuffer) {
  std::string text = "to_bus,value\r\n";
  for (int row = 1; row <= 99'999; ++row) text += fmt::format("{},1\r\n", row);
  EXPECT_EQ(read(text).size(), 99'999U);
  EXPECT_REFUSED(read(text + "0,1"), "t.csv:100001: to_bus");
}

TEST(CsvWriter, KeepsTextFromBecomingAFormulaAndReadsItBack) {
  std::string text;
  CsvWriter writer(CsvWriter::append_to(text), {"to_bus", "name", "value"});
  Rows rows;
  for (const char* name : {"=1+1", "-x", "@a", "'b", "a;=b"}) {
    writer.row(1, name, -0.1);
    rows.emplace_back(1, name, -0.1);
  }
  writer.finish();
  EXPECT_EQ(text, "to_bus,name,value\n1,'=1+1,-0.1\n1,'-x,-0.1\n1,'@a,-0.1\n1,''b,-0.1\n1,\"a;=b\",-0.1\n");
  EXPECT_EQ(read(text), rows);
}

TEST(CsvWriter, WritesTimesAndGaps) {
  std::string text;
  CsvWriter writer(CsvWriter::append_to(text), {});
  writer.row(Instant{1'500'000us}, std::nan(""), Fixed{2.0 / 3, 2});
  writer.finish();
  EXPECT_EQ(text, "1970-01-01T00:00:01.500000Z,,0.67\n");
}

}  // namespace
}  // namespace meridian::tables
