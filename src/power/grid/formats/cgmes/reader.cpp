#include "grid/formats/cgmes/reader.hpp"

#include <numeric>

#include "grid/formats/cgmes/classes.hpp"
#include "grid/formats/cgmes/connectivity.hpp"
#include "grid/formats/cgmes/solution.hpp"
#include "grid/formats/cgmes/transformers.hpp"
#include "tables/text.hpp"

namespace meridian::grid::cgmes {
namespace {

class ModelReader {
 public:
  ModelReader(const Objects& all, SolvedZeros& zeros) : all_(all), zeros_(zeros), builder_(all.name()) {}

  [[nodiscard]] bool is_solved() const { return nodes_.is_solved(); }

  // Once the zeros are settled.
  void finish(ImportedCase& imported) const {
    if (!is_solved()) return;
    size_from_voltages(imported, converters_, idle_);
    round_to_file_precision(imported.network);
  }

  ImportedCase read() {
    const ObjectList frequencies = all_.of_type("BaseFrequency");
    builder_.network().nominal_hz =
        frequencies.empty() ? 50 : frequencies.front()->number("BaseFrequency.frequency");
    judge_service_flags();
    for (const Object* object : all_.with_garbled_names()) {
      builder_.set_subject(object->label());
      builder_.clean_name(object->text("IdentifiedObject.name"));
    }
    for (const auto& [equipment, terminals] : nodes_.equipment()) {
      has_state_ =
          has_state_ || terminals.front()->has("ACDCTerminal.connected") || equipment->has("Switch.open");
      add(*equipment, terminals);
    }
    for (const Object* injection : all_.of_type("SvInjection")) add_injection(*injection);
    account_for_equipment_without_terminals();
    account_for_equipment_along_lines();
    nodes_.number_nodes();
    ImportedCase imported = build_buses(std::move(found_), builder_, fmt::format("CGMES {}", all_.version()));
    if (is_solved()) complete_voltages(imported);
    if (!has_state_)
      imported.notes.emplace_back(
          "there is no SSH file, so switches, taps and shunts are at their normal positions");
    if (frequencies.empty())
      imported.notes.emplace_back(std::string(note_on_frequency) +
                                  " 50 Hz; for 60, convert it with `meridian import --hz 60 --out`");
    return imported;
  }

 private:
  // Any current may flow at each terminal of equipment that has one which its model doesn't account for.
  void add(const Object& equipment, const ObjectList& terminals) {
    builder_.set_subject(equipment.label());
    const ObjectList read = add_model_of(equipment, terminals);
    // A second terminal that leads only to earth is the neutral's.
    const auto is_accounted_for = [&](const Object* terminal) {
      return std::ranges::count(read, terminal) > 0 || (!read.empty() && nodes_.is_alone(*terminal));
    };
    if (std::ranges::all_of(terminals, is_accounted_for)) return add_open_ends(terminals);
    builder_.note(
        fmt::format("equipment of type {} isn't supported{}; any current may flow at each of its terminals",
                    tables::excerpt(equipment.type()), read.empty() ? "" : " with these terminals"));
    for (const Object* terminal : terminals) {
      const bool is_read = std::ranges::count(read, terminal) > 0;
      if (!is_read) add_load(equipment, *terminal, equipment.type());
      if (!is_read && terminals.size() > 1) found_.loads.back().label.id = terminal->id();
      found_.free_nodes.push_back(nodes_.node_at(*terminal));
    }
  }

  // Gives the terminals that this accounts for.
  ObjectList add_model_of(const Object& equipment, const ObjectList& terminals) {
    const CimClass kind = class_named(equipment.type());
    const Object& first = *terminals.front();
    const auto is_at_first_node = [&](const Object* other) {
      return nodes_.node_at(*other) == nodes_.node_at(first);
    };
    if ((kind.role == Role::switching || kind.role == Role::conductor) && terminals.size() != 2)
      equipment.fail("it has {} terminals, and should have 2", terminals.size());
    if (kind.role == Role::converter || kind.role == Role::compensator)
      found_.free_nodes.push_back(nodes_.node_at(first));
    switch (kind.role) {
      case Role::joint:
        return std::ranges::all_of(terminals, is_at_first_node) ? terminals : ObjectList{};
      case Role::switching:
        add_switch(equipment, terminals, kind.switch_kind);
        return terminals;
      case Role::conductor:
        add_conductor(equipment, terminals);
        return terminals;
      case Role::transformer:
        return add_transformer(equipment);
      case Role::shunt:
        add_shunt(equipment, first);
        return {&first};
      case Role::load:
      case Role::compensator:
        add_load(equipment, first, kind.holder);
        return {&first};
      case Role::converter:
        builder_.note(
            "a converter became a generator that may carry any current, and its DC side is left out");
        converters_.emplace(equipment.id());
        [[fallthrough]];
      case Role::generator:
        add_generator(equipment, first, kind.holder);
        return {&first};
      default:
        return {};
    }
  }

