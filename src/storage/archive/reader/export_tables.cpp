#include "archive/reader/tables.hpp"
#include "grid/base_values.hpp"

namespace meridian::archive {
namespace {

enum class Measured : std::uint8_t { magnitude, angle, mw, mvar, hz, hz_per_s };
constexpr std::array<std::string_view, 6> measured_names{"magnitude", "angle", "mw",
                                                         "mvar",      "hz",    "hz_per_s"};
constexpr std::array<std::string_view, 6> measured_units{"", "degrees", "MW", "Mvar", "Hz", "Hz/s"};
constexpr double voltages_agree_within_pu = 0.1;  // One blown fuse takes a third off.
constexpr double dead_sensor_max_pu = 0.05;       // With what its neighbours induce.
constexpr double idle_current_max_pu = 0.01;

// The columns of one station under one model.
class StationColumns {
 public:
  StationColumns(const Query& query, const std::set<std::size_t>& quantities, const grid::Model& model,
                 StationId station, std::span<const grid::Channel> channels)
      // Volts are phase to neutral.
      : mva_per_unit_(query.units == frames::Units::per_unit ? model.network.base_mva : 3e-6),
        station_(station),
        remarks_provisional_(query.remarks_provisional) {
    for (const grid::Channel& channel : channels)
      bases_.push_back(query.units == frames::Units::per_unit ? 1
                                                              : grid::base_value_of(model.network, channel));
    for (const std::size_t number : quantities) {
      const auto quantity = static_cast<Measured>(number);
      const std::string name(measured_names[number]);
      if (quantity >= Measured::hz) {
        sources_.push_back({quantity});
        names_.push_back({name, std::to_string(station), std::string(measured_units[number])});
        continue;
      }
      for (std::size_t at = 0; at < channels.size(); ++at) {
        const grid::Channel& channel = channels[at];
        if (!query.wants(channel)) continue;
        const std::vector<std::size_t> voltages = voltages_for(channel, channels);
        if (quantity >= Measured::mw && voltages.empty()) continue;
        sources_.push_back({quantity, at, voltages});
        names_.push_back(
            {name, fmt::format("{}/{}", station, channel.name),
             std::string(quantity == Measured::magnitude ? query.unit_of(channel) : measured_units[number])});
      }
    }
  }

  [[nodiscard]] bool empty() const { return sources_.empty(); }
  [[nodiscard]] Table make_table(SlotRate rate) const {
    return {rate, names_, {{"quality", std::to_string(station_)}}};
  }

  void add(const CheckedFrame& frame, Table& table) const {
    table.begin_row(frame.item.slot, frame.time);
    for (const Source& source : sources_) table.add(static_cast<float>(value_of(source, frame)));
    table.add_code(table.code_of(frame.quality(remarks_provisional_)));
  }

 private:
  struct Source {
    Measured quantity{};
    std::size_t channel = 0;
    std::vector<std::size_t> voltages{};
  };

  // The station's voltages at a current's bus.
  static std::vector<std::size_t> voltages_for(const grid::Channel& current,
                                               std::span<const grid::Channel> channels) {
    std::vector<std::size_t> voltages;
    for (std::size_t at = 0; current.kind != grid::ChannelKind::voltage && at < channels.size(); ++at) {
      if (channels[at].kind == grid::ChannelKind::voltage && channels[at].bus == current.bus)
        voltages.push_back(at);
    }
    return voltages;
  }

  // The first, unless another is much nearer to nominal: a sensor may be dead, or on a bar that is switched
  // off. No value if all read nothing while the current flows, as its own bar must then be live.
  [[nodiscard]] Complex voltage_of(const Source& source, const CheckedFrame& frame) const {
    Complex voltage{no_value, no_value};
    double deviation_pu = std::numeric_limits<double>::infinity();
    const auto size_pu = [&](std::size_t at) {
      return std::sqrt(std::norm(frame.values_pu[at])) / bases_[at];
    };
    for (const std::size_t at : source.voltages) {
      if (size_pu(at) < dead_sensor_max_pu && size_pu(source.channel) > idle_current_max_pu) continue;
      const double own_pu = std::abs(size_pu(at) - 1);
      if (own_pu + voltages_agree_within_pu < deviation_pu) {
        voltage = frame.values_pu[at];
        deviation_pu = own_pu;
      }
    }
    return voltage;
  }

