#include "replica/solve/store_inquiry.hpp"

#include "archive/last_estimates.hpp"
#include "archive/messages.hpp"
#include "estimation/cell_state.hpp"
#include "wire/estimate_record.hpp"

namespace meridian::estimator {
namespace {

// Two stores may be behind.
constexpr std::ptrdiff_t answers_needed = 3;
constexpr int ticks_to_retry = 20;
// Older estimates are from a store that is behind, and may remember what has ended since.
constexpr Duration span_max = 1s;

}  // namespace

StoreInquiry::StoreInquiry(node::Host& host, const site::SitePtr& site, Recollection& recollection)
    : host_(host), site_(site), recollection_(recollection) {
  if (!site_->allows(site::Release::v0_2))
    recollection_.on_restored();  // The stores may not know the question.
}

void StoreInquiry::on_link_up(node::Peer peer) {
  if (peer.role != Role::store || !recollection_.is_blank() || answers_.contains(peer)) return;
  due_[peer] = 0;
  on_tick();
}

// What was decided since the start may lack just what is sought.
void StoreInquiry::on_tick() {
  const SlotRate rate = site_->settings.rate;
  const std::optional<Instant> first = recollection_.first_decided();
  const Slot before = first ? rate.nearest(*first - span_max) : archive::first_slot_of(archive::window_end);
  for (auto& [store, ticks] : due_) {
    if (ticks == 0)
      host_.send(store, archive::AskLastEstimates{0, site_->find_node(host_.self())->cell, before});
    if (ticks >= 0) --ticks;
  }
}

bool StoreInquiry::on_message(node::Peer from, ByteView message) {
  const bool refused = kind_of(message) == archive::Unable::kind;
  if (!refused && kind_of(message) != archive::LastEstimates::kind) return false;
  if (!recollection_.is_blank()) return true;
  if (refused) {
    due_[from] = ticks_to_retry;
    return true;
  }
  answers_[from] = decode<archive::LastEstimates>(message).records;
  if (std::ssize(answers_) >=
      std::min(answers_needed, std::ranges::count(site_->nodes, Role::store, &site::NodeSpec::role)))
    conclude();
  return true;
}

void StoreInquiry::conclude() {
  const auto answers = std::exchange(answers_, {});
  std::map<Instant, wire::EstimateRecord> records;
  for (const auto& [store, answer] : answers) {
    for (const Bytes& bytes : answer) {
      wire::EstimateRecord record = wire::decode_without_buses(bytes);
      const Instant time = site_->settings.rate.time_of(record.slot);
      records.emplace(time, std::move(record));
    }
  }
  for (const auto& [time, record] : records) {
    const grid::ModelPtr model =
        time + span_max < records.rbegin()->first ? nullptr : site_->find_model(record.model);
    if (model)
      recollection_.on_stored(
          *model, time, estimation::findings_in(*model, {record.findings.begin(), record.findings.end()}));
  }
  due_.clear();
  recollection_.on_restored();
}

}  // namespace meridian::estimator
