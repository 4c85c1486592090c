#include "replay/replay.hpp"

#include "estimation/state_estimator.hpp"
#include "grid/base_values.hpp"
#include "store/rig.hpp"
#include "wire/older_records.hpp"

namespace meridian::testing {
namespace {

using Verdict = replay::Confirmation::Outcome;

// Every station measures the site's one bus, each a little differently.
class Replay : public ::testing::Test {
 protected:
  explicit Replay(site::Site site = sample_site(Rig::station_count)) : rig(1, std::move(site)) {}

  static Complex value_of(StationId id) { return {1 + 0.0004 * id, 0.1}; }
  SampleFrame frame(StationId id, Slot slot, double twist = 0) {
    return rig.station(id).frame_of(slot, {value_of(id) + twist, value_of(id)});
  }

  void archive_frames(Slot slot, const std::set<StationId>& left_out = {}) {
    for (StationId id = 1; id <= Rig::station_count; ++id) {
      if (!left_out.contains(id)) rig.offer(0, frame(id, slot));
    }
  }

  // Without these, no signed frame of `slot` is used afresh.
  void archive_predecessors_of(Slot slot) {
    for (StationId id = 1; id <= Rig::station_count; ++id)
      rig.offer(0, rig.station(id).frame_of(slot - 1, {value_of(id) + 1e-5, value_of(id) + 1e-5}));
  }

  void publish(Slot slot, std::uint32_t version, const std::set<StationId>& missing = {},
               float error_pu = 0) {
    const grid::ModelPtr model = rig.site->model_at(slot);
    estimation::Readings readings(*model, rig.site->settings.rate.time_of(slot));
    for (StationId id = 1; id <= Rig::station_count; ++id) {
      if (missing.contains(id)) continue;
      readings.stations[id - 1].unusable.reset();
      readings.values_pu[2 * id - 2] = readings.values_pu[2 * id - 1] = value_of(id);
    }
    estimation::State state = estimation::StateEstimator(model, options).estimate(readings);
    state.buses[0].voltage_pu += error_pu;
    if (false_status) state.buses.back().status = *false_status;
    state.lone_copies = lone_copies;
    Team alone(1);
    Bytes record = wire::EstimateEncoder(model).encode({.slot = slot, .version = version}, state, alone,
                                                       [] { return wire::Frequencies{}; });
    record = format == wire::compact_format ? in_format_two(record) : labelled_as(revision, record);
    if (format == wire::plain_format) {
      wire::EstimateRecord plain = wire::pack_state(state);
      std::tie(plain.slot, plain.version, plain.model) = std::tie(slot, version, model->hash);
      record = encode(plain);
    }
    SimulatedHost& host = *rig.estimators[0];
    if (!host.running()) rig.start_estimators();
    rig.offered.push_back({{}, rig.world.now()});
    ASSERT_TRUE(Rig::client(host).replicator.add_estimate(
        host.now(), slot, version, std::make_shared<const Bytes>(record), noted_model_error,
        archive::Offer::send, rig.offered.size() - 1));
  }

  std::vector<replay::Confirmation> confirm() {
    EXPECT_TRUE(rig.wait_all_saved());
    archive::ArchiveReader estimates = rig.reader();
    archive::ArchiveReader frames = rig.reader();
    std::vector<replay::Confirmation> results;
    EXPECT_TRUE(replay::confirm(estimates, frames, {first - 1000, first + 10}, [&](const auto& result) {
                  results.push_back(result);
                }).complete());
    return results;
  }

  Rig rig;
  std::optional<estimation::BusStatus> false_status;
  std::uint8_t format = wire::extended_format;
  estimation::Revision revision = estimation::Revision::current;
  estimation::EstimatorOptions options;
  std::vector<estimation::LoneCopies> lone_copies;
  double noted_model_error = rig.site->settings.model_error;
  Slot first = rig.first_slot;
};

TEST_F(Replay, ConfirmsEachVersionFromTheFramesThatItHad) {
  archive_frames(first);
  rig.offer(1, rig.station(signed_station).frame(first, 0.3));
  publish(first, 1, {6});
  publish(first, 2);
  const auto results = confirm();
  ASSERT_EQ(results.size(), 2U);
  for (const auto& result : results) EXPECT_EQ(result.outcome, Verdict::confirmed) << result.version;
}

TEST_F(Replay, NamesFramesThatWereNeverSaved) {
  publish(first - 900, 1);
  archive_frames(first, {3, 5});
  publish(first, 1, {5});
  const auto results = confirm();
  ASSERT_EQ(results.size(), 2U);
  EXPECT_EQ(results[0].stations.size(), 6U);
  EXPECT_EQ(results[1].outcome, Verdict::frames_not_saved);
  EXPECT_EQ(results[1].stations, std::vector<StationId>{3});
}

TEST_F(Replay, NoticesAnEstimateThatDoesNotFollowFromItsFrames) {
  archive_frames(first);
  publish(first, 1, {}, 1e-4F);
  archive_frames(first + 1);
  SampleFrame rival = frame(4, first + 1, 0.002);
  rival.delay_ms = 1;
  rig.offer(1, rival);
  publish(first + 1, 1, {}, -1e-3F);
  const auto results = confirm();
  ASSERT_EQ(results.size(), 2U);
  EXPECT_EQ(results[0].outcome, Verdict::differs);
  EXPECT_EQ(results[1].outcome, Verdict::ambiguous);
  EXPECT_EQ(results[1].stations, std::vector<StationId>{4});
}

TEST_F(Replay, FindsWhichOfConflictingFramesAnEstimateHad) {
  archive_frames(first);
  for (const StationId station : {3, 4}) {
    SampleFrame rival = frame(station, first, 0.001 * station);
    rival.delay_ms = 1;
    rig.offer(1, rival);
  }
  publish(first, 1);
  EXPECT_EQ(confirm().at(0).outcome, Verdict::confirmed);
}

TEST_F(Replay, TakesTheCopyThatAnEstimateNames) {
  archive_frames(first);
  rig.offer(1, frame(3, first, 0.003));
  for (const int path : {0, 1}) {
    lone_copies = {{rig.concentrators[path]->self(), {3}}};
    publish(first, 1 + path);
  }
  const auto results = confirm();
  EXPECT_EQ(results.at(0).outcome, Verdict::confirmed);
  EXPECT_NE(results.at(1).outcome, Verdict::confirmed);
}

// A second bus is seen only through its line, so that `model_error` shows in its sigma.
class ReplayOfALine : public Replay {
 protected:
  ReplayOfALine() : Replay(site_with_a_line()) {}

