#include <random>

#include "analytics/event_table.hpp"
#include "analytics/ring.hpp"
#include "grid/generator.hpp"
#include "grid/synthetic/substations.hpp"

namespace meridian::analytics {
namespace {

Ring::Script sagging(double vm_pu, double from_s, double until_s) {
  return [=](Ring::Moment& moment) {
    if (moment.time_s >= from_s && moment.time_s < until_s) moment.vm_pu[1] = vm_pu;
  };
}

TEST(Limits, TheDefaultsTellOfALastingLowVoltage) {
  const Event event = only(named(events_in(25, sagging(0.86, 2, 17))));
  EXPECT_EQ(event.text, "The voltage at bus 20 reached 0.860 pu, under its limit of 0.9.");
  EXPECT_NEAR(seconds_at(event.raised), 7, 0.3);
  EXPECT_NEAR(seconds_at(event.ended.value()), 22, 0.3);
  EXPECT_TRUE(named(events_in(15, sagging(0.86, 2, 6))).empty());
  EXPECT_TRUE(named(events_in(15, sagging(0.86, 2, 17), "kind,bus,low\nvoltage,20,0.8\n")).empty());
}

TEST(Limits, NeitherTheDeadbandNorABadInputClearsAnAlarm) {
  using enum estimation::BusStatus;
  for (const auto& [status, vm_pu, input] : {std::tuple(checked, 0.96, Input::good),
                                             {contested, 1, Input::contested},
                                             {unobservable, 1, Input::dark}}) {
    const Event event = only(named(events_in(
        15,
        [later = std::pair(status, vm_pu)](Ring::Moment& moment) {
          moment.vm_pu[1] = 0.94;
          if (moment.time_s > 3) std::tie(moment.statuses[1], moment.vm_pu[1]) = later;
        },
        "kind,bus,low,deadband\nvoltage,20,0.95,0.02\n")));
    EXPECT_FALSE(event.ended);
    EXPECT_EQ(event.input, input);
  }
}

TEST(Limits, TimeWithNoEstimatesDoesNotCountAsTimeBackInside) {
  const Event event = only(named(events_in(25, [](Ring::Moment& moment) {
    if (moment.time_s < 9.5 || moment.time_s > 20.5) moment.vm_pu[1] = 0.86;
    moment.is_skipped = moment.time_s > 10 && moment.time_s < 20;
  })));
  EXPECT_FALSE(event.ended);
}

TEST(Limits, ADelayRunsOnThroughAGap) {
  for (const double until_s : {20.0, 23.0}) {
    const std::vector<Event> events = named(events_in(
        50,
        [&](Ring::Moment& moment) {
          sagging(0.86, 1, until_s)(moment);
          moment.is_skipped = moment.time_s > 16 && moment.time_s < 19;
        },
        "kind,bus,low,delay_s\nvoltage,20,0.9,20\n"));
    ASSERT_EQ(events.size(), until_s > 21 ? 1U : 0U);
    for (const Event& event : events) {
      EXPECT_NEAR(event.value, 0.86, 0.01);
      EXPECT_NEAR(seconds_at(event.ended.value()), until_s + 20, 0.3);
    }
  }
}

TEST(Limits, OneThatCantBeWatchedSaysSo) {
  const Event event = only(events_in(
      12,
      [](Ring::Moment& moment) {
        if (moment.time_s < 8) moment.statuses[2] = estimation::BusStatus::unobservable;
      },
      "kind,bus,to_bus,high\nangle,10,30,20\n"));
  EXPECT_EQ(event.input, Input::dark);
  EXPECT_NEAR(seconds_at(event.ended.value()), 8, 0.1);
}

TEST(Limits, EachQuantityIsMeasured) {
  const auto value_of = [](const std::string& rows) {
    return only(events_in(
                    2,
                    [](Ring::Moment& moment) {
                      moment.turns_rad.fill(-turn_rad * 0.05 * moment.time_s * moment.time_s);
                    },
                    "name,kind,bus,to_bus,low,high,delay_s\n" + rows))
        .value;
  };
  EXPECT_NEAR(value_of(",angle,10,20,,2,0\n"), 2.29, 0.03);
  EXPECT_NEAR(value_of(",flow,20,10,-150,,0\n"), -200, 3);
  EXPECT_NEAR(value_of("West,flow,10,20,,350,0\nWest,flow,10,60,,,\n"), 400, 5);
  EXPECT_NEAR(value_of(",frequency,,,59.9,,0\n"), 59.89, 0.02);
  EXPECT_NEAR(value_of(",rocof,40,,-0.08,,0.5\n"), -0.1, 0.01);
}

TEST(Limits, ANewTableKeepsTheAlarmsOfUnchangedLimits) {
  const std::string kept = "name,kind,bus,low\nkept,voltage,20,0.95\n";
  Ring ring;
  Detectors detectors({kept + "gone,voltage,20,0.96\n", "", nullptr});
  ring.play(detectors, 0, 3, sagging(0.94, 0, 9));
  detectors.set_table({kept, "", nullptr});
  ring.play(detectors, 3, 6, sagging(0.94, 0, 9));
  ASSERT_EQ(ring.told.size(), 2U);
  for (const auto& [id, event] : ring.told) EXPECT_EQ(event.ended.has_value(), event.limit == "gone");
}

TEST(Limits, AWholeTurnBetweenTwoSignedTicksIsNotConfirmed) {
  const auto evidence_with = [](int period) {
    return only(events_in(
                    20,
                    [period](Ring::Moment& moment) {
                      const bool is_signed = std::lround(moment.time_s * 15) % period == 0;
                      moment.statuses.fill(is_signed ? estimation::BusStatus::anchored
                                                     : estimation::BusStatus::checked);
                      moment.turns_rad.fill(turn_rad * (15.0 / 7 - 0.02) * moment.time_s);
                    },
                    "kind\n", 15))
        .evidence;
  };
  EXPECT_EQ(evidence_with(7), Evidence::unconfirmed);
  EXPECT_EQ(evidence_with(1), Evidence::confirmed);
}

TEST(Limits, ABusThatIsSwitchedOffHasNoFrequency) {
  for (const Event& event : events_in(10, [](Ring::Moment& moment) {
         moment.vm_pu[1] = 0.001;
         moment.turns_rad[1] = turn_rad * 3 * moment.time_s;
       }))
    EXPECT_EQ(event.limit, "default voltage");
}

TEST(AlarmTable, NamesTheLineAndTheMistake) {
  const Ring ring;
  for (const auto& [row, cause] : {std::pair("volts,10,,0.9,,", "kind is"),
                                   {"voltage,11,,0.9,,", "no bus 11"},
                                   {"voltage,10,,218,,", "in per unit"},
                                   {"frequency,,,-0.1,0.1,", "whole frequency"},
                                   {"flow,10,30,,5,", "no one branch"},
                                   {"angle,10,,,5,", "needs a bus and a to_bus"},
                                   {"voltage,10,,,,", "needs a low or a high"},
                                   {"voltage,10,,1.1,0.9,", "less than high"},
                                   {"voltage,10,,0.9,1.1,0.2", "could never clear"},
                                   {"loss,10,,,50,", "takes no bus"}}) {
    try {
      const AlarmTable table(fmt::format("kind,bus,to_bus,low,high,deadband\n{}\n", row), "alarms.csv",
                             &ring.model->network);
      ADD_FAILURE() << row;
    } catch (const Error& error) {
      const std::string text = error.what();
      EXPECT_TRUE(text.starts_with("alarms.csv:2: ") && text.find(cause) != std::string::npos) << text;
    }
  }
}

TEST(AlarmTable, TakesEquipmentByNameAndFollowsItToAnotherModel) {
  grid::Network network = grid::generate_network(100, 1);
  grid::add_substations(network);
  const grid::Branch& line = network.branches[0];
  const std::string text =
      fmt::format("name,kind,bus,equipment,end,high\nbar,voltage,{},,,1.1\nline,flow,,{},2,90\n",
                  network.equipment->nodes[line.to].label.id, network.equipment->branches[0].label.id);
  BusNumber& number = network.buses[line.to].number;
  const auto expect_found = [&](const AlarmTable& table) {
    EXPECT_EQ(table.limits.at(0).terms, std::vector{Term{number}});
    EXPECT_EQ(table.limits.at(1).terms,
              (std::vector{Term{number, network.buses[line.from].number, line.circuit}}));
  };
  expect_found({text, "", &network});
  EXPECT_THROW(AlarmTable(text, "", &Ring().model->network), Error);

  AlarmTable at_gateway(text, "", nullptr);
  at_gateway.find_names_in(network);
  expect_found(at_gateway);
  number = 987'654;
  at_gateway.find_names_in(network);
  at_gateway.find_names_in(Ring().model->network);
  expect_found(at_gateway);
}

// Each seed renames, renumbers and reorders what it likes, and a gateway then starts with no memory.
TEST(AlarmTable, ALimitFollowsItsEquipmentOrIsNamedAsAnOrphan) {
  int misplaced = 0, followed = 0;
  for (unsigned seed = 0; seed < 300; ++seed) {
    std::mt19937 dice(seed);
    grid::Network first = Ring().model->network;
    for (grid::Bus& bus : first.buses) bus.name = fmt::format("B{}", bus.number);
    const auto index = static_cast<grid::BranchIndex>(dice() % first.branches.size());
    const BusIndex near = first.branches[index].from, far = first.branches[index].to;
    const std::string text = fmt::format(
        "name,kind,bus,to_bus,branch,high\nbus,voltage,{0},,,1.1\nnumber,voltage,{2},,,1.1\n"
        "pair,angle,{0},{1},,9\nline,flow,{0},{1},,90\nrow,flow,{2},,{3},90\n",
        first.buses[near].name, first.buses[far].name, first.buses[near].number, index + 1);
    grid::Network next = first;
    const bool keeps_numbers = dice() % 2 == 0;
    for (grid::Bus& bus : next.buses) {
      if (dice() % 2 == 0) bus.name += " 230";
      if (!keeps_numbers && dice() % 2 == 0) bus.number += 1000;
    }
    const bool swaps_names = dice() % 5 == 0;
    if (swaps_names) std::swap(next.buses[near].name, next.buses[far].name);
    std::ranges::shuffle(next.branches, dice);

    AlarmTable table(text, "", nullptr);
    table.take_names_from(first);
    const std::set<std::string> orphans = table.find_names_in(next);
    if (keeps_numbers && !swaps_names) {
      EXPECT_TRUE(orphans.empty()) << seed;
    }
    // A name that passes to another bus while its own bus's number goes looks just like a renumbering.
    if (swaps_names && !keeps_numbers) continue;
    for (const Limit& limit : std::span(table.limits).first(5)) {
      if (orphans.contains(limit.name)) continue;
      const Term& term = limit.terms.at(0);
      const bool is_right = term.bus == next.buses[near].number &&
                            (limit.quantity == Quantity::voltage || term.to_bus == next.buses[far].number);
      ++(is_right ? followed : misplaced);
    }
  }
  EXPECT_EQ(misplaced, 0);
  EXPECT_GT(followed, 800);
}

TEST(EventTable, KeepsALimitsNameFromBeingRun) {
  const std::string table =
      event_table(events_in(3, sagging(0.9, 0, 9), "name,kind,bus,low\n=1+1,voltage,20,0.95\n"));
  EXPECT_NE(table.find(",'=1+1,"), std::string::npos) << table;
}

}  // namespace
}  // namespace meridian::analytics
