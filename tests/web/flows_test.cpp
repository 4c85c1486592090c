#include <gtest/gtest.h>

#include "client/derived.hpp"
#include "estimation/finding_names.hpp"
#include "site/small_site.hpp"

namespace meridian::client {
namespace {

using estimation::BusStatus;

// Branch 0 is a bare reactance of 0.1 pu, whose from end leads its other end by 30 degrees.
class Flows : public ::testing::Test {
 protected:
  Flows() {
    branch = {model->network.branches[0].from, model->network.branches[0].to, "1", {0, 0.1}};
    model->network.branches[0] = branch;
    name = fmt::format("{}-{}/1", model->network.buses[branch.from].number,
                       model->network.buses[branch.to].number);
    state.buses.resize(model->network.buses.size());
    state.buses[branch.from] = {BusStatus::anchored, false, std::polar(1.0, to_radians(-170.0)), 0.001};
    state.buses[branch.to] = {BusStatus::unchecked, false, std::polar(1.0, to_radians(160.0)), 0.001};
    estimate.model = model->hash;
    calculator.emplace(model);
  }

  FlowColumns flows(std::optional<estimation::Reason> reason = {}) {
    estimate.buses = wire::pack_state(state).buses;
    if (reason)
      estimate.findings = {{estimation::Subject::branch, estimation::Verdict::flagged, *reason, 0, name}};
    return calculator->flows(estimate);
  }

