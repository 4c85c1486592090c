// From cells' encoders through a gateway's subscriber to a client's records, without sockets.

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>
#include <numeric>
#include <random>

#include "cells/cut.hpp"
#include "client/derived.hpp"
#include "client/json.hpp"
#include "client/merger.hpp"
#include "client/piece_reader.hpp"
#include "gateway/admissions.hpp"
#include "gateway/retelling.hpp"
#include "gateway/subscriber.hpp"
#include "grid/cell_model.hpp"
#include "grid/generator.hpp"
#include "node/links_only_host.hpp"
#include "wire/made_up_state.hpp"

namespace meridian::gateway {
namespace {

constexpr Slot cells_start = 6000;
constexpr CellId cell_count = 3;

const grid::ModelPtr& cut_model() {
  static const grid::ModelPtr model = [] {
    grid::Network network = grid::generate_network(1500, 2);
    cells::cut_into_cells(network, cell_count);
    return grid::seal({std::move(network)});
  }();
  return model;
}

// Each cell is turned a little differently, as if they disagreed.
Bytes record_of(CellId cell, Slot slot, std::uint32_t version, int finding_count = 1,
                bool moves_taps = true) {
  const grid::ModelPtr part = grid::make_cell_model(cut_model(), cell);
  const estimation::State whole = testing::made_up_state(*cut_model(), 1);
  estimation::State state;
  for (const std::int32_t bus : part->part->buses) {
    state.buses.push_back(whole.buses[bus]);
    state.buses.back().voltage_pu *= std::polar(1.0, 0.1 * cell);
  }
  for (std::int32_t one = 0; one < finding_count; ++one)
    state.findings.push_back(
        {estimation::Subject::zero_injection, static_cast<std::int32_t>(slot - cells_start) + one});
  if (moves_taps) testing::move_taps(*part, state);
  Team team(1);
  return wire::EstimateEncoder(part).encode({.slot = slot, .version = version}, state, team, [] {
    return wire::Frequencies{std::vector<wire::AreaFrequency>(1)};
  });
}

struct Client {
  Client(Holdings& holdings, const auto& want)
      : subscriber({link, {}}, holdings),
        reader(want.filter.findings),
        merger({}, 250ms, want.filter,
               {[this](const auto& one) { firsts.push_back(one); },
                [this](const auto& one) { skips.push_back(one); },
                [this](const auto& one) { corrections.push_back(one); }},
               [this] { return clock; }) {
    subscriber.on_message(encode(want));
  }

  void read(Instant now) {
    clock = now;
    subscriber.send_first_records();
    subscriber.send_corrections();
    subscriber.send_progress();
    for (const Bytes& message : std::exchange(link.sent, {})) {
      if (kind_of(message) == wire::Plan::kind) {
        reader.add(decode<wire::Plan>(message));
        merger.await_cells(cut_model()->older_hash, reader.cells_under(cut_model()->older_hash));
      } else if (kind_of(message) == wire::TapPlan::kind) {
        reader.add(decode<wire::TapPlan>(message));
      } else if (kind_of(message) == wire::Names::kind) {
        reader.add(decode<wire::Names>(message));
        names += decode<wire::Names>(message).entries.size();
      } else if (kind_of(message) == wire::CellSkip::kind) {
        merger.add("gateway-1", decode<wire::CellSkip>(message).skip, decode<wire::CellSkip>(message).cell);
      } else if (kind_of(message) == wire::Progress::kind) {
        reports.push_back(decode<wire::Progress>(message));
      } else if (kind_of(message) == wire::SkippedCells::kind) {
        skipped_cells = decode<wire::SkippedCells>(message).cells;
      } else if (kind_of(message) == wire::Preview::kind) {
        reader.add_preview(reader.read(decode<wire::Preview>(message)));
        ++previews;
      } else if (kind_of(message) == wire::Confirmation::kind) {
        merger.add(reader.confirm(decode<wire::Confirmation>(message)));
      } else {
        merger.add(reader.read(decode<wire::Piece>(message)));
        ++pieces;
      }
    }
    merger.release(now, false);
  }

