// A plain device can't resend, so its concentrator's intake must keep each frame until it is saved.

#include "archive/messages.hpp"
#include "concentrator/intake.hpp"
#include "concentrator/region.hpp"
#include "support/known.hpp"

namespace meridian::testing {
namespace {

// A concentrator's intake, which is given its frames by the test: devices take real sockets.
struct PlainReader : QuietNode {
  PlainReader(node::Host& own_host, site::SitePtr its_site, std::uint32_t boot)
      : host(own_host),
        site(std::move(its_site)),
        feed(host, site),
        intake(
            host, site, feed, [this](StationId id) { return stations[id - 1].get(); },
            [this](StationId id) -> concentrator::Station& { return *stations[id - 1]; }) {
    for (const grid::Station& station : site->models.front().model->stations)
      stations.push_back(std::make_unique<concentrator::Station>(station.id, rate));
    intake.open_log(boot);
  }

  void on_stop() override { intake.on_stop(); }
  void on_link_up(Instant now, node::Peer peer) override {
    if (peer.role == Role::estimator) feed.on_link_up(peer.id);
    intake.replicator().on_link_up(now, peer);
  }
  void on_link_down(Instant now, node::Peer peer) override {
    if (peer.role == Role::estimator) feed.on_link_down(peer.id);
    intake.replicator().on_link_down(now, peer);
  }
  void on_message(Instant now, node::Peer from, ByteView message) override {
    if (from.role == Role::estimator) feed.on_wanted(now, from.id, decode<wire::FeedWanted>(message));
    if (from.role == Role::store) intake.replicator().on_message(now, from, message);
  }
  void on_wake(Instant now) override {
    intake.note_sockets_read(now);
    feed.send_due(now, rate.at_or_before(now), true);
    intake.replicator().send_due(now);
    intake.see_to_waiting(now, true);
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
              return std::make_unique<PlainReader>(host, site, boot);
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
  concentrator::Station& first_station() { return *dynamic_cast<PlainReader&>(host().node()).stations[0]; }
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
  Duration clock_error{};  // The concentrator's.
  Region region;
  std::vector<frames::ConfigurationPtr> configurations;
  std::map<Slot, std::uint16_t> last_offered;  // The first station's delays.
};

TEST(PlainFrames, NoneIsLostWhenAReleaseOverfillsTheBacklog) {
  constexpr StationId stations = 20;
  PlainSite site(stations);
  for (world::SimulatedHost* store : site.region.hosts[Role::store]) store->kill();
  site.region.world.run_for(100ms);
  const Instant now = site.region.world.now();
  int given = 0;
  const auto release = [&] {
    const Instant stamp = rate.time_of(rate.at_or_before(now - 5min) + given / stations);
    for (StationId id = 1; id <= stations; ++id, ++given) site.give(id, stamp, now - stamp);
  };
  while (site.intake().has_room_to_spare()) release();
  release();
  for (world::SimulatedHost* store : site.region.hosts[Role::store]) store->start();
  site.region.world.run_until([&] { return site.intake().backlog_bytes() == 0; }, 60s);
  EXPECT_EQ(site.count("saved"), given);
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
  site.region.world.run_until([&] { return !site.intake().has_plain_backlog(); }, 120s);
  EXPECT_EQ(site.count("saved"), frames);
}

TEST(PlainFrames, ABacklogShowsUntilItIsSaved) {
  PlainSite site(1);
  std::size_t frames = site.stream(0s, 3s).size();
  EXPECT_FALSE(site.intake().has_plain_backlog());
  for (world::SimulatedHost* store : site.region.hosts[Role::store]) store->kill();
  frames += site.stream(0s, 3s).size();
  EXPECT_TRUE(site.intake().has_plain_backlog());
  for (world::SimulatedHost* store : site.region.hosts[Role::store]) store->start();
  site.region.world.run_for(1s);
  EXPECT_TRUE(site.region.world.run_until([&] { return !site.intake().has_plain_backlog(); }, 60s));
  EXPECT_EQ(site.count("saved"), frames);
}

TEST(PlainFrames, ThoseThatNoStoreWillEverTakeAreGivenUpAndCounted) {
  PlainSite site(1);
  auto without = std::make_shared<site::Site>(*site.region.site);
  std::ranges::find(without->nodes, site.host().self(), &site::NodeSpec::id)->banned = true;
  for (world::SimulatedHost* store : site.region.hosts[Role::store])
    store->node().on_site(site.region.world.now(), without);
  site.stream(0s, 100ms);
  EXPECT_TRUE(site.region.world.run_until([&] { return site.intake().backlog_bytes() == 0; }, 16min));
  EXPECT_EQ(site.first_station().frames_lost, 6);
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
    EXPECT_EQ(site.count("saved"), slots.size());
    for (const Slot slot : slots)
      ASSERT_EQ(site.last_offered[slot + rate.slots_in(30s)], wire::delay_of_wrong_clock);
    EXPECT_TRUE(site.host().disk().list("").empty());
  }
}

TEST(PlainFrames, DISABLED_ThoseThatWaitedForAWrongClockAreNotBlamedAfterAReboot) {
  PlainSite site(3);
  for (world::SimulatedHost* estimator : site.region.hosts[Role::estimator]) estimator->kill();
  site.host().kill();
  site.host().step_clock(-1h);
  site.host().start();
  site.clock_error = -1h;
  const std::vector<Slot> slots = site.stream(0s, 2s);
  site.region.world.run_for(100ms);
  site.host().shut_down();
  site.host().step_clock(1h);
  ++site.boot;
  for (world::SimulatedHost* estimator : site.region.hosts[Role::estimator]) estimator->start();
  site.host().start();
  site.region.world.run_for(15s);
  ASSERT_EQ(site.count("saved"), 3 * slots.size());
  PROMISE();
  EXPECT_NE(site.last_offered.at(slots[0]), wire::delay_of_wrong_clock);
}

}  // namespace
}  // namespace meridian::testing
