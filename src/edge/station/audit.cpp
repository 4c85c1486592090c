#include "station/audit.hpp"

#include <sodium.h>

#include <set>

#include "site/roster.hpp"

namespace meridian::station {

Audit::Audit(NodeId concentrator) : concentrator_(concentrator) {
  randombytes_buf(&request_.salt, sizeof request_.salt);
}

bool Audit::add(Sequence sequence, const SpooledFrame& frame) {
  if (frames_.empty()) request_.base_slot = frame.slot;
  if (frames_.size() == wire::audit_entries_max ||
      !std::in_range<std::int16_t>(frame.slot - request_.base_slot))
    return false;
  const wire::FrameRecord record{
      .slot = frame.slot, .config = frame.config, .frame = frame.frame, .proof = frame.proof};
  request_.entries.push_back(
      {static_cast<std::int16_t>(frame.slot - request_.base_slot), request_.fingerprint_of(record)});
  frames_.push_back(sequence);
  digests_.push_back(wire::digest_to_vouch_for(record));
  return true;
}

std::vector<bool> Audit::vouched_for(StationId station, std::span<const wire::Voucher> vouchers,
                                     Links& links) const {
  std::vector<int> holders(frames_.size());
  std::set<std::string> stores;
  for (const wire::Voucher& voucher : vouchers.first(std::min(vouchers.size(), wire::vouchers_max))) {
    if (voucher.held.size() != frames_.size()) continue;
    std::vector<Digest> digests;
    for (std::size_t at = 0; at < frames_.size(); ++at) {
      if (voucher.held[at] != 0) digests.push_back(digests_[at]);
    }
    const auto store =
        links.store_that_signed(wire::vouched_statement(station, request_.salt, digests), voucher);
    if (!store || !stores.insert(*store).second) continue;
    for (std::size_t at = 0; at < frames_.size(); ++at) holders[at] += voucher.held[at] != 0 ? 1 : 0;
  }
  std::vector<bool> is_vouched_for;
  is_vouched_for.reserve(holders.size());
  for (const int count : holders) is_vouched_for.push_back(count >= site::copies);
  return is_vouched_for;
}

}  // namespace meridian::station
