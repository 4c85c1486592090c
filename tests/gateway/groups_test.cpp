// A gateway of six cells, or of a group of them.

#include <gtest/gtest.h>

#include "cells/cut.hpp"
#include "gateway/subscriber.hpp"
#include "grid/cell_model.hpp"
#include "grid/generator.hpp"
#include "node/links_only_host.hpp"

namespace meridian::gateway {
namespace {

class SixCells : public ::testing::Test {
 protected:
  static constexpr Slot slot = 6000;

  static grid::ModelPtr cut_model() {
    grid::Network network = grid::generate_network(300, 2);
    cells::cut_into_cells(network, 6);
    return grid::seal({std::move(network)});
  }

  void serve_up_to(CellId last) {
    if (last < 6) holdings.catalogues.serves = [last](CellId cell) { return cell <= last; };
    const auto find = [this](const auto&) { return holdings.catalogues.of(model); };
    for (CellId cell = 1; cell <= last; ++cell) holdings.sequences.try_emplace(cell, site, cell, find, slot);
  }

  void decide(CellId cell) {
    const grid::ModelPtr part = grid::make_cell_model(model, cell);
    estimation::State state;
    state.buses.resize(part->network.buses.size());
    Team team(1);
    const auto bytes = std::make_shared<const Bytes>(
        wire::EstimateEncoder(part).encode({.slot = slot}, state, team, [] { return wire::Frequencies{}; }));
    const Instant now = SlotRate{}.time_of(slot) + 30ms;
    holdings.sequences.at(cell).add(now, {slot, 1, sha256(*bytes), bytes});
    holdings.sequences.at(cell).advance(now, true);
    subscriber.send_first_records(cell);
  }

  [[nodiscard]] std::ptrdiff_t sent(std::uint8_t kind) const {
    return std::ranges::count(link.sent, kind, [](const Bytes& message) { return kind_of(message); });
  }

  grid::ModelPtr model = cut_model();
  site::SitePtr site = std::make_shared<site::Site>(site::Site{.models = {{0, model}}});
  Holdings holdings{site, "gateway-1"};
  node::LinksOnlyHost link;
  Subscriber subscriber{{link, {}}, holdings};
};

TEST_F(SixCells, ARecordsPiecesLeaveTogetherWithItsLast) {
  serve_up_to(6);
  subscriber.on_message(encode(wire::Want{}));
  subscriber.on_message(encode(wire::Start{}));
  for (const CellId cell : {2, 6, 1, 5, 3}) decide(cell);
  EXPECT_LE(sent(wire::Piece::kind), 1);
  decide(4);
  EXPECT_EQ(sent(wire::Piece::kind), 6);
}

TEST_F(SixCells, ASubscriberIsListedOnlyUnderTheCellsThatItTakes) {
  serve_up_to(3);
  subscriber.on_message(encode(wire::Want{{}, {1}}));
  subscriber.on_message(encode(wire::Want{{}, {2, 3}}));
  subscriber.on_message(encode(wire::Start{}));
  decide(2);
  EXPECT_EQ(sent(wire::Piece::kind), 1);
  EXPECT_TRUE(holdings.takers[1].empty());
  EXPECT_EQ(holdings.takers[3].size(), 1);
}

TEST_F(SixCells, AGroupsGatewayNeverServesAPartOfWhatWasAskedFor) {
  serve_up_to(3);
  subscriber.on_message(encode(wire::Want{{}, {3, 4}}));
  subscriber.on_message(encode(wire::Start{}));
  decide(3);
  ASSERT_EQ(link.sent.size(), 2);
  EXPECT_EQ(decode<wire::Elsewhere>(link.sent[0]).cells, (std::vector<CellId>{3, 4}));
  EXPECT_TRUE(decode<wire::Refusal>(link.sent[1]).reason.starts_with("gateway-1 serves only cells 1, 2, 3,"));
}

TEST_F(SixCells, NorOneWhoIsStillOwedSomethingOfAnotherGroup) {
  serve_up_to(3);
  subscriber.on_message(encode(wire::Want{{}, {3}}));
  subscriber.on_message(encode(wire::Start{slot, {{3, slot}, {5, slot, {1, 1}}}}));
  decide(3);
  EXPECT_EQ(std::pair(sent(wire::Elsewhere::kind), sent(wire::Piece::kind)), std::pair(1L, 0L));
}

TEST_F(SixCells, NorOneWhoSpeaksProtocol1) {
  serve_up_to(3);
  subscriber.on_message(encode(wire::Subscribe{}));
  decide(1);
  EXPECT_EQ(std::pair(std::ssize(link.sent), sent(wire::Refusal::kind)), std::pair(1L, 1L));
}

}  // namespace
}  // namespace meridian::gateway