  // The grid goes on beyond the model, although the files put nothing there.
  void add_open_ends(const ObjectList& terminals) {
    for (const Object* terminal : terminals) {
      if (terminals.size() < 2 || !nodes_.is_alone(*terminal) || !nodes_.is_at_edge(*terminal)) continue;
      const NodeIndex node = found_.free_nodes.emplace_back(nodes_.node_at(*terminal));
      found_.loads.push_back(
          {{fmt::format("{}-beyond", terminal->id()), found_.nodes[node].node.label.name}, node});
      idle_.insert(found_.loads.back().label.id);
      builder_.note("this leaves the model with no injection at its end, so any current may flow there");
    }
  }

  void account_for_equipment_without_terminals() {
    std::unordered_set<const Object*> connected;
    for (const auto& [equipment, terminals] : nodes_.equipment()) connected.insert(equipment);
    ObjectList containers;
    for (const std::string_view type : classes_with_current()) {
      for (const Object* equipment : all_.of_type(type)) {
        if (connected.contains(equipment)) continue;
        containers.push_back(equipment->link("Equipment.EquipmentContainer"));
        builder_.set_subject(equipment->label());
        builder_.note("this has no terminal, so any current may flow at the nodes of its container");
      }
    }
    std::ranges::copy(nodes_.nodes_in(containers), std::back_inserter(found_.free_nodes));
  }

  // A current that leaves a line on its way is like one at each of its ends.
  void account_for_equipment_along_lines() {
    std::unordered_set<const Object*> lines;
    for (const std::string_view property : {"Clamp.ACLineSegment", "Cut.ACLineSegment"}) {
      for (const Object* equipment : all_.having(property)) lines.insert(equipment->link(property));
    }
    for (const auto& [line, terminals] : nodes_.equipment()) {
      if (!lines.contains(line)) continue;
      for (const Object* terminal : terminals) found_.free_nodes.push_back(nodes_.node_at(*terminal));
      builder_.set_subject(line->label());
      builder_.note(
          "a Clamp or Cut on this line isn't supported, so any current may flow at its ends; export it as "
          "several segments before you use a current of it");
    }
  }

  // Some writers say this of a line without impedance too.
  static bool is_open(const Object& equipment) {
    return equipment.flag("Switch.open", equipment.flag("Switch.normalOpen", false));
  }

  static bool is_flagged_in_service(const Object& equipment) {
    return equipment.flag("Equipment.inService", equipment.flag("Equipment.normallyInService", true));
  }

  [[nodiscard]] bool is_in_service(const Object& equipment) const {
    return !is_open(equipment) && (!heeds_service_flags_ || is_flagged_in_service(equipment));
  }

  // Some converters from CGMES 2.4.15, which has no such flag, write false throughout.
  void judge_service_flags() {
    const ObjectList lines = all_.of_type("ACLineSegment");
    if (lines.size() < 10 ||
        std::ranges::any_of(lines, [](const Object* line) { return is_flagged_in_service(*line); }))
      return;
    heeds_service_flags_ = false;
    builder_.set_subject({"Equipment.inService"});
    builder_.note("it is false for every line, so switches and terminals alone say what is in service");
  }

  [[nodiscard]] double kv_at(NodeIndex node) const { return found_.nodes[node].bus.base_kv; }

  void add_switch(const Object& device, const ObjectList& terminals, SwitchKind kind) {
    const bool closed = is_in_service(device) && is_connected(*terminals[0]) && is_connected(*terminals[1]);
    found_.switches.push_back(
        {Switch{device.label(), nodes_.node_at(*terminals[0]), nodes_.node_at(*terminals[1]), kind, closed},
         device.flag("Switch.retained", false)});
  }

