// Commissioning corrects a channel only if no other cause fits, and otherwise names the true cause among the
// others. Each seed draws a grid, a fleet, and errors in the instruments or the model.

#include <fmt/format.h>

#include <random>

#include "estimation/commissioning/wiring_check.hpp"
#include "estimation/fixtures.hpp"
#include "grid/topology.hpp"

namespace meridian::estimation {
namespace {

using grid::ChannelIndex;

struct PlantedError {
  std::string kind;
  std::vector<ChannelIndex> channels;
  std::string place;  // Of an error in the model, as a fault's text has it.
};

// No factor mends one of the second sort, although one may fit at this operating point.
enum class PlantedSort : std::uint8_t { usual, lookalike };

class PlantedFleet {
 public:
  PlantedFleet(int seed, int count, PlantedSort sort) : dice_(seed) {
    grid::Model thinned = *testing::trial_model(grid::generate_network(100, seed % 20), seed);
    const double kept_share = pick({1.0, 0.85, 0.6});
    std::erase_if(thinned.channels,
                  [&](const grid::Channel& channel) { return channel.branch >= 0 && share() > kept_share; });
    model = grid::seal(std::move(thinned));
    real_ = model->network;
    for (grid::Branch& branch : real_.branches) branch.impedance_pu *= 1 + 0.01 * normal();
    const int in_model = static_cast<int>(dice_() % (count + 1));
    while (std::ssize(errors) < in_model) sort == PlantedSort::usual ? spoil_model() : rearrange_grid();
    const std::vector<Complex> voltages_pu = grid::PowerFlow().solve(real_).voltages_pu;
    for (const grid::Channel& channel : model->channels) {
      const Complex value_pu = channel.branch < 0
                                   ? voltages_pu[channel.bus]
                                   : current_into(real_.branches[channel.branch], channel.end, voltages_pu);
      sound_pu.push_back(value_pu * (1.0 + channel.sigma_rel * Complex{normal(), normal()} / 2.0));
    }
    read_pu = sound_pu;
    while (std::ssize(errors) < count)
      sort == PlantedSort::usual ? spoil_instruments() : misplace(voltages_pu);
  }

  [[nodiscard]] Readings readings() const {
    Readings readings(*model, Instant{});
    for (StationReading& station : readings.stations) station.unusable.reset();
    std::ranges::fill(readings.breakers, BreakerReading::closed);
    std::ranges::copy(read_pu, readings.values_pu.begin());
    return readings;
  }

  // Whether the channels that this fault changes read true in the table that it proposes.
  [[nodiscard]] bool is_mended_by(const WiringFault& fault) const {
    grid::Model mended = *model;
    apply_remedy(fault, mended);
    return std::ranges::all_of(fault.channels, [&](ChannelIndex index) {
      const grid::Channel &was = model->channels[index], &is = mended.channels[index];
      if (misplaced_.contains(index)) return is.branch == misplaced_.at(index);
      const auto truly = std::ranges::find_if(model->channels, [&](const grid::Channel& other) {
        return other.station == is.station && other.bus == is.bus && other.branch == is.branch;
      });
      if (truly == model->channels.end()) return false;
      const Complex true_pu = sound_pu[truly - model->channels.begin()];
      const double error_pu = std::abs(read_pu[index] * is.correction / was.correction - true_pu);
      return (read_pu[index] != sound_pu[index] || true_pu == 0.0) &&
             error_pu < 0.01 + 0.2 * std::abs(true_pu);
    });
  }

  grid::ModelPtr model;
  std::vector<Complex> sound_pu, read_pu;
  std::vector<PlantedError> errors;

 private:
  double share() { return std::uniform_real_distribution<>()(dice_); }
  double normal() { return std::normal_distribution<>()(dice_); }
  double pick(std::initializer_list<double> values) { return values.begin()[dice_() % values.size()]; }

  [[nodiscard]] std::string name_of(const grid::Branch& branch) const {
    return fmt::format("{}-{}/{}", real_.buses[branch.from].number, real_.buses[branch.to].number,
                       branch.circuit);
  }

