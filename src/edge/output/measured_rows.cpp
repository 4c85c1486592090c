#include "output/measured_rows.hpp"

#include "base/log.hpp"

namespace meridian::output {
namespace {

constexpr Duration tending_interval = 250ms;
constexpr Duration report_interval = 10s;
constexpr Duration hop_allowance = 10ms;
constexpr Duration pause_least = 50ms;
constexpr Duration catching_up_time = 20ms;

}  // namespace

MeasuredRows::MeasuredRows(net::Loop& loop, const site::SitePtr& site, const std::vector<StationId>& stations,
                           int frames_per_second, Duration wait, OnRow on_row)
    : on_row_(std::move(on_row)),
      aligner_(site, stations, site->settings.rate.per_second / frames_per_second,
               wait > 0ms ? wait : site->settings.wait + hop_allowance),
      follower_(loop, site, [this] { return links_.reached(); }),
      links_(loop, std::make_shared<net::Tls>(site::user_credential(*site)), stations, wait,
             [this](std::span<const TapLinks::Tapped> batch) { take_in(batch); }),
      learning_until_(net::steady_clock() + learning_time + wait),
      tending_timer_(loop, [this] { tend(); }),
      send_timer_(loop, [this] { send_ready(); }) {
  tend();
  send_timer_.start_in(0ms);
}

void MeasuredRows::take_in(std::span<const TapLinks::Tapped> batch) {
  for (const TapLinks::Tapped& tapped : batch) aligner_.prefetch(tapped.record);
  const Instant now = wall_clock();
  for (const auto& [via, configuration, record] : batch) aligner_.add(now, via, *configuration, record);
  send_timer_.start_in(0ms);  // Once the sockets have been read.
}

// After a pause of its own, what has come in time is still in the sockets, and no link has been silent.
bool MeasuredRows::is_catching_up() {
  const Duration steady = net::steady_clock();
  // Once between two sendings, or a process that is always late would never send.
  if (send_due_ && steady - *send_due_ > pause_least) {
    send_due_.reset();
    caught_up_at_ = steady + catching_up_time;
  }
  return steady < caught_up_at_;
}

void MeasuredRows::tend() {
  tending_timer_.start_in(tending_interval);
  aligner_.set_site(site());
  if (!is_catching_up()) links_.tend(*site());
  if (++tendings_ % (report_interval / tending_interval) != 0) return;
  if (const auto [late, forged, disputed] = aligner_.take_dropped(); late + forged + disputed > 0) {
    log::warn(
        "not forwarded: {} copies that came after --wait-ms, {} with a bad signature, and {} frames whose "
        "copies differ",
        late, forged, disputed);
  }
}

void MeasuredRows::send_ready() {
  links_.hand_on();
  if (is_catching_up()) return send_timer_.start_in(catching_up_time / 4);
  if (aligner_.awaits_a_key()) {
    follower_.hurry([this] {
      aligner_.set_site(site());
      send_timer_.start_in(0ms);
    });
  }
  while (const auto row = aligner_.take(wall_clock())) on_row_(*row);
  const auto rest = std::clamp<Duration>(aligner_.next_deadline() - wall_clock(), 0ms, tending_interval);
  send_due_ = net::steady_clock() + rest;
  send_timer_.start_in(rest);
}

}  // namespace meridian::output
