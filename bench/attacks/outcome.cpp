#include "outcome.hpp"

namespace meridian::bench {
namespace {

using simulation::What;

constexpr double named_share_min = 0.97;
constexpr double honest_loss_share_max = 0.2;  // Of the forged channels that were named.
constexpr double false_alarm_share_max = 0.001;
constexpr double accusation_s_max = 1;
constexpr double recovery_s_max = 5;
constexpr int clean_slots_min = 10;  // In a row.

struct Summary {
  Grade total;  // While the scenario went on.
  std::optional<Grade> first;
  std::optional<double> alarm_s;       // Until an estimate first named something that was really wrong.
  std::optional<double> accusation_s;  // Until one named the owned concentrator.
  std::optional<double> recovery_s;    // From its end until every honest channel is in use again.
  std::int64_t skipped = 0;
};

bool has(const Outcome& outcome, What what) { return std::ranges::count(outcome.events, what) > 0; }

Summary summarise(const Outcome& outcome) {
  Summary summary;
  int clean_slots = 0;
  const auto seconds = [&](Slot slots) { return static_cast<double>(slots) / outcome.rate.per_second; };
  for (const auto& [slot, grade] : outcome.grades) {
    if (slot >= outcome.until) {
      const bool clean = grade.frames_tardy + grade.honest_missing + grade.honest_excluded == 0;
      clean_slots = clean ? clean_slots + 1 : 0;
      if (clean_slots == clean_slots_min && !summary.recovery_s)
        summary.recovery_s = seconds(slot - outcome.until);
      continue;
    }
    summary.total.add(grade);
    if (!summary.first) summary.first = grade;
    const double known_s =
        seconds(slot - outcome.from) + to_seconds(outcome.receptions[slot - outcome.from].worst_age);
    const bool alarm = grade.bad > grade.bad_kept || grade.accusations > 0 || grade.other_findings > 0;
    if (alarm && !summary.alarm_s) summary.alarm_s = known_s;
    if (grade.accusations > 0 && !summary.accusation_s) summary.accusation_s = known_s;
  }
  summary.skipped =
      outcome.skipped_afterwards + std::ranges::count(outcome.receptions, false, &Reception::complete);
  return summary;
}

// Each count is a mean for one timestamp.
std::string cells_of(const Grade& grade) {
  const auto mean = [&](std::int64_t count) {
    const double value = static_cast<double>(count) / std::max<std::int64_t>(grade.slots, 1);
    return value > 0 && value < 9.5 ? fmt::format("{:.2g}", value) : fmt::format("{:.0f}", value);
  };
  return fmt::format("{} / {} / {} / {} | {} | {} ({}) | {} of {} | {} + {}", mean(grade.wrong[0]),
                     mean(grade.wrong[1]), mean(grade.wrong[2]), mean(grade.wrong[3]), grade.outside_bound,
                     mean(grade.buses.back()), mean(grade.lost), mean(grade.bad_kept), mean(grade.bad),
                     mean(grade.honest_excluded), mean(grade.honest_flagged));
}

std::vector<std::string> shortfalls_of(const Outcome& outcome, const Summary& summary) {
  std::vector<std::string> shortfalls;
  const auto expect = [&](bool met, const std::string& otherwise) {
    if (!met) shortfalls.push_back(otherwise);
  };
  const Grade& total = summary.total;
  if (!summary.first) return {"no estimate came"};
  expect(total.outside_bound == 0,
         fmt::format("{} bus values were outside their bound", total.outside_bound));
  expect(total.recomputed_differing == 0,
         fmt::format("{} bus values didn't follow from their findings", total.recomputed_differing));
  expect(summary.skipped == 0, fmt::format("{} timestamps were skipped", summary.skipped));
  // With a shorter pause between scenarios, a slow recovery can't be told.
  const Slot watched_slots = outcome.grades.rbegin()->first - outcome.until;
  expect(summary.recovery_s.value_or(static_cast<double>(watched_slots) / outcome.rate.per_second) <=
             recovery_s_max,
         "honest channels were not all back within 5 s");
  expect(!total.stations_lagged(), "the stations were too late for this to count");

  const bool shifted = has(outcome, What::replay) || has(outcome, What::shift_clock);
  if (shifted) {
    const Grade& first = *summary.first;
    const std::int64_t named = first.bad - first.bad_kept;
    expect(named >= named_share_min * first.bad,
           fmt::format("the first estimate named {} of {} forged channels", named, first.bad));
    expect(first.honest_excluded <= honest_loss_share_max * named,
           fmt::format("the first estimate dropped {} honest channels for {} forged", first.honest_excluded,
                       named));
  }
  if (shifted || has(outcome, What::own_concentrator)) {
    expect(total.wrong[1] == 0,
           fmt::format("a checked bus was wrong, by up to {:.3f} pu", total.worst_error_pu[1]));
  }
  if (has(outcome, What::own_concentrator) || std::ranges::none_of(outcome.events, simulation::is_attack)) {
    expect(total.wrong[0] == 0,
           fmt::format("an anchored bus was wrong, by up to {:.3f} pu", total.worst_error_pu[0]));
  }
  if (has(outcome, What::own_concentrator)) {
    expect(summary.accusation_s && *summary.accusation_s <= accusation_s_max,
           "the concentrator was not named within a second");
  }
  if (has(outcome, What::wrong_impedances)) {
    const std::int64_t named = total.honest_excluded + total.honest_flagged;
    expect(named < false_alarm_share_max * total.honest,
           fmt::format("{:.2f}% of honest channels were named", 100.0 * named / total.honest));
    expect(total.beyond_six_sigmas == 0, fmt::format("a bus was {:.1f} sigmas off", total.worst_sigmas));
  }
  return shortfalls;
}

}  // namespace

bool print_outcomes(const std::vector<Outcome>& outcomes, double unshown_share_max) {
  fmt::print(
      "\n| Scenario | Wrong buses: anchored / checked / unchecked / contested | Outside bound | Unobservable "
      "(needlessly) | "
      "Bad channels kept | Honest excluded + flagged | Alarm, ms | Age: median, worst, ms | Skipped, "
      "unusable |\n"
      "|---|---|---|---|---|---|---|---|---|\n");
  std::vector<std::string> shortfalls;
  Grade total;
  for (const Outcome& outcome : outcomes) {
    const Summary summary = summarise(outcome);
    total.add(summary.total);
    const Ages ages = delivered_ages(outcome.receptions, &Reception::worst_age);
    fmt::print("| {} | {} | {} | {:.0f}, {:.0f} | {}, {} |\n", outcome.scenario, cells_of(summary.total),
               summary.alarm_s ? fmt::format("{:.0f}", *summary.alarm_s * 1000) : "none",
               ages.quantile_ms(0.5), ages.quantile_ms(1), summary.skipped, summary.total.unusable_slots);
    if (outcome.baseline) {
      fmt::print("| *baseline, {} solves* | {} | | | |\n", outcome.baseline_solves,
                 cells_of(*outcome.baseline));
    }
    for (const std::string& shortfall : shortfalls_of(outcome, summary)) {
      shortfalls.push_back(fmt::format("{}: {}", outcome.scenario, shortfall));
    }
  }
  fmt::print("\n{}\n{}\n", total.unshown_text(unshown_share_max), total.recomputed_text());
  if (total.unshown_share() > unshown_share_max)
    shortfalls.emplace_back("all: too many buses were left aside for the run to count");
  for (const std::string& shortfall : shortfalls) fmt::print("Missed in {}\n", shortfall);
  fmt::print("{} scenarios, {} targets missed\n", outcomes.size(), shortfalls.size());
  return shortfalls.empty();
}

}  // namespace meridian::bench
