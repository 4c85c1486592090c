// The part of SegmentStore that removes and rewrites segments, and looks after the catalogue.

#include "store/segments/segment_store.hpp"
#include "store/unusable_files.hpp"

namespace meridian::store {
namespace {

constexpr std::size_t segments_per_window_max = 6;
constexpr std::size_t expired_at_once_max = 64;
constexpr std::size_t drops_remembered = 4096;
constexpr int pages_measured_at_once = 16;

}  // namespace

Window SegmentStore::measure(Window from) {
  for (int count = 0; count < pages_measured_at_once; ++count) {
    const std::scoped_lock lock(mutex_);
    const std::optional<Window> page = catalogue_.measure(from);
    bytes_ = catalogue_.bytes();
    if (!page) return archive::window_end;
    from = *page + archive::page_windows;
  }
  return from;
}

Window SegmentStore::summarize_a_page(Window from) {
  std::unique_lock lock(mutex_);
  for (const Window page : catalogue_.pages_changed(0)) {
    if (page < from || !catalogue_.page_summary(page).empty()) continue;
    lock.unlock();
    summarize_page(page);
    return page + archive::page_windows;
  }
  catalogue_.save();
  return archive::window_end;
}

void SegmentStore::save_catalogue() {
  const std::scoped_lock lock(mutex_);
  catalogue_.save();
}

void SegmentStore::file_old_segments(std::size_t loose_max) {
  const std::scoped_lock lock(mutex_);
  if (catalogue_.folders().loose_count() > loose_max) catalogue_.folders().file_oldest_page();
}

// Freeing a large file takes long, and happens when it is closed. So callers close these without the mutex.
SegmentStore::Files SegmentStore::install(SegmentId id, std::uint64_t bytes, std::uint32_t replaces_from) {
  forget_index(id.window);
  if (bytes > 0) catalogue_.add_segment(id, bytes);
  Shelved& shelved = catalogue_.find_or_add(id.window);
  Files replaced;
  for (const auto& [generation, size] : std::map(shelved.segment_bytes)) {
    if (generation < replaces_from || (bytes > 0 && generation == id.generation)) continue;
    replaced.push_back(catalogue_.open_segment({id.window, generation}));
    catalogue_.remove_segment({id.window, generation});
  }
  if (shelved.segment_bytes.empty()) {
    damage_standing_ -= std::ranges::count_if(shelved.damage, &Damage::standing);
    damage_changes_ += damaged_windows_.erase(id.window);
    publish_damage(id.window, false);
    catalogue_.erase(id.window);
  } else {
    std::erase_if(shelved.damage,
                  [&](const Damage& known) { return !known.standing && known.generation >= replaces_from; });
  }
  publish_totals();
  return replaced;
}

std::optional<SegmentStore::Written> SegmentStore::rewrite(Window window, std::span<const Location> blocks) {
  if (blocks.empty()) return Written{{window, 0}, 0};
  const SegmentId id = next_segment(window);
  SegmentWriter writer(disk_, id);
  for (const Location& location : blocks) {
    const auto bytes = read_at(window, location);
    if (!bytes) return std::nullopt;
    writer.add(location.stream, location.fingerprint, *bytes);
  }
  return Written{id, writer.finish()};
}

// Rewrites the latest segments as one, if there are too many or some hold damage that has been made good.
void SegmentStore::tidy(Window window) {
  std::shared_ptr<const WindowIndex> index;
  std::uint32_t from = 0;
  std::size_t damage_before = 0;
  {
    const std::scoped_lock lock(mutex_);
    Shelved& shelved = catalogue_.find_or_add(window);
    if (shelved.damage.empty() && shelved.segment_bytes.size() <= segments_per_window_max) return;
    note_made_good(window, shelved);
    index = index_of(window);
    if (shelved.is_damaged()) return;
    if (shelved.damage.empty()) {
      // Leave out early segments that outweigh all later ones, so that backfill doesn't rewrite them.
      std::uint64_t later_bytes = 0;
      for (const auto& [generation, bytes] : shelved.segment_bytes) later_bytes += bytes;
      auto first = shelved.segment_bytes.begin();
      for (int kept = 0; kept < 2 && 2 * first->second > later_bytes; ++kept) later_bytes -= first++->second;
      from = first->first;
    }
    damage_before = shelved.damage.size();
  }
  if (damage_before > 0) save_damage();
  std::vector<Location> blocks = index->all();
  std::erase_if(blocks, [&](const Location& location) { return location.generation < from; });
  const auto written = rewrite(window, blocks);
  if (!written) return;
  Files replaced;
  const std::scoped_lock lock(mutex_);
  const bool is_sound = catalogue_.find_or_add(window).damage.size() == damage_before;
  replaced = install(written->id, written->bytes, is_sound ? from : replaces_none);
}

std::optional<std::uint64_t> SegmentStore::drop(Window window, std::span<const archive::BlockInfo> surplus,
                                                const std::function<bool()>& is_permitted) {
  const auto index = lock_and_get_index(window);
  std::set<Stream> streams;
  std::uint64_t freed = 0;
  // Earlier versions of a block go too, or they would come to light again.
  std::uint32_t from = replaces_none;
  for (const archive::BlockInfo& block : surplus) {
    const auto held = index->find(block.stream);
    if (!held || held->fingerprint != block.fingerprint) continue;
    streams.insert(block.stream);
    freed += held->size;
    from = std::min(from, index->first_generation_with(block.stream));
  }
  if (streams.empty()) return 0;
  std::vector<Location> kept = index->all();
  std::erase_if(kept,
                [&](const Location& at) { return at.generation < from || streams.contains(at.stream); });
  const auto written = rewrite(window, kept);
  if (!written) return std::nullopt;

  Files replaced;
  std::unique_lock lock(mutex_);
  // Under the mutex, so that no listing that is asked for after the permit was withdrawn shows what then
  // goes.
  const auto asides =
      catalogue_.find_or_add(window).damage.empty() ? set_aside_if(window, from, is_permitted) : std::nullopt;
  if (!asides) {
    if (written->bytes > 0) disk_.remove(written->id.name());
    return std::nullopt;
  }
  note_drop(window);
  install(written->id, written->bytes, from);
  lock.unlock();
  for (const std::string& name : *asides) unless_unusable([&] { disk_.remove(name); });
  return freed;
}

// The thread may stand still for any time after it has asked. So the answer that counts is one that comes
// when the files are already out of the archive.
std::optional<std::vector<std::string>> SegmentStore::set_aside_if(Window window,
                                                                   std::uint32_t from_generation,
                                                                   const std::function<bool()>& is_allowed) {
  std::vector<SegmentId> segments;
  for (const auto& [generation, bytes] : catalogue_.find_or_add(window).segment_bytes) {
    if (generation >= from_generation) segments.push_back({window, generation});
  }
  return catalogue_.folders().set_aside_if(segments, is_allowed);
}

// A record of a window that then stays costs nothing: its receipt shows a read to be whole.
std::optional<std::uint64_t> SegmentStore::thin(Window window, Kind kind, Window unheld_from,
                                                const std::function<bool()>& may_delete) {
  std::vector<archive::BlockInfo> doomed;
  std::uint64_t kept_bytes = 0;
  for (const archive::BlockInfo& block : list(window).blocks)
    kind_of_stream(block.stream) == kind ? doomed.push_back(block) : void(kept_bytes += block.bytes);
  thinned_[kind].extend({window, window + 1}, unheld_from);
  thinned_[kind].save(disk_);
  if (!drop(window, doomed, may_delete)) return std::nullopt;
  return doomed.empty() ? 0 : kept_bytes;
}

WindowSet SegmentStore::deleted(Kind kind) const {
  WindowSet windows = expired_.windows();
  windows.add(thinned_[kind].windows());
  return windows;
}

std::vector<Window> SegmentStore::pages_changed(std::uint64_t& since) const {
  const std::scoped_lock lock(mutex_);
  return catalogue_.pages_changed(std::exchange(since, catalogue_.changes()));
}

void SegmentStore::note_drop(Window window) {
  if (dropped_.size() == drops_remembered) dropped_.pop_front();
  dropped_.push_back(window);
  ++drop_count_;
}

bool SegmentStore::has_dropped(Window window, std::uint64_t since_drop_count) const {
  const std::scoped_lock lock(mutex_);
  const std::uint64_t count = drop_count_ - since_drop_count;
  if (count > dropped_.size()) return true;
  return std::find(dropped_.end() - static_cast<std::ptrdiff_t>(count), dropped_.end(), window) !=
         dropped_.end();
}

void SegmentStore::expire(std::span<const archive::WindowSpan> spans,
                          const std::function<bool(Window)>& may_delete) {
  const WindowSet before = expired_.windows();
  std::vector<Window> doomed;
  for (const auto& [from, until] : spans) {
    std::vector<Window> found = windows(from, until, expired_at_once_max - doomed.size());
    found.erase(std::ranges::find_if_not(found, may_delete), found.end());
    if (!found.empty()) expired_.extend({found.front(), found.back() + 1}, from);
    doomed.insert(doomed.end(), found.begin(), found.end());
  }
  WindowSet spared = expired_.windows().without(before);
  // The record comes first, so that no crash leaves a gap that reads take for complete. But a full disk has
  // no room for it until something has gone.
  try {
    expired_.save(disk_);
  } catch (const DiskFull&) {
    if (doomed.empty()) return;
  }
  for (const Window window : doomed) {
    std::unique_lock lock(mutex_);
    const auto asides = set_aside_if(window, 0, [&] { return may_delete(window); });
    if (!asides) {
      expired_.strike_off(spared);
      break;
    }
    spared.remove({0, window + 1});
    note_drop(window);
    install({window, 0}, 0, 0);
    lock.unlock();
    for (const std::string& name : *asides) unless_unusable([&] { disk_.remove(name); });
  }
  expired_.save(disk_);
}

void SegmentStore::regain(Window window, std::uint64_t since_drop_count) {
  if (!has_dropped(window, since_drop_count)) expired_.strike_off(WindowSet::of(window));
}

}  // namespace meridian::store
