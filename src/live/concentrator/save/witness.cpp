#include "concentrator/save/witness.hpp"

#include <algorithm>

#include "archive/quorum.hpp"

namespace meridian::concentrator {
namespace {

constexpr Duration inquiry_patience = 2s;

// A shard's stores are on different machines.
bool are_enough(std::uint8_t holders) { return holders >= archive::copies; }

}  // namespace

void Witness::on_audit(const site::Site& site, StationId station, const wire::LinkAudit& audit) {
  audit.check_limits();
  AuditHabit& habit = habits_[station];
  habit = std::max(habit, AuditHabit::asks_for_its_word);
  Inquiry& inquiry = inquiries_[station] = {
      audit.salt, host_.steady_time(), {}, Bytes(audit.entries.size()), habit == AuditHabit::takes_vouchers};
  for (const NodeId store : site.shards[site.shard_of(station)].stores) {
    if (host_.send({Role::store, store}, wire::StoreAudit{station, inquiry.is_signed, audit}))
      inquiry.awaited.insert(store);
  }
}

void Witness::on_answer(NodeId store, const wire::StoreAudited& audited) {
  const auto found = inquiries_.find(audited.station);
  if (found == inquiries_.end()) return;
  Inquiry& inquiry = found->second;
  const Bytes& held = audited.voucher.held;
  if (audited.salt != inquiry.salt || held.size() != inquiry.holders.size() ||
      inquiry.awaited.erase(store) == 0)
    return;
  for (std::size_t index = 0; index < held.size(); ++index)
    inquiry.holders[index] += held[index] != 0 ? 1 : 0;
  if (!audited.voucher.signature.empty()) inquiry.vouchers.push_back(audited.voucher);
  if (!inquiry.awaited.empty() && !std::ranges::all_of(inquiry.holders, are_enough)) return;
  answer(audited.station, inquiry);
  inquiries_.erase(found);
}

void Witness::tick() {
  std::erase_if(inquiries_, [this](const auto& entry) {
    const bool is_over = host_.steady_time() - entry.second.began > inquiry_patience;
    if (is_over) answer(entry.first, entry.second);
    return is_over;
  });
}

void Witness::answer(StationId station, const Inquiry& inquiry) {
  if (inquiry.is_signed) {
    host_.send({Role::station, station}, wire::LinkVouched{inquiry.salt, inquiry.vouchers});
    return;
  }
  wire::LinkAudited audited{inquiry.salt};
  for (const std::uint8_t holders : inquiry.holders) audited.held.push_back(are_enough(holders) ? 1 : 0);
  host_.send({Role::station, station}, audited);
}

}  // namespace meridian::concentrator
