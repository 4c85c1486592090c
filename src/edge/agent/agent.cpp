#include "agent/agent.hpp"

#include <fcntl.h>
#include <sys/file.h>

#include <csignal>

#include "agent/boot_clock.hpp"
#include "agent/disk_spool.hpp"
#include "agent/session_file.hpp"
#include "base/log.hpp"
#include "devices/station_split.hpp"
#include "frames/proof.hpp"
#include "net/run_on.hpp"
#include "site/history.hpp"
#include "station/net_links.hpp"

namespace meridian::agent {
namespace {

constexpr Duration sync_interval = 1s;
constexpr Duration held_live_max = 1s;  // A frame that was held no longer than this still goes out at once.
constexpr Duration hand_over_patience = 3s;
constexpr Duration time_patience = 3s;
constexpr int syncs_a_refresh = 5;
constexpr int syncs_a_report = 60;
constexpr const char* told_file = "told";
constexpr std::uint32_t told_format = 1;

struct ToldFile {
  std::uint32_t format = 0;
  Digest hash{};
  std::vector<station::ToldTime> times;
  MERIDIAN_FIELDS(format, hash, times)
};

// This machine's clock may be ahead. Only the site's last change is surely past, with any notice that a
// command gave by itself.
Slot surely_reached(const site::Site& site) {
  const Slot present = site.slot_at(wall_clock());
  if (!site.history || site.history->changes.empty()) return present;
  return std::min(present, site::slot_for_commands(site, site.history->changes.back()->by.issued));
}

// With the models that this machine's clock alone has left behind.
site::SitePtr load_site_in_doubt(const std::filesystem::path& folder) {
  site::SitePtr site = site::load_site(folder);
  const Slot first = surely_reached(*site);
  if (!site->history || first >= site->models.front().from_slot) return site;
  const auto wider = std::make_shared<site::Site>(*site);
  wider->models = site::Timetable(site->history->models->versions_from(first, first));
  return wider;
}

bool needs_an_agent(const site::Site& site, StationId id, Slot from) {
  return std::ranges::any_of(site.models.from(from), [&](const site::ModelVersion& version) {
    const grid::StationIndex index = version.model->find_station(id);
    return index >= 0 && version.model->stations[index].address.empty();
  });
}

std::shared_ptr<net::Tls> tls_of(const site::Site& site, StationId id) {
  return std::make_shared<net::Tls>(site.credential_of(fmt::format("station-{}", id)));
}

// Nothing unless this machine's clock alone says that the agent's time is over. A concentrator is then asked,
// before the device is touched, which may by now be another's to read. With no answer the agent runs, as one
// would that had never stopped.
std::optional<station::ToldTime> time_to_start_by(const site::SitePtr& site, StationId id) {
  const Slot reached = surely_reached(*site);
  if (needs_an_agent(*site, id, site->slot_at(wall_clock())) || !needs_an_agent(*site, id, reached))
    return std::nullopt;
  const Instant earliest = site->settings.rate.time_of(reached);
  net::Loop loop;
  station::Hub hub(loop, site);
  station::NetLinks links(hub, tls_of(*site, id));
  station::MemorySpool spool(1);
  station::Sender sender(station::route_of(*site, id, earliest), links, spool, {},
                         {.datagrams = false, .seed = id, .clock = read_boot_clock});
  links.drive(sender);
  net::Timer pause(loop, [&loop] { loop.stop(); });
  const Duration limit = net::steady_clock() + time_patience;
  while (sender.told_times().empty() && net::steady_clock() < limit) {
    pause.start_in(10ms);
    loop.run();
  }
  if (!sender.told_times().empty()) return sender.told_times().back();
  log::warn(
      "by this machine's clock the station needs no agent any more, but no concentrator confirms the time");
  return station::ToldTime{earliest, read_boot_clock()};
}

// It signs if it has a key, or any of the models wants that. A proof does no harm to a frame that needs none,
// and this machine's clock may be wrong about which model holds.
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

devices::DeviceAddress address_in(const AgentOptions& options) {
  devices::DeviceAddress address = devices::parse_address(options.device);
  address.stream_id = address.stream_id.value_or(options.station);
  if (address.transport == devices::Transport::push && address.data_port == 0) address.data_port = 4713;
  return address;
}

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

class Agent {
 public:
  Agent(net::Loop& loop, const AgentOptions& options, site::SitePtr site, devices::DeviceSockets inherited)
      : loop_(loop),
        id_(options.station),
        site_(std::move(site)),
        start_time_(time_to_start_by(site_, id_)),
        prover_(prover_for(*site_, id_, own_time())),
        folder_(options.spool.empty() ? site_->folder / "data" / fmt::format("station-{}", id_)
                                      : options.spool),
        disk_(open_disk(folder_)),
        lock_(lock_folder(folder_)),
        spool_(*disk_, id_, options.spool_bytes_max, run_writes()),
        session_file_(*disk_, devices::name_of_stream(address_in(options))),
        hub_(loop, site_),
        links_(hub_, tls_of(*site_, id_)),
        route_(station::route_of(*site_, id_, own_time())),
        sender_(route_, links_, spool_,
                {.on_outcome = [this](Instant, const station::SpooledFrame& spooled,
                                      station::Outcome outcome) { on_outcome(spooled, outcome); }},
                {.datagrams = options.datagrams, .seed = id_, .clock = read_boot_clock}),
        ports_(loop),
        reader_(loop, ports_, address_in(options),
                {.on_configuration =
                     [this, wanted = devices::WantedStation{id_, address_in(options).pmu_id}](
                         const c37118::Configuration& stream) {
                       split_.emplace(stream, std::span(&wanted, 1), complain, std::exchange(stream_, stream),
                                      reader_.needs_pmu_ids());
                       if (const auto& unnamed = split_->unnamed_pmu())
                         complain(
                             fmt::format("if PMU {0} is this station, put pmu={0} in its address: an agent "
                                         "with a new spool needs that",
                                         unnamed->pmu_id.value()));
                       session_changed_ = true;
                     },
                 .on_data = [this](const c37118::Header& header, ByteView frame,
                                   const devices::Arrival& arrival) { on_data(header, frame, arrival); },
                 .on_trouble = complain,
                 .on_sighting = std::bind_front(&Agent::on_sighting, this)},
                std::move(inherited)),
        timer_(loop, [this] { tick(); }),
        asked_to_hand_over_(loop, net::Event::On::signal, SIGUSR2,
                            [this] { hand_over(net::steady_clock() + hand_over_patience); }),
        writing_("spool"),
        chores_("chores") {
    links_.drive(sender_);
    links_.on_failure = [this](NodeId concentrator, const std::string& cause) {
      const site::NodeSpec* node = site_->find_node(concentrator);
      if (node != nullptr && std::exchange(failures_[concentrator], cause) != cause)
        log::warn("{}: {}", node->name, cause);
    };
    log::info("spool {} holds {} frames", folder_.string(), sender_.unsettled());
    sender_.recall(read_told_times(*disk_));
    if (site_->allows(site::Release::v0_4)) reader_.require_pmu_ids();
    session_file_.restore(reader_, reader_.has_inherited_a_port());
    timer_.start_in(sync_interval);
    asked_to_hand_over_.start();
  }

