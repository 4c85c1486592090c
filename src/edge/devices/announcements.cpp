#include "devices/announcements.hpp"

#include <algorithm>

#include "c37118/big_endian.hpp"
#include "c37118/data.hpp"

namespace meridian::devices {

std::vector<std::size_t> block_offsets_of(const c37118::Configuration& configuration) {
  std::vector<std::size_t> offsets;
  offsets.reserve(configuration.pmus.size());
  std::size_t offset = c37118::header_bytes;
  for (const c37118::Pmu& pmu : configuration.pmus)
    offsets.push_back(std::exchange(offset, offset + c37118::block_bytes(pmu)));
  return offsets;
}

bool announces(ByteView frame, std::size_t block_offset) {
  return (c37118::load<std::uint16_t>(&frame[block_offset]) & c37118::status::configuration_changing) != 0;
}

void Announcements::note(const c37118::Configuration& old, const c37118::Configuration& next) {
  const bool was_any_up = count() > 0;
  std::vector<Bit> bits(next.pmus.size(), Bit::down);
  for (std::size_t index = 0; index < bits.size(); ++index) {
    const c37118::Pmu& pmu = next.pmus[index];
    const auto before = index < old.pmus.size() && old.pmus[index].id == pmu.id
                            ? old.pmus.begin() + static_cast<std::ptrdiff_t>(index)
                            : std::ranges::find(old.pmus, pmu.id, &c37118::Pmu::id);
    if (before == old.pmus.end()) {
      if (was_any_up) bits[index] = Bit::explained;
      continue;
    }
    bits[index] = bits_.at(before - old.pmus.begin());
    const bool is_new = old.time_base != next.time_base || before->change_count != pmu.change_count ||
                        !c37118::reads_like(*before, pmu);
    // A PDC that drops a PMU may say so in the bits of those that stay.
    if (bits[index] == Bit::up && (is_new || next.pmus.size() < old.pmus.size()))
      bits[index] = Bit::explained;
  }
  bits_ = std::move(bits);
}

void Announcements::adopt(const c37118::Configuration& configuration) {
  offsets_ = block_offsets_of(configuration);
  bits_.resize(offsets_.size(), Bit::down);
}

// A PDC may raise all its PMUs' bits for a change of one, so bits that fall together are one announcement.
Announcements::Edges Announcements::take(ByteView frame) {
  Edges edges;
  for (std::size_t index = 0; index < bits_.size(); ++index) {
    const bool is_up = announces(frame, offsets_[index]);
    if (is_up == (bits_[index] != Bit::down)) continue;
    (is_up ? edges.rise : edges.fall) = true;
    edges.is_explained |= std::exchange(bits_[index], is_up ? Bit::up : Bit::down) == Bit::explained;
  }
  return edges;
}

std::size_t Announcements::count() const { return bits_.size() - std::ranges::count(bits_, Bit::down); }

void Announcements::clear() { std::ranges::fill(bits_, Bit::down); }

}  // namespace meridian::devices
