#pragma once

#include "archive/analog_blocks.hpp"
#include "archive/writer/replicator.hpp"

namespace meridian::store {

// Decides which of SCADA's analogs a store takes: none for a closed second, and no more than a grid needs.
class AnalogGate {
 public:
  explicit AnalogGate(const site::SitePtr& site) : site_(site) {}

  // Readers may have closed any second that ended before a restart.
  void on_start(Instant now);
  // False, and it closes none, if one of them has yet to end.
  bool close(Instant now, std::span<const Slot> slots);
  [[nodiscard]] bool is_closed(Instant now, Slot slot) const;
  // False if there is no room for the item beside those of its block, which may be null.
  bool charge(const archive::Item& item, const archive::Block* block);

 private:
  const site::SitePtr& site_;
  // The newest that were closed. One mark for all would stop analogs after a clock's leap ahead and back.
  std::set<Slot> closed_;
  std::map<std::int64_t, std::size_t> charged_bytes_;  // By period.
};

}  // namespace meridian::store
