// A named event is true, and every large step is told.

#include <fmt/ranges.h>
#include <gtest/gtest.h>

#include "analytics/drawn_grid.hpp"

namespace meridian::analytics {
namespace {

enum class Change : std::uint8_t { trip, reclosing, lost_load, lost_plant, none, idle_spur, tripped_spur };

struct Truth {
  DrawnGrid::Service service;
  Kind kind = Kind::disturbance;
  std::vector<BusNumber> buses;
  double mw = no_value;
  std::vector<BusNumber> tripped;  // The ends of a line whose trip has cut that load off.
};

Truth draw_change(DrawnGrid& grid, Change change) {
  if (change == Change::none) return {};
  if (constexpr int last = DrawnGrid::size - 1; change == Change::idle_spur) {
    return {{.lost_load = last}, Kind::load_loss, {last + 1}, grid.load_mw(last)};
  } else if (change == Change::tripped_spur) {
    return {
        {.open_line = DrawnGrid::spur}, Kind::load_loss, {last + 1}, grid.load_mw(last), {last, last + 1}};
  }
  if (change == Change::lost_plant) {
    const int plant = grid.below(3);
    return {
        {.lost_plant = plant}, Kind::generation_loss, {grid.plants.at(plant).bus + 1}, grid.plant_mw(plant)};
  }
  if (change == Change::lost_load) {
    int bus = 0;
    while (std::ranges::count(grid.plants, bus, &DrawnGrid::Plant::bus) > 0)
      bus = grid.below(DrawnGrid::size);
    return {{.lost_load = bus}, Kind::load_loss, {bus + 1}, grid.load_mw(bus)};
  }
  int line = 0;
  do {
    line = grid.below(static_cast<int>(grid.lines.size()));
  } while (std::abs(grid.flow_mw(line)) < 60);
  const auto [one, other] = std::minmax({grid.lines[line].from + 1, grid.lines[line].to + 1});
  return {{.open_line = line}, Kind::line_trip, {one, other}};
}

bool is_at(Instant time, double seconds, double within_s = 0.25) {
  return std::abs(to_seconds(time - DrawnGrid::start) - seconds) < within_s;
}

bool is_true(const Event& event, const Truth& truth) {
  const auto began_at = [&](double seconds) {
    const Instant time = DrawnGrid::start + from_seconds(seconds);
    return is_at(event.began, seconds) ||
           (event.caveats.began_earliest.value_or(time) < time && time < event.began);
  };
  const bool is_in_time = began_at(DrawnGrid::happens_s);
  if (event.kind == Kind::disturbance) return is_in_time || began_at(DrawnGrid::undone_s);
  if (event.kind == Kind::line_trip && event.buses == truth.tripped) return is_in_time;
  if (truth.kind == Kind::line_trip && event.text.find("or else an unseen branch") != std::string::npos)
    return (is_in_time || is_at(event.began, DrawnGrid::undone_s)) &&
           std::ranges::includes(event.buses, truth.buses);
  return is_in_time && event.kind == truth.kind && std::ranges::includes(event.buses, truth.buses) &&
         !(std::abs(event.mw - truth.mw) > event.addenda.mw_error);
}

// True if the change got its own name.
bool expect_only_true_events(int seed, Change change, bool is_busy) {
  DrawnGrid grid(seed, change >= Change::idle_spur);
  const Truth truth = draw_change(grid, change);
  const double step_mw = grid.largest_step_mw(truth.service);
  std::vector<Event> events = grid.play(truth.service, change == Change::reclosing, is_busy);
  const bool has_died = change == Change::tripped_spur &&
                        std::ranges::any_of(events, [](const Event& one) { return one.value < 0.1; });
  // A change can really pass a limit.
  if (change != Change::none) std::erase_if(events, [](const Event& one) { return one.kind == Kind::limit; });
  const std::string scene =
      fmt::format("seed {}, at {} a second, {} plants: {:.0f} MW at {}", seed, grid.rate,
                  std::isfinite(grid.plants[0].inertia_s) ? "swinging" : "stiff", truth.mw,
                  fmt::join(truth.buses, " and "));
  for (const Event& event : events) {
    EXPECT_TRUE(change != Change::none && is_true(event, truth))
        << "False: " << scene << ": " << event.text << " It began at " << format_time(event.began);
  }
  for (const int line : grid.called_open)
    EXPECT_EQ(line, truth.service.open_line) << "Called open: " << scene;
  EXPECT_TRUE(step_mw < 30 || has_died || !events.empty())
      << "Untold: " << scene << ", with a step of " << step_mw;
  return std::ranges::any_of(events,
                             [&](const Event& one) { return one.kind == truth.kind && is_true(one, truth); });
}

class DrawnChanges : public ::testing::TestWithParam<std::tuple<std::pair<Change, double>, bool>> {};

TEST_P(DrawnChanges, AreToldAndNeverMisnamed) {
  const auto [change, named_share_least] = std::get<0>(GetParam());
  const bool is_busy = std::get<1>(GetParam());
  const char* first = std::getenv("MERIDIAN_FIRST_SEED");
  const int first_seed = first != nullptr ? std::stoi(first) : 0;
  const char* wanted = std::getenv("MERIDIAN_SEEDS");
  const int seeds = wanted != nullptr ? std::stoi(wanted) : 100;
  int named = 0;
  for (int seed = first_seed; seed < first_seed + seeds; ++seed)
    named += expect_only_true_events(seed, change, is_busy) ? 1 : 0;
  fmt::print("{} of {} have their name.\n", named, seeds);
  EXPECT_GE(named, (named_share_least - (is_busy ? 0.05 : 0)) * seeds);
}

INSTANTIATE_TEST_SUITE_P(
    Kinds, DrawnChanges,
    ::testing::Combine(::testing::Values(std::pair(Change::trip, 0.9), std::pair(Change::reclosing, 0.9),
                                         std::pair(Change::lost_load, 0.95),
                                         std::pair(Change::lost_plant, 0.95), std::pair(Change::none, 0.0),
                                         std::pair(Change::idle_spur, 0.7),
                                         std::pair(Change::tripped_spur, 0.7)),
                       ::testing::Bool()));

// Each is too rare for a short sweep to meet.
TEST(DrawnLookalikes, AreNotNamedForWhatTheyResemble) {
  using enum Change;
  const std::vector<std::tuple<int, Change, std::string_view>> scenes{
      {9160, trip, "a doubted line's flow goes round by an unmetered one"},
      {10198, lost_plant, "a stiff plant makes up for it over an unmetered line"},
      {9035, lost_plant, "it parts the ends of an unmetered line"},
      {10631, lost_plant, "the same, with far more flow going round than that line had"},
      {10344, trip, "the plant at its end gives way, and noise turns that bus"},
      {11479, trip, "the same, by over half of the plant's output"},
      {10889, trip, "the loads among dark buses sag"},
      {10889, lost_load, "the other loads among dark buses rise"},
      {10917, trip, "it brings another line's flow to nothing"},
      {10760, tripped_spur, "a swing then takes another line's flow through nothing"},
      {12180, idle_spur, "machines among dark buses hide most of the load that was lost"},
      {11294, trip, "a voltage passes its limit, and no event names the trip"},
      {11797, trip, "the same, with a bus in the dark"},
      {12794, lost_load, "its only meter is unheard for 0.6 s"},
      {11528, idle_spur, "its meter is next heard 0.4 s later"},
      {11604, trip, "the flows show it only after skipped estimates"},
      {11531, trip, "the swing after it, with ticks missing, has two levels"},
      {11226, reclosing, "the same after a line is closed"},
      {11846, reclosing, "the same at 60 frames a second"},
      {10357, tripped_spur, "the dead bus is missing from a thin estimate"}};
  for (const auto& [seed, change, what] : scenes) {
    SCOPED_TRACE(what);
    for (const bool is_busy : {false, true}) expect_only_true_events(seed, change, is_busy);
  }
}

}  // namespace
}  // namespace meridian::analytics
