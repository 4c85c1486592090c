#include "operations/models/model_plan.hpp"

#include <gtest/gtest.h>

#include <random>

#include "operations/models/model_edits.hpp"
#include "site/small_site.hpp"

namespace meridian::operations {
namespace {

using namespace meridian::testing;

// Makes the changes that the commands would, a minute apart. A whole model is known by its first station's
// name.
class PlannedSite {
 public:
  explicit PlannedSite(site::Release release = site::Release::current) {
    site::Site layout = small_site();
    layout.release = release;
    site = with_history(layout);
  }

  [[nodiscard]] Slot soon() const { return site::default_effective_slot(*site, now_); }
  [[nodiscard]] Slot hour(int count) const { return site->slot_at(test_time + count * 1h); }
  [[nodiscard]] grid::ModelPtr at(Slot slot) const { return site->history->models->at(slot); }
  [[nodiscard]] std::string name_at(Slot slot) const { return at(slot)->stations.front().name; }

  grid::ModelPtr stage(const std::string& name, std::optional<Slot> from_that_of = {}) {
    grid::Model model = *at(from_that_of.value_or(soon()));
    model.stations.front().name = name;
    grid::ModelPtr sealed = grid::seal(std::move(model));
    commit({staging_of(*sealed)});
    return sealed;
  }
  Digest activate(const std::string& name, std::optional<Slot> slot = {}) {
    const Digest hash = stage(name, slot)->hash;
    ModelPlan plan(*site);
    plan.activate({slot.value_or(soon()), hash});
    commit({}, plan.steps_from(slot.value_or(soon())));
    return hash;
  }
  void roll_back(std::optional<Slot> slot = {}, const std::optional<Digest>& model = {}) {
    ModelPlan plan(*site);
    const Slot from = slot.value_or(soon());
    const auto undoings = model ? std::vector{plan.undo(*model, from)} : plan.undo_latest(from, from);
    commit({undoings.begin(), undoings.end()}, plan.steps_from(undoings.front().from_slot));
  }
  void edit(const std::function<void(grid::Model&)>& apply, std::vector<site::Action> beside = {}) {
    std::vector<ModelPlan::Step> steps;
    for (const auto& [slot, hash] : site->history->models->activations_from(soon())) {
      grid::Model model = *site->history->models->staged_model(hash);
      apply(model);
      steps.push_back({std::max(slot, soon()), std::move(model)});
    }
    commit(std::move(beside), steps);
  }
  void remove(StationId id) {
    edit([&](grid::Model& model) { drop_stations(model, {id}); });
  }
  void edit_as(const std::string& purpose, const std::function<void(grid::Station&)>& apply) {
    const std::string usual = std::exchange(staged_name, purpose + "-7");
    edit([&](grid::Model& model) { apply(model.stations.back()); });
    staged_name = usual;
  }
  void add_concentrator(const std::string& name) {
    edit([&](grid::Model& model) { model.stations.front().concentrators.push_back(name); },
         {site::SetDraining{name}});
  }

  void commit(std::vector<site::Action> actions, const std::vector<ModelPlan::Step>& steps = {}) {
    for (const auto& [slot, source] : steps) {
      const auto* unsealed = std::get_if<grid::Model>(&source);
      const grid::ModelPtr model = unsealed != nullptr ? grid::seal(*unsealed) : nullptr;
      if (model) actions.emplace_back(staging_of(*model));
      actions.emplace_back(site::ActivateModel{slot, model ? model->hash : std::get<Digest>(source)});
    }
    site = site::apply_changes(
        site, {change_by(Role::administrator, site->history->next_sequence(), actions, now_)}, now_);
    now_ += 1min;
  }

  site::SitePtr site;
  std::string staged_name = "model";

 private:
  site::StageModel staging_of(const grid::Model& model) {
    return {staged_name, model.hash, packed_.emplace_back(site::pack_model(model))};
  }

