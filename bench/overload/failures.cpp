#include "overload/failures.hpp"

#include "base/disk.hpp"
#include "gateway/sequencer.hpp"
#include "operations/setup/machines.hpp"
#include "site/folder.hpp"

namespace meridian::bench {
namespace {

namespace fs = std::filesystem;

using Machines = std::set<std::string>;

constexpr int spoilt_max = 15;
constexpr Duration recovery = 4s;
constexpr std::array zone_of_machine{"east", "east", "west", "west", "north"};

// Each machine has a fifth of every role, but gateways are on m1, m3 and m5.
void place_on_five_machines(site::Site& site) {
  std::map<Role, std::size_t> placed;
  for (site::NodeSpec& node : site.nodes) {
    const std::size_t machine =
        placed[node.role]++ * (node.role == Role::gateway ? 2 : 1) % zone_of_machine.size();
    node.machine = fmt::format("m{}", machine + 1);
    node.zone = zone_of_machine.at(machine);
  }
  site.shards = site::make_shards(site.nodes);
  grid::Model model = site::read_model_files(site.folder);
  for (grid::Station& station : model.stations) station.concentrators.clear();
  operations::assign_paths(model, site);
  site.models = {{0, grid::seal(std::move(model))}};
}

DrillOptions on_five_machines(DrillOptions options) {
  TrialOptions& trial = options.measurement.trial;
  trial.edit_site = place_on_five_machines;
  trial.init_arguments.insert(trial.init_arguments.end(), {"--gateways", "3"});
  return options;
}

void signal_machines(Drill& drill, const Machines& machines, int signal) {
  for (const site::NodeSpec& node : drill.site().nodes) {
    if (machines.contains(node.machine)) drill.trial().send_signal(node, signal);
  }
}

// Returns the timestamps that it may spoil.
SlotRange freeze(Drill& drill, const Machines& machines, Duration span) {
  const Slot from = drill.present() - drill.rate().slots_in(drill.site().settings.deadline);
  signal_machines(drill, machines, SIGSTOP);
  drill.pass(span);
  signal_machines(drill, machines, SIGCONT);
  return {from, drill.present()};
}

// The frames that stations send before they can know of a failure count too, which the judge would excuse.
void expect_few_spoilt(const Drill& drill, Limits& limits, SlotRange range, int most) {
  int spoilt = 0;
  for (Slot slot = range.from; slot < range.until; ++slot) {
    const SlotRange one{slot, slot + 1};
    spoilt += drill.skipped(one) > 0 || drill.unusable(one) > 0 || drill.total(one).tardy_share() > 0.02;
  }
  limits.at_most("skipped, unusable or thin", spoilt, most);
  limits.note("skipped", drill.skipped(range));
  limits.note("unusable", drill.unusable(range));
  limits.note("p99.9 ms", drill.age_ms(range, 0.999));
}

Limits lose_machines(Drill& drill, const Machines& machines, Duration span) {
  const SlotRange lost = freeze(drill, machines, span);
  drill.pass(recovery);

  Limits limits = drill.finish();
  drill.print_course(drill.calm().until);
  limits.begin_line(fmt::format("without {}", fmt::join(machines, " and ")));
  expect_few_spoilt(drill, limits, lost, spoilt_max);
  limits.begin_line("after their return");
  expect_few_spoilt(drill, limits, {lost.until, drill.end()}, spoilt_max);
  return limits;
}

// Make it before the nodes start. See stalling_disk.cpp.
class Disks {
 public:
  Disks() {
    fs::create_directory(signs_);
    setenv("MERIDIAN_STALLED_DISKS", signs_.c_str(), 1);
    setenv("LD_PRELOAD", fs::read_symlink("/proc/self/exe").replace_filename("libstalling_disk.so").c_str(),
           1);
  }
  Disks(const Disks&) = delete;
  Disks& operator=(const Disks&) = delete;
  ~Disks() { mend(); }

  // Only once.
  SlotRange stall(Drill& drill, const Usage& nodes, const Machines& machines, Duration span) const {
    const Slot from = drill.present();
    for (const auto& [name, node] : nodes.nodes) {
      if (machines.contains(drill.site().find_node(name)->machine))
        write_file(signs_ / std::to_string(node.pid), "");
    }
    drill.pass(span);
    mend();
    return {from, drill.present()};
  }

 private:
  void mend() const {
    std::error_code ignored;
    fs::remove_all(signs_, ignored);
  }

