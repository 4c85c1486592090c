#pragma once

// How the rows of users' tables name buses, nodes and branch ends.

#include <functional>

#include "grid/equipment/directory.hpp"
#include "grid/equipment/feeders.hpp"
#include "grid/topology.hpp"
#include "tables/csv_reader.hpp"

namespace meridian::grid {

// Finds what the current row of a table names. Both must outlive it. Its calls throw Error, naming the line.
class BusNames {
 public:
  BusNames(const tables::CsvReader& table, const Network& network);

  // By a bus's number or name, or by the number, mRID or name of a node. Bus i's anchor is node i.
  [[nodiscard]] NodeIndex node_in(tables::Column column) const;
  [[nodiscard]] bool has(tables::Column column) const { return !nodes_in(column).empty(); }
  [[nodiscard]] BusIndex bus_in(tables::Column column) const { return bus_of(node_in(column)); }
  [[nodiscard]] BusIndex bus_of(NodeIndex node) const {
    return network_.equipment ? network_.equipment->nodes[node].bus : node;
  }

  // `model export` carries what an earlier model knew in rows that yield to the case beside them. A model
  // doesn't tell the operator's word from its case's, and the latter must not outlast that case.
  [[nodiscard]] bool is_carried() const { return table_.has(carried_) && table_.yes_no(carried_); }
  // Whether the row is carried, and `find` throws since the case lacks what it names. Both of these warn.
  [[nodiscard]] bool is_outdated(const std::function<std::int32_t()>& find) const;
  void yield_to_case(std::string_view what_it_has) const;

 protected:
  [[nodiscard]] std::vector<NodeIndex> nodes_in(tables::Column column) const;
  [[nodiscard]] const Directory& directory() const;

  const tables::CsvReader& table_;
  const Network& network_;
  Topology topology_;

 private:
  tables::Column carried_ = table_.column("carried");
  // Most tables need none of these, so each is made when it is first used.
  mutable std::optional<Directory> directory_;
  mutable std::unordered_map<std::int64_t, NodeIndex> nodes_by_number_;
};

// The columns bus, to_bus, circuit, branch, equipment and end.
class PlaceColumns : public BusNames {
 public:
  using BusNames::BusNames;

  [[nodiscard]] NodeIndex node() const;  // That of `bus`, or that which the equipment is at.
  [[nodiscard]] BusIndex bus() const { return bus_of(node()); }
  [[nodiscard]] BranchEnd branch_end() const;
  [[nodiscard]] BranchEnd switched_end() const;  // The same, or the end that the named switch alone connects.
  // If the row names a load, generator or shunt that has no feeder in the network yet.
  [[nodiscard]] std::optional<Feeder> feeder() const;
  [[nodiscard]] bool names_an_end() const { return table_.has(bus_) || table_.has(end_); }
  [[nodiscard]] BranchEnd named_branch_end() const;  // As branch_end(), but the first end if none is named.

 private:
  [[nodiscard]] bool names_equipment() const { return network_.equipment && table_.has(equipment_); }
  [[nodiscard]] std::vector<BranchEnd> named_ends() const;
  [[nodiscard]] std::optional<EquipmentRef> named(std::initializer_list<EquipmentKind> kinds) const;
  [[nodiscard]] NodeIndex node_at(const BranchEnd& end) const;
  void keep_nearest(auto& candidates, const auto& node_of) const;
  [[nodiscard]] BusIndex to_bus() const;
  [[nodiscard]] BranchEnd end_by_far_bus() const;
  [[nodiscard]] BranchEnd end_by_row() const;
  [[nodiscard]] std::optional<BranchEnd> end_of_plain_feeder() const;

  [[nodiscard]] std::optional<BranchEnd> only_end_behind(NodeIndex node, SwitchIndex breaker) const;

  mutable std::unordered_multimap<NodeIndex, SwitchIndex> switches_at_;
  mutable std::vector<int> terminals_at_;  // By node.
  tables::Column bus_ = table_.column("bus");
  tables::Column to_bus_ = table_.column("to_bus");
  tables::Column circuit_ = table_.column("circuit");
  tables::Column branch_ = table_.column("branch");
  tables::Column equipment_ = table_.column("equipment");
  tables::Column end_ = table_.column("end");
};

}  // namespace meridian::grid
