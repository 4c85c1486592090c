#pragma once

#include "agreement/member.hpp"
#include "replica/gather/feed_bytes.hpp"
#include "replica/gather/feeds.hpp"
#include "replica/gather/open_slot.hpp"
#include "replica/gather/proof_checker.hpp"
#include "replica/gather/usual_absence.hpp"

namespace meridian::estimator {

// Takes frames from the concentrators into open slots, and says when a slot may close.
class Intake {
 public:
  using SettingFor = std::function<switching::SettingPtr(Slot)>;

  // `on_proofs` is called, as an event of its own, whenever some signatures have been checked.
  Intake(node::Host& host, site::SitePtr site, const agreement::Member& member, Feeds& feeds,
         OpenSlots& slots, SettingFor setting_for, std::function<void(Instant now)> on_proofs);

  void on_site(site::SitePtr site);
  // It has no model for an earlier slot. If the cell is new, other cells had its buses then.
  [[nodiscard]] Slot first_slot() const { return site_->models.front().from_slot; }
  [[nodiscard]] std::size_t buses_at(Slot slot) const { return site_->model_at(slot)->network.buses.size(); }
  // True if a slot may now be ready to close, or to be solved ahead.
  bool on_message(NodeId concentrator, ByteView message);

  OpenSlot& open(Slot slot);
  // Decodes and verifies the frames kept so far, and from now on each as it comes.
  void read(Slot slot, OpenSlot& open);
  [[nodiscard]] Instant latest_close(Slot slot) const;  // Of one that isn't thin.
  // Whatever frames of it haven't come yet never will. Only a long deadline leaves time beyond that.
  [[nodiscard]] bool is_past_resending(Slot slot) const;
  // For a slot that is being read. Sets frames_in_at and closed_at once they are due; otherwise asks for a
  // wake when they may be. A thin one leaves time for a solve of this length.
  void try_to_close(Slot slot, OpenSlot& open, Duration solve);
  // In its place for a slot with a deferral, until that is read.
  void watch(Slot slot, OpenSlot& open, Duration solve);
  // For a closed slot: when it would have closed without a deferral.
  [[nodiscard]] Instant undeferred_close(Slot slot, const OpenSlot& open) const;
  void on_link_down(NodeId concentrator);  // Late frames may be lost with the link.
  // Asks for the frames that a closed slot has missed. False if there is nobody to ask.
  bool recall(Slot slot, OpenSlot& open);
  [[nodiscard]] Attendance attendance(const OpenSlot& open) const;

 private:
  bool on_batch(NodeId via, Feed& feed, const wire::FeedBatch& batch, std::size_t link_bytes);
  [[nodiscard]] node::Metric& cause_of(Slot slot, const OpenSlot* open) const;
  [[nodiscard]] bool is_settled(Slot slot) const;
  OpenSlot* slot_for_frame(Slot slot);
  bool afford_late_frames(Feed& feed, int count);
  void read_run(Reader& reader);
  void take_run(NodeId via, Feed& feed, OpenSlot& open);
  void take_signed(NodeId via, const Route& route, const wire::FrameRecord& record, OpenSlot& open);
  ProofChecker& checker_for(const OpenSlot& open);
  void queue_proof(OpenSlot& open, SignedFrame frame);
  void take_checked(OpenSlot& open, SignedFrame frame);
  void follow(OpenSlot& open, FramePairs::Progress progress);
  [[nodiscard]] bool has_all_signed(const OpenSlot& open) const;  // And some are still to be checked.
  void hurry_proofs();
  void finish_proofs();
  void make_tables();
  void begin_overtime(Slot slot, OpenSlot& open, Duration solve) const;
  void note_absences(Slot slot, OpenSlot& open, Instant latest);
  [[nodiscard]] bool has_usual_attendance(const OpenSlot& open) const;
  [[nodiscard]] bool is_held_up_by_us(Slot slot, const OpenSlot& open) const;
  bool awaits_genuine_frames(Slot slot, OpenSlot& open);
  void on_checked(std::span<SignedFrame> frames);
  void refuse(OpenSlot& open, grid::StationIndex station, estimation::Reason reason);

  site::SitePtr site_;
  const agreement::Member& member_;
  Feeds& feeds_;
  OpenSlots& slots_;
  SettingFor setting_for_;
  std::uint64_t openings_ = 0;
  Allowance late_frames_{2s};
  bool has_tables_ = false;  // Of the keys. Without them a signature takes ten times as long.
  UsualAbsence usual_;
  int last_signed_absent_ = 0;          // From the slot that closed last.
  std::vector<wire::FrameRecord> run_;  // What read_run has read.
  Fingerprinter fingerprinter_;
  std::shared_ptr<const frames::Verifier> verifier_;
  ProofChecker live_proofs_;
  node::Worker& late_worker_;
  ProofChecker late_proofs_;  // For corrections, so that they never hold up a first version.

  node::Metric& frames_taken_;
  node::Metric& frames_unwanted_;
  node::Metric& frames_shed_;
  node::Metric& frames_surplus_;
  node::Metric& frames_foreign_;
  node::Metric& frames_refused_;
  node::Metric& slots_read_;
  FeedBytes bytes_;
};

}  // namespace meridian::estimator