  Instant now_ = test_time;
  std::deque<Bytes> packed_;
};

TEST(ModelPlans, TheEndOfAnOutageUndoesOnlyTheOutage) {
  PlannedSite planned;
  const Digest outage = planned.activate("outage", planned.hour(1));
  planned.roll_back(planned.hour(2));
  EXPECT_TRUE(ModelPlan(*planned.site).has_undoing_at(planned.hour(2)));
  planned.activate("fix");
  EXPECT_EQ(planned.name_at(planned.hour(1)), "outage");
  EXPECT_EQ(planned.name_at(planned.hour(2)), "fix");
  planned.roll_back({}, outage);
  planned.activate("later");
  for (const int hour : {1, 2}) EXPECT_EQ(planned.name_at(planned.hour(hour)), "later");
}

TEST(ModelPlans, ARollbackOfAModelThatWasActivatedTwiceUndoesBoth) {
  PlannedSite planned;
  planned.activate("good");
  planned.activate("bad");
  planned.activate("bad");
  planned.roll_back();
  EXPECT_EQ(planned.name_at(planned.soon()), "good");
}

TEST(ModelPlans, AModelThatWasStagedBeforeARollbackDoesNotUndoIt) {
  PlannedSite planned;
  planned.remove(2);
  const grid::ModelPtr model = planned.stage("next");
  planned.roll_back();
  const auto activate = [&] {
    ModelPlan(*planned.site).require_no_edit_undone(*model, planned.soon(), planned.soon());
  };
  EXPECT_NE(error_of(activate).find("station 2 was added"), std::string::npos);
}

TEST(ModelPlans, NoRollbackOrActivationUndoesTheSystemsEdits) {
  const std::map<std::string, std::function<void(grid::Station&)>> edits{
      {"name-pmus", [](grid::Station& station) { station.address = "tcp://127.0.0.1:4712?pmu=9"; }},
      {"paths-by-cell", [](grid::Station& station) { std::ranges::reverse(station.concentrators); }},
      {"without-old-paths", [](grid::Station& station) {
         std::ranges::rotate(station.concentrators, station.concentrators.begin() + 1);
       }}};
  for (const auto& [purpose, apply] : edits) {
    for (const bool by_name : {false, true}) {
      SCOPED_TRACE(purpose);
      PlannedSite planned;
      planned.activate("good");
      const Digest bad = planned.activate("bad");
      const grid::ModelPtr staged = planned.stage("early");
      const Slot before = planned.soon() - 1;
      planned.edit_as(purpose, apply);
      const grid::Station edited = planned.at(planned.soon())->stations.back();
      const auto activate = [&](const grid::ModelPtr& model) {
        ModelPlan(*planned.site).require_no_edit_undone(*model, planned.soon(), planned.soon());
      };
      EXPECT_THROW(activate(staged), Error);
      EXPECT_THROW(activate(planned.stage("old export", before)), Error);
      EXPECT_NO_THROW(activate(planned.stage("fresh export")));

      planned.roll_back({}, by_name ? std::optional(bad) : std::nullopt);
      EXPECT_EQ(planned.name_at(planned.soon()), "good");
      EXPECT_EQ(planned.at(planned.soon())->stations.back().address, edited.address);
      EXPECT_EQ(planned.at(planned.soon())->stations.back().concentrators, edited.concentrators);
    }
  }
}

TEST(ModelPlans, AnotherAddressDoesNotDropTheNameOfAPmu) {
  PlannedSite planned;
  planned.edit_as("first", [](grid::Station& station) { station.address = "tcp://127.0.0.1:4712"; });
  const grid::ModelPtr staged = planned.stage("early");
  planned.edit_as("second", [](grid::Station& station) { station.address = "tcp://localhost:4712"; });
  const grid::ModelPtr before = planned.at(planned.soon());
  planned.edit_as("name-pmus", [](grid::Station& station) { station.address += "?pmu=9"; });
  EXPECT_THROW(ModelPlan(*planned.site).require_no_edit_undone(*staged, planned.soon(), planned.soon()),
               Error);
  grid::Model model = *staged;
  EXPECT_THROW(repeat_edit(model, *before, *planned.at(planned.soon())), Error);
}

TEST(ModelPlans, AListInAnotherOrderLosesThePathsThatAnEditDrops) {
  const PlannedSite planned;
  const auto with = [&](std::vector<std::string> list) {
    grid::Model model = *planned.at(planned.soon());
    model.stations.back().concentrators = std::move(list);
    return model;
  };
  grid::Model model = with({"c", "b", "a"});
  repeat_edit(model, with({"a", "b", "c"}), with({"a", "b"}));
  EXPECT_EQ(model.stations.back().concentrators, (std::vector<std::string>{"b", "a"}));
}

TEST(ModelPlans, ARollbackOfARecutAlsoTakesItFromModelsThatWait) {
  PlannedSite planned;
  planned.activate("before", planned.hour(1));
  planned.edit([](grid::Model& model) {
    for (grid::Bus& bus : model.network.buses) bus.cell = 1 + bus.substation % 2;
  });
  planned.activate("after", planned.hour(2));
  for (const int hour : {1, 2}) EXPECT_EQ(planned.at(planned.hour(hour))->cells.count(), 2);
  planned.roll_back();
  for (const int hour : {1, 2}) EXPECT_EQ(planned.at(planned.hour(hour))->cells.count(), 1);
}

TEST(ModelPlans, ReadTheStepsThatRelease03Wrote) {
  PlannedSite planned(site::Release::v0_3);
  const Digest first = planned.at(0)->hash;
  const auto tell = [&](const Digest& hash, std::optional<Slot> slot = {}) {
    planned.commit({site::ActivateModel{slot.value_or(planned.soon()), hash}});
  };
  tell(planned.stage("outage")->hash, planned.hour(3));
  tell(first, planned.hour(4));
  const Digest fix = planned.stage("fix")->hash;
  tell(fix);
  tell(planned.stage("called off")->hash, planned.hour(1));
  tell(fix, planned.hour(1));
  planned.commit({site::FinishUpgrade{"0.4.0"}});
  planned.activate("later");
  EXPECT_EQ(planned.name_at(planned.hour(1)), "later");
  EXPECT_EQ(planned.at(planned.hour(4))->hash, first)
      << "a step that the nodes have stays until it is undone";
  planned.roll_back(planned.hour(4));
  EXPECT_EQ(planned.name_at(planned.hour(3)), "outage");
  EXPECT_EQ(planned.name_at(planned.hour(4)), "later");
}

TEST(ModelPlans, AnyCommandsLeaveTheLatestActivationWithEveryEditThatStands) {
  struct Meant {
    std::string name;  // Of an activation's model.
    StationId removed = 0;
    Slot from = 0, until = std::numeric_limits<Slot>::max();
  };
  for (unsigned seed = 1; seed <= 40 && !HasFailure(); ++seed) {
    std::mt19937 random(seed);
    PlannedSite planned;
    const grid::ModelPtr first = planned.at(0);
    std::vector<Meant> meant{{first->stations.front().name}};
    std::vector<std::string> list = first->stations.front().concentrators;
    const auto latest = [&](Slot slot, bool edits_too) {
      Meant* found = meant.data();
      for (Meant& one : meant) {
        if (found->from <= one.from && one.from <= slot && slot < one.until &&
            (edits_too || one.removed == 0))
          found = &one;
      }
      return found;
    };
    for (StationId step = 2; step < 20; ++step) {
      const std::string name = fmt::format("step-{}", step);
      std::optional<Slot> slot;
      if (random() % 2 == 0) slot = planned.hour(1 + static_cast<int>(random() % 5)) + step;
      if (const unsigned choice = random() % 8; choice < 3) {
        planned.activate(name, slot);
        meant.push_back({name, 0, slot.value_or(planned.soon())});
      } else if (choice < 5) {
        planned.remove(step);
        meant.push_back({"", step, planned.soon()});
      } else if (choice == 5) {
        planned.add_concentrator(list.emplace_back(name));
      } else if (Meant* undone = latest(slot.value_or(planned.soon()), true); undone != meant.data()) {
        undone->until = slot.value_or(planned.soon());
        planned.roll_back(slot);
      }
    }
    std::vector<Slot> slots{planned.soon()};
    for (const auto& step : planned.site->history->models->activations_from(planned.hour(1)))
      slots.push_back(std::max(step.from_slot, planned.soon()));
    for (const Slot slot : slots) {
      grid::Model expected = *first;
      expected.stations.front().name = latest(slot, false)->name;
      expected.stations.front().concentrators = list;
      for (const Meant& one : meant) {
        if (slot < one.until) drop_stations(expected, {one.removed});
      }
      EXPECT_EQ(planned.at(slot)->hash, grid::seal(expected)->hash) << "seed " << seed;
    }
  }
}

TEST(ModelEdits, AStationGoesByBusNumbersIntoAnotherNetwork) {
  const grid::Model source = *small_site().models.front().model;
  const auto current = std::ranges::find(source.channels, grid::ChannelKind::current, &grid::Channel::kind);
  const StationId id = source.stations[current->station].id;
  grid::Model turned{.network = source.network};
  std::ranges::reverse(turned.network.branches);
  for (grid::Branch& branch : turned.network.branches) std::swap(branch.from, branch.to);
  copy_stations(turned, source, {id});
  const grid::Channel& copy = *std::ranges::find(turned.channels, current->name, &grid::Channel::name);
  EXPECT_EQ(copy.branch, std::ssize(source.network.branches) - 1 - current->branch);
  EXPECT_NE(copy.end, current->end);

  grid::Model doubled{.network = source.network};
  doubled.network.branches.emplace_back(source.network.branches[current->branch]).circuit = "9";
  EXPECT_NE(error_of([&] { copy_stations(doubled, source, {id}); }).find("other circuits"),
            std::string::npos);
}

}  // namespace
}  // namespace meridian::operations
