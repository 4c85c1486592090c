// The stores' guards against a flood must turn away no frame of an honest device.

#include "site/history/history.hpp"
#include "store/rig.hpp"
#include "store/write/admission.hpp"

namespace meridian::testing {
namespace {

TEST(HonestFrames, EachMayHaveAConfigurationOfItsOwn) {
  Rig rig;
  for (std::int16_t count = 1; count <= 60; ++count)
    rig.offer(0, SampleStation(*rig.site, 3, {}, count).frame(rig.first_slot - count));
  EXPECT_TRUE(rig.wait_all_saved());
  EXPECT_EQ(rig.saved().size(), 60U);
  rig.expect_exactly_the_saved();
}

TEST(HonestFrames, FindRoomInABlockThatAnotherConcentratorHasFilledWithConfigurations) {
  const auto site = std::make_shared<const site::Site>(sample_site(4));
  store::Admission admission(site);
  const Instant now = world::World::beginning;
  const archive::Window window = archive::window_of(site->slot_at(now));
  archive::Block block{{window, 3}};
  const auto offer = [&](std::size_t concentrator, wire::ConfigTag tag) {
    SampleFrame frame = SampleStation(*site, 3).frame(archive::first_slot_of(window) + std::ssize(block));
    const archive::Configuration huge{frame.tag = tag,
                                      std::make_shared<const Bytes>(frames::configuration_bytes_max)};
    archive::Item item = frame.item();
    item.via = site->nodes_with(Role::concentrator).at(concentrator);
    const Outcome outcome = admission.check_new_frame(now, *admission.find_route(item.via, 3), frame.record(),
                                                      huge, &block, true);
    if (outcome != Outcome::saved) return outcome;
    block.add_configuration(huge);
    block.insert(item);
    return outcome;
  };
  for (wire::ConfigTag tag = 1; tag < 150; ++tag) offer(0, tag);
  EXPECT_EQ(offer(0, 150), Outcome::over_cap);
  EXPECT_EQ(offer(1, 150), Outcome::saved);
}

TEST(HonestFrames, GoByTheConcentratorsOfTheirOwnModel) {
  Rig rig;
  const SlotRate slots = rig.site->settings.rate;
  const Slot moved = rig.slot_now() - slots.slots_in(1h);
  grid::Model model = *rig.site->models.front().model;
  model.stations[2].concentrators = {"concentrator-2"};
  model.stations[2].paths = 1;
  const grid::ModelPtr next = grid::seal(std::move(model));
  const site::ChangePtr change = site::make_change(
      {.sequence = 1, .issued = rig.world.now() - 2h},
      {site::StageModel{"next", next->hash, site::pack_model(*next)}, site::ActivateModel{moved, next->hash}},
      nullptr);
  const site::SitePtr changed = site::apply_changes(rig.site, {change}, rig.world.now());
  rig.change_site([&](site::Site& site) { site = *changed; });
  rig.world.run_for(1s);
  EXPECT_EQ(rig.save(0, rig.station(3).frame(moved - 1)), Outcome::saved);
  EXPECT_EQ(rig.save(0, rig.station(3).frame(moved + slots.slots_in(1min))), Outcome::try_later);
  rig.change_site([](site::Site& site) {
    std::ranges::find(site.nodes, "concentrator-1", &site::NodeSpec::name)->banned = true;
  });
  rig.world.run_for(1s);
  EXPECT_EQ(rig.save(0, rig.station(3).frame(moved - 2)), Outcome::try_later);
}

}  // namespace
}  // namespace meridian::testing
