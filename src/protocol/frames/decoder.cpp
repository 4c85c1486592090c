#include "frames/decoder.hpp"

#include <algorithm>
#include <functional>
#include <map>
#include <ranges>
#include <utility>

#include "c37118/data.hpp"
#include "frames/signal_names.hpp"
#include "frames/trimming.hpp"
#include "grid/base_values.hpp"

namespace meridian::frames {
namespace {

using estimation::BreakerReading;
using estimation::Reason;

constexpr Complex no_phasor{no_value, no_value};

constexpr double unbalance_sigma = 0.01;  // Of one phase from the positive sequence, as a share of it.

// 26 us is already 1% of vector error at 60 Hz, so a clock must vouch for 10 us.
constexpr int time_error_max = 3;
constexpr int clock_quality_max = 5;

// A PMU that states its own time error goes by that. The frame's header may speak of a concentrator's clock.
bool vouches_for_time(std::uint16_t status, std::uint8_t time_quality) {
  if ((status & c37118::status::not_synchronised) != 0) return false;
  const int time_error = c37118::status::time_error_of(status);
  return time_error != 0 ? time_error <= time_error_max
                         : (time_quality & c37118::clock_quality_mask) <= clock_quality_max;
}

// The same as `*`, for which GCC writes the phasor to memory in halves and reads it back whole. That stalls
// the processor for longer than all else takes.
Complex scaled(Complex phasor, Complex factor) {
  using Pair = double __attribute__((vector_size(16)));
  const Pair product = phasor.real() * Pair{factor.real(), factor.imag()} +
                       phasor.imag() * Pair{-factor.imag(), factor.real()};
  return {product[0], product[1]};
}

// A correction includes the factor's size or angle if it is near that, and nearer than to none. The rest is
// the instrument's error, and perhaps a reversed polarity.
Complex part_not_in(Complex correction, Complex factor) {
  constexpr double error_max = 0.1;
  const auto includes = [&](double rest, double whole) {
    return std::abs(rest) < std::min(error_max, std::abs(whole));
  };
  const Complex rest = correction / factor;
  const bool has_size = includes(std::log(std::abs(rest)), std::log(std::abs(correction)));
  const bool has_angle = includes(std::arg(rest), std::arg(correction)) ||
                         includes(std::arg(-rest), std::arg(correction * correction) / 2);
  return std::polar(has_size ? 1 : std::abs(factor), has_angle ? 0 : std::arg(factor));
}

}  // namespace

std::optional<Reason> objection_to(std::uint16_t status, std::uint8_t time_quality) {
  namespace bits = c37118::status;
  if ((status & bits::device_error) != 0) return Reason::device_error;
  if ((status & bits::invalid) != 0) return Reason::test_mode;
  if (!vouches_for_time(status, time_quality)) return Reason::clock_unlocked;
  if ((status & bits::placed_by_arrival) != 0) return Reason::placed_by_arrival;
  return std::nullopt;
}

bool is_idle(const c37118::RawBlock& block, c37118::BlockLayout layout) {
  if (std::abs(block.frequency_hz() - layout.nominal_hz) < 5) return false;
  for (std::size_t i = 0; i < layout.phasors; ++i) {
    if (block.unscaled_phasor(i) != Complex{}) return false;
  }
  return layout.phasors > 0;
}

Decoder::Decoder(ConfigurationPtr configuration, const grid::Model& model, SlotRate rate, Units units,
                 Corrections corrections)
    : shape_(configuration->shape),
      layout_(configuration->pmu()),
      station_(configuration->station),
      is_of_cfg3_(configuration->pmu().is_from_cfg3),
      may_be_outdated_(configuration->may_be_outdated),
      rate_(rate),
      configuration_(std::move(configuration)) {
  const grid::StationIndex index = model.find_station(configuration_->station);
  MERIDIAN_CHECK(index >= 0);
  const grid::Station& station = model.stations[index];
  const c37118::Pmu& pmu = configuration_->pmu();

  const SignalNames phasors = SignalNames::of_phasors(pmu);
  for (grid::ChannelIndex i = station.first_channel; i < station.first_channel + station.channel_count; ++i) {
    const grid::Channel& channel = model.channels[i];
    const double base = units == Units::per_unit ? grid::base_value_of(model.network, channel) : 1;
    const auto source_for = [&](int phasor, Complex weight) {
      const Complex stated = c37118::phasor_factor(pmu, phasor);
      const bool may_be_in_correction =
          corrections == Corrections::of_release_0_1 && pmu.format.float_phasors;
      const Complex factor =
          (may_be_in_correction ? part_not_in(channel.correction, stated) : stated) * weight;
      return Source{factor * channel.correction / base, phasor};
    };
    std::vector<Source> parts;
    bool has_lone_phase = false;
    const auto add = [&](const grid::Term& term) {
      const double sign = term.subtracted ? -1 : 1;
      if (const int phasor = phasors.find(term.name); phasor >= 0) {
        parts.push_back(source_for(phasor, sign));
        has_lone_phase |=
            channel.sigma_rel < unbalance_sigma && names_no_positive_sequence(pmu, phasors, term.name);
        return true;
      }
      const auto phases = phasors.find_phases(term.name);
      for (int lag = 0; phases && lag < 3; ++lag)
        parts.push_back(source_for(phases->at(lag), sign * std::polar(1.0 / 3, to_radians(120.0 * lag))));
      return phases.has_value();
    };
    if (channel.terms.empty() ? !add({channel.name}) : !std::ranges::all_of(channel.terms, add)) {
      sources_.emplace_back();
      absent_channels_.push_back(i);
      continue;
    }
    if (has_lone_phase) lone_phases_.push_back(i);
    sources_.push_back(parts.front());
    for (const Source& part : std::span(parts).subspan(1))
      later_parts_.emplace_back(i - station.first_channel, part);
  }
  channel_count_ = sources_.size();

  if (model.breakers_of(index).empty()) return;
  const SignalNames bits = SignalNames::of_bits(pmu);
  for (const grid::BreakerIndex i : model.breakers_of(index)) {
    const grid::Breaker& breaker = model.breakers[i];
    const int bit = bits.find(breaker.bit_name);
    const bool valid = bit >= 0 && pmu.digitals[bit / 16].is_valid(bit % 16);
    if (!valid) absent_breakers_.push_back(i);
    sources_.push_back({{}, valid ? bit : -1, i, breaker.closed_when});
  }
}

Decoded Decoder::decode_as(FrameShape shape, c37118::BlockLayout layout, const auto& place_of,
                           const wire::FrameRecord& record, std::span<Complex> values_pu,
                           std::span<BreakerReading> breakers) const {
  MERIDIAN_CHECK(values_pu.size() == channel_count_);
  prefetch();
  const std::span<const Source> breaker_sources =
      breakers.empty() ? std::span<const Source>{} : std::span(sources_).subspan(channel_count_);

  const auto placement = place(shape, record.frame, rate_);
  for (const Source& source : breaker_sources) breakers[source.breaker] = BreakerReading::unknown;
  if (!placement || placement->slot != record.slot || record.station != station_) {
    std::ranges::fill(values_pu, no_phasor);
    return {Reason::undecodable_frame};
  }

  const c37118::RawBlock block(layout, c37118::body_of(record.frame));
  const auto value_of = [&](const Source& source) __attribute__((always_inline)) {
    const int at = source.index < 0 ? -1 : place_of(source.index);
    return at < 0 ? no_phasor : scaled(block.unscaled_phasor(at), source.to_per_unit);
  };
  for (std::size_t i = 0; i < channel_count_; ++i) values_pu[i] = value_of(sources_[i]);
  for (const auto& [channel, source] : later_parts_) values_pu[channel] += value_of(source);
  Decoded decoded{objection_to(block.status(), placement->time_quality), block.status(),
                  placement->time_quality, block.frequency_hz(), block.rocof_hz_s()};
  if (!decoded.unusable && is_idle(block, layout)) decoded.unusable = Reason::no_value;
  if (!decoded.unusable && !placement->on_grid) decoded.unusable = Reason::stamp_off_grid;
  if (decoded.unusable) return decoded;

  for (const Source& source : breaker_sources) {
    if (source.index < 0) continue;
    const bool set = (block.digital(source.index / 16) >> source.index % 16 & 1) != 0;
    breakers[source.breaker] = set == source.closed_when ? BreakerReading::closed : BreakerReading::open;
  }
  return decoded;
}

Decoded Decoder::decode(const wire::FrameRecord& record, std::span<Complex> values_pu,
                        std::span<BreakerReading> breakers) const {
  return decode_as(shape_, layout_, std::identity{}, record, values_pu, breakers);
}

Decoded Decoder::decode_fed(const wire::FrameRecord& record, std::span<Complex> values_pu,
                            std::span<BreakerReading> breakers) const {
  if (!is_trimmed(record, shape_.bytes)) return decode(record, values_pu, breakers);
  const TrimmedLayout layout(record, shape_, layout_);
  const auto place_of = [&](int phasor) { return layout.place_of(phasor); };
  return decode_as(layout.shape, layout.block, place_of, record, values_pu, breakers);
}

void Decoder::for_each_phasor_used(const auto& visit) const {
  for (const Source& source : std::span(sources_).first(channel_count_)) {
    if (source.index >= 0) visit(source.index);
  }
  for (const auto& [channel, source] : later_parts_) visit(source.index);
}

bool Decoder::has_enough(const wire::FrameRecord& trimmed) const {
  const TrimmedLayout layout(trimmed, shape_, layout_);
  bool has_all = true;
  for_each_phasor_used([&](int phasor) { has_all &= layout.place_of(phasor) >= 0; });
  return has_all;
}

void Decoder::add_phasors_used(Bytes& phasor_set) const {
  for_each_phasor_used([&](int phasor) { add_phasor(phasor_set, phasor); });
}

void Decoder::leave_out_repeats(ByteView frame, ByteView predecessor, const grid::Model& model,
                                estimation::Readings& readings) const {
  const grid::StationIndex index = model.find_station(station_);
  estimation::StationReading& station = readings.stations[index];
  station.was_compared = true;
  const c37118::RawBlock now(layout_, c37118::body_of(frame));
  const auto placement = place(shape_, predecessor, rate_);
  const c37118::RawBlock before(layout_, c37118::body_of(placement ? predecessor : frame));
  // A device that fills a gap with frames that it marks as bad may still return with an old value.
  if (!placement || objection_to(before.status(), placement->time_quality) || is_idle(before, layout_)) {
    station.unusable = Reason::not_seen_to_move;
    return;
  }

  const auto has_changed = [&](std::int32_t phasor) {
    return std::norm(now.unscaled_phasor(phasor) - before.unscaled_phasor(phasor)) > 0;
  };
  // Devices clamp an open line's current to zero, and integers can't show less than a count. That can't move,
  // so it is taken for new if the device is seen to work.
  const bool is_working = std::ranges::any_of(std::views::iota(0, int{layout_.phasors}), has_changed);
  const double nothing_squared = sends_integers() ? 2 : 0;
  const auto objection = [&](std::int32_t phasor) -> std::optional<Reason> {
    if (phasor < 0 || has_changed(phasor)) return std::nullopt;
    const Complex value = now.unscaled_phasor(phasor);
    if (std::isnan(value.real())) return std::nullopt;  // It is named for having no value.
    if (value != before.unscaled_phasor(phasor)) return Reason::not_seen_to_move;
    if (is_working && std::norm(value) <= nothing_squared) return std::nullopt;
    // Rounding may explain an integer's repeat, but so may a freeze.
    return sends_integers() ? Reason::not_seen_to_move : Reason::frozen_value;
  };
  std::map<std::int32_t, Reason> old;  // By the channel's place.
  for (std::int32_t place = 0; std::cmp_less(place, channel_count_); ++place) {
    if (const auto reason = objection(sources_[place].index)) old.emplace(place, *reason);
  }
  for (const auto& [place, source] : later_parts_) {
    if (const auto reason = objection(source.index)) old.emplace(place, *reason);
  }
  // Its breaker bits and its frequency may then be as old.
  if (!old.empty() && (!is_working || old.size() == channel_count_)) {
    station.unusable = old.begin()->second;
    return;
  }
  for (const auto& [place, reason] : old) {
    readings.remarks.push_back({estimation::Subject::channel, model.stations[index].first_channel + place,
                                estimation::Verdict::excluded, reason});
  }
}

}  // namespace meridian::frames
