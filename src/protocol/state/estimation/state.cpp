#include "estimation/state.hpp"

#include <array>

namespace meridian::estimation {
namespace {

// A stored number may come from a newer version.
template <class Enum, std::size_t Count>
std::string_view name_of(Enum value, const std::array<std::string_view, Count>& names) {
  const auto index = static_cast<std::size_t>(value);
  return index < Count ? names[index] : "unknown";
}

constexpr auto status_names =
    std::to_array<std::string_view>({"anchored", "checked", "unchecked", "contested", "unobservable"});

constexpr auto verdict_names = std::to_array<std::string_view>({"excluded", "flagged", "missing"});

constexpr auto reason_names = std::to_array<std::string_view>({
    "no frame",
    "not due",
    "no value",
    "bad signature",
    "missing signature",
    "unknown configuration",
    "undecodable frame",
    "channel not in frame",
    "device error",
    "test mode",
    "clock unlocked",
    "placed by arrival",
    "stamp off the frame grid",
    "stamp far from now",
    "copies differ",
    "residual",
    "contradicts neighbours",
    "contradicts signed data",
    "outvoted by signed stations",
    "sudden change",
    "frozen value",
    "clock error",
    "quarantined",
    "branch open",
    "branch closed",
    "branch in doubt",
    "model mismatch",
    "checks unfinished",
    "concentrator disagrees",
    "implausible value",
    "sole witness against a neighbour",
    "recently excluded",
    "marked in the file",
    "open, but current flows",
    "looks reversed",
    "unexplained drift",
    "impossible injection",
    "tap moved",
    "model unconfirmed",
    "one phase",
    "switches disagree",
    "disconnected",
    "not seen to move",
    "back from a gap",
    "untested",
    "configuration unconfirmed",
});

}  // namespace

bool concerns_refused_copy(const Finding& finding) {
  return finding.verdict == Verdict::flagged &&
         (finding.reason == Reason::bad_signature || finding.reason == Reason::missing_signature ||
          finding.reason == Reason::unknown_configuration || finding.reason == Reason::undecodable_frame ||
          finding.reason == Reason::copies_differ);
}

std::string_view to_string(BusStatus status) { return name_of(status, status_names); }
std::string_view to_string(Verdict verdict) { return name_of(verdict, verdict_names); }
std::string_view to_string(Reason reason) { return name_of(reason, reason_names); }

}  // namespace meridian::estimation
