// Any table of places is refused, or gives every bus a position on the map.

#include <sys/mman.h>

#include "base/disk.hpp"
#include "grid/geography.hpp"
#include "grid/places_table.hpp"
#include "grid/samples.hpp"
#include "support/may_refuse.hpp"

using namespace meridian;

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  static const std::string file = fmt::format("/proc/self/fd/{}", memfd_create("places", 0));
  write_file(file, as_text({data, size}));
  meridian::testing::may_refuse([] {
    grid::Network network = meridian::testing::four_buses();
    grid::read_places(network, file);
    for (const grid::MapPoint point : grid::map_positions(network))
      MERIDIAN_CHECK(std::isfinite(std::norm(point)));
  });
  return 0;
}
