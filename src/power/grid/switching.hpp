#pragma once

// Where the grid's switches, taps and shunts stand. The model is the equipment, and changes seldom. This
// changes all day, and is no part of the model or of its hash.

#include <span>
#include <vector>

#include "base/codec.hpp"

namespace meridian::grid {

// What a position's index counts, and what its value is. These numbers are stored: append only.
enum class Device : std::uint8_t {
  branch,   // Network::branches. A branch is its own switch: 1 in service, 0 open.
  switch_,  // The network's switches between nodes: 1 closed, 0 open.
  tap,      // Network::branches: the ratio, as in Branch::tap.
  shift,    // Network::branches: the phase shift, in radians.
  shunt,    // Network::buses: the susceptance, per unit.
};
constexpr int device_kinds = 5;

constexpr bool opens_and_closes(Device device) { return device <= Device::switch_; }

// These numbers are stored: append only.
enum class Quality : std::uint8_t {
  good,
  doubtful,  // The last value that SCADA had, or one that was typed in there.
  invalid,   // No value: the device is between its positions, or its contacts disagree.
};

struct Position {
  Device device{};
  std::int32_t index = 0;
  double value = 0;
  Quality quality{};
  bool is_signed = false;  // The operator's word. Otherwise it is SCADA's, which anyone may have forged.
  Instant time{};          // At its source. No solve depends on it, so the code and digest leave it out.

  [[nodiscard]] bool is_closed() const { return value != 0; }
  [[nodiscard]] std::pair<Device, std::int32_t> key() const { return {device, index}; }
};

// At most one position for each device of one model. A device that has none is as the model has it.
// Immutable.
class SwitchingState {
 public:
  SwitchingState() = default;
  // In any order. Of several for one device the operator's holds, and otherwise the last.
  explicit SwitchingState(std::vector<Position> positions);

  [[nodiscard]] bool empty() const { return positions_.empty(); }
  [[nodiscard]] std::span<const Position> positions() const { return positions_; }  // By device and index.
  [[nodiscard]] std::span<const Position> of(Device device) const;
  [[nodiscard]] const Position* find(Device device, std::int32_t index) const;  // Null if it has none.

  // One or two bytes for a switch. An empty state has none, and a digest of zeros.
  [[nodiscard]] const Bytes& code() const { return code_; }
  [[nodiscard]] const Digest& digest() const { return digest_; }
  static SwitchingState from_code(ByteView code);  // Throws Malformed. Indices are the caller's to check.

  bool operator==(const SwitchingState& other) const { return digest_ == other.digest_; }

 private:
  std::vector<Position> positions_;
  Bytes code_;
  Digest digest_{};
};

using SwitchingPtr = std::shared_ptr<const SwitchingState>;

}  // namespace meridian::grid
