#pragma once

#include <set>

#include "store/keeper.hpp"
#include "store/write/admission.hpp"
#include "store/write/analog_gate.hpp"
#include "store/write/frame_audits.hpp"
#include "store/write/moved_frames.hpp"

namespace meridian::store {

// Takes writes: drops duplicates, logs what is new, and answers once the log is synced.
class Intake {
 public:
  Intake(node::Host& host, const site::SitePtr& site, SegmentStore& segment_store, OpenBlocks& open,
         WriteLog& log, Keeper& keeper, SignVoucher sign);

  // Throws Malformed if the sender's role may not write that.
  void on_write(Instant now, node::Peer from, const archive::Write& write);
  void on_audit(Instant now, node::Peer concentrator, const wire::StoreAudit& request);
  void on_link_down(node::Peer peer);
  void on_wake(Instant now);
  void on_site();
  AnalogGate& analog_gate() { return analog_gate_; }
  [[nodiscard]] bool has_taken_timely_frame() const { return has_taken_timely_frame_; }

 private:
  struct Frame {
    wire::FrameRecord record;
    const archive::Configuration* configuration = nullptr;
    archive::Outcome outcome = archive::Outcome::saved;
  };
  // A parcel with frames of the past, which waits for their sealed blocks to be read.
  struct LateParcel {
    node::Peer from;
    std::uint64_t id = 0;
    std::vector<Frame> frames;
    Bytes items;  // The frames point into these two.
    std::map<StationId, archive::Configuration> configurations;
    std::optional<std::set<BlockKey>> paid_for;  // The blocks to read.
    bool abandoned = false;
  };
  // It waits a moment for frames that the other path sent at the same tick.
  struct Query {
    node::Peer from;
    std::uint64_t id = 0;
    archive::FrameQuery frames;
    archive::Deadline patience;
  };
  struct Reply : archive::WrittenWithHoldings {
    std::vector<FrameAudit> audits;
  };
  using Answers = std::map<node::Peer, Reply>;

  void take_frames(Instant now, node::Peer from, const archive::Parcel& parcel, bool accepting);
  void take_query(Instant now, node::Peer from, const archive::Parcel& parcel, bool accepting);
  void answer_queries(Instant now);
  bool answer_if_ready(Instant now, const Query& query);
  void read_former_routes();
  void take_estimate(Instant now, node::Peer from, const archive::Parcel& parcel);
  void take_analogs(Instant now, node::Peer from, const archive::Parcel& parcel);
  void parse_frames(Instant now, NodeId concentrator, const archive::Parcel& parcel, ByteView items,
                    std::vector<Frame>& frames);
  [[nodiscard]] std::vector<Slot> other_places_of(Instant now, const wire::FrameRecord& record) const;
  [[nodiscard]] bool meets_unsynced_memory(Instant now, std::span<const Frame> frames) const;
  // Those that it must be compared with, and that aren't in memory.
  [[nodiscard]] std::vector<BlockKey> sealed_blocks_for(Instant now, const Frame& frame) const;
  [[nodiscard]] bool needs_sealed_blocks(Instant now, std::span<const Frame> frames) const;
  void mark_later_copies(Instant now, const Frame& frame, const archive::Item& item);
  void warm_up_blocks() const;  // Those in `warming_`.
  void warm_up(std::span<const Frame> frames);
  archive::Holding admit(Instant now, node::Peer from, std::uint64_t id, std::span<Frame> frames);
  void insert(Instant now, Stream stream, const archive::Item& item,
              const archive::Configuration* configuration);
  std::set<BlockKey> pay_for_blocks(Instant now, LateParcel& late, std::set<BlockKey>& in_job);
  void load_for_next_late(Instant now);
  void finish_late(Instant now, LateParcel& late, std::vector<archive::Block>* blocks);

  void answer_now(node::Peer to, std::uint64_t id, archive::Answer answer);
  void commit_if_due(Instant now);
  void send(Answers answers, bool synced);

  node::Host& host_;
  const site::SitePtr& site_;
  SegmentStore& segment_store_;
  OpenBlocks& open_;
  WriteLog& log_;
  Keeper& keeper_;
  node::Worker& loader_;
  FrameAudits audits_;
  Admission admission_;
  AnalogGate analog_gate_{site_};
  MovedFrames moved_;
  bool has_taken_timely_frame_ = false;
  FormerRouteReader former_routes_;

  std::vector<Frame> frames_;  // Reused for each parcel.
  Bytes unpacked_, identities_;
  std::vector<const archive::Block*> warming_;
  std::vector<std::pair<const archive::Block*, std::size_t>> queried_;  // Items, by their index.
  std::deque<std::shared_ptr<LateParcel>> late_;
  std::size_t loading_ = 0;  // So many at its front.
  std::vector<Query> queries_;
  std::map<node::Peer, Credit> query_credit_;
  Answers next_commit_;
  Answers this_commit_;
  archive::Deadline commit_pause_;
  std::optional<archive::Deadline> gathering_;

  node::Metric& frames_new_;
  node::Metric& frames_duplicate_;
  node::Metric& frames_refused_;
  node::Metric& estimates_new_;
};

}  // namespace meridian::store
