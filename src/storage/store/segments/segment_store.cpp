#include "store/segments/segment_store.hpp"

#include <algorithm>

#include "archive/block_codec.hpp"
#include "archive/reader/parallel.hpp"
#include "base/log.hpp"
#include "base/precedence.hpp"

namespace meridian::store {
namespace {

using archive::Block;

// Enough for every reader and writer to be in a window of its own. At full size each takes 90 KB.
constexpr std::size_t cached_indexes_max = 16;
// For pacing the scrubber: the least that reading a block costs, and what opening a window does.
constexpr std::uint32_t block_cost_bytes = 4 << 10;
constexpr std::uint32_t window_cost_bytes = 128 << 10;
constexpr std::size_t typical_of_windows = 15;
constexpr std::size_t mergers_at_once = 128;
constexpr int repair_threads_max = 3;

ShardPrints fingerprints_of(const std::vector<Bytes>& contents) {
  ShardPrints prints;
  prints.reserve(contents.size());
  for (const Bytes& content : contents)
    prints.push_back(content.empty() ? Fingerprint{} : archive::fingerprint_of(content));
  return prints;
}

// One stream's additions to a window.
struct Merger {
  std::span<Addition> additions;
  archive::EncodedBlock
      block;  // What is in a segment, if anything. Afterwards what must be written, if anything.

  void merge() {
    if (additions.size() == 1 && block.bytes.empty()) {
      Addition& only = additions.front();
      if (only.block) return keep(*only.block);
      block.fingerprint = only.fingerprint;
      block.bytes = std::move(only.encoded);
      return;
    }
    Block whole =
        block.bytes.empty() ? Block(block.key) : archive::decode_block(std::exchange(block.bytes, {}));
    std::size_t added = 0;
    for (const Addition& addition : additions)
      added += addition.block ? whole.merge(*addition.block)
                              : whole.merge(archive::decode_block(addition.encoded));
    if (added > 0) keep(whole);
  }

