// Two paths that judge a frame's time differently.

#include "archive/reader/stored_timing.hpp"
#include "store/rig.hpp"

namespace meridian::testing {
namespace {

using wire::TimeQuality;

constexpr std::array verdicts{wire::code_of_early_stamp,
                              wire::code_of({TimeQuality::good, 20}, true),
                              wire::code_of({TimeQuality::late, 1000}, true),
                              wire::code_of({TimeQuality::good, 3000}, true),
                              wire::delay_of_wrong_clock,
                              wire::delay_past_measure,
                              wire::delay_of_unconfirmed_time,
                              wire::code_of_presumed_time};

// An early reading that a live one contradicts has no code.
constexpr std::uint16_t disputed = 1;

std::uint16_t verdict_of_both(std::size_t one, std::size_t other) {
  const auto [first, second] = std::minmax(one, other);
  return first == 0 && (second == 1 || second == 2) ? disputed : verdicts.at(first);
}

void save_with_verdict(Rig& rig, int path, Slot slot, std::uint16_t code) {
  SampleFrame frame = rig.station(1).frame(slot);
  frame.delay_ms = code;
  ASSERT_EQ(rig.save(path, frame), Outcome::saved);
}

std::map<Slot, std::uint16_t> read_verdicts(Rig& rig) {
  std::map<Slot, std::uint16_t> codes;
  rig.reader().read_frames({0, rig.slot_now() + 1}, {}, [&](std::span<const archive::Block> blocks) {
    for (const archive::Block& block : blocks) {
      for (std::size_t index = 0; index < block.size(); ++index) {
        const archive::TimeRemark remark = archive::StoredTiming(*rig.site).of(block, index);
        const bool is_usable_with_its_remark = remark.text() == "time disputed" && remark.is_late();
        codes[block.slot_at(index)] = is_usable_with_its_remark ? disputed : block[index].delay_ms;
      }
    }
  });
  return codes;
}

TEST(Verdicts, TheSameOneHoldsInEitherOrderThroughALogASealAndTheLossOfTwoStores) {
  Rig rig;
  std::map<Slot, std::uint16_t> expected;
  std::map<Slot, std::uint16_t> after_sealing;
  for (const bool at_once : {true, false}) {
    for (std::size_t first = 0; first < verdicts.size(); ++first) {
      for (std::size_t second = 0; second < verdicts.size(); ++second) {
        rig.world.run_for(20ms);
        const Slot slot = rig.slot_now();
        expected[slot] = verdict_of_both(first, second);
        save_with_verdict(rig, 0, slot, verdicts[first]);
        if (at_once) save_with_verdict(rig, 1, slot, verdicts[second]);
        if (!at_once) after_sealing[slot] = verdicts[second];
      }
    }
  }
  for (SimulatedHost* store : rig.stores) store->cut_power();
  for (SimulatedHost* store : rig.stores) store->start();
  ASSERT_TRUE(rig.wait_for("three_copies"));
  rig.world.run_for(30s);
  for (const auto& [slot, code] : after_sealing) save_with_verdict(rig, 1, slot, code);
  EXPECT_EQ(read_verdicts(rig), expected);
  rig.expect_exactly_the_saved_after_a_break();
  rig.world.run_for(30s);
  for (SimulatedHost* store : std::span(rig.stores).first(2)) {
    Rig::destroy(store);
    store->start();
  }
  ASSERT_TRUE(rig.wait_for("three_copies"));
  EXPECT_EQ(read_verdicts(rig), expected);
  rig.expect_exactly_the_saved_after_a_break();
}

TEST(Verdicts, ABannedConcentratorsWordAgainstAFrameLapses) {
  Rig rig;
  std::map<Slot, std::uint16_t> expected;
  for (const auto& [lie, truth] : {std::pair{0, 1}, {0, 3}, {4, 5}}) {
    for (const bool lies_first : {true, false}) {
      rig.world.run_for(20ms);
      const Slot slot = rig.slot_now();
      if (lies_first) save_with_verdict(rig, 1, slot, verdicts[lie]);
      save_with_verdict(rig, 0, slot, expected[slot] = verdicts[truth]);
      if (!lies_first) save_with_verdict(rig, 1, slot, verdicts[lie]);
    }
  }
  rig.world.run_for(20ms);
  const Slot alone = rig.slot_now(), vouched_for = alone - 1000;
  expected[alone] = wire::code_of_presumed_time;
  save_with_verdict(rig, 1, alone, verdicts[4]);
  save_with_verdict(rig, 0, vouched_for, expected[vouched_for] = verdicts[0]);
  save_with_verdict(rig, 1, vouched_for, verdicts[1]);
  const auto site = std::make_shared<site::Site>(*rig.site);
  std::ranges::find(site->nodes, rig.concentrators[1]->self(), &site::NodeSpec::id)->banned = true;
  rig.site = site;
  EXPECT_EQ(read_verdicts(rig), expected);
}

TEST(Verdicts, APathThatOnlyAsksForItsFramesStillBringsTheOneThatHolds) {
  for (const std::size_t better : {0, 1}) {
    Rig rig;
    for (int round = 0; round < 20; ++round) {
      const Slot slot = rig.slot_now();
      for (const int path : {0, 1}) save_with_verdict(rig, path, slot, verdicts[1]);
      rig.world.run_for(20ms);
    }
    const Slot slot = rig.slot_now();
    save_with_verdict(rig, 0, slot, verdicts[better + 1]);
    save_with_verdict(rig, 1, slot, verdicts[better]);
    EXPECT_EQ(read_verdicts(rig)[slot], verdict_of_both(better, better + 1));
  }
}

}  // namespace
}  // namespace meridian::testing
