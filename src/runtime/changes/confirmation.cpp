#include "changes/confirmation.hpp"

#include "changes/quorum.hpp"
#include "site/history/history.hpp"

namespace meridian::changes {
namespace {

constexpr Duration between_checks = 200ms;

Digest lineage_at(const site::Site& site, Slot slot) {
  Digest lineage = site.ready_model_at(slot)->lineage;
  site::toggle(lineage, site.history->models->lineage_of_orders(slot));
  return lineage;
}

}  // namespace

bool agrees_with(const site::Site& site, const ModelCheck& check) {
  return lineage_at(site, check.slot) == check.lineage;
}

void Confirmation::ask(Instant now, const site::Site& site, const std::set<node::Peer>& compared) {
  const Duration steady = host_.steady_time();
  if (steady >= next_check_) {
    next_check_ = steady + between_checks;
    const Slot slot = site.slot_at(now + site::confirmation_life);
    last_slot_ = std::min(last_slot_, slot);  // The time may have stepped back.
    for (auto& [store, agreed] : agreed_) agreed = std::min(agreed, slot);
    for (const node::Peer peer : compared) {
      if (peer.role == Role::store) host_.send(peer, ModelCheck{slot, lineage_at(site, slot)});
    }
  }
  host_.wake_by(now + (next_check_ - steady));
}

void Confirmation::on_agreement(const site::Site& site, node::Peer store, const ModelCheck& check) {
  agreed_[store] = check.slot;
  for (const auto& [any, candidate] : agreed_) {
    if (candidate <= last_slot_ || candidate > check.slot) continue;
    std::set<node::Peer> agreeing;
    for (const auto& [peer, slot] : agreed_) {
      if (slot >= candidate) agreeing.insert(peer);
    }
    if (stores_include_a_holder(site, agreeing)) last_slot_ = candidate;
  }
}

}  // namespace meridian::changes
