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
    : states_(states), scan_interval_(options.scan_interval), link_(options.link, now.steady) {
  for (const iec104::CommonAddress station : states.stations()) scans_[station].due_at = now.steady;
}

void Session::receive(Clocks now, ByteView bytes) {
  link_.receive(now.steady, bytes, [&](const iec104::Asdu& asdu) { take(now, asdu); });
  tick(now);
}

void Session::take(Clocks now, const iec104::Asdu& asdu) {
  const auto found = scans_.find(asdu.station);
  if (found == scans_.end()) return;
  Scan& scan = found->second;
  states_.take(now.wall, asdu);
  if (asdu.type == iec104::type::end_of_initialisation) scan.due_at = now.steady;
  if (!scan.heard_at) return;
  if (asdu.cause == iec104::cause::interrogated) {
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
  scan.due_at = std::min(scan.due_at, now.steady + (scan.has_points ? scan_interval_ : rescan_delay));
  const PointStates::Batch absent = states_.end_scan(now.wall, station);
  std::string outcome = fmt::format("the scan of common address {} {}", station, how);
  if (!absent.empty())
    outcome += fmt::format("; it lacks {} points, such as that of {}", absent.size(),
                           states_.row(absent.front()).where);
  if (std::exchange(scan.outcome, outcome) == outcome) return;
  absent.empty() ? log::info("{}", outcome) : log::warn("{}", outcome);
}

void Session::tick(Clocks now) {
  link_.tick(now.steady);
  if (!link_.has_started()) return;
  for (auto& [station, scan] : scans_) {
    if (scan.heard_at && now.steady - *scan.heard_at >= scan_silence_max)
      finish(now, station, "has had no end");
    if (states_.take_wish_to_scan(station))
      scan.due_at = std::min(scan.due_at, scan.began_at + scans_apart_least);
  }
  // The longest overdue goes first, so that stations that never answer can't keep the others waiting.
  for (; under_way_ < scans_at_once_max; ++under_way_) {
    const auto due_at = [](const auto& entry) {
      return entry.second.heard_at ? Duration::max() : entry.second.due_at;
    };
    const auto next = std::ranges::min_element(scans_, {}, due_at);
    if (due_at(*next) > now.steady) return;
    auto& [station, scan] = *next;
    scan.due_at = Duration::max();
    scan.heard_at = scan.began_at = now.steady;
    scan.has_points = false;
    states_.begin_scan(station);
    link_.send(now.steady, iec104::general_interrogation(station));
  }
}

bool Session::is_current() const {
  return !link_.is_under_test() &&
         std::ranges::any_of(scans_, [](const auto& entry) { return entry.second.is_current; });
}

bool Session::is_refused() const {
  return std::ranges::all_of(
      scans_, [](const auto& entry) { return !entry.second.outcome.empty() && !entry.second.is_current; });
}

}  // namespace meridian::scada
