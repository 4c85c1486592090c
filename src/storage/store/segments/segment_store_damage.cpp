// The part of SegmentStore that keeps track of damage, until it is made good or known to be a loss.

#include "archive/block_codec.hpp"
#include "archive/record_file.hpp"
#include "base/log.hpp"
#include "store/segments/segment_store.hpp"
#include "store/unusable_files.hpp"

namespace meridian::store {
namespace {

const char* const damage_file = "damage";
constexpr std::uint8_t damage_format = 1;
constexpr std::size_t salvaged_again_max = 16;  // Segments at a time. Each may be read whole.

struct KeptDamage {
  SegmentId segment;
  std::optional<IndexEntry> block;
  std::uint64_t loss = 0;
  ShardPrints summary_before;
  MERIDIAN_FIELDS(segment, block, loss, summary_before)
};

struct DamageFile {
  std::vector<KeptDamage> damage;
  std::vector<archive::Loss> losses;
  MERIDIAN_FIELDS(damage, losses)
};

// Of one shard. Repair may have brought blocks of other shards too.
bool is_back(Fingerprint before, Fingerprint now) { return before == Fingerprint{} || before == now; }

}  // namespace

void SegmentStore::note_damage(Window window, std::uint32_t generation,
                               const std::optional<IndexEntry>& block) {
  Shelved* found = catalogue_.find(window);
  // A segment that was replaced while it was being read is no loss.
  if (found == nullptr || !found->segment_bytes.contains(generation)) return;
  Shelved& shelved = *found;
  if (shelved.hides(generation, block ? std::optional(block->stream) : std::nullopt)) return;
  log::warn("{} is damaged, in {}", SegmentId{window, generation}.name(),
            block ? fmt::format("the block of stream {}", block->stream) : "its index");
  if (shelved.damage.empty()) shelved.summary_before_damage = shelved.summary;
  to_salvage_.insert({window, generation});
  damaged_windows_.insert(window);
  ++damage_changes_;
  shelved.damage.push_back({generation, block, ++damage_count_});
  ++damage_standing_;
  publish_damage(window, true);
  forget_index(window);
  catalogue_.note_change(window);
}

void SegmentStore::look_for_missing_segments() {
  const std::scoped_lock lock(mutex_);
  for (const SegmentId id : catalogue_.folders().find_missing())
    note_damage(id.window, id.generation, std::nullopt);
}

void SegmentStore::note_made_good(Window window, Shelved& shelved) {
  const bool is_as_before = shelved.is_damaged() && std::ranges::equal(shelved.summary_before_damage,
                                                                       summary_of(window, shelved), is_back);
  const auto index = index_of(window);
  for (Damage& known : shelved.damage) {
    const auto now = known.block ? index->find(known.block->stream) : std::nullopt;
    if (is_as_before) settle(window, known);
    if (!now || now->fingerprint != known.block->fingerprint) continue;
    // A block includes its earlier generations, unless they were already known to be damaged.
    for (Damage& other : shelved.damage) {
      if (other.block && other.block->stream == known.block->stream && other.generation <= known.generation &&
          other.number >= known.number)
        settle(window, other);
    }
  }
}

void SegmentStore::settle(Window window, Damage& known) {
  if (!std::exchange(known.standing, false)) return;
  --damage_standing_;
  publish_damage(window, catalogue_.find_or_add(window).is_damaged());
  ++damage_changes_;
  const auto is_of_that_loss = [&](const Damage& other) {
    return other.standing && other.loss == known.loss;
  };
  if (known.loss != 0 && std::ranges::none_of(catalogue_.find_or_add(window).damage, is_of_that_loss))
    losses_.add({known.loss, window, true});
  catalogue_.note_change(window);
}

void SegmentStore::publish_damage(Window window, bool stands) {
  const std::scoped_lock lock(publishing_damage_);
  stands ? published_damage_.add({window, window + 1}) : published_damage_.remove({window, window + 1});
}

WindowSet SegmentStore::damaged_windows() const {
  const std::scoped_lock lock(publishing_damage_);
  return published_damage_;
}

void SegmentStore::load_damage() {
  const auto [file, is_damaged, read_failure] =
      archive::read_record_file<DamageFile>(disk_, damage_file, damage_format);
  if (is_damaged) has_lost_records_ = true;
  if (read_failure_.empty()) read_failure_ = read_failure;
  damage_standing_ = 0;
  if (!file) return;
  for (const archive::Loss& loss : file->losses) losses_.add(loss);
  for (const KeptDamage& kept : file->damage) {
    const std::uint64_t before = damage_count_;
    note_damage(kept.segment.window, kept.segment.generation, kept.block);
    if (damage_count_ == before) continue;
    Shelved& shelved = catalogue_.find_or_add(kept.segment.window);
    shelved.damage.back().loss = kept.loss;
    shelved.summary_before_damage = kept.summary_before;
  }
  damage_of_earlier_runs_ = damage_count_;
}

void SegmentStore::save_damage() {
  const std::scoped_lock saving(saving_damage_);
  std::unique_lock lock(mutex_);
  const std::uint64_t changes = damage_changes_ + losses_.changes();
  if (changes == damage_changes_saved_) return;
  DamageFile file{.losses = losses_.all()};
  std::erase_if(damaged_windows_, [&](Window window) {
    const Shelved* shelved = catalogue_.find(window);
    return shelved == nullptr || !shelved->is_damaged();
  });
  for (const Window window : damaged_windows_) {
    const Shelved& shelved = catalogue_.find_or_add(window);
    for (const Damage& known : shelved.damage) {
      if (known.standing)
        file.damage.push_back(
            {{window, known.generation}, known.block, known.loss, shelved.summary_before_damage});
    }
  }
  lock.unlock();
  unless_unusable([&] { archive::write_record_file(disk_, damage_file, damage_format, file); });
  damage_changes_saved_ = changes;
}

std::size_t SegmentStore::lost_windows() const {
  return std::ranges::count_if(losses_.windows(0, archive::window_end),
                               [&](Window window) { return !expired_.overlaps({window, window + 1}); });
}

// The items of a damaged block can't be looked for. But a block that includes them is that very one, or a
// larger one; and where its holder has damage too, that may be backfill which lacks them just the same. After
// two other faults any store's may be that, or a stand-in's part, so only the very same will do.
bool SegmentStore::is_lost(Window window, const Shelved& shelved, const Damage& known,
                           const Evidence& evidence) const {
  const auto is_third_fault = [&](std::size_t shard) {
    return known.number <= evidence.third_fault_through.at(shard);
  };
  if (const std::optional<IndexEntry>& lost = known.block) {
    if (evidence.is_deleted[kind_of_stream(lost->stream)]) return false;
    const std::size_t shard = archive::shard_of({window, lost->stream}, *shards_.load());
    // Where this run would have seen two other faults, all that was saved has a sound copy. The block may
    // have been larger by items that never were.
    const bool may_be_smaller = evidence.covers_all_saved && known.number > damage_of_earlier_runs_;
    return evidence.shards.contains(shard) &&
           std::ranges::none_of(evidence.listings, [&](const RepairListing& listing) {
             const bool others_count = !is_third_fault(shard) && !listing.is_damaged_in(lost->stream);
             return std::ranges::any_of(listing.blocks, [&](const archive::BlockInfo& block) {
               return block.stream == lost->stream &&
                      (block.fingerprint == lost->fingerprint ||
                       (others_count && (may_be_smaller || block.bytes >= lost->size)));
             });
           });
  }
  // Without its index, at most the summary is known.
  const ShardPrints& before = shelved.summary_before_damage;
  return std::ranges::any_of(evidence.shards, [&](std::size_t shard) {
    if (shard >= before.size()) return is_third_fault(shard);
    if (before[shard] == Fingerprint{}) return false;
    return std::ranges::none_of(evidence.listings, [&](const RepairListing& listing) {
      const Fingerprint held = prints_of(window, listing.blocks)[shard];
      return is_third_fault(shard) ? held == before[shard] : held != Fingerprint{};
    });
  });
}

void SegmentStore::judge_damage(Window window, std::uint64_t damage_count, const Evidence& evidence,
                                std::uint64_t loss_id) {
  std::unique_lock lock(mutex_);
  // A segment that is written off is removed, so it is searched first.
  std::set<std::uint32_t> without_index;
  if (const Shelved* before = catalogue_.find(window)) {
    for (const Damage& known : before->damage) {
      if (known.standing && known.loss == 0 && !known.block) without_index.insert(known.generation);
    }
  }
  lock.unlock();
  for (const std::uint32_t generation : without_index) salvage({window, generation});
  lock.lock();
  Shelved* shelved = catalogue_.find(window);
  if (shelved == nullptr) return;
  bool has_loss = false;
  for (Damage& known : shelved->damage) {
    if (known.standing && known.loss == 0 && known.number <= damage_count &&
        is_lost(window, *shelved, known, evidence)) {
      log::warn("no store can make good the damage in {}", SegmentId{window, known.generation}.name());
      known.loss = loss_id;
      ++damage_changes_;
      losses_.add({loss_id, window});
    }
    has_loss |= known.standing && known.loss != 0;
  }
  if (has_loss || !evidence.covers_all_saved) return;
  lock.unlock();
  write_off(window, damage_count);
}

void SegmentStore::write_off(Window window, std::uint64_t damage_count) {
  std::unique_lock lock(mutex_);
  Shelved* shelved = catalogue_.find(window);
  if (shelved == nullptr) return;
  for (Damage& known : shelved->damage) {
    if (known.number <= damage_count) settle(window, known);
  }
  lock.unlock();
  tidy(window);
}

std::vector<SegmentId> SegmentStore::take_segments_to_salvage(bool again) {
  const std::scoped_lock lock(mutex_);
  // In turn, so that none waits behind those that are past saving.
  auto next = damaged_windows_.upper_bound(salvaged_again_until_);
  for (std::size_t count = 0; again && count < std::min(damaged_windows_.size(), salvaged_again_max);
       ++count, ++next) {
    if (next == damaged_windows_.end()) next = damaged_windows_.begin();
    const Shelved* shelved = catalogue_.find(salvaged_again_until_ = *next);
    if (shelved == nullptr) continue;
    for (const Damage& known : shelved->damage) to_salvage_.insert({*next, known.generation});
  }
  const std::set<SegmentId> taken = std::exchange(to_salvage_, {});
  return {taken.begin(), taken.end()};
}

// Failing the segment's own checksums, the catalogue's fingerprints can show that the window is as it was.
std::vector<Bytes> SegmentStore::sound_blocks_in(File& file, SegmentId id) {
  Salvage found = salvage_blocks(file, id);
  if (found.is_whole) return std::move(found.blocks);
  const std::scoped_lock lock(mutex_);
  Shelved* shelved = catalogue_.find(id.window);
  if (shelved == nullptr || found.index.empty()) return {};
  if (shelved->summary_before_damage.empty()) {
    // Unproved blocks still show which shards had something. These marks equal no fingerprint of theirs.
    shelved->summary_before_damage.resize(shard_count_);
    for (const IndexEntry& entry : found.index)
      shelved->summary_before_damage[archive::shard_of({id.window, entry.stream}, *shards_.load())] =
          archive::fingerprint_of({});
    ++damage_changes_;
    return {};
  }
  const auto index = index_of(id.window);
  std::map<Stream, Fingerprint> latest;
  for (const Location& at : index->all()) latest[at.stream] = at.fingerprint;
  std::vector<Bytes> proved;
  for (std::size_t at = 0; at < found.index.size(); ++at) {
    const auto other = index->find(found.index[at].stream);
    if (other && other->generation > id.generation) continue;
    latest[found.index[at].stream] = found.index[at].fingerprint;
    proved.push_back(std::move(found.blocks[at]));
  }
  std::vector<archive::BlockInfo> blocks;
  blocks.reserve(latest.size());
  for (const auto& [stream, fingerprint] : latest) blocks.push_back({stream, fingerprint});
  return std::ranges::equal(shelved->summary_before_damage, prints_of(id.window, blocks), is_back)
             ? proved
             : std::vector<Bytes>{};
}

void SegmentStore::salvage(SegmentId id) {
  std::unique_lock lock(mutex_);
  Shelved* shelved = catalogue_.find(id.window);
  if (shelved == nullptr) return;
  std::vector<Damage> damage = shelved->damage;
  std::erase_if(damage,
                [&](const Damage& known) { return !known.standing || known.generation != id.generation; });
  const auto file = damage.empty() ? nullptr : catalogue_.open_segment(id);
  lock.unlock();
  if (!file) return;
  std::vector<Addition> additions;
  std::set<std::uint64_t> read_after_all;
  for (const Damage& known : damage) {
    std::vector<Bytes> blocks = known.block ? std::vector<Bytes>{} : sound_blocks_in(*file, id);
    if (auto block = known.block ? read_block(*file, *known.block) : std::nullopt)
      blocks.push_back(*std::move(block));
    for (Bytes& encoded : blocks) {
      const archive::Block block = archive::decode_block(encoded);
      additions.push_back({block.key().stream, nullptr, block.fingerprint(), std::move(encoded)});
      read_after_all.insert(known.number);
    }
  }
  if (additions.empty()) return;
  log::info("{} blocks of {} are sound after all, and are saved anew", additions.size(), id.name());
  add(id.window, std::move(additions));
  lock.lock();
  for (Damage& known : catalogue_.find_or_add(id.window).damage) {
    if (read_after_all.contains(known.number)) settle(id.window, known);
  }
  lock.unlock();
  tidy(id.window);
}

}  // namespace meridian::store