  node::LinksOnlyHost link;
  Subscriber subscriber;
  client::PieceReader reader;
  Instant clock;
  client::Merger merger;
  std::vector<client::Estimate> firsts, corrections;
  std::vector<client::Skipped> skips;
  std::vector<wire::Progress> reports;
  std::vector<CellId> skipped_cells;
  int pieces = 0;
  int previews = 0;
  std::size_t names = 0;
};

class Cells : public ::testing::Test {
 protected:
  Cells() {
    const auto find = [this](const auto&) { return holdings.catalogues.of(cut_model()); };
    for (CellId cell = 1; cell <= cell_count; ++cell)
      holdings.sequences.try_emplace(cell, site, cell, find, cells_start);
  }

  void pass_until(Slot slot, Duration age) {
    now = SlotRate{}.time_of(slot) + age;
    for (auto& [cell, sequence] : holdings.sequences) sequence.advance(now, true);
    for (Client& client : clients) client.read(now);
  }

  void decide(std::initializer_list<CellId> cells, Slot slot, Duration age = 30ms,
              std::uint32_t version = 1) {
    for (const CellId cell : cells) {
      const auto bytes =
          std::make_shared<const Bytes>(record_of(cell, slot, version, finding_count, moves_taps));
      holdings.sequences.at(cell).add(SlotRate{}.time_of(slot) + age, {slot, version, sha256(*bytes), bytes});
    }
    pass_until(slot, age);
  }

  void propose(CellId cell, Slot slot) {
    const auto bytes = std::make_shared<const Bytes>(record_of(cell, slot, 1, finding_count, moves_taps));
    const PublicationPtr proposal = holdings.sequences.at(cell).preview({slot, 1, sha256(*bytes), bytes});
    for (Client& client : clients) {
      if (proposal) client.subscriber.send_preview(*proposal);
      client.read(now);
    }
  }

  template <class Want = wire::Want>
  Client& subscribe(const Want& want) {
    clients.emplace_back(holdings, want).subscriber.on_message(encode(wire::Start{}));
    return clients.back();
  }