  std::optional<devices::DeviceSockets> finish() {
    const bool stops = !handed_over_;  // Whatever signal comes while it waits.
    if (stops) confirm_last_frames();
    chores_.join();
    if (running_sync_) running_sync_();
    net::run_on(writing_.loop(), [] {}).wait();
    spool_.sync();
    session_file_.take_save(reader_, true)();
    if (has_new_time()) save_told_times(*disk_, sender_.told_times());
    report();
    return stops ? std::nullopt : std::move(handed_over_);
  }

 private:
  static void complain(const std::string& cause) { log::warn("the device: {}", cause); }

  SpoolWriter::Run run_writes() {
    return [this](std::function<void()> job) { writing_.loop().post(std::move(job)); };
  }

  void on_data(const c37118::Header& header, ByteView stream_frame, const devices::Arrival& arrival) {
    if (relies_on_sightings_ && reader_.is_sighted()) split_->rely_on_sightings();
    split_->split(header, stream_frame, arrival,
                  [&](const frames::ConfigurationPtr& configuration, ByteView frame) {
                    const auto placement = frames::place(*configuration, frame, site_->settings.rate);
                    const Slot slot = placement ? placement->slot : 0;
                    if (placement) devices_epoch_ = site_->settings.rate.time_of(slot) - arrival.at;
                    submit(*configuration, slot, frame, prover_.prove_next(*configuration, frame, last_link_),
                           arrival, true);
                  });
  }