  // A set that names no terminal is for its equipment's first.
  [[nodiscard]] ObjectList limit_sets_at(const Object& terminal) const {
    const auto own = limit_sets_.to(&terminal);
    ObjectList sets(own.begin(), own.end());
    if (terminal.whole("ACDCTerminal.sequenceNumber", 1) != 1) return sets;
    for (const Object* set : equipment_limit_sets_.to(terminal.link("Terminal.ConductingEquipment"))) {
      if (!set->has("OperationalLimitSet.Terminal")) sets.push_back(set);
    }
    return sets;
  }

  // The least limit on current or apparent power, which is the permanent one. 0 if there is none.
  [[nodiscard]] double rating_mva_at(const ObjectList& terminals) const {
    double least_mva = 0;
    for (const Object* terminal : terminals) {
      const double mva_per_ampere = std::numbers::sqrt3 * kv_at(nodes_.node_at(*terminal)) / 1000;
      for (const Object* set : limit_sets_at(*terminal)) {
        for (const Object* limit : limits_.to(set)) {
          const std::string type(limit->type());
          const double mva = limit->number(type + ".value", limit->number(type + ".normalValue", 0)) *
                             (type == "CurrentLimit" ? mva_per_ampere : 1);
          if (mva > 0 && std::isfinite(mva) && (least_mva == 0 || mva < least_mva)) least_mva = mva;
        }
      }
    }
    return least_mva;
  }

  void add_branch(Label label, NodeIndex from, NodeIndex to, Branch branch, std::vector<Tap> taps = {}) {
    if (from == to) {
      found_.free_nodes.push_back(from);
      return builder_.note("a branch from a node to itself was left out, so any current may flow there");
    }
    branch.from = from;
    branch.to = to;
    for (Tap& tap : taps) {
      tap.branch = static_cast<BranchIndex>(found_.branches.size());
      for (TapStep& step : tap.steps.values) step.impedance_pu = usable_impedance(step.impedance_pu);
      found_.taps.push_back(std::move(tap));
    }
    found_.branches.push_back({std::move(label), std::move(branch)});
  }

  [[nodiscard]] Complex solved_voltage_pu(NodeIndex node) const {
    return nodes_.is_solved() ? found_.nodes[node].bus.voltage_pu : Complex{};
  }

  [[nodiscard]] std::optional<Complex> solved_flow_pu(const Object& terminal) const {
    const Object* solved = nodes_.is_solved() ? solved_flows_.only(&terminal, "SvPowerFlow.p") : nullptr;
    if (solved == nullptr) return std::nullopt;
    return Complex{solved->number("SvPowerFlow.p"), solved->number("SvPowerFlow.q")} / base_mva_;
  }

  // Whether the SV file gives that terminal another flow than this, which runs through such an admittance.
  [[nodiscard]] bool is_contradicted(const Object& terminal, Complex flow_pu, Complex admittance_pu) const {
    constexpr double miss_min_mva = 1, miss_share_min = 0.005, voltage_rounding_pu = 2e-5;
    return std::abs(solved_flow_pu(terminal).value_or(flow_pu) - flow_pu) >
           miss_min_mva / base_mva_ + miss_share_min * std::abs(flow_pu) +
               voltage_rounding_pu * std::abs(admittance_pu);
  }

  void compare_with_solved_flow(const Branch& branch, const Object& first, NodeIndex from, NodeIndex to) {
    const Complex from_pu = solved_voltage_pu(from), to_pu = solved_voltage_pu(to);
    if (!branch.in_service || branch.impedance_pu == Complex{} || from_pu * to_pu == Complex{}) return;
    const BranchAdmittance y = admittance_of(branch);
    if (is_contradicted(first, from_pu * std::conj(y.ff * from_pu + y.ft * to_pu), y.ft))
      note_contradiction(branch.transformer ? "transformer" : "line");
  }

  void note_contradiction(std::string_view kind) {
    builder_.note(
        fmt::format("the SV file's flow in this {} doesn't follow from its parameters; they are used as they "
                    "are, so check them",
                    kind));
  }

