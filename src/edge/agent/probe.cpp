#include "agent/probe.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "agent/channel_places.hpp"
#include "agent/draft_channels.hpp"
#include "devices/reader.hpp"
#include "devices/socket_network.hpp"
#include "frames/decoder.hpp"
#include "frames/signal_names.hpp"
#include "tables/csv_writer.hpp"
#include "tables/text.hpp"

namespace meridian::agent {
namespace {

using tables::printable;

constexpr const char* idle_remark =
    "  This input seems not to be wired up, and is left out of the rows below.\n";

std::string describe_timing(const ProbeResult& result) {
  std::vector<Instant> stamps = result.stamps;
  std::ranges::sort(stamps);
  const std::size_t repeats = std::ranges::unique(stamps).size();
  stamps.resize(stamps.size() - repeats);
  const double stated = result.configuration.frames_per_second();
  const double seconds = to_seconds(stamps.back() - stamps.front());
  std::string text =
      fmt::format("Rate:  {:g} frames/s {}", stated, result.is_rate_stated ? "stated" : "by the stamps");
  if (seconds > 0) {
    text += fmt::format(", {:.2f} seen; {} frames came, {} missing, {} repeated",
                        (stamps.size() - 1) / seconds, result.stamps.size(),
                        std::max(std::lround(seconds * stated) + 1 - std::ssize(stamps), 0L), repeats);
  }
  std::vector<Duration> delays = result.delays;
  std::ranges::sort(delays);
  const Duration median = delays[delays.size() / 2];
  text +=
      fmt::format("\nDelay: {:.1f} ms least, {:.1f} median, {:.1f} most, by this machine's clock\n",
                  to_milliseconds(delays.front()), to_milliseconds(median), to_milliseconds(delays.back()));
  if (median < -1ms || median > 10s) {
    text +=
        "       One of the two clocks is wrong. Frames stamped far from the cluster's time are not used.\n";
  } else if (median > 80ms) {
    text +=
        "       That is above the default wait of 80 ms: raise the site's wait, or it will only make "
        "corrections.\n";
  }
  return text + fmt::format("Clock: {}; the last stamp was {}\n",
                            c37118::describe_time_quality(result.latest.stamp.quality),
                            format_time(result.stamps.back()));
}

std::string describe_pmu(const c37118::Pmu& pmu, const c37118::PmuData& data, std::uint8_t time_quality) {
  constexpr std::array components{
      "zero sequence", "positive sequence", "negative sequence", "", "phase A", "phase B", "phase C"};
  std::string text = "  Status: " + c37118::describe_status(data.status);
  if (const auto objection = frames::objection_to(data.status, time_quality)) {
    text += fmt::format(" (would be excluded: {})", to_string(*objection));
  }
  text += fmt::format("\n  Frequency: {:.4f} Hz, {:+.3f} Hz/s\n", data.frequency_hz, data.rocof_hz_s);
  const auto phasors = frames::SignalNames::of_phasors(pmu), analogs = frames::SignalNames::of_analogs(pmu),
             bits = frames::SignalNames::of_bits(pmu);
  for (std::size_t i = 0; i < pmu.phasors.size(); ++i) {
    const c37118::PhasorChannel& channel = pmu.phasors[i];
    const Complex value = data.phasors[i];
    const std::string reading =
        std::isnan(value.real()) ? "no value"
                                 : fmt::format("{:.2f} {} at {:7.2f}°", std::abs(value),
                                               channel.is_current ? 'A' : 'V', to_degrees(std::arg(value)));
    const std::string_view component = components.at(static_cast<std::size_t>(channel.component));
    text +=
        fmt::format("  {:<18} {:>26}{}{}\n", phasors[i], reading, component.empty() ? "" : "  ", component);
  }
  for (std::size_t i = 0; i < pmu.analogs.size(); ++i) {
    text += fmt::format("  {:<18} {:>12g} (analog)\n", analogs[i],
                        c37118::scaled_analog(pmu, i, data.analogs[i]));
  }
  for (std::size_t bit = 0; bit < 16 * pmu.digitals.size(); ++bit) {
    if (!pmu.digitals[bit / 16].is_in_use(bit % 16)) continue;
    text += fmt::format("  {:<18} {:>12} (digital)\n", bits[bit], data.digitals[bit / 16] >> bit % 16 & 1);
  }
  return text;
}

}  // namespace

void ProbeResult::add(ByteView frame, bool is_live) {
  latest = c37118::decode_data(configuration, frame);
  idle.clear();
  Reader blocks(c37118::body_of(frame));
  for (const c37118::Pmu& pmu : configuration.pmus) {
    const c37118::BlockLayout layout(pmu);
    idle.push_back(frames::is_idle({layout, blocks.raw(c37118::block_bytes(pmu))}, layout));
  }
  stamps.push_back(c37118::time_of(latest.stamp, configuration.time_base));
  if (is_live) delays.push_back(wall_clock() - stamps.back());
}

ProbeResult probe(const std::string& address_text, Duration span, std::optional<Duration> patience) {
  devices::DeviceAddress address = devices::parse_address(address_text);
  const bool is_push = address.transport == devices::Transport::push;
  const bool default_port = is_push && address.data_port == 0;
  address.stream_id = address.stream_id.value_or(1);
  ProbeResult result{devices::name_of_stream(address)};
  if (default_port) address.data_port = 4713;

  net::Loop loop;
  net::Timer end(loop, [&] { loop.stop(); });
  end.start_in(patience.value_or(is_push ? 70s : 8s));
  c37118::Configuration latest;
  bool changed = false;
  devices::SocketNetwork network(loop);
  devices::DeviceReader reader(
      network, address,
      {.on_configuration =
           [&](const c37118::Configuration& configuration) {
             latest = configuration;
             changed = true;
           },
       .on_data =
           [&](const c37118::Header&, ByteView frame, const devices::Arrival& arrival) {
             if (!arrival.live && result.stamps.size() <= 1) return;  // They came before the listening began.
             if (result.stamps.empty()) end.start_in(span);
             if (result.stamps.size() == ProbeResult::frames_max) return loop.stop();
             if (std::exchange(changed, false)) result.configuration = latest;
             result.add(frame, arrival.live);
           },
       .on_trouble = [](const std::string&) {}});
  reader.stop_any_stream_it_starts();
  loop.run();
  if (result.stamps.empty())
    throw Error("{}: {}", address_text, reader.trouble().empty() ? "no data came" : reader.trouble());
  return result;
}

std::string describe(const ProbeResult& result) {
  const c37118::Configuration& stream = result.configuration;
  const int type = stream.type == c37118::FrameType::cfg1   ? 1
                   : stream.type == c37118::FrameType::cfg2 ? 2
                                                            : 3;
  std::string text = fmt::format("Stream {}: CFG-{}, {} station(s), time base {}, {} bytes a frame\n{}",
                                 stream.stream_id, type, stream.pmus.size(), stream.time_base,
                                 c37118::data_frame_bytes(stream), describe_timing(result));
  for (std::size_t i = 0; i < stream.pmus.size(); ++i) {
    const c37118::Pmu& pmu = stream.pmus[i];
    text += fmt::format("\nStation {} \"{}\": {} Hz, {} {} phasors\n", pmu.id, printable(pmu.name),
                        pmu.nominal_hz, pmu.format.float_phasors ? "float" : "integer",
                        pmu.format.polar ? "polar" : "rectangular");
    text += describe_pmu(pmu, result.latest.pmus[i], result.latest.stamp.quality);
    if (result.idle[i]) text += idle_remark;
  }
  return text;
}

std::string describe(const PublisherProbe& result) {
  std::string text = fmt::format("An STTP publisher, at which {} device(s) send\n", result.devices.size());
  for (const ProbeResult& device : result.devices) {
    const c37118::Pmu& pmu = device.configuration.pmus.front();
    text += fmt::format("\nStation {} \"{}\"\n{}{}", pmu.id, printable(pmu.name), describe_timing(device),
                        describe_pmu(pmu, device.latest.pmus.front(), device.latest.stamp.quality));
    if (device.idle.front()) text += idle_remark;
  }
  if (!result.silent.empty())
    text += fmt::format("\nThese sent nothing, and are left out of the rows below: {}\n",
                        fmt::join(result.silent, ", "));
  return result.trouble.empty() ? text : fmt::format("{}\nTrouble: {}\n", text, result.trouble);
}

DraftTables draft_tables(std::span<const ProbeResult> results, const grid::Network* network) {
  DraftTables drafts;
  tables::CsvWriter stations(tables::CsvWriter::append_to(drafts.stations),
                             {"station", "name", "address", "rate"});
  std::vector<std::string_view> columns{"station", "channel", "kind", "bus", "to_bus", "circuit"};
  std::optional<ChannelPlacer> placer;
  if (network != nullptr) {
    placer.emplace(*network);
    columns.insert(columns.end(), {"equipment", "end", "proposed", "doubt"});
  }
  tables::CsvWriter channels(tables::CsvWriter::append_to(drafts.channels), columns);
  for (const ProbeResult& result : results) {
    const int rate = result.configuration.data_rate;
    for (std::size_t i = 0; i < result.idle.size(); ++i) {
      if (result.idle[i]) continue;
      const c37118::Pmu& pmu = result.configuration.pmus[i];
      // With the PMU's id in it, the row still works under another station number.
      const bool names_a_device = result.address.starts_with("sttp:");
      stations.row(pmu.id, printable(pmu.name),
                   names_a_device ? result.address : fmt::format("{}&pmu={}", result.address, pmu.id),
                   rate > 0 ? std::to_string(rate) : "");
      const std::vector<DraftChannel> rows = draft_channels(pmu, result.latest.pmus[i]);
      const std::vector<ChannelPlace> places =
          placer ? placer->place(pmu.name, rows) : std::vector<ChannelPlace>(rows.size());
      for (std::size_t row = 0; row < rows.size(); ++row) {
        const ChannelPlace& place = places[row];
        const auto write_with = [&](const auto&... more) {
          channels.row(pmu.id, rows[row].name, rows[row].is_current ? "I" : "V", place.bus, place.to_bus,
                       place.circuit, more...);
        };
        placer ? write_with(place.equipment, place.end, place.caption, place.doubt) : write_with();
      }
    }
  }
  stations.finish();
  channels.finish();
  return drafts;
}

}  // namespace meridian::agent
