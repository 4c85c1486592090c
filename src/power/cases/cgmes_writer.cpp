// An SSH or SV file refers to terminals, whose mRIDs a site doesn't keep. So they come with an EQ and a TP of
// their own, with one node for each bus.

#include <fmt/format.h>
#include <zip.h>

#include <map>
#include <pugixml.hpp>
#include <set>
#include <sstream>

#include "cases/solved_case.hpp"
#include "grid/power_flow.hpp"
#include "grid/topology.hpp"
#include "tables/text.hpp"

namespace meridian::cases {
namespace {

constexpr std::string_view cim_address = "http://iec.ch/TC57/CIM100#";

// One object's properties in one file.
class CimElement {
 public:
  explicit CimElement(pugi::xml_node node) : node_(node) {}

  CimElement& set(std::string_view property, const auto& value) {
    child(property).text() = tables::printable(fmt::format("{}", value)).c_str();
    return *this;
  }
  CimElement& link(std::string_view property, const std::string& id) { return refer(property, "#_" + id); }
  CimElement& refer(std::string_view property, const std::string& address) {
    child(property).append_attribute("rdf:resource") = address.c_str();
    return *this;
  }

 private:
  pugi::xml_node child(std::string_view property) {
    const std::string_view tag = node_.name();
    return node_.append_child(fmt::format("{}:{}", tag.substr(0, tag.find(':')), property).c_str());
  }

  pugi::xml_node node_;
};

// The same text always gives the same one.
std::string uuid_of(std::string_view text) {
  const std::string hex = to_hex(sha256(as_bytes(text)));
  return fmt::format("{}-{}-8{}-8{}-{}", hex.substr(0, 8), hex.substr(8, 4), hex.substr(12, 3),
                     hex.substr(15, 3), hex.substr(18, 12));
}

class CimFile {
 public:
  CimFile(std::string_view profile, Instant time, std::initializer_list<const CimFile*> bases)
      : address_("urn:uuid:" + uuid_of(fmt::format("{} {}", profile, format_time(time)))) {
    pugi::xml_node declaration = document_.append_child(pugi::node_declaration);
    declaration.append_attribute("version") = "1.0";
    declaration.append_attribute("encoding") = "UTF-8";
    root_ = document_.append_child("rdf:RDF");
    root_.append_attribute("xmlns:rdf") = "http://www.w3.org/1999/02/22-rdf-syntax-ns#";
    root_.append_attribute("xmlns:md") = "http://iec.ch/TC57/61970-552/ModelDescription/1#";
    root_.append_attribute("xmlns:cim") = cim_address.data();
    CimElement head = add("md:FullModel", "rdf:about", address_);
    head.set("Model.created", format_time(time))
        .set("Model.scenarioTime", format_time(time))
        .set("Model.version", 1)
        .set("Model.modelingAuthoritySet", "urn:meridian")
        .set("Model.profile", fmt::format("http://iec.ch/TC57/ns/CIM/{}-EU/3.0", profile));
    for (const CimFile* base : bases) head.refer("Model.DependentOn", base->address_);
  }

  CimElement define(const std::string& type, const std::string& id) {
    return add("cim:" + type, "rdf:ID", '_' + id);
  }
  CimElement define(const std::string& type, const std::string& id, std::string_view name) {
    return define(type, id).set("IdentifiedObject.mRID", id).set("IdentifiedObject.name", name);
  }
  CimElement about(const std::string& type, const std::string& id) {
    return add("cim:" + type, "rdf:about", "#_" + id);
  }

  [[nodiscard]] std::string text() const {
    std::ostringstream out;
    document_.save(out, " ");
    return std::move(out).str();
  }

 private:
  CimElement add(const std::string& tag, const char* attribute, const std::string& value) {
    pugi::xml_node node = root_.append_child(tag.c_str());
    node.append_attribute(attribute) = value.c_str();
    return CimElement(node);
  }

