#include "estimation/status/neighbourhood.hpp"

namespace meridian::estimation {
namespace {

constexpr std::size_t first_nodes_min = 12;
constexpr std::size_t neighbourhood_nodes_max = 500;

}  // namespace

Neighbourhood::Neighbourhood(const Layout& layout)
    : layout_(layout),
      place_of_(layout.rows->node_count(), -1),
      has_row_(layout.rows->size_with_weak_rows()) {}

void Neighbourhood::add_node(NodeIndex node) {
  if (place_of_[node] >= 0) return;
  place_of_[node] = static_cast<int>(nodes_.size());
  nodes_.push_back(node);
}

void Neighbourhood::add_row(RowIndex row) {
  if (row < 0 || std::exchange(has_row_[row], 1) != 0) return;
  rows_.push_back(row);
  for (const solver::Term& term : layout_.rows->terms(row)) add_node(term.node);
}

bool Neighbourhood::take_rows_up_to(std::size_t nodes) {
  for (; taken_ < std::min(nodes, nodes_.size()) && nodes_.size() <= neighbourhood_nodes_max; ++taken_) {
    const NodeIndex node = nodes_[taken_];
    if (node >= layout_.bus_count) {
      add_row(layout_.rows->weak_row(layout_.rows->inner_nodes()[node - layout_.bus_count].branch));
      add_node(layout_.rows->bus_at(node));
      continue;
    }
    for (const ChannelIndex channel : layout_.channels_touching[node]) add_row(channel);
    add_row(layout_.rows->zero_injection_row(node));
    for (const BusIndex neighbour : layout_.neighbours_of[node])
      add_row(layout_.rows->zero_injection_row(neighbour));
  }
  return nodes_.size() <= neighbourhood_nodes_max;
}

bool Neighbourhood::begin(std::span<const StationIndex> stations) {
  for (const NodeIndex node : nodes_) place_of_[node] = -1;
  for (const RowIndex row : rows_) has_row_[row] = 0;
  nodes_.clear();
  rows_.clear();
  taken_ = 0;
  for (const StationIndex station : stations) {
    for (auto [channel, last] = layout_.channels_of(station); channel < last; ++channel) add_row(channel);
  }
  own_rows_ = rows_.size();
  if (nodes_.size() > neighbourhood_nodes_max) return false;
  // A large group has no room for all of those, but its factor is tested so well that a part nearly always
  // does.
  take_rows_up_to(nodes_.size() + first_nodes_min);
  return true;
}

bool Neighbourhood::grow() { return taken_ < nodes_.size() && take_rows_up_to(2 * taken_); }

// Each fault's size is one more unknown, and so is a factor on the residuals. Once the nodes are eliminated,
// the entries among those are what FaultSize needs.
std::vector<FaultSize> Neighbourhood::measure(const std::vector<const Fault*>& faults,
                                              std::span<const Reading> readings,
                                              solver::FlagsView branch_open) {
  const int kept = 1 + static_cast<int>(faults.size());
  equations_.clear(kept + static_cast<int>(nodes_.size()));
  std::vector<solver::SmallEquations::Entry> entries;
  for (std::size_t at = 0; at < rows_.size(); ++at) {
    const RowIndex row = rows_[at];
    const Reading& reading = readings[at];
    if (reading.variance == solver::absent) continue;
    entries.clear();
    if (reading.residual_pu != Complex{}) entries.push_back({0, reading.residual_pu});
    for (int unknown = 1; unknown < kept && at < own_rows_; ++unknown) {
      const Fault& fault = *faults[unknown - 1];
      if (fault.channel == row) entries.push_back({unknown, 1});
      if (!fault.stations.empty()) entries.push_back({unknown, reading.fitted_pu});
    }
    for (const solver::Term& term : layout_.rows->terms(row)) {
      if (!term.applies(branch_open)) continue;
      const int unknown = kept + place_of_[term.node];
      const auto same = std::ranges::find(entries, unknown, &solver::SmallEquations::Entry::unknown);
      (same != entries.end() ? *same : entries.emplace_back(unknown)).coefficient += term.coefficient;
    }
    const double variance_min =
        layout_.is_channel(row) || row >= layout_.rows->size() ? 0 : solver::zero_injection_variance_min;
    equations_.add_row(entries, 1 / std::max(reading.variance, variance_min));
  }
  std::vector<double> whole_weights(kept);
  for (int unknown = 1; unknown < kept; ++unknown)
    whole_weights[unknown] = equations_.at(unknown, unknown).real();
  equations_.eliminate_down_to(kept);
  std::vector<FaultSize> sizes;
  for (int unknown = 1; unknown < kept; ++unknown) {
    sizes.push_back(FaultSize::of(whole_weights[unknown], equations_.at(unknown, unknown).real(),
                                  equations_.at(unknown, 0)));
  }
  return sizes;
}

}  // namespace meridian::estimation
