#include "rig/recomputation.hpp"

#include <unordered_map>

#include "base/log.hpp"
#include "grid/cell_model.hpp"
#include "grid/controls.hpp"
#include "grid/power_flow.hpp"
#include "grid/restructured.hpp"
#include "rig/least_squares.hpp"
#include "simulation/world/snapshot.hpp"

namespace meridian::bench {
namespace {

using estimation::BusStatus;
using estimation::Reason;
using estimation::Subject;
using estimation::Verdict;

// What one cell's findings say that its values rest on: see "What a value rests on" in
// docs/reference/estimation.md.
struct Grounds {
  Basis full, signed_only;
  std::vector<bool> disputed;      // By bus: at a signed channel that its neighbours contradict.
  std::vector<bool> unfinished;    // By bus: within three branches of a row whose checks didn't finish.
  std::vector<bool> named;         // By branch.
  std::vector<NodeId> lone_paths;  // By station: the concentrator that its only copy came through, or 0.
};

class GroundsReader {
 public:
  // `model` is `unsplit` as the arrangement has it.
  GroundsReader(const grid::Network& unsplit, const grid::Arrangement& arrangement, const grid::Model& model)
      : model_(model), topology_(model.network) {
    const grid::Network& network = model.network;
    grounds_.full.channels.assign(model.channels.size(), true);
    for (const grid::Bus& bus : network.buses) grounds_.full.zero_injections.push_back(bus.zero_injection);
    for (grid::BranchIndex index = 0; const grid::Branch& branch : unsplit.branches) {
      branches_[fmt::format("{}-{}/{}", network.buses[branch.from].number, network.buses[branch.to].number,
                            branch.circuit)] = index++;
    }
    for (const grid::Branch& branch : network.branches) grounds_.full.closed.push_back(branch.in_service);
    for (const grid::BranchIndex branch : arrangement.switched) grounds_.full.closed[branch].flip();
    grounds_.signed_only = grounds_.full;
    for (std::size_t channel = 0; channel < model.channels.size(); ++channel)
      grounds_.signed_only.channels[channel] = model.stations[model.channels[channel].station].is_signed();
    grounds_.disputed = grounds_.unfinished = std::vector<bool>(network.buses.size());
    grounds_.named.resize(network.branches.size());
    grounds_.lone_paths.resize(model.stations.size());
  }

  Grounds read(const Answer& answer) && {
    grounds_.full.controls_move = grounds_.signed_only.controls_move = !answer.taps.empty();
    for (const wire::LoneCopiesRecord& copies : answer.lone_copies) {
      if (copies.cell != cell_of(model_)) continue;
      for (const StationId id : copies.stations) grounds_.lone_paths.at(model_.find_station(id)) = copies.via;
    }
    for (const wire::NamedFinding& finding : answer.findings) {
      if (finding.cell != 0 && finding.cell != cell_of(model_)) continue;
      if (finding.subject == Subject::station || finding.subject == Subject::channel) read_channels(finding);
      if (finding.subject == Subject::zero_injection && finding.name.starts_with("ZI"))
        read_zero_injection(finding);
      if (finding.subject == Subject::branch &&
          !estimation::restates_switching({finding.subject, 0, finding.verdict}))
        read_branch(finding);
    }
    for (int hop = 0; hop < 3; ++hop) {
      const std::vector<bool> before = grounds_.unfinished;
      for (const grid::Branch& branch : model_.network.branches) {
        if (before[branch.from] || before[branch.to]) mark_ends(grounds_.unfinished, branch);
      }
    }
    return std::move(grounds_);
  }

 private:
  static void mark_ends(std::vector<bool>& buses, const grid::Branch& branch) {
    buses[branch.from] = buses[branch.to] = true;
  }

