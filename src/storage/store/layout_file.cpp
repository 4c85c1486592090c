#include "store/layout_file.hpp"

#include "archive/record_file.hpp"
#include "store/unusable_files.hpp"

namespace meridian::store {
namespace {

const char* const layout_file = "layout";
constexpr std::uint8_t layout_format = 1;

struct Layout {
  std::int32_t rate = 0;
  std::uint32_t shard_count = 0;
  std::vector<std::uint16_t> station_shards;
  MERIDIAN_FIELDS(rate, shard_count, station_shards)
  bool operator==(const Layout&) const = default;
};

Layout layout_of(const site::Site& site) {
  return {site.settings.rate.per_second, static_cast<std::uint32_t>(site.shards.size()), site.station_shards};
}

}  // namespace

site::Fault contradiction_in_layout(Disk& disk, const site::Site& site, bool has_data) {
  const Layout wanted = layout_of(site);
  const auto kept = archive::read_record_file<Layout>(disk, layout_file, layout_format).content;
  // A damaged file stops no store. The other stores have theirs, and none catches up without them.
  if (!kept || kept == wanted) return {};
  if (!has_data) {
    disk.remove(layout_file);
    return {};
  }
  if (kept->rate == wanted.rate)
    return "its frames were saved with other shards, or another station_shards.csv: put those back";
  return fmt::format("its frames were saved with rate = {}, and the site now has {}: put that back",
                     kept->rate, wanted.rate);
}

void record_layout(Disk& disk, const site::Site& site) {
  if (!archive::read_record_file<Layout>(disk, layout_file, layout_format).content)
    unless_unusable([&] { archive::write_record_file(disk, layout_file, layout_format, layout_of(site)); });
}

}  // namespace meridian::store
