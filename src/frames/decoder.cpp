#include "frames/decoder.hpp"

#include <strings.h>

#include <algorithm>

#include "c37118/data.hpp"
#include "grid/base_values.hpp"

namespace meridian::frames {
namespace {

using estimation::BreakerReading;
using estimation::Reason;

constexpr Complex no_phasor{no_value, no_value};

// 26 us is already 1% of vector error at 60 Hz, so a clock must vouch for 10 us.
constexpr int time_error_max = 3;
constexpr int clock_quality_max = 5;

// -1 unless exactly one matches. The exact spelling wins over others.
int find_name(const std::vector<const std::string*>& names, const std::string& wanted) {
  for (const auto compare : {std::strcmp, strcasecmp}) {
    const auto matches = [&](const std::string* name) { return compare(name->c_str(), wanted.c_str()) == 0; };
    if (std::ranges::count_if(names, matches) == 1) {
      return static_cast<int>(std::ranges::find_if(names, matches) - names.begin());
    }
  }
  return -1;
}

// An input that isn't wired up can send good status with nothing but zeros, and 0 Hz wrapped to 16 bits. A
// dead bus's real sensors give noise, or else a frequency that makes sense.
bool is_idle(const c37118::BlockView& block, const c37118::Pmu& pmu) {
  if (std::abs(block.frequency_hz() - pmu.nominal_hz) < 5) return false;
  for (std::size_t i = 0; i < pmu.phasors.size(); ++i) {
    if (block.phasor(i) != Complex{}) return false;
  }
  return !pmu.phasors.empty();
}

}  // namespace

std::optional<Reason> objection_to(std::uint16_t status, std::uint8_t time_quality) {
  namespace bits = c37118::status;
  if ((status & bits::device_error) != 0) return Reason::device_error;
  if ((status & bits::invalid) != 0) return Reason::test_mode;
  if ((status & bits::not_synchronised) != 0 || bits::time_error_of(status) > time_error_max ||
      (time_quality & c37118::clock_quality_mask) > clock_quality_max) {
    return Reason::clock_unlocked;
  }
  if ((status & bits::placed_by_arrival) != 0) return Reason::placed_by_arrival;
  return std::nullopt;
}

Decoder::Decoder(ConfigurationPtr configuration, const grid::Model& model, SlotRate rate)
    : configuration_(std::move(configuration)), rate_(rate) {
  const grid::StationIndex index = model.find_station(configuration_->station);
  MERIDIAN_CHECK(index >= 0);
  const grid::Station& station = model.stations[index];
  const c37118::Pmu& pmu = configuration_->pmu();

  std::vector<const std::string*> names;
  names.reserve(pmu.phasors.size());
  for (const c37118::PhasorChannel& phasor : pmu.phasors) names.push_back(&phasor.name);
  for (grid::ChannelIndex i = station.first_channel; i < station.first_channel + station.channel_count; ++i) {
    const grid::Channel& channel = model.channels[i];
    channels_.push_back(
        {find_name(names, channel.name), channel.correction / grid::base_value_of(model.network, channel)});
    if (channels_.back().phasor < 0) absent_channels_.push_back(i);
  }

  names.clear();
  for (const c37118::DigitalWord& word : pmu.digitals) {
    for (const std::string& name : word.names) names.push_back(&name);
  }
  for (grid::BreakerIndex i = 0; i < std::ssize(model.breakers); ++i) {
    const grid::Breaker& breaker = model.breakers[i];
    if (breaker.station != index) continue;
    const int bit = find_name(names, breaker.bit_name);
    const bool valid = bit >= 0 && (pmu.digitals[bit / 16].valid_bits >> bit % 16 & 1) != 0;
    breakers_.push_back({i, valid ? bit : -1, breaker.closed_when});
  }
}

Decoded Decoder::decode(const wire::FrameRecord& record, std::span<Complex> values_pu,
                        std::span<BreakerReading> breakers) const {
  MERIDIAN_CHECK(values_pu.size() == channels_.size());
  if (!breakers.empty()) {
    for (const BreakerSource& source : breakers_) breakers[source.breaker] = BreakerReading::unknown;
  }
  const auto placement = place(*configuration_, record.frame, rate_);
  if (!placement || placement->slot != record.slot || record.station != configuration_->station) {
    std::ranges::fill(values_pu, no_phasor);
    return {Reason::undecodable_frame};
  }

  const c37118::BlockView block(configuration_->pmu(), c37118::body_of(record.frame));
  for (std::size_t i = 0; i < channels_.size(); ++i) {
    const ChannelSource& source = channels_[i];
    values_pu[i] = source.phasor < 0 ? no_phasor : block.phasor(source.phasor) * source.to_per_unit;
  }
  Decoded decoded{objection_to(block.status(), placement->time_quality), block.status(), block.frequency_hz(),
                  block.rocof_hz_s()};
  if (!decoded.unusable && !placement->on_grid) decoded.unusable = Reason::stamp_off_grid;
  if (!decoded.unusable && is_idle(block, configuration_->pmu())) decoded.unusable = Reason::no_value;
  if (decoded.unusable || breakers.empty()) return decoded;

  for (const BreakerSource& source : breakers_) {
    if (source.bit < 0) continue;
    const bool set = (block.digital(source.bit / 16) >> source.bit % 16 & 1) != 0;
    breakers[source.breaker] = set == source.closed_when ? BreakerReading::closed : BreakerReading::open;
  }
  return decoded;
}

}  // namespace meridian::frames