  std::shared_ptr<grid::Model> model =
      std::make_shared<grid::Model>(*testing::small_site().models.front().model);
  grid::Branch branch;
  std::string name;
  estimation::State state;
  wire::Delivery estimate;
  std::optional<FlowCalculator> calculator;
};

TEST_F(Flows, FollowThePowerAngleEquationAndTakeTheWorseStatus) {
  EXPECT_NEAR(flows().mw[0], 500, 0.01);         // 100 sin 30° / 0.1
  EXPECT_NEAR(flows().mvar[0], 133.9746, 0.01);  // 100 (1 - cos 30°) / 0.1
  EXPECT_EQ(BusStatus{flows().status[0]}, BusStatus::unchecked);
  const AngleDifference angle = angle_between(state.buses[branch.from], state.buses[branch.to]);
  EXPECT_NEAR(angle.degrees, 30, 1e-9);
  EXPECT_EQ(angle.status, BusStatus::unchecked);
}

TEST_F(Flows, HaveNoValueWithoutBothEnds) {
  state.buses[branch.to] = {};
  EXPECT_TRUE(std::isnan(flows().mw[0]));
  EXPECT_EQ(BusStatus{flows().status[0]}, BusStatus::unobservable);
  EXPECT_TRUE(std::isnan(angle_between(state.buses[branch.from], state.buses[branch.to]).degrees));
}

TEST_F(Flows, NoAngleIsGivenAcrossASplitGrid) {
  const auto angle_with = [&](estimation::Reason reason) {
    std::vector<wire::NamedFinding> findings;
    findings.reserve(model->network.branches.size());
    for (grid::BranchIndex index = 0; index < std::ssize(model->network.branches); ++index) {
      findings.push_back({estimation::Subject::branch, estimation::Verdict::flagged, reason, 0,
                          estimation::name_of(*model, {estimation::Subject::branch, index}).channel});
    }
    estimate.findings = findings;
    return angle_between(state.buses[branch.from], state.buses[branch.to],
                         calculator->islands(flows(), findings).tie(branch.from, branch.to));
  };
  EXPECT_EQ(calculator->islands(flows(), {}).tie(branch.from, branch.to), BusStatus::anchored);
  EXPECT_EQ(angle_with(estimation::Reason::branch_in_doubt).status, BusStatus::contested);
  EXPECT_EQ(angle_with(estimation::Reason::branch_open).status, BusStatus::unobservable);
  EXPECT_TRUE(std::isnan(angle_with(estimation::Reason::branch_open).degrees));
}

TEST_F(Flows, AnAngleIsContestedOnceOnlyDarkBusesCouldJoinItsEnds) {
  const grid::BusIndex dark = std::max(branch.from, branch.to) + 1;
  model->network.branches[1] = {branch.from, dark, "x", {0, 0.1}};
  model->network.branches[2] = {dark, branch.to, "x", {0, 0.1}};
  calculator.emplace(model);
  const FlowColumns opened = flows(estimation::Reason::branch_open);
  EXPECT_EQ(calculator->islands(opened, estimate.findings).tie(branch.from, branch.to), BusStatus::contested);
}

TEST_F(Flows, NoAngleIsGivenAlongAnUnmeteredLineOnceAnythingShowsASplit) {
  model->network.branches.resize(1);
  model->channels.clear();
  model->breakers.clear();
  calculator.emplace(model);
  const auto tie = [&](std::optional<estimation::Reason> reason = {}) {
    const FlowColumns columns = flows(reason);
    return calculator->islands(columns, estimate.findings).tie(branch.from, branch.to);
  };
  const grid::Bus& far = model->network.buses[branch.to];
  const wire::AreaFrequency rest{far.area, BusStatus::checked, 60};
  estimate.frequencies = {rest};
  EXPECT_EQ(tie(), BusStatus::contested);
  for (const float hz : {60.05F, 60.2F, std::numeric_limits<float>::quiet_NaN()}) {
    estimate.islands = {{rest}, {{far.area, BusStatus::checked, hz}, {far.number}}};
    EXPECT_EQ(tie(), hz < 60.1F ? BusStatus::contested : BusStatus::unobservable) << hz;
  }
  estimate.islands.clear();
  EXPECT_EQ(tie(estimation::Reason::model_mismatch), BusStatus::unobservable);
}

TEST_F(Flows, HeedWhatTheEstimateSaysOfTheBranch) {
  EXPECT_EQ(BusStatus{flows(estimation::Reason::branch_in_doubt).status[0]}, BusStatus::contested);
  const FlowColumns opened = flows(estimation::Reason::branch_open);
  EXPECT_NE(opened.status[0] & FlowColumns::open_bit, 0);
  EXPECT_TRUE(std::isnan(opened.mw[0]));
}

TEST_F(Flows, ASwitchingIsAnchoredOnlyOnASignedStationsWord) {
  using enum estimation::Reason;
  state.buses[branch.to].status = BusStatus::anchored;
  model->network.branches.resize(1);
  model->channels.clear();
  model->breakers = {{0, "bit", 0, grid::End::from}};
  for (const estimation::Reason reason : {branch_open, branch_closed}) {
    for (const grid::Signing signing : {grid::Signing::none, grid::Signing::ed25519}) {
      model->network.branches[0].in_service = reason == branch_open;
      model->stations[0].signing = signing;
      calculator.emplace(model);
      flows(reason);
      estimate.findings.push_back(
          {estimation::Subject::breaker, estimation::Verdict::flagged, reason, model->stations[0].id, "bit"});
      const BusStatus status = signing == grid::Signing::none ? BusStatus::unchecked : BusStatus::anchored;
      EXPECT_EQ(static_cast<BusStatus>(flows().status[0] & ~FlowColumns::open_bit), status);
      EXPECT_EQ(calculator->islands(flows(), estimate.findings).tie(branch.from, branch.to),
                reason == branch_open ? BusStatus::unobservable : status);
    }
  }
}

// Its two voltages would be just as true if the line had tripped.
TEST_F(Flows, AreNoBetterThanTheCurrentsThatShowTheirBranchClosed) {
  using enum BusStatus;
  state.buses[branch.to].status = anchored;
  const auto status_with = [&](const std::vector<grid::Signing>& readers) {
    model->channels.clear();
    for (grid::StationIndex index = 0; index < std::ssize(readers); ++index) {
      model->channels.push_back({index, "I", grid::ChannelKind::current, branch.from, 0});
      model->stations[index].signing = readers[index];
      model->stations[index].first_channel = index;
      model->stations[index].channel_count = 1;
    }
    calculator.emplace(model);
    return BusStatus{flows().status[0]};
  };
  const grid::Signing none = grid::Signing::none;
  EXPECT_EQ(status_with({}), contested);
  EXPECT_EQ(status_with({none}), unchecked);
  EXPECT_EQ(status_with({none, none}), checked);
  EXPECT_EQ(status_with({grid::Signing::mac, none}), anchored);
  const StationId id = model->stations[0].id;
  estimate.findings = {{estimation::Subject::station, estimation::Verdict::missing, {}, id, ""}};
  EXPECT_EQ(status_with({grid::Signing::mac, none}), unchecked);
  estimate.findings = {{estimation::Subject::channel, estimation::Verdict::excluded, {}, id, "I"}};
  EXPECT_EQ(status_with({grid::Signing::mac, none, none}), checked);
  EXPECT_EQ(status_with({none}), contested);
  // Anyone can have a false copy refused.
  estimate.findings = {{estimation::Subject::station, estimation::Verdict::flagged,
                        estimation::Reason::bad_signature, id, ""}};
  EXPECT_EQ(status_with({grid::Signing::mac}), anchored);
}

TEST_F(Flows, AreNotCheckedByTwoStationsThatCameThroughOneConcentrator) {
  state.buses[branch.to].status = BusStatus::anchored;
  model->channels.clear();
  for (const grid::StationIndex index : {0, 1}) {
    model->channels.push_back({index, "I", grid::ChannelKind::current, branch.from, 0});
    model->stations[index] = {.id = model->stations[index].id, .concentrators = {"a", "b"}};
  }
  const auto status_with = [&](std::vector<wire::LoneCopiesRecord> lone_copies) {
    estimate.lone_copies = std::move(lone_copies);
    calculator.emplace(model);
    return BusStatus{flows().status[0]};
  };
  const StationId first = model->stations[0].id, second = model->stations[1].id;
  EXPECT_EQ(status_with({{{7, {first, second}}}}), BusStatus::unchecked);
  EXPECT_EQ(status_with({{{7, {first}}}, {{8, {second}}}}), BusStatus::checked);
  model->stations[0].paths = 1;
  EXPECT_EQ(status_with({}), BusStatus::checked);
  EXPECT_EQ(status_with({{{7, {second}}}}), BusStatus::unchecked);
  model->stations[1].paths = 1;
  EXPECT_EQ(status_with({}), BusStatus::unchecked);
  model->stations[1].concentrators = {"c"};
  EXPECT_EQ(status_with({}), BusStatus::checked);
}

TEST_F(Flows, ASignedCurrentAnchorsAnOpeningOnlyIfTheBranchCannotBeIdle) {
  model->stations[0].signing = grid::Signing::ed25519;
  model->channels[0] = {0, "I", grid::ChannelKind::current, branch.from, 0};
  calculator.emplace(model);
  flows(estimation::Reason::branch_open);
  estimate.findings.push_back({estimation::Subject::channel, estimation::Verdict::flagged,
                               estimation::Reason::branch_open, model->stations[0].id, "I"});
  const auto status_at = [&](double apart_pu) {
    state.buses[branch.from] = {BusStatus::anchored, false, 1, 0.001, 0.01};
    state.buses[branch.to] = {BusStatus::anchored, false, 1 - apart_pu, 0.001, 0.01};
    return static_cast<BusStatus>(flows().status[0] & ~FlowColumns::open_bit);
  };
  EXPECT_EQ(status_at(0.015), BusStatus::unchecked);
  EXPECT_EQ(status_at(0.025), BusStatus::anchored);
}

TEST_F(Flows, NoAngleIsGivenAcrossACellWithNoEstimate) {
  const auto tie_with = [&](const CellOutcome& cell) {
    return calculator->islands(flows(), {}, {&cell, 1}).tie(branch.from, branch.to);
  };
  EXPECT_EQ(tie_with({.cell = 1, .version = 1}), BusStatus::anchored);
  EXPECT_EQ(tie_with({.cell = 1, .version = 0}), BusStatus::unobservable);
  EXPECT_EQ(tie_with({.cell = 2, .version = 1}), BusStatus::unobservable);
}

}  // namespace
}  // namespace meridian::client
