#include <mutex>

#include "archive/reader/export_table.hpp"
#include "frames/signal_names.hpp"
#include "tables/text.hpp"

namespace meridian::archive {
namespace {

enum class Kind : std::uint8_t { status, phasor, frequency, rocof, analog, digital };

struct Signal {
  std::string name;
  Kind kind{};
  std::size_t index = 0;
  std::string_view unit;
};

std::vector<Signal> signals_of(const c37118::Pmu& pmu) {
  using frames::SignalNames;
  const auto phasors = SignalNames::of_phasors(pmu), analogs = SignalNames::of_analogs(pmu),
             bits = SignalNames::of_bits(pmu);
  std::vector<Signal> signals{{"STAT", Kind::status}};
  for (std::size_t i = 0; i < pmu.phasors.size(); ++i)
    signals.push_back({phasors[i], Kind::phasor, i, pmu.phasors[i].is_current ? "A" : "V"});
  signals.push_back({"FREQ", Kind::frequency, 0, "Hz"});
  signals.push_back({"DFREQ", Kind::rocof, 0, "Hz/s"});
  for (std::size_t i = 0; i < pmu.analogs.size(); ++i) signals.push_back({analogs[i], Kind::analog, i});
  for (std::size_t i = 0; i < 16 * pmu.digitals.size(); ++i) {
    if (pmu.digitals[i / 16].is_in_use(i % 16)) signals.push_back({bits[i], Kind::digital, i});
  }
  return signals;
}

// Its magnitude, and for a phasor its angle in degrees.
std::pair<double, double> value_of(const Signal& signal, const c37118::Pmu& pmu,
                                   const c37118::BlockView& block) {
  switch (signal.kind) {
    case Kind::status:
      return {block.status(), no_value};
    case Kind::phasor: {
      const Complex value = block.phasor(signal.index);
      return {std::sqrt(std::norm(value)), to_degrees(std::arg(value))};
    }
    case Kind::frequency:
      return {block.frequency_hz(), no_value};
    case Kind::rocof:
      return {block.rocof_hz_s(), no_value};
    case Kind::analog:
      return {c37118::scaled_analog(pmu, signal.index, block.analog(signal.index)), no_value};
    case Kind::digital:
      return {block.digital(signal.index / 16) >> signal.index % 16 & 1, no_value};
  }
  return {no_value, no_value};
}

// Each configuration's wanted signals, worked out once. Safe on any thread.
class WantedSignals {
 public:
  using List = std::shared_ptr<const std::vector<Signal>>;

  explicit WantedSignals(const Query& query) : query_(query) {}

  List of(const frames::StationConfiguration& configuration) {
    const std::scoped_lock lock(mutex_);
    auto& [hash, list] = latest_[configuration.station];
    if (list && hash == configuration.hash) return list;
    std::vector<Signal> signals = signals_of(configuration.pmu());
    std::erase_if(signals, [&](const Signal& signal) { return !query_.wants(signal.name); });
    if (!query_.channels.empty()) {
      for (const Signal& signal : signals) found_.insert(tables::lower_case(signal.name));
    }
    hash = configuration.hash;
    return list = std::make_shared<const std::vector<Signal>>(std::move(signals));
  }

  void require_all_found() const {
    for (const std::string& name : query_.channels) {
      if (!latest_.empty() && !found_.contains(tables::lower_case(name)))
        throw Error("none of those frames has a signal named '{}'", name);
    }
  }

 private:
  const Query& query_;
  std::mutex mutex_;
  std::map<StationId, std::pair<Digest, List>> latest_;
  std::set<std::string> found_;
};

bool has_value_of(const CheckedFrame& frame, const std::string& name) {
  const c37118::Pmu& pmu = frame.decoder->configuration().pmu();
  const c37118::BlockView block(pmu, c37118::body_of(frame.item.body));
  return std::ranges::any_of(signals_of(pmu), [&](const Signal& signal) {
    return signal.name == name && std::isfinite(value_of(signal, pmu, block).first);
  });
}

// A fragment's status word is its reader's, and some of its values may only repeat its frame's.
bool is_news_in_fragment(const Signal& signal, std::span<const CheckedFrame> frames) {
  return signal.kind != Kind::status && std::ranges::none_of(frames, [&](const CheckedFrame& frame) {
           return frame.is_reading() && has_value_of(frame, signal.name);
         });
}

}  // namespace

QueryResult export_signals(ArchiveReader& reader, const Query& query, const Sink& sink) {
  constexpr std::array<std::string_view, 6> kinds{"status", "phasor", "frequency",
                                                  "rocof",  "analog", "digital"};
  WantedSignals wanted(query);
  const auto write_rows = [&](tables::CsvWriter& table, const StationSlot& slot) {
    for (const CheckedFrame& frame : slot.frames) {
      const bool is_fragment = frame.judgement == Judgement::fragment;
      if (!frame.is_reading() && !is_fragment) continue;
      const frames::StationConfiguration& configuration = frame.decoder->configuration();
      const c37118::BlockView block(configuration.pmu(), c37118::body_of(frame.item.body));
      const std::string quality = is_fragment ? "fragment" : frame.quality(query.remarks_provisional);
      const WantedSignals::List signals = wanted.of(configuration);
      for (const Signal& signal : *signals) {
        const auto [value, angle] = value_of(signal, configuration.pmu(), block);
        if (!std::isfinite(value) || (is_fragment && !is_news_in_fragment(signal, slot.frames))) continue;
        // The wire has nothing finer than a float.
        table.row(slot.time(), slot.station(), signal.name, kinds.at(static_cast<std::size_t>(signal.kind)),
                  static_cast<float>(value), static_cast<float>(angle), signal.unit, quality);
      }
    }
  };
  Query all_channels = query;
  all_channels.channels.clear();
  QueryResult result =
      export_table(reader, all_channels, sink,
                   {"time", "station", "signal", "kind", "value", "angle", "unit", "quality"}, write_rows);
  wanted.require_all_found();
  return result;
}

}  // namespace meridian::archive