  std::string address_;
  pugi::xml_document document_;
  pugi::xml_node root_;
};

std::string zip_of(const std::vector<std::pair<const char*, std::string>>& files) {
  const auto require = [](bool worked) {
    if (!worked) throw Error("the case couldn't be packed as a zip");
  };
  const std::unique_ptr<zip_source_t, decltype(&zip_source_free)> buffer(
      zip_source_buffer_create(nullptr, 0, 0, nullptr), zip_source_free);
  zip_t* zip = zip_open_from_source(buffer.get(), ZIP_TRUNCATE, nullptr);
  require(zip != nullptr);
  zip_source_keep(buffer.get());
  for (const auto& [name, content] : files) {
    const zip_int64_t index =
        zip_file_add(zip, name, zip_source_buffer(zip, content.data(), content.size(), 0), 0);
    require(index >= 0 && zip_set_file_compression(zip, index, ZIP_CM_DEFLATE, 1) == 0);
  }
  zip_stat_t packed;
  require(zip_close(zip) == 0 && zip_source_stat(buffer.get(), &packed) == 0 &&
          zip_source_open(buffer.get()) == 0);
  std::string bytes(packed.size, '\0');
  require(zip_source_read(buffer.get(), bytes.data(), bytes.size()) == std::ssize(bytes));
  return bytes;
}

class CgmesWriter {
 public:
  explicit CgmesWriter(const SolvedCase& solved)
      : solved_(solved), network_(without_transformer_charging(solved.network)) {
    for (const grid::Bus& bus : network_.buses) voltages_pu_.push_back(bus.voltage_pu);
  }

  std::string write() {
    eq_.define("BaseFrequency", uuid_of("frequency"), "Frequency")
        .set("BaseFrequency.frequency", network_.nominal_hz);
    eq_.define("GeographicalRegion", uuid_of("region"), "Grid");
    eq_.define("OperationalLimitType", uuid_of("rating"), "Rating")
        .set("OperationalLimitType.isInfiniteDuration", true);
    add_substations();
    for (grid::BusIndex bus = 0; bus < std::ssize(network_.buses); ++bus) add_bus(bus);
    add_islands();
    for (grid::BranchIndex branch = 0; branch < std::ssize(network_.branches); ++branch) add_branch(branch);
    for (std::size_t unit = 0; unit < network_.generators.size(); ++unit) add_generator(unit);
    return zip_of({{"case_EQ.xml", eq_.text()},
                   {"case_TP.xml", tp_.text()},
                   {"case_SSH.xml", ssh_.text()},
                   {"case_SV.xml", sv_.text()}});
  }

 private:
  // Where the case has no base, any gives the same values per unit.
  [[nodiscard]] double kv_at(grid::BusIndex bus) const {
    return network_.buses[bus].base_kv > 0 ? network_.buses[bus].base_kv : 100;
  }
  [[nodiscard]] double ohms_at(grid::BusIndex bus) const {
    return kv_at(bus) * kv_at(bus) / network_.base_mva;
  }
  [[nodiscard]] std::string id_at(std::string_view kind, grid::BusIndex bus) const {
    return uuid_of(fmt::format("{} {}", kind, network_.buses[bus].number));
  }
  [[nodiscard]] std::string name_at(grid::BusIndex bus) const {
    const grid::Bus& own = network_.buses[bus];
    return own.name.empty() ? std::to_string(own.number) : own.name;
  }
  [[nodiscard]] bool is_live(grid::BusIndex bus) const {
    return network_.buses[bus].type != grid::BusType::isolated;
  }

  std::string base_voltage_at(grid::BusIndex bus) {
    const std::string name = fmt::format("{} kV", kv_at(bus));
    if (defined_.insert(uuid_of(name)).second)
      eq_.define("BaseVoltage", uuid_of(name), name).set("BaseVoltage.nominalVoltage", kv_at(bus));
    return uuid_of(name);
  }

  // The model's own mRID, unless it can't be an XML id or two kinds of equipment share it.
  grid::Label label_for(const grid::Label& own, const std::string& name, std::string_view kind,
                        std::size_t row) {
    const bool fits =
        !own.id.empty() &&
        own.id.find_first_not_of("0123456789abcdefghijklmnopqrstuvwxyz-_.") == std::string::npos &&
        defined_.insert(own.id).second;
    return {fits ? own.id : uuid_of(fmt::format("{} {}", kind, row)), own.name.empty() ? name : own.name};
  }

  // CGMES has both ends of a transformer in one substation.
  void add_substations() {
    grid::DisjointSets sets(network_.buses.size());
    for (const grid::Branch& branch : network_.branches) {
      if (branch.transformer) sets.join(branch.from, branch.to);
    }
    for (grid::BusIndex bus = 0; bus < std::ssize(network_.buses); ++bus) {
      if (substations_.emplace_back(sets.find(bus)) != bus) continue;
      const std::string area = fmt::format("Area {}", network_.buses[bus].area);
      if (defined_.insert(uuid_of(area)).second)
        eq_.define("SubGeographicalRegion", uuid_of(area), area)
            .link("SubGeographicalRegion.Region", uuid_of("region"));
      eq_.define("Substation", id_at("substation", bus), name_at(bus))
          .link("Substation.Region", uuid_of(area));
    }
  }

