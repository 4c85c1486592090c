#include "age/report.hpp"

#include <fmt/format.h>

#include "base/disk.hpp"

namespace meridian::bench {
namespace {

using Breaches = std::vector<std::string>;

void expect_none(Breaches& breaches, std::uint64_t count, std::string_view what) {
  if (count > 0) breaches.push_back(fmt::format("{} {}", count, what));
}

void print_answers(const Run& run, const Grade& total, Breaches& breaches) {
  const auto slots = static_cast<double>(std::max<std::int64_t>(total.slots, 1));
  fmt::print("Buses a timestamp:");
  for (std::size_t status = 0; status < status_count; ++status) {
    fmt::print("{} {:.0f} {}", status == 0 ? "" : ",", total.buses[status] / slots,
               to_string(static_cast<estimation::BusStatus>(status)));
  }
  fmt::print(".\nErrors: rms {:.2f} sigmas, worst {:.1f}.\n",
             std::sqrt(total.squared_sigmas / std::max<std::int64_t>(total.valued(), 1)), total.worst_sigmas);
  fmt::print(
      "Of {:.0f} honest, punctual channels a timestamp: {:.1f} missing, {:.1f} excluded, {:.1f} flagged; "
      "{:.1f} of "
      "their buses had no value.\n",
      total.honest / slots, total.honest_missing / slots, total.honest_excluded / slots,
      total.honest_flagged / slots, total.lost / slots);
  fmt::print("{} estimates were held against the truth, and {} filtered copies against the whole.\n",
             total.slots, run.samples_compared);
  fmt::print("{}\n{}\n", total.unshown_text(run.unshown_share_max), total.recomputed_text());
  if (total.unshown_share() > run.unshown_share_max)
    breaches.emplace_back("too many buses were left aside for the run to count");
  expect_none(breaches, total.recomputed_differing, "bus values that don't follow from their findings");
  if (run.data_was_sound) expect_none(breaches, total.wrong_flows, "wrong flows through moving taps");
  expect_none(breaches, total.outside_bound, "bus values outside their bound");
  if (run.data_was_sound) expect_none(breaches, total.beyond_six_sigmas, "bus values more than 6 sigmas off");
  expect_none(breaches, run.samples_differing, "filtered copies that differ from the whole estimate");
}

// Returns how many timestamps somebody got no estimate for.
std::size_t print_deliveries(const Run& run, Breaches& breaches) {
  std::map<std::string, int> reasons;
  std::size_t unaccounted = 0, differing = 0;
  for (const Reception& reception : run.receptions) {
    unaccounted += reception.estimates + reception.skips != reception.expected ? 1 : 0;
    differing += reception.digests_differ ? 1 : 0;
    if (reception.skips > 0) ++reasons[reception.skip_reason];
  }
  for (const auto& [reason, count] : reasons) fmt::print("Skipped {} times: {}\n", count, reason);
  fmt::print("Delivered, usable or not, to the first subscriber: {}\n",
             delivered_ages(run.receptions, &Reception::best_age).text());
  if (std::ranges::any_of(run.receptions, [](const Reception& one) { return one.digests.size() > 1; })) {
    fmt::print("Delivered, usable or not, to the last who takes one cell: {}\n",
               delivered_ages(run.receptions, &Reception::worst_age_in_one_cell).text());
  }
  expect_none(breaches, unaccounted, "timestamps without exactly one record for each subscriber");
  expect_none(breaches, differing, "timestamps whose digest differs between subscribers");
  expect_none(breaches, run.out_of_order, "records out of order");
  return std::ranges::count(run.receptions, false, &Reception::complete);
}

// One estimate can be unusable in several ways.
void print_causes(const Run& run) {
  const auto count = [&](const auto& fails) {
    return std::ranges::count_if(run.grades,
                                 [&](const auto& entry) { return std::invoke(fails, entry.second); });
  };
  const auto lacking = count(&Grade::lacks_measurements);
  const auto missing = count([](const Grade& grade) {
    return grade.lacks_measurements() && grade.honest_missing >= grade.honest_excluded;
  });
  int ungraded = 0;
  for (Slot slot = run.from; const Reception& reception : run.receptions)
    ungraded += !run.grades.contains(slot++) && reception.complete() ? 1 : 0;
  fmt::print(
      "unusable by cause: channels missing {}, channels excluded {}, buses dark {}, buses contested {}; not "
      "graded {}\n",
      missing, lacking - missing, count(&Grade::lacks_buses), count(&Grade::contests_too_much), ungraded);
}

void print_audit(const Ledger::Audit& audit, Breaches& breaches) {
  fmt::print("Archive: {} acknowledged frames, {} missing, {} doubled.\n", audit.acknowledged, audit.missing,
             audit.doubled);
  expect_none(breaches, audit.missing + audit.doubled, "acknowledged frames not in the archive exactly once");
  expect_none(breaches, audit.slots_altered, "timestamps whose archived frames aren't those acknowledged");
  for (const std::string& doubt : audit.doubts) fmt::print("The archive has a doubt: {}\n", doubt);
}

}  // namespace

std::vector<std::string> print_report(const Run& run) {
  Breaches breaches = run.crashes;
  Grade total;
  for (const auto& [slot, grade] : run.grades) total.add(grade);
  if (total.slots == 0) breaches.emplace_back("no estimate came");

  print_answers(run, total, breaches);
  if (run.audit) print_audit(*run.audit, breaches);
  const std::string usage = print_usage(run.usage_before, run.usage_after);
  const std::size_t skipped = print_deliveries(run, breaches);
  const double seconds = static_cast<double>(run.receptions.size()) / run.rate.per_second;
  if (run.fleet) fmt::print("The stations sent late by: {}\n", run.fleet->lateness.text());

  fmt::print("\n{}", usage);
  if (run.fleet) {
    if (total.stations_lagged()) breaches.emplace_back("the stations were too late for the run to count");
    fmt::print(
        "frames/s: {:.0f} made, {:.0f} acknowledged; {} refused, {} dropped; {:.3f}% left too late for W\n",
        run.fleet->made / seconds, run.fleet->acknowledged / seconds, run.fleet->refused, run.fleet->dropped,
        100 * total.tardy_share());
    fmt::print("acknowledgement: {}\n", run.fleet->acknowledgement_delay.text());
  }
  fmt::print("wrong values: {} anchored, {} checked, {} unchecked, {} contested; {} outside their bound\n",
             total.wrong[0], total.wrong[1], total.wrong[2], total.wrong[3], total.outside_bound);
  fmt::print("timestamps: {}, skipped {}, unusable {}\n", run.receptions.size(), skipped,
             total.unusable_slots);
  print_causes(run);
  fmt::print("delivered age, usable or not: {}\n",
             delivered_ages(run.receptions, &Reception::worst_age).text());
  fmt::print("promises: {}\n",
             breaches.empty() ? "kept" : fmt::format("BROKEN: {}", fmt::join(breaches, "; ")));
  fmt::print("usable state age: {}\n", usable_ages(run.receptions, run.grades, run.from).text());
  return breaches;
}

void write_timestamps(const Run& run, const std::filesystem::path& file) {
  std::string text = "time,first_ms,last_ms,skips,unusable,honest,missing,excluded,buses_lost,worst_sigmas\n";
  Slot slot = run.from;
  for (const Reception& reception : run.receptions) {
    const Grade grade = run.grades.contains(slot) ? run.grades.at(slot) : Grade{};
    text += fmt::format("{},{:.2f},{:.2f},{},{},{},{},{},{},{:.1f}\n", format_time(run.rate.time_of(slot++)),
                        reception.estimates > 0 ? to_milliseconds(reception.best_age) : no_value,
                        reception.estimates > 0 ? to_milliseconds(reception.worst_age) : no_value,
                        reception.skips, grade.unusable_slots, grade.honest, grade.honest_missing,
                        grade.honest_excluded, grade.lost, grade.worst_sigmas);
  }
  write_file(file, text);
}

}  // namespace meridian::bench