  void read_channels(const wire::NamedFinding& finding) {
    const grid::StationIndex place = model_.find_station(finding.station);
    const grid::Station& station = model_.stations.at(place);
    if (finding.reason == Reason::copies_differ) grounds_.lone_paths[place] = 0;
    for (auto index = station.first_channel; index < station.first_channel + station.channel_count; ++index) {
      const grid::Channel& channel = model_.channels[index];
      if (!finding.name.empty() && finding.name != channel.name) continue;
      const auto mark = [&](std::vector<bool>& buses) {
        buses[channel.bus] = true;
        if (channel.branch >= 0) mark_ends(buses, model_.network.branches[channel.branch]);
      };
      if (finding.verdict != Verdict::flagged) {
        grounds_.full.channels[index] = grounds_.signed_only.channels[index] = false;
      } else if (station.is_signed() && finding.reason == Reason::contradicts_neighbours) {
        grounds_.full.channels[index] = false;
        mark(grounds_.disputed);
      } else if (finding.reason == Reason::checks_unfinished) {
        mark(grounds_.unfinished);
      }
    }
  }

  void read_zero_injection(const wire::NamedFinding& finding) {
    const grid::BusIndex bus = topology_.find_bus(std::stoi(finding.name.substr(2)));
    if (finding.verdict != Verdict::flagged) {
      grounds_.full.zero_injections.at(bus) = false;
      grounds_.signed_only.zero_injections[bus] = finding.reason == Reason::contradicts_neighbours;
    } else if (finding.reason == Reason::checks_unfinished) {
      for (const grid::BranchEnd& end : topology_.ends_at(bus))
        mark_ends(grounds_.unfinished, model_.network.branches[end.branch]);
    }
  }

  void read_branch(const wire::NamedFinding& finding) {
    const grid::BranchIndex branch = branches_.at(finding.name);
    grounds_.named[branch] = true;
    if (finding.reason == Reason::branch_closed)
      grounds_.full.closed[branch] = grounds_.signed_only.closed[branch] = true;
    if (finding.reason == Reason::branch_open || finding.reason == Reason::branch_in_doubt)
      grounds_.full.closed[branch] = false;
  }

  const grid::Model& model_;
  grid::Topology topology_;
  std::unordered_map<std::string, grid::BranchIndex> branches_;
  Grounds grounds_;
};

grid::Model with_taps_and_sections(const grid::Model& model, const grid::Arrangement& arrangement) {
  grid::Structure structure = arrangement.structure;
  std::ranges::copy(arrangement.taps, std::back_inserter(structure.settings));
  return restructured(model, structure);
}

// One cell's share of one estimate.
class CellCheck {
 public:
  CellCheck(const grid::Model& model, const grid::Arrangement& arrangement, const simulation::World& world,
            const simulation::Moment& moment, const Answer& answer, const Recomputer::IdOf& id_of)
      : model_(model),
        world_(world),
        moment_(moment),
        answer_(answer),
        arranged_(with_taps_and_sections(model, arrangement)),
        grounds_(GroundsReader(model.network, arrangement, arranged_).read(answer)),
        values_pu_(readings_pu(id_of)),
        full_(arranged_, grounds_.full, values_pu_) {}

  void check_buses(Grade& grade) {
    for (grid::BusIndex bus = 0; bus < std::ssize(model_.network.buses); ++bus) {
      const grid::BusIndex row = in_whole(&grid::CellPart::buses, bus);
      const estimation::BusState& state = answer_.buses[row];
      if (state.status == BusStatus::unobservable || world_.model().cells.cell_of_bus(row) != cell_of(model_))
        continue;
      ++grade.recomputed;
      const auto [gap_pu, is_too_wide] = gap_at(bus, state);
      grade.worst_gap_pu = std::max(grade.worst_gap_pu, gap_pu);
      if (!is_too_wide) continue;
      if (grade.recomputed_differing++ < told_max) {
        log::warn("{}: bus {} ({}, sigma {:.4f}) is {:.4f} pu from what its findings give", time(),
                  model_.network.buses[bus].number, to_string(state.status), state.sigma_pu, gap_pu);
      }
    }
  }

