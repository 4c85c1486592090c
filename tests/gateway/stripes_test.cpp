// Stripes give exactly the records that one link to a gateway of the whole grid gives: in whatever order
// their messages come, whenever each changes its gateway, and across a new cut. So do differences.

#include <gtest/gtest.h>

#include <random>
#include <ranges>

#include "cells/cut.hpp"
#include "client/json.hpp"
#include "client/merger.hpp"
#include "client/piece_reader.hpp"
#include "gateway/subscriber.hpp"
#include "grid/cell_model.hpp"
#include "grid/generator.hpp"
#include "node/links_only_host.hpp"
#include "wire/made_up_state.hpp"

namespace meridian::gateway {
namespace {

constexpr Slot stripes_start = 6000;
constexpr CellId group_size = 3;

// With each bus so many cells further on.
grid::ModelPtr turned_cut(CellId cells, int turn) {
  grid::Network network = grid::generate_network(40 * cells, 2);
  cells::cut_into_cells(network, cells);
  for (grid::Bus& bus : network.buses) bus.cell = 1 + (bus.cell - 1 + turn) % cells;
  return grid::seal({std::move(network)});
}

// One of the whole grid, and then one for each group.
class GroupedGateways {
 public:
  explicit GroupedGateways(site::Site described) : cells(described.models.front().model->cells.count()) {
    for (CellId cell = 1; cell <= cells; ++cell) {
      if (cell % group_size == 1) described.grouping.groups.emplace_back();
      described.grouping.groups.back().cells.push_back(cell);
    }
    site = std::make_shared<site::Site>(std::move(described));
    for (std::size_t group = 0; group <= site->grouping.groups.size(); ++group) {
      Holdings& one = all.emplace_back(Holdings{site, "gateway"});
      const auto serves = [this, group](CellId cell) {
        return group == 0 || site->grouping.group_of(cell) == group;
      };
      if (group > 0) one.catalogues.serves = serves;
      const auto find = [this, &one](const auto& record) {
        return one.catalogues.of(site->find_model(record.model));
      };
      for (const site::ModelVersion& version : site->models) one.catalogues.of(version.model);
      for (CellId cell = 1; cell <= cells; ++cell) {
        if (serves(cell)) one.sequences.try_emplace(cell, site, cell, find, stripes_start);
      }
    }
  }

  void decide(CellId cell, Slot slot, std::uint32_t version = 1) {
    const grid::ModelPtr whole = site->ready_model_at(slot);
    grid::ModelPtr& part = parts_[{whole->hash, cell}];
    if (!part) part = grid::make_cell_model(whole, cell);
    Team team(1);
    estimation::State state =
        testing::drifted(*part, testing::made_up_state(*part, 1), slot % 5 == 0 ? 100 : 3, slot + version);
    state.findings = {{estimation::Subject::zero_injection, static_cast<std::int32_t>(slot % 7)}};
    if (slot % 4 == 0) state.inner_voltages_pu.clear();
    const auto bytes = std::make_shared<const Bytes>(wire::EstimateEncoder(part).encode(
        {.slot = slot, .version = version}, state, team, [] { return wire::Frequencies{}; }));
    for (Holdings& one : all) {
      if (one.sequences.contains(cell))
        one.sequences.at(cell).add(now, {slot, version, sha256(*bytes), bytes});
    }
  }

  void pass_to(Slot slot) {
    now = SlotRate{}.time_of(slot) + 30ms;
    for (Holdings& one : all) {
      for (auto& [cell, sequence] : one.sequences) sequence.advance(now, true);
    }
  }

  CellId cells;
  site::SitePtr site;
  std::deque<Holdings> all;
  Instant now = SlotRate{}.time_of(stripes_start);

 private:
  std::map<std::pair<Digest, CellId>, grid::ModelPtr> parts_;
};

class StripedClient {
 public:
  struct Link {
    Link(Holdings& holdings, bool findings) : subscriber({host, {}}, holdings), reader(findings) {}

    node::LinksOnlyHost host;
    Subscriber subscriber;
    client::PieceReader reader;
    std::size_t read = 0;
  };