  void rearrange_grid() {
    grid::Network changed = real_;
    grid::Branch& branch = changed.branches[dice_() % model->network.branches.size()];
    PlantedError error{std::array{"shift", "tap", "open branch"}[dice_() % 3], {}, name_of(branch)};
    if (error.kind != "open branch" && !branch.transformer) return;
    if (error.kind == "shift") branch.shift_rad += to_radians(pick({-20, -4, 4, 8}));
    if (error.kind == "tap") branch.tap *= pick({0.8, 1.25});
    branch.in_service = error.kind != "open branch";
    const grid::PowerFlowResult flow = grid::PowerFlow().solve(changed);
    if (!flow.converged || flow.island_converged.size() > 1 || std::ranges::count(flow.voltages_pu, 0.0) > 0)
      return;
    real_ = std::move(changed);
    errors.push_back(std::move(error));
  }

  void misplace(const std::vector<Complex>& voltages_pu) {
    const auto index = static_cast<ChannelIndex>(dice_() % read_pu.size());
    const grid::Channel& channel = model->channels[index];
    const grid::Topology topology(real_);
    const auto ends = topology.ends_at(channel.bus);
    const grid::BranchEnd& end = ends[dice_() % ends.size()];
    const Complex value_pu = channel.branch < 0
                                 ? voltages_pu[end.far_bus]
                                 : current_into(real_.branches[end.branch], end.end, voltages_pu);
    const bool is_a_reversal = std::abs(value_pu + sound_pu[index]) < 0.2 * std::abs(value_pu);
    if (std::abs(value_pu - sound_pu[index]) < (channel.branch < 0 ? 0.02 : 0.2) || is_a_reversal ||
        !misplaced_.emplace(index, end.branch).second)
      return;
    read_pu[index] = value_pu;
    errors.push_back({channel.branch < 0 ? "another bus's voltage" : "another branch's current", {index}});
  }

  void spoil_model() {
    grid::Branch& branch = real_.branches[dice_() % real_.branches.size()];
    const std::string name = name_of(branch);
    grid::Bus& bus = real_.buses[branch.to];
    const double kind = share();
    if (kind < 0.7) {
      branch.impedance_pu *= pick({0.2, 0.5, 0.7, 0.85, 1.2, 1.5, 2});
      errors.push_back({"impedance", {}, name});
    } else if (kind < 0.85 && !branch.transformer) {
      branch.to_shunt_pu -= Complex{0, pick({0.1, 0.3})};
      errors.push_back({"line reactor", {}, name});
    } else if (kind >= 0.85 && bus.zero_injection && !bus.is_star()) {
      bus.load_pu = {pick({0.2, 0.5}), 0.05};
      errors.push_back({"unlisted load", {}, fmt::format("bus {}", bus.number)});
    }
  }

  void spoil_instruments() {
    const auto index = static_cast<ChannelIndex>(dice_() % read_pu.size());
    const grid::Channel& channel = model->channels[index];
    const grid::Station& station = model->stations[channel.station];
    const std::vector<std::pair<std::string, Complex>> factors{
        {"reversed", -1},
        {"rotated", std::polar(1.0, to_radians(120))},
        {"ratio", pick({0.2, 5})},
        {"small ratio", pick({0.8, 1.25})},
        {"one phase reversed", 1.0 / 3},
        {"whole station turned", std::polar(1.0, to_radians(30))},
        {"exchanged", 1}};
    const auto& [kind, factor] = factors[dice_() % factors.size()];
    std::vector channels{index};
    if (kind == "whole station turned") {
      channels.resize(station.channel_count);
      std::iota(channels.begin(), channels.end(), station.first_channel);
    } else if (kind == "exchanged") {
      if (index == 0 || channel.branch < 0) return;
      const grid::Channel& other = model->channels[index - 1];
      if (other.branch < 0 || other.bus != channel.bus || std::abs(read_pu[index - 1] - read_pu[index]) < 0.2)
        return;
      channels.push_back(index - 1);
    }
    const auto is_spoiled = [&](ChannelIndex one) { return read_pu[one] != sound_pu[one]; };
    if (std::abs(sound_pu[index]) < 0.1 || std::ranges::any_of(channels, is_spoiled)) return;
    for (const ChannelIndex one : channels) read_pu[one] *= factor;
    if (kind == "exchanged") std::swap(read_pu[index], read_pu[index - 1]);
    errors.push_back({kind, channels});
  }

