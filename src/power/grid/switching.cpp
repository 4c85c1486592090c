#include "grid/switching.hpp"

#include <cmath>

namespace meridian::grid {
namespace {

// Below a position's distance from the one before.
constexpr unsigned closed_bit = 1, signed_bit = 2, quality_shift = 2, gap_shift = 4;

void put_varint(Bytes& out, std::uint64_t number) {
  for (; number >= 0x80; number >>= 7) out.push_back(static_cast<std::uint8_t>(number | 0x80));
  out.push_back(static_cast<std::uint8_t>(number));
}

std::uint64_t get_varint(Reader& in) {
  std::uint64_t number = 0;
  for (int shift = 0; shift < 42; shift += 7) {
    const std::uint64_t byte = in.read<std::uint8_t>();
    number |= (byte & 0x7F) << shift;
    if (byte < 0x80) return number;
  }
  throw Malformed("a switching state has a number that is too long");
}

}  // namespace

SwitchingState::SwitchingState(std::vector<Position> positions) : positions_(std::move(positions)) {
  std::ranges::reverse(positions_);
  std::ranges::stable_sort(positions_, {},
                           [](const Position& one) { return std::pair(one.key(), !one.is_signed); });
  positions_.erase(std::ranges::unique(positions_, {}, &Position::key).begin(), positions_.end());
  for (auto next = positions_.begin(); next != positions_.end();) {
    const std::span<const Position> run = of(next->device);
    Writer{code_}(next->device);
    put_varint(code_, run.size());
    std::int32_t last = 0;
    for (const Position& one : run) {
      const std::uint64_t gap = one.index - std::exchange(last, one.index);
      put_varint(code_, gap << gap_shift | static_cast<unsigned>(one.quality) << quality_shift |
                            (one.is_signed ? signed_bit : 0) | (one.is_closed() ? closed_bit : 0));
      if (!opens_and_closes(one.device)) Writer{code_}(one.value);
    }
    next += std::ssize(run);
  }
  if (!empty()) digest_ = sha256(code_);
}

std::span<const Position> SwitchingState::of(Device device) const {
  return std::ranges::equal_range(positions_, device, {}, &Position::device);
}

const Position* SwitchingState::find(Device device, std::int32_t index) const {
  const auto found = std::ranges::equal_range(positions_, std::pair(device, index), {}, &Position::key);
  return found.empty() ? nullptr : &found.front();
}

SwitchingState SwitchingState::from_code(ByteView code) {
  std::vector<Position> positions;
  for (Reader in(code); !in.done();) {
    const auto device = in.read<Device>();
    std::uint64_t index = 0;
    for (std::uint64_t left = get_varint(in); left > 0; --left) {
      const std::uint64_t word = get_varint(in);
      index += word >> gap_shift;
      const auto quality = static_cast<Quality>(word >> quality_shift & 3);
      const double value =
          opens_and_closes(device) ? static_cast<double>(word & closed_bit) : in.read<double>();
      if (static_cast<int>(device) >= device_kinds || index > std::numeric_limits<std::int32_t>::max() ||
          quality > Quality::invalid || !std::isfinite(value))
        throw Malformed("a switching state has a position out of range");
      positions.push_back(
          {device, static_cast<std::int32_t>(index), value, quality, (word & signed_bit) != 0});
    }
  }
  return SwitchingState(std::move(positions));
}

}  // namespace meridian::grid
