#include "base/disk.hpp"
#include "operations/machines.hpp"
#include "site/rules.hpp"
#include "support/files.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace meridian;
  static const meridian::testing::ScratchFolder folder;
  write_file(folder.path() / "machines.csv", as_text({data, size}));
  try {
    site::Site site{.nodes = operations::place_nodes(operations::read_machines(folder.path() / "machines.csv"), {})};
    site.shards = site::make_shards(site.nodes);
    for (const site::Shard& shard : site.shards) MERIDIAN_CHECK(!site::fault_in(shard, site));
  } catch (const Error&) {
    return 0;
  }
  return 0;
}
