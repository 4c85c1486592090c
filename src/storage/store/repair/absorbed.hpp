#pragma once

#include <map>
#include <set>

#include "store/segments/segment_store.hpp"

namespace meridian::store {

// Versions of blocks whose every item is on this store's segment_store, because it has merged them into its
// own. That holds whoever is present and whatever they merge themselves, so it outlives a pass that is
// abandoned. It ends only when this store finds damage, or gives up or deletes a copy in that window.
class Absorbed {
 public:
  using Versions = std::set<std::pair<Stream, Fingerprint>>;
  struct Losses {
    std::uint64_t damage_count = 0;
    std::uint64_t drop_count = 0;
  };

  explicit Absorbed(const SegmentStore& segment_store) : segment_store_(segment_store) {}

  [[nodiscard]] Losses losses() const { return {segment_store_.damage_count(), segment_store_.drop_count()}; }
  // `before` is from before this store's own blocks were listed.
  void add(Window window, const Versions& versions, Losses before);
  // Valid until the next call.
  const Versions& in(Window window);
  void clear();

 private:
  struct Known {
    Losses as_of;
    Versions versions;
  };

  [[nodiscard]] bool has_lost(Window window, Losses since) const;

  const SegmentStore& segment_store_;
  std::map<Window, Known> known_;
  std::size_t count_ = 0;
};

}  // namespace meridian::store
