#pragma once

#include <fmt/format.h>

#include <map>

#include "grid/equipment/directory.hpp"
#include "grid/formats/cgmes/reader.hpp"

namespace meridian::testing {

// Writes CIM XML. An object's name is its mRID in capitals.
struct Cim {
  using Properties = std::map<std::string, std::string>;  // A value that starts with # is a link.

  void add(const std::string& type, const std::string& id, Properties properties) {
    std::string name = id;
    std::ranges::transform(name, name.begin(), [](unsigned char c) { return std::toupper(c); });
    properties.emplace("IdentifiedObject.name", name);
    eq.push_back(element(type, "ID=\"_" + id, properties));
  }
  void set(const std::string& type, const std::string& id, const Properties& properties) {
    ssh.push_back(element(type, "about=\"#_" + id, properties));
  }
  void connect(const std::string& type, const std::string& id, const std::vector<std::string>& nodes,
               const Properties& properties = {}) {
    add(type, id, properties);
    for (int number = 1; const std::string& node : nodes) {
      add("Terminal", fmt::format("{}.{}", id, number),
          {{"Terminal.ConductingEquipment", '#' + id},
           {"Terminal." + node_type, '#' + node},
           {"ACDCTerminal.sequenceNumber", std::to_string(number)}});
      ++number;
    }
  }
  void yard(const std::string& substation, int kv, const std::vector<std::string>& nodes) {
    const std::string level = fmt::format("{}{}", substation, kv);
    add("Substation", substation, {});
    add("BaseVoltage", level + "kv", {{"BaseVoltage.nominalVoltage", std::to_string(kv)}});
    add("VoltageLevel", level,
        {{"VoltageLevel.Substation", '#' + substation}, {"VoltageLevel.BaseVoltage", '#' + level + "kv"}});
    for (const std::string& node : nodes)
      add(node_type, node, {{node_type + ".ConnectivityNodeContainer", '#' + level}});
  }
  void line(const std::string& id, const std::string& from, const std::string& to) {
    connect("ACLineSegment", id, {from, to},
            {{"ACLineSegment.r", "1.6"}, {"ACLineSegment.x", "16"}, {"ACLineSegment.bch", "1e-4"}});
  }
  void winding(const std::string& unit, int number, double rated_kv, double ohms) {
    add("PowerTransformerEnd", fmt::format("{}.end{}", unit, number),
        {{"PowerTransformerEnd.PowerTransformer", '#' + unit},
         {"TransformerEnd.Terminal", fmt::format("#{}.{}", unit, number)},
         {"TransformerEnd.endNumber", std::to_string(number)},
         {"PowerTransformerEnd.ratedU", fmt::to_string(rated_kv)},
         {"PowerTransformerEnd.x", fmt::to_string(ohms)}});
  }
  // Of steps -2 to 2, at step 1.
  void changer(const std::string& type, const std::string& end, Properties properties) {
    properties.insert(
        {{type == "RatioTapChanger" ? "RatioTapChanger.TransformerEnd" : "PhaseTapChanger.TransformerEnd",
          '#' + end},
         {"TapChanger.lowStep", "-2"},
         {"TapChanger.highStep", "2"},
         {"TapChanger.neutralStep", "0"},
         {"TapChanger.step", "1"}});
    add(type, type, properties);
  }

  [[nodiscard]] std::vector<grid::cgmes::File> files() const {
    const auto document = [](const std::vector<std::string>& elements) {
      return fmt::format(
          "<?xml version=\"1.0\"?>\n<rdf:RDF xmlns:cim=\"http://iec.ch/TC57/CIM100#\">\n{}\n</rdf:RDF>\n",
          fmt::join(elements, "\n"));
    };
    return {{"EQ.xml", document(eq)}, {"SSH.xml", document(ssh)}};
  }
  [[nodiscard]] grid::ImportedCase read() const { return grid::cgmes::read_model(files(), "model"); }

  std::string node_type = "ConnectivityNode";
  std::vector<std::string> eq, ssh;

 private:
  static std::string element(const std::string& type, const std::string& identity,
                             const Properties& properties) {
    std::string text = fmt::format("<cim:{} rdf:{}\">", type, identity);
    for (const auto& [name, value] : properties) {
      text += value.starts_with('#') ? fmt::format("<cim:{} rdf:resource=\"#_{}\"/>", name, value.substr(1))
                                     : fmt::format("<cim:{0}>{1}</cim:{0}>", name, value);
    }
    return text + "</cim:" + type + '>';
  }
};

// North has two bars and a coupler, a generator, and a line from each bar. South has a transformer and a
// load.
inline Cim two_substations(std::string node_type = "ConnectivityNode") {
  Cim cim{std::move(node_type)};
  cim.yard("north", 400, {"na", "nb", "n1", "n2"});
  cim.yard("south", 400, {"sa", "s2"});
  cim.yard("south", 100, {"low"});
  cim.connect("BusbarSection", "bar-a", {"na"});
  cim.connect("BusbarSection", "bar-b", {"nb"});
  cim.connect("BusbarSection", "bar-s", {"sa"});
  cim.connect("Breaker", "coupler", {"na", "nb"});
  cim.connect("Breaker", "q1", {"na", "n1"});
  cim.connect("Breaker", "q2", {"nb", "n2"});
  cim.connect("Disconnector", "q3", {"sa", "s2"});
  cim.line("line1", "n1", "sa");
  cim.line("line2", "n2", "s2");
  cim.connect("PowerTransformer", "t", {"sa", "low"});
  cim.winding("t", 1, 400, 160);
  cim.winding("t", 2, 110, 0);
  cim.connect("SynchronousMachine", "g", {"na"},
              {{"RotatingMachine.p", "-50"}, {"RegulatingCondEq.controlEnabled", "true"}});
  cim.connect("ConformLoad", "town", {"low"}, {{"EnergyConsumer.p", "50"}, {"EnergyConsumer.q", "10"}});
  cim.set("Terminal", "g.1", {{"ACDCTerminal.connected", "true"}});
  return cim;
}

inline std::int32_t index_of(const grid::Network& network, std::string_view name,
                             grid::EquipmentKind kind = grid::EquipmentKind::branch) {
  return grid::Directory(network).find(name, {kind}).index;
}

}  // namespace meridian::testing
