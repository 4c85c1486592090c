#include "overload/drill.hpp"

#include "base/log.hpp"

namespace meridian::bench {
namespace {

constexpr Duration drain_patience = 120s;
constexpr Duration longest_usual_trouble = 150s;
constexpr Duration between_words = 5s;
constexpr double usual_backlog_s = 0.3;

MeasurementOptions measurement_for(const DrillOptions& options) {
  MeasurementOptions measurement = options.measurement;
  measurement.trial.keep_every_frame = true;
  measurement.trial.scenario_text = options.scenario;
  measurement.trial.span =
      from_seconds(options.calm_s) + options.length(0s) + longest_usual_trouble + 2 * drain_patience;
  return measurement;
}

}  // namespace

Drill::Drill(const DrillOptions& options)
    : calm_span_(from_seconds(options.calm_s)), measurement_(measurement_for(options)) {}

Slot Drill::measure_calm() {
  calm_.from = measurement_.begin();
  const Usage before = measurement_.usage();
  measurement_.pass_time(rate().time_of(calm_.from) + calm_span_);
  frames_per_second_ = static_cast<double>(measurement_.fleet_figures().made) / to_seconds(calm_span_);
  calm_sends_ = sends_per_second(before, measurement_.usage());
  calm_.until = calm_.from + rate().slots_in(calm_span_ - site().settings.deadline);
  return calm_.until;
}

void Drill::pass(Duration span, const std::function<void()>& step) {
  seconds_until(
      [&] {
        step();
        return false;
      },
      span);
}

double Drill::seconds_until(const std::function<bool()>& step, Duration patience) {
  const Instant began = wall_clock();
  while (!step()) {
    if (wall_clock() >= began + patience) return std::numeric_limits<double>::infinity();
    measurement_.pass_time(std::min(wall_clock() + 100ms, began + patience));
  }
  return to_seconds(wall_clock() - began);
}

double Drill::backlog_s() {
  return static_cast<double>(measurement_.fleet_figures().unsettled) / frames_per_second_;
}

double Drill::drain() {
  Instant next_word = wall_clock() + between_words;
  return seconds_until(
      [&] {
        if (wall_clock() >= next_word) {
          log::info("the stations hold {:.1f} s of frames", backlog_s());
          next_word += between_words;
        }
        return backlog_s() <= usual_backlog_s;
      },
      drain_patience);
}

std::map<std::string, double> Drill::sends_against_calm(const Usage& before, const Usage& after) const {
  const std::map<std::string, double> sends = sends_per_second(before, after);
  std::map<std::string, double> ratios;
  for (const auto& [role, usual] : calm_sends_)
    ratios[role] = sends.contains(role) ? sends.at(role) / usual : no_value;
  return ratios;
}

Limits Drill::finish(SlotRange dialling) {
  drain();
  run_ = measurement_.finish(present());
  for (auto& [slot, grade] : run_.grades) {
    if (dialling.contains(slot)) grade.frames_due = grade.frames_tardy = 0;
  }
  std::vector<std::string> breaches = print_report(run_);
  breaches.insert(breaches.end(), run_.audit->doubts.begin(), run_.audit->doubts.end());
  const simulation::FleetFigures& fleet = measurement_.fleet_figures();
  Limits limits;
  limits.begin_line("whole run");
  for (const std::string& breach : breaches) limits.miss(breach);
  limits.at_most("frames unsaved", static_cast<double>(fleet.refused + fleet.dropped + fleet.unsettled), 0);
  limits.at_most("skipped or unusable in calm", skipped(calm_) + unusable(calm_), 0);
  return limits;
}

std::span<const Reception> Drill::receptions(SlotRange range) const {
  const Slot until = std::clamp(range.until, run_.from, end());
  const Slot from = std::clamp(range.from, run_.from, until);
  return std::span(run_.receptions).subspan(from - run_.from, until - from);
}

// An estimate that the judge had no room for counts as unusable.
Grade Drill::total(SlotRange range) const {
  Grade total;
  for (Slot slot = std::max(range.from, run_.from); const Reception& reception : receptions(range)) {
    const auto grade = run_.grades.find(slot++);
    total.add(grade != run_.grades.end() ? grade->second
                                         : Grade{.unusable_slots = reception.complete() ? 1 : 0});
  }
  return total;
}

int Drill::skipped(SlotRange range) const {
  return static_cast<int>(std::ranges::count(receptions(range), false, &Reception::complete));
}

double Drill::percent_usable_on_time(SlotRange range) const {
  int good = 0;
  for (Slot slot = range.from; const Reception& reception : receptions(range)) {
    const bool is_on_time = reception.complete() && reception.worst_age <= site().settings.deadline;
    good += is_on_time && unusable({slot, slot + 1}) == 0 ? 1 : 0;
    ++slot;
  }
  return 100.0 * good / static_cast<double>(range.until - range.from);
}

double Drill::age_ms(SlotRange range, double quantile) const {
  return delivered_ages(receptions(range), &Reception::worst_age).quantile_ms(quantile);
}

void Drill::print_course(Slot from) const {
  fmt::print("\n. usable; u unusable; o skipped for overload; s skipped otherwise; L past the deadline\n");
  for (Slot first = from; first < end(); first += rate().per_second) {
    const SlotRange second{first, first + rate().per_second};
    std::string letters;
    for (Slot slot = first; const Reception& reception : receptions(second)) {
      letters += reception.last_record > site().settings.deadline ? 'L'
                 : reception.complete()                        ? (unusable({slot, slot + 1}) > 0 ? 'u' : '.')
                 : reception.skip_reason == client::overloaded ? 'o'
                                                               : 's';
      ++slot;
    }
    if (letters.find_first_not_of('.') == std::string::npos) continue;
    fmt::print("{:3} s {} median {:.0f} ms\n", (first - from) / rate().per_second, letters,
               age_ms(second, 0.5));
  }
}

void Drill::expect_as_in_calm(Limits& limits, SlotRange range) const {
  limits.at_most("skipped", skipped(range), 0);
  limits.at_most("unusable", unusable(range), 0);
  limits.at_most("p99.9 ms", age_ms(range, 0.999), age_ms(calm_, 0.999) + 10);
}

}  // namespace meridian::bench
