// Two cells that exchange their buses, and don't change over at the same timestamp.

#include <gtest/gtest.h>

#include "cells/cut.hpp"
#include "client/merger.hpp"
#include "client/piece_reader.hpp"
#include "gateway/retelling.hpp"
#include "gateway/subscriber.hpp"
#include "grid/cell_model.hpp"
#include "grid/generator.hpp"
#include "node/links_only_host.hpp"

namespace meridian::gateway {
namespace {

constexpr Slot recut_start = 6000;

grid::ModelPtr make_model(bool exchanged) {
  grid::Network network = grid::generate_network(200, 2);
  cells::cut_into_cells(network, 2);
  for (grid::Bus& bus : network.buses) bus.cell = exchanged ? 3 - bus.cell : bus.cell;
  return grid::seal({std::move(network)});
}

// Notes an estimate as e, a late one as l, a skip for want of a majority as s, and any other as ?.
struct Listener {
  explicit Listener(const wire::Filter& filter)
      : merger({}, 250ms, filter,
               {[this](const client::Estimate&) { told += "e"; },
                [this](const client::Skipped& skip) { told += skip.reason == no_majority ? "s" : "?"; },
                [this](const client::Estimate&) { told += "l"; }}) {}

  void read(const node::LinksOnlyHost& link, Instant now, bool may_give_up) {
    client::PieceReader reader(true);
    for (const Bytes& message : link.sent) {
      if (kind_of(message) == wire::Plan::kind) {
        reader.add(decode<wire::Plan>(message));
      } else if (kind_of(message) == wire::Piece::kind) {
        client::Estimate part = reader.read(decode<wire::Piece>(message));
        if (part.mark == wire::Mark::first)
          merger.await_cells_from(part.slot, part.planned_model, reader.cells_under(part.planned_model));
        merger.add(std::move(part));
      } else if (kind_of(message) == wire::ModelUsed::kind) {
        const auto used = decode<wire::ModelUsed>(message);
        merger.await_cells_from(used.slot, used.model, reader.cells_under(used.model));
      } else if (kind_of(message) == wire::CellSkip::kind) {
        merger.add("gateway-1", decode<wire::CellSkip>(message).skip, decode<wire::CellSkip>(message).cell);
      }
    }
    merger.release(now, may_give_up);
  }

  std::string told;
  client::Merger merger;
};

class Recut : public ::testing::Test {
 protected:
  Recut() {
    const auto find = [this](const auto& record) {
      return holdings.catalogues.of(site->find_model(record.model));
    };
    for (const CellId cell : {1, 2}) holdings.sequences.try_emplace(cell, site, cell, find, recut_start);
  }

  static Bytes record_of(const grid::ModelPtr& whole, CellId cell, Slot slot, std::uint32_t version = 1) {
    const grid::ModelPtr part = grid::make_cell_model(whole, cell);
    estimation::State state;
    state.buses.resize(part->network.buses.size());
    Team team(1);
    return wire::EstimateEncoder(part).encode({.slot = slot, .version = version}, state, team,
                                              [] { return wire::Frequencies{}; });
  }

  void decide(const grid::ModelPtr& whole, CellId cell, Slot slot) {
    const auto bytes = std::make_shared<const Bytes>(record_of(whole, cell, slot));
    now = SlotRate{}.time_of(slot) + 30ms;
    holdings.sequences.at(cell).add(now, {slot, 1, sha256(*bytes), bytes});
    holdings.sequences.at(cell).advance(now, true);
    subscriber.send_first_records(cell);
  }

  void expect_one_model_each(const std::vector<client::Estimate>& told) const {
    ASSERT_EQ(told.size(), 2);
    EXPECT_EQ(told[0].model, before->hash);
    EXPECT_EQ(*told[0].bus_numbers, select_buses({}, *before, std::vector<CellId>{1}).numbers);
    EXPECT_EQ(told[0].cells.at(1).skip_reason, "its cells changed their model");
    EXPECT_EQ(
        std::tuple(told[1].mark, told[1].model, told[1].cells.back().cell, told[1].cells.back().version),
        std::tuple(wire::Mark::late, after->hash, 2, 1));
  }