  // A flow has no published sigma, so it gets this solve's.
  void check_flows(Grade& grade) const {
    const grid::Model& whole = world_.model();
    const std::vector<Complex> truth_pu = moment_.voltages_pu();
    for (const grid::TapChanger& changer : whole.tap_changers) {
      const grid::BranchIndex row = changer.branch;
      if (whole.cells.cell_of_branch(row) != cell_of(model_)) continue;
      const grid::BranchIndex index = model_.part ? grid::position_in(model_.part->branches, row) : row;
      const grid::Branch& branch = whole.network.branches[row];
      const wire::TapSetting setting =
          answer_.taps.empty() ? wire::TapSetting{branch.tap, branch.shift_rad} : answer_.taps.at(row);
      if (!grounds_.full.closed[index] || grounds_.named[index] || std::isnan(setting.ratio) ||
          whole.cells.cell_of_bus(branch.to) != cell_of(model_) ||
          std::max(answer_.buses[branch.from].status, answer_.buses[branch.to].status) >=
              BusStatus::contested)
        continue;
      const auto has_moved = [&](const grid::Branch& now) {
        return now.from != branch.from || now.to != branch.to;
      };
      const grid::Branch& solved = arranged_.network.branches[index];
      if (has_moved(moment_.flow->network.branches[row]) ||
          solved.from != model_.network.branches[index].from ||
          solved.to != model_.network.branches[index].to)
        continue;
      ++grade.flows;
      const grid::BranchAdmittance y = admittance_at(branch, setting);
      const double error_pu =
          std::abs(y.ff * answer_.buses[branch.from].voltage_pu + y.ft * answer_.buses[branch.to].voltage_pu -
                   current_into(moment_.flow->network.branches[row], grid::End::from, truth_pu));
      if (error_pu <= wrong_flow_pu || error_pu <= wrong_sigmas * full_.current_sigma_pu(index)) continue;
      if (grade.wrong_flows++ < told_max) {
        log::warn("{}: the flow of transformer {}-{}/{} is {:.3f} pu off, with a sigma of {:.3f}", time(),
                  whole.network.buses[branch.from].number, whole.network.buses[branch.to].number,
                  branch.circuit, error_pu, full_.current_sigma_pu(index));
      }
    }
  }

 private:
  static constexpr int told_max = 3;  // For one estimate.

  [[nodiscard]] std::string time() const { return format_time(world_.rate().time_of(moment_.slot)); }

  [[nodiscard]] std::int32_t in_whole(std::vector<std::int32_t> grid::CellPart::* rows,
                                      std::int32_t index) const {
    return model_.part ? (*model_.part.*rows)[index] : index;
  }

  // Of two copies that differ, a sound estimate has used the one that no attacker's concentrator touched.
  [[nodiscard]] std::vector<Complex> readings_pu(const Recomputer::IdOf& id_of) const {
    std::vector<Complex> values_pu;
    simulation::Report report;
    for (grid::StationIndex index = 0; index < std::ssize(model_.stations); ++index) {
      const grid::StationIndex station = in_whole(&grid::CellPart::stations, index);
      world_.report(moment_, station, report);
      const simulation::Plot* owned = world_.find(simulation::What::own_concentrator, station, moment_.slot);
      if (owned != nullptr && owned->event.treachery.bend &&
          (model_.stations[index].paths == 1 ||
           (grounds_.lone_paths[index] != 0 && grounds_.lone_paths[index] == id_of(owned->concentrator))))
        world_.bend(*owned, moment_, station, 1, report);
      std::ranges::copy(report.values_pu, std::back_inserter(values_pu));
    }
    return values_pu;
  }

  struct Gap {
    double size_pu = 0;
    bool is_too_wide = false;
  };