  void add_conductor(const Object& line, const ObjectList& terminals) {
    const std::string type(line.type());
    const Complex ohms{line.number(type + ".r"), line.number(type + ".x")};
    if (Complex{line.number("EquivalentBranch.r21", ohms.real()),
                line.number("EquivalentBranch.x21", ohms.imag())} != ohms)
      builder_.note(
          "an equivalent branch has another impedance backwards, which isn't supported; it has the forward "
          "one both ways");
    const NodeIndex from = nodes_.connect(*terminals[0]), to = nodes_.connect(*terminals[1]);
    Branch branch =
        conductor_between(kv_at(from), kv_at(to), base_mva_, ohms,
                          {line.number("ACLineSegment.gch", 0), line.number("ACLineSegment.bch", 0)});
    branch.in_service = is_in_service(line);
    branch.rating_mva = rating_mva_at(terminals);
    compare_with_solved_flow(branch, *terminals[0], from, to);
    add_branch(line.label(), from, to, std::move(branch));
  }

  // Gives the terminals of its windings.
  ObjectList add_transformer(const Object& unit) {
    const ObjectList ends = transformers_.ends_of(unit);
    ObjectList terminals;
    std::vector<NodeIndex> nodes;
    for (const Object* end : ends) {
      nodes.push_back(
          nodes_.connect(*terminals.emplace_back(&end->required_link("TransformerEnd.Terminal"))));
      if (end->whole("PowerTransformerEnd.phaseAngleClock", 0) != 0)
        builder_.note(
            "a winding's vector group is left out, as in a power flow; channels behind it need its angle as "
            "their correction_angle");
    }
    const auto add_pair = [&](Label label, std::size_t first, const Object* second, NodeIndex to,
                              double rating_mva) {
      auto [branch, taps] = transformers_.between({ends[first], kv_at(nodes[first])}, {second, kv_at(to)});
      branch.in_service = is_in_service(unit);
      branch.rating_mva = rating_mva;
      compare_with_solved_flow(branch, *terminals[first], nodes[first], to);
      add_branch(std::move(label), nodes[first], to, std::move(branch), std::move(taps));
    };
    const Label label = unit.label();
    if (ends.size() == 2) {
      add_pair(label, 0, ends[1], nodes[1], rating_mva_at(terminals));
      return terminals;
    }
    const NodeIndex star = nodes_.add_node_beside(nodes[0], {label.id + "-star", label.name + " star"});
    found_.nodes[star].bus.base_kv = 1;
    for (std::size_t winding = 0; winding < ends.size(); ++winding)
      add_pair(winding_label(label, winding + 1), winding, nullptr, star,
               rating_mva_at({terminals[winding]}));
    return terminals;
  }

  // In siemens, for no section, one section and so on.
  [[nodiscard]] std::vector<Complex> admittances_of(const Object& shunt) const {
    if (shunt.type() == "EquivalentShunt")
      return {{}, {shunt.number("EquivalentShunt.g", 0), shunt.number("EquivalentShunt.b")}};
    const bool is_linear = shunt.type() == "LinearShuntCompensator";
    const auto points = shunt_points_.to(&shunt);
    const std::int64_t count =
        is_linear ? std::max(shunt.whole("ShuntCompensator.maximumSections", 1), sections_of(shunt))
                  : std::ssize(points);
    if (count < 0 || count >= steps_max) shunt.fail("a shunt can have at most {} sections", steps_max - 1);
    std::vector<Complex> siemens(count + 1);
    if (is_linear) {
      std::fill(siemens.begin() + 1, siemens.end(),
                Complex{shunt.number("LinearShuntCompensator.gPerSection", 0),
                        shunt.number("LinearShuntCompensator.bPerSection")});
    }
    for (const Object* point : points) {
      const int section = point->whole("NonlinearShuntCompensatorPoint.sectionNumber");
      if (section < 1 || section > count) point->fail("its sectionNumber should be from 1 to {}", count);
      siemens[section] = {point->number("NonlinearShuntCompensatorPoint.g", 0),
                          point->number("NonlinearShuntCompensatorPoint.b")};
    }
    std::partial_sum(siemens.begin(), siemens.end(), siemens.begin());
    return siemens;
  }

  [[nodiscard]] int sections_of(const Object& shunt) const {
    constexpr std::string_view solved_count = "SvShuntCompensatorSections.sections";
    const int scheduled =
        shunt.whole("ShuntCompensator.sections", shunt.whole("ShuntCompensator.normalSections", 1));
    const Object* solved = solved_sections_.only(&shunt, solved_count);
    return solved != nullptr ? zeros_.choose(shunt, solved->whole(solved_count), scheduled) : scheduled;
  }

