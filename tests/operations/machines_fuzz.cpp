#include <sys/mman.h>

#include "base/disk.hpp"
#include "operations/setup/machines.hpp"
#include "site/rules.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace meridian;
  static const std::string file = fmt::format("/proc/self/fd/{}", memfd_create("machines", 0));
  write_file(file, as_text({data, size}));
  try {
    site::Site site{.nodes = operations::place_nodes(operations::read_machines(file), {})};
    site.shards = site::make_shards(site.nodes);
    for (const site::Shard& shard : site.shards) MERIDIAN_CHECK(!site::fault_in(shard, site));
  } catch (const Error&) {
    return 0;
  }
  return 0;
}
