#include <numeric>
#include <set>

#include "agent/probe.hpp"
#include "devices/sttp/publisher_link.hpp"
#include "tables/text.hpp"

namespace meridian::agent {
namespace {

// Each device that has phasors, or the one that the address names. It keeps its AccessID where it can.
std::vector<devices::WantedStation> stations_to_probe(const sttp::Metadata& metadata,
                                                      const devices::DeviceAddress& address) {
  std::vector<const sttp::Device*> chosen;
  if (address.pmu_id || !address.acronym.empty()) {
    chosen.push_back(&devices::device_of(metadata, {0, address.pmu_id, address.acronym}));
  } else {
    for (const auto& device : metadata) {
      if (!device->phasors.empty() && std::ssize(chosen) < grid::station_id_max)
        chosen.push_back(device.get());
    }
  }
  if (chosen.empty()) throw Error("it offers no device with phasors");
  std::set<int> taken;
  std::vector<devices::WantedStation> stations;
  for (const sttp::Device* device : chosen) {
    const int id = device->access_id;
    const bool is_free = id >= 1 && id <= grid::station_id_max && taken.insert(id).second;
    stations.push_back({static_cast<StationId>(is_free ? id : 0), {}, tables::lower_case(device->acronym)});
    if (device->frames_per_second <= 0) stations.back().usual_rate = grid::station_rate_max;
  }
  for (StationId next = 1; devices::WantedStation & wanted : stations) {
    for (; wanted.station == 0; ++next) wanted.station = taken.contains(next) ? 0 : next;
  }
  return stations;
}

// From the gaps in which no frame is missing. Their mean isn't misled by stamps that are cut to milliseconds.
int rate_shown_by(std::vector<Instant> stamps) {
  std::ranges::sort(stamps);
  std::vector<Duration> gaps;
  for (std::size_t next = 1; next < stamps.size(); ++next) {
    if (stamps[next] != stamps[next - 1]) gaps.push_back(stamps[next] - stamps[next - 1]);
  }
  if (gaps.empty()) return 1;
  std::ranges::sort(gaps);
  gaps.erase(std::ranges::upper_bound(gaps, gaps[gaps.size() / 2] * 3 / 2), gaps.end());
  const double rate = static_cast<double>(gaps.size()) / to_seconds(std::reduce(gaps.begin(), gaps.end()));
  return static_cast<int>(std::clamp<double>(std::round(rate), 1, grid::station_rate_max));
}

}  // namespace

PublisherProbe probe_publisher(const std::string& address_text, const std::filesystem::path& site_folder,
                               Duration span, std::optional<Duration> patience) {
  const devices::DeviceAddress address = devices::parse_address(address_text);
  net::Loop loop;
  net::Timer end(loop, [&] { loop.stop(); });
  end.start_in(patience.value_or(8s));
  std::vector<devices::WantedStation> wanted;
  std::map<devices::WantedStation, ProbeResult> results;
  PublisherProbe found;
  devices::PublisherLink link(
      loop, {address, site_folder},
      {.on_metadata =
           [&](const sttp::Metadata& metadata) { link.want(wanted = stations_to_probe(metadata, address)); },
       .on_frame =
           [&, count = std::size_t{0}](const devices::StationFrames::Frame& frame) mutable {
             if (results.empty()) end.start_in(span);
             if (++count >= ProbeResult::frames_max) loop.stop();
             ProbeResult& result = results[frame.wanted];
             if (!read_alike(result.configuration, frame.configuration->parsed))
               result.configuration = frame.configuration->parsed;
             result.add(frame.bytes, true);
           },
       .on_state = [&](bool, const std::string& trouble) { found.trouble = trouble; }});
  loop.run();
  if (results.empty())
    throw Error("{}: {}", address_text, found.trouble.empty() ? "no data came" : found.trouble);
  for (const devices::WantedStation& station : wanted) {
    if (auto result = results.extract(station)) {
      result.mapped().address = fmt::format("{}{}device={}", devices::name_of_stream(address),
                                            address.partner.empty() ? '?' : '&', station.acronym);
      if (station.usual_rate != 0) {
        result.mapped().is_rate_stated = false;
        result.mapped().configuration.data_rate =
            static_cast<std::int16_t>(rate_shown_by(result.mapped().stamps));
      }
      found.devices.push_back(std::move(result.mapped()));
    } else {
      found.silent.push_back(station.acronym);
    }
  }
  return found;
}

}  // namespace meridian::agent
