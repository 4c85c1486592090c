// The part of Repair that fetches a window's blocks and shelves them.

#include "store/repair/repair.hpp"

namespace meridian::store {
namespace {

constexpr int fetches_per_store = 4;
constexpr int listings_max = 3;                   // Of one window in one pass.
constexpr std::size_t borrowing_windows_max = 8;  // After each start.
constexpr std::size_t fetched_bytes_max = 64 << 20;
// About 8 MB. Further differences are compared again in every pass, which costs time and no safety.
constexpr std::size_t settled_max = 100'000;

}  // namespace

void Repair::plan_fetches(Instant now, const std::map<NodeId, RepairListing>& listings) {
  Difference& difference = pass_->differences.front();
  struct Version {
    std::uint32_t bytes = 0;
    std::vector<NodeId> holders;
  };
  std::map<std::pair<Stream, Fingerprint>, Version> versions;
  std::map<Stream, std::set<NodeId>> any_holders;
  std::set<NodeId> damaged;
  std::deque<archive::WindowSummary> listed;
  Summaries summaries;
  for (const auto& [store, listing] : listings) {
    summaries[store] = &listed.emplace_back(listing.window, listing.damaged,
                                            segment_store_.prints_of(listing.window, listing.blocks));
    if (listing.damaged) damaged.insert(store);
    for (const archive::BlockInfo& block : listing.blocks) {
      if (!difference.shards.contains(archive::shard_of({difference.window, block.stream}, *site_))) continue;
      Version& version = versions[{block.stream, block.fingerprint}];
      version.bytes = block.bytes;
      version.holders.push_back(store);
      any_holders[block.stream].insert(store);
    }
  }
  // Blocks may have come and gone since the survey, and damage come to light.
  for (auto& [shard, holdings] : difference.shards) {
    holdings = holdings_of(shard, summaries);
    difference.writes_off_damage &= covers(shard, damaged);
    pass_->duties[shard].catching_up &= may_catch_up(shard, damaged);
    expect_verdict(now, difference.window, shard, damaged);
  }
  if (difference.is_widely_damaged) {
    const bool is_covered = covers_own_damage(listings);
    pass_->could_write_off |= is_covered;
    difference.writes_off_damage = is_covered && pass_->seals_first;
  }
  difference.evidence = damaged.contains(host_.self()) ? evidence_of(listings, damaged) : Evidence{};
  // A loss is made good only by the very block coming back to the store that lost it.
  const bool takes_all = difference.relieves || (damaged.contains(host_.self()) &&
                                                 segment_store_.losses().contains(difference.window));
  std::set<Stream> concluded;
  for (const auto& [identity, version] : versions) {
    const Stream stream = identity.first;
    if (is_conclusive(archive::shard_of({difference.window, stream}, *site_), version.holders,
                      any_holders[stream], damaged))
      concluded.insert(stream);
  }
  if (difference.regains) concluded.clear();  // A store that has deleted a block lacks more than it seems to.
  std::map<NodeId, std::uint64_t> assigned_bytes;
  pass_->shards_to_fetch.clear();
  pass_->own_versions.clear();
  const Absorbed::Versions& absorbed = absorbed_.in(difference.window);
  // Deletions may have been put off since it made this one, as when a store wakes and takes frames that have
  // waited for it. That store's remnant, once on three, would pass for saved frames which the summary lacks.
  const bool frames_are_gone = !difference.regains && keeper_.is_too_old(difference.window) &&
                               !keeper_.retention().is_protected(difference.window) &&
                               segment_store_.deleted(Kind::frames).contains(difference.window);
  for (const auto& [identity, version] : versions) {
    const auto& [stream, fingerprint] = identity;
    const bool is_own = std::ranges::count(version.holders, host_.self()) > 0;
    if (is_own) pass_->own_versions[stream] = fingerprint;
    if (is_own || absorbed.contains(identity) ||
        (frames_are_gone && kind_of_stream(stream) == Kind::frames) ||
        !keeper_.retention().is_kept(difference.window, kind_of_stream(stream)))
      continue;
    // Without a write-off, only its own copy ends its damage.
    const bool mends = difference.is_widely_damaged && damaged.contains(host_.self()) &&
                       listings.at(host_.self()).is_damaged_in(stream);
    if (!takes_all && !mends &&
        (concluded.contains(stream) ||
         held_by_three(archive::shard_of({difference.window, stream}, *site_), version.holders)))
      continue;
    const NodeId source =
        std::ranges::min(version.holders, {}, [&](NodeId store) { return assigned_bytes[store]; });
    assigned_bytes[source] += version.bytes;
    pass_->shards_to_fetch.insert(archive::shard_of({difference.window, stream}, *site_));
    pass_->to_fetch[source].push_back({stream, fingerprint, version.bytes});
  }
}

bool Repair::covers_own_damage(const std::map<NodeId, RepairListing>& listings) const {
  const auto own = listings.find(host_.self());
  if (own == listings.end() || own->second.damaged_streams.empty()) return false;
  return std::ranges::all_of(own->second.damaged_streams, [&](Stream stream) {
    std::set<NodeId> damaged;
    for (const auto& [store, listing] : listings) {
      if (listing.is_damaged_in(stream)) damaged.insert(store);
    }
    const std::size_t shard = archive::shard_of({own->second.window, stream}, *site_);
    return !pass_->duties[shard].member || covers(shard, damaged);
  });
}

// One that has caught up since the last tick may have met damage before it did.
void Repair::note_lost_disks(std::set<NodeId> stores) {
  stores.merge(std::exchange(lost_disks_, stores));
  for (const NodeId store : stores) lost_disk_at_damage_[store] = segment_store_.damage_count();
}

// One of the two may be damage. Three with damage write nothing off as it is.
std::uint64_t Repair::third_fault_through(std::size_t shard, const std::set<NodeId>& damaged) const {
  std::vector<std::pair<std::uint64_t, NodeId>> faults;
  bool has_damage = false;
  for (const NodeId store : archive::possible_holders(site_->shards[shard])) {
    if (store == host_.self()) continue;
    if (damaged.contains(store) && !std::exchange(has_damage, true)) {
      faults.emplace_back(segment_store_.damage_count(), store);
    } else if (lost_disk_at_damage_.contains(store)) {
      faults.emplace_back(lost_disk_at_damage_.at(store), store);
    }
  }
  std::ranges::sort(faults, std::greater{});
  archive::MachineCount machines(*site_);
  machines.add(host_.self());
  for (const auto& [through, store] : faults) {
    if (machines.add(store) && machines.enough()) return through;
  }
  return 0;
}

// Where a write-off is in sight, the judgement waits for it, as all have then sealed what they hold.
Evidence Repair::evidence_of(const std::map<NodeId, RepairListing>& listings,
                             const std::set<NodeId>& damaged) const {
  Evidence evidence{.covers_all_saved = pass_->differences.front().writes_off_damage};
  for (std::size_t shard = 0; shard < standing_.size(); ++shard) {
    if (std::ranges::count(archive::possible_holders(site_->shards[shard]), host_.self()) == 0) continue;
    if (covers(shard, damaged) ? pass_->seals_first : has_heard_all(shard, damaged))
      evidence.shards.insert(shard);
    evidence.third_fault_through[shard] = third_fault_through(shard, damaged);
  }
  for (const auto& [store, listing] : listings) evidence.listings.push_back(listing);
  return evidence;
}

// Once a shard has run out of room, listing the rest of its history would be in vain.
void Repair::pass_over_what_lacks_room() {
  Pass& pass = *pass_;
  for (; !pass.differences.empty() && pass.to_fetch.empty(); pass.differences.pop_front()) {
    Difference& difference = pass.differences.front();
    const auto lacks_room = [&](const auto& shard) { return pass.duties[shard.first].lacks_room; };
    if (!difference.is_history || std::erase_if(difference.shards, lacks_room) == 0) return;
    leave_unfinished(difference.window);
    if (!difference.shards.empty()) return;
  }
}

// Where stores filled up, each holds its own parts of a window or two. One that has restarted can't catch up
// without merging them, so it may pass the limits by that much.
bool Repair::may_borrow_room() {
  const auto is_catching_up = [&](std::size_t shard) { return pass_->duties[shard].catching_up; };
  const Window window = pass_->differences.front().window;
  if (std::ranges::none_of(pass_->shards_to_fetch, is_catching_up) ||
      keeper_.room_past_limits_bytes() <= pass_->fetched_bytes + shelving_bytes_)
    return false;
  if (keeper_.room_bytes() == 0) return true;  // No live frame would get that room.
  if (borrowed_for_.size() < borrowing_windows_max) borrowed_for_.insert(window);
  return borrowed_for_.contains(window);
}

// Copies protect data, so even a site that gives up timestamps makes them at a good part of the live rate.
void Repair::earn_credit(Instant now) {
  constexpr double live_bytes_per_second_least = 4e6;  // An empty store doesn't know it.
  const double live_bytes_per_second =
      std::max(live_bytes_per_second_least, static_cast<double>(segment_store_.typical_window_bytes()) *
                                                site_->settings.rate.per_second / archive::window_slots);
  credit_.earn(now, live_bytes_per_second * (pressure_ == wire::Pressure::shedding ? 0.25 : 4), 1s);
  if (pressure_ == wire::Pressure::calm) credit_.bytes = std::numeric_limits<double>::infinity();
  if (pass_ && std::exchange(pass_->awaits_credit, false)) fetch_round(now);
}

void Repair::fetch_round(Instant now) {
  Pass& pass = *pass_;
  std::erase_if(pass.to_fetch, [](const auto& source) { return source.second.empty(); });
  if (Difference& difference = pass.differences.front(); !pass.to_fetch.empty()) {
    const std::uint64_t room =
        difference.is_history ? keeper_.room_for_history_bytes() : keeper_.room_bytes();
    if (room <= pass.fetched_bytes + shelving_bytes_ && !may_borrow_room()) {
      pass.to_fetch.clear();
      difference.missed_blocks = true;
      difference.listings = listings_max;
      for (const std::size_t shard : pass.shards_to_fetch)
        pass.duties[shard].lacks_room |= !difference.relieves;
    }
  }
  if (pass.to_fetch.empty() || pass.fetched_bytes >= fetched_bytes_max) return shelve_fetched(now);
  pass.awaits_credit = credit_.bytes < 0;
  if (pass.awaits_credit) return;

  std::vector<std::pair<NodeId, std::vector<archive::BlockInfo>>> asked;
  for (auto& [store, wanted] : pass.to_fetch) {
    for (int count = 0; count < fetches_per_store && !wanted.empty(); ++count) {
      archive::FetchBlocks request{.sealed_only = true};
      auto& [_, blocks] = asked.emplace_back(store, std::vector<archive::BlockInfo>{});
      for (std::size_t bytes = 0; !wanted.empty() && bytes < archive::fetch_reply_bytes &&
                                  blocks.size() < archive::fetch_keys_max;) {
        bytes += blocks.emplace_back(wanted.front()).bytes;
        request.keys.push_back({pass.differences.front().window, wanted.front().stream});
        wanted.pop_front();
      }
      exchange_.ask(now, store, request);
    }
  }
  exchange_.await(now, patience, [this, asked](Instant when, const std::vector<Bytes>& replies) {
    if (std::ranges::any_of(replies, &Bytes::empty)) return abandon_pass();
    for (std::size_t i = 0; i < asked.size(); ++i) {
      const auto& [store, wanted] = asked[i];
      credit_.bytes -= static_cast<double>(replies[i].size());
      auto blocks = decode<archive::Blocks>(replies[i]).blocks;
      for (std::size_t at = blocks.size(); at < wanted.size(); ++at)
        pass_->to_fetch[store].push_back(wanted[at]);
      for (std::size_t at = 0; at < std::min(blocks.size(), wanted.size()); ++at) {
        archive::EncodedBlock& block = blocks[at];
        // Without damage, a block that has changed since it was listed has only grown.
        pass_->differences.front().missed_blocks |=
            block.bytes.empty() || (block.damaged && block.fingerprint != wanted[at].fingerprint);
        if (block.bytes.empty()) continue;
        pass_->fetched_bytes += block.bytes.size();
        pass_->fetched.push_back({block.key.stream, nullptr, block.fingerprint, std::move(block.bytes)});
      }
    }
    fetch_round(when);
  });
}

void Repair::shelve_fetched(Instant now) {
  Pass& pass = *pass_;
  Difference& difference = pass.differences.front();
  if (const std::size_t bytes = std::exchange(pass.fetched_bytes, 0); bytes > 0) {
    copied_bytes_ += static_cast<double>(bytes);
    shelving_bytes_ += bytes;
    difference.last_batch = ++pass.batches;
    Absorbed::Versions versions;
    for (const Addition& addition : pass.fetched) {
      versions.emplace(addition.stream, addition.fingerprint);
      // Others may still hold the version that this one replaces.
      if (const auto own = pass.own_versions.find(addition.stream); own != pass.own_versions.end())
        versions.insert(*own);
    }
    keeper_.add(difference.window, std::exchange(pass.fetched, {}),
                [this, same = pass_, difference, bytes, versions = std::move(versions)](
                    Instant when, std::optional<bool> changed) {
                  shelving_bytes_ -= bytes;
                  if (changed) absorbed_.add(difference.window, versions, difference.losses);
                  if (pass_ == same) on_shelved(when, difference, changed);
                });
  }
  if (pass.to_fetch.empty() && difference.missed_blocks && difference.listings < listings_max) {
    // Its holder has mended or given up a block meanwhile. A new listing is cheaper than a new catch-up.
    difference.missed_blocks = false;
  } else if (pass.to_fetch.empty()) {
    pass.fetched_differences.push_back(std::move(difference));
    pass.differences.pop_front();
    settle_shelved();
  }
  next_difference(now);
}

void Repair::on_shelved(Instant now, const Difference& difference, std::optional<bool> changed) {
  if (!changed) {
    next_pass_ = {now, between_passes};
    return abandon_pass();
  }
  if (*changed) {
    pass_->grown.insert(difference.window);
    for (const auto& [shard, holdings] : difference.shards) {
      std::uint32_t& whole_among = standing_[shard].whole_among;
      if (!difference.relieves && whole_among != short_of_room) whole_among = 0;
    }
  }
  ++pass_->batches_shelved;
  settle_shelved();
  if (pass_->awaits_shelf) next_difference(now);
}

void Repair::settle(Window window, std::size_t shard, Fingerprint holdings) {
  if (settled_.size() < settled_max || settled_.contains({window, shard}))
    settled_[{window, shard}] = holdings;
}

void Repair::settle_shelved() {
  Pass& pass = *pass_;
  for (auto& fetched = pass.fetched_differences;
       !fetched.empty() && fetched.front().last_batch <= pass.batches_shelved; fetched.pop_front()) {
    const Difference& difference = fetched.front();
    if (difference.missed_blocks) leave_unfinished(difference.window);
    const bool has_grown = pass.grown.erase(difference.window) > 0;
    if (difference.relieves) continue;
    // Only to compare took no room.
    if (!has_grown && difference.last_batch > 0) borrowed_for_.erase(difference.window);
    for (const auto& [shard, holdings] : difference.shards) {
      if (difference.missed_blocks) {
        pass.duties[shard].left_work = true;
      } else if (!has_grown) {
        settle(difference.window, shard, holdings);
        if (difference.rehearsed.contains(shard)) rehearsed_[{difference.window, shard}] = holdings;
      }
    }
    if (difference.regains && !difference.missed_blocks)
      keeper_.regain(difference.window, difference.losses.drop_count);
    if (!difference.evidence.listings.empty() && !difference.missed_blocks)
      keeper_.judge_damage(difference.window, pass.damage_count, difference.evidence);
  }
}

}  // namespace meridian::store
