#include "gateway/sequencer.hpp"

#include <algorithm>
#include <utility>

namespace meridian::gateway {
namespace {

constexpr std::size_t waiting_max = 256;
constexpr std::size_t corrections_kept_max = 256;
// Decoded rows and messages take ten times a record's bytes. Past the newest few they are seldom wanted, and
// their memory serves the next ones while it is still in the cache.
constexpr std::size_t forms_kept = 2;
constexpr Duration log_span = 16s;  // Longer than a subscriber says what it holds.
constexpr Duration outage_least = 500ms;
// After the age that is expected, the time for the third replica in line to come in.
constexpr Duration takeover_time = 60ms;
// A decision that is further ahead was made by clocks that are false.
constexpr Duration future_max = 2s;
constexpr Duration correction_span = 30s;  // Longer than replicas vote on a slot and gateways fetch it.

}  // namespace

Sequencer::Sequencer(site::SitePtr site, CellId cell, FindCatalogue find_catalogue, Slot first_slot)
    : site_(std::move(site)),
      cell_(cell),
      find_catalogue_(std::move(find_catalogue)),
      next_slot_(first_slot) {}

void Sequencer::add(Instant now, const agreement::Decision& decision) {
  if (decision.slot < next_slot_ - site_->settings.rate.slots_in(correction_span) ||
      decision.slot > site_->settings.rate.at_or_after(now + future_max))
    return;
  waiting_.try_emplace({decision.slot, decision.version}, Waiting{decision, now});
  if (waiting_.size() <= waiting_max) return;
  const auto [slot, version] = waiting_.extract(waiting_.begin()).key();
  add_loss(slot, version);
}

void Sequencer::add_loss(Slot slot, std::uint32_t version) {
  const bool is_open = std::abs(slot - next_slot_) <= site_->settings.rate.slots_in(correction_span);
  if (is_open || version == Correction::unknown) losses_[slot] = std::max(losses_[slot], version);
}

PublicationPtr Sequencer::preview(const agreement::Decision& proposal) {
  previews_.erase(previews_.begin(), previews_.lower_bound(next_slot_));
  if (proposal.slot < next_slot_ || proposal.slot > next_slot_ + wire::Preview::slots_max) return nullptr;
  return previews_[proposal.slot] = publish(proposal, wire::Mark::first).estimate;
}

Instant Sequencer::advance(Instant now, bool majority_reachable) {
  // After a long pause, the slots that would at once fall out of the history aren't walked through.
  if (const Slot oldest = site_->settings.rate.nearest(now - site_->settings.deadline - history);
      next_slot_ < oldest) {
    next_slot_ = oldest;
    for (const FirstRecord& record : std::exchange(firsts_, {})) forget(record.estimate);
  }
  while (true) {
    const auto found = waiting_.find({next_slot_, 1});
    const bool decided = found != waiting_.end();
    FirstRecord record = decided ? publish(found->second.decision, wire::Mark::first) : FirstRecord{};
    if (decided && !record.awaits_model) {
      waiting_.erase(found);
      release_first(now, std::move(record));
    } else if (now < skip_time(majority_reachable)) {
      break;
    } else if (decided) {
      release_first(now, std::move(record));
    } else if (given_up_.includes(next_slot_) || (majority_reachable && most_are_strained_)) {
      release_first(now, {nullptr, overloaded});
    } else if (majority_reachable) {
      release_first(now, {nullptr, "no estimate was decided in time"});
    } else {
      release_first(now, {nullptr, lacks_only_disks_ ? disks_stalled : no_majority});
    }
  }
  release_corrections(now);
  release_losses(now);
  trim_log(now);
  return skip_time(majority_reachable);
}

std::uint64_t Sequencer::first_correction_since(Slot slot) const {
  const Instant time = site_->settings.rate.time_of(slot);
  const auto found =
      std::ranges::partition_point(corrections_, [&](const auto& one) { return one.released < time; });
  return oldest_correction() + (found - corrections_.begin());
}

Sequencer::FirstRecord Sequencer::publish(const agreement::Decision& decision, wire::Mark mark) const {
  if (const auto made = previews_.find(decision.slot); made != previews_.end() && made->second &&
                                                       mark == wire::Mark::first &&
                                                       made->second->digest() == decision.digest) {
    return {made->second};
  }
  try {
    wire::EstimateRecord record = wire::decode_without_buses(*decision.record);
    if (record.cell != cell_) return {nullptr, unreadable};
    CataloguePtr catalogue = find_catalogue_(record);
    if (!catalogue) return {nullptr, "this gateway doesn't have the estimate's model yet", true};
    return {std::make_shared<Publication>(decision, std::move(record), std::move(catalogue), site_, mark)};
  } catch (const Malformed&) {
    return {nullptr, unreadable};  // As when a later release made it.
  }
}

Instant Sequencer::skip_time(bool majority_reachable) const {
  const bool outage = !majority_reachable && skips_in_a_row_ >= site_->settings.rate.slots_in(outage_least);
  const Instant stamp = site_->settings.rate.time_of(next_slot_);
  const Instant expected = stamp + wire::expected_age(site_->settings.wait, site_->settings.hop);
  Instant time = stamp + site_->settings.deadline - (outage ? outage_allowance : delivery_allowance);
  // Other cells' estimates wait for this one's skip.
  if (outage && site_->cell_count() > 1) time = std::min(time, expected);
  if (given_up_.includes(next_slot_)) time = std::min(time, expected);
  if (const auto successor = waiting_.lower_bound({next_slot_ + 1, 0}); successor != waiting_.end()) {
    // The slots before a new cell's first will never be decided.
    const bool is_due = cell_ <= site_->ready_model_at(next_slot_)->cells.count();
    // A successor may have closed early, while this one rightly waits until t + W + hop.
    const Instant since = successor->second.since;
    time = std::min(time,
                    is_due ? std::max(since + hold_max, expected + takeover_time) : std::max(since, stamp));
  }
  return time;
}

void Sequencer::release_first(Instant now, FirstRecord record) {
  record.released = now;
  skips_in_a_row_ = record.estimate ? 0 : skips_in_a_row_ + 1;
  firsts_.push_back(std::move(record));
  ++next_slot_;
  if (firsts_.size() > forms_kept && firsts_.rbegin()[forms_kept].estimate)
    firsts_.rbegin()[forms_kept].estimate->drop_forms();
  // Under a long deadline more than the history's slots can fall due at once, and nobody has had them yet.
  const Slot kept = site_->settings.rate.slots_in(history);
  const Slot kept_max = site_->settings.rate.slots_in(history + site_->settings.deadline);
  while (std::ssize(firsts_) > (firsts_.front().released > now - history / 2 ? kept_max : kept)) {
    forget(firsts_.front().estimate);
    firsts_.pop_front();
  }
}

void Sequencer::forget(const PublicationPtr& estimate) {
  if (estimate) forgotten_.insert(estimate->slot());
}

void Sequencer::release_corrections(Instant now) {
  for (auto one = waiting_.begin(); one != waiting_.end() && one->first.first < next_slot_;) {
    const auto [slot, version] = one->first;
    // Decisions can overtake each other, and whoever applies corrections as they come must end on the newest.
    if (const auto known = corrected_.find(slot);
        known == corrected_.end() || version > known->second.released) {
      FirstRecord record =
          publish(one->second.decision, version == 1 ? wire::Mark::late : wire::Mark::correction);
      if (record.awaits_model && now - one->second.since <= history) {
        ++one;
        continue;
      }
      record.estimate ? log({slot, version, std::move(record.estimate), now}) : add_loss(slot, version);
    }
    one = waiting_.erase(one);
  }
}

void Sequencer::release_losses(Instant now) {
  while (!losses_.empty() && losses_.begin()->first < next_slot_) {
    const auto [slot, version] = *losses_.begin();
    losses_.erase(losses_.begin());
    const bool had_first =
        slot >= oldest_slot() ? first_record(slot).estimate != nullptr : forgotten_.contains(slot);
    const std::uint32_t known = has_corrected(slot) ? corrected_.at(slot).known : had_first ? 1 : 0;
    if (version > known || version == Correction::unknown) log({slot, version, nullptr, now});
  }
}

void Sequencer::log(Correction correction) {
  if (correction.version != Correction::unknown) {
    Corrected& slot = corrected_[correction.slot];
    if (correction.estimate) slot.released = correction.version;
    correction.superseded = correction.version < slot.known;
    if (!correction.superseded) {
      if (slot.known > 0 && slot.entry >= oldest_correction())
        corrections_[slot.entry - oldest_correction()].superseded = true;
      slot = {slot.released, correction.version, next_correction_};
    }
  }
  if (correction.estimate) {
    held_.push_back(next_correction_);
    ++corrections_released_;
    if (held_.size() > forms_kept) entry(held_.rbegin()[forms_kept]).estimate->drop_forms();
  }
  corrections_.push_back(std::move(correction));
  ++next_correction_;
}

void Sequencer::trim_log(Instant now) {
  const Slot oldest_open = next_slot_ - site_->settings.rate.slots_in(correction_span);
  corrected_.erase(corrected_.begin(), corrected_.lower_bound(oldest_open));
  forgotten_.erase(forgotten_.begin(), forgotten_.lower_bound(oldest_open));
  for (; !held_.empty() &&
         (entry(held_.front()).released < now - 2 * history || held_.size() > corrections_kept_max);
       held_.pop_front())
    corrections_[held_.front() - oldest_correction()].estimate.reset();
  for (; !corrections_.empty() && !corrections_.front().estimate &&
         corrections_.front().released < now - log_span;
       corrections_.pop_front())
    dropped_until_ = corrections_.front().released;
}

}  // namespace meridian::gateway
