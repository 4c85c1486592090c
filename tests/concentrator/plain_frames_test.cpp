// A plain device can't resend, so its concentrator's intake must keep each frame until it is saved.

#include <xxhash.h>

#include "archive/messages.hpp"
#include "concentrator/intake.hpp"
#include "concentrator/region.hpp"

namespace meridian::testing {
namespace {

// A concentrator's intake, which is given its frames by the test.
struct PlainReader : QuietNode {
  PlainReader(node::Host& own_host, site::SitePtr its_site, std::uint32_t boot,
              const std::uint64_t& free_memory)
      : host(own_host),
        site(std::move(its_site)),
        feed(host, site),
        intake(
            host, site, feed, [this](StationId id) { return stations[id - 1].get(); },
            [this](StationId id) -> concentrator::Station& { return *stations[id - 1]; }) {
    for (const grid::Station& station : site->models.front().model->stations)
      stations.push_back(std::make_unique<concentrator::Station>(station.id, rate));
    intake.open_spool(boot, [&free_memory] { return free_memory; });
  }

  void on_stop() override { intake.saver().on_stop(); }
  void on_link_up(Instant now, node::Peer peer) override {
    if (peer.role == Role::estimator) feed.on_link_up(peer.id);
    intake.replicator().on_link_up(now, peer);
  }
  void on_link_down(Instant now, node::Peer peer) override {
    if (peer.role == Role::estimator) feed.on_link_down(peer.id);
    intake.replicator().on_link_down(now, peer);
  }
  void on_message(Instant now, node::Peer from, ByteView message) override {
    if (from.role == Role::estimator) intake.note_heard();
    if (from.role == Role::estimator) feed.on_wanted(now, from.id, decode<wire::FeedWanted>(message));
    if (from.role == Role::store) intake.replicator().on_message(now, from, message);
  }
  void on_wake(Instant now) override {
    intake.note_sockets_read(now);
    feed.send_due(now, rate.at_or_before(now), concentrator::Flush::all);
    intake.replicator().send_due(now);
    intake.saver().tick(now, 1000);
    intake.review_clock(now, stations);
    for (const auto& station : stations) station->top_up(0);
    host.wake_by(now + 25ms);
  }

  node::Host& host;
  site::SitePtr site;
  concentrator::CellFeeds feed;
  std::vector<std::unique_ptr<concentrator::Station>> stations;
  concentrator::Intake intake;
};

struct PlainSite {
  explicit PlainSite(StationId stations, const site::Settings& settings = {})
      : region(
            std::vector(stations, grid::Signing::none), 2, 1, false,
            [this](node::Host& host, const site::SitePtr& site) {
              return std::make_unique<PlainReader>(host, site, boot, free_memory);
            },
            settings) {
    for (world::SimulatedHost* station : region.hosts[Role::station]) station->kill();
    for (StationId id = 1; id <= stations; ++id)
      configurations.push_back(configuration_of(sample_stream(id)));
    region.world.on_send = [this](const world::SimulatedHost& from, node::Peer, ByteView message) {
      if (&from != &host() || kind_of(message) != archive::Write::kind) return;
      for (const archive::Parcel& parcel : decode<archive::Write>(message).parcels) note(parcel);
    };
  }

  void note(const archive::Parcel& parcel) {
    if (parcel.content != archive::Content::packed_frames) return;
    Bytes buffer;
    for (Reader records(wire::unpack_records(parcel.items, wire::Tags::left_out, 1 << 24, buffer));
         !records.done();) {
      const wire::FrameRecord record = wire::read_frame_record(records);
      if (record.station == 1) last_offered[record.slot] = record.delay_ms;
    }
  }

  world::SimulatedHost& host() { return region.concentrator(0); }
  concentrator::Intake& intake() { return dynamic_cast<PlainReader&>(host().node()).intake; }
  concentrator::Saver& saver() { return intake().saver(); }
  void stop_stores() {
    for (world::SimulatedHost* store : region.hosts[Role::store]) store->kill();
  }
  void start_stores() {
    for (world::SimulatedHost* store : region.hosts[Role::store]) store->start();
  }
  bool drain(Duration patience = 60s) {
    region.world.run_for(1s);
    return region.world.run_until(
        [&] { return saver().backlog_bytes() == 0 && !saver().has_spooled_frames(); }, patience);
  }
  double count(const char* outcome) {
    return host().metric_value("meridian_concentrator_outcomes_total",
                               fmt::format(R"(outcome="{}")", outcome));
  }