  void fit_to_solved_flow(Steps<Complex>& sections, const Object& terminal, Complex voltage_pu) {
    const auto fits = [&](Complex admittance_pu) {
      return !is_contradicted(terminal, std::norm(voltage_pu) * std::conj(admittance_pu), admittance_pu);
    };
    if (fits(sections.at(sections.position))) return;
    // Some writers give a flow of zero in place of none.
    if (solved_flow_pu(terminal) == Complex{} || std::ranges::count_if(sections.values, fits) != 1)
      return note_contradiction("shunt");
    sections.position =
        static_cast<int>(std::ranges::find_if(sections.values, fits) - sections.values.begin());
    builder_.note(
        "the SV file's count of this shunt's sections doesn't fit its flow, so the count is taken from the "
        "flow");
  }

  void add_shunt(const Object& shunt, const Object& terminal) {
    const NodeIndex node = nodes_.connect(terminal);
    Steps<Complex> sections{0, is_in_service(shunt) ? sections_of(shunt) : 0, admittances_of(shunt)};
    if (!sections.has(sections.position))
      shunt.fail("{} of its {} sections are on", sections.position, sections.values.size() - 1);
    for (Complex& value : sections.values) value *= kv_at(node) * kv_at(node) / base_mva_;
    if (is_in_service(shunt) && solved_voltage_pu(node) != Complex{})
      fit_to_solved_flow(sections, terminal, solved_voltage_pu(node));
    found_.shunts.push_back({shunt.label(), node, std::move(sections)});
  }

  // What it takes from the grid. `holder` is the class that has its p and q.
  Complex demand_pu_of(const Object& equipment, const Object& terminal, std::string_view holder) {
    const bool is_source = holder == "EnergySource";
    Complex demand_pu =
        Complex{equipment.number(fmt::format("{}.{}", holder, is_source ? "activePower" : "p"), 0),
                equipment.number(fmt::format("{}.{}", holder, is_source ? "reactivePower" : "q"), 0)} /
        base_mva_;
    if (const std::optional<Complex> solved_pu = solved_flow_pu(terminal))
      demand_pu = {zeros_.choose(equipment, solved_pu->real(), demand_pu.real()),
                   zeros_.choose(equipment, solved_pu->imag(), demand_pu.imag())};
    if (demand_pu == Complex{}) idle_.emplace(equipment.id());
    return demand_pu;
  }

  void add_load(const Object& load, const Object& terminal, std::string_view holder) {
    found_.loads.push_back({load.label(), nodes_.connect(terminal),
                            is_in_service(load) ? demand_pu_of(load, terminal, holder) : Complex{}});
  }

  // What the solution has flowing into a bus from no equipment. Some writers give each bus one, for what
  // their solver left over.
  void add_injection(const Object& injection) {
    constexpr double left_over_max_mva = 0.1;
    const Complex mva{injection.number("SvInjection.pInjection", 0),
                      injection.number("SvInjection.qInjection", 0)};
    const std::optional<NodeIndex> node = nodes_.node_of_bus(injection.link("SvInjection.TopologicalNode"));
    if (!node || std::abs(mva) <= left_over_max_mva) return;
    const Node& place = found_.nodes[*node].node;
    const std::string id = place.lasting_id() + "-injection";  // Its own mRID is new in each export.
    const auto [row, fresh] = injections_.emplace(*node, found_.loads.size());
    if (fresh) found_.loads.push_back({Label{id, place.label.name + " injection"}, *node});
    found_.loads[row->second].power_pu -= mva / base_mva_;
    builder_.set_subject(place.label);
    builder_.note("an SvInjection, which stands for no equipment, became a load");
  }

  // A target is of use only if it is for the generator's own voltage level.
  [[nodiscard]] double setpoint_pu_of(const Object& source, NodeIndex node) const {
    const Bus& bus = found_.nodes[node].bus;
    if (nodes_.is_solved() && bus.voltage_pu != Complex{}) return std::abs(bus.voltage_pu);
    const Object* control = source.link("RegulatingCondEq.RegulatingControl");
    const double target_kv = control != nullptr ? control->number("RegulatingControl.targetValue", 0)
                                                : source.number("EquivalentInjection.regulationTarget", 0);
    return std::abs(target_kv / bus.base_kv - 1) < 0.2 ? target_kv / bus.base_kv : 1;
  }

