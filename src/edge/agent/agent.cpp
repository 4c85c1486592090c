#include "agent/agent.hpp"

#include <csignal>

#include "agent/boot_clock.hpp"
#include "agent/served_station.hpp"
#include "agent/session_file.hpp"
#include "base/log.hpp"
#include "devices/socket_network.hpp"
#include "devices/station_split.hpp"
#include "net/run_on.hpp"
#include "site/history/history.hpp"

namespace meridian::agent {
namespace {

constexpr Duration sync_interval = 1s;
constexpr Duration hand_over_patience = 3s;
constexpr int syncs_a_refresh = 5;
constexpr int syncs_a_report = 60;

// With the models that this machine's clock alone has left behind.
site::SitePtr load_site_in_doubt(const std::filesystem::path& folder) {
  const auto site = std::make_shared<site::Site>(*site::load_site(folder));
  if (const Slot first = surely_reached(*site); site->history && first < site->models.front().from_slot)
    site->models = site::Timetable(site->history->models->versions_from(first, first));
  return site;
}

devices::DeviceAddress address_in(const AgentOptions& options) {
  devices::DeviceAddress address = devices::parse_address(options.device);
  if (address.transport == devices::Transport::sttp)
    throw Error(
        "an agent reads only C37.118: put an sttp:// address in stations.csv, and the concentrators read it");
  address.stream_id = address.stream_id.value_or(options.stations.front().station);
  if (address.transport == devices::Transport::push && address.data_port == 0) address.data_port = 4713;
  return address;
}

std::vector<devices::WantedStation> wanted_in(const AgentOptions& options) {
  std::vector<devices::WantedStation> wanted = options.stations;
  if (const auto pmu = address_in(options).pmu_id) {
    if (wanted.size() > 1 || wanted.front().pmu_id)
      throw Error("leave pmu= out of the address, and give each station its own, as in 12=1,13=2");
    wanted.front().pmu_id = pmu;
  }
  const auto pmu_of = [](const devices::WantedStation& one) { return one.pmu_id.value_or(one.station); };
  for (const devices::WantedStation& one : wanted) {
    if (std::ranges::count(wanted, one.station, &devices::WantedStation::station) > 1)
      throw Error("station {} is listed twice", one.station);
    if (std::ranges::count(wanted, pmu_of(one), pmu_of) > 1)
      throw Error("PMU {} is listed twice", pmu_of(one));
  }
  return wanted;
}

// A change between one station and several must not leave unsent frames behind.
std::filesystem::path spool_of(const AgentOptions& options, const site::Site& site, StationId id) {
  const std::string name = fmt::format("station-{}", id);
  if (options.spool.empty()) return site.folder / "data" / name;
  const std::filesystem::path inner = options.spool / name;
  if (options.stations.size() == 1 && std::filesystem::exists(inner / "spool"))
    throw Error("this station's spool is {}: give that to --spool", inner.string());
  if (options.stations.size() > 1 && std::filesystem::exists(options.spool / "spool")) {
    throw Error("{} is one station's spool. For several, move its files into a folder station-N inside it",
                options.spool.string());
  }
  return options.stations.size() == 1 ? options.spool : inner;
}

class Agent {
 public:
  Agent(net::Loop& loop, const AgentOptions& options, site::SitePtr site, const station::ToldTime& start_time,
        devices::DeviceSockets inherited)
      : loop_(loop),
        options_(options),
        site_(std::move(site)),
        wanted_(wanted_in(options)),
        hub_(loop, site_, wanted_.size() > 1),
        network_(loop),
        reader_(network_, address_in(options),
                {.on_configuration =
                     [this](const c37118::Configuration& stream) {
                       split_.emplace(stream, wanted_, complain, std::exchange(stream_, stream),
                                      reader_.needs_pmu_ids());
                       if (const auto& unnamed = split_->unnamed_pmu())
                         complain(
                             fmt::format("if PMU {0} is this station, put pmu={0} in its address: an agent "
                                         "with a new spool needs that",
                                         unnamed->pmu_id.value()));
                       session_changed_ = true;
                     },
                 .on_data = std::bind_front(&Agent::on_data, this),
                 .on_trouble = complain,
                 .on_sighting = std::bind_front(&Agent::on_sighting, this),
                 .on_held = std::bind_front(&Agent::on_data, this)},
                std::move(inherited)),
        timer_(loop, [this] { tick(); }),
        asked_to_hand_over_(loop, net::Event::On::signal, SIGUSR2,
                            [this] { hand_over(net::steady_clock() + hand_over_patience); }),
        writing_("spool"),
        chores_("chores") {
    open_stations(start_time);
    if (auto saved = session_file_->read(read_boot_clock()))
      saved->restore(reader_, reader_.has_inherited_a_port());
    timer_.start_in(sync_interval);
    asked_to_hand_over_.start();
  }

  std::optional<devices::DeviceSockets> finish() {
    const bool stops = !handed_over_;  // Whatever signal comes while it waits.
    if (stops) confirm_last_frames();
    chores_.join();
    if (running_sync_) running_sync_();
    net::run_on(writing_.loop(), [] {}).wait();
    for (auto& [id, station] : stations_) station.take_sync()();
    session_file_->take_save(reader_, read_boot_clock(), true)();
    report();
    return stops ? std::nullopt : std::move(handed_over_);
  }

 private:
  static void complain(const std::string& cause) { log::warn("the device: {}", cause); }

