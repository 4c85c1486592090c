#include "grid/case_report.hpp"

using namespace meridian;

// Any bytes are refused, or give a network that can be described and that reads back exactly once written.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  grid::ImportedCase imported;
  try {
    imported = grid::parse_case(as_text({data, size}), "fuzz");
  } catch (const Error&) {
    return 0;
  }
  MERIDIAN_CHECK(!grid::describe_case(imported).empty());
  MERIDIAN_CHECK(encode(grid::parse_case(grid::format_case(imported.network), "written").network) ==
                 encode(imported.network));
  return 0;
}
