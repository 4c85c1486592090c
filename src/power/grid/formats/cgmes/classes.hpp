#pragma once

// The CIM classes that the reader knows. Equipment of any other may carry any current.

#include "grid/equipment/equipment.hpp"

namespace meridian::grid::cgmes {

enum class Role : std::uint8_t {
  abstract,  // Other profiles than EQ may call an object by a class that its own derives from.
  unknown,
  part,      // No equipment, but read by its class.
  earthing,  // It carries no current of the positive sequence.
  joint,     // Part of a node.
  switching,
  conductor,
  transformer,
  shunt,
  load,
  generator,
  converter,
  compensator,
};

struct CimClass {
  Role role = Role::unknown;
  std::string_view holder;  // The class that has its p and q, if that isn't its own.
  SwitchKind switch_kind = SwitchKind::other;
  bool is_general = false;  // Other known classes derive from it.

  // Where files give one object several classes, it has the one for which this is greatest.
  [[nodiscard]] int exactness() const {
    return role <= Role::part ? static_cast<int>(role) : is_general ? 3 : 4;
  }
};

CimClass class_named(std::string_view type);

// The known ones whose objects may carry current.
std::vector<std::string_view> classes_with_current();

}  // namespace meridian::grid::cgmes
