#pragma once

#include <set>

#include "logbook/access_entries.hpp"
#include "logbook/book.hpp"
#include "logbook/book_file.hpp"
#include "logbook/report_timeline.hpp"
#include "logbook/terms.hpp"
#include "node/node.hpp"

namespace meridian::logbook {

// A store's part: it saves what it is given, answers readers, and follows the other keepers.
class BookKeeper {
 public:
  // `site` is the store's own, which it keeps up to date.
  BookKeeper(node::Host& host, const site::SitePtr& site, Volume volume = {})
      : host_(host), site_(site), volume_(volume) {}

  [[nodiscard]] bool takes(ByteView message) const {
    if (kind_of(message) == Proposal::kind) return volume_ == Volume::events;
    return kind_of(message) >= Ask::kind && kind_of(message) <= Put::kind &&
           Reader(message.subspan(1)).read<Volume>() == volume_;
  }
  void on_message(Instant now, node::Peer from, ByteView message);
  void forget(node::Peer peer);  // When its link comes or goes.
  void on_tick();
  void expire_accesses(Instant now);  // Call it often.
  // Until the store has caught up, it may not know that three disks were lost, and with them what came
  // before.
  void on_store_caught_up() { knows_losses_ = true; }
  void on_loss(Span span);  // Entries about it may have gone with the disks.
  [[nodiscard]] bool is_caught_up() const { return is_caught_up_ || !is_keeper(); }
  // What it caught up on has been synced too, so another keeper may now go.
  [[nodiscard]] bool has_saved_catch_up() const { return has_saved_catch_up_ || !is_keeper(); }
  node::ReportsSeal seal_reports(Instant now);  // Empty until it has caught up.
  // Null until it has every saved entry.
  [[nodiscard]] const Book* whole_book() const { return is_caught_up_ ? &book_ : nullptr; }

 private:
  struct Followed {
    Cursor cursor;
    bool is_asked = false, is_read = false, was_caught_up = false;
  };
  struct Waiting {
    Ask ask;
    Duration since{};
    std::optional<Duration> held_since;  // When there was first a head to pass on, and nothing else.
  };
  struct Proposed {
    Proposal proposal;
    std::optional<std::uint64_t> taken_at;  // The book's last place then.
  };

  [[nodiscard]] std::vector<const site::Shard*> own_shards() const;  // That keep this volume.
  [[nodiscard]] bool is_keeper() const { return !own_shards().empty(); }
  // Estimators count the stores that show them a report, so none is shown before it is synced.
  [[nodiscard]] bool shows_only_synced() const { return volume_ == Volume::switching; }
  [[nodiscard]] bool has_read(const site::Shard& shard);
  // Its file is there, and may hold entries that it has got from nobody else.
  [[nodiscard]] bool awaits_file() const { return is_life_without_file(life_) && !place_when_read_; }
  static bool is_life_without_file(std::uint64_t life) { return life % 2 == 0; }
  static bool began_blank(std::uint64_t life) { return life % 4 == 3; }
  void load();
  void take_file(Instant now, const BookFile& file);
  void on_put(Instant now, node::Peer from, Put put);
  [[nodiscard]] Role role_of(node::Peer peer) const;  // A gateway's own connections come as a user's do.
  void on_proposal(node::Peer from, Proposal proposal);
  void answer_proposals();
  void on_page(NodeId from, const Page& page);
  void follow();
  void answer();
  void save();

  node::Host& host_;
  const site::SitePtr& site_;
  Volume volume_;
  node::Worker* worker_ = nullptr;
  Book book_ = blank_book(volume_);
  AccessRules access_rules_;
  std::optional<Duration> expired_at_;
  ReportTimeline synced_;
  std::optional<std::uint64_t> place_when_read_;  // When it had read all that the others have.
  // 0 until the file has been tried. Then odd if it was read, and even if it is unusable.
  // Its second bit is set too if there was none.
  std::uint64_t life_ = 0;
  bool is_busy_ = false, is_caught_up_ = false, has_saved_catch_up_ = false, knows_losses_ = false;
  bool has_read_most_ = false;
  Duration retry_at_{};

  std::uint64_t saved_place_ = 0;
  std::optional<std::size_t> file_bytes_;  // As Entry::bytes counts. Nothing if it must be written anew.
  std::map<node::Peer, std::uint64_t> unsaved_puts_, saving_puts_;
  std::map<node::Peer, Waiting> waiting_;
  std::map<node::Peer, Proposed> proposed_;
  // On their present links. To any other peer it is news that this keeper has caught up, whenever it asks.
  std::set<node::Peer> told_caught_up_;
  std::map<NodeId, Followed> followed_;
};

}  // namespace meridian::logbook
