#pragma once

#include <deque>
#include <set>

#include "logbook/book.hpp"
#include "net/stream.hpp"

namespace meridian::logbook {

// A live copy of the logbook's entries about one span, from all its keepers at once. It also writes to them.
class Mirror {
 public:
  // `on_news` is called on the loop for each entry that another has written, and may be empty. It isn't
  // called for an event until the mirror has first settled, as a store that was away may have an old version.
  Mirror(net::Loop& loop, site::SitePtr site, net::TlsPtr tls, Span span,
         std::function<void(const Entry&)> on_news = {}, Volume volume = {}, std::size_t shard = 0);

  void set_site(site::SitePtr site) { site_ = std::move(site); }
  [[nodiscard]] const Book& book() const { return book_; }

  // It is offered until three keepers have synced it, merged with whatever else waits under its key.
  void put(const Entry& entry) { put_all({entry}); }
  void put_all(std::vector<Entry> entries);
  [[nodiscard]] std::size_t unsaved() const { return outbox_.by_place().size(); }
  [[nodiscard]] std::vector<Entry> unsaved_entries() const;
  [[nodiscard]] std::uint64_t last_put() const { return outbox_.last_place(); }
  [[nodiscard]] bool has_saved_through(std::uint64_t put) const { return put <= saved_through_; }
  [[nodiscard]] bool is_cut_off() const;  // So many keepers have failed that three aren't left.

  [[nodiscard]] bool has_heard() const;      // All that some keeper has.
  [[nodiscard]] bool has_read_most() const;  // Three keepers, caught up or not.
  [[nodiscard]] bool is_whole() const;       // It has every entry that is saved.
  [[nodiscard]] bool is_settled() const;     // It is whole, or every keeper has answered or failed.

  // For a loop that nothing else runs. False if the time ran out.
  bool run_until(Duration patience, const std::function<bool()>& condition);

 private:
  struct Sent {
    std::uint64_t place = 0;
    std::size_t bytes = 0;
    bool was_last = false;  // Of the outbox.
  };
  struct Link {
    std::unique_ptr<net::Stream> stream;
    Cursor cursor;
    Duration next_dial{};
    bool is_ready = false, is_read = false, is_caught_up = false, has_failed = false;
    // Places in the outbox. The keeper has the entries up to `synced`. A put may have been merged into a
    // later entry than those, so it is known to have all puts only up to `complete`.
    std::uint64_t sent = 0, synced = 0, complete = 0;
    std::deque<Sent> unsynced;
    std::size_t unsynced_bytes = 0;
  };

  void tend();
  void dial(const site::NodeSpec& store, Link& link);
  void on_message(Link& link, ByteView message);
  void take(const Entry& entry);
  void begin_afresh();
  void drop(NodeId store);
  void offer(Link& link);
  void on_synced(Link& link, std::uint64_t place);
  [[nodiscard]] std::uint64_t reached_by_three(std::uint64_t Link::* place) const;

  net::Loop& loop_;
  site::SitePtr site_;
  net::TlsPtr tls_;
  Span wanted_, span_;  // The latter is asked for, and reaches back to the start of every open event.
  bool is_widening_ = false, has_settled_ = false;
  std::set<Entry::Key> untold_;
  std::function<void(const Entry&)> on_news_;
  Volume volume_;
  std::size_t shard_;
  Book book_;
  // A place is the number of its Put. If it overflows, its note of what was dropped is saved with the rest.
  Book outbox_;
  std::uint64_t saved_through_ = 0;
  std::map<NodeId, Link> links_;
  net::Timer timer_{loop_, [this] { tend(); }};
  net::Timer widen_{loop_, [this] { begin_afresh(); }};
};

}  // namespace meridian::logbook
