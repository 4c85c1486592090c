#include "replica/solve/peer_solvers.hpp"

namespace meridian::estimator {
namespace {

constexpr Duration straggler_patience = 200ms;
// When splits follow each other closely, the others may be building another layout's solver.
constexpr Duration majority_patience = 1s;
constexpr Duration news_life = 5s;

}  // namespace

bool PeerSolvers::may_serve(const switching::Setting::Key& key) {
  const agreement::Peers& peers = member_.peers();
  Layout& layout = layouts_[key];
  layout.was_asked_for = true;
  const Built built{key.first, key.second};
  const bool is_news = !layout.built[peers.self()];
  if (is_news) on_built(peers.self(), built);
  bool is_awaited = false;
  for (agreement::Seat seat = 0; seat < agreement::replica_count; ++seat) {
    if (is_news && seat != peers.self()) host_.send(member_.seats().peer(seat), built);
    is_awaited |= !layout.built[seat] && peers.silence_of(seat) < straggler_patience;
  }
  const bool has_majority = 2 * layout.built.count() > layout.built.size();
  return layout.is_released |= !is_awaited || member_.watch().since(layout.news_at) >=
                                                  (has_majority ? straggler_patience : majority_patience);
}

void PeerSolvers::on_built(agreement::Seat from, const Built& built) {
  Layout& layout = layouts_[{built.model, built.layout}];
  layout.built.set(from);
  layout.news_at = member_.watch().steady();
}

void PeerSolvers::end_tick() {
  std::erase_if(layouts_, [&](const auto& one) {
    const Layout& layout = one.second;
    return layout.built[member_.peers().self()] ? !layout.was_asked_for
                                                : member_.watch().since(layout.news_at) > news_life;
  });
  for (auto& [key, layout] : layouts_) layout.was_asked_for = false;
}

}  // namespace meridian::estimator
