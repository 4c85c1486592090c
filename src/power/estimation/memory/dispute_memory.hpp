#pragma once

#include <boost/container/flat_map.hpp>
#include <optional>
#include <set>

#include "estimation/memory/named_channels.hpp"

namespace meridian::estimation {

// Of a finding on a signed channel.
constexpr bool begins_dispute(Reason reason) {
  return reason == Reason::contradicts_neighbours || reason == Reason::sole_witness ||
         reason == Reason::outvoted_by_signed;
}

// Remembers which signed channels other stations contradicted. The estimates may be anyone's, of any version
// and model, and in any order. Time ends no dispute, as it mends no sensor. Only an estimate that has nothing
// against the channel does: see OpenDisputes.
class DisputeMemory {
 public:
  void learn(const grid::Model& model, Instant time, std::span<const Finding> findings);
  // Sets `disputed`, `contradicted_at`, `on_trial` and `unvouched`.
  void recall(const grid::Model& model, Instant time, Remembered& remembered) const;

  // Those that nothing has ended yet.
  [[nodiscard]] std::vector<ChannelName> standing() const;
  void restore(std::span<const ChannelName> channels);

  // Between these two it may lack disputes. A signed station is then unvouched until an estimate has nothing
  // against it, since that estimate's solver either knew better or tested it.
  void begin_doubt() { vouched_.emplace(); }
  void end_doubt() { vouched_.reset(); }

 private:
  struct Entry {
    Instant since, last_seen;
    Instant until = Instant::max();             // When an estimate next had nothing against it.
    std::optional<grid::ChannelIndex> channel;  // In the model that it last learnt from. -1 if it has none.
  };

  void turn_to(const grid::Model& model);

  boost::container::flat_map<ChannelName, Entry> entries_;  // Each estimate goes through all of them.
  // Every replica learns from every version, and the model's own tables have left the cache by then.
  std::optional<Digest> model_;
  std::vector<bool> is_signed_;  // By channel.
  std::vector<bool> stations_;   // Those that are signed, or have an entry from when they were.
  Instant latest_;
  Duration interval_ = Duration::max();  // From the timestamp before that.
  std::optional<std::set<StationId>> vouched_;
};

}  // namespace meridian::estimation
