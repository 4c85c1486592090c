#include "calibration/calibration.hpp"

#include <gtest/gtest.h>

#include <random>

#include "calibration/normal_matrix.hpp"
#include "grid/generator.hpp"
#include "grid/placement.hpp"
#include "grid/power_flow.hpp"

namespace meridian::calibration {
namespace {

using Day = std::vector<std::vector<Complex>>;

// The engine's numbers are the same in every library, and the distributions' aren't.
struct Dice {
  std::mt19937_64 engine;

  double between(double least, double most) {
    return least + (most - least) * static_cast<double>(engine() >> 11) * 0x1p-53;
  }
  Complex turn() { return std::polar(1.0, between(0, 2 * std::numbers::pi)); }
  Complex within(double radius) {
    const double size = radius * std::sqrt(between(0, 1));
    return size * turn();
  }
  std::int32_t take_from(std::vector<std::int32_t>& items) {
    std::swap(items[engine() % items.size()], items.back());
    const std::int32_t item = items.back();
    items.pop_back();
    return item;
  }
  double sign() { return between(0, 1) < 0.5 ? -1 : 1; }
};

// A model, and the grid and instruments that it stands for. Those are as far off as sound ones may be.
struct Fleet {
  Dice dice;
  grid::ModelPtr model;
  grid::Network truth;
  std::vector<Complex> gains;

  Fleet(grid::Model draft, std::uint64_t seed) : dice{std::mt19937_64(seed)}, truth(draft.network) {
    for (grid::Station& station : draft.stations) station.concentrators = {"one", "two"};
    for (grid::Channel& channel : draft.channels) {
      channel.sigma_rel = grid::Channel{}.sigma_rel;
      gains.push_back(1.0 + dice.within(0.01));
    }
    for (grid::Branch& branch : truth.branches) branch.impedance_pu *= dice.between(0.98, 1.02);
    model = grid::seal(std::move(draft));
  }

  std::vector<Complex> read(const grid::Network& now, std::span<const Complex> voltages_pu) {
    std::vector<Complex> values_pu(gains.size());
    const Complex turn = dice.turn();
    for (std::size_t at = 0; at < gains.size(); ++at) {
      const grid::Channel& channel = model->channels[at];
      const Complex value = channel.kind == grid::ChannelKind::voltage
                                ? voltages_pu[channel.bus]
                                : current_into(now.branches[channel.branch], channel.end, voltages_pu);
      values_pu[at] = value * turn * gains[at] * (1.0 + dice.within(3e-4));
    }
    return values_pu;
  }

  // `variety` is how far the loads move, and `change` may alter the grid of each half hour.
  Day day(double variety = 1, const std::function<void(int, grid::Network&)>& change = {}) {
    Day day;
    grid::PowerFlow flow;
    for (int at = 0; at < 48; ++at) {
      grid::Network now = truth;
      const double level = 0.82 + variety * 0.15 * std::sin(at * std::numbers::pi / 24);
      for (grid::Bus& bus : now.buses) bus.load_pu *= level * (1 + variety * dice.between(-0.1, 0.1));
      for (grid::Generator& unit : now.generators)
        unit.power_pu *= level * (1 + variety * dice.between(-0.2, 0.2));
      if (change) change(at, now);
      const grid::PowerFlowResult solved = flow.solve(now);
      if (solved.converged) day.push_back(read(now, solved.voltages_pu));
    }
    EXPECT_GE(day.size(), 40);
    return day;
  }

  [[nodiscard]] Calibration calibrate(const Day& day) const {
    Calibrator calibrator(model);
    for (const auto& values_pu : day) calibrator.add(values_pu);
    return calibrator.finish();
  }

