#include "store/write/open_blocks.hpp"

#include <malloc.h>

#include <algorithm>
#include <ranges>

namespace meridian::store {
namespace {

using archive::Block;

constexpr Duration live_after_end = 1500ms;
// Well past the furthest stamp that is admitted. What a clock that ran ahead left behind doesn't stay in
// memory.
constexpr Duration live_before_start = 60s;
constexpr Duration late_items_gather =
    3s;                              // So that a backfill makes a few segments, not one for each parcel.
constexpr Duration dirty_max = 30s;  // Bounds the log at slow frame rates, whose windows are long.
constexpr Duration sealing_delay_max = 2s;  // A window is sealed before its receipt is due.
constexpr Duration kept_after_use = 1s;
constexpr Duration room_made_ahead = 2s;
constexpr std::size_t late_bytes_max = 192 << 20;
constexpr std::size_t late_windows_max = 256;
constexpr std::size_t freed_at_once_bytes = 16 << 20;
constexpr std::size_t worth_returning_bytes = 4 << 20;
constexpr std::size_t item_overhead_bytes = 24;
constexpr std::size_t reserved_item_bytes_max = 4 << 10;
// A block gets room for the rest of its window at once if it begins with the window, and its frames are of a
// usual size. Any other must first have this many, as a stand-in's mostly get only a few.
constexpr std::size_t items_before_room = 32;
constexpr std::size_t usual_item_bytes_max = 1 << 10;

std::size_t memory_of(const Block& block) {
  return block.content_bytes() + block.size() * item_overhead_bytes;
}

}  // namespace

bool OpenBlocks::is_live(Instant now, Window window) const {
  return now < end_of(window) + live_after_end && end_of(window - 1) < now + live_before_start;
}

const Block* OpenBlocks::find(BlockKey key) const {
  const auto open = windows_.find(key.window);
  if (open == windows_.end()) return nullptr;
  const auto held = open->second.blocks.find(key.stream);
  return held == open->second.blocks.end() ? nullptr : held->second.block.get();
}

OpenBlocks::OpenWindow& OpenBlocks::open_window(Instant now, Window window) {
  const auto [open, is_new] = windows_.try_emplace(window);
  if (is_new) open->second.late = !is_live(now, window);
  open->second.in_use = {now, kept_after_use};
  return open->second;
}

void OpenBlocks::keep(Instant now, Block sealed) {
  OpenWindow& open = open_window(now, sealed.key().window);
  Held& held = open.blocks[sealed.key().stream];
  if (held.block) return;
  open.bytes += memory_of(sealed);
  held.block = std::make_shared<Block>(std::move(sealed));
}

void OpenBlocks::mark_dirty(Instant now, Window window, OpenWindow& open, LogNumber log) {
  if (open.dirty) return;
  newly_written_.add({window, window + 1});
  open.dirty.first_log = log;
  open.dirty.since = now;
  const Duration until_over = end_of(window) + live_after_end - now;
  open.seal_by = {
      now, until_over > Duration{0} ? std::min(until_over + sealing_delay_, dirty_max) : late_items_gather};
}

std::shared_ptr<Block> OpenBlocks::make_live_block(OpenWindow& open, BlockKey key, std::size_t items,
                                                   std::size_t item_bytes) {
  if (!open.memory) open.memory = std::make_shared<WindowMemory>(spare_memory_);
  std::shared_ptr<Block> block(
      std::pmr::polymorphic_allocator<>(open.memory.get()).new_object<Block>(key, *open.memory),
      [memory = open.memory](Block* gone) { std::destroy_at(gone); });
  // Every station's block would otherwise double at the same slot, and stall that slot's acknowledgements.
  block->reserve(items, items * item_bytes);
  return block;
}

void OpenBlocks::stagger(double turn) {
  sealing_delay_ = from_seconds(turn * to_seconds(std::min((end_of(1) - end_of(0)) / 4, sealing_delay_max)));
}

bool OpenBlocks::insert(Instant now, Stream stream, const archive::Item& item,
                        const archive::Configuration* configuration, LogNumber log) {
  const Window window = archive::window_of(item.slot);
  OpenWindow& open = open_window(now, window);
  Held& held = open.blocks[stream];
  const std::size_t item_bytes = item.body.size() + item.proof.size();
  const std::size_t count = held.block ? held.block->size() : 0;
  const auto place = static_cast<std::size_t>(item.slot % archive::window_slots);
  const bool will_fill = held.block ? count == items_before_room && held.block->is_on_heap()
                                    : place < items_before_room / 4 && item_bytes <= usual_item_bytes_max;
  if (will_fill && stream < archive::estimate_streams && item_bytes <= reserved_item_bytes_max &&
      is_live(now, window)) {
    const std::size_t items = archive::window_slots - (held.block ? place - std::min(place, 2 * count) : 0);
    const std::shared_ptr<Block> roomy = make_live_block(open, {window, stream}, items, item_bytes);
    if (held.block) *roomy = *held.block;
    held.block = roomy;
    held.shared = false;
  } else if (!held.block) {
    held.block = std::make_shared<Block>(BlockKey{window, stream});
  } else if (std::exchange(held.shared, false)) {
    held.block = std::make_shared<Block>(held.block->copy_with_room());
  }
  held.block->insert(item);
  held.dirty = true;
  open.bytes += item_bytes + item_overhead_bytes;
  mark_dirty(now, window, open, log);
  if (configuration == nullptr || held.logged_configuration == configuration->tag) return false;
  held.block->add_configuration(*configuration);
  held.logged_configuration = configuration->tag;
  return true;
}

void OpenBlocks::restore(Instant now, Block block) {
  const BlockKey key = block.key();
  keep(now, std::move(block));
  OpenWindow& open = windows_[key.window];
  open.blocks[key.stream].dirty = true;
  mark_dirty(now, key.window, open, 0);
}

Slot OpenBlocks::forget_log() {
  Slot last = -1;
  for (auto& [window, open] : windows_) {
    for (auto at = open.blocks.begin(); at != open.blocks.end(); ++at) {
      Held& held = at.value();
      held.logged_configuration.reset();
      if (held.unsealed()) last = std::max(last, held.block->slot_at(held.block->size() - 1));
    }
  }
  return last;
}

std::vector<archive::WindowListing> OpenBlocks::list(Window from, Window until,
                                                     std::span<const Stream> streams) const {
  std::vector<archive::WindowListing> listings;
  for (auto open = windows_.lower_bound(from); open != windows_.end() && open->first < until; ++open) {
    archive::WindowListing listing{open->first};
    for (const auto& [stream, held] : open->second.blocks) {
      if (!held.unsealed() || !(streams.empty() || std::ranges::binary_search(streams, stream))) continue;
      listing.blocks.push_back({stream, {}, static_cast<std::uint32_t>(held.block->content_bytes())});
    }
    std::ranges::sort(listing.blocks, {}, &archive::BlockInfo::stream);
    if (!listing.blocks.empty()) listings.push_back(std::move(listing));
  }
  return listings;
}

OpenBlocks::BlockPtr OpenBlocks::share(BlockKey key) {
  if (find(key) == nullptr) return nullptr;
  Held& held = windows_[key.window].blocks[key.stream];
  if (!held.unsealed()) return nullptr;
  held.shared = true;
  return held.block;
}

bool OpenBlocks::has_unsealed(Window window) const {
  const auto open = windows_.find(window);
  return open != windows_.end() && (open->second.dirty || open->second.sealing);
}

WindowSet OpenBlocks::unsealed() const {
  WindowSet windows;
  for (const auto& [window, open] : windows_) {
    if (open.dirty || open.sealing) windows.add({window, window + 1});
  }
  return windows;
}

Duration OpenBlocks::unsealed_for(Instant now) const {
  Instant since = now;
  for (const auto& [window, open] : windows_) since = std::min({since, open.dirty.since, open.sealing.since});
  return now - since;
}

OpenBlocks::Hurry OpenBlocks::hurry() {
  ++hurries_;
  for (auto& [window, open] : windows_) {
    for (Debt* debt : {&open.dirty, &open.sealing}) {
      if (*debt) debt->hurried = std::min(debt->hurried, hurries_);
    }
  }
  return hurries_;
}

bool OpenBlocks::is_sealed(Hurry hurry) const {
  return std::ranges::all_of(windows_ | std::views::values, [hurry](const OpenWindow& open) {
    return std::min(open.dirty.hurried, open.sealing.hurried) > hurry;
  });
}

std::optional<Window> OpenBlocks::next_due(Instant now, bool late) const {
  const bool crowded = late_bytes() > late_bytes_allowed() / 2 || windows_.size() > late_windows_max / 2;
  std::optional<Window> due;
  for (const auto& [window, open] : windows_) {
    if (open.late != late || !open.dirty || open.sealing) continue;
    if (open.dirty.hurried == no_hurry && !open.seal_by.passed(now) && !(crowded && late)) continue;
    if (!due || open.dirty.first_log < windows_.at(*due).dirty.first_log) due = window;
  }
  return due;
}

std::vector<Addition> OpenBlocks::begin_sealing(Window window) {
  OpenWindow& open = windows_.at(window);
  open.sealing = std::exchange(open.dirty, {});
  std::vector<Addition> additions;
  for (auto at = open.blocks.begin(); at != open.blocks.end(); ++at) {
    Held& held = at.value();
    if (!held.dirty) continue;
    // The logs that hold its configuration will go once it is sealed.
    held = {.block = held.block, .shared = true, .sealing = true};
    additions.push_back({at.key(), held.block});
  }
  return additions;
}

void OpenBlocks::end_sealing(Instant now, Window window, bool sealed) {
  OpenWindow& open = windows_.at(window);
  const Debt debt = std::exchange(open.sealing, {});
  for (auto at = open.blocks.begin(); at != open.blocks.end(); ++at) {
    if (std::exchange(at.value().sealing, false) && !sealed) at.value().dirty = true;
  }
  if (!sealed) {
    open.dirty = {std::min(open.dirty.first_log, debt.first_log), std::min(open.dirty.hurried, debt.hurried),
                  std::min(open.dirty.since, debt.since)};
    open.seal_by = {};
  } else if (!is_live(now, window)) {
    open.bytes = 0;
    for (const auto& [stream, held] : std::exchange(open.blocks, decltype(open.blocks){})) {
      if (!held.dirty) {
        // The next window's estimates take the place of this one's.
        if (held.block->is_on_heap() && (open.late || !archive::holds_estimates(stream)))
          retired_.push_back(held.block);
        continue;
      }
      Held& kept = open.blocks[stream] = held;
      if (!kept.block->is_on_heap()) kept.block = std::make_shared<Block>(*kept.block);
      open.bytes += memory_of(*held.block);
    }
    open.late = true;
    open.memory.reset();
    if (open.blocks.empty()) windows_.erase(window);
    free_retired();
  }
}

// The next window's blocks lie among the freed ones, so the heap never shrinks by itself, and every burst
// would raise it for good. Returning a whole window to the system at once would stall writes for 50 ms.
void OpenBlocks::free_retired() {
  std::size_t retired_bytes = 0;
  for (const BlockPtr& block : retired_) retired_bytes += memory_of(*block);
  std::size_t freed = 0;
  for (; !retired_.empty() && freed < std::max(freed_at_once_bytes, retired_bytes / 8); retired_.pop_back())
    freed += memory_of(*retired_.back());
  if (freed >= worth_returning_bytes) malloc_trim(0);
}

void OpenBlocks::evict(Instant now) {
  free_retired();
  const bool crowded = !has_room_for_late();
  std::erase_if(windows_, [&](const auto& entry) {
    const auto& [window, open] = entry;
    return !open.dirty && !open.sealing && !is_live(now, window) && (crowded || open.in_use.passed(now));
  });
}

std::function<void()> OpenBlocks::take_job_of_making_room(Instant now) {
  const Window window = archive::window_of(rate_.at_or_before(now));
  const auto open = windows_.find(window);
  // Until then, the last window's memory may yet come free.
  if (end_of(window) - now > room_made_ahead || open == windows_.end() || !open->second.memory ||
      std::exchange(has_made_room_after_, window) == window)
    return nullptr;
  const std::size_t pages = open->second.memory->full_pages();
  if (spare_memory_->size() >= pages) return nullptr;
  return [spare = spare_memory_, pages] { spare->fill(pages); };
}

LogNumber OpenBlocks::oldest_log_needed() const {
  LogNumber oldest = no_log;
  for (const auto& [window, open] : windows_)
    oldest = std::min({oldest, open.dirty.first_log, open.sealing.first_log});
  return oldest;
}

std::size_t OpenBlocks::bytes() const {
  std::size_t total = 0;
  for (const auto& [window, open] : windows_) total += open.bytes;
  return total;
}

std::size_t OpenBlocks::late_bytes() const {
  std::size_t total = 0;
  for (const auto& [window, open] : windows_) total += open.late ? open.bytes : 0;
  return total;
}

std::size_t OpenBlocks::late_bytes_allowed() const {
  return std::min(late_bytes_max, live_bytes_max() - std::min(bytes() - late_bytes(), live_bytes_max()));
}

// A store that seals on time holds up to two windows, however large, so only a further one shows that it is
// behind. To refuse writes sooner would pass them on to the stand-ins, whose windows would then be too large
// in their turn. Admission bounds a window's size.
std::size_t OpenBlocks::live_bytes_max() const {
  constexpr std::size_t windows_max = 3;
  std::size_t largest = 0;
  for (const auto& [window, open] : windows_) largest = std::max(largest, open.late ? 0 : open.bytes);
  return std::max(usual_bytes_max_, windows_max * largest);
}

bool OpenBlocks::has_room_for_late() const {
  return late_bytes() < late_bytes_allowed() && windows_.size() < late_windows_max;
}

}  // namespace meridian::store
