#include "store/repair/absorbed.hpp"

namespace meridian::store {
namespace {

// 64 MB, or ten disturbed minutes at full size. Further versions are merged again, which costs only time.
constexpr std::size_t absorbed_versions_max = 1'000'000;

}  // namespace

bool Absorbed::has_lost(Window window, Losses since) const {
  return since.damage_count != segment_store_.damage_count() ||
         (since.drop_count != segment_store_.drop_count() &&
          segment_store_.has_dropped(window, since.drop_count));
}

void Absorbed::add(Window window, const Versions& versions, Losses before) {
  if (count_ >= absorbed_versions_max || has_lost(window, before)) return;
  const std::size_t had = in(window).size();
  Known& known = known_[window];
  if (had == 0) known.as_of = before;
  known.versions.insert(versions.begin(), versions.end());
  count_ += known.versions.size() - had;
}

const Absorbed::Versions& Absorbed::in(Window window) {
  static const Versions none;
  const auto known = known_.find(window);
  if (known == known_.end()) return none;
  if (!has_lost(window, known->second.as_of)) return known->second.versions;
  count_ -= known->second.versions.size();
  known_.erase(known);
  return none;
}

void Absorbed::clear() {
  known_.clear();
  count_ = 0;
}

}  // namespace meridian::store
