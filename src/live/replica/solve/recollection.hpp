#pragma once

#include "estimation/memory/frozen_memory.hpp"
#include "estimation/topology/branch_memory.hpp"
#include "node/node.hpp"

namespace meridian::estimator {

// The one memory of switched branches that all of a replica's solvers go by, whatever their model. Replicas
// share it through the estimates that they decide, and each keeps it on disk against a restart of them all.
class Recollection {
 public:
  Recollection(node::Host& host, SlotRate rate);

  // It found no file, and hasn't been given the stores' last estimates yet.
  [[nodiscard]] bool is_blank() const { return is_blank_; }
  [[nodiscard]] std::optional<Instant> first_decided() const { return first_decided_; }
  void on_stored(const grid::Model& model, Instant time, std::span<const estimation::Finding> findings) {
    memory_.learn(model, time, findings);
  }
  void on_restored() { is_blank_ = false; }

  // Ours, which the next timestamp may need before it is decided.
  void on_solved(const grid::Model& model, Instant time, std::span<const estimation::Finding> findings);
  void on_decided(const grid::Model& model, Instant time, std::span<const estimation::Finding> findings);

  [[nodiscard]] estimation::Remembered recall(const grid::Model& model, const estimation::Readings& readings);

 private:
  using Names = std::vector<estimation::BranchMemory::Name>;

  void save(Instant time);
  [[nodiscard]] std::vector<grid::StationIndex> find_unread(const grid::Model& model,
                                                            const estimation::Readings& readings) const;

  SlotRate rate_;
  Disk& disk_;
  node::Worker& worker_;
  estimation::BranchMemory memory_;
  estimation::FrozenMemory frozen_;  // Not kept on disk, as half a second of readings shows it again.
  bool disk_busy_ = false;
  bool is_blank_ = true;
  std::optional<Names> saved_;
  std::map<Slot, std::vector<StationId>>
      silent_;  // In each of the last estimates known, in increasing order.
  std::optional<Instant> first_decided_;
  Instant saved_at_;
  Instant latest_decided_;
  int timestamps_decided_ = 0;
};

}  // namespace meridian::estimator