  void add_bus(grid::BusIndex index) {
    const grid::Bus& bus = network_.buses[index];
    const std::string name = name_at(index), level = id_at("level", index), base = base_voltage_at(index);
    eq_.define("VoltageLevel", level, name)
        .link("VoltageLevel.Substation", id_at("substation", substations_[index]))
        .link("VoltageLevel.BaseVoltage", base);
    eq_.define("ConnectivityNode", id_at("node", index), name)
        .link("ConnectivityNode.ConnectivityNodeContainer", level);
    tp_.define("TopologicalNode", id_at("bus", index), name)
        .set("IdentifiedObject.description", bus.number)
        .link("TopologicalNode.BaseVoltage", base)
        .link("TopologicalNode.ConnectivityNodeContainer", level);
    tp_.about("ConnectivityNode", id_at("node", index))
        .link("ConnectivityNode.TopologicalNode", id_at("bus", index));
    if (!is_live(index)) return;
    sv_.define("SvVoltage", id_at("voltage", index))
        .link("SvVoltage.TopologicalNode", id_at("bus", index))
        .set("SvVoltage.v", std::abs(bus.voltage_pu) * kv_at(index))
        .set("SvVoltage.angle", to_degrees(std::arg(bus.voltage_pu)));
    if (bus.load_pu != 0.0) {
      const std::string id = id_at("load", index);
      eq_.define("EnergyConsumer", id, name).link("Equipment.EquipmentContainer", level);
      set_power(set_service("EnergyConsumer", id, true), "EnergyConsumer", bus.load_pu);
      add_terminal(id, 1, index, true, bus.load_pu);
    }
    if (bus.shunt_pu != 0.0) add_shunt(index);
  }

  void add_shunt(grid::BusIndex index) {
    const grid::Bus& bus = network_.buses[index];
    const std::string id = id_at("shunt", index);
    eq_.define("LinearShuntCompensator", id, name_at(index))
        .link("Equipment.EquipmentContainer", id_at("level", index))
        .set("ShuntCompensator.nomU", kv_at(index))
        .set("ShuntCompensator.maximumSections", 1)
        .set("ShuntCompensator.normalSections", 1)
        .set("LinearShuntCompensator.gPerSection", bus.shunt_pu.real() / ohms_at(index))
        .set("LinearShuntCompensator.bPerSection", bus.shunt_pu.imag() / ohms_at(index));
    set_service("LinearShuntCompensator", id, true)
        .set("ShuntCompensator.sections", 1)
        .set("RegulatingCondEq.controlEnabled", false);
    sv_.define("SvShuntCompensatorSections", uuid_of(id + " sections"))
        .link("SvShuntCompensatorSections.ShuntCompensator", id)
        .set("SvShuntCompensatorSections.sections", 1);
    add_terminal(id, 1, index, true, std::norm(bus.voltage_pu) * std::conj(bus.shunt_pu));
  }

  void add_islands() {
    const std::vector<std::int32_t> islands = grid::find_islands(network_);
    std::map<std::int32_t, CimElement> elements;
    for (grid::BusIndex bus = 0; bus < std::ssize(islands); ++bus) {
      if (network_.buses[bus].type != grid::BusType::reference) continue;
      elements.emplace(islands[bus],
                       sv_.define("TopologicalIsland", id_at("island", bus), name_at(bus))
                           .link("TopologicalIsland.AngleRefTopologicalNode", id_at("bus", bus)));
    }
    for (grid::BusIndex bus = 0; bus < std::ssize(islands); ++bus) {
      if (is_live(bus))
        elements.at(islands[bus]).link("TopologicalIsland.TopologicalNodes", id_at("bus", bus));
    }
  }

  CimElement set_service(const std::string& type, const std::string& id, bool in_service) {
    sv_.define("SvStatus", uuid_of(id + " status"))
        .link("SvStatus.ConductingEquipment", id)
        .set("SvStatus.inService", in_service);
    return ssh_.about(type, id).set("Equipment.inService", in_service);
  }

  CimElement set_power(CimElement element, const std::string& holder, Complex taken_pu) const {
    return element.set(holder + ".p", taken_pu.real() * network_.base_mva)
        .set(holder + ".q", taken_pu.imag() * network_.base_mva);
  }

