#pragma once

#include "logbook/book.hpp"
#include "store/retention/retention.hpp"

namespace meridian::store {

// The windows whose frames and estimates the grid's events keep for as long as their summaries. An attacker
// can raise events, so each day has a budget, and those that signed readings confirm have one of their own.
WindowSet protected_by_events(const logbook::Book& book, SlotRate rate);

// Between stores: all that the sender knows of, first on every link, and then what is new. Only from release
// 0.4.
struct ProtectedSpans {
  static constexpr std::uint8_t kind = 0xC9;
  std::vector<archive::WindowSpan> spans;
  MERIDIAN_FIELDS(spans)
};

// Tells Retention of those windows. Only five stores have the logbook, and the rest pass on their word.
class EventSpans {
 public:
  EventSpans(node::Host& host, const site::SitePtr& site, Retention& retention)
      : host_(host), site_(site), retention_(retention) {}

  void on_link_up(NodeId store) { untold_.insert(store); }
  void on_link_down(NodeId store);
  void on_message(const ProtectedSpans& message) { learn(WindowSet(message.spans)); }
  void on_tick(const logbook::Book* whole_book);  // Null unless this store has every saved entry.

 private:
  void learn(const WindowSet& windows);

  node::Host& host_;
  const site::SitePtr& site_;
  Retention& retention_;
  std::optional<WindowSet> known_;
  std::set<NodeId> untold_, told_;
  std::optional<std::uint64_t> book_place_;
  Duration next_look_{};  // By steady time.
};

}  // namespace meridian::store
