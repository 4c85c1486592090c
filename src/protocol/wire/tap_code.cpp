#include "wire/tap_code.hpp"

#include <numeric>
#include <utility>

#include "base/best_instructions.hpp"
#include "base/prefetch.hpp"
#include "wire/golomb.hpp"
#include "wire/layout.hpp"

namespace meridian::wire {
namespace {

constexpr int tap_step_bits_max = 26;         // So that a move of up to `tap_move_max` has under 2^30 steps.
constexpr double tap_move_max = 8;            // Only a ratio of two voltages near zero is further off.
constexpr double flow_share_of_note = 0.02;   // No flow is known better than the default model error.
constexpr double impedance_reach_min = 1e-9;  // Less is rounding.

struct TapOrders {
  std::int8_t of_ratios = 0, of_shifts = 0;
  MERIDIAN_FIELDS(of_ratios, of_shifts)
};

auto tap_order(int order, const TapLayout& layout) {
  return [order, bits = layout.step_bits.data()](std::size_t i) {
    return std::clamp(order + bits[i], 0, golomb_order_max);
  };
}

}  // namespace

std::vector<const TapSetting*> Taps::by_branch(std::size_t branch_count) const {
  std::vector<const TapSetting*> found(branch_count);
  for (std::size_t row = 0; row < settings.size(); ++row)
    found.at((*transformers)[row].branch) = &settings[row];
  return found;
}

void TapLayout::check(std::size_t row_count) const {
  const std::size_t count = rows.size();
  const bool sound =
      count <= taps_max && ratios.size() == count && shifts_rad.size() == count &&
      step_bits.size() == count &&
      std::ranges::all_of(step_bits, [](int bits) { return bits <= tap_step_bits_max; }) &&
      std::ranges::all_of(rows, [&](std::int32_t row) { return std::cmp_less(row, row_count); });
  if (!sound) throw Malformed("a layout of taps makes no sense");
}

CellTaps::CellTaps(const grid::Model& whole, CellId cell, estimation::Revision revision) {
  const grid::Network& network = whole.network;
  std::vector<Transformer> own;
  std::vector<bool> is_step_up;
  for (const grid::TapChanger& changer : whole.tap_changers) {
    const grid::Branch& branch = network.branches[changer.branch];
    if (whole.cells.cell_of_branch(changer.branch) != cell ||
        (changer.is_step_up && revision < estimation::Revision::v0_6))
      continue;
    is_step_up.push_back(changer.is_step_up);
    own.push_back(
        {changer.branch, network.buses[branch.from].number, network.buses[branch.to].number, branch.circuit});
    if (changer.impedance_reach > impedance_reach_min)
      own.back().steps =
          std::make_shared<grid::TapChangerSteps>(steps_on(*network.equipment, changer.branch));
  }
  // By area, so that a subscriber to one area needs few of the sections. Step-ups have sections of their own,
  // after the rest, so that a reader that doesn't expect them finds too many and misreads none.
  std::vector<std::int32_t> rows(own.size());
  std::iota(rows.begin(), rows.end(), 0);
  std::ranges::stable_sort(rows, {}, [&](std::int32_t row) {
    return std::pair<bool, std::int32_t>(is_step_up[row],
                                         network.buses[network.branches[own[row].branch].from].area);
  });
  for (const std::int32_t row : rows) {
    if (sections.empty() || sections.back().rows.size() == TapLayout::taps_max ||
        is_step_up[row] != is_step_up[sections.back().rows.back()])
      sections.emplace_back();
    const grid::Branch& branch = network.branches[own[row].branch];
    TapLayout& layout = sections.back();
    layout.ratios.push_back(branch.tap);
    layout.shifts_rad.push_back(branch.shift_rad);
    // A quarter of the buses' step adds an eighth to what their rounding does to the flow.
    layout.step_bits.push_back(std::min(-std::ilogb(step_for_pu(network, branch) / 4), tap_step_bits_max));
    layout.rows.push_back(row);
  }
  transformers = std::make_shared<const std::vector<Transformer>>(std::move(own));
}

Bytes TapEncoder::encode(std::size_t section, const estimation::State& state) const {
  MERIDIAN_CHECK(state.inner_voltages_pu.size() == changers_.size());
  const TapLayout& layout = taps_.sections[section];
  for (const std::int32_t row : layout.rows) prefetch_object(state.buses[changers_[row].from_row]);
  const std::size_t count = layout.rows.size();
  std::array<std::array<std::uint32_t, TapLayout::taps_max>, 2> columns{};
  for (std::size_t i = 0; i < count; ++i) {
    const Complex move = move_of(layout.rows[i], state);
    if (std::isnan(move.real())) continue;
    const auto in_steps = [per_step = 1U << layout.step_bits[i]](double value) {
      return fold_sign(std::lround(value * per_step));
    };
    columns[0][i] = in_steps(std::sqrt(std::norm(move)) - 1) + 1;
    columns[1][i] = in_steps(std::arg(move));
  }
  Bytes out;
  GolombWriter writer;
  writer.reset(columns.size() * count);
  for (const auto& column : columns) {
    const auto numbers = std::span(column).first(count);
    const int order = usual_order(numbers, layout.step_bits.data());
    Writer{out}(static_cast<std::int8_t>(order));
    writer.put(numbers, tap_order(order, layout));
  }
  writer.append_to(out);
  return out;
}

SectionNumbers unpack_taps(const TapLayout& layout, ByteView bytes) {
  const std::size_t count = layout.rows.size();
  Reader in(bytes);
  const std::array orders{in.read<std::int8_t>(), in.read<std::int8_t>()};
  SectionNumbers numbers{{bytes[0], bytes[1]}, std::vector<std::uint32_t>(orders.size() * count)};
  thread_local GolombReader reader;
  with_best_instructions([&] {
    reader.reset(in);
    for (std::size_t column = 0; column < orders.size(); ++column) {
      const auto values = std::span(numbers.values).subspan(column * count, count);
      reader.get(values, tap_order(orders[column], layout));
      for (std::uint32_t& value : values) value = unfold_sign(value - (column == 0 ? 1 : 0));
    }
  });
  return numbers;
}

void pack_taps(const TapLayout& layout, const SectionNumbers& numbers, Bytes& out) {
  const std::size_t count = layout.rows.size();
  const auto orders = decode<TapOrders>(numbers.lead);
  thread_local GolombWriter writer;
  writer.reset(numbers.values.size());
  std::array<std::uint32_t, TapLayout::taps_max> codes{};
  with_best_instructions([&] {
    for (std::size_t i = 0; i < count; ++i) codes[i] = fold_sign(numbers.values[i]) + 1;
    writer.put(std::span(codes).first(count), tap_order(orders.of_ratios, layout));
    for (std::size_t i = 0; i < count; ++i) codes[i] = fold_sign(numbers.values[count + i]);
    writer.put(std::span(codes).first(count), tap_order(orders.of_shifts, layout));
  });
  Writer{out}.raw(numbers.lead);
  writer.append_to(out);
}

void decode_taps(const TapLayout& layout, ByteView bytes, std::span<TapSetting> settings) {
  decode_taps(layout, unpack_taps(layout, bytes), settings);
}

void decode_taps(const TapLayout& layout, const SectionNumbers& numbers, std::span<TapSetting> settings) {
  constexpr std::uint32_t no_setting = unfold_sign(0U - 1);
  const std::size_t count = layout.rows.size();
  for (std::size_t i = 0; i < count; ++i) {
    if (layout.rows[i] < 0 || numbers.values[i] == no_setting) continue;
    const auto step = std::bit_cast<double>((std::uint64_t{1023} - layout.step_bits[i]) << 52);  // 2^-bits.
    const auto move = [&](std::size_t at) { return static_cast<std::int32_t>(numbers.values[at]) * step; };
    settings[layout.rows[i]] = {layout.ratios[i] * (1 + move(i)), layout.shifts_rad[i] + move(count + i)};
  }
}

TapEncoder::TapEncoder(const grid::Model& whole, CellId cell)
    : taps_(whole, cell), one_mva_pu_(1 / whole.network.base_mva) {
  const auto row_of = [buses = whole.cells.buses_of(cell)](grid::BusIndex bus) {
    return static_cast<std::int32_t>(std::ranges::lower_bound(buses, bus) - buses.begin());
  };
  for (const Transformer& transformer : *taps_.transformers) {
    const grid::Branch& branch = whole.network.branches[transformer.branch];
    const grid::BranchAdmittance admittance = grid::admittance_of(branch);
    changers_.push_back(
        {transformer.branch, row_of(branch.from), row_of(branch.to), admittance.ff, admittance.ft});
  }
}

Complex TapEncoder::move_of(std::size_t at, const estimation::State& state) const {
  constexpr double norm_max = tap_move_max * tap_move_max;
  const estimation::BusState& from = state.buses[changers_[at].from_row];
  if (std::max(from.status, state.buses[changers_[at].to_row].status) == estimation::BusStatus::unobservable)
    return no_value;
  const Complex inner_pu = state.inner_voltages_pu[at];
  const Complex move = from.voltage_pu * std::conj(inner_pu) / std::norm(inner_pu);
  return std::norm(move) < norm_max && std::norm(move) > 1 / norm_max ? move : no_value;
}

void TapEncoder::add_findings(const estimation::State& state,
                              std::vector<estimation::Finding>& findings) const {
  MERIDIAN_CHECK(state.inner_voltages_pu.size() == changers_.size());
  for (std::size_t at = 0; at < changers_.size(); ++at) {
    const Changer& changer = changers_[at];
    const estimation::BusState& from = state.buses[changer.from_row];
    const estimation::BusState& to = state.buses[changer.to_row];
    if (std::max(from.status, to.status) == estimation::BusStatus::unobservable) continue;
    const auto flow_pu = [&](Complex at_tap_pu) {
      return at_tap_pu * std::conj(changer.ff * at_tap_pu + changer.ft * to.voltage_pu);
    };
    const Complex right_pu = flow_pu(state.inner_voltages_pu[at]);
    // False too if there is no inner voltage.
    const bool is_near = std::norm(flow_pu(from.voltage_pu) - right_pu) <=
                         std::max(one_mva_pu_ * one_mva_pu_, std::norm(flow_share_of_note * right_pu));
    if (is_near) continue;
    findings.push_back({estimation::Subject::branch, changer.branch, estimation::Verdict::flagged,
                        estimation::Reason::tap_moved});
  }
}

}  // namespace meridian::wire