  std::mt19937 dice_;
  grid::Network real_;
  std::map<ChannelIndex, grid::BranchIndex> misplaced_;  // With the branch at which it was read.
};

struct PlantedTally {
  int planted = 0, mended = 0, named = 0;
  int misdirected = 0;  // It isn't named, and a misfit is put down to something else.
};

// By kind of error, and the count of remedies that are wrong.
std::pair<std::map<std::string, PlantedTally>, int> judge_planted(int first_seed, int seeds, int count,
                                                                  PlantedSort sort = PlantedSort::usual) {
  std::map<std::string, PlantedTally> tallies;
  int wrong = 0;
  for (int seed = first_seed; seed < first_seed + seeds; ++seed) {
    const PlantedFleet fleet(seed, count, sort);
    const Readings readings = fleet.readings();
    std::vector<WiringFault> faults = check_wiring(fleet.model, {&readings, 1}, 0.02).faults;
    // These only compare a current with the case's.
    std::erase_if(faults, [](const WiringFault& fault) {
      return fault.cause == WiringCause::undecided && fault.factor != 1.0;
    });
    std::string text;
    for (const WiringFault& fault : faults) text += "  " + describe(fault, *fleet.model) + '\n';
    const auto is_wrong = [&](const WiringFault& fault) {
      return fault.has_remedy() && !fleet.is_mended_by(fault);
    };
    bool is_bad = std::ranges::any_of(faults, is_wrong);
    wrong += static_cast<int>(std::ranges::count_if(faults, is_wrong));
    for (const PlantedError& error : fleet.errors) {
      const auto has_it = [&](const WiringFault& fault) {
        return std::ranges::find_first_of(fault.channels, error.channels) != fault.channels.end();
      };
      const auto fault = std::ranges::find_if(faults, has_it);
      const bool is_named =
          error.channels.empty() ? text.find(error.place) != std::string::npos : fault != faults.end();
      const bool is_misdirected = !is_named && count == 1 && !faults.empty();
      PlantedTally& tally = tallies[error.kind];
      ++tally.planted;
      tally.named += is_named ? 1 : 0;
      tally.mended += fault != faults.end() && fault->has_remedy() && !is_wrong(*fault) ? 1 : 0;
      tally.misdirected += is_misdirected ? 1 : 0;
      is_bad |= is_misdirected;
    }
    if (!is_bad) continue;
    for (const PlantedError& error : fleet.errors)
      fmt::print("seed {}: {} of {}\n", seed, error.kind,
                 error.channels.empty() ? error.place : fleet.model->channels[error.channels[0]].name);
    fmt::print("{}", text);
  }
  for (const auto& [kind, tally] : tallies)
    fmt::print("{}: {} planted, {} named, {} mended, {} misdirected\n", kind, tally.planted, tally.named,
               tally.mended, tally.misdirected);
  fmt::print("{} wrong remedies\n", wrong);
  return {tallies, wrong};
}

TEST(PlantedErrors, OneIsNamedAndNoSoundChannelIsCorrected) {
  const auto [tallies, wrong] = judge_planted(0, 300, 1);
  EXPECT_EQ(wrong, 0);
  for (const auto& [kind, tally] : tallies) EXPECT_EQ(tally.misdirected, 0) << kind;
  for (const char* kind : {"reversed", "rotated", "ratio", "whole station turned", "exchanged"})
    EXPECT_GT(tallies.at(kind).mended, 2 * tallies.at(kind).planted / 3) << kind;
}

TEST(PlantedErrors, NoFactorIsProposedForAMistakeThatOnlyLooksLikeOne) {
  const auto [tallies, wrong] = judge_planted(0, 600, 1, PlantedSort::lookalike);
  EXPECT_EQ(wrong, 0);
  for (const auto& [kind, tally] : tallies) EXPECT_EQ(tally.misdirected, 0) << kind;
}

// Each is too rare for a short sweep to meet.
TEST(PlantedErrors, TheTrueCauseIsNamedWhereAnotherHappensToFit) {
  const std::map<int, std::string_view> seeds{
      {10519, "an open coupler, of which next to nothing shows in its own rows"},
      {10668, "an open branch that leaves a sound CT nothing to read"},
      {12129, "a current of a branch that is only vaguely known, against an impedance"},
      {12571, "a shift, against a factor of 0 for the whole station"},
      {21008, "a current that is nearly the opposite of its own, at a bus of several branches"},
      {21710, "a current of a branch that is only vaguely known, against a delta"},
      {32783, "a shift, against a delta"},
      {35449, "a current of a branch that is only vaguely known, against a ratio"},
      {50842, "a current of an idle branch, against a ratio of two others"},
      {52353, "an open branch, against a reversal with a ratio"},
      {106772, "an open line with much charging, against rotated phases"},
      {306931, "an open line beside a cause that fits only the worst row"}};
  for (const auto& [seed, what] : seeds) {
    const auto [tallies, wrong] = judge_planted(seed, 1, 1, PlantedSort::lookalike);
    EXPECT_EQ(wrong, 0) << what;
    EXPECT_EQ(tallies.begin()->second.named, 1) << what;
  }
  EXPECT_EQ(judge_planted(203696, 1, 1).first.at("ratio").named, 1) << "a voltage too low to test";
  EXPECT_EQ(judge_planted(400459, 1, 1).first.at("exchanged").named, 1) << "an exchange that barely shows";
}

TEST(PlantedErrors, NoRemedyIsProposedWhereTwoOtherMistakesFitToo) {
  const std::map<int, std::string_view> seeds{
      {20011, "two false currents at one bus, against two sound ones at the next"},
      {20187, "two turned stations, against the sound one between them"},
      {30419, "the same, with more of the model in doubt"},
      {40035, "an impedance and a slight ratio, against one ratio on two currents"},
      {41515, "two impedances, against one ratio on three currents"},
      {40989, "an impedance and an unlisted load, against a ratio"},
      {42120, "an impedance and a slight ratio, against one ratio on four currents"},
      {45439, "a voltage's ratio, against a turn with a ratio of an idle current"},
      {48540, "two impedances, against a ratio"},
      {48695, "a rotation and a second mistake, against a rotation with a ratio"},
      {48915, "the same, and two impedances against a ratio"},
      {60177, "an impedance and the far CT's slight ratio, against a slight ratio"},
      {68475, "the same, with that CT further off"},
      {42359, "a ratio and an impedance, against that ratio on two currents"}};
  for (const auto& [seed, what] : seeds) EXPECT_EQ(judge_planted(seed, 1, 4).second, 0) << what;
}

// Two errors side by side can leave just the readings of one other.
TEST(PlantedErrors, SeveralAtOnceSeldomBringAWrongRemedy) {
  const char *first = std::getenv("MERIDIAN_FIRST_SEED"), *seeds = std::getenv("MERIDIAN_SEEDS");
  const auto [tallies, wrong] =
      judge_planted(first != nullptr ? std::stoi(first) : 0, seeds != nullptr ? std::stoi(seeds) : 300, 4);
  int mended = 0;
  for (const auto& [kind, tally] : tallies) mended += tally.mended;
  EXPECT_LE(wrong, mended / 100);
  EXPECT_GT(tallies.at("reversed").mended, 3 * tallies.at("reversed").planted / 4);
}

}  // namespace
}  // namespace meridian::estimation