  static site::Site site_with_a_line() {
    grid::Model model = *sample_site(Rig::station_count).model_at(0);
    model.network.buses[0].load_pu = {1, 0};
    model.network.buses.push_back({.number = 2, .base_kv = 345, .load_pu = 1});
    model.network.branches.push_back({.from = 0, .to = 1, .impedance_pu = {0, 0.1}});
    grid::Channel& channel = model.channels[1];
    const double volts = grid::base_value_of(model.network, channel);
    channel.kind = grid::ChannelKind::current;
    channel.branch = 0;
    channel.correction = grid::base_value_of(model.network, channel) / volts;
    return site::make_in_memory(std::move(model), {}, {.stores = 5});
  }
};

// As one is that only a gateway kept through a power cut, if the setting was changed then.
TEST_F(ReplayOfALine, ConfirmsAnEstimateThatIsNotedWithALaterModelError) {
  options.model_error = 0.002;
  archive_frames(first);
  publish(first, 1);
  ASSERT_EQ(confirm().at(0).outcome, Verdict::differs);
  noted_model_error = options.model_error;
  publish(first - 1001, 1);  // Just before the span.
  EXPECT_EQ(confirm().at(0).outcome, Verdict::confirmed);
}

TEST_F(ReplayOfALine, NoticesAStatusThatItsFramesDoNotEarn) {
  archive_frames(first);
  false_status = estimation::BusStatus::checked;
  publish(first, 1);
  EXPECT_EQ(confirm().at(0).outcome, Verdict::differs);
}

class ReplayOfOnePath : public Replay {
 protected:
  ReplayOfOnePath() : Replay(site_of_one_path()) {}

