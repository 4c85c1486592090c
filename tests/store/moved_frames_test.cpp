// One frame that concentrators file in two places, as its stamp was out of reach for one of them.

#include <sstream>

#include "archive/reader/export.hpp"
#include "store/rig.hpp"
#include "support/known.hpp"

namespace meridian::testing {
namespace {

using Places =
    std::map<Bytes, std::map<Slot, bool>>;  // By frame, with whether each is marked as a later one.

void file_under(Rig& rig, int path, SampleFrame frame, Slot slot, std::uint16_t code) {
  frame.slot = slot;
  frame.delay_ms = code;
  const archive::Ticket ticket = rig.offer(path, frame, archive::Urgency::backfill);
  ASSERT_TRUE(rig.wait_until([&] { return rig.offered[ticket].outcome.has_value(); }, 20s));
  ASSERT_EQ(rig.offered[ticket].outcome, Outcome::saved);
}

Places places_in(Rig& rig) {
  Places places;
  rig.reader().read_frames({0, rig.slot_now() + 1}, {}, [&](std::span<const archive::Block> blocks) {
    for (const archive::Block& block : blocks) {
      EXPECT_GT(block.size(), 0U);
      for (std::size_t index = 0; index < block.size(); ++index) {
        const archive::Item item = block[index];
        Places::mapped_type& own = places[{item.body.begin(), item.body.end()}];
        EXPECT_TRUE(own.emplace(item.slot, item.standing == wire::Standing::filed_earlier).second);
      }
    }
  });
  return places;
}

// Of station 3's reading, if an export has one.
std::optional<std::string> remarks_at(Rig& rig, Slot slot) {
  archive::ArchiveReader reader = rig.reader();
  std::stringstream rows;
  archive::export_readings(reader, {{slot, slot + 1}, {3}, {"V2"}}, [&](auto text) { rows << text; });
  for (std::string row; std::getline(rows, row);) {
    std::erase(row, '"');
    if (row.find(",V2,") != std::string::npos) return row.substr(row.rfind(',') + 1);
  }
  return std::nullopt;
}

void ban_the_first_path(Rig& rig) {
  const auto site = std::make_shared<site::Site>(*rig.site);
  std::ranges::find(site->nodes, rig.concentrators[0]->self(), &site::NodeSpec::id)->banned = true;
  rig.site = site;
}

// The copies come in either order, by either path, and to other stores or to restarted ones.
TEST(MovedFrames, AreMarkedAtAllButTheEarliestOfTheirPlaces) {
  constexpr std::array later_codes{wire::code_of_presumed_time, wire::delay_of_unconfirmed_time,
                                   wire::code_of_early_stamp, wire::delay_of_moved_frame};
  for (std::uint64_t seed = 0; seed < seed_count(12); ++seed) {
    SCOPED_TRACE(seed);
    Rig rig(seed);
    world::Random& random = rig.world.random();
    const Slot second = rig.site->settings.rate.per_second;
    struct Copy {
      SampleFrame frame;
      Slot slot;
      std::uint16_t code;
    };
    std::vector<Copy> resent;
    Places expected;
    for (StationId id = 1; id <= StationId{later_codes.size()}; ++id) {
      const Slot lead = second * static_cast<Slot>(62 + random.below(10));
      const Slot born = rig.slot_now() - lead - 10;
      const std::uint16_t code = later_codes.at((id + seed) % later_codes.size());
      for (Slot slot = born; slot < born + 3; ++slot) {
        const SampleFrame frame = rig.station(id).frame(slot + lead);
        Copy first{frame, slot, wire::delay_of_moved_frame};
        Copy then{frame, code == wire::delay_of_moved_frame ? slot + 20 * second : frame.slot, code};
        if (random.chance(0.3)) std::swap(first, then);
        file_under(rig, 0, frame, first.slot, first.code);
        resent.push_back(then);
        expected[frame.frame] = {{slot, false}, {std::max(first.slot, then.slot), true}};
      }
    }
    rig.world.run_for(random.between(1s, 30s));
    if (seed % 3 != 0) {
      for (SimulatedHost* store : rig.stores) store->cut_power();
      for (SimulatedHost* store : rig.stores) store->start();
      ASSERT_TRUE(rig.wait_for("three_copies"));
    }
    const std::size_t away = random.below(rig.stores.size() - 1);
    const auto absent = std::span(rig.stores).subspan(away, seed % 2 * 2);
    for (SimulatedHost* store : absent) store->kill();
    for (const Copy& copy : resent) file_under(rig, seed % 4 == 0 ? 0 : 1, copy.frame, copy.slot, copy.code);
    EXPECT_TRUE(places_in(rig) == expected);

    for (SimulatedHost* store : absent) store->start();
    rig.world.run_for(30s);
    ASSERT_TRUE(rig.wait_for("three_copies"));
    for (SimulatedHost* store : std::span(rig.stores).first(2)) Rig::destroy(store);
    EXPECT_TRUE(places_in(rig) == expected);
  }
}

// A spare that never saw the first copy files the resend under its stamp, which has come meanwhile.
TEST(MovedFrames, DISABLED_AreReadOnceThoughResentToASpare) {
  Rig rig;
  const Slot stamped = rig.slot_now(), born = stamped - 70 * Slot{rig.site->settings.rate.per_second};
  const SampleFrame ahead = rig.station(3).frame(stamped);
  file_under(rig, 0, ahead, born, wire::delay_of_moved_frame);
  file_under(rig, 1, ahead, stamped, wire::code_of_presumed_time);
  rig.world.run_for(30s);
  ASSERT_TRUE(rig.wait_for("three_copies"));
  Places places = places_in(rig);
  ASSERT_TRUE(places[ahead.frame].contains(born));
  PROMISE();
  EXPECT_EQ(places[ahead.frame].size(), 1U);
}

// The clock was set back, so the stamps come again. A path may bring only two versions for a slot.
TEST(MovedFrames, MarkNoOtherFrameWithTheirStamp) {
  Rig rig;
  const Slot stamped = rig.slot_now(), born = stamped - 70 * Slot{rig.site->settings.rate.per_second};
  const SampleFrame ahead = rig.station(3).frame(stamped), right = rig.station(3).frame(stamped, 0.1);
  file_under(rig, 0, ahead, born, wire::delay_of_moved_frame);
  file_under(rig, 0, ahead, stamped, wire::code_of_presumed_time);
  file_under(rig, 0, right, stamped, wire::code_of_presumed_time);
  EXPECT_TRUE(places_in(rig) ==
              (Places{{ahead.frame, {{born, false}, {stamped, true}}}, {right.frame, {{stamped, false}}}}));
}

// The liar may also give its own verdict at the true place, and so be the path that the stores have noted.
TEST(MovedFrames, OfALiarOnlyAddARemarkAndNoneToALiveFrameOrOnceItIsBanned) {
  Rig rig;
  const Slot stamped = rig.slot_now(), lead = 70 * Slot{rig.site->settings.rate.per_second};
  const auto frame_at = [&](Slot slot) { return rig.station(3).frame(slot); };
  const SampleFrame live = frame_at(stamped), before = frame_at(stamped - 1), after = frame_at(stamped - 2),
                    claimed = frame_at(stamped - 3), disputed = frame_at(stamped - 4);
  file_under(rig, 1, after, after.slot, wire::code_of_presumed_time);
  file_under(rig, 0, claimed, claimed.slot, wire::code_of_presumed_time);
  file_under(rig, 0, disputed, disputed.slot, wire::delay_of_wrong_clock);
  for (const SampleFrame& frame : {live, before, after, claimed, disputed}) {
    file_under(rig, 0, frame, frame.slot - lead, wire::delay_of_moved_frame);
    file_under(rig, 1, frame, frame.slot, wire::code_of_presumed_time);
  }
  file_under(rig, 1, live, live.slot, live.delay_ms);
  EXPECT_EQ(remarks_at(rig, live.slot), "");
  for (const Slot slot : {before.slot, after.slot, claimed.slot})
    EXPECT_EQ(remarks_at(rig, slot), "time presumed; also filed earlier");
  EXPECT_EQ(remarks_at(rig, disputed.slot), "stamp far from now; also filed earlier");
  ban_the_first_path(rig);
  for (const Slot slot : {before.slot, after.slot, claimed.slot, disputed.slot})
    EXPECT_EQ(remarks_at(rig, slot), "time presumed");
}

TEST(MovedFrames, OfALiarTakeNoFrameWithThemWhenTheyAreDeleted) {
  Rig rig(1, sample_site(Rig::station_count, {.retention = 100s}));
  const Slot early = rig.slot_now() + 2;
  rig.flow(70s, 60);
  const SampleFrame frame = rig.station(3).frame(early + 60 * Slot{rig.site->settings.rate.per_second});
  file_under(rig, 1, frame, frame.slot, wire::code_of_presumed_time);
  file_under(rig, 0, frame, early, wire::delay_of_moved_frame);
  rig.flow(70s, 60);
  EXPECT_EQ(remarks_at(rig, early), std::nullopt);
  EXPECT_EQ(remarks_at(rig, frame.slot), "time presumed; also filed earlier");
}

}  // namespace
}  // namespace meridian::testing
