#include "frames/partial.hpp"

#include <charconv>

namespace meridian::frames {
namespace {

// Such frames are cut from no stream's.
bool may_be_gathered(const StationConfiguration& configuration) {
  return configuration.cut == 0 && configuration.pmu().is_from_cfg3 &&
         configuration.pmu().format == c37118::Format{.polar = true};
}

template <class Channel, class Value>
bool are_among(const std::vector<Channel>& channels, const std::vector<Value>& values,
               const std::vector<Channel>& all_channels, const std::vector<Value>& all_values) {
  for (std::size_t index = 0; index < channels.size(); ++index) {
    if (std::isnan(std::real(values[index]))) continue;
    const auto same = std::ranges::find(all_channels, channels[index]);
    if (same == all_channels.end() || all_values[same - all_channels.begin()] != values[index]) return false;
  }
  return true;
}

template <class Channel, class Value>
bool differ(const std::vector<Channel>& channels, const std::vector<Value>& values,
            const std::vector<Channel>& other_channels, const std::vector<Value>& other_values) {
  for (std::size_t index = 0; index < channels.size(); ++index) {
    const auto same = std::ranges::find(other_channels, channels[index]);
    if (same != other_channels.end() &&
        std::islessgreater(values[index], other_values[same - other_channels.begin()]))
      return true;
  }
  return false;
}

// Whether one list is the other with some left out.
template <class Channel>
bool differ_by_omissions(const std::vector<Channel>& one, const std::vector<Channel>& other) {
  const std::vector<Channel>& fewer = one.size() < other.size() ? one : other;
  const std::vector<Channel>& more = one.size() < other.size() ? other : one;
  auto next = fewer.begin();
  for (const Channel& channel : more) next += next != fewer.end() && *next == channel ? 1 : 0;
  return next == fewer.end();
}

// The bits that are the device's own.
std::uint16_t status_said(const c37118::PmuData& data) {
  return (data.status & status_of_absent_word) == status_of_absent_word ? data.status & ~status_of_absent_word
                                                                        : data.status;
}

bool has_a_phasor(const c37118::PmuData& data) {
  return std::ranges::any_of(data.phasors, [](Complex value) { return !std::isnan(value.real()); });
}

}  // namespace

std::optional<int> number_of_gathered(const c37118::DigitalWord& word) {
  const std::string& name = word.names[0];
  std::uint16_t number = 0;
  std::from_chars(name.data() + std::min<std::size_t>(name.size(), 2), name.data() + name.size(), number);
  if (number == 0 || name != fmt::format("DV{}.0", number)) return std::nullopt;
  return number;
}

bool are_gathered_alike(const StationConfiguration& one, const StationConfiguration& other) {
  if (!may_be_gathered(one) || !may_be_gathered(other)) return false;
  c37118::Configuration levelled = one.parsed;
  levelled.pmus.front().nominal_hz = other.pmu().nominal_hz;
  return c37118::read_alike(levelled, other.parsed);
}

bool are_gathered_consistently(const StationConfiguration& one, const StationConfiguration& other) {
  return may_be_gathered(one) && may_be_gathered(other) &&
         differ_by_omissions(one.pmu().phasors, other.pmu().phasors) &&
         differ_by_omissions(one.pmu().analogs, other.pmu().analogs);
}

bool is_part_of(const StationConfiguration& of_part, ByteView part, const StationConfiguration& of_whole,
                ByteView whole) {
  if (!may_be_gathered(of_part) || !may_be_gathered(of_whole) || std::ranges::equal(part, whole))
    return false;
  const c37118::DataFrame lesser = decode_data(of_part.parsed, part),
                          greater = decode_data(of_whole.parsed, whole);
  const c37118::PmuData &some = lesser.pmus.front(), &all = greater.pmus.front();
  const std::uint16_t said = status_said(some);
  const auto agree = [](double value, double other) { return std::isnan(value) || value == other; };
  const bool loses_status =
      said == some.status && (all.status & status_of_absent_word) == status_of_absent_word;
  return lesser.stamp.quality == greater.stamp.quality && (said & ~all.status) == 0 && !loses_status &&
         agree(some.frequency_hz, all.frequency_hz) && agree(some.rocof_hz_s, all.rocof_hz_s) &&
         are_among(of_part.pmu().phasors, some.phasors, of_whole.pmu().phasors, all.phasors) &&
         are_among(of_part.pmu().analogs, some.analogs, of_whole.pmu().analogs, all.analogs) &&
         are_among(of_part.pmu().digitals, some.digitals, of_whole.pmu().digitals, all.digitals);
}

bool is_fragment_beside(const StationConfiguration& of_fragment, ByteView fragment,
                        const StationConfiguration& of_whole, ByteView whole) {
  if (!may_be_gathered(of_fragment) || !may_be_gathered(of_whole)) return false;
  const c37118::DataFrame lesser = decode_data(of_fragment.parsed, fragment),
                          greater = decode_data(of_whole.parsed, whole);
  const c37118::PmuData &some = lesser.pmus.front(), &all = greater.pmus.front();
  if (has_a_phasor(some) || !has_a_phasor(all)) return false;
  return lesser.stamp != greater.stamp ||
         ((status_said(some) & ~all.status) == 0 &&
          !std::islessgreater(some.frequency_hz, all.frequency_hz) &&
          !std::islessgreater(some.rocof_hz_s, all.rocof_hz_s) &&
          !differ(of_fragment.pmu().analogs, some.analogs, of_whole.pmu().analogs, all.analogs) &&
          !differ(of_fragment.pmu().digitals, some.digitals, of_whole.pmu().digitals, all.digitals));
}

}  // namespace meridian::frames