  void keep(const Block& whole) {
    block.fingerprint = whole.fingerprint();
    block.bytes = archive::encode_block(whole);
  }
};

}  // namespace

void SegmentStore::open() {
  // A process that was killed may have left names that a power cut would still take back.
  disk_.sync_names();
  const std::scoped_lock lock(mutex_);
  indexes_.clear();
  catalogue_.open();
  has_lost_records_ = false;
  read_failure_.clear();
  for (ExpiredWindows* record : {&expired_, &thinned_.frames, &thinned_.estimates}) {
    if (!record->load(disk_)) has_lost_records_ = true;
    if (read_failure_.empty()) read_failure_ = record->read_failure();
  }
  load_damage();
  publish_totals();
}

std::vector<Window> SegmentStore::windows(Window from, Window until, std::size_t count_max) const {
  const std::scoped_lock lock(mutex_);
  return catalogue_.windows(from, until, count_max);
}

std::shared_ptr<const WindowIndex> SegmentStore::index_of(Window window) {
  for (const auto& [cached, index] : indexes_) {
    if (cached == window) return index;
  }
  const Shelved* found = catalogue_.find(window);
  if (found == nullptr) return std::make_shared<const WindowIndex>();
  const Shelved& shelved = *found;

  WindowIndex index;
  for (const auto& [generation, bytes] : shelved.segment_bytes) {
    if (shelved.hides(generation, std::nullopt)) continue;
    const SegmentId id{window, generation};
    const auto file = catalogue_.open_segment(id);
    auto entries = file ? read_index(*file, id) : std::nullopt;
    if (!entries) {
      note_damage(window, generation, std::nullopt);
      continue;
    }
    std::set<Stream> damaged;
    for (const Damage& known : shelved.damage) {
      if (known.generation == generation && known.block) damaged.insert(known.block->stream);
    }
    index.add(generation, file, *std::move(entries), std::move(damaged));
  }
  if (indexes_.size() == cached_indexes_max) indexes_.pop_front();
  return indexes_.emplace_back(window, std::make_shared<const WindowIndex>(std::move(index))).second;
}

void SegmentStore::forget_index(Window window) {
  std::erase_if(indexes_, [&](const auto& cached) { return cached.first == window; });
}

void SegmentStore::publish_totals() {
  const std::vector<Window> first = catalogue_.windows(0, archive::window_end, 1);
  const std::vector<Window> latest = catalogue_.latest(typical_of_windows);
  oldest_ = first.empty() ? archive::window_end : first.front();
  newest_ = latest.empty() ? 0 : latest.front();
  std::vector<std::uint64_t> sizes;
  for (const Window window : latest) {
    sizes.push_back(0);
    for (const auto& [generation, bytes] : catalogue_.find_or_add(window).segment_bytes)
      sizes.back() += bytes;
  }
  std::ranges::sort(sizes);
  bytes_ = catalogue_.bytes();
  typical_window_bytes_ = sizes.empty() ? 0 : sizes[sizes.size() / 2];
  largest_window_bytes_ = sizes.empty() ? 0 : sizes.back();
}

archive::WindowListing SegmentStore::list(Window window, std::span<const Stream> streams) {
  const std::scoped_lock lock(mutex_);
  return listing_of(window, streams);
}

archive::WindowListing SegmentStore::list_with_damage(Window window) {
  const std::scoped_lock lock(mutex_);
  archive::WindowListing listing = listing_of(window, {});
  if (!listing.damaged) return listing;
  std::vector<archive::BlockInfo> marks;
  for (const Damage& known : catalogue_.find_or_add(window).damage) {
    if (!known.standing) continue;
    if (!known.block) return listing;
    marks.push_back({known.block->stream});
  }
  listing.blocks.insert(listing.blocks.end(), marks.begin(), marks.end());
  return listing;
}

archive::WindowListing SegmentStore::listing_of(Window window, std::span<const Stream> streams) {
  const auto index = index_of(window);
  const Shelved* shelved = catalogue_.find(window);
  archive::WindowListing listing{window, shelved != nullptr && shelved->is_damaged()};
  const auto include = [&](const Location& at) {
    listing.blocks.push_back({at.stream, at.fingerprint, at.size});
  };
  if (streams.empty()) std::ranges::for_each(index->all(), include);
  for (const Stream stream : streams) {
    if (const auto location = index->find(stream)) include(*location);
  }
  return listing;
}

ShardPrints SegmentStore::prints_of(Window window, std::span<const archive::BlockInfo> blocks) const {
  const auto shards = shards_.load();
  std::vector<Bytes> contents(shard_count_);
  for (const archive::BlockInfo& block : blocks)
    Writer{contents[archive::shard_of({window, block.stream}, *shards)]}(block.stream, block.fingerprint);
  return fingerprints_of(contents);
}

const ShardPrints& SegmentStore::summary_of(Window window, Shelved& shelved) {
  if (shelved.summary.empty()) {
    std::vector<archive::BlockInfo> blocks;
    for (const Location& at : index_of(window)->all()) blocks.push_back({at.stream, at.fingerprint});
    shelved.summary = prints_of(window, blocks);
  }
  return shelved.summary;
}

archive::WindowSummary SegmentStore::summarize(Window window) {
  const std::scoped_lock lock(mutex_);
  Shelved* shelved = catalogue_.find(window);
  if (shelved == nullptr) return {window, false, ShardPrints(shard_count_)};
  const ShardPrints& summary = summary_of(window, *shelved);
  return {window, shelved->is_damaged(), summary};
}

// It may have indexes to read, so it takes the mutex for a window at a time.
archive::WindowSummary SegmentStore::summarize_page(Window page) {
  std::unique_lock lock(mutex_);
  archive::WindowSummary whole{page, false, catalogue_.page_summary(page)};
  if (!whole.shards.empty()) return whole;
  const std::vector<Window> shelved =
      catalogue_.windows(page, page + archive::page_windows, archive::page_windows);
  const std::uint64_t as_of = catalogue_.changes();
  lock.unlock();

  std::vector<Bytes> contents(shard_count_);
  for (const Window window : shelved) {
    const archive::WindowSummary summary = summarize(window);
    whole.damaged |= summary.damaged;
    for (std::size_t shard = 0; shard < shard_count_; ++shard) {
      if (summary.shards[shard] != Fingerprint{}) Writer{contents[shard]}(window, summary.shards[shard]);
    }
  }
  whole.shards = fingerprints_of(contents);
  lock.lock();
  if (!whole.damaged) catalogue_.set_page_summary(page, whole.shards, as_of);
  return whole;
}

void SegmentStore::outline(std::uint64_t since, archive::Outline& outline) {
  std::unique_lock lock(mutex_);
  // A store that heard of the groups late has summarized some windows by the earlier rule.
  if (const auto shards = shards_.load(); !shards->grouping.is_apart && !has_summarized_by_group_) {
    for (const Window window :
         catalogue_.windows(archive::window_of(shards->grouping.from_slot), archive::window_end, SIZE_MAX))
      catalogue_.note_change(window);
    has_summarized_by_group_ = true;
  }
  outline.changes = catalogue_.changes();
  const std::vector<Window> pages = catalogue_.pages_changed(since);
  lock.unlock();
  for (const Window page : pages) outline.pages.push_back(summarize_page(page));
  outline.expired = expired_.windows().spans();
}

std::shared_ptr<const WindowIndex> SegmentStore::lock_and_get_index(Window window) {
  const std::scoped_lock lock(mutex_);
  return index_of(window);
}

std::optional<Bytes> SegmentStore::read_at(Window window, const Location& location) {
  auto bytes = read_block(*location.file, location);
  if (!bytes) {
    const std::scoped_lock lock(mutex_);
    note_damage(window, location.generation, location);
  }
  return bytes;
}

archive::EncodedBlock SegmentStore::read(BlockKey key) {
  // Each failure either hides that block or means that its segment was replaced, so this ends.
  while (true) {
    const auto index = lock_and_get_index(key.window);
    const auto location = index->find(key.stream);
    if (!location) return {key};
    if (auto bytes = read_at(key.window, *location)) return {key, location->fingerprint, std::move(*bytes)};
  }
}

Block SegmentStore::load(BlockKey key) {
  const archive::EncodedBlock sealed = read(key);
  return sealed.bytes.empty() ? Block(key) : archive::decode_block(sealed.bytes);
}

bool SegmentStore::is_damaged(BlockKey key) const {
  const std::scoped_lock lock(mutex_);
  const Shelved* shelved = catalogue_.find(key.window);
  return shelved != nullptr && std::ranges::any_of(shelved->damage, [&](const Damage& known) {
           return known.standing && (!known.block || known.block->stream == key.stream);
         });
}

std::uint64_t SegmentStore::scrub(Window window, std::span<const Stream> streams) {
  std::shared_ptr<const WindowIndex> index;
  {
    const std::scoped_lock lock(mutex_);
    forget_index(window);
    index = index_of(window);
  }
  std::uint64_t checked = window_cost_bytes;
  for (const Location& location : index->all()) {
    if (!streams.empty() && !std::ranges::binary_search(streams, location.stream)) continue;
    checked += read_at(window, location) ? std::max(location.size, block_cost_bytes) : 0;
  }
  return checked;
}

SegmentId SegmentStore::next_segment(Window window) {
  const std::scoped_lock lock(mutex_);
  return {window, ++catalogue_.find_or_add(window).last_generation};
}

bool SegmentStore::add(Window window, std::vector<Addition> additions) {
  std::ranges::stable_sort(additions, {}, &Addition::stream);
  std::optional<SegmentWriter> writer;
  SegmentId id;
  std::vector<Merger> batch;
  for (auto first = additions.begin(); first != additions.end();) {
    const Stream stream = first->stream;
    const auto last = std::ranges::upper_bound(first, additions.end(), stream, {}, &Addition::stream);
    batch.push_back({{std::exchange(first, last), last}, read({window, stream})});
    if (batch.size() < mergers_at_once && first != additions.end()) continue;
    // Sealing live frames is steady work for one thread. A catch-up is in a hurry, and takes several times as
    // much.
    const bool repairs = !batch.front().additions.front().block;
    archive::for_each_index(batch.size(), repairs ? std::min(usable_cores(), repair_threads_max) : 1,
                            [&](std::size_t index, int) { batch[index].merge(); });
    for (const Merger& merger : batch) {
      if (merger.block.bytes.empty()) continue;
      if (!writer) writer.emplace(disk_, id = next_segment(window));
      writer->add(merger.block.key.stream, merger.block.fingerprint, merger.block.bytes);
    }
    batch.clear();
  }
  if (!writer) return false;
  // The new segment may hide a damaged block, whose items it lacks.
  if (std::ranges::any_of(additions,
                          [&](const Addition& added) { return is_damaged({window, added.stream}); }))
    save_damage();
  const std::uint64_t bytes = writer->finish();
  {
    const std::scoped_lock lock(mutex_);
    install(id, bytes, replaces_none);
  }
  tidy(window);
  return true;
}

}  // namespace meridian::store
