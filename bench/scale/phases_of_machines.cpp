// Where a timestamp's time went on separate machines, from the marks that `kit.py run --phases` has kept.

#include "age/phases.hpp"
#include "cli/world_options.hpp"

int main(int argc, char** argv) try {
  using namespace meridian;
  CLI::App app("Prints the phases of a run on separate machines, for a site of one cell.");
  std::vector<std::filesystem::path> files;
  std::optional<Instant> from;
  int seconds = 0;
  bench::Run run;
  app.add_option("MARKS", files, "Every machine's, unpacked")->required();
  cli::add_time_option(app, "--from", from, "The first timestamp")->required();
  app.add_option("--seconds", seconds)->required()->check(CLI::Range(1, 7200));
  CLI11_PARSE(app, argc, argv);
  run.from = run.rate.at_or_after(*from);
  run.receptions.resize(run.rate.slots_in(seconds * 1s));
  std::vector<trace::Mark> marks;
  for (const std::filesystem::path& file : files)
    trace::read_marks(file, run.from, run.from + std::ssize(run.receptions), marks);
  std::ranges::stable_sort(marks, {}, &trace::Mark::time);
  bench::print_phases(run, marks);
} catch (const meridian::Error& error) {
  fmt::print(stderr, "{}: {}\n", argv[0], error.what());
  return 2;
}
