#pragma once

#include "client/subscription.hpp"
#include "output/measured_rows.hpp"
#include "output/sttp/estimated_signals.hpp"
#include "output/sttp/measured_signals.hpp"
#include "output/sttp/publisher.hpp"

namespace meridian::output {

// Publishes chosen stations, buses and flows of a running site. Its subscribers can learn of no others, since
// no others are in its list.
class SttpStream {
 public:
  struct Contents {
    std::vector<StationId> stations;
    EstimatedSignals::Choice estimated;
    int frames_per_second = 0;  // A divisor of the site's.
    Duration wait{};            // As MeasuredRows takes it.
  };

  // Says on standard output where it listens, once it does. Throws Error, and so may the loop.
  SttpStream(net::Loop& loop, const site::SitePtr& site, const Contents& contents, Publisher::Door door);

  [[nodiscard]] const site::SitePtr& site() const { return rows_.site(); }
  [[nodiscard]] nlohmann::json health() const;

 private:
  void on_row(const Aligner::Row& row);
  void publish(std::vector<sttp::Value> values);

  net::Loop& loop_;
  Publisher::Door door_;
  SignalList list_;
  MeasuredRows rows_;
  MeasuredSignals measured_;
  EstimatedSignals estimated_;
  std::optional<Publisher> publisher_;
  std::optional<client::Subscription> subscription_;
  std::size_t station_count_, stations_sending_ = 0, stations_sending_lately_ = 0;  // The most in one row.
  bool has_estimates_ = false;
};

}  // namespace meridian::output