  std::string add_terminal(const std::string& equipment, int number, grid::BusIndex bus, bool is_connected,
                           Complex taken_pu) {
    std::string id = uuid_of(fmt::format("{} terminal {}", equipment, number));
    eq_.define("Terminal", id, fmt::format("T{}", number))
        .set("ACDCTerminal.sequenceNumber", number)
        .link("Terminal.ConductingEquipment", equipment)
        .link("Terminal.ConnectivityNode", id_at("node", bus));
    tp_.about("Terminal", id).link("Terminal.TopologicalNode", id_at("bus", bus));
    ssh_.about("Terminal", id).set("ACDCTerminal.connected", is_connected);
    set_power(sv_.define("SvPowerFlow", uuid_of(id + " flow")).link("SvPowerFlow.Terminal", id),
              "SvPowerFlow", taken_pu);
    return id;
  }

  void add_branch(grid::BranchIndex index) {
    const grid::Branch& branch = network_.branches[index];
    const auto [id, name] = label_for(solved_.branch_labels[index],
                                      fmt::format("{}-{}/{}", network_.buses[branch.from].number,
                                                  network_.buses[branch.to].number, branch.circuit),
                                      "branch", index);
    std::vector<std::string> terminals;
    for (const grid::End end : {grid::End::from, grid::End::to}) {
      const grid::BusIndex bus = bus_at(branch, end);
      terminals.push_back(
          add_terminal(id, static_cast<int>(end) + 1, bus, branch.in_service,
                       voltages_pu_[bus] * std::conj(grid::current_into(branch, end, voltages_pu_))));
    }
    if (branch.rating_mva > 0) add_rating(terminals[0], branch.rating_mva);
    set_service("Equipment", id, branch.in_service);
    if (branch.transformer) return add_transformer(branch, {id, name}, terminals);
    const double ohms = ohms_at(branch.from);
    eq_.define("ACLineSegment", id, name)
        .link("ConductingEquipment.BaseVoltage", base_voltage_at(branch.from))
        .set("ACLineSegment.r", branch.impedance_pu.real() * ohms)
        .set("ACLineSegment.x", branch.impedance_pu.imag() * ohms)
        .set("ACLineSegment.bch", branch.charging_pu / ohms)
        .set("ACLineSegment.gch", 0);
  }

  void add_rating(const std::string& terminal, double mva) {
    const std::string set = uuid_of(terminal + " limits"), limit = uuid_of(terminal + " limit");
    eq_.define("OperationalLimitSet", set, "Ratings").link("OperationalLimitSet.Terminal", terminal);
    eq_.define("ApparentPowerLimit", limit, "Rating")
        .link("OperationalLimit.OperationalLimitSet", set)
        .link("OperationalLimit.OperationalLimitType", uuid_of("rating"))
        .set("ApparentPowerLimit.normalValue", mva);
    ssh_.about("ApparentPowerLimit", limit).set("ApparentPowerLimit.value", mva);
  }

  // An estimated tap lies between steps. So its ratio is in the first winding's rated voltage.
  void add_transformer(const grid::Branch& branch, const grid::Label& label,
                       std::span<const std::string> terminals) {
    eq_.define("PowerTransformer", label.id, label.name)
        .link("Equipment.EquipmentContainer", id_at("substation", substations_[branch.from]));
    for (const int side : {0, 1}) {
      const grid::BusIndex bus = side == 0 ? branch.from : branch.to;
      const double rated_kv = kv_at(bus) * (side == 0 ? branch.tap : 1);
      const Complex ohms = side == 0 ? branch.impedance_pu * rated_kv * rated_kv / network_.base_mva : 0;
      const std::string end = uuid_of(terminals[side] + " winding");
      eq_.define("PowerTransformerEnd", end, label.name)
          .link("PowerTransformerEnd.PowerTransformer", label.id)
          .link("TransformerEnd.Terminal", terminals[side])
          .link("TransformerEnd.BaseVoltage", base_voltage_at(bus))
          .set("TransformerEnd.endNumber", side + 1)
          .set("PowerTransformerEnd.ratedU", rated_kv)
          .set("PowerTransformerEnd.r", ohms.real())
          .set("PowerTransformerEnd.x", ohms.imag())
          .set("PowerTransformerEnd.g", 0)
          .set("PowerTransformerEnd.b", 0);
      if (side == 0 && branch.shift_rad != 0) add_shift(end, label.name, rated_kv, branch.shift_rad);
    }
  }