  fs::path signs_ = fs::temp_directory_path() / fmt::format("meridian-stalled-disks-{}", getpid());
};

void run_command(Drill& drill, const std::vector<std::string>& arguments) {
  drill.trial().start_command("command", arguments, drill.site().folder / "logs/command.log");
  drill.seconds_until([&] { return !drill.trial().runs("command"); }, 60s);
}

}  // namespace

// The judge isn't told, so every frame that was sent in time is owed.
Limits all_stall(DrillOptions options) {
  Drill drill(options);
  const Usage nodes = drill.measurement().usage();
  const Slot from = drill.measure_calm();
  constexpr int stalls = 3;
  for (int stall = 0; stall < stalls; ++stall) {
    for (const auto& [name, node] : nodes.nodes) kill(node.pid, SIGSTOP);
    std::this_thread::sleep_for(options.length(500ms));
    for (const auto& [name, node] : nodes.nodes) kill(node.pid, SIGCONT);
    drill.pass(recovery);
  }

  Limits limits = drill.finish();
  drill.print_course(from);
  limits.begin_line(fmt::format("in {} stalls", stalls));
  limits.at_most("unusable", drill.unusable({from, drill.end()}), 0);
  limits.note("skipped", drill.skipped({from, drill.end()}));
  return limits;
}

Limits two_machines(DrillOptions options) {
  Drill drill(on_five_machines(options));
  drill.measure_calm();
  return lose_machines(drill, {"m1", "m3"}, options.length(8s));
}

Limits zone_after_flap(DrillOptions options) {
  Drill drill(on_five_machines(options));
  drill.measure_calm();
  for (int flap = 0; flap < 2; ++flap) {
    freeze(drill, {"m3"}, 1s);
    drill.pass(recovery);
  }
  return lose_machines(drill, {"m1", "m2"}, options.length(5s));
}

Limits disk_and_zone(DrillOptions options) {
  const Disks disks;
  Drill drill(on_five_machines(options));
  const Usage nodes = drill.measurement().usage();
  const Slot from = drill.measure_calm();
  signal_machines(drill, {"m1", "m2"}, SIGSTOP);
  drill.pass(recovery);
  const SlotRange stalled = disks.stall(drill, nodes, {"m3"}, options.length(8s));
  drill.pass(recovery);
  const Slot until = drill.present() - drill.rate().slots_in(drill.site().settings.deadline);
  // A station that is left with one concentrator keeps its frames until it has a second.
  signal_machines(drill, {"m1", "m2"}, SIGCONT);

  Limits limits = drill.finish();
  drill.print_course(from);
  limits.begin_line("as the zone freezes");
  expect_few_spoilt(drill, limits, {from, stalled.from}, spoilt_max);
  limits.begin_line("from the stall on");
  expect_few_spoilt(drill, limits, {stalled.from, until}, 0);
  return limits;
}

// Estimates must stop, or a restart of all nodes could give a version two contents. See
// journal/double-failures.md.
Limits all_disks(DrillOptions options) {
  const Disks disks;
  Drill drill(on_five_machines(options));
  const Usage nodes = drill.measurement().usage();
  drill.measure_calm();
  const SlotRange stalled = disks.stall(drill, nodes, {"m1", "m2", "m3", "m4", "m5"}, options.length(30s));
  drill.pass(recovery);

  Limits limits = drill.finish();
  drill.print_course(stalled.from);
  const auto misleads = [](const Reception& one) {
    return one.skips > 0 && one.skip_reason != gateway::disks_stalled;
  };
  limits.begin_line("in the stall");
  limits.note("skipped", drill.skipped(stalled));
  limits.at_most("for another reason", std::ranges::count_if(drill.receptions(stalled), misleads), 0);
  limits.begin_line("from 1 s after");
  expect_few_spoilt(drill, limits, {stalled.until + drill.rate().per_second, drill.end()}, 0);
  return limits;
}

Limits model_in_storm(DrillOptions options) {
  options.measurement.trial.world.scenario = "storm";
  Drill drill(options);
  const Slot from = drill.measure_calm();
  const fs::path folder = drill.site().folder / "next-model";
  fs::create_directory(folder);
  grid::Model model = site::read_model_files(drill.site().folder);
  model.channels.front().sigma_rel *= 2;
  site::write_model_files(folder, model);
  run_command(drill, {"model", "stage", drill.site().folder, folder, "next"});
  run_command(drill, {"model", "activate", drill.site().folder, "next"});
  drill.pass(options.length(8s));

  Limits limits = drill.finish();
  drill.print_course(from);
  limits.begin_line("from its staging on");
  const bool changed = site::load_site(drill.site().folder)->model_at(drill.end())->hash !=
                       drill.site().models.front().model->hash;
  limits.at_least("changes in force", changed ? 1 : 0, 1);
  expect_few_spoilt(drill, limits, {from, drill.end()}, 0);
  return limits;
}

}  // namespace meridian::bench
