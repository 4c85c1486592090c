#pragma once

#include <deque>
#include <map>

#include "client/record.hpp"
#include "logbook/entry.hpp"

namespace meridian::alarms {

// Keeps a gateway's last seconds of estimates unread, for as long as a gateway before it says that it has
// looked at them. When that stops, the detectors can begin before the moment at which it did.
class Standby {
 public:
  explicit Standby(int rank) { set_rank(rank); }

  // It keeps its estimates, and forgets the notes, as other gateways are now before it.
  void set_rank(int rank);
  void on_note(const std::string& name, logbook::Span looked_at) { notes_[name] = looked_at; }
  void keep(const client::Estimate& estimate);

  [[nodiscard]] bool is_needed() const;
  [[nodiscard]] bool is_relieved(Instant now) const;
  std::deque<client::Estimate> take() { return std::exchange(kept_, {}); }

 private:
  Duration patience_{}, kept_for_{};
  std::map<std::string, logbook::Span> notes_;
  std::deque<client::Estimate> kept_;
};

}  // namespace meridian::alarms
