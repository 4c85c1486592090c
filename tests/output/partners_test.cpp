#include "output/sttp/partners.hpp"

#include <fstream>

#include "support/files.hpp"

namespace meridian::output {
namespace {

// The sanitizers watch each refusal unwind a row that is half built.
TEST(PartnersTable, NamesTheLineOfASlipInAnyCell) {
  const testing::ScratchFolder folder;
  site::Site site;
  site.folder = folder.path();
  site.settings.rate.per_second = 60;
  const auto read = [&](const std::vector<std::string>& row) {
    std::ofstream(site.folder / "partners.csv")
        << "host,partner,port,status_port,stations,buses,flows,status,rate,wait_ms\n"
        << fmt::format("127.0.0.1,{}\n", fmt::join(row, ","));
    return read_partners(site);
  };
  const std::vector<std::string> sound{"east", "7170", "7171", "1 2", "5 6", "yes", "checked", "30", "100"};
  EXPECT_EQ(read(sound).size(), 1U);
  for (std::size_t cell = 0; cell < sound.size(); ++cell) {
    std::vector<std::string> row = sound;
    row[cell] += " ?";
    try {
      read(row);
      ADD_FAILURE() << row[cell] << " was taken";
    } catch (const Error& error) {
      EXPECT_NE(std::string_view(error.what()).find("partners.csv:2"), std::string_view::npos)
          << error.what();
    }
  }
}

}  // namespace
}  // namespace meridian::output
