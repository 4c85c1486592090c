#include "replica/gather/slot_readings.hpp"

#include <algorithm>

#include "frames/trimming.hpp"
#include "wire/frame_feed.hpp"

namespace meridian::estimator {

using estimation::BreakerReading;
using estimation::Reason;

namespace {

std::uint16_t checksum_of(const wire::FrameRecord& record, const frames::Decoder& decoder) {
  return frames::whole_checksum(record, decoder.shape().bytes);
}

bool are_same(double one, double other) { return one == other || (std::isnan(one) && std::isnan(other)); }
bool are_same_phasor(Complex one, Complex other) {
  return are_same(one.real(), other.real()) && are_same(one.imag(), other.imag());
}

// A decoder writes only its own station's places, so the rest needn't be copied or cleared.
std::span<BreakerReading> scratch_breakers(const grid::Model& model) {
  thread_local std::vector<BreakerReading> breakers;
  breakers.resize(model.breakers.size());
  return breakers;
}

}  // namespace

SlotReadings::SlotReadings(grid::ModelPtr model, Slot slot, SlotRate rate) : copies_(model->stations.size()) {
  estimation::Readings readings(*model, rate.time_of(slot));
  input_ = std::make_shared<SlotInput>(
      SlotInput{std::move(model), std::move(readings), std::vector<StationFrequency>(copies_.size())});
  for (grid::StationIndex station = 0; station < std::ssize(copies_); ++station) {
    const grid::Station& spec = input_->model->stations[station];
    copies_[station] = {.first_channel = spec.first_channel,
                        .channel_count = spec.channel_count,
                        .is_signed = spec.is_signed(),
                        .due = slot * spec.rate % rate.per_second == 0};
    if (is_due(station)) {
      ++stations_due_;
      signed_absent_ += spec.is_signed();
    } else {
      input_->readings.stations[station].unusable = Reason::not_due;
    }
  }
  stations_absent_ = stations_due_;
}

void SlotReadings::set(switching::SettingPtr setting) {
  writable().readings.arrangement = setting->arrangement;
  writable().setting = std::move(setting);
}

std::shared_ptr<const SlotInput> SlotReadings::snapshot() {
  shared_ = true;
  return input_;
}

SlotInput& SlotReadings::writable() {
  if (std::exchange(shared_, false)) input_ = std::make_shared<SlotInput>(*input_);
  return *input_;
}

void SlotReadings::explain_absence(grid::StationIndex station, Reason reason) {
  if (!has_frame(station) && input_->readings.stations[station].unusable == Reason::no_frame) {
    writable().readings.stations[station].unusable = reason;
  }
}

void SlotReadings::refuse(grid::StationIndex station, Reason reason) {
  if (copies_[station].refusal) return;
  copies_[station].refusal = reason;
  if (has_frame(station)) return remark_on_refusal(station);
  writable().readings.stations[station].unusable = reason;
  ++stations_refused_;
}

void SlotReadings::remark_on_refusal(grid::StationIndex station) {
  writable().readings.remarks.push_back(
      {estimation::Subject::station, station, estimation::Verdict::flagged, *copies_[station].refusal});
}

void SlotReadings::add(grid::StationIndex station, const frames::Decoder& decoder,
                       const wire::FrameRecord& record, std::uint64_t fingerprint, NodeId via,
                       std::optional<ByteView> predecessor) {
  Copies& copies = copies_[station];
  if (!copies.present) {
    copies.fingerprint = fingerprint;
    copies.present = true;
    stations_absent_ -= is_due(station);
    signed_absent_ -= is_due(station) && copies.is_signed;
    decode_as_main(station, decoder, record, via);
    if (predecessor && has_usable_frame(station))
      decoder.leave_out_repeats(record.frame, *predecessor, model(), input_->readings);
    if (copies.refusal) {
      --stations_refused_;
      remark_on_refusal(station);
    }
  } else if (copies.is_signed) {
    return;
  } else if (fingerprint != copies.fingerprint && !merge_into_main(station, decoder, record)) {
    add_rival(station, decoder, record, fingerprint, via);
  } else if (const auto& known = input_->readings.stations[station];
             known.via != via && known.also_via == 0) {
    writable().readings.stations[station].also_via = via;
  }
}

// Two paths may have been given configurations that differ only in their kind, or in a name or position.
// False, and nothing changed, if this copy says something else.
bool SlotReadings::merge_into_main(grid::StationIndex station, const frames::Decoder& decoder,
                                   const wire::FrameRecord& record) {
  const Copies& spec = copies_[station];
  if (checksum_of(record, decoder) != spec.checksum) return false;
  const estimation::Readings& main = input_->readings;
  std::vector<Complex> values_pu(spec.channel_count);
  const std::span breakers = scratch_breakers(model());
  const frames::Decoded decoded = decoder.decode_fed(record, values_pu, breakers);
  const StationFrequency& frequency = input_->frequencies[station];
  const c37118::Pmu& pmu = decoder.configuration().pmu();
  double rounding = 0;
  for (std::size_t phasor = 0; phasor < pmu.phasors.size(); ++phasor)
    rounding = std::max(rounding, c37118::scale_rounding(pmu, phasor));
  const bool agrees =
      decoded.unusable == main.stations[station].unusable &&
      std::ranges::all_of(model().breakers_of(station),
                          [&](grid::BreakerIndex i) { return breakers[i] == main.breakers[i]; }) &&
      (decoded.unusable || (are_same(static_cast<float>(decoded.frequency_hz), frequency.hz) &&
                            are_same(static_cast<float>(decoded.rocof_hz_s), frequency.hz_per_s))) &&
      std::ranges::equal(values_pu, std::span(main.values_pu).subspan(spec.first_channel, spec.channel_count),
                         [&](Complex one, Complex other) {
                           return are_same_phasor(one, other) ||
                                  std::abs(one - other) < rounding * std::abs(one);
                         });
  // The finer scale counts, whichever copy came first. Only once, or a run of copies could walk the values.
  if (agrees && rounding > 0 && decoder.is_of_cfg3() && !std::exchange(copies_[station].is_of_cfg3, true))
    std::ranges::copy(values_pu, writable().readings.values_pu.begin() + spec.first_channel);
  if (agrees && !decoded.unusable) flag_if_outdated(station, decoder);
  return agrees;
}

// By any of the copies that say the same, whichever came first.
void SlotReadings::flag_if_outdated(grid::StationIndex station, const frames::Decoder& decoder) {
  Copies& spec = copies_[station];
  if (!decoder.may_be_outdated() || std::exchange(spec.may_be_outdated, true)) return;
  for (grid::ChannelIndex channel = spec.first_channel; channel < spec.first_channel + spec.channel_count;
       ++channel) {
    if (std::ranges::count(decoder.absent_channels(), channel) > 0) continue;
    writable().readings.remarks.push_back({estimation::Subject::channel, channel,
                                           estimation::Verdict::flagged, Reason::configuration_unconfirmed});
  }
  ++revision_;
}

void SlotReadings::decode_as_main(grid::StationIndex station, const frames::Decoder& decoder,
                                  const wire::FrameRecord& record, NodeId via) {
  SlotInput& input = writable();
  Copies& spec = copies_[station];
  spec.checksum = checksum_of(record, decoder);
  spec.is_of_cfg3 = decoder.is_of_cfg3();
  const frames::Decoded decoded = decoder.decode_fed(
      record, std::span(input.readings.values_pu).subspan(spec.first_channel, spec.channel_count),
      input.readings.breakers);
  input.readings.stations[station] = {decoded.unusable, via, 0, decoder.sends_integers(),
                                      static_cast<float>(decoded.frequency_hz - decoder.nominal_hz())};
  if (decoded.unusable) return;
  input.frequencies[station] = {static_cast<float>(decoded.frequency_hz),
                                static_cast<float>(decoded.rocof_hz_s)};
  for (const grid::ChannelIndex channel : decoder.absent_channels()) {
    input.readings.remarks.push_back(
        {estimation::Subject::channel, channel, estimation::Verdict::missing, Reason::channel_not_in_frame});
  }
  for (const grid::ChannelIndex channel : decoder.lone_phases()) {
    input.readings.remarks.push_back(
        {estimation::Subject::channel, channel, estimation::Verdict::flagged, Reason::one_phase});
  }
  flag_if_outdated(station, decoder);
  for (const grid::BreakerIndex breaker : decoder.absent_breakers()) {
    input.readings.remarks.push_back(
        {estimation::Subject::breaker, breaker, estimation::Verdict::missing, Reason::channel_not_in_frame});
  }
  ++revision_;
}

void SlotReadings::add_rival(grid::StationIndex station, const frames::Decoder& decoder,
                             const wire::FrameRecord& record, std::uint64_t fingerprint, NodeId via) {
  Copies& copies = copies_[station];
  // The cap is for each concentrator, so that one can't use up another's room.
  int from_same_path = input_->readings.stations[station].via == via;
  for (std::int32_t rival = copies.last_rival; rival >= 0; rival = rivals_[rival].previous) {
    if (rivals_[rival].fingerprint == fingerprint) return;
    from_same_path += input_->readings.rivals[rival].via == via;
  }
  if (from_same_path >= wire::feed_copies_max) return;

  estimation::Readings& readings = writable().readings;
  estimation::RivalCopy rival{station, via, std::vector<Complex>(copies.channel_count)};
  const std::span breakers = scratch_breakers(model());
  const bool usable = !decoder.decode_fed(record, rival.values_pu, breakers).unusable;

  std::uint16_t checksum = checksum_of(record, decoder);
  const bool takes_over = usable && !has_usable_frame(station);
  if (takes_over) {
    // A spoiled copy that came first must not hide a sound one: they change places.
    rival.via = readings.stations[station].via;
    std::swap(fingerprint, copies.fingerprint);
    checksum = copies.checksum;
    decode_as_main(station, decoder, record, via);
    std::ranges::fill(rival.values_pu, Complex{no_value, no_value});
  } else if (usable) {
    for (const grid::BreakerIndex i : input_->model->breakers_of(station)) {
      if (breakers[i] != readings.breakers[i]) rival.breakers.emplace_back(i, breakers[i]);
    }
    input_->frequencies[station] = {};
  } else {
    std::ranges::fill(rival.values_pu, Complex{no_value, no_value});
  }
  // Two paths may have trimmed one frame differently, and the archive has it once.
  for (std::int32_t at = copies.last_rival; at >= 0 && !takes_over; at = rivals_[at].previous) {
    const estimation::RivalCopy& known = readings.rivals[at];
    if (rivals_[at].checksum == checksum && known.breakers == rival.breakers &&
        std::ranges::equal(known.values_pu, rival.values_pu, are_same_phasor))
      return;
  }
  readings.rivals.push_back(std::move(rival));
  rivals_.push_back({fingerprint, copies.last_rival, checksum});
  copies.last_rival = static_cast<std::int32_t>(rivals_.size() - 1);
  ++revision_;
}

}  // namespace meridian::estimator
