// Messages from any role, and damage to the disk, never crash a store or cost it a frame that it saved. The
// input patches sound messages, so that it gets past their framing.

#include "archive/messages.hpp"
#include "archive/reader/export.hpp"
#include "store/retention/event_spans.hpp"
#include "store/rig.hpp"
#include "store/summaries/errands.hpp"
#include "store/summaries/peer_messages.hpp"

using namespace meridian;
using meridian::testing::Rig;

namespace {

void patch(Bytes& bytes, Reader& input) {
  for (int count = input.read<std::uint8_t>() % 4; count > 0 && !bytes.empty(); --count) {
    const std::size_t at = input.read<std::uint16_t>() % bytes.size();
    bytes[at] = input.read<std::uint8_t>();
  }
}

void act(Rig& rig, world::SimulatedHost& viewer, Reader& input) {
  world::SimulatedHost& store = *rig.stores[0];
  const meridian::testing::SampleFrame frame =
      rig.station(5).frame(rig.first_slot - input.read<std::int8_t>() * Slot{8});
  Bytes records;
  wire::append(records, frame.record());
  const Bytes item = encode(frame.item());
  const archive::Family family = archive::Family::of_shard(0);
  const archive::WindowSpan span{archive::window_of(frame.slot), archive::window_of(frame.slot) + 1};
  const Bytes sources = encode(archive::AskEditions{1, family, span, true, true});
  const Bytes fetch = encode(store::FetchSummaries{1, family, true, {span.from}});
  const std::vector<std::pair<world::SimulatedHost*, Bytes>> messages{
      {rig.concentrators[1],
       encode(archive::Write{{{1, archive::Content::frames, 0, {{5, *frame.configuration}}, records}}})},
      {rig.concentrators[1], encode(archive::Write{{{1, archive::Content::estimate, 0, {}, item}}})},
      {rig.estimators[0], encode(archive::Write{{{1, archive::Content::estimate, 0, {}, item}}})},
      {&viewer, encode(archive::ListBlocks{1, {0, frame.slot}, true, true, false, {1, 5}})},
      {&viewer, encode(archive::FetchBlocks{1, false, {{archive::window_of(frame.slot), 5}}})},
      {rig.stores[1], encode(archive::Survey{0, 0, archive::window_end, true})},
      {&viewer, encode(archive::AskSummaryStates{1, family, {span}})},
      {&viewer, encode(archive::AskEditions{1, family, span})},
      {&viewer, encode(archive::ReadSummaries{1, family, {5}, span.from, 1, {span}})},
      {rig.stores[1], encode(store::Errand{1, sources})},
      {rig.stores[1], encode(store::Errand{1, fetch})},
      {rig.stores[1], encode(store::ChangedPages{{archive::page_start(span.from)}, {family}})},
      {rig.stores[1], encode(store::ProtectedSpans{{span}})}};
  const std::size_t choice = input.read<std::uint8_t>() % (messages.size() + 1);
  if (choice < messages.size()) {
    auto [sender, message] = messages[choice];
    patch(message, input);
    sender->send(store.peer(), ByteView(message));
  } else {
    store.cut_power();
    auto image = store.disk().image();
    for (auto& [name, content] : image) patch(content, input);
    store.disk().restore(image);
    store.start();
  }
  rig.world.run_for(100ms);
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  Rig rig;
  world::SimulatedHost& viewer = rig.add_client({Role::viewer, 1});
  viewer.start();
  viewer.dial(rig.stores[0]->peer());
  rig.estimators[0]->start();
  for (Slot slot = rig.first_slot; slot < rig.first_slot + 3; ++slot)
    rig.offer(0, rig.station(5).frame(slot));
  MERIDIAN_CHECK(rig.wait_all_saved());
  viewer.send(rig.stores[0]->peer(), archive::ReaderGreeting{});
  try {
    Reader input({data, size});
    for (int step = 0; step < 16; ++step) act(rig, viewer, input);
  } catch (const Malformed&) {
    rig.world.run_for(100ms);  // The input has run out.
  }
  std::string listed;
  archive::ArchiveReader reader = rig.reader();
  archive::export_frame_list(reader, {{0, rig.slot_now() + 1000}},
                             [&](std::string_view text) { listed += text; });
  for (const auto& [station, slot, bytes] : rig.saved())
    MERIDIAN_CHECK(listed.find(to_hex(bytes)) != std::string::npos);
  return 0;
}
