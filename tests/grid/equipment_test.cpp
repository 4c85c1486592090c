#include <gtest/gtest.h>

#include "grid/equipment/directory.hpp"
#include "grid/model_codec.hpp"
#include "grid/samples.hpp"

namespace meridian::grid {
namespace {

// Bus 10 has a second bar, with one of its lines on it.
Model model_with_equipment(const std::function<void(Equipment&)>& edit = [](Equipment&) {}) {
  Model model{.network = testing::four_buses(), .stations = {{.id = 1}}};
  Equipment equipment{.substations = {{"s1", "North"}, {"s2", "South"}}};
  for (BusIndex bus = 0; bus < 4; ++bus)
    equipment.nodes.push_back(
        {{fmt::format("n{}", bus), bus < 2 ? "A" : ""}, model.network.buses[bus].number, bus, bus % 2});
  equipment.nodes.push_back({{"n4", "B"}, 11, 0, 0, true});
  equipment.switches = {{{"5c0f", "Coupler"}, 0, 4}};
  for (const Branch& branch : model.network.branches)
    equipment.branches.push_back({{fmt::format("b{}", equipment.branches.size())}, branch.from, branch.to});
  equipment.branches[0].from = 4;
  equipment.generators = {{{"g", "G 1"}, 0}};
  equipment.loads = {{{"l", "O'Hare"}, 2, {0.4, 0.1}}};
  equipment.shunts = {{{"c"}, 1, {0, 1, {{}, {0, 0.05}}}}};
  equipment.taps = {{{"t"}, 2, {-1, 0, {{0.49, 0, {0, 0.1}}, {0.98, to_radians(3), {0, 0.05}}}}}};
  edit(equipment);
  model.network.equipment = std::make_shared<Equipment>(equipment);
  model.channels = {
      {.name = "V", .node = 4},
      {.name = "I", .kind = ChannelKind::current, .branch = 0, .terms = {{"I1"}, {"I2", true}}}};
  return model;
}

TEST(Equipment, IsPartOfTheStoredModel) {
  const ModelPtr model = seal(model_with_equipment());
  const ModelPtr read = decode_model(encode_model(*model));
  EXPECT_EQ(read->hash, model->hash);
  EXPECT_EQ(encode(*read->network.equipment), encode(*model->network.equipment));
  EXPECT_EQ(read->channels[0].node, 4);
  EXPECT_EQ(read->channels[1].terms, model->channels[1].terms);

  const Bytes whole = encode_model(*model), older = encode_older_part(*model);
  EXPECT_EQ(decode_model(older)->hash, model->older_hash);
  EXPECT_EQ(decode_model(older, ByteView(whole).subspan(older.size()))->hash, model->hash);
  EXPECT_NE(model->older_hash, model->hash);
}

TEST(Equipment, MustFitTheNetwork) {
  const std::vector<std::function<void(Equipment&)>> faults{[](Equipment& it) { it.nodes[4].number = 10; },
                                                            [](Equipment& it) { it.nodes[1].bus = 0; },
                                                            [](Equipment& it) { it.nodes[4].substation = 2; },
                                                            [](Equipment& it) { it.switches[0].to = 2; },
                                                            [](Equipment& it) { it.switches[0].to = 5; },
                                                            [](Equipment& it) { it.branches.pop_back(); },
                                                            [](Equipment& it) { it.branches[1].from = 4; },
                                                            [](Equipment& it) { it.loads.push_back(it.loads[0]); },
                                                            [](Equipment& it) { it.taps[0].steps.position = 1; }};
  for (const auto& fault : faults) EXPECT_THROW(seal(model_with_equipment(fault)), Error);
}

TEST(Equipment, IsFoundByIdOrName) {
  const Directory directory(model_with_equipment().network);
  for (const char* text : {"5c0f", "_5C0F", "#_5c0f", "urn:uuid:5c0f", " coupler", "North/Coupler"})
    EXPECT_EQ(directory.find(text, {EquipmentKind::node, EquipmentKind::switching_device}).kind,
              EquipmentKind::switching_device);
  EXPECT_EQ(directory.find("South/A", {EquipmentKind::node}).index, 1);
  EXPECT_THROW(std::ignore = directory.find("A", {EquipmentKind::node}), Error);
  EXPECT_THROW(std::ignore = directory.find("Coupler", {EquipmentKind::node}), Error);
}

TEST(Equipment, ATapMovesItsBranch) {
  Network network = model_with_equipment().network;
  move_tap(network.branches[2], network.equipment->taps[0], -1);
  EXPECT_DOUBLE_EQ(network.branches[2].tap, 0.49);
  EXPECT_NEAR(network.branches[2].shift_rad, 0, 1e-12);
  EXPECT_DOUBLE_EQ(network.branches[2].impedance_pu.imag(), 0.1);
}

}  // namespace
}  // namespace meridian::grid