  void add_shift(const std::string& end, const std::string& name, double rated_kv, double shift_rad) {
    const std::string id = uuid_of(end + " shifter"), table = uuid_of(end + " table");
    eq_.define("PhaseTapChangerTable", table, name);
    for (const int step : {0, 1}) {
      eq_.define("PhaseTapChangerTablePoint", uuid_of(table + std::to_string(step)))
          .link("PhaseTapChangerTablePoint.PhaseTapChangerTable", table)
          .set("TapChangerTablePoint.step", step)
          .set("TapChangerTablePoint.ratio", 1)
          .set("PhaseTapChangerTablePoint.angle", step * to_degrees(shift_rad));
    }
    eq_.define("PhaseTapChangerTabular", id, name)
        .link("PhaseTapChanger.TransformerEnd", end)
        .link("PhaseTapChangerTabular.PhaseTapChangerTable", table)
        .set("TapChanger.lowStep", 0)
        .set("TapChanger.highStep", 1)
        .set("TapChanger.neutralStep", 0)
        .set("TapChanger.normalStep", 1)
        .set("TapChanger.neutralU", rated_kv)
        .set("TapChanger.ltcFlag", false);
    ssh_.about("PhaseTapChangerTabular", id)
        .set("TapChanger.step", 1)
        .set("TapChanger.controlEnabled", false);
    sv_.define("SvTapStep", uuid_of(id + " step"))
        .link("SvTapStep.TapChanger", id)
        .set("SvTapStep.position", 1);
  }

  void add_generator(std::size_t row) {
    const grid::Generator& unit = network_.generators[row];
    const grid::BusType type = network_.buses[unit.bus].type;
    const auto [id, name] = label_for(solved_.generator_labels[row], name_at(unit.bus), "generator", row);
    const std::string plant = uuid_of(id + " unit"), control = uuid_of(id + " control");
    const std::string terminal = add_terminal(id, 1, unit.bus, unit.in_service, -unit.power_pu);
    const bool regulates = unit.in_service && type != grid::BusType::load;
    const bool is_reference =
        regulates && type == grid::BusType::reference && defined_.insert(id_at("slack", unit.bus)).second;
    eq_.define("GeneratingUnit", plant, name)
        .link("Equipment.EquipmentContainer", id_at("substation", substations_[unit.bus]))
        .set("GeneratingUnit.minOperatingP", 0)
        .set("GeneratingUnit.maxOperatingP", unit.power_max_pu * network_.base_mva);
    ssh_.about("GeneratingUnit", plant)
        .set("Equipment.inService", unit.in_service)
        .set("GeneratingUnit.normalPF", 0);
    eq_.define("RegulatingControl", control, name)
        .link("RegulatingControl.Terminal", terminal)
        .refer("RegulatingControl.mode", fmt::format("{}RegulatingControlModeKind.voltage", cim_address));
    ssh_.about("RegulatingControl", control)
        .set("RegulatingControl.discrete", false)
        .set("RegulatingControl.enabled", regulates)
        .set("RegulatingControl.targetValue", unit.voltage_setpoint_pu * kv_at(unit.bus))
        .refer("RegulatingControl.targetValueUnitMultiplier", fmt::format("{}UnitMultiplier.k", cim_address));
    eq_.define("SynchronousMachine", id, name)
        .link("Equipment.EquipmentContainer", id_at("level", unit.bus))
        .link("RotatingMachine.GeneratingUnit", plant)
        .link("RegulatingCondEq.RegulatingControl", control)
        .refer("SynchronousMachine.type", fmt::format("{}SynchronousMachineKind.generator", cim_address))
        .set("SynchronousMachine.minQ", -9999)
        .set("SynchronousMachine.maxQ", 9999);
    set_power(set_service("SynchronousMachine", id, unit.in_service), "RotatingMachine", -unit.power_pu)
        .set("RegulatingCondEq.controlEnabled", regulates)
        .set("SynchronousMachine.referencePriority", int{is_reference})
        .refer("SynchronousMachine.operatingMode",
               fmt::format("{}SynchronousMachineOperatingMode.generator", cim_address));
  }

  const SolvedCase& solved_;
  grid::Network network_;
  std::vector<Complex> voltages_pu_;
  std::vector<grid::BusIndex> substations_;  // By bus: the first of its substation.
  std::set<std::string> defined_;
  CimFile eq_{"CoreEquipment", solved_.time, {}};
  CimFile ssh_{"SteadyStateHypothesis", solved_.time, {&eq_}};
  CimFile tp_{"Topology", solved_.time, {&eq_, &ssh_}};
  CimFile sv_{"StateVariables", solved_.time, {&tp_}};
};

}  // namespace

std::string format_cgmes(const SolvedCase& solved) { return CgmesWriter(solved).write(); }

}  // namespace meridian::cases