  [[nodiscard]] double share_within_three_sigmas(const Calibration& result) const {
    double fitted = 0, within = 0;
    for (std::size_t at = 0; at < gains.size(); ++at) {
      if (!result.channels[at].is_fitted) continue;
      ++fitted;
      within +=
          std::abs(gains[at] * result.channels[at].factor - 1.0) < 3 * result.channels[at].sigma ? 1 : 0;
    }
    return within / fitted;
  }
};

Fleet dense_fleet(std::uint64_t seed) {
  return {grid::place_stations(grid::generate_network(200, seed), {.stations = 100, .signed_share = 0.3}),
          seed};
}

// Two buses and a line, with a voltage at each end and a current at the first `currents` of them.
Fleet lone_line(int currents) {
  grid::Model draft;
  draft.network.buses.resize(2);
  draft.network.branches.resize(1);
  draft.network.branches[0].to = 1;
  draft.network.branches[0].impedance_pu = {0.002, 0.02};
  draft.stations.resize(2);
  for (int end = 0; end < 2; ++end) {
    draft.network.buses[end].number = draft.stations[end].id = end + 1;
    grid::Channel channel;
    channel.station = channel.bus = end;
    channel.name = "V";
    draft.channels.push_back(channel);
    channel.name = "I";
    channel.kind = grid::ChannelKind::current;
    channel.branch = 0;
    channel.end = static_cast<grid::End>(end);
    if (end < currents) draft.channels.push_back(channel);
  }
  return {std::move(draft), 1};
}

Day line_day(Fleet& fleet, int readings) {
  Day day(readings);
  for (int at = 0; at < readings; ++at) {
    const double angle_rad = -0.05 - 0.03 * std::sin(at * 2 * std::numbers::pi / readings);
    day[at] = fleet.read(fleet.truth, std::vector<Complex>{1, std::polar(0.99, angle_rad)});
  }
  return day;
}

TEST(Calibration, FindsPlantedErrorsAndStatesTrueSigmas) {
  int planted = 0, found = 0, false_findings = 0, channels = 0;
  for (std::uint64_t seed = 1; seed <= 3; ++seed) {
    Fleet fleet = dense_fleet(seed);
    const Calibration before = fleet.calibrate(fleet.day());
    // Only where the sound grid's sigmas say that it can be told.
    std::vector<ChannelIndex> voltages, currents;
    std::vector<BranchIndex> lines;
    for (ChannelIndex at = 0; at < std::ssize(fleet.gains); ++at) {
      const bool is_voltage = fleet.model->channels[at].kind == grid::ChannelKind::voltage;
      if (before.channels[at].sigma < (is_voltage ? 0.003 : 0.006))
        (is_voltage ? voltages : currents).push_back(at);
    }
    for (const LineResult& line : before.lines)
      if (line.reactance_sigma < 0.015) lines.push_back(line.branch);
    ASSERT_GE(std::min({voltages.size(), currents.size(), lines.size()}), 10);
    std::set<ChannelIndex> bad_channels;
    std::set<BranchIndex> bad_lines;
    for (int count = 0; count < 3; ++count) {
      const ChannelIndex voltage = fleet.dice.take_from(voltages);
      const ChannelIndex current = fleet.dice.take_from(currents);
      const BranchIndex line = fleet.dice.take_from(lines);
      fleet.gains[voltage] = 1 + 0.02 * fleet.dice.sign();
      fleet.gains[current] = 1 + 0.05 * fleet.dice.sign();
      fleet.truth.branches[line].impedance_pu *= 1 + 0.15 * fleet.dice.sign();
      bad_channels.insert({voltage, current});
      bad_lines.insert(line);
    }

    const Calibration result = fleet.calibrate(fleet.day());
    for (const Finding& finding : result.findings) {
      const bool is_true =
          std::ranges::find_first_of(finding.channels, bad_channels) != finding.channels.end() ||
          std::ranges::find_first_of(finding.lines, bad_lines) != finding.lines.end();
      ++(is_true ? found : false_findings);
    }
    planted += 9;
    channels += static_cast<int>(fleet.gains.size());
    EXPECT_GE(fleet.share_within_three_sigmas(result), 0.99) << seed;
    EXPECT_TRUE(std::ranges::is_sorted(result.findings, std::greater(), &Finding::severity));
    for (const LineResult& line : result.lines) {
      const double error =
          line.impedance_pu.imag() / fleet.truth.branches[line.branch].impedance_pu.imag() - 1;
      EXPECT_LT(std::abs(error), 5 * line.reactance_sigma) << seed << ": " << line.branch;
    }
  }
  EXPECT_GE(10 * found, 9 * planted);
  EXPECT_LE(500 * false_findings, channels);
}

TEST(Calibration, TapsSwitchingGapsAndGlitchesMakeNoFinding) {
  Fleet fleet = dense_fleet(4);
  Day day = fleet.day(1, [&](int at, grid::Network& now) {
    for (std::size_t index = 0; index < now.branches.size(); ++index) {
      grid::Branch& branch = now.branches[index];
      if (branch.transformer) branch.tap *= 1.01 + 0.005 * (at % 3);
      if (!branch.transformer && index % 60 == static_cast<std::size_t>(at / 16)) branch.in_service = false;
    }
    for (grid::Bus& bus : now.buses) bus.shunt_pu *= at % 2;
  });
  for (std::vector<Complex>& values_pu : day) {
    for (Complex& value : values_pu) {
      const double luck = fleet.dice.between(0, 1);
      value *= luck < 0.05 ? no_value : luck < 0.06 ? 1.1 : 1;
    }
  }
  const Calibration result = fleet.calibrate(day);
  EXPECT_EQ(result.findings.size(), 0);
  EXPECT_GT(result.lines.size(), 100);
  EXPECT_GE(fleet.share_within_three_sigmas(result), 0.99);
}

TEST(Calibration, ASteadyLoadGivesWideSigmasAndSaysSo) {
  Fleet fleet = dense_fleet(5);
  const Calibration varied = fleet.calibrate(fleet.day());
  const Calibration steady = fleet.calibrate(fleet.day(0));
  const auto sharp_lines = [](const Calibration& result) {
    return std::ranges::count_if(result.lines, [](const auto& line) { return line.reactance_sigma < 0.01; });
  };
  EXPECT_GT(steady.unvaried, steady.relations / 2);
  EXPECT_LT(varied.unvaried, steady.unvaried / 2);
  EXPECT_LT(2 * sharp_lines(steady), sharp_lines(varied));
  EXPECT_EQ(steady.findings.size(), 0);
  EXPECT_GE(fleet.share_within_three_sigmas(steady), 0.99);
}

TEST(Calibration, NoUnsignedReadingMovesASignedChannel) {
  Fleet fleet = dense_fleet(6);
  const grid::Model& model = *fleet.model;
  const auto is_signed = [&](std::size_t at) {
    return model.stations[model.channels[at].station].is_signed();
  };
  const Day honest = fleet.day();
  Day forged;
  for (const std::vector<Complex>& values_pu : honest) {
    std::vector<Complex> changed = values_pu, invented(values_pu.size(), no_value);
    for (std::size_t at = 0; at < changed.size(); ++at)
      if (!is_signed(at)) invented[at] = changed[at] *= std::polar(1.03, 0.02);
    forged.insert(forged.end(), {changed, invented});
  }
  const Calibration one = fleet.calibrate(honest), other = fleet.calibrate(forged);
  int corrected = 0;
  for (std::size_t at = 0; at < model.channels.size(); ++at) {
    if (!is_signed(at)) continue;
    EXPECT_EQ(one.table[at].correction, other.table[at].correction);
    EXPECT_EQ(one.table[at].sigma_rel, other.table[at].sigma_rel);
    corrected += one.table[at].correction != 1.0 ? 1 : 0;
  }
  EXPECT_GT(corrected, 10);
}

TEST(Calibration, ALineAndItsOnlyCurrentAreBothNamedAndNeitherCorrected) {
  for (const bool is_the_line : {true, false}) {
    Fleet fleet = lone_line(1);
    (is_the_line ? fleet.truth.branches[0].impedance_pu : fleet.gains[1]) *= 1.15;
    const Calibration result = fleet.calibrate(line_day(fleet, 48));
    ASSERT_EQ(result.findings.size(), 1);
    EXPECT_EQ(result.findings[0].kind, Finding::Kind::ambiguous);
    EXPECT_EQ(result.findings[0].channels, std::set{1});
    EXPECT_EQ(result.findings[0].lines, std::set{0});
    EXPECT_EQ(result.table[1].correction, 1.0);
    EXPECT_LT(std::abs(fleet.gains[1] - 1.0), 3 * result.table[1].sigma_rel);
  }
}

TEST(Calibration, TwoCurrentsThatAgreeLeaveTheLineToBlameInASpanOfAnyLength) {
  for (const int readings : {48, 5000}) {
    Fleet fleet = lone_line(2);
    fleet.truth.branches[0].impedance_pu *= 1.2;
    const Calibration result = fleet.calibrate(line_day(fleet, readings));
    ASSERT_EQ(result.findings.size(), 1);
    EXPECT_EQ(result.findings[0].kind, Finding::Kind::line);
    EXPECT_NEAR(result.lines[0].impedance_pu.imag(), fleet.truth.branches[0].impedance_pu.imag(), 4e-4);
  }
}

TEST(Calibration, AReversedCurrentIsLeftToCommissioning) {
  Fleet fleet = lone_line(2);
  fleet.gains[3] *= -1;
  const Calibration result = fleet.calibrate(line_day(fleet, 48));
  ASSERT_EQ(result.findings.size(), 1);
  EXPECT_EQ(result.findings[0].kind, Finding::Kind::gross);
  EXPECT_EQ(result.findings[0].channels, std::set{3});
  EXPECT_EQ(result.table[3].correction, 1.0);
}

TEST(Calibration, TooFewReadingsChangeNothing) {
  Fleet fleet = lone_line(2);
  const Calibration result = fleet.calibrate(line_day(fleet, 5));
  EXPECT_EQ(result.relations, 0);
  for (const grid::Channel& channel : result.table) EXPECT_EQ(channel.correction, 1.0);
}

TEST(NormalMatrix, SolvesAndInvertsAsItsEntriesSay) {
  constexpr int size = 40;
  Dice dice{std::mt19937_64(1)};
  std::vector<std::vector<double>> dense(size, std::vector<double>(size));
  solver::Graph graph(size);
  for (int row = 0; row < size; ++row) {
    dense[row][row] = size;
    for (int column = 0; column < row; ++column) {
      if (dice.between(0, 1) > 0.1) continue;
      dense[row][column] = dense[column][row] = dice.between(1, 5);
      graph.join_all(std::vector{row, column});
    }
  }
  NormalMatrix matrix(graph);
  for (int row = 0; row < size; ++row) {
    for (int column = 0; column <= row; ++column)
      if (dense[row][column] != 0) matrix.add(row, column, dense[row][column]);
  }
  matrix.factor();
  matrix.invert();
  for (int column = 0; column < size; ++column) {
    std::vector<double> unit(size);
    unit[column] = 1;
    const std::vector<double> inverse = matrix.solve(unit);
    for (int row = 0; row < size; ++row) {
      EXPECT_NEAR(std::inner_product(inverse.begin(), inverse.end(), dense[row].begin(), 0.0), unit[row],
                  1e-12);
      if (dense[row][column] == 0) continue;
      EXPECT_NEAR(matrix.inverse(row, column), inverse[row], 1e-12);
    }
  }
}

}  // namespace
}  // namespace meridian::calibration