  StripedClient(GroupedGateways& gateways, wire::Want want, CellId first_stripe, bool differences = false)
      : gateways_(gateways),
        differences_(differences),
        want_(std::move(want)),
        merger_({}, 250ms, want_.filter,
                {[this](const client::Estimate& one) { firsts.push_back(client::to_json(one)); },
                 [this](const client::Skipped& one) { firsts.push_back(client::to_json(one)); },
                 [this](const client::Estimate& one) {
                   corrected[{one.slot, one.first_cell()}] = client::to_json(one);
                 }},
                [] { return Instant{}; }) {
    merger_.start_at(stripes_start);
    connect(first_stripe, true);
    read(first_stripe, 1000);  // For the plan.
  }

  // As after a race that the link has lost and then won. What it had sent is still read.
  void start_again(CellId stripe) {
    links.at(stripe).subscriber.on_message(encode(merger_.start([stripe](CellId cell) {
      return stripe == wire::WantOnTerms::all_cells || (cell - 1) / group_size == (stripe - 1) / group_size;
    })));
  }

  // What the former link hadn't brought is lost.
  void connect(CellId stripe, bool to_whole_grid = false) {
    Holdings& holdings = gateways_.all[to_whole_grid ? 0 : gateways_.site->grouping.group_of(stripe)];
    links.erase(stripe);
    Link& link = links.try_emplace(stripe, holdings, want_.filter.findings).first->second;
    if (differences_) link.reader.keep_bases(want_.filter.corrections);
    link.subscriber.on_message(
        encode(wire::WantOnTerms{want_, {.stripe = stripe, .differences = differences_}}));
    if (stripe != wire::WantOnTerms::no_cell) start_again(stripe);
  }

  void read(CellId stripe, std::size_t count) {
    Link& link = links.at(stripe);
    link.subscriber.send_first_records();
    link.subscriber.send_corrections();
    for (; count > 0 && link.read < link.host.sent.size(); --count) take(link, link.host.sent[link.read++]);
    merger_.release(gateways_.now, false);
    for (const CellId named : std::exchange(named_, {})) {
      if (!links.contains(named)) connect(named);
    }
  }

  [[nodiscard]] std::vector<CellId> stripes() const {
    const auto keys = std::views::keys(links);
    return {keys.begin(), keys.end()};
  }

  std::map<CellId, Link> links;
  std::vector<std::string> firsts;
  std::map<std::pair<Slot, CellId>, std::string> corrected;  // The newest.
  int coded_firsts = 0, coded_corrections = 0;

 private:
  void take(Link& link, const Bytes& message) {
    client::PieceReader& reader = link.reader;
    switch (kind_of(message)) {
      case wire::WantedCells::kind:
        reader.add(decode<wire::WantedCells>(message));
        for (const auto entry : decode<wire::WantedCells>(message).entries) named_.insert(entry.stripe);
        return;
      case wire::Plan::kind: {
        const auto plan = decode<wire::Plan>(message);
        reader.add(plan);
        if (!std::exchange(has_plan_, true)) merger_.await_cells(plan.model, reader.cells_under(plan.model));
        return;
      }
      case wire::TapPlan::kind:
        return reader.add(decode<wire::TapPlan>(message));
      case wire::Names::kind:
        return reader.add(decode<wire::Names>(message));
      case wire::ModelUsed::kind: {
        const auto used = decode<wire::ModelUsed>(message);
        return merger_.await_cells_from(used.slot, used.model, reader.cells_under(used.model));
      }
      case wire::CellSkip::kind:
        return merger_.add("gateway", decode<wire::CellSkip>(message).skip,
                           decode<wire::CellSkip>(message).cell);
      default:
        const bool is_coded = differences_ && kind_of(message) == wire::PieceAgainst::kind;
        client::Estimate part = is_coded ? reader.read(decode<wire::PieceAgainst>(message))
                                         : reader.read(decode<wire::Piece>(message));
        if (is_coded) ++(part.mark == wire::Mark::first ? coded_firsts : coded_corrections);
        if (part.mark == wire::Mark::first)
          merger_.await_cells_from(part.slot, part.planned_model, reader.cells_under(part.planned_model));
        merger_.add(std::move(part));
    }
  }

