#include "store/repair/comparisons.hpp"

#include "archive/record_file.hpp"

namespace meridian::store {
namespace {

const char* const comparisons_file = "compared";
constexpr std::uint8_t comparisons_format = 1;
// 2.8 MB on disk: three days in which every window of every shard went to two stand-ins.
constexpr std::size_t known_max = 100'000;

struct ComparedEntry {
  archive::Window window = 0;
  std::uint32_t shard = 0;
  archive::Fingerprint holdings;
  MERIDIAN_FIELDS(window, shard, holdings)
};

}  // namespace

void Comparisons::load(Disk& disk) {
  const auto entries =
      archive::read_record_file<std::vector<ComparedEntry>>(disk, comparisons_file, comparisons_format)
          .content;
  if (!entries) return;  // A catch-up then only takes longer.
  const std::scoped_lock lock(mutex_);
  for (const ComparedEntry& entry : *entries) known_[{entry.window, entry.shard}] = entry.holdings;
}

void Comparisons::save(Disk& disk, archive::Window oldest_kept) {
  std::unique_lock lock(mutex_);
  known_.erase(known_.begin(), known_.lower_bound({oldest_kept, 0}));
  if (!std::exchange(changed_, false)) return;
  std::vector<ComparedEntry> entries;
  entries.reserve(known_.size());
  for (const auto& [place, holdings] : known_) entries.push_back({place.first, place.second, holdings});
  lock.unlock();
  archive::write_record_file(disk, comparisons_file, comparisons_format, entries);
}

bool Comparisons::has(Place place, archive::Fingerprint holdings) const {
  const std::scoped_lock lock(mutex_);
  const auto found = known_.find(place);
  return found != known_.end() && found->second == holdings;
}

bool Comparisons::has_room_for(Place place) const {
  const std::scoped_lock lock(mutex_);
  return known_.size() < known_max || known_.contains(place);
}

void Comparisons::add(Place place, archive::Fingerprint holdings) {
  const std::scoped_lock lock(mutex_);
  known_[place] = holdings;
  changed_ = true;
}

}  // namespace meridian::store
