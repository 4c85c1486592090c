#include "solver/rows.hpp"

#include <array>

#include "solver/modular.hpp"

namespace meridian::solver {
namespace {

using modular::Residue;

// The current into one end of a branch, in terms of the voltages at that end and at the other.
struct EndCurrent {
  std::array<Term, 2> terms;
  std::array<Residue, 2> exact;
};

// Follows grid::admittance_of. Rounded admittances would not do: the two ends of a transformer without
// charging say the same thing, but only before rounding.
std::array<EndCurrent, 2> end_currents(const grid::Branch& branch, BranchIndex index, NodeIndex from_node) {
  using namespace modular;
  const Complex ratio = std::polar(branch.tap, branch.shift_rad);
  const Residue series = invert(image_of(branch.impedance_pu));
  const Residue own = add(series, image_of(Complex{0, branch.charging_pu / 2}));
  const Residue over_ratio = ratio == 1.0 ? 1 : invert(image_of(ratio));
  const Residue over_conjugate = ratio.imag() == 0 ? over_ratio : invert(image_of(std::conj(ratio)));
  const Residue ff = add(multiply(own, multiply(over_ratio, over_conjugate)), image_of(branch.from_shunt_pu));
  const Residue ft = negate(multiply(series, over_conjugate));
  const Residue tf = negate(multiply(series, over_ratio));
  const Residue tt = add(own, image_of(branch.to_shunt_pu));

  const grid::BranchAdmittance y = grid::admittance_of(branch);
  return {EndCurrent{{Term{y.ff, branch.from, index, from_node}, Term{y.ft, branch.to, index}}, {ff, ft}},
          EndCurrent{{Term{y.tt, branch.to, index}, Term{y.tf, branch.from, index, from_node}}, {tt, tf}}};
}

Complex sum_of(std::span<const Term> terms, NodeIndex Term::* index, std::span<const Complex> voltages_pu,
               FlagsView branch_open) {
  Complex sum;
  for (const Term& term : terms) {
    if (term.applies(branch_open)) sum += term.coefficient * voltages_pu[term.*index];
  }
  return sum;
}

}  // namespace

Rows::Rows(const grid::Model& model, std::vector<InnerNode> inner_nodes)
    : channel_count_(static_cast<RowIndex>(model.channels.size())),
      inner_nodes_(std::move(inner_nodes)),
      first_term_{0},
      zero_injection_rows_(model.network.buses.size(), -1) {
  const grid::Network& network = model.network;
  for (const grid::Branch& branch : network.branches) from_nodes_.push_back(branch.from);
  for (NodeIndex node = bus_count(); const InnerNode& inner : inner_nodes_)
    from_nodes_[inner.branch] = node++;
  std::vector<std::array<EndCurrent, 2>> currents;
  currents.reserve(network.branches.size());
  std::vector<std::vector<const EndCurrent*>> leaving(network.buses.size());
  for (const grid::Branch& branch : network.branches) {
    const auto index = static_cast<BranchIndex>(currents.size());
    currents.push_back(end_currents(branch, index, from_nodes_[index]));
    for (const EndCurrent& end : currents.back()) leaving[end.terms[0].bus].push_back(&end);
    ends_.emplace_back(branch.from, branch.to);
    out_of_service_.push_back(branch.in_service ? 0 : 1);
  }

  const auto add_own = [&](BusIndex bus, Complex coefficient) {
    terms_.push_back({coefficient, bus});
    exact_.push_back(modular::image_of(coefficient));
  };
  const auto add_current = [&](const EndCurrent& current) {
    terms_.insert(terms_.end(), current.terms.begin(), current.terms.end());
    exact_.insert(exact_.end(), current.exact.begin(), current.exact.end());
  };
  const auto end_row = [&] {
    buses_.push_back(terms_[first_term_.back()].bus);
    first_term_.push_back(static_cast<std::int32_t>(terms_.size()));
  };

  for (const grid::Channel& channel : model.channels) {
    if (channel.kind == grid::ChannelKind::voltage) {
      add_own(channel.bus, 1);
    } else {
      add_current(currents[channel.branch][channel.end == grid::End::from ? 0 : 1]);
    }
    end_row();
  }
  for (BusIndex bus = 0; bus < bus_count(); ++bus) {
    if (!network.buses[bus].zero_injection) continue;
    zero_injection_rows_[bus] = size_with_weak_rows();
    add_own(bus, network.buses[bus].shunt_pu);
    for (const EndCurrent* current : leaving[bus]) add_current(*current);
    end_row();
  }
  size_ = size_with_weak_rows();
  for (const InnerNode& inner : inner_nodes_) {
    add_own(ends_[inner.branch].first, -1);
    add_own(ends_[inner.branch].first, 1);
    terms_.back().node = from_nodes_[inner.branch];
    end_row();
  }
}

Complex Rows::evaluate(RowIndex row, std::span<const Complex> voltages_pu, FlagsView branch_open) const {
  return sum_of(terms(row), &Term::bus, voltages_pu, branch_open);
}

Complex Rows::evaluate_at_nodes(RowIndex row, std::span<const Complex> voltages_pu,
                                FlagsView branch_open) const {
  return sum_of(terms(row), &Term::node, voltages_pu, branch_open);
}

}  // namespace meridian::solver
