#pragma once

#include <deque>
#include <map>
#include <unordered_map>

#include "client/record.hpp"
#include "wire/compact_feed.hpp"

namespace meridian::client {

// Reads the pieces that come on one link, by the plans and names that came before them.
// All methods throw Malformed.
class PieceReader {
 public:
  explicit PieceReader(bool with_findings, bool for_relay = false)
      : with_findings_(with_findings), for_relay_(for_relay) {}

  void add(wire::Plan plan);
  void add(wire::TapPlan plan);
  void add(wire::Names names);
  // It checks the digest of a whole record, and otherwise each section's hash. The time is left to fill in.
  [[nodiscard]] Estimate read(wire::Piece piece) const;
  // Decodes and keeps it. Only `confirm` gives it out.
  void add(wire::Preview preview);
  [[nodiscard]] Estimate confirm(const wire::Confirmation& confirmation);
  // Those whose pieces come, under a model that has a plan.
  [[nodiscard]] const std::vector<CellId>& cells_under(const Digest& model) const;

 private:
  struct Cell {
    std::vector<wire::CellPlan::Chunk> chunks;
    Numbers numbers, positions, far_end_positions;
    wire::Transformers transformers;
    std::vector<wire::TapPlan::Section> tap_sections;
  };
  struct Known {
    Digest model{};
    CellId cell_count = 1;
    std::vector<CellId> cell_ids;
    std::vector<Cell> cells;
    std::unordered_map<std::uint64_t, wire::Names::Entry> names;

    [[nodiscard]] std::size_t index_of(CellId cell) const;
  };

  [[nodiscard]] std::size_t index_of(const Digest& model) const;

  bool with_findings_, for_relay_;
  std::deque<Known> known_;
  std::map<std::pair<CellId, Slot>, Estimate> previews_;
};

}  // namespace meridian::client
