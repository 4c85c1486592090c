#include "archive/reader/export.hpp"

#include "archive/reader/export_table.hpp"
#include "c37118/big_endian.hpp"
#include "site/history/history.hpp"

namespace meridian::archive {
namespace {

using tables::CsvWriter;

bool has_corrections(const grid::Model& model) {
  return std::ranges::any_of(model.channels,
                             [](const grid::Channel& channel) { return channel.correction != Complex{1}; });
}

// By stream id, which two devices may share: a reader goes by the last configuration with a frame's id.
using Announced = std::map<std::uint16_t, wire::ConfigTag>;

class OriginalFrames final : public Part {
 public:
  OriginalFrames(const Query& query, const Sink& sink, Announced& announced)
      : query_(query), sink_(sink), announced_(announced) {}

  void add(const StationSlot& slot) override {
    for (const CheckedFrame& frame : slot.frames) {
      // A frame's own status speaks for itself.
      const bool has_remark = frame.copies > 1 || frame.timing.quality != wire::TimeQuality::good ||
                              frame.has_unknown_configuration() || frame.is_unconfirmed() ||
                              frame.is_by_unlisted_path ||
                              (query_.remarks_provisional && frame.is_provisional());
      if (frame.is_reading())
        frames_.emplace_back(&slot.block, frame.item,
                             has_remark ? frame.quality(query_.remarks_provisional) : "");
    }
  }

  void finish() override {
    std::string bytes;
    for (const auto& [block, item, remark] : frames_) {
      const auto [known, is_new] =
          announced_.try_emplace(c37118::load<std::uint16_t>(&item.body[4]), item.tag);
      if (is_new || std::exchange(known->second, item.tag) != item.tag)
        bytes += as_text(*block->find_configuration(item.tag)->bytes);
      if (!remark.empty()) {
        c37118::Header header = c37118::read_header(item.body).value();
        header.type = c37118::FrameType::header;
        bytes += as_text(c37118::encode_frame(header, as_bytes(remark)));
      }
      bytes += as_text(item.body);
    }
    sink_(bytes);
  }

 private:
  const Query& query_;
  const Sink& sink_;
  Announced& announced_;
  std::vector<std::tuple<const Block*, Item, std::string>> frames_;
};

constexpr std::string_view binary_magic = "MRIDNBIN";
constexpr std::uint32_t binary_format = 1;

struct BinaryTable {
  StationId station = 0;
  std::vector<std::string> channels;
  std::vector<Instant> times;
  std::vector<std::uint16_t> statuses;
  std::vector<std::uint8_t> qualities;
  std::vector<float>
      values;  // For each row: real and imaginary part of each channel, frequency, its rate of change.
  MERIDIAN_FIELDS(station, channels, times, statuses, qualities, values)

  static constexpr std::uint8_t conflict = 1, unverified = 2, unusable = 4, late = 8, unconfirmed = 16,
                                provisional = 32, unlisted = 64;
};

class BinaryTables final : public Part {
 public:
  BinaryTables(const Query& query, const Sink& sink) : query_(query), sink_(sink) {}

  void add(const StationSlot& slot) override {
    if (&slot.model != model_) start_table(slot);
    BinaryTable& table = tables_.back();
    for (const CheckedFrame& frame : slot.frames) {
      if (!frame.is_reading() || chosen_.empty()) continue;
      table.times.push_back(frame.time);
      table.statuses.push_back(frame.decoded.status);
      table.qualities.push_back(
          (frame.copies > 1 ? BinaryTable::conflict : 0) |
          (frame.judgement == Judgement::unverified ? BinaryTable::unverified : 0) |
          (frame.objection() ? BinaryTable::unusable : 0) | (frame.timing.is_late() ? BinaryTable::late : 0) |
          (frame.is_unconfirmed() ? BinaryTable::unconfirmed : 0) |
          (frame.is_by_unlisted_path ? BinaryTable::unlisted : 0) |
          (query_.remarks_provisional && frame.is_provisional() ? BinaryTable::provisional : 0));
      for (const std::size_t channel : chosen_) {
        table.values.push_back(static_cast<float>(frame.values_pu[channel].real()));
        table.values.push_back(static_cast<float>(frame.values_pu[channel].imag()));
      }
      table.values.push_back(static_cast<float>(frame.decoded.frequency_hz));
      table.values.push_back(static_cast<float>(frame.decoded.rocof_hz_s));
    }
  }

  void close() override {
    for (const BinaryTable& table : std::exchange(tables_, {})) {
      if (!table.times.empty()) Writer{encoded_}(table);
    }
  }

