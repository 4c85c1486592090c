#include "archive/reader/comtrade.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <functional>

#include "tables/text.hpp"

namespace meridian::archive {
namespace {

// A sample's stamp is at most 13 digits of microseconds.
constexpr Duration span_max = std::chrono::days{100};

struct Recording {
  std::string station_name;
  std::vector<grid::Channel> channels;  // Those of every model in the span.
  Instant start;
  double nominal_hz = 0;  // The station's own.
  std::int64_t samples = 0;
  int worst_time_quality = 0;  // COMTRADE has C37.118's codes.
  int leap_second = 0;         // 1 if one was added, 2 if one was deleted.
  bool leap_was_pending = false;

  void note_time_quality(std::uint8_t quality) {
    worst_time_quality = std::max(worst_time_quality, quality & c37118::clock_quality_mask);
    leap_was_pending |= (quality & c37118::leap_pending) != 0;
    if (leap_was_pending && (quality & c37118::leap_occurred) != 0)
      leap_second = (quality & c37118::leap_deleted) != 0 ? 2 : 1;
  }
};

// The format has no quoting, and its files get opened in spreadsheets.
std::string plain(std::string_view name) {
  std::string text = tables::printable(name);
  std::ranges::replace_if(text, [](char c) { return c == ',' || c == ';' || c == '"'; }, ' ');
  text = tables::trim(text);
  return text.find_first_of("=+-@") == 0 ? "'" + text : text;
}

std::string file_name(StationId station, std::string_view extension) {
  return fmt::format("station-{}.{}", station, extension);
}

std::string describe(const Query& query, StationId station, const Recording& recording) {
  std::vector<std::pair<std::string, std::string_view>> analogs;
  for (const grid::Channel& channel : recording.channels) {
    analogs.emplace_back(plain(channel.name) + " magnitude", query.unit_of(channel));
    analogs.emplace_back(plain(channel.name) + " angle", "deg");
  }
  analogs.emplace_back("frequency", "Hz");
  analogs.emplace_back("ROCOF", "Hz/s");
  std::vector<std::string> digitals{"conflict", "unverified", "unusable"};
  for (int bit = 0; bit < 16; ++bit) digitals.push_back(fmt::format("STAT bit {}", bit));
  digitals.emplace_back("steadily late");
  digitals.emplace_back("configuration unconfirmed");
  digitals.emplace_back("unlisted path");

  std::string text = fmt::format("{},{},2013\r\n{},{}A,{}D\r\n", plain(recording.station_name), station,
                                 analogs.size() + digitals.size(), analogs.size(), digitals.size());
  const std::string_view range = query.units == frames::Units::per_unit ? "-99999,99999" : "-9999999,9999999";
  int number = 0;
  for (const auto& [name, unit] : analogs)
    text += fmt::format("{},{},,,{},1,0,0,{},1,1,P\r\n", ++number, name, unit, range);
  number = 0;
  for (const std::string& name : digitals) text += fmt::format("{},{},,,0\r\n", ++number, name);
  const std::string iso = format_time(recording.start);
  const std::string start =
      fmt::format("{}/{}/{},{}", iso.substr(8, 2), iso.substr(5, 2), iso.substr(0, 4), iso.substr(11, 15));
  // No sample rate: there may be gaps, so each sample's own stamp counts.
  return text + fmt::format("{}\r\n0\r\n0,{}\r\n{}\r\n{}\r\nASCII\r\n1\r\n0,0\r\n{:X},{}\r\n",
                            recording.nominal_hz, recording.samples, start, start,
                            recording.worst_time_quality, recording.leap_second);
}

// STTP states none, and release 0.4 gave such a station 60 Hz on any grid.
double nominal_hz_of(const CheckedFrame& frame, const grid::Model& model) {
  const double own_hz = frame.decoder->nominal_hz(), grids_hz = model.network.nominal_hz;
  return std::abs(frame.decoded.frequency_hz - grids_hz) < 5 ? grids_hz : own_hz;
}

bool is_same(const grid::Channel& one, const grid::Channel& other) {
  return one.name == other.name && one.kind == other.kind;
}

// One for each station that the span's models have, with no samples yet.
std::map<StationId, Recording> recordings_for(const site::Site& site, const Query& query) {
  std::map<StationId, Recording> recordings;
  const auto add_channels = [&](const grid::Model& model) {
    for (const grid::Channel& channel : model.channels) {
      std::vector<grid::Channel>& known = recordings[model.stations[channel.station].id].channels;
      if (query.wants(channel) && std::ranges::none_of(known, std::bind_front(is_same, channel)))
        known.push_back(channel);
    }
    return false;
  };
  std::ignore = site.any_model_between(query.range.from, std::max(query.range.from, query.range.until - 1),
                                       add_channels);
  return recordings;
}

class Samples final : public Part {
 public:
  Samples(const Query& query, std::map<StationId, Recording>& recordings, const FileSink& sink)
      : query_(query), recordings_(recordings), sink_(sink) {}

