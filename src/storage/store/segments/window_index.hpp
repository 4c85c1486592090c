#pragma once

#include <set>

#include "store/segments/segment.hpp"

namespace meridian::store {

struct Location : IndexEntry {
  std::uint32_t generation = 0;
  File* file = nullptr;  // It lasts as long as the WindowIndex.
};

// Where the latest sound block of each stream lies, among one window's segments. It keeps them open.
class WindowIndex {
 public:
  // By increasing generation.
  void add(std::uint32_t generation, std::shared_ptr<File> file, SegmentIndex index,
           std::set<Stream> damaged) {
    segments_.push_back({generation, std::move(file), std::move(index), std::move(damaged)});
  }

  [[nodiscard]] std::optional<Location> find(Stream stream) const;
  [[nodiscard]] std::vector<Location> all() const;                         // By stream.
  [[nodiscard]] std::uint32_t first_generation_with(Stream stream) const;  // 0 if there is none.

 private:
  struct Segment {
    std::uint32_t generation = 0;
    std::shared_ptr<File> file;
    SegmentIndex index;
    std::set<Stream> damaged;
  };

  std::vector<Segment> segments_;
};

}  // namespace meridian::store
