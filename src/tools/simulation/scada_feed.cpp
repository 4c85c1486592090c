#include "simulation/scada_feed.hpp"

#include <numeric>

#include "base/log.hpp"
#include "base/precedence.hpp"
#include "simulation/world/scada.hpp"
#include "site/folder.hpp"

namespace meridian::simulation {

ScadaFeed::ScadaFeed(const site::SitePtr& site, WorldPtr world)
    : world_(std::move(world)),
      feed_(site, std::make_shared<net::Tls>(site::user_credential(*site))),
      thread_([this](const std::stop_token& stop) {
        name_thread("scada");
        for (; !stop.stop_requested(); std::this_thread::sleep_for(50ms)) {
          try {
            pass_on();
          } catch (const Error& error) {
            log::warn("SCADA's reports wait: {}", error.what());
            std::this_thread::sleep_for(1s);
          }
        }
      }) {}

void ScadaFeed::pass_on() {
  constexpr Duration heartbeat_period = 5s;
  const WorldPtr world = world_;
  const grid::Network& network = world->model().network;
  const Instant now = wall_clock();
  Switches word = scada_word(*world, world->rate().nearest(now - scada_delay));
  Switches changed(saved_ ? 0 : network.equipment->switches.size());
  std::iota(changed.begin(), changed.end(), 0);
  if (saved_) std::ranges::set_symmetric_difference(word, *saved_, std::back_inserter(changed));
  if (changed.empty() && now < last_saved_ + heartbeat_period) return;

  std::vector<switching::Report> reports{switching::heartbeat(switching::heartbeat_id("", "simulator"), now)};
  for (const grid::SwitchIndex index : changed) {
    const bool is_closed =
        network.equipment->switches[index].closed != std::ranges::binary_search(word, index);
    reports.push_back(
        {point_at(network, switching::Kind::switch_, index).id, now - scada_delay, is_closed ? 1.0F : 0.0F});
  }
  feed_.save(std::move(reports), 0s);  // It goes on offering them until the stores have them.
  saved_ = std::move(word);
  last_saved_ = now;
}

}  // namespace meridian::simulation