  void give(StationId id, Instant stamp, Duration held = {}) {
    const frames::ConfigurationPtr& configuration = configurations[id - 1];
    intake().take(region.world.now() + clock_error,
                  *dynamic_cast<PlainReader&>(host().node()).stations[id - 1], configuration,
                  sample_frame(configuration->parsed, stamp), {}, held == 0s, {.least = held, .most = held},
                  {id});
  }
  // The first station's clock is off by `error`. Returns the slots in which it made its frames.
  std::vector<Slot> stream(Duration error, Duration span) {
    std::vector<Slot> slots;
    for (Slot slot = rate.at_or_after(region.world.now()); std::ssize(slots) < rate.slots_in(span); ++slot) {
      region.world.run_for(rate.time_of(slot) + 5ms - region.world.now());
      for (const frames::ConfigurationPtr& one : configurations)
        give(one->station, rate.time_of(slot) + (one->station == 1 ? error : 0s));
      slots.push_back(slot);
    }
    return slots;
  }

  std::uint32_t boot = 1;
  std::uint64_t free_memory = 0;
  Duration clock_error{};  // The concentrator's.
  Region region;
  std::vector<frames::ConfigurationPtr> configurations;
  std::map<Slot, std::uint16_t> last_offered;  // The first station's delays.
};

TEST(PlainFrames, ALargeReleaseOutlivesItsConcentrator) {
  constexpr StationId stations = 20;
  constexpr int slots = 5000;
  PlainSite site(stations);
  site.stop_stores();
  site.region.world.run_for(100ms);
  const Instant now = site.region.world.now();
  for (int index = 0; index < slots; ++index) {
    const Instant stamp = rate.time_of(rate.at_or_before(now - 5min) + index);
    for (StationId id = 1; id <= stations; ++id) site.give(id, stamp, now - stamp);
  }
  site.region.world.run_for(1s);
  site.host().cut_power();
  site.host().start();
  site.start_stores();
  EXPECT_TRUE(site.drain());
  EXPECT_EQ(site.count("saved"), stations * slots);
}

TEST(PlainFrames, FiveMinutesWithoutStoresAndAPowerCutLoseNoneAndMarkNone) {
  PlainSite site(3);
  site.stop_stores();
  const std::vector<Slot> slots = site.stream(0s, 5min);
  EXPECT_LT(site.saver().backlog_bytes(), 1U << 20);
  site.region.world.run_for(1s);
  site.host().cut_power();
  ++site.boot;
  site.host().start();
  site.start_stores();
  EXPECT_TRUE(site.drain());
  EXPECT_EQ(site.count("saved"), 3 * slots.size());
  for (const Slot slot : slots)
    ASSERT_EQ(wire::timing_in(site.last_offered.at(slot)).quality, wire::TimeQuality::good);
  site.region.world.run_for(2s);
  EXPECT_TRUE(site.host().disk().list("").empty());
}

TEST(PlainFrames, ThoseThatFrozenStoresLeaveUnansweredOutliveTheirConcentrator) {
  for (const bool stops : {true, false}) {
    PlainSite site(1);
    for (world::SimulatedHost* store : site.region.hosts[Role::store])
      site.region.world.cut(site.host(), *store);
    const std::vector<Slot> slots = site.stream(0s, 200ms);
    if (!stops) site.region.world.run_for(1s);
    stops ? site.host().shut_down() : site.host().cut_power();
    site.region.world.mend_all();
    site.host().start();
    EXPECT_TRUE(site.drain());
    EXPECT_EQ(site.count("saved"), slots.size());
  }
}

TEST(PlainFrames, NoneTouchesTheDiskInCalm) {
  PlainSite site(3);
  site.stream(0s, 3s);
  EXPECT_TRUE(site.host().disk().list("").empty());
}

TEST(PlainFrames, ADamagedFileCostsOnlyItsDamagedFrames) {
  PlainSite site(1);
  site.stop_stores();
  site.region.world.run_for(100ms);
  const std::vector<Slot> slots = site.stream(0s, 2s);
  site.host().shut_down();
  Disk& disk = site.host().disk();
  const auto file = disk.open(disk.list().at(0));
  file->write_at(file->size() / 2, Bytes{0xA5});
  file->truncate(file->size() - 1);
  site.host().start();
  site.start_stores();
  EXPECT_TRUE(site.drain());
  EXPECT_EQ(site.count("saved"), slots.size() - 2);
}

TEST(PlainFrames, DamageToALengthOrAConfigurationCostsOneFrame) {
  for (const std::size_t offset : {8, 11, 40}) {
    PlainSite site(1);
    site.stop_stores();
    site.region.world.run_for(100ms);
    const std::vector<Slot> slots = site.stream(0s, 2s);
    site.host().shut_down();
    Disk& disk = site.host().disk();
    disk.open(disk.list().at(0))->write_at(offset, Bytes{0xA5});
    site.host().start();
    site.start_stores();
    EXPECT_TRUE(site.drain());
    EXPECT_EQ(site.count("saved"), slots.size() - 1) << offset;
  }
}

TEST(PlainFrames, DamageToEveryCopyOfAConfigurationCostsOnlyTheDamagedFrames) {
  for (const bool is_edited : {false, true}) {
    PlainSite site(1);
    site.stop_stores();
    site.region.world.run_for(100ms);
    const std::vector<Slot> slots = site.stream(0s, 1s);
    site.host().shut_down();
    Disk& disk = site.host().disk();
    const auto file = disk.open(disk.list().at(0));
    file->write_at(0, Bytes(file->size() / 2, 0xA5));
    site.host().start();
    site.start_stores();
    site.region.world.run_for(5s);
    c37118::Configuration stream = sample_stream(1);
    stream.pmus[0].phasors[0].scale *= is_edited ? 2 : 1;
    site.configurations[0] = configuration_of(stream);
    site.stream(0s, 100ms);
    EXPECT_TRUE(site.drain(is_edited ? 4min : 5s));
    for (const Slot slot : std::span(slots).last(slots.size() / 2 - 1))
      ASSERT_TRUE(site.last_offered.contains(slot)) << is_edited;
  }
}

TEST(PlainFrames, ThoseThatRelease03LeftWaitingAreSaved) {
  PlainSite site(1);
  const frames::StationConfiguration& configuration = *site.configurations[0];
  const Slot slot = rate.at_or_before(site.region.world.now());
  Bytes body, content;
  Writer{body}(configuration.station, configuration.tag, configuration.frame,
               sample_frame(configuration.parsed, rate.time_of(slot)), site.boot, site.host().steady_time(),
               site.region.world.now(), Duration{}, false);
  Writer{content}(std::uint64_t{XXH3_64bits(body.data(), body.size())}, body);
  site.host().kill();
  site.host().disk().create("waiting-1-00000000000000aa")->write_at(0, content);
  site.host().start();
  EXPECT_TRUE(site.drain());
  EXPECT_EQ(wire::timing_in(site.last_offered.at(slot)).quality, wire::TimeQuality::good);
}

TEST(PlainFrames, NoneIsLostWhenTheStoresSayToTryLater) {
  PlainSite site(1);
  site.region.world.run_for(3s);
  const Instant now = site.region.world.now();
  // Each opens a block of its own, which is more than a station's allowance pays for at once.
  constexpr int frames = 400;
  for (int index = 1; index <= frames; ++index) {
    const Instant stamp = rate.time_of(rate.at_or_before(now - 1min - index * 10s));
    site.give(1, stamp, now - stamp);
  }
  EXPECT_TRUE(site.drain(120s));
  EXPECT_EQ(site.count("saved"), frames);
}

TEST(PlainFrames, OnAFullDiskTheyWaitInMemoryAndThatShows) {
  PlainSite site(1);
  site.host().disk().full = true;
  std::size_t frames = site.stream(0s, 3s).size();
  EXPECT_FALSE(site.saver().is_spool_behind());
  site.stop_stores();
  frames += site.stream(0s, 3s).size();
  EXPECT_TRUE(site.saver().is_spool_behind());
  site.start_stores();
  EXPECT_TRUE(site.drain());
  EXPECT_FALSE(site.saver().is_spool_behind());
  EXPECT_EQ(site.count("saved"), frames);
}

void set_banned(PlainSite& site, bool banned) {
  auto next = std::make_shared<site::Site>(*site.region.site);
  std::ranges::find(next->nodes, site.host().self(), &site::NodeSpec::id)->banned = banned;
  for (world::SimulatedHost* store : site.region.hosts[Role::store])
    store->node().on_site(site.region.world.now(), next);
}

TEST(PlainFrames, ThoseThatStoresRefuseForLongAreKeptWhileThereIsRoom) {
  PlainSite site(1);
  set_banned(site, true);
  site.stream(0s, 100ms);
  EXPECT_FALSE(site.drain(16min));
  set_banned(site, false);
  EXPECT_TRUE(site.drain(1min));
  EXPECT_EQ(site.count("saved"), 6);
}

TEST(PlainFrames, ThoseThatAreRefusedForLongOnAFullDiskStayWhileMemoryHasRoom) {
  PlainSite site(1);
  set_banned(site, true);
  site.host().disk().full = true;
  site.stream(0s, 100ms);
  site.region.world.run_for(16min);
  set_banned(site, false);
  EXPECT_TRUE(site.drain());
  EXPECT_EQ(site.count("saved"), 6);
}

TEST(PlainFrames, ThoseThatNoStoreWillEverTakeAreGivenUpAndCountedWhenAllRoomIsShort) {
  PlainSite site(2);
  set_banned(site, true);
  site.host().disk().full = true;
  site.stream(0s, 100ms);
  site.region.world.run_for(14min + 50s);
  const Bytes ballast(frames::data_frame_bytes_max);
  concentrator::Station other(2, rate);
  for (int count = 0; count < 3200; ++count) {
    other.top_up(0);
    site.saver().keep(other, {site.configurations[1], ballast,
                              concentrator::Filing{rate.at_or_before(site.region.world.now()) - count}});
  }
  site.region.world.run_for(30s);
  EXPECT_EQ(site.saver().take_losses()[1], 6);
}

TEST(PlainFrames, OnAFullDiskNoneIsGivenUpWhileTheMachineHasFreeMemory) {
  PlainSite site(2);
  site.free_memory = 1 << 30;
  set_banned(site, true);
  site.host().disk().full = true;
  site.stream(0s, 100ms);
  site.region.world.run_for(14min + 50s);
  const Bytes ballast(frames::data_frame_bytes_max);
  concentrator::Station other(2, rate);
  for (int count = 0; count < 7000; ++count) {
    other.top_up(0);
    site.saver().keep(other, {site.configurations[1], ballast,
                              concentrator::Filing{rate.at_or_before(site.region.world.now()) - count}});
    if (count % 1000 == 0) site.region.world.run_for(1s);
  }
  site.stream(0s, 100ms);
  site.region.world.run_for(30s);
  EXPECT_EQ(site.saver().take_losses()[1], 0);
  EXPECT_EQ(site.count("backlog_full"), 0);
}

TEST(PlainFrames, OnAFullDiskNoneIsDroppedWhileHalfTheMemoryIsFree) {
  PlainSite site(2);
  site.free_memory = 192 << 20;
  set_banned(site, true);
  site.host().disk().full = true;
  site.stream(0s, 100ms);
  const Bytes ballast(frames::data_frame_bytes_max);
  concentrator::Station other(2, rate);
  for (int count = 0; site.free_memory > 64 << 20; ++count) {
    if (site.free_memory > 120 << 20) {
      ASSERT_EQ(site.count("backlog_full"), 0);
    }
    other.top_up(0);
    site.saver().keep(other, {site.configurations[1], ballast,
                              concentrator::Filing{rate.at_or_before(site.region.world.now()) - count}});
    site.free_memory -= ballast.size();
    if (count % 1000 == 0) site.region.world.run_for(1s);
  }
  EXPECT_EQ(site.count("backlog_full"), 0);
}

TEST(PlainFrames, FailedSyncsAndAPowerCutLoseNone) {
  PlainSite site(1);
  site.stop_stores();
  site.host().disk().sync_failure_chance = 0.5;
  const std::vector<Slot> slots = site.stream(0s, 20s);
  site.host().disk().sync_failure_chance = 0;
  site.region.world.run_for(2s);
  site.host().cut_power();
  site.host().start();
  site.start_stores();
  EXPECT_TRUE(site.drain());
  EXPECT_EQ(site.count("saved"), slots.size());
}

TEST(PlainFrames, ABurstPastItsStationsAllowanceWaitsOnTheDisk) {
  PlainSite site(1);
  const Instant now = site.region.world.now();
  const Slot frames = rate.slots_in(12min);
  for (Slot index = 0; index < frames; ++index) {
    const Instant stamp = rate.time_of(rate.at_or_before(now - 13min) + index);
    site.give(1, stamp, now - stamp);
  }
  EXPECT_TRUE(site.drain(5min));
  EXPECT_EQ(site.count("saved"), frames);
}

TEST(PlainFrames, ThoseThatAreBehindByMoreThanTheRetentionTimeAreFiledByWhenTheyWereMade) {
  PlainSite site(3, {.retention = 20s});
  for (world::SimulatedHost* store : site.region.hosts[Role::store])
    store->node().on_leave_to_delete(store->steady_time() + 1h);
  site.stream(0s, 40s);
  site.region.world.run_for(1s);
  const double before = site.count("saved");
  const std::vector<Slot> slots = site.stream(-1h, 2s);
  site.region.world.run_for(3s);
  EXPECT_EQ(site.count("saved") - before, 3 * slots.size());
  for (const Slot slot : slots) ASSERT_EQ(site.last_offered[slot], wire::delay_of_moved_frame);
}

TEST(PlainFrames, ThoseThatWaitForAClockOutliveTheirConcentrator) {
  for (const std::string_view end : {"stop", "kill", "power cut"}) {
    SCOPED_TRACE(end);
    PlainSite site(3);
    site.stream(0s, 2s);
    const std::vector<Slot> slots = site.stream(30s, 7s);
    site.region.world.run_for(end == "power cut" ? 1100ms : 20ms);
    end == "stop" ? site.host().shut_down() : end == "kill" ? site.host().kill() : site.host().cut_power();
    site.boot += end == "power cut" ? 1 : 0;
    site.region.world.run_for(2s);
    for (const Duration span : {3s, 35s}) {
      site.host().kill();
      site.host().start();
      site.region.world.run_for(span);
    }
    // A stop also keeps the other two stations' last frames, which were still on their way.
    EXPECT_NEAR(site.count("saved"), slots.size() + 2, 2);
    for (const Slot slot : slots)
      ASSERT_EQ(site.last_offered[slot + rate.slots_in(30s)], wire::code_of_early_stamp);
    EXPECT_TRUE(site.host().disk().list("").empty());
  }
}

// Its frames wait for a verdict, as its clock is an hour behind and no estimator answers.
std::vector<Slot> keep_unjudged(PlainSite& site, Duration span) {
  for (world::SimulatedHost* estimator : site.region.hosts[Role::estimator]) estimator->kill();
  site.host().kill();
  site.host().step_clock(-1h);
  site.host().start();
  site.clock_error = -1h;
  std::vector<Slot> slots = site.stream(0s, span);
  site.region.world.run_for(100ms);
  site.host().shut_down();
  site.host().step_clock(1h);
  ++site.boot;
  for (world::SimulatedHost* estimator : site.region.hosts[Role::estimator]) estimator->start();
  site.host().start();
  return slots;
}

TEST(PlainFrames, NoneIsLostAfterAQuarterOfAnHoursWaitForAVerdict) {
  PlainSite site(1);
  const std::vector<Slot> slots = keep_unjudged(site, 15min);
  ASSERT_TRUE(site.drain(10min));
  EXPECT_EQ(site.count("over_station_limit"), 0);
  EXPECT_EQ(site.count("saved"), slots.size());
}

TEST(PlainFrames, ThoseThatHaveJustGotAVerdictCountAsSpooledUntilTheStoresAnswer) {
  PlainSite site(1);
  const std::vector<Slot> slots = keep_unjudged(site, 2s);
  ASSERT_TRUE(site.region.world.run_until([&] { return !site.saver().has_spooled_frames(); }, 60s));
  EXPECT_EQ(site.count("saved"), slots.size());
}

TEST(PlainFrames, ThoseThatWaitedForAWrongClockAreNotBlamedAfterAReboot) {
  PlainSite site(3);
  const std::vector<Slot> slots = keep_unjudged(site, 2s);
  site.region.world.run_for(15s);
  ASSERT_EQ(site.count("saved"), 3 * slots.size());
  for (const Slot slot : slots) ASSERT_EQ(site.last_offered.at(slot), wire::delay_of_unconfirmed_time);
}

}  // namespace
}  // namespace meridian::testing