  site::SitePtr site = std::make_shared<site::Site>(site::Site{.models = {{0, cut_model()}}});
  const grid::Model& model = *cut_model();
  Holdings holdings{site, "gateway-1"};
  std::list<Client> clients;
  Instant now;
  int finding_count = 1;
  bool moves_taps = true;
};

TEST_F(Cells, TheArchiveDoesNotTellWhatACellSavedBeforeItsModelHeld) {
  const site::Site cut_later{
      .models = {{0, grid::seal({grid::generate_network(1500, 2)})}, {cells_start + 1, cut_model()}}};
  std::vector<Slot> told;
  Retelling retelling(cut_later, {},
                      [&](const client::Estimate& one, const auto&) { told.push_back(one.slot); });
  for (const Slot slot : {cells_start, cells_start + 1}) ASSERT_TRUE(retelling.add(record_of(2, slot, 1)));
  retelling.finish();
  EXPECT_EQ(told, std::vector{cells_start + 1});
}

TEST_F(Cells, ALinkThatIsFullGetsWholeRecordsOldestFirst) {
  Client& client = subscribe({});
  client.link.queued = 1 << 30;
  for (Slot slot = cells_start; slot < cells_start + 4; ++slot) decide({1, 2, 3}, slot);
  client.link.queued_by_each = 50 << 10;
  client.link.queued = 0;
  client.read(now);
  EXPECT_LT(client.pieces, 4 * cell_count);
  EXPECT_GE(client.pieces, cell_count);
  EXPECT_EQ(client.firsts.size(), client.pieces / cell_count);
}

TEST_F(Cells, EveryFilterAndProtocolAndTheArchiveGiveTheSameValues) {
  std::vector<std::int32_t> every_other;
  for (std::size_t row = 0; row < model.network.buses.size(); row += 2)
    every_other.push_back(model.network.buses[row].number);
  const std::vector<wire::Want> wants{{},
                                      {{.findings = false}, {2, 3}},
                                      {{.all_buses = false}},
                                      {{.all_buses = false, .buses = {every_other[5], every_other[700]}}},
                                      {{.all_buses = false, .buses = every_other, .findings = false}},
                                      {{.all_buses = false, .areas = {model.network.buses[9].area}}}};
  for (const wire::Want& want : wants) subscribe(want);
  node::LinksOnlyHost old_link;
  Subscriber old({old_link, {}}, holdings);
  old.on_message(encode(wire::Subscribe{}));
  decide({1, 2, 3}, cells_start);

  auto client = clients.begin();
  for (const wire::Want& want : wants) {
    const Selection selection = select_buses(want.filter, model, want.cells);
    std::string retold;
    Retelling retelling(
        *site, [&](const auto&) { return selection.cells; },
        [&](const client::Estimate& estimate, const auto&) {
          client::Estimate part = narrow(estimate, selection, model, want.filter.findings);
          part.time = {};
          retold += to_json(part);
        });
    for (const CellId cell : {3, 1, 2}) ASSERT_TRUE(retelling.add(record_of(cell, cells_start, 1)));
    retelling.finish();
    EXPECT_EQ(*client->firsts.at(0).bus_numbers, selection.numbers);
    EXPECT_EQ(to_json(client++->firsts.at(0)), retold);
  }
  const client::Estimate& whole = clients.front().firsts.at(0);
  EXPECT_EQ(std::accumulate(whole.counts.begin(), whole.counts.end(), 0U), model.network.buses.size());
  old.send_first_records();
  EXPECT_EQ(whole.taps.settings.size(), model.tap_changers.size());
  auto of_old = decode<wire::Delivery>(old_link.sent.at(1));
  EXPECT_GT(std::erase_if(of_old.findings,
                          [](const auto& one) { return one.reason == estimation::Reason::tap_moved; }),
            0);
  EXPECT_EQ(encode(of_old), encode(static_cast<const wire::Delivery&>(whole)));

  node::LinksOnlyHost second_link;
  Subscriber second({second_link, {}}, holdings);
  second.on_message(encode(wire::Subscribe{{}, cells_start}));
  second.send_first_records();
  EXPECT_EQ(second_link.sent, old_link.sent);
  EXPECT_EQ(holdings.joined.size(), 1);
}

TEST_F(Cells, ASubscriberWaitsOnlyForItsOwnAndALostCellIsSkippedByItself) {
  Client& whole = subscribe({{.corrections = true}});
  Client& first = subscribe({{}, {1}});
  Client& second = subscribe({{}, {2}});
  Client& standby = clients.emplace_back(holdings, wire::Want{});
  decide({1, 3}, cells_start);
  EXPECT_EQ(first.firsts.size(), 1);
  EXPECT_EQ(whole.pieces, 2);
  EXPECT_TRUE(whole.firsts.empty() && standby.reports.empty());

  pass_until(cells_start, 230ms);
  EXPECT_EQ(second.skips.at(0).reason, "no estimate was decided in time");
  EXPECT_EQ(std::pair(standby.reports.at(0).estimates, standby.pieces), std::pair(std::uint16_t{2}, 0));
  EXPECT_EQ(standby.skipped_cells, std::vector<CellId>{2});
  const auto json = nlohmann::json::parse(to_json(whole.firsts.at(0)));
  EXPECT_EQ(json["cells"][1],
            R"({"cell":2,"skipped":"no estimate was decided in time","by":"gateway-1"})"_json);
  EXPECT_EQ(json["cells"][2]["digest"], to_hex(sha256(record_of(3, cells_start, 1))));
  EXPECT_EQ(json["buses"].size(), select_buses({}, model, std::vector<CellId>{1, 3}).rows.size());
  EXPECT_EQ(json["measurements"][1]["cell"], 3);

  decide({2}, cells_start, 240ms);
  decide({1, 3}, cells_start, 240ms, 2);
  ASSERT_EQ(whole.corrections.size(), 3);
  EXPECT_EQ(std::pair(whole.corrections[0].mark, whole.corrections[0].first_cell()),
            std::pair(wire::Mark::late, CellId{2}));
}

TEST_F(Cells, AStandbyThatChangesWhatItWantsIsToldOnlyOfWhatEveryCellHasReleased) {
  Client& standby = clients.emplace_back(holdings, wire::Want{});
  for (Slot slot = cells_start; slot <= cells_start + 1; ++slot) decide({1, 2, 3}, slot);
  ASSERT_EQ(standby.reports.back().slot, cells_start + 1);
  standby.subscriber.on_message(encode(wire::Want{{.every = 10}}));
  for (Slot slot = cells_start + 2; slot <= cells_start + 10; ++slot) decide({1}, slot);
  EXPECT_EQ(standby.reports.back().slot, cells_start + 1);
}

// Under the sanitizers, this also looks for reads out of bounds.
TEST_F(Cells, NoSeriesOfRequestsDoesMoreThanEndItsOwnLink) {
  std::mt19937 random(1);
  const auto draw = [&]<class T>(std::initializer_list<T> choices) {
    return choices.begin()[random() % choices.size()];
  };
  node::LinksOnlyHost link;
  Subscriber subscriber({link, {}}, holdings);
  Client& bystander = subscribe({{.all_buses = false}, {1}});
  for (Slot slot = cells_start; slot < cells_start + 40; ++slot) {
    for (int request = 0; request < 8; ++request) {
      const wire::Filter filter{.all_buses = false,
                                .buses = draw({std::vector<std::int32_t>{}, {1}, {1, 700, 1400}, {-1}}),
                                .every = draw({0U, 1U, 2U, 7U, ~0U}),
                                .corrections = draw({false, true})};
      const Slot from = draw({Slot{0}, Slot{-5}, Slot{1}, slot - 3, slot + 3, slot + 100'000});
      const std::vector<CellId> cells = draw({std::vector<CellId>{}, {2}, {3, 1}, {0}, {9}});
      try {
        subscriber.on_message(
            draw({encode(wire::Want{filter, cells, draw({false, true})}),
                  encode(wire::WantPreviews{{filter, cells}}), encode(wire::Subscribe{filter, from}),
                  encode(wire::Resume{{filter, from}, {1, 0, 2}}), encode(wire::Unsubscribe{}),
                  encode(wire::Start{from, {{2, slot - 1, {1, 1}}}})}));
      } catch (const Malformed&) {
        continue;
      }
      subscriber.send_first_records();
      subscriber.send_corrections();
      subscriber.send_progress();
    }
    draw({false, true}) ? decide({1, 2, 3}, slot) : decide({1}, slot);
  }
  EXPECT_EQ(bystander.firsts.size(), 40);
}

TEST_F(Cells, ResumingSendsOnlyTheCellsAndVersionsThatAreLacking) {
  Client& client = subscribe({{.corrections = true}});
  decide({1, 2, 3}, cells_start);
  decide({1}, cells_start, 40ms, 2);
  decide({1, 2}, cells_start + 1);
  client.subscriber.on_message(encode(wire::Unsubscribe{}));
  decide({3}, cells_start + 1);
  decide({2}, cells_start, 50ms, 2);
  client.pieces = 0;
  client.subscriber.on_message(encode(client.merger.start()));
  client.read(now);
  EXPECT_EQ(client.pieces, 2);
  EXPECT_EQ(client.firsts.size(), 2);
  EXPECT_EQ(client.corrections.size(), 2);
}

TEST_F(Cells, ASmallPieceTakesOneWrite) {
  const wire::Filter few{.all_buses = false, .buses = {model.network.buses[7].number}};
  const Client& client = subscribe(wire::WantPreviews{{few}});
  for (CellId cell = 1; cell <= cell_count; ++cell) propose(cell, cells_start);
  decide({1, 2, 3}, cells_start);
  EXPECT_EQ(std::tuple(client.previews, client.pieces, client.firsts.size()), std::tuple(0, 1, 1U));
}

TEST_F(Cells, AQuietStandbySpeaksOfOneSlotInSevenUnlessItIsAsked) {
  Client& standby = clients.emplace_back(holdings, wire::Want{});
  standby.subscriber.on_message(encode(wire::WantOnTerms{.terms = {.quiet = true}}));
  Slot slot = cells_start;
  decide({1, 2, 3}, slot);
  standby.reports.clear();
  while (slot < cells_start + 28) decide({1, 2, 3}, ++slot);
  EXPECT_EQ(standby.reports.size(), 4);

  standby.subscriber.on_message(encode(wire::Attend{slot + 4}));
  standby.read(now);
  EXPECT_EQ(standby.reports.back().slot, slot);
  for (int count = 0; count < 3; ++count) {
    decide({1, 2, 3}, ++slot);
    EXPECT_EQ(standby.reports.back().slot, slot);
  }
  standby.reports.clear();
  for (int count = 0; count < 7; ++count) decide({1, 2, 3}, ++slot);
  EXPECT_EQ(standby.reports.size(), 1);
}

TEST_F(Cells, APreviewIsHandedOverOnlyIfItIsWhatWasDecided) {
  wire::Filter most{.all_buses = false};
  for (const grid::Bus& bus : model.network.buses | std::views::drop(7)) most.buses.push_back(bus.number);
  const std::array<Client*, 2> plain{&subscribe({}), &subscribe({most})};
  const std::array<Client*, 2> ahead{&subscribe(wire::WantPreviews{}),
                                     &subscribe(wire::WantPreviews{{most}})};
  const auto propose_all = [&](Slot slot) {
    for (CellId cell = 1; cell <= cell_count; ++cell) propose(cell, slot);
  };
  // As far ahead as it goes, and one more.
  for (Slot slot = cells_start; slot <= cells_start + wire::Preview::slots_max + 1; ++slot) propose_all(slot);
  EXPECT_EQ(ahead[0]->previews, cell_count * (wire::Preview::slots_max + 1));
  EXPECT_TRUE(ahead[0]->firsts.empty());
  decide({1, 2, 3}, cells_start);
  EXPECT_EQ(ahead[0]->pieces + ahead[1]->pieces, 0);

  finding_count = 2;  // Another replica's values win, one of them after a preview of its own.
  propose(1, cells_start + 1);
  decide({1, 2, 3}, cells_start + 1);
  EXPECT_EQ(ahead[0]->pieces, 2);
  pass_until(cells_start + 2, 240ms);  // Nothing is decided in time.
  finding_count = 1;
  decide({1, 2, 3}, cells_start + 2, 241ms);
  decide({1, 2, 3}, cells_start + 3, 224ms);

  for (const int which : {0, 1}) {
    EXPECT_EQ(plain[which]->previews, 0);
    EXPECT_EQ(ahead[which]->skips.size(), 1);
    ASSERT_EQ(ahead[which]->firsts.size(), 3);
    for (const int index : {0, 1, 2}) {
      EXPECT_EQ(client::to_json(ahead[which]->firsts[index]),
                client::to_json(plain[which]->firsts.at(index)));
    }
  }
  EXPECT_THROW(std::ignore = ahead[0]->reader.confirm({1, cells_start + 4, {}}), Malformed);
  EXPECT_THROW(std::ignore = ahead[0]->reader.confirm({1, cells_start + 9, {}}), Malformed);
}

// The gateway serves one cell's first records, and then every cell's corrections.
TEST_F(Cells, ACorrectionNeverComesBeforeItsFirstRecord) {
  Client& client = subscribe({{.corrections = true}});
  client.read(now);
  now = SlotRate{}.time_of(cells_start) + 100ms;
  Sequencer& behind = holdings.sequences.at(2);
  for (const std::uint32_t version : {1, 2}) {
    const auto bytes = std::make_shared<const Bytes>(record_of(2, cells_start, version));
    behind.add(now, {cells_start, version, sha256(*bytes), bytes});
  }
  behind.advance(now, true);
  client.subscriber.send_first_records(1);
  client.subscriber.send_corrections();
  client.subscriber.send_first_records(2);
  client.subscriber.send_corrections();

  std::vector<wire::Mark> marks;
  for (const Bytes& message : client.link.sent) {
    if (kind_of(message) == wire::Piece::kind) marks.push_back(decode<wire::Piece>(message).mark);
  }
  EXPECT_EQ(marks, (std::vector{wire::Mark::first, wire::Mark::correction}));
}

TEST_F(Cells, ALinkIsSentOnlyTheNamesThatItsPiecesNeed) {
  moves_taps = false;
  Client& early = subscribe({});
  finding_count = 300;
  decide({1, 2, 3}, cells_start);
  finding_count = 2;
  Client& late = subscribe({{}, {2}});
  Client& without_findings = subscribe({{.findings = false}});
  Client& standby = clients.emplace_back(holdings, wire::Want{});
  const CataloguePtr catalogue = holdings.catalogues.of(cut_model());
  standby.subscriber.prepare_for(catalogue, catalogue);
  for (const Slot slot : {cells_start + 1, cells_start + 2}) decide({1, 2, 3}, slot);
  EXPECT_EQ(early.names, 900);
  EXPECT_EQ(late.names, 3);
  EXPECT_EQ(without_findings.names + standby.names, 0);
  EXPECT_EQ(late.firsts.at(1).findings.at(1).name, early.firsts.at(0).findings.at(303).name);

  const NameSet& names = holdings.sequences.at(1).first_record(cells_start).estimate->names();
  EXPECT_EQ(catalogue->names(1).message_for(names, model.hash),
            catalogue->names(1).message_for(names, model.hash));
}

TEST_F(Cells, AZeroInjectionHasItsOwnNameThoughItsBusWasNamedFirst) {
  moves_taps = false;
  finding_count = 2;
  Client& client = subscribe({{}, {1}});
  decide({1}, cells_start);
  const std::string name = client.firsts.at(0).findings.at(1).name;
  wire::Names names{.model = model.older_hash};
  for (std::int32_t index = 0; const grid::Bus& bus : model.network.buses)
    names.entries.push_back(
        {estimation::Subject::zero_injection, index++, 0, fmt::format("bus {}", bus.number)});
  client.reader.add(std::move(names));
  decide({1}, cells_start + 1);
  EXPECT_EQ(client.firsts.at(1).findings.at(0).name, name);
}

TEST_F(Cells, ACrowdIsAdmittedInOrderAndABoundedAmountAtATime) {
  constexpr std::uint32_t crowd = 1000;
  const std::size_t cost = subscribe({}).subscriber.plan_cost_bytes();
  EXPECT_EQ(cost, clients.back().link.sent.at(0).size());
  Admissions admissions;
  const std::vector<Bytes> latest{encode(wire::Want{}), encode(wire::Start{cells_start})};
  for (std::uint32_t id = 0; id <= crowd; ++id) {
    for (const Bytes& message :
         {encode(wire::Subscribe{}), latest[0], encode(wire::Unsubscribe{}), latest[1]})
      admissions.add({Role::viewer, id}, message);
  }
  admissions.remove({Role::viewer, 0});
  std::uint32_t admitted = 0;
  const Instant began = SlotRate{}.time_of(cells_start);
  for (now = began; admitted < crowd; now = admissions.next_turn().value_or(now)) {
    std::size_t spent = 0;
    while (const auto applicant = admissions.take_next(now)) {
      ASSERT_EQ(applicant->peer.id, ++admitted);
      ASSERT_EQ(applicant->messages, latest);
      admissions.charge(now, cost);
      spent += cost;
    }
    ASSERT_GT(spent, 0);
    ASSERT_LE(spent, (256 << 10) + cost);
  }
  EXPECT_LT(now - began, 1s);

  admissions.add({Role::viewer, 1}, latest[0]);
  EXPECT_TRUE(admissions.take_next(now - 1h));
}

TEST_F(Cells, ATieLinesFlowComesFromOneCellsVoltages) {
  Client& client = subscribe({});
  decide({1, 2, 3}, cells_start);
  const client::FlowCalculator calculator(cut_model());
  const client::FlowColumns flows = calculator.flows(client.firsts.at(0));
  const client::FlowColumns exact = calculator.flows(
      wire::Delivery{{.model = model.hash}, {}, wire::pack_state(testing::made_up_state(model, 1)).buses});
  int ties = 0;
  for (std::size_t index = 0; index < flows.mw.size(); ++index) {
    const grid::Branch& branch = model.network.branches[index];
    if (model.cells.cell_of_bus(branch.from) == model.cells.cell_of_bus(branch.to)) continue;
    EXPECT_EQ(flows.status[index], exact.status[index]);
    EXPECT_FALSE(std::abs(flows.mw[index] - exact.mw[index]) > 1);
    ties += std::isnan(flows.mw[index]) ? 0 : 1;
  }
  EXPECT_GT(ties, 3);
}

TEST_F(Cells, AClientRefusesBytesThatDoNotMatchTheirDigestOrHash) {
  for (const bool findings : {true, false}) subscribe({{.findings = findings}, {1}});
  decide({1}, cells_start);
  for (Client& client : clients) {
    client.subscriber.on_message(encode(wire::Start{cells_start}));
    client.subscriber.send_first_records();
    Bytes message = client.link.sent.at(0);
    EXPECT_NO_THROW(std::ignore = client.reader.read(decode<wire::Piece>(message)));
    message[message.size() - 30] ^= 1;
    EXPECT_THROW(std::ignore = client.reader.read(decode<wire::Piece>(message)), Malformed);
  }
}

}  // namespace
}  // namespace meridian::gateway
