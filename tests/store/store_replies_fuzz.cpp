// Stores' answers, bent, through the archive's reader and every query and export.

#include "archive/reader/export.hpp"
#include "archive/reader/station_report.hpp"
#include "archive/reader/trend.hpp"
#include "store/rig.hpp"
#include "support/fuzzing.hpp"

using namespace meridian;
using meridian::testing::Rig;

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  static std::optional<Rig> rig;
  static int uses = 0;
  if (uses++ % 50 == 0) {
    rig.emplace();
    for (Slot slot = rig->first_slot; slot < rig->first_slot + 3; ++slot) {
      for (const StationId station : {1, 5}) rig->offer(0, rig->station(station).frame(slot));
    }
    MERIDIAN_CHECK(rig->wait_all_saved());
  }

  FuzzedDataProvider input(data, size);
  rig->world.on_send = [&](const world::SimulatedHost& from, node::Peer to, ByteView message) {
    if (to.role != Role::viewer || !input.ConsumeBool()) return;
    auto& reader = *std::ranges::find(rig->world.hosts(), to, &world::SimulatedHost::peer);
    if (reader.running())
      dynamic_cast<meridian::testing::Client&>(reader.node())
          .inbox[from.peer()]
          .push_back(meridian::testing::bend(message, input));
  };
  meridian::testing::may_refuse([&] {
    archive::ArchiveReader reader = rig->reader();
    const archive::Query query{{rig->first_slot, rig->first_slot + 100}};
    const int choice = input.ConsumeIntegralInRange(0, 5);
    const std::array exports{archive::export_readings, archive::export_frame_list, archive::export_c37118,
                             archive::export_binary};
    if (choice < 4) exports[choice](reader, query, [](std::string_view) {});
    if (choice == 4) archive::read_trend(reader, {query}, 10);
    if (choice == 5) archive::report_stations(reader, query);
  });
  rig->world.on_send = nullptr;
  return 0;
}
