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
#include "station/net_links.hpp"

namespace meridian::agent {
namespace {

constexpr Duration sync_interval = 1s;
constexpr Duration held_live_max = 1s;  // A frame that was held no longer than this still goes out at once.
constexpr Duration hand_over_patience = 3s;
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

// It signs if it has a key, or any of the models wants that. A proof does no harm to a frame that needs none,
// and this machine's clock may be wrong about which model holds.
frames::Prover prover_for(const site::Site& site, StationId id) {
  const Slot present = site.slot_at(wall_clock());
  if (site.models.station_from(id, present) == nullptr)
    throw Error("{} has no station {}", site.folder.string(), id);
  bool dials = false;
  bool signs = std::filesystem::exists(site::station_secret_file(site.folder, id));
  for (const site::ModelVersion& version : site.models.from(present)) {
    const grid::StationIndex index = version.model->find_station(id);
    if (index < 0) continue;
    dials |= version.model->stations[index].address.empty();
    signs |= version.model->stations[index].is_signed();
  }
  if (!dials) {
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
        prover_(prover_for(*site_, id_)),
        folder_(options.spool.empty() ? site_->folder / "data" / fmt::format("station-{}", id_)
                                      : options.spool),
        disk_(open_disk(folder_)),
        lock_(lock_folder(folder_)),
        spool_(*disk_, id_, options.spool_bytes_max, run_writes()),
        session_file_(*disk_, devices::name_of_stream(address_in(options)), run_writes()),
        hub_(loop, site_),
        links_(hub_, std::make_shared<net::Tls>(site_->credential_of(fmt::format("station-{}", id_)))),
        route_(station::route_of(*site_, id_, wall_clock())),
        sender_(route_, links_, spool_,
                {.on_outcome =
                     [this](Instant, const station::SpooledFrame&, station::Outcome outcome) {
                       ++outcomes_.at(static_cast<std::size_t>(outcome));
                     }},
                {.datagrams = options.datagrams, .seed = id_, .clock = read_boot_clock}),
        ports_(loop),
        reader_(loop, ports_, address_in(options),
                {.on_configuration =
                     [this, wanted = devices::WantedStation{id_, address_in(options).pmu_id}](
                         const c37118::Configuration& stream) {
                       split_.emplace(stream, std::span(&wanted, 1), complain, std::exchange(stream_, stream),
                                      reader_.has_had_several());
                       session_changed_ = true;
                     },
                 .on_data = [this](const c37118::Header& header, ByteView frame,
                                   const devices::Arrival& arrival) { on_data(header, frame, arrival); },
                 .on_trouble = complain},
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
    session_file_.sync_frames();
    session_file_.take_save(reader_, true)();
    // Only a later frame would show in their log that they have been confirmed.
    if (reader_.frames_unconfirmed() == 0) session_file_.remove_frames();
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
    session_file_.note_frame(reader_, stream_frame, arrival);
    split_->split(
        header, stream_frame, arrival, [&](const frames::ConfigurationPtr& configuration, ByteView frame) {
          const auto placement = frames::place(*configuration, frame, site_->settings.rate);
          if (std::exchange(config_, configuration->tag) != configuration->tag)
            sender_.set_configuration(*configuration);
          const Slot slot = placement ? placement->slot : 0;
          const Duration held = net::steady_clock() - arrival.at;
          sender_.submit(wall_clock(), slot, frame, prover_.prove_next(*configuration, frame, last_link_),
                         arrival.live || held < held_live_max,
                         birth_of(sender_, site_->settings.rate.time_of(slot), arrival));
        });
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

  // Otherwise the next process would put them in conflict for a small change that is made meanwhile.
  void confirm_last_frames() {
    reader_.confirm();
    devices::await_last_answers(loop_, [this] { return !reader_.awaits_an_answer(); });
  }

  // Since it last said so.
  bool has_new_time() {
    const std::vector<station::ToldTime>& times = sender_.told_times();
    return !times.empty() && std::exchange(last_told_, times.back().time) != times.back().time;
  }

  void follow_route() {
    const Instant now = wall_clock();
    if (station::Route route = station::route_of(*site_, id_, now); route != route_)
      sender_.set_route(now, route_ = std::move(route));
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
    running_sync_ = [this] {
      spool_.sync();
      session_file_.sync_frames();
    };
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
    chores_.loop().post(
        [this, sync = running_sync_, folder = site_->folder, refresh = ticks_ % syncs_a_refresh == 0] {
          sync();
          if (refresh) reread(folder);
          loop_.post([this] { running_sync_ = nullptr; });
        });
  }

  // Keys rotate and concentrators come and go. Runs on the chores' thread.
  void reread(const std::filesystem::path& folder) {
    try {
      std::filesystem::file_time_type newest = std::filesystem::file_time_type::min();
      for (const auto& path : {folder, folder / "credentials"}) {
        for (const auto& entry : std::filesystem::directory_iterator(path)) {
          if (entry.path().filename() != "data") newest = std::max(newest, entry.last_write_time());
        }
      }
      if (newest == site_version_) return;
      const site::SitePtr site = site::load_site(folder);
      loop_.post([this, site, prover = prover_for(*site, id_)] {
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
  Agent agent(loop, options, site::load_site(options.site), std::move(inherited));
  loop.stop_on_signals();
  set_precedence(Precedence::forwarding);
  loop.run();
  return agent.finish();
}

}  // namespace meridian::agent
