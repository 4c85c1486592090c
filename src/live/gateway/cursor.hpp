#pragma once

#include "gateway/sequencer.hpp"
#include "wire/compact_feed.hpp"

namespace meridian::gateway {

// One subscriber's place in one cell's sequence. It has no queue of its own: one that reads slowly falls
// behind, and is told of what has left the history by the time that it reads on.
class Cursor {
 public:
  // Where its records go.
  class Sink {
   public:
    virtual ~Sink() = default;
    [[nodiscard]] virtual bool has_room() const = 0;
    // Why its first version is to be skipped, to make way for others; or null. `newest` was released last.
    virtual const char* reason_to_shed(Slot slot, Slot newest) = 0;
    virtual bool send(const Publication& estimate, wire::Mark mark) = 0;  // False if it can't be read.
    virtual void send_skip(CellId cell, Slot slot, Slot until_slot, const char* reason) = 0;
    // Whether a correction sent now would be in nobody's way.
    [[nodiscard]] virtual bool is_idle() const = 0;
    // With no entries, it isn't known which or how many.
    virtual void report_missed(const wire::MissedVersions& missed) = 0;
  };

  // From `slot` on. With `catching_up`, also the corrections released since that slot's time.
  Cursor(const Sequencer& sequence, const wire::Filter& filter, Slot slot, bool catching_up);
  // For a new cursor whose subscriber holds these versions, as in wire::Resume.
  void resume(std::vector<std::uint32_t> versions, Sink& sink);

  [[nodiscard]] Slot next_slot() const { return next_slot_; }
  // The largest Slot if it has had every first record so far.
  [[nodiscard]] Slot oldest_unsent() const {
    return next_slot_ < sequence_.next_slot() ? next_slot_ : std::numeric_limits<Slot>::max();
  }
  [[nodiscard]] bool has_corrections() const;
  // It has had every first record so far, and will take this slot's.
  [[nodiscard]] bool awaits(Slot slot) const {
    return next_slot_ >= sequence_.next_slot() && slot >= next_slot_ && wants(slot);
  }

  // Sends what the link has room for, and returns whether that was everything.
  bool send_first_records(Sink& sink, Slot until_slot = std::numeric_limits<Slot>::max());
  void skip_next(Sink& sink, const char* reason);
  // Another cell has the later timestamps. The corrections of those that it has sent still follow.
  void retire() { retired_ = true; }
  // For a new one, if other cursors have had the earlier timestamps.
  void owe_nothing_earlier() { resumed_at_ = next_slot_; }
  // Only while the link is idle, or first records would fall behind them. False if that held any back.
  bool send_corrections(Sink& sink);

 private:
  [[nodiscard]] bool wants(Slot slot) const { return slot % every_ == 0; }
  [[nodiscard]] bool lacked_on_resuming(Slot slot, std::uint32_t version) const;
  [[nodiscard]] bool wants(const Sequencer::Correction& correction) const;
  [[nodiscard]] bool misses(const Sequencer::Correction& correction) const;
  void pass_over_lost(Sink& sink, wire::MissedVersions missed);
  void send_correction(Sink& sink, const Publication& estimate, wire::Mark mark) const;
  void send_skip(Sink& sink, Slot until_slot, const char* reason);
  [[nodiscard]] bool has_passed_more() const;
  void look_at_passed_slots(Sink& sink);
  bool send_fresh_corrections(Sink& sink);

  const Sequencer& sequence_;
  Slot every_;
  bool corrections_;
  Slot next_slot_;
  Slot first_slot_;  // It is owed no correction of an earlier one. 0 if it is catching up.
  Slot holds_from_ = std::numeric_limits<Slot>::max();  // The oldest estimate that it is known to have.
  std::uint64_t next_correction_;
  std::uint64_t next_fresh_ = 0;
  std::set<std::uint64_t> sent_fresh_;  // Those from next_correction_ on that have gone ahead.
  Slot correction_credit_ = 0;
  Slot credited_until_ = 0;
  Slot resumed_at_ = 0;
  std::vector<std::uint32_t> versions_held_;
  std::list<PublicationPtr> skipped_elsewhere_;  // First records here, and so late for this subscriber.
  // Its subscriber may resume ahead of this gateway. First records from here to resumed_at_ are yet to come.
  Slot passed_until_ = std::numeric_limits<Slot>::max();
  bool sent_any_ = false;
  Slot offered_until_ = 0;  // First records before this were there when it last had the chance to send.
  bool retired_ = false;
  std::list<std::pair<Slot, Slot>> skipped_;  // The latest ranges that it was told are skipped.
};

}  // namespace meridian::gateway
