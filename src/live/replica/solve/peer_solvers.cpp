#include "replica/solve/peer_solvers.hpp"

namespace meridian::estimator {
namespace {

constexpr Duration offer_notice = 100ms;  // By then the others have heard of it, and haven't opened its slot.
// When splits follow each other closely, the others may be building another layout's solver.
constexpr Duration majority_patience = 1s;

}  // namespace

void PeerSolvers::set_own(const std::set<switching::Setting::Key>& built) {
  std::vector<Offer>& own = offers_[member_.peers().self()];
  const Slot from_slot = member_.slot_at(offer_notice) + 1;
  // One that is further ahead is from before a step of the clock.
  bool has_news =
      std::erase_if(own, [&](const Offer& offer) {
        return !built.contains(offer.key()) || offer.from_slot > member_.slot_at(majority_patience) + 1;
      }) > 0;
  for (const switching::Setting::Key& key : built) {
    if (std::ranges::count(own, key, &Offer::key) > 0) continue;
    own.push_back({key.first, key.second, from_slot});
    has_news = true;
  }
  for (Offer& offer : own) {
    const Slot majority_from = third_earliest(offer.key());
    has_news |= std::exchange(offer.majority_from, majority_from) != majority_from;
  }
  for (agreement::Seat seat = 0; has_news && seat < agreement::replica_count; ++seat) {
    if (seat != member_.peers().self()) tell(seat);
  }
}

// In line with the heartbeats, so that a replica which counts on this one has had its offers.
void PeerSolvers::tell(agreement::Seat seat) {
  host_.send_control(member_.seats().peer(seat), encode(Built{offers_[member_.peers().self()]}));
}

void PeerSolvers::on_link(node::Peer peer, bool is_up) {
  for (agreement::Seat seat = 0; seat < agreement::replica_count; ++seat) {
    if (seat == member_.peers().self() || member_.seats().peer(seat) != peer) continue;
    is_up ? tell(seat) : offers_[seat].clear();
  }
}

const PeerSolvers::Offer* PeerSolvers::offer_of(agreement::Seat seat,
                                                const switching::Setting::Key& key) const {
  const auto offer = std::ranges::find(offers_[seat], key, &Offer::key);
  return offer != offers_[seat].end() ? &*offer : nullptr;
}

Slot PeerSolvers::third_earliest(const switching::Setting::Key& key) const {
  agreement::BySeat<Slot> slots{};
  for (agreement::Seat seat = 0; seat < agreement::replica_count; ++seat) {
    const Offer* offer = offer_of(seat, key);
    slots[seat] = offer != nullptr ? offer->from_slot : no_slot;
  }
  std::ranges::sort(slots);
  return slots[agreement::majority - 1];
}

std::optional<Slot> PeerSolvers::first_slot_of(const switching::Setting::Key& key) const {
  Slot first = third_earliest(key);
  for (agreement::Seat seat = 0; seat < agreement::replica_count; ++seat) {
    if (const Offer* offer = offer_of(seat, key)) first = std::min(first, offer->majority_from);
  }
  if (first != no_slot) return first;
  const Offer* own = offer_of(member_.peers().self(), key);
  if (own != nullptr && own->from_slot < member_.slot_at(-majority_patience)) return member_.slot_at(0s) + 1;
  return std::nullopt;
}

}  // namespace meridian::estimator
