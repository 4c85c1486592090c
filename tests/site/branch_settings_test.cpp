#include <gtest/gtest.h>

#include "site/history/orders.hpp"
#include "site/small_site.hpp"

namespace meridian::site {
namespace {

using namespace meridian::testing;
using Branches = std::vector<grid::Branch>;

// Buses 1 and 100, between which each model has branches of its own, at the end of its table.
class SetBranches : public ::testing::Test {
 protected:
  static grid::Branch line(const std::string& circuit, double reactance_pu = 0.1) {
    return {.from = 0, .to = 99, .circuit = circuit, .impedance_pu = {0, reactance_pu}, .transformer = true};
  }
  [[nodiscard]] BranchName name(const std::string& circuit = "") const {
    return {first->network.buses[0].number, first->network.buses[99].number, circuit};
  }
  void admit(const std::vector<Action>& actions) {
    site = admit_change(site, change_by(Role::administrator, site->history->next_sequence(), actions),
                        test_time);
  }
  void activate(const Branches& branches, Slot after = 1, const std::vector<grid::Bus>& buses = {}) {
    grid::Model model = *first;
    model.network.buses.insert(model.network.buses.end(), buses.begin(), buses.end());
    model.network.branches.insert(model.network.branches.end(), branches.begin(), branches.end());
    const grid::ModelPtr sealed = grid::seal(std::move(model));
    const Bytes packed = pack_model(*sealed);
    admit({StageModel{fmt::format("m{}", ++models), sealed->hash, packed},
           ActivateModel{slot += after, sealed->hash}});
  }
  // Equal three-winding transformers, a letter each, of which only the winding at bus 1 is there.
  void activate_units(std::string_view units, std::string_view buses = "1-2-3") {
    Branches windings;
    std::vector<grid::Bus> stars;
    for (const char unit : units) {
      windings.push_back(line("1"));
      windings.back().to = static_cast<grid::BusIndex>(first->network.buses.size() + stars.size());
      stars.push_back(first->network.buses[0]);
      stars.back().number = 1'000'000 + static_cast<std::int32_t>(stars.size());
      stars.back().name = fmt::format("Star {} {}", buses, unit);
    }
    activate(windings, 1, stars);
  }
  [[nodiscard]] Branches branches() const {
    const grid::ModelPtr model = site->model_at(slot + 100);
    return {model->network.branches.begin() + std::ssize(first->network.branches),
            model->network.branches.end()};
  }
  [[nodiscard]] std::string states() const {
    std::string text;
    for (const grid::Branch& branch : branches()) text += branch.in_service ? '-' : 'o';
    return text;
  }

