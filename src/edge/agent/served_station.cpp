#include "agent/served_station.hpp"

#include <fcntl.h>
#include <sys/file.h>

#include "agent/boot_clock.hpp"
#include "base/log.hpp"
#include "frames/sighting.hpp"
#include "site/history/history.hpp"

namespace meridian::agent {
namespace {

constexpr Duration held_live_max = 1s;  // A frame that was held no longer than this still goes out at once.
constexpr Duration time_patience = 3s;
constexpr const char* told_file = "told";
constexpr std::uint32_t told_format = 1;

struct ToldFile {
  std::uint32_t format = 0;
  Digest hash{};
  std::vector<station::ToldTime> times;
  MERIDIAN_FIELDS(format, hash, times)
};

bool needs_an_agent(const site::Site& site, StationId id, Slot from) {
  return std::ranges::any_of(site.models.from(from), [&](const site::ModelVersion& version) {
    const grid::StationIndex index = version.model->find_station(id);
    return index >= 0 && version.model->stations[index].address.empty();
  });
}

std::shared_ptr<net::Tls> tls_of(const site::Site& site, StationId id) {
  return std::make_shared<net::Tls>(site.credential_of(fmt::format("station-{}", id)));
}

// Whether this machine's clock alone says that the station's time with an agent is over.
bool is_over_by_own_clock(const site::Site& site, StationId id) {
  return !needs_an_agent(site, id, site.slot_at(wall_clock())) &&
         needs_an_agent(site, id, surely_reached(site));
}

// Dials a station's concentrators only to be told the time.
struct TimeQuery {
  TimeQuery(station::Hub& hub, const site::Site& site, StationId id, Instant earliest)
      : links(hub, tls_of(site, id)),
        sender(station::route_of(site, id, earliest), links, spool, {},
               {.datagrams = false, .seed = id, .clock = read_boot_clock}) {
    links.drive(sender);
  }

