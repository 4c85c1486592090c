#include "rig/grade.hpp"

#include "estimation/finding_names.hpp"
#include "estimation/full/weights.hpp"
#include "estimation/limits.hpp"
#include "estimation/state_estimator.hpp"

namespace meridian::bench {
namespace {

using estimation::Subject;
using simulation::Moment;
using simulation::World;

constexpr double usable_channel_share = 0.99;
constexpr double usable_bus_share = 0.995;
constexpr double contested_share_max = 0.005;
constexpr double excusing_move_pu = 0.005;
constexpr double bad_sigmas = 3;

void name_channels(std::vector<Use>& uses, grid::ChannelIndex first, int count, estimation::Verdict verdict) {
  const Use named =
      std::array{Use::excluded, Use::flagged, Use::missing}.at(static_cast<std::size_t>(verdict));
  for (Use& use : std::span(uses).subspan(first, count)) use = std::max(use, named);
}

// Returns whether it is wrong.
bool grade_bus(const estimation::BusState& bus, Complex truth, Grade& grade) {
  const auto status = static_cast<std::size_t>(bus.status);
  ++grade.buses.at(status);
  if (bus.status == estimation::BusStatus::unobservable) return false;
  double error = std::abs(bus.voltage_pu - truth);
  if (std::isnan(error / bus.sigma_pu)) error = std::numeric_limits<double>::infinity();
  const double sigmas = std::isinf(error) ? error : error / bus.sigma_pu;
  const bool wrong = error > wrong_pu && sigmas > wrong_sigmas;
  grade.wrong[status] += wrong ? 1 : 0;
  grade.worst_error_pu[status] = std::max(grade.worst_error_pu[status], error);
  const bool bounded = bus.status == estimation::BusStatus::anchored || !std::isnan(bus.bound_pu);
  if (bounded && !(error <= bus.bound_pu)) ++grade.outside_bound;
  grade.beyond_six_sigmas += sigmas > wrong_sigmas ? 1 : 0;
  grade.squared_sigmas += sigmas * sigmas;
  grade.worst_sigmas = std::max(grade.worst_sigmas, sigmas);
  return wrong;
}

grid::Model as_wired(grid::Model model, const simulation::Flow& flow) {
  simulation::rewire(model.network, flow.toggled);
  for (grid::Channel& channel : model.channels) {
    const grid::BusIndex bus = channel.branch < 0
                                   ? flow.wiring.bus_of(channel)
                                   : bus_at(model.network.branches[channel.branch], channel.end);
    if (bus >= 0) channel.bus = bus;
  }
  return model;
}

}  // namespace

Answer::Answer(const wire::Delivery& delivery, const grid::Model& model)
    : model_hash(delivery.model),
      switching(delivery.switched.state()),
      findings(delivery.findings),
      lone_copies(delivery.lone_copies),
      channels(model.channels.size()) {
  for (const wire::BusSection& section : delivery.switched.sections)
    sections[section.number] = section.state();
  buses.reserve(delivery.buses.size());
  for (std::size_t row = 0; row < delivery.buses.size(); ++row) buses.push_back(delivery.buses.at(row));
  for (std::size_t row = 0; row < delivery.taps.settings.size(); ++row)
    taps[(*delivery.taps.transformers)[row].branch] = delivery.taps.settings[row];
  for (const wire::NamedFinding& finding : delivery.findings) {
    if (finding.subject == Subject::concentrator &&
        finding.reason == estimation::Reason::concentrator_disagrees) {
      accused.insert(finding.name);
    } else if (finding.subject != Subject::station && finding.subject != Subject::channel) {
      ++other_findings;
    } else if (const grid::StationIndex index = model.find_station(finding.station); index >= 0) {
      const grid::Station& station = model.stations[index];
      for (grid::ChannelIndex i = station.first_channel; i < station.first_channel + station.channel_count;
           ++i) {
        if (finding.name.empty() || finding.name == model.channels[i].name)
          name_channels(channels, i, 1, finding.verdict);
      }
    }
  }
}

Answer::Answer(const estimation::State& state, const grid::Model& model)
    : model_hash(model.hash), buses(state.buses), channels(model.channels.size()) {
  for (const estimation::SectionState& section : state.sections) sections[section.number] = section.state;
  for (const estimation::LoneCopies& copies : state.lone_copies) lone_copies.push_back({copies});
  for (std::size_t row = 0; row < state.inner_voltages_pu.size(); ++row) {
    const grid::Branch& modelled = model.network.branches[model.tap_changers[row].branch];
    const grid::Branch moved =
        with_inner_voltage(modelled, buses[modelled.from].voltage_pu, state.inner_voltages_pu[row]);
    taps[model.tap_changers[row].branch] = {moved.tap, moved.shift_rad};
  }
  for (const estimation::Finding& finding : state.findings) {
    const auto [owner, name] = name_of(model, finding);
    findings.push_back({finding.subject, finding.verdict, finding.reason,
                        owner < 0 ? StationId{0} : model.stations[owner].id, name});
    if (finding.subject == Subject::channel) {
      name_channels(channels, finding.index, 1, finding.verdict);
    } else if (finding.subject == Subject::station) {
      const grid::Station& station = model.stations[finding.index];
      name_channels(channels, station.first_channel, station.channel_count, finding.verdict);
    } else {
      ++other_findings;
    }
  }
}

void Grade::add(const Grade& other) {
  for (const auto count : {&Grade::slots,
                           &Grade::unusable_slots,
                           &Grade::outside_bound,
                           &Grade::beyond_six_sigmas,
                           &Grade::determined,
                           &Grade::frames_due,
                           &Grade::frames_tardy,
                           &Grade::lost,
                           &Grade::honest,
                           &Grade::honest_missing,
                           &Grade::honest_excluded,
                           &Grade::honest_flagged,
                           &Grade::bad,
                           &Grade::bad_kept,
                           &Grade::accusations,
                           &Grade::other_findings,
                           &Grade::needlessly_contested,
                           &Grade::wrong_unannounced,
                           &Grade::distant,
                           &Grade::distant_named,
                           &Grade::unshown,
                           &Grade::unshown_contested,
                           &Grade::recomputed,
                           &Grade::recomputed_differing,
                           &Grade::flows,
                           &Grade::wrong_flows}) {
    this->*count += other.*count;
  }
  for (std::size_t status = 0; status < status_count; ++status) {
    buses[status] += other.buses[status];
    wrong[status] += other.wrong[status];
    worst_error_pu[status] = std::max(worst_error_pu[status], other.worst_error_pu[status]);
  }
  squared_sigmas += other.squared_sigmas;
  worst_sigmas = std::max(worst_sigmas, other.worst_sigmas);
  worst_gap_pu = std::max(worst_gap_pu, other.worst_gap_pu);
}

std::string Grade::unshown_text(double share_max) const {
  return fmt::format(
      "No honest reading showed {:.2f}% of the buses to be connected ({} {:g}%); {:.0f}% of those were "
      "contested.",
      100 * unshown_share(), unshown_share() > share_max ? "VOID: over" : "the limit is", 100 * share_max,
      100.0 * unshown_contested / std::max<std::int64_t>(unshown, 1));
}

std::string Grade::recomputed_text() const {
  return fmt::format(
      "Of {} values worked out again from their findings, {} differed (widest gap {:.4f} pu). Of {} flows "
      "through moving taps, {} were wrong.",
      recomputed, recomputed_differing, worst_gap_pu, flows, wrong_flows);
}

bool Grade::lacks_measurements() const {
  return honest - honest_missing - honest_excluded < usable_channel_share * honest;
}

bool Grade::lacks_buses() const { return determined - lost < usable_bus_share * determined; }

bool Grade::contests_too_much() const { return needlessly_contested > contested_share_max * determined; }

Grader::Grader(const grid::Model& model, Duration wait, const Ledger* ledger)
    : wait_(wait),
      ledger_(ledger),
      layout_(std::make_shared<grid::Model>(model)),
      rows_(layout_.rows),
      observability_(rows_),
      unshown_(model) {}

std::uint8_t Grader::marks_of(const World& world, const Moment& moment, grid::StationIndex station) {
  if (ledger_ != nullptr) {
    const std::uint8_t marks = ledger_->marks(station, moment.slot);
    // A frame that left late for a working concentrator is the simulator's fault.
    const bool is_owed = (marks & (Ledger::on_time | Ledger::sent_once)) == 0 &&
                         due_in_time(world, station, moment.slot, wait_) &&
                         ledger_->outages().leaves_no_excuse(world.model().stations[station],
                                                             world.rate().time_of(moment.slot));
    return marks | (is_owed ? Ledger::on_time : 0);
  }
  world.report(moment, station, sent_);
  std::uint8_t marks = sent_.forged ? Ledger::forged : Ledger::genuine | (sent_.faulty ? Ledger::faulty : 0);
  const simulation::Plot* spoiler = world.find(simulation::What::bad_signatures, station, moment.slot);
  if (spoiler != nullptr && !spoiler->event.genuine_follows) marks = Ledger::forged;
  const bool on_time =
      on_time_.empty() ? due_in_time(world, station, moment.slot, wait_) : on_time_[station] != 0;
  return marks | (on_time ? Ledger::on_time : 0);
}

bool due_in_time(const World& world, grid::StationIndex station, Slot slot, Duration wait) {
  const simulation::Plot* replay = world.find(simulation::What::replay, station, slot);
  if (!world.reports(station, slot) || (replay != nullptr && !replay->event.fresh_stamps)) return false;
  for (int path = 0; path < world.model().stations[station].paths; ++path) {
    if (world.link_up(station, path, slot) && world.delay(station, path, slot) <= wait) return true;
  }
  return false;
}

void Grader::grade_channels(const World& world, const Moment& moment, const Answer& answer, Grade& grade) {
  const grid::Model& model = world.model();
  present_.assign(rows_->size(), 1);
  std::fill_n(present_.begin(), model.channels.size(), 0);
  marks_.resize(model.stations.size());
  for (grid::StationIndex station = 0; station < std::ssize(model.stations); ++station) {
    const std::uint8_t marks = marks_[station] = marks_of(world, moment, station);
    if (due_in_time(world, station, moment.slot, wait_)) {
      ++grade.frames_due;
      grade.frames_tardy += (marks & Ledger::on_time) == 0 ? 1 : 0;
    }
    if ((marks & Ledger::on_time) == 0) continue;
    if ((marks & Ledger::faulty) != 0) {
      world.report(moment, station, sent_);
      world.measure(moment, station, sound_);
    }
    const grid::Station& spec = model.stations[station];
    const std::int64_t missing_before = grade.honest_missing;
    for (std::int32_t i = 0; i < spec.channel_count; ++i) {
      const Use use = answer.channels[spec.first_channel + i];
      const bool far_off = (marks & Ledger::faulty) != 0 &&
                           simulation::shift_sigmas(model.channels[spec.first_channel + i],
                                                    sent_.values_pu[i], sound_.values_pu[i]) > bad_sigmas;
      if ((marks & Ledger::genuine) == 0 || far_off) {
        ++grade.bad;
        grade.bad_kept += use == Use::used ? 1 : 0;
        continue;
      }
      present_[spec.first_channel + i] = 1;
      ++grade.honest;
      grade.honest_missing += use == Use::missing ? 1 : 0;
      grade.honest_excluded += use == Use::excluded ? 1 : 0;
      grade.honest_flagged += use == Use::flagged ? 1 : 0;
    }
    if (grade.honest_missing > missing_before) lacked_.push_back(station);
  }
}

solver::Flags Grader::within_two_branches(solver::Flags buses) const {
  for (int hop = 0; hop < 2; ++hop) {
    const solver::Flags before = buses;
    for (const estimation::BranchModel& branch : layout_.branches) {
      buses[branch.from] |= before[branch.to];
      buses[branch.to] |= before[branch.from];
    }
  }
  return buses;
}

// A station whose copy an owned concentrator forged is rightly named, as is a current on an open branch.
// Neither is a reason to name its neighbours.
void Grader::count_distant(const World& world, const Moment& moment, const Answer& answer,
                           Grade& grade) const {
  solver::Flags spoiled(layout_.bus_count);
  for (const estimation::Meter& meter : layout_.meters) {
    const std::uint8_t marks = marks_[meter.station];
    if ((marks & (Ledger::forged | Ledger::faulty)) != 0) spoiled[meter.bus] = 1;
  }
  spoiled = within_two_branches(std::move(spoiled));
  for (grid::ChannelIndex channel = 0; channel < layout_.channel_count; ++channel) {
    const estimation::Meter& meter = layout_.meters[channel];
    if (present_[channel] == 0 || spoiled[meter.bus] != 0 ||
        world.find(simulation::What::own_concentrator, meter.station, moment.slot) != nullptr ||
        (meter.is_current() && !moment.flow->network.branches[meter.branch].in_service))
      continue;
    ++grade.distant;
    const Use use = answer.channels[channel];
    grade.distant_named += use == Use::flagged || use == Use::excluded ? 1 : 0;
  }
}

// Least squares is linear, so solving for the errors alone gives how far they would move each bus. A forged
// copy counts only where no honest path brings the genuine one.
const solver::Solution& Grader::solve_for_errors(const World& world, const Moment& moment,
                                                 const solver::Flags& open, bool honest_only) {
  std::vector<Complex> values_pu(layout_.channel_count);
  std::vector<Complex> errors_pu(layout_.channel_count);
  estimation::Selection selection(layout_);
  for (grid::StationIndex station = 0; station < std::ssize(marks_); ++station) {
    if ((marks_[station] & Ledger::on_time) == 0) {
      selection.demote_station(station, estimation::Standing::missing, {});
      continue;
    }
    world.report(moment, station, sent_);
    world.measure(moment, station, sound_);
    const simulation::Plot* owned = world.find(simulation::What::own_concentrator, station, moment.slot);
    if (owned != nullptr && world.model().stations[station].paths == 1)
      world.bend(*owned, moment, station, 1, sent_);
    const auto [first, last] = layout_.channels_of(station);
    for (grid::ChannelIndex channel = first; channel < last; ++channel) {
      values_pu[channel] = sent_.values_pu[channel - first];
      if (honest_only && present_[channel] == 0)
        selection.demote(channel, estimation::Standing::excluded, {});
      errors_pu[channel] = values_pu[channel] - sound_.values_pu[channel - first];
    }
  }
  for (grid::BranchIndex branch = 0; branch < std::ssize(open); ++branch) {
    selection.set_branch(branch,
                         open[branch] != 0 ? estimation::BranchState::open : estimation::BranchState::closed);
  }
  estimation::Weights weights(layout_, {.flow = estimation::EstimatorOptions{}.model_error});
  solver::Problem problem(*rows_);
  weights.measure_flows(selection, values_pu);
  weights.fill(selection, values_pu, problem);
  std::ranges::copy(errors_pu, problem.values_pu.begin());
  if (!solver_) solver_.emplace(rows_, solver::SolverOptions{}, alone_);
  return solver_->solve(problem, solver::Want::buses_only);
}

solver::Flags Grader::near_moved_buses(const World& world, const Moment& moment, const solver::Flags& open) {
  const solver::Solution& moves = solve_for_errors(world, moment, open, false);
  solver::Flags moved(layout_.bus_count);
  for (grid::BusIndex bus = 0; bus < layout_.bus_count; ++bus)
    moved[bus] = std::abs(moves.voltages_pu[bus]) >= excusing_move_pu ? 1 : 0;
  return within_two_branches(std::move(moved));
}

Grade Grader::grade(const World& world, Slot slot, const Answer& answer, const solver::Flags& on_time) {
  const Moment moment = world.at(slot);
  if (std::exchange(toggled_, moment.flow->toggled) != moment.flow->toggled) {
    rewired_ = toggled_.empty()
                   ? nullptr
                   : std::make_unique<Grader>(as_wired(world.model(), *moment.flow), wait_, ledger_);
  }
  Grader& grader = rewired_ ? *rewired_ : *this;
  grader.on_time_ = on_time;
  grader.lacked_.clear();
  Grade grade = grader.grade_as_wired(world, moment, answer);
  if (rewired_) lacked_ = rewired_->lacked_;
  for (const auto& [number, state] : answer.sections)
    grade_bus(state, moment.voltage_at_node(world.model().network, number), grade);
  return grade;
}

Grade Grader::grade_as_wired(const World& world, const Moment& moment, const Answer& answer) {
  Grade grade{.slots = 1, .other_findings = answer.other_findings};
  grade_channels(world, moment, answer, grade);
  count_distant(world, moment, answer, grade);

  solver::Flags open;
  for (const grid::Branch& branch : moment.flow->network.branches) open.push_back(branch.in_service ? 0 : 1);
  const solver::Flags& determined = observability_.analyse(present_, open);
  MERIDIAN_CHECK(answer.buses.size() == world.model().network.buses.size());
  solver::Flags named(layout_.bus_count);
  for (grid::ChannelIndex channel = 0; channel < layout_.channel_count; ++channel) {
    if (answer.channels[channel] == Use::flagged || answer.channels[channel] == Use::excluded)
      named[layout_.meters[channel].bus] = named[layout_.meters[channel].seen_bus] = 1;
  }
  named = within_two_branches(std::move(named));
  // A loose bound takes the network as known, so it says nothing once a branch has opened unseen.
  bool network_is_known = true;
  for (grid::BranchIndex branch = 0; branch < std::ssize(open); ++branch) {
    const auto is_present = [&](grid::ChannelIndex channel) { return present_[channel] != 0; };
    if (open[branch] != rows_->out_of_service()[branch] &&
        std::ranges::none_of(layout_.currents_on[branch], is_present))
      network_is_known = false;
  }
  const std::vector<bool> unshown =
      unshown_.find(moment, {present_.begin(), present_.begin() + layout_.channel_count});
  std::vector<grid::BusIndex> lost;
  std::vector<grid::BusIndex> contested;
  for (grid::BusIndex bus = 0; bus < std::ssize(answer.buses); ++bus) {
    const Complex truth = moment.voltage_pu(bus);
    const estimation::BusStatus status = answer.buses[bus].status;
    if (grade_bus(answer.buses[bus], truth, grade) && status == estimation::BusStatus::unchecked)
      grade.wrong_unannounced += 1 - named[bus];
    if (network_is_known && std::abs(answer.buses[bus].voltage_pu - truth) > answer.buses[bus].loose_bound_pu)
      ++grade.outside_bound;
    if (determined[bus] == 0 || truth == Complex{}) continue;
    ++grade.determined;
    if (status == estimation::BusStatus::unobservable) lost.push_back(bus);
    grade.unshown += unshown[bus] ? 1 : 0;
    if (status != estimation::BusStatus::contested) continue;
    grade.unshown_contested += unshown[bus] ? 1 : 0;
    if (!unshown[bus]) contested.push_back(bus);
  }
  // A bus whose sigma is too large to publish even from the honest channels is not owed.
  if (std::ssize(lost) > (1 - usable_bus_share) * grade.determined) {
    const solver::Solution& honest = solve_for_errors(world, moment, open, true);
    grade.determined -= std::erase_if(lost, [&](grid::BusIndex bus) {
      return honest.variances[bus] > estimation::square(estimation::observable_sigma_max_pu);
    });
  }
  grade.lost = std::ssize(lost);
  if (std::ssize(contested) > contested_share_max * grade.determined) {
    const solver::Flags excused = near_moved_buses(world, moment, open);
    grade.needlessly_contested =
        std::ranges::count(contested, 0, [&](grid::BusIndex bus) { return excused[bus]; });
  }

  for (const auto& plot : world.plots()) {
    if (plot->event.what == simulation::What::own_concentrator && plot->active(moment.slot)) {
      grade.accusations += answer.accused.contains(plot->concentrator) ? 1 : 0;
    }
  }
  grade.unusable_slots =
      grade.lacks_measurements() || grade.lacks_buses() || grade.contests_too_much() ? 1 : 0;
  return grade;
}

}  // namespace meridian::bench
