#include "base/bytes.hpp"
#include "base/error.hpp"
#include "site/config_file.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace meridian;
  std::string text;
  try {
    text = site::format_config(site::parse_config(as_text({data, size}), "meridian.toml"));
  } catch (const Error&) {
    return 0;
  }
  MERIDIAN_CHECK(site::format_config(site::parse_config(text, "meridian.toml")) == text);
  return 0;
}
