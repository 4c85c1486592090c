#include "output/sttp/sttp_stream.hpp"

#include <nlohmann/json.hpp>

#include "output/choices.hpp"
#include "site/history/history.hpp"

namespace meridian::output {

SttpStream::SttpStream(net::Loop& loop, const site::SitePtr& site, const Contents& contents,
                       Publisher::Door door)
    : loop_(loop),
      door_(std::move(door)),
      // A site has no name, but its first model is the same on all its machines, for ever.
      list_(to_hex(site->history->origin->models.front().model->hash)),
      rows_(loop, site, contents.stations, contents.frames_per_second, contents.wait,
            [this](const Aligner::Row& row) { on_row(row); }),
      measured_(*site, contents.stations, contents.frames_per_second, list_),
      estimated_(site->ready_model_at(wall_clock()), contents.estimated, contents.frames_per_second, list_),
      station_count_(contents.stations.size()) {
  const EstimatedSignals::Choice& choice = contents.estimated;
  if (choice.flows && choice.buses.size() < 2)
    throw Error("flows are those between the chosen buses, so choose both ends of each branch");
  if (choice.is_empty()) return;
  require_base_voltages(*site, *site->ready_model_at(wall_clock()), choice.buses);
  const bool needs_all = choice.flows || !choice.signals.empty();
  const wire::Filter filter{
      .all_buses = needs_all,
      .buses = needs_all ? std::vector<std::int32_t>{} : choice.buses,
      .every = static_cast<std::uint32_t>(site->settings.rate.per_second / contents.frames_per_second),
      .findings = needs_all};
  const auto on_estimate = [this](const client::Estimate& estimate) {
    const grid::ModelPtr model = rows_.site()->find_model(estimate.model, estimate.slot);
    has_estimates_ = model != nullptr;
    estimated_.follow(*rows_.site());
    publish(estimated_.values_of(estimate, model));
  };
  const auto on_skip = [this](const client::Skipped& skipped) {
    has_estimates_ = false;
    publish(estimated_.unknown_values(skipped.time));
  };
  subscription_.emplace(loop, site, std::make_shared<net::Tls>(site::user_credential(*site)),
                        client::Options{.filter = filter, .hold_two_gateways = true},
                        client::Handlers{on_estimate, on_skip});
}

void SttpStream::on_row(const Aligner::Row& row) {
  // Over a second, as a slow station is in only some rows.
  if (row.slot % site()->settings.rate.per_second == 0)
    stations_sending_ = std::exchange(stations_sending_lately_, 0);
  stations_sending_lately_ = std::max<std::size_t>(
      stations_sending_lately_, std::ranges::count_if(row.frames, [](const Aligner::Frame& frame) {
        return frame.configuration != nullptr;
      }));
  publish(measured_.values_of(row));
  if (publisher_ || (rows_.is_learning() && !measured_.has_heard_all())) return;
  publisher_.emplace(loop_, door_, list_.metadata());
  fmt::print("The STTP stream is at {}:{}\n", door_.address.host, publisher_->port());
  std::fflush(stdout);
}

void SttpStream::publish(std::vector<sttp::Value> values) {
  if (publisher_) publisher_->publish(list_.metadata(), std::move(values));
}

nlohmann::json SttpStream::health() const {
  nlohmann::json health =
      publisher_ ? publisher_->health() : nlohmann::json{{"subscribers", nlohmann::json::array()}};
  health["stations"] = {{"sending", stations_sending_}, {"of", station_count_}};
  if (subscription_) health["estimates"] = has_estimates_;
  return health;
}

}  // namespace meridian::output
