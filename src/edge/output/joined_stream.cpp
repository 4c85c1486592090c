#include "output/joined_stream.hpp"

#include <algorithm>

namespace meridian::output {
namespace {

namespace status = c37118::status;

constexpr Duration announcement_time = 1s;
constexpr Duration word_held_for = 10s;

// To CFG-2's 16 bytes. Long names tend to differ at their ends.
void shorten(std::string& name) {
  constexpr std::size_t head_bytes = 8, tail_bytes = 7;
  if (name.size() <= head_bytes + 1 + tail_bytes) return;
  const auto is_inside_character = [&](std::size_t at) { return (name[at] & 0xC0) == 0x80; };
  std::size_t head = head_bytes, tail = name.size() - tail_bytes;
  while (head > 0 && is_inside_character(head)) --head;
  while (is_inside_character(tail)) ++tail;
  name = fmt::format("{}~{}", name.substr(0, head), name.substr(tail));
}

// With no scale that only a CFG-3 could tell, as most clients ask for CFG-2.
c37118::Pmu as_forwarded(c37118::Pmu pmu, StationId id) {
  pmu.id = id;
  pmu.format.float_phasors = true;
  shorten(pmu.name);
  for (c37118::PhasorChannel& phasor : pmu.phasors) {
    shorten(phasor.name);
    phasor.scale = 1;
    phasor.angle_offset_rad = 0;
  }
  for (c37118::AnalogChannel& analog : pmu.analogs) {
    shorten(analog.name);
    if (pmu.is_from_cfg3) analog = {.name = analog.name};
  }
  for (c37118::DigitalWord& word : pmu.digitals) std::ranges::for_each(word.names, shorten);
  pmu.format.float_analogs |= std::exchange(pmu.is_from_cfg3, false);
  return pmu;
}

bool fits_frames(const c37118::Configuration& configuration) {
  try {
    return !c37118::encode_configuration(configuration).empty();
  } catch (const Error&) {
    return false;
  }
}

c37118::PmuData filler_for(const c37118::Pmu& pmu) {
  return {.status = status::invalid,
          .phasors = std::vector<Complex>(pmu.phasors.size(), {no_value, no_value}),
          .analogs = std::vector<double>(pmu.analogs.size(), no_value),
          .digitals = std::vector<std::uint16_t>(pmu.digitals.size())};
}

}  // namespace

JoinedStream::JoinedStream(const site::Site& site, std::span<const StationId> stations,
                           std::uint16_t stream_id, SlotRate rate, int frames_per_second)
    : rate_(rate),
      configuration_{.stream_id = stream_id, .data_rate = static_cast<std::int16_t>(frames_per_second)},
      sources_(stations.size()),
      blocks_(stations.size()) {
  for (const StationId id : stations) {
    configuration_.pmus.push_back(
        as_forwarded({.name = site.models.station_from(id, 0)->name,
                      .nominal_hz = static_cast<int>(site.models.front().model->network.nominal_hz)},
                     id));
  }
  if (!fits_frames(configuration_))
    throw Error("{} stations are more than a C37.118 stream holds", stations.size());
}

bool JoinedStream::has_heard_all() const {
  return std::ranges::all_of(sources_, [](const Source& source) { return source.configuration != nullptr; });
}

std::vector<StationId> JoinedStream::left_out() const {
  std::vector<StationId> ids;
  for (std::size_t place = 0; place < sources_.size(); ++place) {
    if (sources_[place].left_out) ids.push_back(configuration_.pmus[place].id);
  }
  return ids;
}

bool JoinedStream::adopt(const Aligner::Row& row) {
  bool changed = false;
  for (std::size_t place = 0; place < sources_.size(); ++place) {
    Source& source = sources_[place];
    const frames::ConfigurationPtr& latest = row.frames[place].configuration;
    if (!latest) continue;
    const bool is_new = !source.configuration || source.configuration->hash != latest->hash;
    if (is_new) source.words.adopt(latest->pmu().digitals);
    if (!source.words.forget_before(row.slot - rate_.slots_in(word_held_for)) && !is_new) continue;
    source.configuration = latest;
    source.left_out = false;
    c37118::Pmu& pmu = configuration_.pmus[place];
    c37118::Pmu other = latest->pmu();
    other.digitals = source.words.all();
    other = as_forwarded(std::move(other), pmu.id);
    if (other.name == pmu.name && reads_like(other, pmu)) continue;
    other.change_count = pmu.change_count + 1;
    std::swap(pmu, other);
    source.left_out = !fits_frames(configuration_);
    if (source.left_out) {
      pmu = std::move(other);
      continue;
    }
    source.announces_until = row.slot + rate_.slots_in(announcement_time);
    changed = true;
  }
  return changed;
}

void JoinedStream::end_announcements() {
  for (Source& source : sources_) source.announces_until = 0;
}

ByteView JoinedStream::frame_for(const Aligner::Row& row) {
  c37118::Stamp stamp = c37118::stamp_of(rate_.time_of(row.slot), configuration_.time_base);
  for (std::size_t place = 0; place < sources_.size(); ++place) {
    const Aligner::Frame& frame = row.frames[place];
    c37118::PmuData& block = blocks_[place];
    if (!frame.configuration || sources_[place].left_out) {
      block = filler_for(configuration_.pmus[place]);
    } else {
      c37118::DataFrame own = c37118::decode_data(frame.configuration->parsed, frame.bytes);
      block = std::move(own.pmus.front());
      for (std::size_t i = 0; i < block.analogs.size(); ++i)
        block.analogs[i] = c37118::scaled_analog(frame.configuration->pmu(), i, block.analogs[i]);
      const std::size_t words_sent = block.digitals.size();
      block.digitals = sources_[place].words.fill(row.slot, block.digitals);
      block.status = frame.status() | (block.digitals.size() > words_sent ? status::modified : 0);
      stamp.quality |= own.stamp.quality & ~c37118::clock_quality_mask;
    }
    block.status &= ~status::configuration_changing;
    if (row.slot < sources_[place].announces_until) block.status |= status::configuration_changing;
  }
  c37118::encode_data(frame_, configuration_, stamp, blocks_);
  return frame_;
}

}  // namespace meridian::output
