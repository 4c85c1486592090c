#include "age/phases.hpp"

#include <fmt/format.h>

#include <ranges>

#include "base/disk.hpp"
#include "estimation/pipeline/stages.hpp"

namespace meridian::bench {
namespace {

using trace::Mark;
using trace::Step;

constexpr std::array<std::string_view, static_cast<std::size_t>(Step::count)> step_names{
    "left",      "gathered",   "batch",     "signed_began", "signed_ended", "ahead_began", "ahead_ended",
    "frames_in", "closed",     "submitted", "check_began",  "stage",        "check_ended", "packed",
    "proposed",  "remembered", "decided",   "previewed",    "released",     "served",      "received"};

// A stretch of the critical path, which ends with the last such mark of the author, or of anyone.
struct Leg {
  std::string_view name, heading;
  Step step;
  bool is_the_authors;
};
constexpr std::array<Leg, 11> legs{{{"the last frame leaves", "leave", Step::left, false},
                                    {"the author has the frames", "frames", Step::frames_in, true},
                                    {"proofs, and the close", "proofs", Step::closed, true},
                                    {"the check is asked for", "ask", Step::submitted, true},
                                    {"the solver is free", "solver", Step::check_began, true},
                                    {"the check", "check", Step::check_ended, true},
                                    {"packing", "pack", Step::packed, true},
                                    {"the proposal", "offer", Step::proposed, true},
                                    {"the last gateway's decision", "decide", Step::released, false},
                                    {"the last gateway has sent", "serve", Step::served, false},
                                    {"the last subscriber", "client", Step::received, false}}};

// One timestamp's marks.
struct Timeline {
  Slot slot = 0;
  Instant time;
  std::vector<Mark> marks;
  std::uint16_t author = 0;
  std::array<double, legs.size()> ends_ms{};

  [[nodiscard]] double after_ms(const Mark& mark) const { return to_milliseconds(mark.time - time); }
  [[nodiscard]] double age_ms() const { return ends_ms.back(); }
  [[nodiscard]] double length_ms(std::size_t leg) const {
    return ends_ms[leg] - (leg > 0 ? ends_ms[leg - 1] : 0);
  }
  [[nodiscard]] std::vector<Mark> all(Step step, bool authors_only) const {
    std::vector<Mark> found;
    std::ranges::copy_if(marks, std::back_inserter(found), [&](const Mark& mark) {
      return mark.step == step && (!authors_only || mark.node == author);
    });
    return found;
  }
  [[nodiscard]] int authors_value(Step step) const {
    const std::vector<Mark> found = all(step, true);
    return found.empty() ? 0 : found.back().value;
  }
};
using Timelines = std::vector<Timeline>;

// Of the timestamps that were delivered, from the quickest to the slowest.
Timelines timelines_of(const Run& run, std::span<const Mark> marks) {
  Timelines timelines(run.receptions.size());
  for (const Mark& mark : marks) {
    Timeline& line = timelines.at(mark.slot - run.from);
    line.slot = mark.slot;
    line.time = run.rate.time_of(mark.slot);
    line.marks.push_back(mark);
    if (mark.step == Step::decided && mark.value == 1) line.author = mark.node;
  }
  std::erase_if(timelines, [](const Timeline& line) {
    return line.author == 0 || line.all(Step::received, false).empty();
  });
  for (Timeline& line : timelines) {
    for (std::size_t leg = 0; leg < legs.size(); ++leg) {
      const std::vector<Mark> found = line.all(legs[leg].step, legs[leg].is_the_authors);
      line.ends_ms[leg] = found.empty() ? (leg > 0 ? line.ends_ms[leg - 1] : 0) : line.after_ms(found.back());
    }
    // What ends after a later step, such as a frame that wasn't waited for, held nothing up.
    for (std::size_t leg = legs.size() - 1; leg > 0; --leg)
      line.ends_ms[leg - 1] = std::min(line.ends_ms[leg - 1], line.ends_ms[leg]);
  }
  std::ranges::sort(timelines, {}, &Timeline::age_ms);
  return timelines;
}

std::span<const Timeline> slowest_percent(const Timelines& timelines) {
  return std::span(timelines).last((timelines.size() + 99) / 100);
}

Ages spread_of(std::span<const Timeline> timelines, const auto& figure) {
  std::vector<double> figures;
  for (const Timeline& line : timelines) {
    if (const std::optional<double> one = figure(line)) figures.push_back(*one);
  }
  return Ages(std::move(figures));
}

double mean_of(std::span<const Timeline> timelines, const auto& figure) {
  double sum = 0;
  for (const Timeline& line : timelines) sum += figure(line);
  return sum / static_cast<double>(timelines.size());
}

void print_lengths(std::string_view name, const Timelines& timelines, const auto& length_ms) {
  const Ages lengths = spread_of(timelines, length_ms);
  fmt::print("{:<32}{:8.1f}{:8.1f}{:8.1f}{:12.1f}", name, lengths.quantile_ms(0.5), lengths.quantile_ms(0.99),
             lengths.quantile_ms(1), mean_of(slowest_percent(timelines), length_ms));
}

void print_critical_path(const Timelines& timelines) {
  fmt::print("\n{:<32}{:>8}{:>8}{:>8}{:>12}{:>16}\n", "Critical path, ms", "median", "p99", "worst",
             "slowest 1%", "ends at, median");
  for (std::size_t leg = 0; leg < legs.size(); ++leg) {
    print_lengths(legs[leg].name, timelines, [&](const Timeline& line) { return line.length_ms(leg); });
    fmt::print("{:16.1f}\n", spread_of(timelines, [&](const Timeline& line) {
                               return line.ends_ms[leg];
                             }).quantile_ms(0.5));
    if (legs[leg].step != Step::check_ended) continue;
    for (int stage = 0; stage < std::ssize(estimation::stage_names); ++stage) {
      print_lengths(
          fmt::format("  {}", estimation::stage_names[stage]), timelines, [&](const Timeline& line) {
            int length_us = 0;
            for (const Mark& mark : line.all(Step::stage, true))
              length_us += mark.value % trace::stages_max == stage ? mark.value / trace::stages_max : 0;
            return length_us / 1e3;
          });
      fmt::print("\n");
    }
  }
  print_lengths("all", timelines, [](const Timeline& line) { return line.age_ms(); });
  fmt::print("\n");
}

void print_stragglers(const Timelines& timelines) {
  fmt::print("\n{:<32}{:>24}{:>24}\n{:<32}{:>8}{:>8}{:>8}{:>8}{:>8}{:>8}\n", "Finished, ms after t", "median",
             "p99", "", "half", "90%", "last", "half", "90%", "last");
  const auto print = [&](std::string_view name, Step step, bool authors_only = false) {
    fmt::print("{:<32}", name);
    for (const double rank : {0.5, 0.99}) {
      for (const double share : {0.5, 0.9, 1.0}) {
        const auto finished_ms = [&](const Timeline& line) -> std::optional<double> {
          const std::vector<Mark> found = line.all(step, authors_only);
          if (found.empty()) return std::nullopt;
          return line.after_ms(found[std::lround(std::ceil(share * static_cast<double>(found.size()))) - 1]);
        };
        fmt::print("{:8.1f}", spread_of(timelines, finished_ms).quantile_ms(rank));
      }
    }
    fmt::print("\n");
  };
  print("stations' threads have sent", Step::left);
  print("concentrators have all", Step::gathered);
  print("their batches are read", Step::batch, true);
  print("replicas know the decision", Step::decided);
  print("gateways have the proposal", Step::previewed);
  print("gateways have the decision", Step::released);
  print("subscribers have decoded", Step::received);
}

// What the threads did between pairs of marks.
struct Shares {
  trace::Clocks spent;
  Duration all{}, span{};
  int pairs = 0;

