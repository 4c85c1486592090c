#include "base/bytes.hpp"
#include "tables/csv_reader.hpp"
#include "tables/csv_writer.hpp"
#include "tables/text.hpp"

using namespace meridian;
using namespace meridian::tables;

namespace {

template <class Read>
void may_refuse(Read read) {
  try {
    read();
  } catch (const Error& refusal) {
    MERIDIAN_CHECK(std::string_view(refusal.what()).starts_with("fuzz.csv:"));
  }
}

}  // namespace

// Any bytes give cells or an error that names the file, and any line of text survives being written.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const std::string_view text = as_text({data, size});
  may_refuse([&] {
    CsvReader table = CsvReader::from_text(text, "fuzz.csv", {"a"});
    const Column a = table.column("a");
    const Column b = table.column("b");
    while (table.next()) {
      may_refuse([&] { return table.number(a); });
      may_refuse([&] { return table.integer(a, -5, 70'000); });
      may_refuse([&] { return table.time(b); });
      may_refuse([&] { return table.yes_no(b); });
    }
  });

  const std::string cell(trim(printable(text)));
  std::string written;
  CsvWriter writer(CsvWriter::append_to(written), {"a", "b"});
  writer.row(1, cell);
  writer.finish();
  CsvReader table = CsvReader::from_text(written, "written.csv", {"a", "b"});
  MERIDIAN_CHECK(table.next() && table.text(table.column("b")) == cell);
  return 0;
}