  // A site that isn't upgraded refuses them, and would take a live one for a fault of the station. They are
  // sent all the same, as the bundle may be older than the upgrade: the first that is saved tells.
  void on_sighting(const devices::StreamSighting& sighting, const devices::Arrival& arrival) {
    split_->split(sighting, [&](const frames::ConfigurationPtr& configuration, ByteView frame) {
      submit(*configuration, frames::place_sighting(frame, site_->settings.rate).value().slot, frame,
             prover_.prove(*configuration, frame), arrival, relies_on_sightings_);
    });
  }

  void submit(const frames::StationConfiguration& configuration, Slot slot, ByteView frame, ByteView proof,
              const devices::Arrival& arrival, bool may_be_live) {
    if (std::exchange(config_, configuration.tag) != configuration.tag)
      sender_.set_configuration(configuration);
    const bool is_fresh = arrival.live || net::steady_clock() - arrival.at < held_live_max;
    sender_.submit(wall_clock(), slot, frame, proof, may_be_live && is_fresh,
                   birth_of(sender_, site_->settings.rate.time_of(slot), arrival));
  }

  void on_outcome(const station::SpooledFrame& spooled, station::Outcome outcome) {
    if (frames::is_sighting(spooled.frame)) {
      relies_on_sightings_ |= outcome == station::Outcome::acknowledged;
    } else {
      ++outcomes_.at(static_cast<std::size_t>(outcome));
    }
  }

  // Waits for a moment at which no frame is half read or held. Those that stay held pass by the session's
  // file.
  void hand_over(Duration at_the_latest) {
    if (handed_over_) return;
    if ((reader_.is_at_rest() && reader_.frames_held() == 0) || net::steady_clock() > at_the_latest) {
      handed_over_ = reader_.hand_over();
      return loop_.stop();
    }
    hand_over_timer_.emplace(loop_, [this, at_the_latest] { hand_over(at_the_latest); });
    hand_over_timer_->start_in(5ms);
  }

  // The next process may start too late for that, or find that the device has been changed.
  void confirm_last_frames() {
    reader_.confirm();
    devices::await_last_answers(loop_, [this] { return !reader_.awaits_an_answer(); });
  }

  // Since it last said so.
  bool has_new_time() {
    const std::vector<station::ToldTime>& times = sender_.told_times();
    return !times.empty() && std::exchange(last_told_, times.back().time) != times.back().time;
  }

  [[nodiscard]] Instant own_time() const {
    return start_time_ ? start_time_->time_at(read_boot_clock().time) : wall_clock();
  }

  // By which a model is chosen. Any one of the machine, the device and the concentrator may be wrong.
  [[nodiscard]] Instant present() const {
    const station::ClockReading clock = read_boot_clock();
    const std::vector<station::ToldTime>& told = sender_.told_times();
    if (!devices_epoch_ || told.empty() || told.back().at.boot != clock.boot) return own_time();
    std::array times{wall_clock(), *devices_epoch_ + net::steady_clock(), told.back().time_at(clock.time)};
    std::ranges::sort(times);
    return times[1];
  }

  void follow_route() {
    if (station::Route route = station::route_of(*site_, id_, present()); route != route_)
      sender_.set_route(wall_clock(), route_ = std::move(route));
  }

