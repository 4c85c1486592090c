#pragma once

#include <unordered_map>

#include "grid/equipment/equipment.hpp"

namespace meridian::grid {

enum class EquipmentKind : std::uint8_t { node, switching_device, branch, generator, load, shunt, tap };

struct EquipmentRef {
  EquipmentKind kind{};
  std::int32_t index = 0;  // In Equipment's list of that kind.
};

// Where it is connected. For a switch, branch or tap changer, that is at its first end.
NodeIndex node_of(const Equipment& equipment, EquipmentRef ref);

// An mRID as it is kept and compared: in lower case, and without the "#", "_" or "urn:uuid:" that RDF adds.
std::string plain_id(std::string_view text);

// A bus's or station's name as it is compared: in lower case, and with one blank where a case pads it with
// many.
std::string plain_name(std::string_view text);

// Of the numbers that NodeNumbers makes. No case's own are so large.
constexpr std::int32_t made_up_number_least = 100'000'000;

// Finds equipment by mRID, or else by name, or by SUBSTATION/NAME, in either letter case. It keeps no
// reference to the network. Building one takes a pass over every label, so keep it for as long as the model.
class Directory {
 public:
  explicit Directory(const Network& network);

  // Throws Error unless exactly one piece of equipment of these kinds goes by `text`.
  [[nodiscard]] EquipmentRef find(std::string_view text, std::initializer_list<EquipmentKind> kinds) const;
  [[nodiscard]] std::vector<EquipmentRef> find_all(std::string_view text,
                                                   std::initializer_list<EquipmentKind> kinds) const;

  // The nodes that go by `text`, or else the buses, since bus i's anchor is node i. This needs no equipment.
  // A name may be followed by its voltage, as in "Ashbank 345 kV" or "Ashbank (345 kV)".
  [[nodiscard]] std::vector<NodeIndex> find_nodes(std::string_view text) const;

 private:
  [[nodiscard]] std::vector<NodeIndex> nodes_named(std::string_view text) const;

  std::unordered_multimap<std::string, BusIndex> buses_;
  std::vector<double> nodes_kv_;
  std::unordered_multimap<std::string, EquipmentRef> by_id_, by_name_;
};

}  // namespace meridian::grid
