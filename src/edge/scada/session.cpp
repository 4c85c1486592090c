#include "scada/session.hpp"

#include "base/log.hpp"

namespace meridian::scada {
namespace {

constexpr int scans_at_once_max = 8;
constexpr Duration scan_silence_max = 30s;
constexpr Duration scans_apart_least = 1s;
constexpr Duration rescan_delay = 10s;  // After a scan that brought nothing.

}  // namespace

Session::Session(PointStates& states, SessionOptions options, Clocks now)
    : states_(states),
      options_(options),
      link_(options.link, now.steady),
      now_(now.steady),
      answered_at_(now.steady) {
  states.forget_analogs();
  for (const iec104::CommonAddress station : states.stations())
    scans_[station] = {.points = states.points_at(station), .due_at = now.steady};
}

void Session::receive(Clocks now, ByteView bytes) {
  link_.receive(now.steady, bytes, [&](const iec104::Asdu& asdu) { take(now, asdu); });
  tick(now);
}

void Session::take(Clocks now, const iec104::Asdu& asdu) {
  answered_at_ = now.steady;
  asked_at_.reset();
  const auto found = scans_.find(asdu.station);
  if (found == scans_.end()) return;
  Scan& scan = found->second;
  states_.take(now.wall, asdu);
  if (asdu.type == iec104::type::end_of_initialisation) scan.due_at = now.steady;
  if (!scan.heard_at) return;
  // Servers give a scan's points all sorts of causes.
  if (asdu.cause == iec104::cause::interrogated || !asdu.readings.empty()) {
    scan.heard_at = now.steady;
    scan.is_current = scan.has_points = true;
  }
  if (asdu.type != iec104::type::interrogation) return;
  if (asdu.is_negative || asdu.cause >= iec104::cause::unknown_type) {
    finish(now, asdu.station, fmt::format("was refused with cause {}", asdu.cause));
  } else if (asdu.cause == iec104::cause::termination) {
    finish(now, asdu.station, "is complete");
  }
}

void Session::finish(Clocks now, iec104::CommonAddress station, std::string_view how) {
  Scan& scan = scans_.at(station);
  scan.heard_at.reset();
  --under_way_;
  scan.is_current = scan.has_points;
  scan.due_at = std::min(scan.due_at, now.steady + (scan.has_points ? options_.scan_interval : rescan_delay));
  const PointStates::Batch absent = states_.end_scan(now.wall, station);
  std::string outcome = fmt::format("the scan of common address {} {}", station, how);
  if (!absent.empty())
    outcome += fmt::format("; it lacks {} points, such as that of {}", absent.size(),
                           states_.row(absent.front()).where);
  if (std::exchange(scan.outcome, outcome) == outcome) return;
  absent.empty() ? log::info("{}", outcome) : log::warn("{}", outcome);
}

void Session::tick(Clocks now) {
  link_.tick(now_ = now.steady);
  if (!link_.has_started()) return;
  ask_if_silent();
  for (auto& [station, scan] : scans_) {
    if (scan.heard_at && now.steady - *scan.heard_at >= scan_silence_max)
      finish(now, station, "has had no end");
    if (states_.take_wish_to_scan(station))
      scan.due_at = std::min(scan.due_at, scan.began_at + scans_apart_least);
  }
  // The longest overdue goes first, so that stations that never answer can't keep the others waiting.
  while (under_way_ < scans_at_once_max) {
    const auto due_at = [](const auto& entry) {
      return entry.second.heard_at ? Duration::max() : entry.second.due_at;
    };
    const auto next = std::ranges::min_element(scans_, {}, due_at);
    if (due_at(*next) > now.steady) return;
    begin(now.steady, next->first);
  }
}

void Session::begin(Duration now, iec104::CommonAddress station) {
  link_.send(now, iec104::general_interrogation(station));
  Scan& scan = scans_.at(station);
  if (scan.heard_at) return;
  ++under_way_;
  scan.due_at = Duration::max();
  scan.heard_at = scan.began_at = now;
  scan.has_points = false;
  states_.begin_scan(station);
}

// An interrogation is the one request that every server answers, so the smallest station gets it.
void Session::ask_if_silent() {
  if (asked_at_ && now_ - *asked_at_ >= options_.link.t1)
    throw Malformed("it has stopped answering interrogations, as it may if it serves another client");
  if (asked_at_ || now_ - answered_at_ < options_.stale_after / 3) return;
  const auto smallest = std::ranges::min_element(
      scans_, {}, [](const auto& entry) { return std::pair(!entry.second.is_current, entry.second.points); });
  if (!smallest->second.is_current) return;
  asked_at_ = now_;
  begin(now_, smallest->first);
}

bool Session::is_current() const {
  return !link_.is_under_test() && now_ - answered_at_ < options_.stale_after / 2 &&
         std::ranges::any_of(scans_, [](const auto& entry) { return entry.second.is_current; });
}

bool Session::is_refused() const {
  return std::ranges::all_of(
      scans_, [](const auto& entry) { return !entry.second.outcome.empty() && !entry.second.is_current; });
}

}  // namespace meridian::scada
