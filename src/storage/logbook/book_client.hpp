#pragma once

#include <deque>
#include <functional>
#include <set>

#include "logbook/book.hpp"
#include "logbook/links.hpp"

namespace meridian::logbook {

// A live copy of the logbook's entries about one span, from all its keepers at once. It also writes to them.
class BookClient : public LinkListener {
 public:
  // `on_news` is called for each entry that another has written, and may be empty. It isn't called for an
  // event until the copy has first settled, as a store that was away may have an old version.
  BookClient(Links& network, Span span, std::function<void(const Entry&)> on_news = {}, Volume volume = {})
      : network_(network), wanted_(span), span_(span), on_news_(std::move(on_news)), volume_(volume) {}

  void on_link_up(NodeId store) override;
  void on_link_down(NodeId store) override;
  void on_message(NodeId store, ByteView message) override;
  void take(const Entry& entry);  // As if a store had sent it.

  [[nodiscard]] const Book& book() const { return book_; }

  // It is offered until three keepers have synced it, merged with whatever else waits under its key.
  void put(const Entry& entry) { put_all({entry}); }
  void put_all(std::vector<Entry> entries);
  [[nodiscard]] std::size_t unsaved() const { return outbox_.by_place().size(); }
  [[nodiscard]] std::uint64_t last_put() const { return outbox_.last_place(); }
  [[nodiscard]] bool has_saved_through(std::uint64_t put) const { return put <= saved_through_; }
  [[nodiscard]] bool is_cut_off() const;  // So many keepers have failed that three aren't left.

  [[nodiscard]] bool has_heard() const;      // All that some keeper has.
  [[nodiscard]] bool has_read_most() const;  // Three keepers, caught up or not.
  [[nodiscard]] bool is_whole() const;       // It has every entry that is saved.
  [[nodiscard]] bool is_settled() const;     // It is whole, or every keeper has answered or failed.

 private:
  struct Sent {
    std::uint64_t place = 0;
    std::size_t bytes = 0;
    bool was_last = false;  // Of the outbox.
  };
  struct Link {
    Cursor cursor;
    bool is_ready = false, is_read = false, is_caught_up = false, has_failed = false;
    // Places in the outbox. The keeper has the entries up to `synced`. A put may have been merged into a
    // later entry than those, so it is known to have all puts only up to `complete`.
    std::uint64_t sent = 0, synced = 0, complete = 0;
    std::deque<Sent> unsynced;
    std::size_t unsynced_bytes = 0;
  };

  void begin_afresh();
  void offer(NodeId store);
  void on_synced(NodeId store, std::uint64_t place);
  [[nodiscard]] std::uint64_t reached_by_three(std::uint64_t Link::* place) const;
  [[nodiscard]] std::ptrdiff_t count_keepers(bool (*is_such)(const Link&)) const;

  Links& network_;
  Span wanted_, span_;  // The latter is asked for, and reaches back to the start of every open event.
  bool is_widening_ = false, has_settled_ = false;
  std::set<Entry::Key> untold_;
  std::function<void(const Entry&)> on_news_;
  Volume volume_;
  Book book_ = blank_book(volume_);
  // A place is the number of its Put. If it overflows, its note of what was dropped is saved with the rest.
  Book outbox_;
  std::uint64_t saved_through_ = 0;
  std::map<NodeId, Link> links_;
};

}  // namespace meridian::logbook
