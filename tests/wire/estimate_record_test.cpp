#include "wire/estimate_record.hpp"

#include <gtest/gtest.h>

#include "grid/generator.hpp"
#include "grid/model_codec.hpp"
#include "wire/made_up_state.hpp"
#include "wire/older_records.hpp"

namespace meridian::wire {
namespace {

using estimation::BusState;
using estimation::BusStatus;

const grid::ModelPtr& sample_model() {
  static const grid::ModelPtr model = grid::seal({grid::generate_network(2500, 3)});
  return model;
}

Bytes encode_as(std::uint8_t format, const estimation::State& state, int threads = 1,
                const grid::ModelPtr& model = sample_model()) {
  Team team(threads);
  const Bytes bytes = EstimateEncoder(model).encode({.slot = 77, .version = 2, .estimator = "e"}, state, team,
                                                    [] { return Frequencies{{{3, {}, 60, 0}}}; });
  return format == compact_format ? testing::in_format_two(bytes) : bytes;
}

void expect_covers(const BusState& kept, const BusState& exact) {
  ASSERT_EQ(std::pair(kept.status, kept.dead), std::pair(exact.status, exact.dead));
  ASSERT_EQ(std::isnan(kept.voltage_pu.real()), exact.status == BusStatus::unobservable);
  ASSERT_EQ(std::isnan(kept.bound_pu), std::isnan(exact.bound_pu));
  ASSERT_EQ(std::isnan(kept.loose_bound_pu), std::isnan(exact.loose_bound_pu));
  const double moved_pu = std::abs(kept.voltage_pu - exact.voltage_pu);
  ASSERT_FALSE(kept.sigma_pu < std::hypot(exact.sigma_pu, moved_pu));
  ASSERT_FALSE(kept.bound_pu < exact.bound_pu + moved_pu);
  ASSERT_FALSE(kept.loose_bound_pu < exact.loose_bound_pu + moved_pu);
}

TEST(CompactRecord, KeepsASectionsVoltageWellEnoughForTheShortestBranch) {
  const estimation::State state = testing::made_up_state(*sample_model(), 1);
  EstimateRecord label;
  for (const BusState& bus : state.buses) label.switched.sections.push_back(BusSection::of(2, 1, bus));
  Team alone(1);
  const Bytes bytes =
      EstimateEncoder(sample_model()).encode(label, state, alone, [] { return Frequencies{}; });
  const std::vector<BusSection> kept = decode_without_buses(bytes).switched.sections;
  const std::vector<BusSection> older =
      decode_without_buses(testing::labelled_as(estimation::Revision::v0_5, bytes)).switched.sections;
  ASSERT_EQ(kept.size(), state.buses.size());
  for (std::size_t at = 0; at < kept.size(); ++at) {
    const BusState& exact = state.buses[at];
    if (!(std::abs(exact.voltage_pu) < 2)) continue;
    EXPECT_LT(std::abs(kept[at].state().voltage_pu - exact.voltage_pu), 3e-9);
    EXPECT_GE(kept[at].sigma_pu, exact.sigma_pu);
    EXPECT_LE(kept[at].sigma_pu, 1.02 * exact.sigma_pu);
    EXPECT_EQ(older[at].whole_angle_deg(), kept[at].angle_deg);
  }
}

TEST(CompactRecord, KeepsStatusesAndFindingsAndNeverTightensAClaim) {
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    const estimation::State state = testing::made_up_state(*sample_model(), seed);
    const Bytes bytes = encode_as(extended_format, state);
    const EstimateRecord record = decode_estimate(bytes, *sample_model());
    const std::vector<double> errors_pu = rounding_errors_pu(record, *sample_model());
    for (std::size_t row = 0; row < state.buses.size(); ++row) {
      const BusState kept = record.buses.at(row);
      const BusState& exact = state.buses[row];
      ASSERT_NO_FATAL_FAILURE(expect_covers(kept, exact));
      ASSERT_FALSE(std::abs(kept.voltage_pu - exact.voltage_pu) >
                   errors_pu[row] * std::max(1.0, std::abs(exact.voltage_pu)));
      ASSERT_FALSE(kept.bound_pu > 1.13 * (exact.bound_pu + 1e-4));
      ASSERT_FALSE(kept.sigma_pu > 1.13 * std::hypot(exact.sigma_pu, 1e-4));
    }
    EXPECT_TRUE(
        std::ranges::is_permutation(record.findings, state.findings, std::equal_to<estimation::Finding>{}));
    EXPECT_EQ(record.counts, pack_state(state).counts);
    EXPECT_EQ(encode(decode_without_buses(bytes).findings), encode(record.findings));
    EXPECT_EQ(std::tuple(record.slot, record.version, record.frequencies.at(0).area), std::tuple(77, 2, 3));
  }
}

TEST(CompactRecord, CoversValuesThatNoGridCouldHave) {
  estimation::State state = testing::made_up_state(*sample_model(), 1);
  const std::array<Complex, 8> absurd{
      {{0, 0}, {1e-9, 0}, {-1, 0}, {-1, -1e-12}, {0, 29}, {1e9, -1e9}, {1, 1}, {0, -1}}};
  for (std::size_t row = 0; row < state.buses.size(); row += 3)
    state.buses[row] = {BusStatus::contested, false, absurd[row % absurd.size()], row % 2 == 0 ? 0 : 1e6,
                        row % 5 == 0 ? 0 : 1e20};
  const EstimateRecord record = decode_estimate(encode_as(extended_format, state), *sample_model());
  for (std::size_t row = 0; row < state.buses.size(); ++row)
    ASSERT_NO_FATAL_FAILURE(expect_covers(record.buses.at(row), state.buses[row]));
}

void expect_true_flows(const grid::ModelPtr& model, const estimation::State& state) {
  const BusColumns kept = decode_estimate(encode_as(extended_format, state, 1, model), *model).buses;
  for (const grid::Branch& branch : model->network.branches) {
    const auto flow_mva = [admittance = grid::admittance_of(branch)](const BusState& from,
                                                                     const BusState& to) {
      return 100.0 * from.voltage_pu *
             std::conj(admittance.ff * from.voltage_pu + admittance.ft * to.voltage_pu);
    };
    ASSERT_FALSE(std::abs(flow_mva(kept.at(branch.from), kept.at(branch.to)) -
                          flow_mva(state.buses[branch.from], state.buses[branch.to])) > 1);
  }
}

TEST(CompactRecord, MovesNoFlowByOneMva) {
  expect_true_flows(sample_model(), testing::made_up_state(*sample_model(), 5));
}

TEST(CompactRecord, MovesNoFlowOnABusTieByOneMva) {
  grid::Network ties;
  estimation::State state;
  for (grid::BusIndex bus = 0; bus < 720; ++bus) {
    ties.buses.push_back({.number = bus + 1});
    const Complex voltage_pu = std::polar(1.03, 0.0177 * (bus - bus % 2) + 1e-8 * bus * (bus % 2));
    state.buses.push_back({BusStatus::unchecked, false, voltage_pu, 0.001});
    if (bus % 2 == 1) ties.branches.push_back({.from = bus - 1, .to = bus, .impedance_pu = {0, 1e-5}});
  }
  expect_true_flows(grid::seal({ties}), state);
}

TEST(CompactRecord, IsTheSameOnAnyNumberOfThreadsAndFormatOneIsStillRead) {
  const estimation::State state = testing::made_up_state(*sample_model(), 2);
  EXPECT_EQ(encode_as(extended_format, state), encode_as(extended_format, state, 3));
  EstimateRecord record = pack_state(state);
  record.frequencies = {{3, {}, 60, 0}};
  const Bytes plain = encode(record);
  EXPECT_EQ(decode_estimate(plain, *sample_model()).frequencies.size(), 1);
  EXPECT_EQ(decode_without_buses(plain).findings.size(), state.findings.size());
}

TEST(CompactRecord, BentBytesAreReadOrRefused) {
  estimation::State state = testing::made_up_state(*sample_model(), 2);
  testing::move_taps(*sample_model(), state);
  const Bytes sound = encode_as(extended_format, state);
  std::mt19937 random(1);
  int refused = 0;
  for (int trial = 0; trial < 1500; ++trial) {
    Bytes bent = sound;
    bent[random() % (trial % 2 == 0 ? 400 : bent.size())] = random();
    try {
      decode_estimate(bent, *sample_model()).buses.check();
    } catch (const Malformed&) {
      ++refused;
    }
  }
  EXPECT_GT(refused, 100);
}

// Stored estimates rest on the layout and the code, so neither may ever change.
TEST(CompactRecord, IsWhatItHasAlwaysBeen) {
  grid::Model model;
  estimation::State state;
  for (int bus = 0; bus < 1500; ++bus) {
    model.network.buses.push_back({.number = bus + 1, .area = bus < 1200 ? 2 : bus % 7, .substation = bus});
    state.buses.push_back({static_cast<BusStatus>(bus % 5),
                           false,
                           {1 + bus % 13 / 256.0, bus / 1024.0},
                           (1 + bus % 9) / 4096.0,
                           bus % 5 == 0 ? 0.0625 : no_value,
                           bus % 5 == 1 ? bus / 4096.0 : no_value});
    for (const int other : {bus / 2, bus - 1}) {
      if (bus > 1)
        model.network.branches.push_back(
            {other, bus, other == bus - 1 ? "2" : "1", {0.001, (1 + (bus + other) % 97) / 2048.0}});
    }
  }
  state.findings = {{estimation::Subject::branch, 900}, {estimation::Subject::branch, 4}};
  model.cells = grid::CellMap(model.network);
  EXPECT_EQ(to_hex(sha256(encode_as(compact_format, state, 1, std::make_shared<grid::Model>(model)))),
            "00209756f30af2f7df2ff6e571c4c75a9d95fb0502b6df4785b771d1675026a8");
}

Complex flow_mva(const grid::BranchAdmittance& y, const BusState& from, const BusState& to) {
  return 100.0 * from.voltage_pu * std::conj(y.ff * from.voltage_pu + y.ft * to.voltage_pu);
}

TEST(ExtendedRecord, GivesEachTapChangersFlowInFourBytesAndWarnsOlderReaders) {
  const grid::Model& model = *sample_model();
  estimation::State state = testing::made_up_state(model, 5);
  for (std::size_t bus = 0; bus < state.buses.size(); ++bus)
    state.buses[bus] = {BusStatus::checked, false, model.network.buses[bus].voltage_pu, 0.001};
  const std::size_t size_before = encode_as(compact_format, state).size();
  testing::move_taps(model, state);
  const Bytes bytes = encode_as(extended_format, state, 3);
  EXPECT_LE(bytes.size(), size_before + 4 * model.tap_changers.size());

  const EstimateRecord record = decode_estimate(bytes, model);
  EXPECT_EQ(record.findings.size(), state.findings.size());
  const auto for_older_readers = decode_findings(CompactRecord(bytes).split().front(), true);
  ASSERT_GT(model.tap_changers.size(), TapLayout::taps_max);
  for (std::size_t at = 0; at < model.tap_changers.size(); ++at) {
    const grid::BranchIndex index = model.tap_changers[at].branch;
    const grid::Branch& branch = model.network.branches[index];
    const auto& [from, to] = std::tie(state.buses[branch.from], state.buses[branch.to]);
    const auto decoded_mva = [&](const grid::BranchAdmittance& y) {
      return flow_mva(y, record.buses.at(branch.from), record.buses.at(branch.to));
    };
    const bool is_warned_of =
        std::ranges::count(for_older_readers, estimation::Finding{estimation::Subject::branch, index,
                                                                  estimation::Verdict::flagged,
                                                                  estimation::Reason::tap_moved}) > 0;
    if (std::isnan(state.inner_voltages_pu[at].real())) {
      ASSERT_TRUE(std::isnan(record.taps.settings.at(at).ratio) && is_warned_of);
      continue;
    }
    const Complex exact_mva = flow_mva(
        grid::admittance_of(grid::with_inner_voltage(branch, from.voltage_pu, state.inner_voltages_pu[at])),
        from, to);
    ASSERT_LT(std::abs(decoded_mva(admittance_at(branch, record.taps.settings.at(at))) - exact_mva), 1);
    const double older_error_mva = std::abs(flow_mva(grid::admittance_of(branch), from, to) - exact_mva);
    ASSERT_EQ(is_warned_of, older_error_mva > std::max(1.0, 0.02 * std::abs(exact_mva)));
  }
}

TEST(ExtendedRecord, ListsStepUpsAfterTheTapsThatEarlierRevisionsHad) {
  grid::Network network = sample_model()->network;
  for (grid::Branch& branch : network.branches) {
    if (branch.tap_range && branch.tap_range->is_fixed() && !network.buses[branch.to].is_star())
      branch.tap_range.reset();
  }
  const grid::ModelPtr model = grid::seal({network});
  auto earlier = std::make_shared<grid::Model>(*model);
  ASSERT_GT(std::erase_if(earlier->tap_changers, std::mem_fn(&grid::TapChanger::is_step_up)), 0);
  const auto record_of = [](const grid::ModelPtr& solved) {
    estimation::State state = testing::made_up_state(*solved, 5);
    testing::move_taps(*solved, state);
    return encode_as(extended_format, state, 1, solved);
  };
  EXPECT_EQ(decode_estimate(record_of(model), *model).taps.settings.size(), model->tap_changers.size());
  const Bytes old = testing::labelled_as(estimation::Revision::v0_5, record_of(earlier));
  const Taps taps = decode_estimate(old, *model).taps;
  EXPECT_EQ(encode(*taps.transformers), encode(*CellTaps(*earlier, 1).transformers));
  EXPECT_EQ(taps.settings.size(), earlier->tap_changers.size());
  EXPECT_THROW(decode_estimate(record_of(model), *earlier), Malformed);
}

TEST(ExtendedRecord, NamesItsRevisionAndItsModelAsEachReleaseKnowsIt) {
  grid::Network network = grid::generate_network(100, 3);
  network.buses[5].shunt_range_pu = {0, 0.5};
  const grid::ModelPtr model = grid::seal({network});
  Team team(1);
  const Bytes bytes = EstimateEncoder(model).encode({}, testing::made_up_state(*model, 1), team, [] {
    return Frequencies{{}, {{{3, {}, 61, 0}, {7, 8}}}};
  });
  const EstimateRecord record = decode_estimate(bytes, *model);
  EXPECT_EQ(std::tuple(record.format, record.revision, record.model),
            std::tuple(extended_format, estimation::Revision::current, model->hash));
  EXPECT_EQ(decode_estimate(testing::labelled_as(estimation::Revision::v0_4, bytes), *model).revision,
            estimation::Revision::v0_4);
  EXPECT_EQ(record.islands.at(0).buses, (std::vector{7, 8}));
  EXPECT_EQ(bytes.front(), compact_format);
  EXPECT_EQ(CompactRecord(bytes).planned_model, grid::decode_model(grid::encode_older_part(*model))->hash);
}

}  // namespace
}  // namespace meridian::wire
