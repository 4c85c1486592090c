#pragma once

#include <deque>

#include "archive/writer/replicator.hpp"
#include "base/byte_queue.hpp"
#include "concentrator/save/spool.hpp"
#include "concentrator/save/tempo.hpp"
#include "concentrator/save/waiting_room.hpp"
#include "concentrator/station.hpp"

namespace meridian::concentrator {

// Only the node's thread counts, so no locked instruction is needed.
inline void count(node::Metric& metric) {
  metric.store(metric.load(std::memory_order_relaxed) + 1, std::memory_order_relaxed);
}

// A frame whose time has been judged.
struct Judged {
  Station& station;
  const frames::ConfigurationPtr& configuration;
  wire::FrameRecord record;
  Origin origin;
  std::optional<Duration> lead;  // As in Filing.
  bool came_live = false;
};

Origin origin_of(const SpoolRecord& record);

// Why a plain device's frame was given up.
enum class Loss : std::uint8_t { over_a_limit, too_old };

// Takes frames to the stores, and answers for each. A linked station's frame that can't be saved now is left
// to be resent. A plain device's is saved or in the spool on disk within a second.
class Saver {
 public:
  // False if the frame must go on waiting for a verdict.
  using Judge = std::function<bool(Instant now, const SpoolRecord&)>;

  // `find` gives null for a station that is no longer this concentrator's.
  Saver(node::Host& host, const site::SitePtr& site, std::function<Station*(StationId)> find);

  // Before any plain device's frame. It blocks.
  void open_spool(Judge judge, Spool::FreeMemory free_memory);
  void on_stop();

  void save(Instant now, const Judged& frame);
  // For any but a recent slot's first frame. Its station pays for it.
  void save_extra(Instant now, const Judged& frame);
  // Whether it would now take such a frame of a linked station.
  [[nodiscard]] bool has_room_for_extra(const Station& station);
  // A plain device's frame that has no verdict yet.
  void keep(Station& station, const SpoolRecord& record);
  // The same of an earlier process. It is safe once `sync_spool`, which blocks, has returned true.
  void take_left(const SpoolRecord& record) { spool_->add(record); }
  [[nodiscard]] bool sync_spool() { return spool_->write_and_sync_all(); }
  // The content of a file of another concentrator's spool. False if there is no room for it now.
  [[nodiscard]] bool take_salvaged(ByteView records, int format);
  void refuse(Station& station, Origin origin, Loss loss = Loss::over_a_limit);  // For good.
  void note_over_limit() { count(over_limit_); }

  // Every 20 ms or so. Linked stations' frames that waited for their stores go to them, or are left to be
  // resent.
  void see_to_waiting(Instant now, bool may_offer);
  // Every 50 ms or so. The spool may send `credit` frames to the stores.
  void tick(Instant now, int credit);
  [[nodiscard]] bool wants_credit() const { return host_.steady_time() < credit_wanted_until_; }

  [[nodiscard]] std::size_t backlog_bytes() const { return replicator_.backlog_bytes() + waiting_.bytes(); }
  [[nodiscard]] std::size_t spool_bytes() const { return spool_ ? spool_->disk_bytes() : 0; }
  // Those count that have left the spool for a verdict, until the stores have answered.
  [[nodiscard]] bool has_spooled_frames() const;
  // Whether a plain device's old frame, such as one that was held, is on its way to the stores.
  [[nodiscard]] bool has_unanswered_backfill() const;
  // Whether a plain device's frame has been only in memory for over a second, as the disk fails.
  [[nodiscard]] bool is_spool_behind() const { return spool_ && spool_->is_behind(); }
  [[nodiscard]] bool is_spool_full() const { return spool_ && spool_->is_full(); }
  [[nodiscard]] bool is_spool_pressed() const { return spool_ && spool_->is_over_half_full(); }
  [[nodiscard]] bool has_room_to_spare() const { return spool_->has_room_to_spare(); }

  // Whether the stores have answered for any frame since the last call.
  bool take_news() {
    has_pressing_news_ = false;
    return std::exchange(has_news_, false);
  }
  // Whether a live frame's acknowledgement has no time to wait for a lull.
  [[nodiscard]] bool has_pressing_news() const { return has_pressing_news_; }

  // Plain devices' frames that were given up since the last call.
  std::map<StationId, int> take_losses() { return std::exchange(frames_lost_, {}); }
  // Since the start, only those that came out of the spool, and no sightings.
  using SpoolLosses = std::map<std::pair<StationId, Loss>, std::size_t>;
  [[nodiscard]] const SpoolLosses& spool_losses() const { return spool_losses_; }

  Tempo& tempo() { return tempo_; }
  archive::Replicator& replicator() { return replicator_; }
  [[nodiscard]] const archive::Replicator& replicator() const { return replicator_; }

 private:
  // Of a plain device's frame that went straight to the stores, in case they are slow to answer.
  struct Copy {
    std::optional<archive::Ticket> ticket;  // Nothing once they have.
    Duration since{};
    frames::ConfigurationPtr configuration;
    std::uint64_t frame_at = 0;  // In copied_frames_.
    std::size_t frame_bytes = 0;
    Filing filing;
  };

  // What is known of a frame on its way to the stores.
  struct Held {
    Origin origin;
    std::optional<Instant> live_since;
    std::optional<Duration> lead;  // As in Filing.
    Copy* copy = nullptr;          // A plain device's has one of these two.
    Spool::Place place;
  };

  void save_plain(Instant now, const Judged& frame, archive::Urgency urgency);
  void spool(const SpoolRecord& record, Origin origin, bool is_paid_for);
  std::optional<archive::Ticket> replicate(Instant now, const wire::FrameRecord& record,
                                           const SharedBytes& configuration, archive::Urgency urgency,
                                           const Held& held);
  void spool_copies(Duration before);
  void spool_copy(Held& held);
  Spool::Answer take_from_spool(Instant now, const SpoolRecord& record, Spool::Place place, int& credit);
  void on_receipts(Instant now, std::span<const archive::Receipt> receipts);
  // Nothing if it has been sent again so.
  std::optional<archive::Outcome> file_by_birth(Instant now, const archive::Receipt& receipt, Held held);
  void answer_plain(archive::Outcome outcome, Held held);
  void answer_linked(Instant now, archive::Outcome outcome, const Held& held);
  Station* let_go(Origin origin);
  void lose(node::Metric& outcome, Origin origin, Loss loss = Loss::over_a_limit);

  node::Host& host_;
  SlotRate rate_;
  std::function<Station*(StationId)> find_;
  archive::Replicator replicator_;
  WaitingRoom waiting_;
  std::optional<Spool> spool_;
  Judge judge_;
  std::deque<Copy> copies_;  // Oldest first.
  ByteQueue copied_frames_;
  Tempo tempo_;
  bool has_news_ = false, has_pressing_news_ = false;
  Duration credit_wanted_until_{};
  std::map<StationId, int> frames_lost_;
  SpoolLosses spool_losses_;

  std::vector<Held> tickets_;  // The frames that the replicator holds; it bounds their number.
  std::vector<archive::Ticket> free_tickets_;

  node::Metric &saved_, &refused_, &over_limit_, &turned_away_;
};

}  // namespace meridian::concentrator