  station::NetLinks links;
  station::MemorySpool spool{1};
  station::Sender sender;
};

// Two agents on one folder would overwrite each other's frames. The lock ends with the process.
net::Socket lock_folder(const std::filesystem::path& folder) {
  net::Socket lock(open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (flock(lock.descriptor(), LOCK_EX | LOCK_NB) != 0)
    throw Error("{}: another agent is using this spool", folder.string());
  return lock;
}

station::Birth birth_of(const station::Sender& sender, Instant stamp, const devices::Arrival& arrival) {
  // In this order, so that a delay between the readings makes no frame seem older than it is.
  const Duration held = net::steady_clock() - arrival.at;
  const station::ClockReading clock = read_boot_clock();
  const Instant read_at = wall_clock() - held;
  station::Birth birth{.latest = {clock.boot, clock.time - held},
                       .doubt_ms = static_cast<std::uint32_t>(arrival.doubt / 1ms),
                       .archive_only = arrival.may_be_misread};
  birth.disputed = sender.dispute(stamp, read_at, birth);
  return birth;
}

// Like the session's file, it is no reason to stop.
std::vector<station::ToldTime> read_told_times(Disk& disk) {
  try {
    const std::optional<Bytes> content = disk.read_whole(told_file);
    if (!content) return {};
    const auto [format, hash, times] = decode<ToldFile>(*content);
    if (format == told_format && hash == sha256(encode(times))) return times;
    throw Malformed("it is damaged, or of another format");
  } catch (const Error& error) {
    log::warn("the file '{}' is of no use: {}", told_file, error.what());
    return {};
  }
}

void save_told_times(Disk& disk, const std::vector<station::ToldTime>& times) {
  try {
    disk.replace_whole(told_file, encode(ToldFile{told_format, sha256(encode(times)), times}));
  } catch (const DiskError& error) {
    log::warn("the file '{}' can't be saved: {}", told_file, error.what());
  }
}

}  // namespace

Slot surely_reached(const site::Site& site) {
  const Slot present = site.slot_at(wall_clock());
  if (!site.history || site.history->changes.empty()) return present;
  return std::min(present, site::slot_for_commands(site, site.history->changes.back()->by.issued));
}

frames::Prover prover_for(const site::Site& site, StationId id, Instant now) {
  const Slot present = site.slot_at(now);
  if (site.models.station_from(id, present) == nullptr)
    throw Error("{} has no station {}", site.folder.string(), id);
  bool signs = std::filesystem::exists(site::station_secret_file(site.folder, id));
  for (const site::ModelVersion& version : site.models.from(present)) {
    const grid::StationIndex index = version.model->find_station(id);
    signs |= index >= 0 && version.model->stations[index].is_signed();
  }
  if (!needs_an_agent(site, id, present)) {
    throw Error(
        "station {} has an address in stations.csv, so concentrators read it themselves: remove that first",
        id);
  }
  return frames::Prover(signs ? site::station_secret(site, id) : site::StationSecret{});
}

station::ToldTime time_to_start_by(const site::SitePtr& site,
                                   std::span<const devices::WantedStation> stations) {
  const Instant earliest = site->settings.rate.time_of(surely_reached(*site));
  if (std::ranges::any_of(stations, [&](const devices::WantedStation& one) {
        return needs_an_agent(*site, one.station, site->slot_at(wall_clock()));
      }))
    return {earliest, read_boot_clock()};
  net::Loop loop;
  station::Hub hub(loop, site);
  std::deque<TimeQuery> queries;
  for (const devices::WantedStation& one : stations) {
    try {
      if (is_over_by_own_clock(*site, one.station)) queries.emplace_back(hub, *site, one.station, earliest);
    } catch (const Error& error) {
      log::warn("station {} can't ask for the time: {}", one.station, error.what());
    }
  }
  net::Timer pause(loop, [&loop] { loop.stop(); });
  for (const Duration limit = net::steady_clock() + time_patience;
       !queries.empty() && net::steady_clock() < limit;) {
    pause.start_in(10ms);
    loop.run();
    for (const TimeQuery& query : queries) {
      if (!query.sender.told_times().empty()) return query.sender.told_times().back();
    }
  }
  if (!queries.empty())
    log::warn(
        "by this machine's clock the station needs no agent any more, but no concentrator confirms the time");
  return {earliest, read_boot_clock()};
}

ServedStation::Warrant::Warrant(const site::Site& site, StationId station, const station::ToldTime& time)
    : id(station),
      start_time(is_over_by_own_clock(site, id) ? std::optional(time) : std::nullopt),
      prover(prover_for(site, id, own_time())) {}

Instant ServedStation::Warrant::own_time() const {
  return start_time ? start_time->time_at(read_boot_clock().time) : wall_clock();
}

ServedStation::ServedStation(station::Hub& hub, site::SitePtr site, const Warrant& warrant, Options options,
                             SpoolWriter::Run run_writes)
    : site_(std::move(site)),
      warrant_(warrant),
      options_(std::move(options)),
      disk_(open_disk(options_.folder)),
      lock_(lock_folder(options_.folder)),
      spool_(
          *disk_, id(), options_.spool_bytes_max,
          [this](const frames::StationConfiguration& configuration, ByteView frame) {
            return warrant_.prover.prove(configuration, frame);
          },
          std::move(run_writes)),
      links_(hub, tls_of(*site_, id())),
      route_(station::route_of(*site_, id(), warrant_.own_time())),
      sender_(route_, links_, spool_,
              {.on_outcome = [this](Instant, const station::SpooledFrame& spooled,
                                    station::Outcome outcome) { on_outcome(spooled, outcome); }},
              {.datagrams = options_.datagrams,
               .seed = id(),
               .clock = read_boot_clock,
               .prove_anew = [this](const station::SpooledFrame& spooled) { return prove_anew(spooled); }}) {
  links_.drive(sender_);
  links_.on_failure = [this](NodeId concentrator, const std::string& cause) {
    const site::NodeSpec* node = site_->find_node(concentrator);
    if (node != nullptr && std::exchange(failures_[concentrator], cause) != cause)
      log::warn("{}{}: {}", options_.log_prefix, node->name, cause);
  };
  log::info("spool {} holds {} frames", options_.folder.string(), sender_.unsettled());
  sender_.recall(read_told_times(*disk_));
}

Instant ServedStation::present() const {
  const station::ClockReading clock = read_boot_clock();
  const std::vector<station::ToldTime>& told = sender_.told_times();
  if (!devices_epoch_ || told.empty() || told.back().at.boot != clock.boot) return warrant_.own_time();
  std::array times{wall_clock(), *devices_epoch_ + net::steady_clock(), told.back().time_at(clock.time)};
  std::ranges::sort(times);
  return times[1];
}

void ServedStation::submit_data(const frames::StationConfiguration& configuration, ByteView frame,
                                const devices::Arrival& arrival) {
  const auto placement = frames::place_frame_or_sighting(configuration, frame, site_->settings.rate);
  const Slot slot = placement ? placement->slot : 0;
  if (placement && configuration.doubt == frames::Doubt::none)
    devices_epoch_ = site_->settings.rate.time_of(slot) - arrival.at;
  submit(configuration, slot, frame, warrant_.prover.prove_next(configuration, frame, last_link_), arrival);
}

void ServedStation::submit_sighting(const frames::StationConfiguration& configuration, ByteView frame,
                                    const devices::Arrival& arrival) {
  submit(configuration, frames::place_sighting(frame, site_->settings.rate).value().slot, frame,
         warrant_.prover.prove(configuration, frame), arrival);
}

void ServedStation::submit(const frames::StationConfiguration& configuration, Slot slot, ByteView frame,
                           ByteView proof, const devices::Arrival& arrival) {
  if (std::exchange(config_, configuration.tag) != configuration.tag)
    sender_.set_configuration(configuration);
  const bool is_fresh = arrival.live || (configuration.doubt == frames::Doubt::none &&
                                         net::steady_clock() - arrival.at < held_live_max);
  sender_.submit(wall_clock(), slot, frame, proof, is_fresh,
                 birth_of(sender_, site_->settings.rate.time_of(slot), arrival));
}

void ServedStation::on_outcome(const station::SpooledFrame& spooled, station::Outcome outcome) {
  if (!frames::is_sighting(spooled.frame)) ++outcomes_.at(static_cast<std::size_t>(outcome));
}

std::optional<Bytes> ServedStation::prove_anew(const station::SpooledFrame& spooled) const {
  const bool is_lost = warrant_.prover.replaces_lost_key(*site_, id(), spooled.proof);
  if (!is_lost && (site_->revoked_serials.epoch == 0 || spooled.proof.empty())) return std::nullopt;
  const auto configuration = frames::parse_configuration(id(), spool_.configuration(spooled.config));
  if (!is_lost && !warrant_.prover.may_be_of_namesake(*site_, *configuration, spooled.frame, spooled.proof))
    return std::nullopt;
  return warrant_.prover.prove(*configuration, spooled.frame);
}

void ServedStation::set_site(site::SitePtr site, const std::optional<frames::Prover>& prover) {
  site_ = std::move(site);
  if (prover) warrant_.prover = *prover;
}

bool ServedStation::follow_route() {
  if (station::Route route = station::route_of(*site_, id(), present()); route != route_)
    sender_.set_route(wall_clock(), route_ = std::move(route));
  if (const auto before = std::exchange(paths_, sender_.live_paths()); before == paths_) return false;
  for (const NodeId concentrator : paths_) failures_.erase(concentrator);
  return true;
}

std::function<void()> ServedStation::take_sync() {
  std::vector<station::ToldTime> times = sender_.told_times();
  if (!times.empty() && std::exchange(last_told_, times.back().time) == times.back().time) times.clear();
  return [this, times = std::move(times)] {
    spool_.sync();
    if (!times.empty()) save_told_times(*disk_, times);
  };
}

void ServedStation::report(std::size_t frames_held) const {
  std::string paths;
  for (const NodeId concentrator : sender_.live_paths()) paths += " " + site_->find_node(concentrator)->name;
  log::info("{}streaming to{}; frames acknowledged {}, refused {}, dropped {}, waiting {}",
            options_.log_prefix, paths.empty() ? " no concentrator" : paths, outcomes_[0], outcomes_[1],
            outcomes_[2], sender_.unsettled() + frames_held);
}

}  // namespace meridian::agent
