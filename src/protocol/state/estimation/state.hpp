#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "base/units.hpp"

namespace meridian::estimation {

// From most trusted to least, so the worse of two is the larger. These numbers are stored: append only.
enum class BusStatus : std::uint8_t { anchored, checked, unchecked, contested, unobservable };

struct BusState {
  BusStatus status = BusStatus::unobservable;
  bool dead = false;  // Unobservable because it is known to be cut off from every source.
  Complex voltage_pu{no_value, no_value};
  double sigma_pu = no_value;
  double bound_pu = no_value;  // Only where signed data determines the bus.
  // Where there is no `bound_pu`: the worst case given signed data, if every injection is within its limit.
  double loose_bound_pu = no_value;
};

// What Finding::index counts: a position in the model's tables (buses for a zero injection), or a NodeId.
enum class Subject : std::uint8_t { station, channel, zero_injection, branch, breaker, concentrator };

enum class Verdict : std::uint8_t { excluded, flagged, missing };  // A flagged measurement was used.

// These numbers are stored: append only.
enum class Reason : std::uint8_t {
  no_frame,
  not_due,  // The station reports at a fraction of the site's rate.
  no_value,
  bad_signature,
  missing_signature,
  unknown_configuration,
  undecodable_frame,
  channel_not_in_frame,
  device_error,
  test_mode,
  clock_unlocked,
  placed_by_arrival,
  stamp_off_grid,
  stamp_far_from_now,
  copies_differ,
  residual,
  contradicts_neighbours,
  contradicts_signed,
  outvoted_by_signed,
  sudden_change,
  frozen_value,
  clock_error,
  quarantined,
  branch_open,  // On a branch: this estimate treats it as open although the model has it in service.
  branch_closed,
  branch_in_doubt,
  model_mismatch,
  checks_unfinished,
  concentrator_disagrees,
  implausible_value,
  sole_witness,  // Unsigned data was thrown out on the word of this signed channel alone.
  recently_excluded,
  marked_in_file,  // The file of readings gives it a quality other than good.
  current_flows,   // On a breaker that reads open.
  looks_reversed,
  unexplained_drift,
  impossible_injection,  // It implies that buses inject more or less than their limits allow.
  tap_moved,             // Only for readers of format 2, which get no tap settings: see wire/tap_code.hpp.
  model_unconfirmed,     // The estimate may lack a change of the model that was due.
  one_phase,             // Its row names no positive sequence, so any unbalance is an error in it.
  switches_disagree,     // On a bus: the readings don't fit its switches as the switching state has them.
  disconnected,          // On a voltage channel: open switches leave its node in no bus.
  not_seen_to_move,      // A signed reading has no predecessor, or is an integer that repeats it.
  back_from_a_gap,       // Only in estimates of release 0.5.
  untested,              // A signed reading may be in a dispute that only the stores know of.
  configuration_unconfirmed,  // Its publisher has announced a change, and not yet said what it is.
};

constexpr bool may_be_old(Reason reason) {
  return reason == Reason::frozen_value || reason == Reason::not_seen_to_move;
}

struct Finding {
  Subject subject{};
  std::int32_t index = 0;
  Verdict verdict{};
  Reason reason{};

  bool operator==(const Finding&) const = default;
};

// Release 0.5 used a signed reading that it hadn't seen to move like an unsigned one, and said so thus.
constexpr bool only_doubts_age(const Finding& finding) {
  return finding.verdict == Verdict::flagged &&
         (finding.reason == Reason::not_seen_to_move || finding.reason == Reason::back_from_a_gap);
}

// It is about the whole estimate. Released clients fail at a subject that they don't know, so it takes the
// place of a concentrator that can't exist, and has no name.
constexpr Finding unconfirmed_model{Subject::concentrator, 0, Verdict::flagged, Reason::model_unconfirmed};

// A bus is named in the place of its zero injection, and needn't have one.
constexpr bool names_a_bus(const Finding& finding) {
  return finding.subject == Subject::zero_injection &&
         (finding.reason == Reason::impossible_injection || finding.reason == Reason::switches_disagree);
}

// It is no verdict on any reading: it tells the switching state to readers that know only the model.
constexpr bool restates_switching(const Finding& finding) {
  return finding.subject == Subject::branch && finding.verdict == Verdict::missing;
}

// Whether a finding is about a frame that was refused beside the one in use. Anyone can cause such a
// finding, so it must not count against the genuine frame.
bool concerns_refused_copy(const Finding& finding);

// Unsigned stations with two paths of which only this concentrator's copy was used. The other was refused or
// didn't come in time, so the archive may hold a different one too.
struct LoneCopies {
  std::uint16_t via = 0;                // A NodeId.
  std::vector<std::uint16_t> stations;  // Their ids.

  bool operator==(const LoneCopies&) const = default;
};

// A part that has split from a bus: see grid/arrangement.hpp.
struct SectionState {
  std::int32_t number = 0;
  std::int32_t bus = 0;  // A position in the model's buses.
  BusState state;
};

// One timestamp's checked state.
struct State {
  std::vector<BusState> buses;    // In the model's order.
  std::vector<Finding> findings;  // Everything that was not plainly used.
  // One for each of Model::tap_changers, from which grid::with_inner_voltage() gives the branch as it stands.
  // NaN where the readings don't show its flow. Empty if every tap was taken to be as the model has it.
  std::vector<Complex> inner_voltages_pu;
  std::vector<LoneCopies> lone_copies;
  std::vector<SectionState> sections;  // As grid::Structure has them.
  // By station: the one concentrator that delivered its unsigned frame, or 0. It isn't published, and is
  // empty where paths are left out of account.
  std::vector<std::uint16_t> sole_paths;
};

std::string_view to_string(BusStatus status);
std::string_view to_string(Verdict verdict);
std::string_view to_string(Reason reason);  // In words: "bad signature".

}  // namespace meridian::estimation
