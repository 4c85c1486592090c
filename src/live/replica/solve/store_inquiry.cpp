#include "replica/solve/store_inquiry.hpp"

#include <ranges>

#include "archive/last_estimates.hpp"
#include "archive/messages.hpp"
#include "archive/quorum.hpp"
#include "base/log.hpp"
#include "replica/solve/archived_memory.hpp"
#include "site/history/history.hpp"

namespace meridian::estimator {
namespace {

constexpr int ticks_to_retry = 20;
// Rounds begin this long before a gain, so that the first estimate after it has nearly everything.
constexpr Duration lead = 3s;
constexpr Duration between_rounds = 200ms;
// An estimate is on the stores this long after its timestamp.
constexpr Duration saving_time = 1s;
// A cell's estimates this near to a gain are its last before it.
constexpr Duration near_gain = 100ms;
constexpr Slot never = std::numeric_limits<Slot>::max();

Slot at_least_a_slot(SlotRate rate, Duration span) { return std::max<Slot>(1, rate.slots_in(span)); }

}  // namespace

StoreInquiry::StoreInquiry(node::Host& host, const site::SitePtr& site, Recollection& recollection)
    : host_(host),
      site_(site),
      recollection_(recollection),
      worker_(host.make_worker("inquiry", 1, node::Priority::normal)),
      cell_(site->find_node(host.self())->cell) {
  begin({}, {cell_});
}

void StoreInquiry::on_link_up(node::Peer peer) {
  if (peer.role != Role::store) return;
  stores_.insert(peer);
  if (!round_) return;
  for (auto& [id, question] : round_->open) {
    if (!question.answered.contains(peer)) question.due[peer] = 0;
  }
  ask(*round_);
}

void StoreInquiry::on_link_down(node::Peer peer) {
  stores_.erase(peer);
  if (!round_) return;
  for (auto& [id, question] : round_->open) question.due.erase(peer);
}

void StoreInquiry::on_tick(const agreement::Member& member) {
  const Slot present = present_ = member.slot_at(0s);
  if (round_) return ask(*round_);
  if (is_busy_ || !settled_) return;
  if (surveyed_changes_ != (site_->history ? site_->history->changes.size() : 0)) return survey(*settled_);
  const SlotRate rate = site_->settings.rate;
  if (gains_.empty() || gains_.begin()->first > present + rate.slots_in(lead) ||
      (present < next_round_at_ && present >= next_round_at_ - rate.slots_in(lead)))
    return;
  next_round_at_ = present + at_least_a_slot(rate, between_rounds);
  begin(gains_.begin()->first, gains_.begin()->second);
}

void StoreInquiry::begin(std::optional<Slot> gain, const std::vector<CellId>& cells) {
  round_ = Round{gain, present_};
  for (const CellId cell : cells) {
    round_->newest[cell] = 0;
    // Another group's stores are out of reach, so what its cell knew counts as missed.
    const site::Grouping& grouping = site_->grouping;
    if (grouping.keeps_links_apart() && grouping.group_of(cell) != grouping.group_of(cell_)) continue;
    Question& question = round_->open[next_id_++] = {cell};
    for (const node::Peer store : stores_) question.due[store] = 0;
  }
  round_->open.empty() ? conclude(*round_) : ask(*round_);
}

void StoreInquiry::ask(Round& round) {
  // What was decided since the start may lack just what is sought.
  const std::optional<Instant> first = recollection_.first_decided();
  const Slot before = round.gain.value_or(first ? site_->settings.rate.nearest(*first - saving_time)
                                                : archive::first_slot_of(archive::window_end));
  for (auto& [id, question] : round.open) {
    for (auto& [store, ticks] : question.due) {
      if (ticks == 0) host_.send(store, archive::AskLastEstimates{id, question.cell, before});
      if (ticks >= 0) --ticks;
    }
  }
}

bool StoreInquiry::on_message(node::Peer from, ByteView message) {
  const bool refused = kind_of(message) == archive::Unable::kind;
  if (!refused && kind_of(message) != archive::LastEstimates::kind) return false;
  const std::uint64_t id = archive::request_id_of(message);
  if (!round_ || !round_->open.contains(id)) return true;
  Question& question = round_->open.at(id);
  if (refused) {
    question.due[from] = ticks_to_retry;
    return true;
  }
  for (const Bytes& bytes : decode<archive::LastEstimates>(message).records) {
    const wire::EstimateRecord& record = round_->records.emplace_back(wire::decode_without_buses(bytes));
    Slot& newest = round_->newest.at(question.cell);
    newest = std::max(newest, record.slot);
  }
  question.answered.insert(from);
  const auto is_covered = [&](std::size_t shard) {
    return !site_->uses_shard(host_.self(), shard) ||
           archive::covers_all_saved(site_->shards[shard], [&](NodeId store) {
             return question.answered.contains({Role::store, store}) ? archive::Witness::sure
                                                                     : archive::Witness::silent;
           });
  };
  if (std::ranges::all_of(std::views::iota(std::size_t{0}, site_->shards.size()), is_covered))
    round_->open.erase(id);
  if (round_->open.empty()) conclude(*round_);
  return true;
}

void StoreInquiry::conclude(Round& answered) {
  const auto round = std::make_shared<Round>(std::move(answered));
  const auto names = std::make_shared<ArchivedMemory>();
  round_.reset();
  if (round->records.empty()) return finish(*round);
  is_busy_ = true;
  worker_.submit(
      [site = site_, round, names] {
        try {
          *names = memory_in(*site, round->records);
        } catch (const Error& error) {
          log::warn("can't read what archived estimates remembered: {}", error.what());
        }
      },
      [this, round, names](Instant now) {
        is_busy_ = false;
        recollection_.on_stored(*names, now);
        finish(*round);
      });
}

void StoreInquiry::finish(const Round& round) {
  const SlotRate rate = site_->settings.rate;
  if (!round.gain) {
    recollection_.on_restored();
    recollection_.set_incomplete_from(0);  // Until the survey.
    // The cell's estimates have what it gained, unless that was just before the last of them.
    Slot settled = 0;
    for (const wire::EstimateRecord& record : round.records)
      settled = std::max(settled, record.slot - rate.slots_in(lead));
    settled_ = settled;
    return survey(settled);
  }
  if (round.begun < *round.gain + rate.slots_in(saving_time)) return;
  // That cell was down, or still holds its last estimates for the stores. Nothing here tells which.
  const auto falls_short = [from = *round.gain - at_least_a_slot(rate, near_gain)](const auto& cell) {
    return cell.second < from;
  };
  if (std::ranges::any_of(round.newest, falls_short)) recollection_.on_missed(*round.gain);
  settled_ = round.gain;
  gains_.erase(*round.gain);
  tell_recollection();
}

void StoreInquiry::survey(Slot after) {
  const std::size_t changes = site_->history ? site_->history->changes.size() : 0;
  std::vector<Digest> activated;
  if (changes > 0) {
    for (const site::ActivateModel& activation : site_->history->models->activations_from(after))
      activated.push_back(sha256(encode(activation)));
  }
  // Most changes are switchings, which move no branch between cells.
  const bool is_same = std::exchange(surveyed_activations_, activated) == activated;
  if (is_same || activated.size() < 2) {
    if (!is_same) gains_.clear();
    surveyed_changes_ = changes;
    return tell_recollection();
  }
  const auto gains = std::make_shared<std::map<Slot, std::vector<CellId>>>();
  is_busy_ = true;
  worker_.submit(
      [site = site_, cell = cell_, after, gains] {
        try {
          *gains = gains_of_cell(*site, cell, after);
        } catch (const Error& error) {
          log::warn("can't compare the site's models: {}", error.what());
        }
      },
      [this, changes, gains](Instant) {
        is_busy_ = false;
        gains_ = std::move(*gains);
        surveyed_changes_ = changes;
        tell_recollection();
      });
}

void StoreInquiry::tell_recollection() {
  recollection_.set_incomplete_from(gains_.empty() ? never : gains_.begin()->first);
}

}  // namespace meridian::estimator
