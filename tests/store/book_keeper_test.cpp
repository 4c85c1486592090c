#include "logbook/messages.hpp"
#include "store/rig.hpp"

namespace meridian::testing {
namespace {

TEST(BookKeeper, TellsThatItHasCaughtUpToAReaderThatWasNotWaitingThen) {
  Rig rig;
  for (SimulatedHost* store : rig.stores) store->kill();
  const node::Peer keeper = rig.stores[0]->peer();
  SimulatedHost& reader = *rig.estimators.back();
  logbook::Page page;
  const auto ask_later = [&] {
    rig.world.run_for(5s);
    ASSERT_TRUE(reader.send(keeper, encode(logbook::Ask{{}, page.end, logbook::Volume::switching})));
    rig.world.run_for(1s);
    for (const Bytes& message : Rig::client(reader).inbox[keeper]) {
      if (kind_of(message) == logbook::Page::kind) page = decode<logbook::Page>(message);
    }
  };
  rig.stores[0]->start();
  ask_later();
  ASSERT_NE(page.end.life, 0U);
  EXPECT_FALSE(page.is_caught_up);
  for (SimulatedHost* store : std::span(rig.stores).subspan(1)) store->start();
  ask_later();
  EXPECT_TRUE(page.is_caught_up);
}

}  // namespace
}  // namespace meridian::testing
