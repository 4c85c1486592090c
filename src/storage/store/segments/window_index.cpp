#include "store/segments/window_index.hpp"

namespace meridian::store {

std::optional<Location> WindowIndex::find(Stream stream) const {
  for (auto segment = segments_.rbegin(); segment != segments_.rend(); ++segment) {
    const auto entry = segment->index.find(stream);
    if (entry && !segment->damaged.contains(stream))
      return Location{*entry, segment->generation, segment->file.get()};
  }
  return std::nullopt;
}

std::uint32_t WindowIndex::first_generation_with(Stream stream) const {
  for (const Segment& segment : segments_) {
    if (segment.index.find(stream)) return segment.generation;
  }
  return 0;
}

std::vector<Location> WindowIndex::all() const {
  std::vector<Location> locations;
  for (const auto& [generation, file, index, damaged] : segments_) {
    std::vector<Location> later;
    later.reserve(index.size());
    for (std::size_t at = 0; at < index.size(); ++at) {
      if (const IndexEntry entry = index[at]; !damaged.contains(entry.stream))
        later.push_back({entry, generation, file.get()});
    }
    const std::vector<Location> earlier = std::exchange(locations, {});
    std::ranges::set_union(later, earlier, std::back_inserter(locations), {}, &Location::stream,
                           &Location::stream);
  }
  return locations;
}

}  // namespace meridian::store