  void add(const Mark& from, const Mark& to) {
    if (from.thread != to.thread || from.clocks.threads != to.clocks.threads || to.time < from.time) return;
    for (const auto clock :
         {&trace::Clocks::running, &trace::Clocks::sending, &trace::Clocks::on_disk, &trace::Clocks::queued})
      spent.*clock += to.clocks.*clock - from.clocks.*clock;
    spent.page_faults += to.clocks.page_faults - from.clocks.page_faults;
    all += (to.time - from.time) * to.clocks.threads;
    span += to.time - from.time;
    ++pairs;
  }

  // From each node's first mark of one step to its last of the other.
  void add(const Timeline& line, Step from, Step to, bool authors_only) {
    const std::vector<Mark> starts = line.all(from, authors_only);
    for (const Mark& end : line.all(to, authors_only)) {
      if (const auto start = std::ranges::find(starts, end.node, &Mark::node); start != starts.end())
        add(*start, end);
    }
  }

  void print(std::string_view name) const {
    if (all <= 0us) return;
    const auto percent = [&](Duration part) {
      return std::max(100 * to_seconds(part) / to_seconds(all), 0.0);
    };
    fmt::print("{:<40}{:7.1f}{:9.0f}{:9.0f}{:7.0f}{:12.0f}{:12.0f}{:13.1f}\n", name,
               to_milliseconds(span) / pairs, percent(spent.running - spent.sending), percent(spent.sending),
               percent(spent.on_disk), percent(spent.queued),
               percent(all - spent.running - spent.on_disk - spent.queued),
               static_cast<double>(spent.page_faults) / pairs);
  }
};

void print_shares(const Timelines& timelines, std::span<const Mark> marks) {
  fmt::print("\n{:<40}{:>7}{:>9}{:>9}{:>7}{:>12}{:>12}{:>13}\n", "Threads' time, %", "ms", "compute",
             "sending", "disk", "for a core", "for others", "page faults");
  Shares concentrators;
  std::map<std::uint16_t, const Mark*> last;
  for (const Mark& mark : marks) {
    if (mark.step != Step::gathered) continue;
    if (const Mark* before = std::exchange(last[mark.node], &mark)) concentrators.add(*before, mark);
  }
  concentrators.print("a concentrator, all the time");
  const auto print = [&](std::string_view name, Step from, Step to, bool authors_only = true) {
    for (const bool of_slowest : {false, true}) {
      Shares shares;
      for (const Timeline& line : of_slowest ? slowest_percent(timelines) : timelines)
        shares.add(line, from, to, authors_only);
      shares.print(of_slowest ? "  in the slowest 1%" : name);
    }
  };
  print("the author, from a last batch to closing", Step::batch, Step::closed);
  print("its signed head start", Step::signed_began, Step::signed_ended);
  print("its whole head start", Step::ahead_began, Step::ahead_ended);
  print("the author, from closing to asking", Step::closed, Step::submitted);
  print("its check's team", Step::check_began, Step::check_ended);
  print("the author, from proposal to decision", Step::proposed, Step::decided);
  print("a gateway, from proposal to decision", Step::previewed, Step::released, false);
  print("a gateway, from decision to sent", Step::released, Step::served, false);
}

// Each is put down to the leg that was furthest over its median.
void print_slowest(const Run& run, const Timelines& timelines) {
  constexpr std::size_t listed_max = 12;
  std::array<double, legs.size()> usual_ms{};
  for (std::size_t leg = 0; leg < legs.size(); ++leg)
    usual_ms[leg] =
        spread_of(timelines, [&](const Timeline& line) { return line.length_ms(leg); }).quantile_ms(0.5);
  const auto culprit = [&](const Timeline& line) {
    std::size_t worst = 0;
    for (std::size_t leg = 1; leg < legs.size(); ++leg) {
      if (line.length_ms(leg) - usual_ms[leg] > line.length_ms(worst) - usual_ms[worst]) worst = leg;
    }
    return legs[worst].heading;
  };
  fmt::print("\nThe slowest, ms\n{:>7}{:>7}", "at s", "age");
  for (const Leg& leg : legs) fmt::print("{:>7}", leg.heading);
  fmt::print("{:>7}{:>7}{:>7}  why\n", "place", "solves", "absent");
  for (const Timeline& line : timelines | std::views::reverse | std::views::take(listed_max)) {
    fmt::print("{:7.2f}{:7.1f}", to_seconds(line.time - run.rate.time_of(run.from)), line.age_ms());
    for (std::size_t leg = 0; leg < legs.size(); ++leg) fmt::print("{:7.1f}", line.length_ms(leg));
    fmt::print("{:7}{:7}{:7}  {}\n", line.authors_value(Step::submitted),
               line.authors_value(Step::check_ended), line.authors_value(Step::closed), culprit(line));
  }
  std::map<std::string_view, int> counts;
  for (const Timeline& line : slowest_percent(timelines)) ++counts[culprit(line)];
  fmt::print("Why the slowest 1% were last:");
  for (const auto& [heading, count] : counts) fmt::print(" {} {}", heading, count);
  fmt::print("\nTaken over by another than the proposer: {} of {}\n\n",
             std::ranges::count_if(
                 timelines, [](const Timeline& line) { return line.authors_value(Step::submitted) > 0; }),
             timelines.size());
}

}  // namespace

std::size_t marks_to_expect(Duration span, int subscribers) {
  constexpr int nodes_marks_a_slot = 250;
  return static_cast<std::size_t>(SlotRate{}.slots_in(span + 60s)) * (subscribers + nodes_marks_a_slot);
}

void print_phases(const Run& run, std::span<const Mark> marks) {
  const Timelines timelines = timelines_of(run, marks);
  fmt::print("{} of {} timestamps were traced.\n", timelines.size(), run.receptions.size());
  if (timelines.empty()) return;
  print_critical_path(timelines);
  print_stragglers(timelines);
  print_shares(timelines, marks);
  print_slowest(run, timelines);
}

void write_marks(const Run& run, std::span<const Mark> marks, const std::filesystem::path& file) {
  std::string text =
      "slot,after_us,step,node,thread,value,running_us,sending_us,disk_us,queued_us,page_faults\n";
  for (const Mark& mark : marks) {
    const trace::Clocks& clocks = mark.clocks;
    text += fmt::format("{},{},{},{},{},{},{},{},{},{},{}\n", mark.slot - run.from,
                        (mark.time - run.rate.time_of(mark.slot)).count(),
                        step_names.at(static_cast<std::size_t>(mark.step)), mark.node, mark.thread,
                        mark.value, clocks.running.count(), clocks.sending.count(), clocks.on_disk.count(),
                        clocks.queued.count(), clocks.page_faults);
  }
  write_file(file, text);
}

}  // namespace meridian::bench