  [[nodiscard]] double value_of(const Source& source, const CheckedFrame& frame) const {
    if (source.quantity == Measured::hz) return frame.decoded.frequency_hz;
    if (source.quantity == Measured::hz_per_s) return frame.decoded.rocof_hz_s;
    const Complex value = frame.values_pu[source.channel];
    if (!std::isfinite(std::norm(value))) return no_value;
    if (source.quantity == Measured::magnitude) return std::sqrt(std::norm(value));
    if (source.quantity == Measured::angle) return to_degrees(std::arg(value));
    const Complex power_mva = voltage_of(source, frame) * std::conj(value) * mva_per_unit_;
    return source.quantity == Measured::mw ? power_mva.real() : power_mva.imag();
  }

  double mva_per_unit_;
  StationId station_;
  bool remarks_provisional_;
  std::vector<double> bases_;  // By channel: one per unit, in the query's units.
  std::vector<Source> sources_;
  std::vector<ColumnName> names_;
};

class StationTables final : public Part {
 public:
  StationTables(const Query& query, const std::set<std::size_t>& quantities, SlotRate rate, const Sink& sink)
      : query_(query), quantities_(quantities), rate_(rate), sink_(sink) {}

  void add(const StationSlot& slot) override {
    if (std::exchange(model_, &slot.model) != &slot.model) {
      close();
      columns_.emplace(query_, quantities_, slot.model, slot.station(), slot.channels);
      table_ = columns_->make_table(rate_);
    }
    if (table_->is_full()) close();
    for (const CheckedFrame& frame : slot.frames) {
      if (frame.is_reading() && !columns_->empty()) columns_->add(frame, *table_);
    }
  }

  void close() override {
    if (table_ && table_->size() > 0) table_->move_to(encoded_);
  }

  void finish() override { sink_(as_text(encoded_)); }

 private:
  const Query& query_;
  const std::set<std::size_t>& quantities_;
  SlotRate rate_;
  const Sink& sink_;
  const grid::Model* model_ = nullptr;
  std::optional<StationColumns> columns_;
  std::optional<Table> table_;
  Bytes encoded_;
};

}  // namespace

QueryResult export_tables(ArchiveReader& reader, const Query& query, std::span<const std::string> quantities,
                          const Sink& sink) {
  const site::Site& site = *reader.site();
  const SlotRate rate = site.settings.rate;
  validate(site, query);
  const std::set<std::size_t> chosen = choose_quantities(measured_names, quantities);

  // A station that sent nothing has its columns too, and one that has none isn't read.
  Bytes empty_tables;
  std::map<StationId, std::size_t> channel_counts;
  std::ignore = site.any_model_between(
      query.range.from, std::max(query.range.from, query.range.until - 1), [&](const grid::Model& model) {
        for (const grid::Station& station : model.stations) {
          const auto channels =
              std::span(model.channels).subspan(station.first_channel, station.channel_count);
          const auto count =
              std::ranges::count_if(channels, [&](const grid::Channel& one) { return query.wants(one); });
          if ((!query.stations.empty() && std::ranges::count(query.stations, station.id) == 0) || count == 0)
            continue;
          const StationColumns columns(query, chosen, model, station.id, channels);
          if (!columns.empty() && channel_counts.try_emplace(station.id, count).second)
            columns.make_table(rate).move_to(empty_tables);
        }
        return false;
      });
  const bool has_channels = !chosen.empty() && *chosen.begin() < static_cast<std::size_t>(Measured::hz);
  Query narrowed = query;
  narrowed.stations.clear();
  std::size_t subjects = 0;
  for (const auto& [station, count] : channel_counts) {
    narrowed.stations.push_back(station);
    subjects += has_channels ? count : 1;
  }
  require_bearable_size(query.range, subjects);

  begin_tables(rate, query.range, sink);
  sink(as_text(empty_tables));
  QueryResult result;
  if (!narrowed.stations.empty()) {
    narrowed.channels.clear();  // The parts choose them.
    result = scan(reader, narrowed, ScanOrder::by_block,
                  [&] { return std::make_unique<StationTables>(query, chosen, rate, sink); });
  }
  end_tables(result.completeness, sink);
  return result;
}

}  // namespace meridian::archive
