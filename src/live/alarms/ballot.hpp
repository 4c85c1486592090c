#pragma once

#include <set>

#include "logbook/links.hpp"
#include "logbook/terms.hpp"

namespace meridian::alarms {

// Puts one proposal at a time to the logbook's keepers, until enough of them have taken it.
class Ballot final : public logbook::LinkListener {
 public:
  explicit Ballot(logbook::Links& links) : links_(links) {}

  void open(Duration now, logbook::Term term, std::string head = {},
            Instant reached = {});  // In place of any other.
  void close() { proposal_.reset(); }

  void on_link_up(NodeId store) override;
  void on_link_down(NodeId store) override;
  void on_message(NodeId store, ByteView message) override;

  [[nodiscard]] bool is_open() const { return proposal_.has_value(); }
  // The rest are of one that is open.
  [[nodiscard]] logbook::Term term() const { return proposal_.value().term; }
  [[nodiscard]] Duration opened_at() const { return opened_at_; }
  [[nodiscard]] bool is_carried() const;
  // The latest that the keepers have shown.
  [[nodiscard]] logbook::Term latest_term() const { return latest_term_; }
  [[nodiscard]] std::string_view latest_head() const { return logbook::head_in(latest_head_); }

 private:
  void offer(NodeId store);

  logbook::Links& links_;
  std::optional<logbook::Proposal> proposal_;
  std::uint64_t number_ = 0;
  Duration opened_at_{};
  std::set<NodeId> idle_;  // They are linked, and owe no answer. So nothing piles up before a slow store.
  std::set<NodeId> ayes_;
  logbook::Term latest_term_;
  std::string latest_head_;
};

}  // namespace meridian::alarms