  void add_generator(const Object& source, const Object& terminal, std::string_view holder) {
    const NodeIndex node = nodes_.connect(terminal);
    const Complex power_pu = -demand_pu_of(source, terminal, holder);
    const auto own = [&](std::string_view property) {
      return source.number(fmt::format("{}.{}", holder, property), 0);
    };
    const Object* unit = source.link("RotatingMachine.GeneratingUnit");
    const double unit_mw = unit != nullptr ? unit->number("GeneratingUnit.maxOperatingP", 0) : 0;
    const double most_mw = unit_mw > 0 ? unit_mw : std::max({own("maxP"), own("ratedS"), own("baseS")});
    const bool regulates = source.flag("RegulatingCondEq.controlEnabled",
                                       source.flag("EquivalentInjection.regulationStatus", false));
    const bool is_reference = source.whole(fmt::format("{}.referencePriority", source.type()), 0) == 1;
    found_.generators.push_back({source.label(),
                                 {node, power_pu, std::max(most_mw / base_mva_, std::abs(power_pu.real())),
                                  setpoint_pu_of(source, node), is_in_service(source)},
                                 is_reference ? BusType::reference
                                 : regulates  ? BusType::generator
                                              : BusType::load});
  }

  const Objects& all_;
  SolvedZeros& zeros_;
  CaseBuilder builder_;
  double base_mva_ = builder_.network().base_mva;
  NodeBreakerCase found_;
  Connectivity nodes_{all_, found_, builder_};
  Transformers transformers_{all_, base_mva_, zeros_};
  Backlinks limit_sets_{all_, {"OperationalLimitSet"}, "OperationalLimitSet.Terminal"};
  Backlinks equipment_limit_sets_{all_, {"OperationalLimitSet"}, "OperationalLimitSet.Equipment"};
  Backlinks limits_{all_, {"CurrentLimit", "ApparentPowerLimit"}, "OperationalLimit.OperationalLimitSet"};
  Backlinks shunt_points_{
      all_, {"NonlinearShuntCompensatorPoint"}, "NonlinearShuntCompensatorPoint.NonlinearShuntCompensator"};
  Backlinks solved_sections_{
      all_, {"SvShuntCompensatorSections"}, "SvShuntCompensatorSections.ShuntCompensator"};
  Backlinks solved_flows_{all_, {"SvPowerFlow"}, "SvPowerFlow.Terminal"};
  Ids converters_, idle_;
  std::map<NodeIndex, std::size_t> injections_;  // Among the loads.
  bool has_state_ = false;
  bool heeds_service_flags_ = true;
};

// The doubted zeros with which their buses balance better than they do with the SSH file's values. A note
// names one that the voltages refute.
Ids zeros_borne_out(const Objects& all, const Network& without_them, const Ids& doubted,
                    std::vector<std::string>& notes) {
  constexpr double rounding_mva = 0.01, refuted_min_mva = 1;
  SolvedZeros every{.believed = doubted};
  auto with_mva = imbalances_beside_equipment(ModelReader(all, every).read().network);
  auto without_mva = imbalances_beside_equipment(without_them);
  Ids believed, refuted;
  for (const std::string& id : doubted) {
    if (with_mva[id] < without_mva[id] - rounding_mva) believed.insert(id);
    if (with_mva[id] > without_mva[id] + refuted_min_mva) refuted.insert(id);
  }
  if (!refuted.empty())
    notes.push_back(fmt::format(
        "{}{}: the SV file's voltages refute its zero here, so the SSH file's value is used",
        *refuted.begin(), refuted.size() > 1 ? fmt::format(" and {} more", refuted.size() - 1) : ""));
  return believed;
}

}  // namespace

ImportedCase read_model(std::vector<File> files, const std::string& name) {
  const Objects all(std::move(files), name);
  SolvedZeros zeros;
  std::optional<ModelReader> reader(std::in_place, all, zeros);
  ImportedCase imported = reader->read();
  std::vector<std::string> notes;
  if (reader->is_solved() && !zeros.doubted.empty())
    zeros.believed = zeros_borne_out(all, imported.network, zeros.doubted, notes);
  if (!zeros.believed.empty()) imported = reader.emplace(all, zeros).read();
  std::ranges::move(notes, std::back_inserter(imported.notes));
  reader->finish(imported);
  return imported;
}

}  // namespace meridian::grid::cgmes
