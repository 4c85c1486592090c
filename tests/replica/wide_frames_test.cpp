// What estimators are sent, when frames have many phasors that the model doesn't use.

#include <gtest/gtest.h>

#include "base/log.hpp"
#include "frames/trimming.hpp"
#include "site/history/model_history.hpp"
#include "wire/feed_phasors.hpp"
#include "wire/frame_feed.hpp"
#include "world/cluster/cluster.hpp"

namespace meridian::world {
namespace {

class WideFrames : public ::testing::Test {
 protected:
  static constexpr StationId plain = 4;  // The first two sign.
  static constexpr std::size_t narrow_bytes = 50, whole_bytes = narrow_bytes + 8 * spare_phasors;
  static constexpr std::size_t trimmed_bytes = narrow_bytes + 2 + (3 + spare_phasors + 7) / 8;

  void start(bool is_wide = true) {
    log::configure("test", log::Level::silent);
    cluster_.emplace(1, Layout{.frames_per_second = 60, .edit_model = [is_wide](grid::Model& model) {
                                 for (grid::Station& station : model.stations)
                                   station.name += is_wide ? wide_suffix : "";
                               }});
    cluster_->world.on_send = [this](const SimulatedHost& from, node::Peer to, ByteView message) {
      cluster_->audit.on_send(from, message);
      if (to.role == Role::concentrator && kind_of(message) == wire::FeedPhasors::kind) ++requests_;
      if (from.peer().role != Role::concentrator || to.role != Role::estimator ||
          !wire::is_feed_batch(message))
        return;
      for (Reader reader(wire::read_feed_batch(message).records); !reader.done();) {
        const wire::FrameRecord record = wire::read_frame_record(reader);
        sizes_[record.station].insert(record.frame.size() + (record.station > 2 ? record.proof.size() : 0));
        if (record.station == plain) readers_[record.slot].insert(to.id);
      }
    };
    ASSERT_TRUE(cluster_->await_ready(10s));
    run_for(1s);
    from_ = cluster_->present();
    sizes_.clear();
  }

  void TearDown() override { EXPECT_EQ(cluster_->audit.violations, std::vector<std::string>{}); }
  void run_for(Duration span) { cluster_->world.run_for(span); }

  std::optional<Cluster> cluster_;
  Slot from_ = 0;
  std::map<StationId, std::set<std::size_t>> sizes_;
  std::map<Slot, std::set<std::uint64_t>> readers_;
  int requests_ = 0;
};

TEST_F(WideFrames, ReachEstimatorsTrimmedUnlessSignedAndStoresWhole) {
  start();
  requests_ = 0;
  run_for(2s);
  EXPECT_EQ(sizes_[plain], std::set{trimmed_bytes});
  for (const StationId station : {1, 2}) EXPECT_EQ(sizes_[station], std::set{whole_bytes});
  EXPECT_EQ(requests_, 0);
  cluster_->expect_no_skips(0, from_);
  cluster_->expect_archive_whole(from_);
}

TEST_F(WideFrames, CostNarrowOnesNoMessageAndNoByte) {
  start(false);
  run_for(500ms);
  EXPECT_EQ(sizes_[plain], std::set{narrow_bytes});
  EXPECT_EQ(requests_, 0);
}

TEST_F(WideFrames, AreTrimmedAgainByAConcentratorThatHasRestarted) {
  start();
  for (SimulatedHost* concentrator : cluster_->with(Role::concentrator)) {
    concentrator->kill();
    concentrator->start();
    run_for(3s);
  }
  from_ = cluster_->present();
  sizes_.clear();
  run_for(1s);
  EXPECT_EQ(sizes_[plain], std::set{trimmed_bytes});
  cluster_->expect_no_skips(0, from_);
}

TEST_F(WideFrames, MakeCorrectionsWhenTheyAreLate) {
  start();
  cluster_->with(Role::station)[plain - 1]->lag = 100ms;
  run_for(2s);
  EXPECT_EQ(cluster_->audit.estimates.at({from_ + 30, 1}).absent, std::set{plain});
  EXPECT_EQ(cluster_->audit.estimates.at({from_ + 30, 2}).absent, std::set<StationId>{});
  EXPECT_EQ(sizes_[plain], std::set{trimmed_bytes});
}

TEST_F(WideFrames, HaveAPhasorFromTheFirstSlotOfAModelThatUsesIt) {
  start();
  grid::Model model = *cluster_->site->model_at(0);
  model.channels[model.stations[plain - 1].first_channel].name = "SPARE 7";
  const grid::ModelPtr next = grid::seal(std::move(model));
  SimulatedHost& store = *cluster_->with(Role::store).front();
  ASSERT_EQ(cluster_->commit(store, site::StageModel{"next", next->hash, site::pack_model(*next)}),
            changes::Result::saved);
  const Slot first = cluster_->site->slot_at(cluster_->world.now() + 2s);
  ASSERT_EQ(cluster_->commit(store, site::ActivateModel{first, next->hash}), changes::Result::saved);
  run_for(3s);
  EXPECT_EQ(cluster_->audit.estimates.at({first, 1}).model, next->hash);
  EXPECT_EQ(sizes_[plain], (std::set{trimmed_bytes, trimmed_bytes + 8}));
  cluster_->expect_no_skips(0, from_);
}

// As if only a replica with another model had asked.
TEST_F(WideFrames, AreAskedForAgainIfTheyLackAPhasor) {
  start();
  const grid::ModelPtr model = cluster_->site->model_at(0);
  const RingStation device(*model, plain - 1, {60});
  Bytes records;
  const Slot slot = from_ + 2;
  const Bytes frame = device.frame(slot, slot);
  frames::Trimmer trimmer(*device.configuration);
  trimmer.keep(Bytes{1, 0, 0, 0, 0});
  Bytes buffer;
  wire::append(records, trimmer.trim({plain, slot, device.configuration->tag, 0, frame}, buffer));
  requests_ = 0;
  SimulatedHost& proposer = *cluster_->with(Role::estimator)[slot % 5];
  const NodeId path = cluster_->station(plain - 1).live_paths().front();
  proposer.node().on_message(proposer.now(), {Role::concentrator, path},
                             encode(wire::FeedBatch{0, 0, records}));
  run_for(500ms);
  EXPECT_EQ(requests_, 1);
  EXPECT_FALSE(cluster_->audit.estimates.contains({slot, 2}));
  cluster_->expect_no_skips(0, from_);
}

TEST_F(WideFrames, OfSettledSlotsAreNotSentToAReplicaThatTakesUpTheirTurn) {
  start();
  const Slot settled_until = cluster_->present() - 2;
  readers_.clear();
  cluster_->with(Role::estimator)[2]->kill();
  run_for(1s);
  EXPECT_GE(readers_.begin()->first, settled_until);
  cluster_->expect_no_skips(0, from_);
}

}  // namespace
}  // namespace meridian::world