  SitePtr site = with_history(small_site());
  const grid::ModelPtr first = site->models.front().model;
  Slot slot = site->settings.rate.nearest(test_time);
  int models = 0;
};

TEST_F(SetBranches, ASwitchStaysWhenCircuitsAreAdded) {
  activate({line("1")});
  admit({SetSwitch{slot, name(), false}});
  activate({line("1"), line("2")});
  EXPECT_EQ(states(), "o-");
  activate({line("1"), line("2", 0.3)});
  EXPECT_EQ(states(), "o-");
  activate({line("1", 0.3), line("2")});
  EXPECT_EQ(states(), "-o") << "the new circuit's row comes first";
  admit({SetSwitch{slot, name("2"), {}}});
  EXPECT_EQ(states(), "--");
}

TEST_F(SetBranches, AnOrderMakesNoModelAndFollowsItsCircuitAllTheSame) {
  activate({line("1")});
  const grid::ModelPtr before = site->model_at(slot);
  admit({as_order(*site, SetSwitch{++slot, name(), false}), as_order(*site, SetTap{slot, name(), 1.02})});
  EXPECT_EQ(site->model_at(slot), before);
  EXPECT_TRUE(site->history->models->orders_at(slot - 1, *before).empty());
  activate({line("1", 0.3), line("2")});
  const grid::SwitchingState orders(site->history->models->orders_at(slot, *site->model_at(slot)));
  const auto second = static_cast<grid::BranchIndex>(first->network.branches.size() + 1);
  ASSERT_EQ(orders.positions().size(), 2U);
  EXPECT_FALSE(orders.find(grid::Device::branch, second)->is_closed());
  EXPECT_EQ(orders.find(grid::Device::tap, second)->value, 1.02);
  EXPECT_NE(error_of([&] { activate({line("1", 0.7)}); }).find("Release it"), std::string::npos);
}

TEST_F(SetBranches, AReleaseEndsWhatAnEarlierReleaseSetInTheModel) {
  activate({line("1")});
  admit({SetSwitch{slot, name(), false}});
  admit({as_order(*site, SetSwitch{++slot, name(), {}})});
  EXPECT_EQ(states(), "-");
  EXPECT_TRUE(std::holds_alternative<OrderSwitch>(as_order(*site, SetSwitch{++slot, name(), false})));
  EXPECT_TRUE(std::holds_alternative<SetTap>(as_order(*site, SetTap{slot, name(), 1.4})));
}

TEST_F(SetBranches, AScheduledSwitchMeansWhatItsAuthorSaw) {
  activate({line("1")});
  admit({SetSwitch{slot + 50, name(), false}});
  activate({line("1"), line("2")});
  EXPECT_EQ(states(), "o-");
}

TEST_F(SetBranches, ASwitchGoesWithItsCircuitWhenRowsAreDropped) {
  activate({line("1"), line("2", 0.2), line("3", 0.3)});
  admit({SetSwitch{slot, name("2"), false}});
  activate({line("1", 0.2), line("2", 0.3)});
  EXPECT_EQ(states(), "o-");
  activate({line("1"), line("2", 0.3)});
  EXPECT_EQ(states(), "--");
}

TEST_F(SetBranches, AModelIsRefusedIfNothingShowsWhichCircuitIsLeft) {
  activate({line("1"), line("2")});
  admit({SetSwitch{slot, name("1"), false}});
  EXPECT_NE(error_of([&] { activate({line("1")}); }).find("Release it"), std::string::npos);
  activate({line("2")});
  EXPECT_EQ(states(), "-");
  activate({line("1"), line("2")});
  admit({SetSwitch{slot + 1, name("1"), {}}});
  activate({line("1")});
  EXPECT_EQ(states(), "-");
}

TEST_F(SetBranches, AReleaseOfAReplacedCircuitLeavesItsSiblingsSetting) {
  activate({line("1"), line("2", 0.2)});
  admit({SetSwitch{slot, name("2"), false}, SetTap{slot, name("2"), 1.05}});
  admit({SetSwitch{slot, name("1"), false}, SetTap{slot, name("1"), 1.02}});
  admit({SetSwitch{slot, name("1"), {}}, SetTap{slot, name("1")}});
  for (int model = 0; model < 2; ++model) {
    activate({line("1", 0.2), line("2", 0.3)});
    EXPECT_EQ(states(), "o-");
    EXPECT_EQ(branches()[0].tap, 1.05);
  }
}

TEST_F(SetBranches, AReleaseOfACircuitThatHasGoneHidesNoDoubtOfItsNamesake) {
  activate({line("1"), line("2", 0.2), line("3", 0.3)});
  admit({SetSwitch{slot, name("2"), false}, SetSwitch{slot, name("1"), {}}});
  activate({line("1", 0.2), line("2", 0.3)});
  EXPECT_NE(error_of([&] { activate({line("1", 0.4)}); }).find("Release it"), std::string::npos);
}

TEST_F(SetBranches, AReleaseAmongEqualCircuitsHoldsAfterARollback) {
  const Branches former{line("1"), line("2", 0.2)};
  activate(former);
  admit({SetSwitch{slot, name("1"), false}, SetSwitch{slot, name("2"), false}});
  activate({line("1", 0.3), line("2"), line("3"), line("4", 0.2)});
  admit({SetSwitch{slot, name("2"), {}}});
  activate(former);
  EXPECT_EQ(states(), "-o");
}

TEST_F(SetBranches, AReleasedSwitchStaysSoWhenAModelOfBeforeAnEditComesBack) {
  const Branches former{line("1"), line("2", 0.2)};
  activate(former);
  admit({SetSwitch{slot, name("1"), false}, SetTap{slot, name("2"), 1.05}});
  activate({line("1", 0.11), line("2", 0.2)});
  admit({SetSwitch{slot, name("1"), {}}, SetTap{slot, name("1")}});
  activate({line("1", 0.2), line("2", 0.11)});
  activate(former);
  EXPECT_EQ(states(), "--");
  EXPECT_EQ(branches()[1].tap, 1.05);
}

TEST_F(SetBranches, AModelThatPutsABusIntoASwitchedLineIsRefused) {
  const auto split = [&](Slot after) {
    grid::Bus middle = first->network.buses[1];
    middle.number = 5000;
    Branches halves{line("1", 0.05), line("1", 0.05)};
    halves[0].to = halves[1].from = static_cast<grid::BusIndex>(first->network.buses.size());
    activate(halves, after, {middle});
  };
  activate({line("1")});
  const Slot today = slot;
  admit({SetSwitch{today, name(), false}});
  EXPECT_NE(error_of([&] { split(10); }).find("Release it"), std::string::npos);
  admit({SetSwitch{today, name(), {}}});
  split(10);
  EXPECT_NE(error_of([&] { admit({SetSwitch{today, name(), false}}); }).find("Release it"), std::string::npos)
      << "while the model waits";
  admit({SetSwitch{slot - 1, name(), {}}});
  admit({SetSwitch{today, name(), false}});
  EXPECT_EQ(states(), "--");
}

TEST_F(SetBranches, AModelThatLoopsASwitchedLineIntoANeighbourOfBothEndsIsRefused) {
  grid::Bus middle = first->network.buses[1];
  middle.number = 5000;
  const auto looped = [&](const std::string& circuit) {
    Branches halves{line(circuit, 0.05), line(circuit, 0.05)};
    halves[0].to = halves[1].from = static_cast<grid::BusIndex>(first->network.buses.size());
    return halves;
  };
  const Branches old = looped("1"), added = looped("2");
  activate({old[0], old[1], line("1")}, 1, {middle});
  admit({SetSwitch{slot, name(), false}});
  EXPECT_NE(error_of([&] { activate({old[0], old[1], added[0], added[1]}, 1, {middle}); }).find("Release it"),
            std::string::npos);
  activate(old, 1, {middle});  // It may still be retired.
}

TEST_F(SetBranches, AModelThatGivesASwitchedLinesBusesOtherNumbersIsRefused) {
  const auto number_from = [&](std::int32_t number) {
    std::vector<grid::Bus> ends(2, first->network.buses[1]);
    for (grid::Bus& end : ends) end.number = number++;
    grid::Branch between = line("1");
    between.from = static_cast<grid::BusIndex>(first->network.buses.size());
    between.to = between.from + 1;
    activate({between}, 1, ends);
  };
  number_from(5000);
  admit({SetSwitch{slot, {5000, 5001}, false}});
  EXPECT_NE(error_of([&] { number_from(6000); }).find("Release it"), std::string::npos);
  activate({});
}

TEST_F(SetBranches, ASettingGoesWithALineThatIsRebuiltByWayOfAModelWithBoth) {
  activate({line("1")});
  admit({SetSwitch{slot, name(), false}, SetTap{slot, name(), 1.05}});
  activate({line("1"), line("2", 0.2)});
  for (const double reactance_pu : {0.2, 0.21}) {
    activate({line("1", reactance_pu)});
    EXPECT_EQ(states(), "-");
    EXPECT_EQ(branches()[0].tap, 1);
  }
  activate({line("1"), line("2", 0.2)});
  EXPECT_EQ(states(), "o-") << "a rollback closes no line";
  admit({SetSwitch{slot, name("1"), {}}});
  EXPECT_EQ(states(), "--");
  activate({line("1", 0.2)});
  EXPECT_EQ(states(), "-");
}

TEST_F(SetBranches, ASwitchThatNamesNoCircuitLeavesThoseOfOtherModelsAlone) {
  activate({line("1")});
  admit({SetSwitch{slot + 50, name(), true}});
  activate({line("1"), line("2", 0.2)});
  admit({SetSwitch{slot, name("2"), false}});
  EXPECT_EQ(states(), "-o");
  activate({line("1")});
  admit({SetSwitch{slot, name(), {}}});
  activate({line("1"), line("2", 0.2)});
  EXPECT_EQ(states(), "-o");
}

TEST_F(SetBranches, ASwitchStaysThroughCorrectedImpedancesAndTheirRollbacks) {
  for (const double first_pu : {0.2, 0.3}) {
    activate({line("1", first_pu), line("2", 0.2)});
    admit({SetSwitch{slot, name("2"), false}});
    for (const double factor : {1.1, 1.0, 1.2, 1.1, 1.3, 1.2}) {
      activate({line("1", first_pu * factor), line("2", 0.2 * factor)}, 0);
      EXPECT_EQ(states(), "-o") << first_pu << " " << factor;
      ++slot;
    }
  }
}

TEST_F(SetBranches, EqualCircuitsKeepTheirOrder) {
  activate({line("1"), line("2")});
  admit({SetSwitch{slot, name("1"), false}});
  activate({line("1", 0.3), line("2"), line("3")});
  EXPECT_EQ(states(), "-o-");
}

TEST_F(SetBranches, NamedCircuitsKeepTheirNamesWhenAnEqualOneFillsAGap) {
  activate({line("2")});
  admit({SetSwitch{slot, name("2"), false}});
  activate({line("1"), line("2")});
  EXPECT_EQ(states(), "-o");
}

TEST_F(SetBranches, ASwitchDoesNotPassToALineOfAnotherNameAndImpedance) {
  activate({line("1")});
  admit({SetSwitch{slot, name("1"), false}});
  EXPECT_NE(error_of([&] { activate({line("2", 0.2)}); }).find("Release it"), std::string::npos);
  activate({line("A")});
  EXPECT_EQ(states(), "o") << "it only has a new name";
}

TEST_F(SetBranches, ASwitchFollowsItsTransformerWhenStarsAreNumberedAnew) {
  const auto winding = [&](std::int32_t star) { return BranchName{name().bus, 1'000'000 + star, ""}; };
  activate_units("AB");
  admit({SetSwitch{slot, winding(2), false}});
  activate_units("NAB");
  EXPECT_EQ(states(), "--o");
  activate_units("ABN", "1-3-2");
  EXPECT_EQ(states(), "-o-");
  activate_units("B");
  EXPECT_EQ(states(), "o");
  EXPECT_NE(error_of([&] { activate_units("NA"); }).find("Release it"), std::string::npos);
  admit({SetSwitch{slot - 1, winding(1), {}}});
  activate_units("NA");
  EXPECT_EQ(states(), "--");
}

TEST_F(SetBranches, ASwitchDoesNotPassToACircuitThatMovesIntoItsRow) {
  activate({line("1"), line("2", 0.2)});
  admit({SetSwitch{slot, name("1"), false}});
  EXPECT_NE(error_of([&] { activate({line("1", 0.2), line("2", 0.3)}); }).find("Release it"),
            std::string::npos);
}

TEST_F(SetBranches, ASwitchThatAWaitingModelLeavesInDoubtMustBeReleasedFirst) {
  activate({line("1"), line("2")});
  const Slot today = slot;
  activate({line("1")}, 50);
  for (const std::string circuit : {"1", "2"}) {
    const SetSwitch opening{today, name(circuit), false};
    EXPECT_NE(error_of([&] { admit({opening}); }).find("Release it"), std::string::npos);
    admit({SetSwitch{slot - 1, name(circuit), {}}});
    admit({opening});
  }
  EXPECT_EQ(states(), "-");
}

TEST_F(SetBranches, AModelIsRefusedIfItLeavesAScheduledSwitchInDoubt) {
  activate({line("1"), line("2")});
  admit({SetSwitch{slot + 50, name("1"), false}});
  EXPECT_NE(error_of([&] { activate({line("1")}); }).find("Release it"), std::string::npos);
  admit({SetSwitch{slot + 49, name("1"), {}}});
  activate({line("1")});
  EXPECT_EQ(states(), "-");
}

TEST_F(SetBranches, ATapIsTheSameTransformerFromEitherEnd) {
  grid::Branch modelled = line("1");
  modelled.tap = 1.02;
  activate({modelled});
  admit({SetTap{slot, name(), 1.05, 0.1}});
  const grid::BranchAdmittance before = admittance_of(branches()[0]);
  std::swap(modelled.from, modelled.to);
  modelled.impedance_pu *= modelled.tap * modelled.tap;
  modelled.tap = 1 / modelled.tap;
  activate({modelled});
  const grid::BranchAdmittance after = admittance_of(branches()[0]);
  EXPECT_LT(std::abs(after.ff - before.tt) + std::abs(after.tt - before.ff) + std::abs(after.ft - before.tf),
            1e-9);
  admit({SetTap{slot, name(), {}, {}}});
  EXPECT_TRUE(encode(branches()[0]) == encode(modelled));
}

TEST_F(SetBranches, ModelsOfBeforeTheUpgradeComeOutAsTheyDid) {
  Site older = small_site();
  older.release = Release::v0_2;
  site = with_history(older);
  activate({line("1")});
  admit({SetSwitch{slot, name(), false}});
  activate({line("1"), line("2")});
  admit({FinishUpgrade{"0.3.0"}});
  EXPECT_EQ(states(), "--");
}

TEST_F(SetBranches, ASwitchWhoseCircuitWentBeforeTheUpgradeIsBackOnlyWithThatCircuit) {
  Site older = small_site();
  older.release = Release::v0_2;
  site = with_history(older);
  activate({line("1"), line("2", 0.2)});
  admit({SetSwitch{slot, name("2"), false}});
  activate({line("1")});
  admit({FinishUpgrade{"0.3.0"}});
  activate({line("1"), line("2", 0.3)});
  EXPECT_EQ(states(), "--");
  activate({line("1"), line("2", 0.2)});
  EXPECT_EQ(states(), "-o");
}

TEST_F(SetBranches, ASwitchThatLapsedBeforeTheUpgradeStaysSoAndAnotherStaysSet) {
  for (const std::string circuit : {"", "1"}) {
    Site older = small_site();
    older.release = Release::v0_2;
    site = with_history(older);
    activate({line("1")});
    admit({SetSwitch{slot, name(circuit), false}});
    activate({line("1"), line("2", 0.2)});
    admit({FinishUpgrade{"0.3.0"}});
    const std::string before = states();
    EXPECT_EQ(before, circuit.empty() ? "--" : "o-");
    activate({line("1"), line("2", 0.21)});
    EXPECT_EQ(states(), before);
    activate({line("1", 0.21)});
    EXPECT_EQ(states(), "-");
  }
}

}  // namespace
}  // namespace meridian::site