  void tick() {
    timer_.start_in(sync_interval);
    follow_route();
    if (++ticks_ % syncs_a_report == 0) report();
    if (std::vector<NodeId> paths = sender_.live_paths(); paths != paths_) {
      paths_ = std::move(paths);
      for (const NodeId concentrator : paths_) failures_.erase(concentrator);
      report();
    }
    if (running_sync_) return;
    running_sync_ = [this] { spool_.sync(); };
    // Held frames are nowhere else. The spool comes first, as it has those that have just been released.
    if (const bool holds = reader_.frames_held() > 0; std::exchange(session_changed_, holds) || holds) {
      running_sync_ = [sync = running_sync_, save = session_file_.take_save(reader_, false)] {
        sync();
        save();
      };
    }
    if (has_new_time()) {
      running_sync_ = [this, sync = running_sync_, times = sender_.told_times()] {
        sync();
        save_told_times(*disk_, times);
      };
    }
    chores_.loop().post([this, sync = running_sync_, folder = site_->folder, now = present(),
                         refresh = ticks_ % syncs_a_refresh == 0] {
      sync();
      if (refresh) reread(folder, now);
      loop_.post([this] { running_sync_ = nullptr; });
    });
  }

  // Keys rotate and concentrators come and go. Runs on the chores' thread.
  void reread(const std::filesystem::path& folder, Instant now) {
    try {
      std::filesystem::file_time_type newest = std::filesystem::file_time_type::min();
      for (const auto& path : {folder, folder / "credentials"}) {
        for (const auto& entry : std::filesystem::directory_iterator(path)) {
          if (entry.path().filename() != "data") newest = std::max(newest, entry.last_write_time());
        }
      }
      if (newest == site_version_) return;
      const site::SitePtr site = load_site_in_doubt(folder);
      loop_.post([this, site, prover = prover_for(*site, id_, now)] {
        prover_ = prover;
        hub_.set_site(site_ = site);
        follow_route();
      });
      site_version_ = newest;
    } catch (const std::runtime_error& error) {
      log::warn("going on with the site as it was: {}", error.what());
    }
  }

  void report() const {
    std::string paths;
    for (const NodeId concentrator : sender_.live_paths())
      paths += " " + site_->find_node(concentrator)->name;
    log::info("streaming to{}; frames acknowledged {}, refused {}, dropped {}, waiting {}",
              paths.empty() ? " no concentrator" : paths, outcomes_[0], outcomes_[1], outcomes_[2],
              sender_.unsettled() + reader_.frames_held());
  }

  net::Loop& loop_;
  const StationId id_;
  site::SitePtr site_;
  const std::optional<station::ToldTime> start_time_;  // In place of this machine's clock.
  std::optional<Instant> devices_epoch_;               // Its last stamp, less the steady clock then.
  frames::Prover prover_;
  frames::ChainLink last_link_{};
  std::filesystem::path folder_;
  std::unique_ptr<Disk> disk_;
  net::Socket lock_;
  DiskSpool spool_;
  SessionFile session_file_;
  bool session_changed_ = false;  // Since it was saved.
  Instant last_told_;
  station::Hub hub_;
  station::NetLinks links_;
  station::Route route_;
  station::Sender sender_;
  devices::DataPorts ports_;
  devices::DeviceReader reader_;
  std::optional<c37118::Configuration> stream_;
  std::optional<devices::StationSplit> split_;
  std::optional<wire::ConfigTag> config_;
  bool relies_on_sightings_ = site_->allows(site::Release::v0_4);

  std::array<std::uint64_t, 3> outcomes_{};  // By station::Outcome.
  std::vector<NodeId> paths_;
  std::map<NodeId, std::string> failures_;
  std::uint64_t ticks_ = 0;
  net::Timer timer_;
  net::Event asked_to_hand_over_;
  std::optional<net::Timer> hand_over_timer_;
  std::optional<devices::DeviceSockets> handed_over_;
  std::function<void()> running_sync_;
  std::filesystem::file_time_type site_version_;
  // What may block. Last, so that they stop first. A write mustn't wait for a sync.
  net::LoopThread writing_, chores_;
};

}  // namespace

std::optional<devices::DeviceSockets> run_agent(const AgentOptions& options,
                                                devices::DeviceSockets inherited) {
  log::configure(fmt::format("station-{}", options.station));
  net::Loop loop;
  Agent agent(loop, options, load_site_in_doubt(options.site), std::move(inherited));
  loop.stop_on_signals();
  set_precedence(Precedence::forwarding);
  loop.run();
  return agent.finish();
}

}  // namespace meridian::agent
