#include "output/sttp/measured_signals.hpp"

#include <fmt/format.h>

#include <numeric>

#include "frames/decoder.hpp"
#include "frames/partial.hpp"
#include "frames/signal_names.hpp"
#include "output/sttp/quick_angle.hpp"
#include "tables/text.hpp"

namespace meridian::output {
namespace {

std::uint32_t quality_of_frame(std::uint16_t word) {
  namespace bits = c37118::status;
  constexpr std::uint16_t not_of_clocks = bits::invalid | bits::device_error | bits::placed_by_arrival;
  std::uint32_t quality = frames::objection_to(word & ~not_of_clocks, 0) ? sttp::quality::bad_time : 0;
  if ((word & (bits::invalid | bits::device_error)) != 0) quality |= sttp::quality::bad_data;
  if ((word & bits::placed_by_arrival) != 0) quality |= sttp::quality::suspect_time;
  return quality;
}

// In the order of a data frame.
void add_signals(const c37118::Pmu& pmu, sttp::Device& device) {
  using enum sttp::Kind;
  std::vector<sttp::Signal>& signals = device.signals;
  signals.push_back({sttp::Kind::status, 0, ":STATUS", "C37.118 status word"});
  const auto phasors = frames::SignalNames::of_phasors(pmu);
  for (int i = 0; i < std::ssize(pmu.phasors); ++i) {
    const c37118::PhasorChannel& channel = pmu.phasors[i];
    device.phasors.push_back(
        {i + 1, phasors[i], channel.is_current,
         std::string(sttp::phase_names.at(static_cast<std::size_t>(channel.component)))});
    signals.push_back({magnitude, i + 1, fmt::format("-{}:MAG", phasors[i]),
                       fmt::format("{} in {}", phasors[i], channel.is_current ? "amperes" : "volts")});
    signals.push_back({angle, i + 1, fmt::format("-{}:ANG", phasors[i]), phasors[i] + " in degrees"});
  }
  signals.push_back({frequency, 0, ":FREQ", "Frequency in Hz"});
  signals.push_back({rocof, 0, ":DFDT", "Rate of change of frequency in Hz/s"});
  const auto analogs = frames::SignalNames::of_analogs(pmu);
  for (int i = 0; i < std::ssize(pmu.analogs); ++i)
    signals.push_back({analog, i + 1, fmt::format("-{}:ALOG", analogs[i]), analogs[i]});
  for (int number = 0; const c37118::DigitalWord& word : pmu.digitals) {
    number = std::max(frames::number_of_gathered(word).value_or(0), number + 1);
    signals.push_back({digital, number, fmt::format("-{}:DIGI", number),
                       tables::printable(fmt::format("From bit 0: {}", fmt::join(word.names, ", ")))});
  }
}

}  // namespace

MeasuredSignals::MeasuredSignals(const site::Site& site, std::span<const StationId> stations,
                                 int frames_per_second, SignalList& list)
    : rate_(site.settings.rate), frames_per_second_(frames_per_second), list_(list) {
  for (const StationId id : stations)
    stations_.push_back({id, tables::printable(site.models.station_from(id, 0)->name)});
}

bool MeasuredSignals::has_heard_all() const {
  return std::ranges::all_of(stations_,
                             [](const Station& station) { return station.configuration != nullptr; });
}

void MeasuredSignals::adopt(Station& station, const frames::ConfigurationPtr& configuration) {
  const frames::ConfigurationPtr before = std::exchange(station.configuration, configuration);
  if (before && before->hash == configuration->hash) return;
  const c37118::Pmu& pmu = configuration->pmu();
  sttp::Device device{fmt::format("STATION_{}", station.id), station.name, station.id,
                      std::gcd(frames_per_second_, std::max<int>(configuration->shape.data_rate, 1))};
  c37118::Pmu described = pmu;
  station.words.adopt(pmu.digitals);
  described.digitals = station.words.all();
  add_signals(described, device);
  station.layout = c37118::BlockLayout(pmu);
  station.handles = list_.set(std::move(device));
  if (!station.handles.empty()) {
    const std::span of_words = std::span(station.handles).last(described.digitals.size());
    for (std::size_t i = 0; i < pmu.digitals.size(); ++i) of_words[i] = of_words[station.words.place_of(i)];
    station.handles.resize(station.handles.size() - of_words.size() + pmu.digitals.size());
  }
  station.factors.clear();
  for (std::size_t i = 0; i < pmu.phasors.size(); ++i)
    station.factors.push_back(c37118::phasor_factor(pmu, i));
}

std::vector<sttp::Value> MeasuredSignals::values_of(const Aligner::Row& row) {
  const sttp::Ticks ticks = sttp::ticks_of(rate_.time_of(row.slot));
  std::vector<sttp::Value> values;
  values.reserve(values_most_);
  for (std::size_t place = 0; place < stations_.size(); ++place) {
    if (const std::size_t ahead = place + 2; ahead < stations_.size()) {
      const auto prefetch = [](const auto& array) {
        prefetch_bytes(array.data(), std::span(array).size_bytes());
      };
      prefetch(row.frames[ahead].bytes);
      prefetch(stations_[ahead].handles);
      prefetch(stations_[ahead].factors);
    }
    const Aligner::Frame& frame = row.frames[place];
    Station& station = stations_[place];
    if (!frame.configuration) continue;
    if (station.configuration != frame.configuration) adopt(station, frame.configuration);
    if (station.handles.empty()) continue;

    const c37118::RawBlock block(station.layout, c37118::body_of(frame.bytes));
    const std::uint16_t word = frame.status();
    const std::uint32_t quality = quality_of_frame(word);
    auto handle = station.handles.begin();
    const auto add = [&](double number) {
      const auto sent = static_cast<float>(number);
      // In place: a whole Value would be copied before its fields had been stored, which stalls.
      sttp::Value& value = values.emplace_back();
      value.ticks = ticks;
      value.signal = *handle++;
      value.quality = std::isfinite(sent) ? quality : quality | sttp::quality::bad_data;
      value.number = sent;
    };
    add(word);
    for (std::size_t i = 0; i < station.factors.size(); ++i) {
      const Complex phasor = block.unscaled_phasor(i) * station.factors[i];
      add(std::sqrt(std::norm(phasor)));
      add(to_degrees(quick_angle_rad(phasor)));
    }
    add(block.frequency_hz());
    add(block.rocof_hz_s());
    for (std::size_t i = 0; i < station.layout.analogs; ++i)
      add(c37118::scaled_analog(station.configuration->pmu(), i, block.analog(i)));
    for (std::size_t i = 0; handle != station.handles.end(); ++i) add(block.digital(i));
  }
  values_most_ = std::max(values_most_, values.size());
  return values;
}

}  // namespace meridian::output