  static site::Site site_of_one_path() {
    grid::Model model = *sample_site(Rig::station_count).model_at(0);
    for (grid::Station& station : model.stations) {
      station.paths = 1;
      station.signing = grid::Signing::none;
    }
    return site::make_in_memory(std::move(model), {}, {.stores = 5});
  }
};

// The archive knows one concentrator for all the frames, which alone would leave the bus unchecked.
TEST_F(ReplayOfOnePath, ConfirmsAnEstimateThatHadItsFramesByTwo) {
  archive_frames(first);
  publish(first, 2, {signed_station});
  EXPECT_EQ(confirm().at(0).outcome, Verdict::confirmed);
}

// A record is held to the one concentrator that it says brought all its frames.
TEST_F(ReplayOfOnePath, NoticesAStatusThatOnlyASecondPathWouldEarn) {
  archive_frames(first);
  lone_copies = {{rig.concentrators[0]->self(), {}}};
  for (StationId id = 1; id <= Rig::station_count; ++id) {
    if (id != signed_station) lone_copies[0].stations.push_back(id);
  }
  false_status = estimation::BusStatus::checked;
  publish(first, 1, {signed_station});
  const Verdict outcome = confirm().at(0).outcome;
  EXPECT_EQ(to_string(outcome), "differs");
}

TEST_F(Replay, HoldsAnOlderReleasesEstimateToItsSigmas) {
  format = wire::plain_format;
  const std::array errors_pu{0.0F, 1e-5F, 0.05F};
  for (std::size_t i = 0; i < errors_pu.size(); ++i) {
    archive_frames(first + static_cast<Slot>(i));
    publish(first + static_cast<Slot>(i), 1, {}, errors_pu[i]);
  }
  const auto results = confirm();
  ASSERT_EQ(results.size(), 3U);
  EXPECT_TRUE(results[0].older_release);
  EXPECT_EQ(results[0].outcome, Verdict::confirmed);
  EXPECT_EQ(results[1].outcome, Verdict::within_tolerance);
  EXPECT_EQ(results[1].buses_differing, 1);
  EXPECT_NEAR(results[1].largest_difference_pu, 1e-5, 1e-6);
  EXPECT_EQ(results[2].outcome, Verdict::differs);
}

TEST_F(Replay, GivesOnlyOlderReleasesTheTolerance) {
  for (Slot slot = first; slot < first + 5; ++slot) archive_frames(slot);
  publish(first, 1, {}, 1e-3F);
  revision = estimation::Revision::v0_5;
  publish(first + 1, 1, {}, 1e-3F);
  publish(first + 2, 1, {}, 0.05F);
  format = wire::compact_format;
  publish(first + 3, 1, {}, 1e-3F);
  publish(first + 4, 1, {}, 0.05F);
  std::vector<std::pair<Verdict, bool>> outcomes;
  for (const replay::Confirmation& result : confirm())
    outcomes.emplace_back(result.outcome, result.older_release);
  EXPECT_EQ(outcomes, (std::vector<std::pair<Verdict, bool>>{{Verdict::differs, false},
                                                             {Verdict::within_tolerance, true},
                                                             {Verdict::differs, true},
                                                             {Verdict::within_tolerance, true},
                                                             {Verdict::differs, true}}));
}

TEST_F(Replay, RefusesALaterReleasesEstimate) {
  archive_frames(first);
  revision = static_cast<estimation::Revision>(static_cast<int>(estimation::Revision::current) + 1);
  publish(first, 1);
  EXPECT_THROW(confirm(), Error);
}

TEST_F(Replay, EstimatesAfreshWithoutAFrameOfADoubtfulConfiguration) {
  archive_predecessors_of(first);
  archive_frames(first, {4});
  SampleFrame doubtful = frame(4, first);
  const auto marked =
      frames::with_doubt(*frames::parse_configuration(4, *doubtful.configuration), frames::Doubt::guess);
  doubtful.tag = marked->tag;
  doubtful.configuration = SharedBytes(marked, &marked->frame);
  rig.offer(0, doubtful);
  ASSERT_TRUE(rig.wait_all_saved());
  archive::ArchiveReader estimates = rig.reader(), frames = rig.reader();
  std::vector<estimation::Finding> findings;
  replay::estimate_afresh(estimates, frames, {first, first + 1}, {}, 0.02,
                          [&](auto&, Instant, const auto& joined) { findings = joined.state.findings; });
  ASSERT_EQ(findings.size(), 1U);
  EXPECT_EQ(findings[0].reason, estimation::Reason::unknown_configuration);
}

TEST_F(Replay, EstimatesAfreshOnlyFromSignedPhasorsThatAreNew) {
  const Slot edge = archive::first_slot_of(archive::window_of(first));
  archive_predecessors_of(edge);
  for (const Slot slot : {edge, edge + 1, edge + 3}) archive_frames(slot);
  ASSERT_TRUE(rig.wait_all_saved());
  archive::ArchiveReader estimates = rig.reader(), frames = rig.reader();
  std::vector<std::optional<estimation::Reason>> reasons;
  replay::estimate_afresh(
      estimates, frames, {edge, edge + 4}, {}, 0.02, [&](auto&, Instant, const auto& joined) {
        const auto& findings = joined.state.findings;
        reasons.push_back(findings.empty() ? std::nullopt : std::optional(findings.front().reason));
      });
  using enum estimation::Reason;
  EXPECT_EQ(reasons, (decltype(reasons){std::nullopt, frozen_value, not_seen_to_move}));
}

TEST_F(Replay, EstimatesAfreshWithAnotherModelAndWithoutForgeries) {
  archive_predecessors_of(first);
  archive_frames(first, {signed_station});
  rig.offer(1, rig.station(signed_station).frame(first, 0.3));
  ASSERT_TRUE(rig.wait_all_saved());
  grid::Model other = *rig.site->model_at(first);
  other.network.buses[0].base_kv *= 1.01;
  archive::ArchiveReader frames = rig.reader();
  archive::ArchiveReader estimates = rig.reader();
  std::vector<estimation::State> states;
  for (const grid::ModelPtr& model : {grid::ModelPtr{}, grid::seal(other)}) {
    replay::estimate_afresh(estimates, frames, {first, first + 5}, model, 0.02,
                            [&](auto&, Instant, const auto& joined) { states.push_back(joined.state); });
  }
  ASSERT_EQ(states.size(), 2U);
  EXPECT_NEAR(std::abs(states[0].buses[0].voltage_pu - value_of(4)), 0, 1e-5);
  EXPECT_NEAR(std::abs(states[1].buses[0].voltage_pu * 1.01 - value_of(4)), 0, 1e-5);
  const estimation::Finding refused{estimation::Subject::station, 0, estimation::Verdict::excluded,
                                    estimation::Reason::bad_signature};
  EXPECT_EQ(states[0].findings, std::vector{refused});
}

}  // namespace
}  // namespace meridian::testing