  // Opens those that aren't served yet. One station's trouble is no reason to lose the others' frames.
  void open_stations(const station::ToldTime& time) {
    for (const devices::WantedStation& one : wanted_) {
      const StationId id = one.station;
      if (stations_.contains(id)) continue;
      try {
        stations_.try_emplace(
            id, hub_, site_, ServedStation::Warrant(*site_, id, time),
            ServedStation::Options{spool_of(options_, *site_, id), options_.spool_bytes_max,
                                   options_.datagrams,
                                   wanted_.size() > 1 ? fmt::format("station {}: ", id) : ""},
            [this](std::function<void()> job) { writing_.loop().post(std::move(job)); });
      } catch (const std::runtime_error& error) {
        if (stations_.empty() && one == wanted_.back()) throw;
        if (std::exchange(troubles_[id], error.what()) != error.what())
          log::warn("going on without station {}: {}", id, error.what());
        continue;
      }
      session_file_.emplace(stations_.begin()->second.disk(), devices::name_of_stream(address_in(options_)));
      session_changed_ = stream_.has_value();
    }
  }

  void on_data(const c37118::Header& header, ByteView stream_frame, const devices::Arrival& arrival) {
    split_->split(header, stream_frame, arrival,
                  [&](const frames::ConfigurationPtr& configuration, ByteView frame) {
                    if (const auto served = stations_.find(configuration->station); served != stations_.end())
                      served->second.submit_data(*configuration, frame, arrival);
                  });
    hub_.socket().flush();
  }

  void on_sighting(const devices::StreamSighting& sighting, const devices::Arrival& arrival) {
    split_->split(sighting, [&](const frames::ConfigurationPtr& configuration, ByteView frame) {
      if (const auto served = stations_.find(configuration->station); served != stations_.end())
        served->second.submit_sighting(*configuration, frame, arrival);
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

  // The next process may start too late for that, or find that the device has been changed.
  void confirm_last_frames() {
    reader_.confirm();
    devices::await_last_answers(loop_, [this] { return !reader_.awaits_an_answer(); });
    reader_.archive_held();
  }

  void follow_routes() {
    for (auto& [id, station] : stations_) {
      if (station.follow_route()) station.report(reader_.frames_held());
    }
  }

  void tick() {
    timer_.start_in(sync_interval);
    follow_routes();
    if (++ticks_ % syncs_a_report == 0) report();
    if (running_sync_) return;
    std::vector<std::function<void()>> syncs;
    std::map<StationId, Instant> times;
    for (auto& [id, station] : stations_) {
      syncs.push_back(station.take_sync());
      times[id] = station.present();
    }
    // The spools come first, as they have the held frames that have just been released.
    if (const bool holds = reader_.frames_held() > 0; std::exchange(session_changed_, holds) || holds)
      syncs.push_back(session_file_->take_save(reader_, read_boot_clock(), false));
    running_sync_ = [syncs = std::move(syncs)] {
      for (const auto& sync : syncs) sync();
    };
    chores_.loop().post([this, sync = running_sync_, folder = site_->folder, times = std::move(times),
                         refresh = ticks_ % syncs_a_refresh == 0] {
      sync();
      if (refresh) reread(folder, times);
      loop_.post([this, refresh] {
        running_sync_ = nullptr;
        if (refresh) open_stations({stations_.begin()->second.present(), read_boot_clock()});
      });
    });
  }

  // Keys rotate and concentrators come and go. Runs on the chores' thread.
  void reread(const std::filesystem::path& folder, const std::map<StationId, Instant>& times) {
    try {
      std::filesystem::file_time_type newest = std::filesystem::file_time_type::min();
      for (const auto& path : {folder, folder / "credentials"}) {
        for (const auto& entry : std::filesystem::directory_iterator(path)) {
          if (entry.path().filename() != "data") newest = std::max(newest, entry.last_write_time());
        }
      }
      if (newest == site_version_) return;
      const site::SitePtr site = load_site_in_doubt(folder);
      std::map<StationId, std::optional<frames::Prover>> provers;
      std::size_t failures = 0;
      for (const auto& [id, now] : times) {
        try {
          provers[id] = prover_for(*site, id, now);
        } catch (const Error& error) {
          if (++failures == wanted_.size()) throw;
          log::warn("station {} keeps the key that it had: {}", id, error.what());
        }
      }
      loop_.post([this, site, provers]() mutable {
        hub_.set_site(site_ = site);
        for (auto& [id, station] : stations_) station.set_site(site, provers[id]);
        follow_routes();
      });
      if (failures == 0) site_version_ = newest;
    } catch (const std::runtime_error& error) {
      log::warn("going on with the site as it was: {}", error.what());
    }
  }

  void report() {
    for (const auto& [id, station] : stations_) station.report(reader_.frames_held());
    if (stations_.size() > 1)
      log::info("{} datagrams have shared {} packets", hub_.socket().datagrams_shared(),
                hub_.socket().packets_shared());
  }

  net::Loop& loop_;
  const AgentOptions& options_;
  site::SitePtr site_;
  const std::vector<devices::WantedStation> wanted_;
  station::Hub hub_;
  std::map<StationId, ServedStation> stations_;
  std::map<StationId, std::string> troubles_;  // The last that kept each from being opened.
  std::optional<SessionFile> session_file_;    // In the spool of the station with the lowest id.
  bool session_changed_ = false;               // Since it was saved.
  devices::SocketNetwork network_;
  devices::DeviceReader reader_;
  std::optional<c37118::Configuration> stream_;
  std::optional<devices::StationSplit> split_{std::in_place, wanted_};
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
  log::configure(fmt::format("station-{}", options.stations.front().station));
  net::Loop loop;
  const site::SitePtr site = load_site_in_doubt(options.site);
  Agent agent(loop, options, site, time_to_start_by(site, options.stations), std::move(inherited));
  loop.stop_on_signals();
  set_precedence(Precedence::forwarding);
  loop.run();
  return agent.finish();
}

}  // namespace meridian::agent