  void add(const StationSlot& slot) override {
    station_ = slot.station();
    for (const CheckedFrame& frame : slot.frames) {
      if (frame.is_reading())
        samples_.push_back({&slot.model,
                            slot.channels,
                            frame,
                            {frame.values_pu.begin(), frame.values_pu.end()},
                            nominal_hz_of(frame, slot.model)});
    }
  }

  void finish() override {
    if (samples_.empty()) return;
    Recording& recording = recordings_[station_];
    if (recording.samples == 0) {
      const Sample& first = samples_.front();
      recording.station_name = first.model->stations[first.model->find_station(station_)].name;
      recording.start = first.frame.time;
      recording.nominal_hz = first.nominal_hz;
    }
    fmt::memory_buffer text;
    for (const Sample& sample : samples_) write(sample, recording, text);
    sink_(file_name(station_, "dat"), {text.data(), text.size()});
  }

 private:
  struct Sample {
    const grid::Model* model;
    std::span<const grid::Channel> channels;
    CheckedFrame frame;
    std::vector<Complex> values_pu;
    double nominal_hz;
  };

  void write(const Sample& sample, Recording& recording, fmt::memory_buffer& text) const {
    const auto out = fmt::appender(text);
    const CheckedFrame& frame = sample.frame;
    recording.note_time_quality(frame.decoded.time_quality);
    const auto analog = [&](double value) {
      std::isfinite(value) ? fmt::format_to(out, ",{:.7g}", value) : fmt::format_to(out, ",");
    };
    fmt::format_to(out, "{},{}", ++recording.samples, (frame.time - recording.start).count());
    for (const grid::Channel& recorded : recording.channels) {
      const auto channel = std::ranges::find_if(
          sample.channels, [&](const grid::Channel& one) { return is_same(one, recorded); });
      const Complex value =
          channel != sample.channels.end() ? sample.values_pu[channel - sample.channels.begin()] : no_value;
      analog(std::abs(value));
      analog(to_degrees(std::arg(value)));
    }
    analog(frame.decoded.frequency_hz);
    analog(frame.decoded.rocof_hz_s);
    fmt::format_to(out, ",{:d},{:d},{:d}", frame.copies > 1, frame.judgement == Judgement::unverified,
                   frame.objection().has_value());
    for (int bit = 0; bit < 16; ++bit) fmt::format_to(out, ",{}", frame.decoded.status >> bit & 1);
    fmt::format_to(out, ",{:d},{:d},{:d}\r\n", frame.timing.is_late(), frame.is_unconfirmed(),
                   frame.is_by_unlisted_path);
  }

  const Query& query_;
  std::map<StationId, Recording>& recordings_;
  const FileSink& sink_;
  StationId station_ = 0;
  std::vector<Sample> samples_;
};

}  // namespace

QueryResult export_comtrade(ArchiveReader& reader, const Query& query, const FileSink& sink) {
  const SlotRate rate = reader.site()->settings.rate;
  if (query.range.until - query.range.from > rate.slots_in(span_max))
    throw Error("a COMTRADE record spans at most 100 days");
  std::map<StationId, Recording> recordings = recordings_for(*reader.site(), query);
  QueryResult result = scan(reader, query, ScanOrder::by_block,
                            [&] { return std::make_unique<Samples>(query, recordings, sink); });
  for (const auto& [station, recording] : recordings) {
    if (recording.samples > 0) sink(file_name(station, "cfg"), describe(query, station, recording));
  }
  return result;
}

}  // namespace meridian::archive