  GroupedGateways& gateways_;
  bool differences_;
  wire::Want want_;
  client::Merger merger_;
  std::set<CellId> named_;
  bool has_plan_ = false;
};

class StripesTakingDifferences : public ::testing::TestWithParam<bool> {};
INSTANTIATE_TEST_SUITE_P(OrNot, StripesTakingDifferences, ::testing::Bool());

TEST_P(StripesTakingDifferences, GiveTheRecordsOfOneLinkToTheWholeGrid) {
  constexpr CellId cells = 9;
  constexpr Slot troubled = 12, slots = 36;
  const std::array cuts{turned_cut(cells, 0), turned_cut(cells, 1), turned_cut(cells, 4)};
  int with_new_stripes = 0, coded_firsts = 0, coded_corrections = 0;
  for (unsigned seed = 1; seed <= 100; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    const Slot cut_at = stripes_start + 2 + static_cast<Slot>(random() % 8);
    GroupedGateways gateways({.models = {{0, cuts[0]}, {cut_at, cuts[1 + random() % 2]}}});
    wire::Want want{{.every = random() % 4 == 0 ? 2U : 1U, .corrections = true}};
    if (seed % 3 == 1)
      want.cells = {static_cast<CellId>(1 + random() % 4), static_cast<CellId>(5 + random() % 5)};
    for (unsigned count = 1 + random() % 3; seed % 3 == 2 && count > 0; --count) {
      want.filter.all_buses = false;
      want.filter.buses.push_back(cuts[0]->network.buses[random() % cuts[0]->network.buses.size()].number);
    }
    StripedClient whole(gateways, want, wire::WantOnTerms::all_cells);
    StripedClient striped(gateways, want, wire::WantOnTerms::no_cell, GetParam());
    striped.links.erase(wire::WantOnTerms::no_cell);
    const std::size_t first_stripes = striped.links.size();

    for (Slot slot = stripes_start; slot < stripes_start + slots; ++slot) {
      const bool is_troubled = slot < stripes_start + troubled;
      for (CellId cell = 1; cell <= cells; ++cell) {
        if (!is_troubled || random() % 20 != 0) gateways.decide(cell, slot);
        if (is_troubled && slot > stripes_start && random() % 5 == 0) gateways.decide(cell, slot - 1, 2);
      }
      gateways.pass_to(slot);
      whole.read(wire::WantOnTerms::all_cells, 1000);
      std::vector<CellId> stripes = striped.stripes();
      std::ranges::shuffle(stripes, random);
      for (const CellId stripe : stripes) {
        if (is_troubled && random() % 6 == 0) striped.connect(stripe, random() % 2 == 0);
        if (GetParam() && is_troubled && random() % 6 == 0) striped.start_again(stripe);
        striped.read(stripe, is_troubled ? random() % 8 : 1000);
      }
    }
    ASSERT_EQ(whole.firsts.size(), slots / want.filter.every);
    ASSERT_EQ(striped.firsts, whole.firsts);
    ASSERT_EQ(striped.corrected, whole.corrected);
    with_new_stripes += striped.links.size() > first_stripes ? 1 : 0;
    coded_firsts += striped.coded_firsts;
    coded_corrections += striped.coded_corrections;
  }
  EXPECT_EQ(coded_firsts > 5000 && coded_corrections > 100, GetParam());
  EXPECT_GT(with_new_stripes, 10);
}

TEST(Stripes, WhatOneGatewaySendsToASubscriberOfEverythingDoesNotGrowWithTheCells) {
  for (const CellId cells : {3, 18, 51}) {
    GroupedGateways gateways({.models = {{0, turned_cut(cells, 0)}}});
    StripedClient striped(gateways, {}, wire::WantOnTerms::no_cell);
    striped.links.erase(wire::WantOnTerms::no_cell);
    for (CellId cell = 1; cell <= cells; ++cell) gateways.decide(cell, stripes_start);
    gateways.pass_to(stripes_start);
    for (const CellId stripe : striped.stripes()) {
      striped.read(stripe, 1000);
      const std::vector<Bytes>& sent = striped.links.at(stripe).host.sent;
      EXPECT_EQ(std::ranges::count(sent, wire::Piece::kind, [](const Bytes& one) { return kind_of(one); }),
                group_size);
      EXPECT_LE(sent.size(),
                2 + 3 * group_size);  // The cells and the plan; each one's taps, names and piece.
    }
    EXPECT_EQ(striped.firsts.size(), 1);
    EXPECT_EQ(striped.links.size(), cells / group_size);
    EXPECT_TRUE(gateways.all.front().takers[0].empty());
  }
}

}  // namespace
}  // namespace meridian::gateway
