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
  for (agreement::Seat seat = 0; has_news && seat < agreement::replica_count; ++seat) {
    if (seat != member_.peers().self()) host_.send(member_.seats().peer(seat), Built{own});
  }
}

void PeerSolvers::on_link(node::Peer peer, bool is_up) {
  for (agreement::Seat seat = 0; seat < agreement::replica_count; ++seat) {
    if (seat == member_.peers().self() || member_.seats().peer(seat) != peer) continue;
    is_up ? void(host_.send(peer, Built{offers_[member_.peers().self()]})) : offers_[seat].clear();
  }
}

std::optional<Slot> PeerSolvers::first_slot_of(const switching::Setting::Key& key) const {
  std::vector<Slot> slots;
  std::optional<Slot> alone;
  for (agreement::Seat seat = 0; seat < agreement::replica_count; ++seat) {
    const auto offer = std::ranges::find(offers_[seat], key, &Offer::key);
    if (offer == offers_[seat].end()) continue;
    slots.push_back(offer->from_slot);
    if (seat == member_.peers().self() && offer->from_slot < member_.slot_at(-majority_patience))
      alone = member_.slot_at(0s) + 1;
  }
  std::ranges::sort(slots);
  return std::ssize(slots) >= agreement::majority ? slots[agreement::majority - 1] : alone;
}

}  // namespace meridian::estimator
