#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "grid/model.hpp"
#include "solver/flags.hpp"
#include "solver/memory.hpp"

namespace meridian::solver {

using grid::BranchIndex;
using grid::BusIndex;

// A channel's row is its ChannelIndex. The zero injections follow, in the order of their buses, and then the
// weak rows.
using RowIndex = std::int32_t;

// An unknown voltage. A bus's node is its BusIndex, and the inner nodes follow.
using NodeIndex = std::int32_t;

// A transformer whose tap may have moved has an unknown of its own. That stands for its `from` bus in all of
// its currents, and a weak row says that the two differ by 0, with this variance.
struct InnerNode {
  BranchIndex branch = 0;
  double variance = 0;
};

// One summand of a row: coefficient · V[node], for as long as `branch` is closed.
struct Term {
  Complex coefficient;
  BusIndex bus = 0;
  BranchIndex branch = -1;  // -1 if it depends on none: a voltage, or a bus's shunt.
  NodeIndex node = bus;     // Or the inner node that stands for it.

  [[nodiscard]] bool applies(FlagsView branch_open) const { return branch < 0 || branch_open[branch] == 0; }
};

// A model's measurement equations, each linear in the nodes' voltages. Every branch has its terms, in
// service or not. A voltage has one term. A current has two: its own bus, then the far one. A zero injection
// has its bus's shunt, then such a pair for each branch. Immutable, so threads may share it.
class Rows {
 public:
  explicit Rows(const grid::Model& model, std::vector<InnerNode> inner_nodes = {});

  // The rows that may be absent: channels and zero injections.
  [[nodiscard]] RowIndex size() const { return size_; }
  [[nodiscard]] RowIndex size_with_weak_rows() const { return static_cast<RowIndex>(first_term_.size()) - 1; }
  [[nodiscard]] RowIndex channel_count() const { return channel_count_; }
  [[nodiscard]] BusIndex bus_count() const { return static_cast<BusIndex>(zero_injection_rows_.size()); }
  [[nodiscard]] BranchIndex branch_count() const { return static_cast<BranchIndex>(out_of_service_.size()); }
  [[nodiscard]] NodeIndex node_count() const {
    return bus_count() + static_cast<NodeIndex>(inner_nodes_.size());
  }

  [[nodiscard]] std::span<const InnerNode> inner_nodes() const { return inner_nodes_; }
  // The node itself, or the bus that it stands for.
  [[nodiscard]] BusIndex bus_at(NodeIndex node) const {
    return node < bus_count() ? node : ends_[inner_nodes_[node - bus_count()].branch].first;
  }
  // Its inner node, or else its `from` bus.
  [[nodiscard]] NodeIndex from_node(BranchIndex branch) const { return from_nodes_[branch]; }
  // It reads the inner node less the `from` bus. -1 if the branch has none.
  [[nodiscard]] RowIndex weak_row(BranchIndex branch) const {
    return from_nodes_[branch] < bus_count() ? -1 : size_ + from_nodes_[branch] - bus_count();
  }

  [[nodiscard]] std::span<const Term> terms(RowIndex row) const {
    return {terms_.data() + first_term_[row], terms_.data() + first_term_[row + 1]};
  }
  // The same coefficients modulo the prime of modular.hpp, computed from the branch parameters without
  // rounding.
  [[nodiscard]] std::span<const std::uint64_t> exact_coefficients(RowIndex row) const {
    return {exact_.data() + first_term_[row], exact_.data() + first_term_[row + 1]};
  }

  // Where a channel measures, or the bus of a zero injection.
  [[nodiscard]] BusIndex bus_of(RowIndex row) const { return buses_[row]; }
  // -1 if the bus has none.
  [[nodiscard]] RowIndex zero_injection_row(BusIndex bus) const { return zero_injection_rows_[bus]; }
  // Its `from` and `to`.
  [[nodiscard]] std::pair<BusIndex, BusIndex> ends_of(BranchIndex branch) const { return ends_[branch]; }
  // By branch: the `branch_open` of the model as it stands.
  [[nodiscard]] const Flags& out_of_service() const { return out_of_service_; }

  // What the row would read at these voltages, by node.
  [[nodiscard]] Complex evaluate_at_nodes(RowIndex row, std::span<const Complex> voltages_pu,
                                          FlagsView branch_open) const;
  // The same by bus, with every tap as the model has it.
  [[nodiscard]] Complex evaluate(RowIndex row, std::span<const Complex> voltages_pu,
                                 FlagsView branch_open) const;

 private:
  RowIndex channel_count_ = 0;
  RowIndex size_ = 0;
  std::vector<InnerNode> inner_nodes_;
  Stream<NodeIndex> from_nodes_;
  Stream<std::int32_t> first_term_;
  Stream<Term> terms_;
  Stream<BusIndex> buses_;  // By row: its first term's.
  std::vector<std::uint64_t> exact_;
  Stream<RowIndex> zero_injection_rows_;
  Stream<std::pair<BusIndex, BusIndex>> ends_;
  Flags out_of_service_;
};

using RowsPtr = std::shared_ptr<const Rows>;

}  // namespace meridian::solver
