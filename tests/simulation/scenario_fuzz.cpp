#include "base/bytes.hpp"
#include "base/error.hpp"
#include "simulation/scenario.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  try {
    meridian::simulation::parse_scenario(meridian::as_text({data, size}), "fuzz.toml");
  } catch (const meridian::Error&) {
    return 0;
  }
  return 0;
}
