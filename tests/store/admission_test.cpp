#include "store/write/admission.hpp"

#include "archive/messages.hpp"
#include "store/rig.hpp"

namespace meridian::testing {
namespace {

TEST(Admission, OneConcentratorsForgeriesAreCappedAndLeaveRoomForTheOthersFrame) {
  for (const Duration age : {0s, 60s}) {
    Rig rig;
    const Slot slot = rig.slot_now() - rig.site->settings.rate.slots_in(age);
    EXPECT_EQ(rig.save(0, rig.station(3).frame(slot, 0.1)), Outcome::saved);
    EXPECT_EQ(rig.save(0, rig.station(3).frame(slot, 0.2)), Outcome::saved);
    EXPECT_EQ(rig.save(0, rig.station(3).frame(slot, 0.3)), Outcome::over_cap);
    rig.world.run_for(20s);
    EXPECT_EQ(rig.save(0, rig.station(3).frame(slot, 0.4)), Outcome::over_cap) << "once sealed";
    EXPECT_EQ(rig.save(0, rig.station(3).frame(slot, 0.1)), Outcome::saved) << "a repeat";
    EXPECT_EQ(rig.save(1, rig.station(3).frame(slot)), Outcome::saved);
    rig.expect_exactly_the_saved();
  }
}

TEST(Admission, ADeviceThatClaimsAnyRateIsCappedAsOneOfTheHighest) {
  Rig rig;
  const SampleStation fast(*rig.site, 3, {}, 30'000);
  const Slot slot = rig.slot_now();
  for (int count = 1; count <= 9; ++count)
    EXPECT_EQ(rig.save(0, fast.frame(slot, 0.1 * count)), count <= 8 ? Outcome::saved : Outcome::over_cap);
}

TEST(Admission, AGenuineSignedFrameIsTakenAfterForgeriesOnTheSamePath) {
  for (const StationId id : {signed_station, mac_station}) {
    Rig rig;
    const SampleStation& station = rig.station(id);
    const Slot slot = rig.slot_now();
    for (const double twist : {0.1, 0.2}) EXPECT_EQ(rig.save(0, station.frame(slot, twist)), Outcome::saved);
    EXPECT_EQ(rig.save(0, station.frame(slot, 0.3)), Outcome::over_cap);
    SampleFrame replayed = station.frame(slot - 1);
    replayed.slot = slot;
    EXPECT_EQ(rig.save(0, replayed), Outcome::over_cap);
    EXPECT_EQ(rig.save(0, station.frame(slot)), Outcome::saved);
  }
}

// One store's admission, on a machine that has only some of the site's secrets.
class MacAtAStore : public ::testing::Test {
 protected:
  void SetUp() override {
    std::filesystem::create_directories(folder / "credentials");
    site::write_mac_secrets(folder, site.secrets->estimators);
    std::filesystem::remove(site::mac_secrets_file(folder, Role::estimator));
    site.secrets.reset();
    site.folder = folder;
  }
  void TearDown() override { std::filesystem::remove_all(folder); }

  Outcome offer(store::Admission& admission, const SampleFrame& frame) {
    const NodeId via = site.nodes_with(Role::concentrator).front();
    const Outcome outcome =
        admission.check_new_frame(now, *admission.find_route(via, mac_station), frame.record(),
                                  {frame.tag, frame.configuration}, &block, true);
    archive::Item item = frame.item();
    item.via = via;
    if (outcome == Outcome::saved) block.insert(item);
    return outcome;
  }

  const std::filesystem::path folder = ::testing::TempDir() + fmt::format("mac-at-a-store-{}", getpid());
  site::Site site = sample_site(3);
  const SampleStation station{site, mac_station};
  const Instant now = world::World::beginning;
  const Slot slot = site.settings.rate.nearest(now);
  archive::Block block{{archive::window_of(slot), mac_station}};
};

TEST_F(MacAtAStore, TheGenuineFrameIsTakenAfterAnyNumberOfForgeries) {
  store::Admission admission(std::make_shared<const site::Site>(site));
  for (int count = 1; count <= 100; ++count) offer(admission, station.frame(slot, 0.01 * count));
  EXPECT_EQ(offer(admission, station.frame(slot)), Outcome::saved);
  EXPECT_EQ(block.size(), 3U);
}

TEST_F(MacAtAStore, WithoutItsSecretItRefusesNothingForGood) {
  const std::filesystem::path secret = site::mac_secrets_file(folder, Role::store);
  std::filesystem::rename(secret, folder / "away");
  store::Admission admission(std::make_shared<const site::Site>(site));
  for (int count = 1; count <= 100; ++count) offer(admission, station.frame(slot, 0.01 * count));
  EXPECT_EQ(block.size(), 2U);
  EXPECT_EQ(offer(admission, station.frame(slot)), Outcome::try_later);
  std::filesystem::rename(folder / "away", secret);
  admission.on_site(std::make_shared<const site::Site>(site));
  EXPECT_EQ(offer(admission, station.frame(slot)), Outcome::saved);
}

TEST(Admission, StoresWithWrongClocksArePassedOver) {
  for (const Duration error : {Duration{-1h}, Duration{40 * 24h}}) {
    Rig rig;
    rig.stores[0]->step_clock(error);
    rig.stores[2]->step_clock(error);
    rig.flow(7s, 3);
    EXPECT_TRUE(rig.wait_all_saved());
    rig.expect_exactly_the_saved();
  }
}

TEST(Admission, OneStoresRefusalIsNeverFinal) {
  Rig rig;
  rig.stores[0]->step_clock(40 * 24h);
  for (const int store : {1, 2}) rig.stores[store]->kill();
  EXPECT_EQ(rig.save(0, rig.station(3).frame(rig.slot_now())), Outcome::try_later);
}

TEST(Admission, AFloodOfLargeFramesCostsOnlyItsOwnAllowance) {
  Rig rig;
  for (Slot slot = rig.first_slot - 2000; slot < rig.first_slot; ++slot) {
    SampleFrame frame = rig.station(3).frame(slot);
    frame.frame.resize(8000);
    rig.offer(0, frame);
  }
  rig.world.run_for(3s);
  const std::size_t allowance_bytes = (20 + 3) * 60 * (8192 + 256);
  EXPECT_GT(rig.saved().size(), 0U);
  EXPECT_LT(rig.saved().size() * 8000, allowance_bytes);
  EXPECT_EQ(std::ranges::count(rig.offered, Outcome::try_later, &Rig::Offered::outcome),
            2000 - rig.saved().size());
  EXPECT_EQ(rig.save(0, rig.station(3).frame(rig.slot_now())), Outcome::saved);
  EXPECT_EQ(rig.save(0, rig.station(4).frame(rig.first_slot - 1000)), Outcome::saved);
  EXPECT_EQ(rig.save(1, rig.station(3).frame(rig.first_slot - 1000)), Outcome::saved);
}

TEST(Admission, FramesThatTakeConfigurationsInTurnSendEachOnlyOnce) {
  const auto bytes_sent = [](int configurations) {
    Rig rig(1, sample_site(Rig::station_count, {}, 5, 100));
    const std::array<SampleStation, 2> devices{
        {{*rig.site, 3, {.polar = false}}, {*rig.site, 3, {.polar = true}}}};
    std::size_t bytes = 0;
    rig.world.on_send = [&](const SimulatedHost& from, node::Peer, ByteView message) {
      if (&from == rig.concentrators[0]) bytes += message.size();
    };
    for (int back = 0; back < 100; ++back)
      rig.offer(0, devices.at(back % configurations).frame(rig.first_slot - back));
    EXPECT_TRUE(rig.wait_all_saved());
    return bytes;
  };
  const std::size_t with_one = bytes_sent(1), with_two = bytes_sent(2);
  EXPECT_LT(with_two, with_one * 3 / 2);
}

TEST(Admission, FramesKeepTheirOwnConfigurationsHoweverManyTakeTurns) {
  Rig rig;
  std::vector<SampleStation> devices;
  for (const std::int16_t rate : {10, 12, 15, 20, 30, 60}) devices.push_back({*rig.site, 3, {}, rate});
  std::map<Slot, wire::ConfigTag> tags;
  for (Slot slot = rig.first_slot - 300; slot < rig.first_slot; ++slot) {
    const SampleFrame frame = rig.world.random().pick(devices).frame(slot);
    tags[slot] = frame.tag;
    rig.offer(0, frame);
  }
  ASSERT_TRUE(rig.wait_all_saved());
  rig.reader().read_frames({0, rig.slot_now()}, {}, [&](std::span<const archive::Block> blocks) {
    for (const archive::Block& block : blocks) {
      for (std::size_t at = 0; at < block.size(); ++at) EXPECT_EQ(block[at].tag, tags.at(block.slot_at(at)));
    }
  });
  rig.expect_exactly_the_saved();
}

TEST(Admission, ForgeriesTakeLittleMoreRoomThanGenuineFrames) {
  Rig rig;
  constexpr int slots = 600;
  const SampleStation& station = rig.station(signed_station);
  for (Slot slot = rig.first_slot - slots; slot < rig.first_slot; ++slot) {
    SampleFrame forged = station.frame(slot, 0.1);
    forged.frame.resize(8000);
    rig.offer(0, forged);
  }
  rig.world.run_for(3s);
  EXPECT_LT(rig.saved().size() * 8000, slots * station.frame(0).frame.size() * 10);
}

TEST(Admission, SmallForgeriesComeNoFasterThanTheLiveAllowanceAndHoldUpNoGenuineBackfill) {
  const auto site = std::make_shared<const site::Site>(sample_site(3));
  for (const StationId id : {signed_station, mac_station}) {
    store::Admission admission(site);
    const SampleStation station(*site, id);
    Instant now = world::World::beginning;
    const auto takes = [&](const SampleFrame& frame) {
      return admission.check_new_frame(
                 now, *admission.find_route(site->nodes_with(Role::concentrator)[0], id), frame.record(),
                 {frame.tag, frame.configuration}, nullptr, false) == Outcome::saved;
    };
    const Slot slot = site->settings.rate.nearest(now - 1h);
    const SampleFrame forged = station.frame(slot, 0.1), genuine = station.frame(slot);
    std::size_t forged_bytes = 0;
    for (int count = 0; count < 3000; ++count, now += 2ms) {
      if (takes(forged))
        forged_bytes += forged.frame.size() + forged.proof.size() + forged.configuration->size();
      ASSERT_TRUE(count % 2 == 0 || takes(genuine));
    }
    constexpr std::size_t live_allowance_a_second = std::size_t{256 + 2 * 32} * 60;
    EXPECT_GT(forged_bytes, 6 * live_allowance_a_second)
        << "a station with a wrong key gets its backfill through";
    EXPECT_LT(forged_bytes, 24 * live_allowance_a_second);
  }
}

TEST(Admission, AStationMaySendTheLargestFramesAtFullRate) {
  Rig rig;
  for (int count = 0; count < 30 * 60; ++count) {
    rig.world.run_for(16'667us);
    SampleFrame frame = rig.station(3).frame(rig.slot_now());
    frame.frame.resize(frames::data_frame_bytes_max);
    rig.offer(0, frame);
  }
  EXPECT_TRUE(rig.wait_all_saved());
}

TEST(Admission, ManyStationsOfOneConcentratorShareOneAllowance) {
  const auto site = std::make_shared<const site::Site>(sample_site(100));
  const std::vector<NodeId> concentrators = site->nodes_with(Role::concentrator);
  store::Admission admission(site);
  const Instant now = world::World::beginning;
  std::size_t opened = 0;
  for (StationId id = 1; id < 100; ++id) {
    while (admission.charge_for_opening(now, *admission.find_route(concentrators[0], id),
                                        {static_cast<archive::Window>(opened), id}) == Outcome::saved)
      ++opened;
  }
  EXPECT_EQ(opened, 90 * 4'000'000 / (32U << 10));
  EXPECT_EQ(admission.charge_for_opening(now, *admission.find_route(concentrators[1], 99), {0, 99}),
            Outcome::saved);
  const SampleFrame live = SampleStation(*site, 3).frame(site->settings.rate.nearest(now));
  EXPECT_EQ(admission.check_new_frame(now, *admission.find_route(concentrators[0], 3), live.record(),
                                      {live.tag, live.configuration}, nullptr, true),
            Outcome::saved);
}

TEST(Admission, OneParcelOpensOnlySoManyWindows) {
  Rig rig;
  for (Slot back = 1; back <= 200; ++back) rig.offer(0, rig.station(3).frame(rig.first_slot - 1000 * back));
  rig.world.run_for(2s);
  EXPECT_EQ(rig.saved().size(), 64U);
  EXPECT_EQ(rig.offered.back().outcome, Outcome::try_later);
}

TEST(Admission, FramesOutOfTimeOrOfAnotherConcentratorsStationAreRefused) {
  Rig rig;
  EXPECT_EQ(rig.save(0, rig.station(3).frame(rig.slot_now() + 30 * 60 * 60)), Outcome::try_later);
  EXPECT_EQ(rig.save(0, rig.station(3).frame(rig.slot_now() - Slot{31} * 86400 * 60)), Outcome::too_old);
  EXPECT_EQ(rig.save(1, rig.station(Rig::station_count).frame(rig.slot_now())), Outcome::try_later);
  EXPECT_TRUE(rig.read_all().frames.empty());

  rig.change_site([](site::Site& site) {
    grid::Model model = *site.models.front().model;
    model.stations.back().concentrators.emplace_back("concentrator-2");
    site.models = {{0, grid::seal(std::move(model))}};
  });
  EXPECT_EQ(rig.save(1, rig.station(Rig::station_count).frame(rig.slot_now())), Outcome::saved);
}

TEST(Admission, EachRoleMaySayOnlyItsOwnPart) {
  const Bytes list = encode(archive::ListBlocks{1, {0, 10}, true});
  const Bytes fetch = encode(archive::FetchBlocks{});
  const Bytes survey = encode(archive::Survey{.seal_first = true});
  const Bytes frames = encode(archive::Write{{{1, archive::Content::frames}}});
  const Bytes item = encode(archive::Item{1, 1});
  const Bytes estimate = encode(archive::Write{{{1, archive::Content::estimate, 0, {}, item}}});
  const std::vector<std::pair<Role, std::vector<Bytes>>> forbidden{
      {Role::concentrator, {list, fetch, survey, estimate}},
      {Role::estimator, {list, survey, frames}},
      {Role::viewer, {survey, frames, estimate}},
      {Role::station, {list, frames}}};
  for (const auto& [role, messages] : forbidden) {
    for (const Bytes& message : messages) {
      Rig rig;
      SimulatedHost& sender = rig.add_client({role, 99});
      sender.start();
      if (!is_node(role)) sender.dial(rig.stores[0]->peer());
      rig.world.run_for(1s);
      ASSERT_TRUE(sender.send(rig.stores[0]->peer(), ByteView(message)));
      rig.world.run_for(100ms);
      EXPECT_EQ(rig.malformed.size(), 1U) << to_string(role) << " " << int{kind_of(message)};
    }
  }
}

}  // namespace
}  // namespace meridian::testing