  // The record rounds its values. A doubtful bus's sigma is widened, so there this solve's own counts.
  Gap gap_at(grid::BusIndex bus, const estimation::BusState& state) {
    constexpr double rounding_pu = 1e-4;
    constexpr double plain_sigma_max_pu = 0.004;
    constexpr double observable_sigma_pu = 0.049;
    const double gap_pu = std::abs(state.voltage_pu - full_.voltage_pu(bus));
    if (gap_pu <= rounding_pu + std::min(state.sigma_pu, plain_sigma_max_pu) / 2) return {gap_pu};
    const double sigma_pu = full_.voltage_sigma_pu(bus);
    if (gap_pu <= rounding_pu + std::min(sigma_pu, observable_sigma_pu) / 2) return {gap_pu};
    const bool has_signed_value = grounds_.unfinished[bus] || sigma_pu > observable_sigma_pu ||
                                  (state.status == BusStatus::contested && grounds_.disputed[bus]);
    if (std::isnan(state.bound_pu) || !has_signed_value) return {gap_pu, true};

    // The signed solve weighs the same rows more warily, so the two agree only within their errors.
    if (!signed_only_) signed_only_.emplace(arranged_, signed_basis(), values_pu_);
    const double signed_gap_pu = std::abs(state.voltage_pu - signed_only_->voltage_pu(bus));
    return {signed_gap_pu, signed_gap_pu > 3 * std::min(state.sigma_pu, 0.01)};
  }

  // It is nothing, or what the line's charging would draw at its station's voltage.
  [[nodiscard]] bool reads_as_if_open(std::size_t current) const {
    const grid::Channel& channel = model_.channels[current];
    const grid::Station& station = model_.stations[channel.station];
    const double charging_pu = model_.network.branches[channel.branch].charging_pu;
    const double noise_pu = 5 * channel.sigma_pu;
    for (auto own = station.first_channel; own < station.first_channel + station.channel_count; ++own) {
      if (model_.channels[own].branch >= 0 || model_.channels[own].bus != channel.bus) continue;
      return std::abs(values_pu_[current]) < noise_pu ||
             std::abs(values_pu_[current] - Complex{0, charging_pu} * values_pu_[own]) <
                 std::hypot(noise_pu, 0.15 * charging_pu);
    }
    return std::abs(values_pu_[current]) < 1.15 * std::abs(charging_pu) + noise_pu;
  }

  // A branch that the full solve left out is in the signed one, unless a signed current shows it open.
  [[nodiscard]] Basis signed_basis() const {
    Basis basis = grounds_.signed_only;
    for (std::size_t index = 0; index < values_pu_.size(); ++index) {
      const grid::Channel& channel = model_.channels[index];
      if (channel.branch < 0 || grounds_.full.closed[channel.branch] ||
          !model_.stations[channel.station].is_signed())
        continue;
      if (basis.channels[index] && reads_as_if_open(index)) basis.closed[channel.branch] = false;
    }
    return basis;
  }

  const grid::Model& model_;
  const simulation::World& world_;
  const simulation::Moment& moment_;
  const Answer& answer_;
  grid::Model arranged_;
  Grounds grounds_;
  std::vector<Complex> values_pu_;
  LeastSquares full_;
  std::optional<LeastSquares> signed_only_;
};

}  // namespace

Recomputer::Recomputer(const grid::Model& model)
    : Recomputer(model, [&model](std::string_view name) { return simulation::snapshot_id_of(model, name); }) {
}

Recomputer::Recomputer(const grid::Model& model, IdOf id_of) : id_of_(std::move(id_of)) {
  const auto whole = std::make_shared<const grid::Model>(model);
  for (CellId cell = 1; cell <= model.cells.count(); ++cell)
    cells_.push_back(grid::make_cell_model(whole, cell));
}

void Recomputer::check(const simulation::World& world, Slot slot, const Answer& answer, Grade& grade) const {
  // Findings say only where the grid differs from the model that the estimate names.
  if (answer.model_hash != whole_of(*cells_.front()).hash)
    throw Error("an estimate can be worked out again only on the model that it names");
  const simulation::Moment moment = world.at(slot);
  for (const grid::ModelPtr& cell : cells_) {
    CellCheck check(*cell, *arrange(*cell, answer.switching), world, moment, answer, id_of_);
    check.check_buses(grade);
    check.check_flows(grade);
  }
}

}  // namespace meridian::bench
