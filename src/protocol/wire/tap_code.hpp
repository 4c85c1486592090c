#pragma once

// The compact code of tap changers' settings. docs/reference/estimate-format.md is the reference.

#include "estimation/revision.hpp"
#include "estimation/state.hpp"
#include "grid/equipment/true_tap.hpp"
#include "grid/model.hpp"
#include "wire/section_numbers.hpp"

namespace meridian::wire {

// Where an estimate has a tap changer. In place of the model's ratio and shift, these give the transformer's
// flow from the estimate's voltages. NaN if the readings don't show that flow.
struct TapSetting {
  double ratio = no_value;
  double shift_rad = no_value;

  [[nodiscard]] Complex phasor() const { return ratio * std::exp(Complex{0, shift_rad}); }
};

inline grid::BranchAdmittance admittance_at(grid::Branch branch, const TapSetting& setting) {
  branch.tap = setting.ratio;
  branch.shift_rad = setting.shift_rad;
  return grid::admittance_of(branch);
}

struct Transformer {
  grid::BranchIndex branch = 0;
  std::int32_t bus = 0, to_bus = 0;  // Their numbers. The tap is at `bus`.
  std::string circuit;
  MERIDIAN_FIELDS(branch, bus, to_bus, circuit)
  std::shared_ptr<const grid::TapChangerSteps> steps;  // Null unless its impedance changes with them.
};

using Transformers = std::shared_ptr<const std::vector<Transformer>>;

struct Taps {
  Transformers transformers;  // One for each setting. It may be null if there are none.
  std::vector<TapSetting> settings;

  [[nodiscard]] std::vector<const TapSetting*> by_branch(std::size_t branch_count) const;  // Null for none.
};

// How one section's settings are predicted and rounded. Its columns have an entry for each, in coding order.
struct TapLayout {
  static constexpr std::size_t taps_max = 256;

  std::vector<double> ratios, shifts_rad;  // The model's.
  std::vector<std::uint8_t> step_bits;     // A move is rounded to 2 to the minus this.
  std::vector<std::int32_t> rows;          // Where it stands among the settings; -1 to pass it over.
  MERIDIAN_FIELDS(ratios, shifts_rad, step_bits, rows)

  // Throws Malformed unless it can be decoded into this many settings.
  void check(std::size_t row_count) const;
};

// The tap changers whose settings a cell publishes. How this follows from the model is part of format 3.
struct CellTaps {
  CellTaps(const grid::Model& whole, CellId cell,
           estimation::Revision revision = estimation::Revision::current);

  Transformers transformers;  // By increasing branch.
  std::vector<TapLayout> sections;
};

// Throws Malformed.
void decode_taps(const TapLayout& layout, ByteView bytes, std::span<TapSetting> settings);
// Their columns are the moves of the ratios and of the shifts, in steps. These throw Malformed too.
SectionNumbers unpack_taps(const TapLayout& layout, ByteView bytes);
void pack_taps(const TapLayout& layout, const SectionNumbers& numbers, Bytes& out);
void decode_taps(const TapLayout& layout, const SectionNumbers& numbers, std::span<TapSetting> settings);

// Its states are those of estimation::published_state(), with inner voltages.
class TapEncoder {
 public:
  TapEncoder(const grid::Model& whole, CellId cell);

  [[nodiscard]] std::size_t section_count() const { return taps_.sections.size(); }
  // The voltage at the tap's bus over the inner one, so 1 is the model's setting. NaN if there is none.
  [[nodiscard]] Complex move_of(std::size_t at, const estimation::State& state) const;
  [[nodiscard]] Bytes encode(std::size_t section, const estimation::State& state) const;
  // Readers of format 2 take the model's setting. This adds `tap_moved` wherever that gives a wrong flow.
  void add_findings(const estimation::State& state, std::vector<estimation::Finding>& findings) const;

 private:
  struct Changer {
    grid::BranchIndex branch;
    std::int32_t from_row, to_row;
    Complex ff, ft;  // As in grid::BranchAdmittance.
  };

  CellTaps taps_;
  std::vector<Changer> changers_;
  double one_mva_pu_;
};

}  // namespace meridian::wire