  grid::ModelPtr before = make_model(false), after = make_model(true);
  site::SitePtr site =
      std::make_shared<site::Site>(site::Site{.models = {{0, before}, {recut_start + 1000, after}}});
  Holdings holdings{site, "gateway-1"};
  node::LinksOnlyHost link;
  Subscriber subscriber{{link, {}}, holdings};
  Instant now;
};

TEST_F(Recut, AClientListsAPartOfAnotherModelAsSkippedAndGivesItLate) {
  const wire::Filter filter{.corrections = true};
  subscriber.on_message(encode(wire::Want{filter}));
  subscriber.on_message(encode(wire::Start{}));
  decide(after, 2, recut_start);
  decide(before, 1, recut_start);
  std::vector<client::Estimate> told;
  const auto tell = [&](const client::Estimate& one) { told.push_back(one); };
  client::Merger merger({}, 250ms, filter, {tell, {}, tell});
  client::PieceReader reader(true);
  for (const Bytes& message : link.sent) {
    if (kind_of(message) == wire::Plan::kind) reader.add(decode<wire::Plan>(message));
    if (kind_of(message) != wire::Piece::kind) continue;
    client::Estimate part = reader.read(decode<wire::Piece>(message));
    merger.await_cells(part.planned_model, reader.cells_under(part.planned_model));
    merger.add(std::move(part));
    merger.release(now, false);
  }
  expect_one_model_each(told);
}

TEST_F(Recut, TheArchiveTellsEachPartUnderItsOwnModel) {
  std::vector<client::Estimate> told;
  Retelling retelling(*site, {}, [&](const client::Estimate& one, const grid::ModelPtr& model) {
    EXPECT_EQ(one.model, model->hash);
    told.push_back(one);
  });
  ASSERT_TRUE(retelling.add(record_of(after, 2, recut_start)) &&
              retelling.add(record_of(before, 1, recut_start)));
  retelling.finish();
  expect_one_model_each(told);
  EXPECT_EQ(told.back().cells.at(0).skip_reason, "its cells changed their model");
}

TEST_F(Recut, ProtocolOneHasOneRecordForEachTimestampInOrder) {
  const std::int32_t bus = select_buses({}, *before, std::vector<CellId>{1}).numbers.front();
  subscriber.on_message(encode(wire::Subscribe{{.all_buses = false, .buses = {bus}}}));
  // The models of cells 1 and 2. The bus is in cell 1 under B, and in cell 2 under A.
  const std::vector<std::string> models{"BB", "BA", "AA", "AA", "AB", "AB", "BB", "AA", "BA", "BB"};
  for (Slot slot = recut_start; slot < recut_start + std::ssize(models); ++slot) {
    for (const CellId cell : slot % 2 == 0 ? std::array{1, 2} : std::array{2, 1})
      decide(models[slot - recut_start][cell - 1] == 'B' ? before : after, cell, slot);
  }
  std::string told;
  for (const Bytes& message : link.sent) {
    if (kind_of(message) == wire::Delivery::kind)
      told += fmt::format("{} ", decode<wire::Delivery>(message).slot - recut_start);
    if (kind_of(message) == wire::Skip::kind)
      told += fmt::format("({}) ", decode<wire::Skip>(message).slot - recut_start);
  }
  EXPECT_EQ(told, "0 1 2 3 (4) (5) 6 7 8 9 ");
}

TEST_F(Recut, ProtocolOneFollowsItsBusOutOfALostCell) {
  holdings.catalogues.of(after);
  const std::int32_t bus = select_buses({}, *before, std::vector<CellId>{1}).numbers.front();
  subscriber.on_message(encode(wire::Subscribe{{.all_buses = false, .buses = {bus}}}));
  for (Slot slot = recut_start; slot < recut_start + 1030; ++slot) {
    decide(site->model_at(slot), 2, slot);
    holdings.sequences.at(1).advance(now, false);
    subscriber.send_first_records();
  }
  ASSERT_EQ(kind_of(link.sent.back()), wire::Delivery::kind);
  EXPECT_EQ(decode<wire::Delivery>(link.sent.back()).slot, recut_start + 1029);
}

TEST_F(Recut, ProtocolOneGetsEachCorrectionOnceThoughItsBusComesBack) {
  const std::int32_t bus = select_buses({}, *before, std::vector<CellId>{1}).numbers.front();
  subscriber.on_message(encode(wire::Subscribe{{.all_buses = false, .buses = {bus}, .corrections = true}}));
  const auto model_at = [&](Slot slot) {
    return slot >= recut_start + 5 && slot < recut_start + 7 ? after : before;
  };
  for (Slot slot = recut_start; slot < recut_start + 16; ++slot) {
    now = SlotRate{}.time_of(slot) + 10ms;
    for (auto& [cell, sequence] : holdings.sequences) {
      if (slot < recut_start + 4) break;
      const auto bytes = std::make_shared<const Bytes>(record_of(model_at(slot - 4), cell, slot - 4, 2));
      sequence.add(now, {slot - 4, 2, sha256(*bytes), bytes});
      sequence.advance(now, true);
    }
    subscriber.send_corrections();
    for (const CellId cell : {1, 2}) decide(model_at(slot), cell, slot);
    subscriber.send_corrections();
  }
  std::multiset<Slot> corrected;
  for (const Bytes& message : link.sent) {
    if (kind_of(message) == wire::Delivery::kind && decode<wire::Delivery>(message).version == 2)
      corrected.insert(decode<wire::Delivery>(message).slot - recut_start);
  }
  EXPECT_EQ(corrected, (std::multiset<Slot>{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11}));
}

TEST_F(Recut, AClientFollowsItsBusIntoALostCell) {
  const wire::Filter filter{.all_buses = false,
                            .buses = {select_buses({}, *before, std::vector<CellId>{1}).numbers.front()}};
  subscriber.on_message(encode(wire::Want{filter}));
  subscriber.on_message(encode(wire::Start{}));
  for (Slot slot = recut_start; slot < recut_start + 30; ++slot) {
    decide(slot < recut_start + 3 ? before : after, 1, slot);
    holdings.sequences.at(2).advance(now, false);
    subscriber.send_first_records();
  }
  Listener client(filter);
  client.read(link, now, true);
  EXPECT_EQ(client.told.substr(0, 10), "eeesssssss");
}

// It has all its messages at once, and its gateway was never told to prepare for the model.
TEST_F(Recut, OneThatIsBehindFollowsItsBusOutOfALostCell) {
  holdings.catalogues.of(after);
  const wire::Filter filter{.all_buses = false,
                            .buses = {select_buses({}, *before, std::vector<CellId>{1}).numbers.front()}};
  const Slot cut = recut_start + 1000;
  subscriber.on_message(encode(wire::Want{filter}));
  for (Slot slot = cut - 4; slot < cut + 30; ++slot) {
    decide(site->model_at(slot), 2, slot);
    holdings.sequences.at(1).advance(now, false);
    if (slot == cut - 3) subscriber.on_message(encode(wire::Start{slot}));
    subscriber.send_first_records();
  }
  Listener client(filter);
  client.merger.start_at(cut - 3);
  client.read(link, now, false);
  EXPECT_EQ(client.told.substr(0, 10), "ssseeeeeee");
}

TEST_F(Recut, OneThatHeardNoGatewayAcrossItGetsTheNewCellsEstimatesLate) {
  holdings.catalogues.of(before);
  const wire::Filter filter{.all_buses = false,
                            .buses = {select_buses({}, *before, std::vector<CellId>{1}).numbers.front()},
                            .corrections = true};
  const Slot cut = recut_start + 1000;
  for (Slot slot = cut - 30; slot < cut + 5; ++slot) {
    for (const CellId cell : {1, 2}) decide(site->model_at(slot), cell, slot);
  }
  Listener client(filter);
  client.merger.start_at(cut - 2);
  client.merger.release(SlotRate{}.time_of(cut + 2) + 240ms, true);
  subscriber.on_message(encode(wire::Want{filter, {}, true}));
  subscriber.on_message(encode(client.merger.start()));
  subscriber.send_first_records();
  subscriber.send_corrections();
  client.read(link, now, false);
  EXPECT_EQ(client.told, "?????lllllee");
}

TEST_F(Recut, OneIsToldIfItsFormerCellStaysOutOfReachUntilItsCorrectionsAreOver) {
  holdings.catalogues.of(after);
  const std::int32_t bus = select_buses({}, *before, std::vector<CellId>{1}).numbers.front();
  const wire::Filter filter{.all_buses = false, .buses = {bus}, .corrections = true};
  const Slot cut = recut_start + 1000;
  std::array<node::LinksOnlyHost, 4> links;
  std::deque<Subscriber> all;
  for (node::LinksOnlyHost& one : links) all.emplace_back(Outlet{one, {}}, holdings);
  all[0].on_message(encode(wire::Subscribe{filter}));
  all[1].on_message(encode(wire::Want{filter}));
  all[1].on_message(encode(wire::Start{}));
  for (Slot slot = recut_start; slot < cut + 15 * 60; ++slot) {
    now = SlotRate{}.time_of(slot) + 30ms;
    if (slot % 60 == 40) decide(site->model_at(slot), 2, slot);
    holdings.sequences.at(1).advance(now, false);
    holdings.sequences.at(2).advance(now, true);
    if (slot == cut - 60) all[1].prepare_for(holdings.catalogues.of(after), holdings.catalogues.of(before));
    if (slot == cut + 60) {  // One resumes, and one is new.
      std::vector<std::uint32_t> versions(120, 1);
      std::ranges::fill(std::span(versions).last(60), wire::Start::none_wanted);
      for (const int index : {2, 3}) all[index].on_message(encode(wire::Want{filter}));
      all[2].on_message(encode(wire::Start{slot, {{1, slot, versions}}}));
      all[3].on_message(encode(wire::Start{}));
    }
    for (Subscriber& one : all) {
      one.send_first_records();
      one.send_corrections();
    }
  }
  for (const int index : {0, 1, 2, 3}) {
    const auto kind = [](const Bytes& message) { return message[0]; };
    EXPECT_EQ(std::ranges::count(links[index].sent, wire::MissedCorrections::kind, kind), index < 3 ? 1 : 0)
        << index;
  }
}

TEST_F(Recut, ARelayKeepsItsLinkWhileTheCellThatItWantsIsStillToCome) {
  subscriber.on_message(encode(wire::Want{{}, {3}, true}));
  subscriber.on_message(encode(wire::Start{}));
  decide(before, 1, recut_start);
  client::PieceReader reader(true, true);
  reader.add(decode<wire::Plan>(link.sent.front()));
  const client::Estimate estimate = reader.read(decode<wire::Piece>(link.sent.back()));
  EXPECT_EQ(estimate.slot, recut_start);
  EXPECT_EQ(estimate.record, nullptr);
}

TEST_F(Recut, ARelayTakesInTheComingCellAndKeepsTheFormer) {
  const std::int32_t bus = select_buses({}, *before, std::vector<CellId>{1}).numbers.front();
  subscriber.on_message(encode(wire::Want{{.all_buses = false, .buses = {bus}}}));
  subscriber.on_message(encode(wire::Start{}));
  subscriber.prepare_for(holdings.catalogues.of(after), holdings.catalogues.of(before));
  EXPECT_EQ(subscriber.cells(), (std::vector<CellId>{1, 2}));
  decide(after, 2, recut_start);
  EXPECT_EQ(subscriber.cells(), (std::vector<CellId>{1, 2}));
}

TEST_F(Recut, OneThatResumesAfterItGetsTheFormerCellsCorrections) {
  const std::int32_t bus = select_buses({}, *before, std::vector<CellId>{1}).numbers.front();
  const wire::Filter filter{.all_buses = false, .buses = {bus}, .corrections = true};
  client::Merger merger({}, 250ms, filter, {.on_correction = [](const client::Estimate&) {}});
  const Slot cut = recut_start + 1000;
  for (Slot slot = cut - 5; slot < cut + 5; ++slot) {
    const grid::ModelPtr model = site->model_at(slot);
    for (const CellId cell : {1, 2}) decide(model, cell, slot);
    client::Estimate part;
    part.slot = slot;
    part.version = 1;
    part.mark = wire::Mark::first;
    part.planned_model = part.model = model->hash;
    part.cells = {{.cell = static_cast<CellId>(slot < cut ? 1 : 2), .version = 1}};
    merger.await_cells(part.model, {part.first_cell()});
    merger.add(std::move(part));
    merger.release(now, false);
  }
  subscriber.on_message(encode(wire::Want{filter}));
  subscriber.on_message(encode(merger.start()));
  link.sent.clear();
  for (const Slot slot : {cut - 2, cut + 2}) holdings.sequences.at(1).add_loss(slot, 2);
  now += 1s;
  for (auto& [cell, sequence] : holdings.sequences) sequence.advance(now, true);
  subscriber.send_first_records();
  subscriber.send_corrections();
  const auto notice =
      std::ranges::find(link.sent, wire::MissedVersions::kind, [](const Bytes& one) { return one[0]; });
  ASSERT_NE(notice, link.sent.end());
  const auto missed = decode<wire::MissedVersions>(*notice);
  ASSERT_EQ(missed.entries.size(), 1U);
  EXPECT_EQ(missed.entries[0].slot, cut - 2);
}

}  // namespace
}  // namespace meridian::gateway
