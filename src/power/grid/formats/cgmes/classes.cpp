#include "grid/formats/cgmes/classes.hpp"

#include <map>

namespace meridian::grid::cgmes {
namespace {

std::map<std::string_view, CimClass> list_classes() {
  using enum Role;
  std::map<std::string_view, CimClass> classes;
  const auto add = [&](CimClass kind, std::initializer_list<std::string_view> types) {
    for (const std::string_view type : types) classes.emplace(type, kind);
  };
  add({abstract}, {"",
                   "Description",
                   "IdentifiedObject",
                   "PowerSystemResource",
                   "Equipment",
                   "ConductingEquipment",
                   "Conductor",
                   "Connector",
                   "EnergyConnection",
                   "EquivalentEquipment",
                   "ACDCTerminal",
                   "ACDCConverter",
                   "RegulatingCondEq",
                   "RotatingMachine",
                   "ShuntCompensator",
                   "TransformerEnd",
                   "TapChanger",
                   "PhaseTapChanger",
                   "PhaseTapChangerNonLinear",
                   "OperationalLimit"});
  add({part}, {"Terminal",
               "PowerTransformerEnd",
               "RatioTapChanger",
               "PhaseTapChangerLinear",
               "PhaseTapChangerSymmetrical",
               "PhaseTapChangerAsymmetrical",
               "PhaseTapChangerTabular",
               "RatioTapChangerTablePoint",
               "PhaseTapChangerTablePoint",
               "NonlinearShuntCompensatorPoint",
               "OperationalLimitSet",
               "CurrentLimit",
               "ApparentPowerLimit",
               "BaseFrequency",
               "SubGeographicalRegion",
               "Location",
               "PositionPoint",
               "BoundaryPoint",
               "SvVoltage",
               "SvPowerFlow",
               "SvInjection",
               "SvTapStep",
               "SvShuntCompensatorSections"});
  add({earthing}, {"Ground", "GroundDisconnector", "GroundingImpedance", "PetersenCoil"});
  add({joint}, {"BusbarSection", "Junction"});
  add({switching, "", SwitchKind::breaker}, {"Breaker", "DisconnectingCircuitBreaker", "Recloser"});
  add({switching, "", SwitchKind::disconnector}, {"Disconnector"});
  add({switching, "", SwitchKind::load_break}, {"LoadBreakSwitch"});
  add({switching}, {"Fuse", "Jumper", "Sectionaliser"});
  add({.role = switching, .is_general = true}, {"Switch", "ProtectedSwitch"});
  add({conductor}, {"ACLineSegment", "SeriesCompensator", "EquivalentBranch"});
  add({transformer}, {"PowerTransformer"});
  add({shunt}, {"LinearShuntCompensator", "NonlinearShuntCompensator", "EquivalentShunt"});
  add({.role = load, .is_general = true}, {"EnergyConsumer"});
  add({load, "EnergyConsumer"}, {"ConformLoad", "NonConformLoad", "StationSupply"});
  add({load, "RotatingMachine"}, {"AsynchronousMachine"});
  add({generator, "RotatingMachine"}, {"SynchronousMachine"});
  add({generator},
      {"ExternalNetworkInjection", "EquivalentInjection", "PowerElectronicsConnection", "EnergySource"});
  add({converter, "ACDCConverter"}, {"VsConverter", "CsConverter"});
  add({compensator}, {"StaticVarCompensator"});
  return classes;
}

const std::map<std::string_view, CimClass> known_classes = list_classes();

}  // namespace

CimClass class_named(std::string_view type) {
  const auto found = known_classes.find(type);
  CimClass kind = found == known_classes.end() ? CimClass{} : found->second;
  if (kind.holder.empty()) kind.holder = type;
  return kind;
}

std::vector<std::string_view> classes_with_current() {
  std::vector<std::string_view> types;
  for (const auto& [type, kind] : known_classes) {
    if (kind.role > Role::joint) types.push_back(type);
  }
  return types;
}

}  // namespace meridian::grid::cgmes