  void finish() override { sink_(as_text(encoded_)); }

 private:
  void start_table(const StationSlot& slot) {
    model_ = &slot.model;
    BinaryTable& table = tables_.emplace_back(BinaryTable{slot.station()});
    chosen_.clear();
    for (std::size_t channel = 0; channel < slot.channels.size(); ++channel) {
      if (!query_.wants(slot.channels[channel])) continue;
      chosen_.push_back(channel);
      table.channels.push_back(slot.channels[channel].name);
    }
    table.times.reserve(slot.block.size());
    table.values.reserve(slot.block.size() * (2 * chosen_.size() + 2));
  }

  const Query& query_;
  const Sink& sink_;
  const grid::Model* model_ = nullptr;
  std::vector<std::size_t> chosen_;
  std::vector<BinaryTable> tables_;
  Bytes encoded_;
};

}  // namespace

QueryResult export_readings(ArchiveReader& reader, const Query& query, const Sink& sink) {
  // Under another name, so that `meridian estimate` can't take volts for per unit.
  const bool per_unit = query.units == frames::Units::per_unit;
  std::vector<std::string_view> header{"time",  "station", "channel", per_unit ? "magnitude" : "rms",
                                       "angle", "quality"};
  if (!per_unit) header.emplace_back("unit");
  // So that `estimate` doesn't apply the corrections of channels.csv a second time, and `commission` can put
  // another table's in their place. A span from before a site's first correction says so too.
  const bool says_corrected =
      std::ranges::any_of(
          reader.site()->models,
          [](const site::ModelVersion& version) { return has_corrections(*version.model); }) ||
      reader.site()->any_model_between(query.range.from, query.range.until, has_corrections);
  if (says_corrected) header.insert(header.end(), {"corrected", "correction_ratio", "correction_angle"});
  return export_table(reader, query, sink, header, [&](CsvWriter& table, const StationSlot& slot) {
    const Instant time = slot.time();
    for (const CheckedFrame& frame : slot.frames) {
      if (!frame.is_reading()) continue;
      const std::string quality = frame.quality(query.remarks_provisional);
      for (std::size_t channel = 0; channel < slot.channels.size(); ++channel) {
        const Complex value = frame.values_pu[channel];
        const double magnitude = std::sqrt(std::norm(value));
        if (!std::isfinite(magnitude) || !query.wants(slot.channels[channel])) continue;
        // Finer than a 32-bit float on the wire, for any value above 0.02 pu.
        const tables::Fixed size{magnitude, per_unit ? 9 : 6};
        const auto cells = [&](const auto&... values) { (table.cell(values), ...); };
        cells(time, slot.station(), slot.channels[channel].name, size,
              tables::Fixed{to_degrees(std::arg(value)), 7}, quality);
        if (!per_unit) table.cell(query.unit_of(slot.channels[channel]));
        if (says_corrected) {
          const Complex correction = slot.channels[channel].correction;
          cells("yes", std::abs(correction), to_degrees(std::arg(correction)));
        }
        table.end_row();
      }
    }
  });
}

QueryResult export_frame_list(ArchiveReader& reader, const Query& query, const Sink& sink) {
  const site::Site& site = *reader.site();
  return export_table(reader, query, sink,
                      {"time", "station", "judgement", "quality", "concentrator", "delay_ms", "configuration",
                       "frame", "proof"},
                      [&](CsvWriter& table, const StationSlot& slot) {
                        for (const CheckedFrame& frame : slot.frames) {
                          const Item& item = frame.item;
                          table.row(slot.time(), slot.station(), to_string(frame.judgement),
                                    frame.is_reading() ? frame.quality(query.remarks_provisional) : "",
                                    item.via != 0 ? site::name_of_node(site, item.via) : "",
                                    frame.timing.delay_ms, to_hex(encode(item.tag)), to_hex(item.body),
                                    to_hex(item.proof));
                        }
                      });
}

QueryResult export_c37118(ArchiveReader& reader, const Query& query, const Sink& sink) {
  Announced announced;
  return scan(reader, query, ScanOrder::by_time,
              [&] { return std::make_unique<OriginalFrames>(query, sink, announced); });
}

QueryResult export_binary(ArchiveReader& reader, const Query& query, const Sink& sink) {
  validate(*reader.site(), query);
  sink(std::string(binary_magic).append(as_text(encode(binary_format))));
  return scan(reader, query, ScanOrder::by_block,
              [&] { return std::make_unique<BinaryTables>(query, sink); });
}

}  // namespace meridian::archive
