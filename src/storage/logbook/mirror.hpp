#pragma once

#include <set>

#include "logbook/book.hpp"
#include "net/stream.hpp"

namespace meridian::logbook {

// A live copy of the logbook's entries about one span, from all its keepers at once. It also writes to them.
class Mirror {
 public:
  // `on_news` is called on the loop for each entry that another has written, and may be empty.
  Mirror(net::Loop& loop, site::SitePtr site, net::TlsPtr tls, Span span,
         std::function<void(const Entry&)> on_news = {}, Volume volume = {}, std::size_t shard = 0);

  void set_site(site::SitePtr site) { site_ = std::move(site); }
  [[nodiscard]] const Book& book() const { return book_; }

  // It is offered until three keepers have synced it.
  void put(const Entry& entry, bool has_more = false);
  [[nodiscard]] std::size_t unsaved() const { return outbox_.size(); }
  [[nodiscard]] std::vector<Entry> unsaved_entries() const;
  [[nodiscard]] bool has_room_for(std::size_t entries) const;  // Otherwise the oldest are given up.
  [[nodiscard]] std::uint64_t last_put() const { return last_number_; }
  // Only for SCADA's reports, of which none takes another's place.
  [[nodiscard]] bool has_saved_through(std::uint64_t put) const {
    return outbox_.empty() || outbox_.begin()->first > put;
  }

  [[nodiscard]] bool has_heard() const;   // All that some keeper has.
  [[nodiscard]] bool is_whole() const;    // It has every entry that is saved.
  [[nodiscard]] bool is_settled() const;  // It is whole, or every keeper has answered or failed.

  // For a loop that nothing else runs. False if the time ran out.
  bool run_until(Duration patience, const std::function<bool()>& condition);

 private:
  struct Link {
    std::unique_ptr<net::Stream> stream;
    Cursor cursor;
    Duration next_dial{};
    bool is_ready = false, is_read = false, is_caught_up = false, has_failed = false;
  };
  struct Unsaved {
    Entry entry;
    std::set<NodeId> synced_at;
  };

  void tend();
  void dial(const site::NodeSpec& store, Link& link);
  void on_message(NodeId store, Link& link, ByteView message);
  void drop(NodeId store);

  net::Loop& loop_;
  site::SitePtr site_;
  net::TlsPtr tls_;
  Span span_;
  std::function<void(const Entry&)> on_news_;
  Volume volume_;
  std::size_t shard_;
  Book book_;
  std::map<std::uint64_t, Unsaved> outbox_;  // By the number of its Put.
  std::uint64_t last_number_ = 0;
  std::map<NodeId, Link> links_;
  net::Timer timer_{loop_, [this] { tend(); }};
};

}  // namespace meridian::logbook
