#pragma once

#include "output/aligner.hpp"
#include "output/site_follower.hpp"
#include "output/tap_links.hpp"

namespace meridian::output {

// Takes chosen stations' frames live from their concentrators, and hands them on one timestamp at a time.
class MeasuredRows {
 public:
  using OnRow = std::function<void(const Aligner::Row&)>;

  // A stream should open once it knows every station's signals, or after this long, so that few clients see
  // them change.
  static constexpr Duration learning_time = 3s;

  // A `wait` of zero stands for the site's, and a hop. Throws Error.
  MeasuredRows(net::Loop& loop, const site::SitePtr& site, const std::vector<StationId>& stations,
               int frames_per_second, Duration wait, OnRow on_row);

  [[nodiscard]] const site::SitePtr& site() const { return follower_.site(); }
  [[nodiscard]] bool is_learning() const { return net::steady_clock() <= learning_until_; }

 private:
  bool is_catching_up();
  void take_in(std::span<const TapLinks::Tapped> batch);
  void tend();
  void send_ready();

  OnRow on_row_;
  Aligner aligner_;
  SiteFollower follower_;
  TapLinks links_;
  Duration learning_until_;  // The first rows lack stations, and take the whole wait.
  std::optional<Duration> send_due_;
  Duration caught_up_at_{};
  std::int64_t tendings_ = 0;
  net::Timer tending_timer_, send_timer_;
};

}  // namespace meridian::output
