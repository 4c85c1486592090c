#pragma once

#include "agreement/member.hpp"
#include "estimator/open_slot.hpp"
#include "estimator/proof_checker.hpp"
#include "frames/cover.hpp"

namespace meridian::estimator {

// Takes frames from the concentrators into open slots, and says when a slot may close.
class Intake {
 public:
  // `on_proofs` is called, as an event of its own, whenever some signatures have been checked.
  Intake(node::Host& host, site::SitePtr site, const agreement::Member& member, OpenSlots& slots,
         std::function<void(Instant now)> on_proofs);

  void on_site(site::SitePtr site);
  void on_link_up(node::Peer concentrator);
  void on_link_down(node::Peer concentrator);
  void on_message(node::Peer concentrator, ByteView message);
  // Background chores, a little at a time.
  void on_tick();

  void set_wanted(wire::FeedWanted wanted);
  OpenSlot& open(Slot slot);
  // Sets frames_in_at and closed_at once they are due; otherwise asks for a wake when they may be.
  void try_to_close(Slot slot, OpenSlot& open);

  [[nodiscard]] int concentrators_heard() const;
  [[nodiscard]] wire::FeedWanted wanted() const { return wanted_; }

 private:
  void arrange_cover();
  void forget_cover(NodeId concentrator);
  Feed* find_feed(node::Peer concentrator);
  void on_batch(NodeId via, Feed& feed, const wire::FeedBatch& batch);
  OpenSlot* slot_for_frame(Slot slot);
  void take_frame(NodeId via, Feed& feed, wire::FrameRecord record, OpenSlot& open);
  void check_signature(OpenSlot& open, Unproven frame);
  void on_checked(std::span<const Unproven> frames);
  void refuse(OpenSlot& open, grid::StationIndex station, estimation::Reason reason);

  [[nodiscard]] bool is_live(const Feed& feed) const;
  [[nodiscard]] bool all_feeds_complete(Slot slot) const;
  [[nodiscard]] bool frames_may_be_held_up(Slot slot, const SlotReadings& readings) const;
  void explain_absences(SlotReadings& readings) const;

  node::Host& host_;
  site::SitePtr site_;
  const agreement::Member& member_;
  OpenSlots& slots_;
  Fingerprinter fingerprinter_;
  std::shared_ptr<const frames::Verifier> verifier_;
  ProofChecker live_proofs_;
  ProofChecker late_proofs_;  // Of closed slots, so that they never hold up a first version.
  std::map<NodeId, Feed> feeds_;
  frames::Cover cover_;
  std::set<NodeId> covering_;  // The live feeds, whose stations `cover_` has been told.
  wire::FeedWanted wanted_;
  Duration wanted_repeated_at_{};

  node::Metric& frames_taken_;
  node::Metric& frames_unwanted_;
  node::Metric& frames_foreign_;
  node::Metric& frames_refused_;
};

}  // namespace meridian::estimator
