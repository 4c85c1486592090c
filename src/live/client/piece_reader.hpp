#pragma once

#include <deque>
#include <map>

#include "client/record.hpp"
#include "client/subject_table.hpp"
#include "wire/compact_feed.hpp"

namespace meridian::client {

// Reads the pieces that come on one link, by the plans and names that came before them.
// All methods throw Malformed.
class PieceReader {
 public:
  explicit PieceReader(bool with_findings, bool for_relay = false)
      : with_findings_(with_findings), for_relay_(for_relay) {}

  void add(const wire::WantedCells& wanted);
  void add(wire::Plan plan);
  void add(wire::TapPlan plan);
  void add(wire::TapSteps steps);
  void add(wire::Names names);
  // It checks the digest of a whole record, and otherwise each section's hash. The time is left to fill in.
  [[nodiscard]] Estimate read(wire::Piece piece);
  // Decodes and keeps it. Only `confirm` gives it out.
  void add(wire::Preview preview);
  [[nodiscard]] Estimate confirm(const wire::Confirmation& confirmation);
  // Those whose pieces come, here or on other stripes' links, under a model that has a plan.
  [[nodiscard]] const std::vector<CellId>& cells_under(const Digest& model) const;

 private:
  struct Cell {
    std::vector<wire::CellPlan::Chunk> chunks;
    Numbers numbers, positions, far_end_positions;
    wire::Transformers transformers;
    std::vector<wire::TapPlan::Section> tap_sections;
  };
  // Nearly all fit in a quarter of a cache line.
  struct Name {
    static constexpr std::uint8_t unknown = 255, too_long = 254;
    StationId station = 0;
    std::uint8_t size = unknown;
    std::array<char, 13> text{};
  };
  struct Known {
    Digest model{};
    CellId cell_count = 1;
    std::vector<CellId> cell_ids, of_all_stripes;
    std::vector<Cell> cells;
    SubjectTable<Name> names;
    SubjectTable<std::string> long_names;

    [[nodiscard]] std::size_t index_of(CellId cell) const;
    std::vector<wire::NamedFinding> name(std::span<const estimation::Finding> findings, CellId cell);
  };

  [[nodiscard]] std::size_t index_of(const Digest& model) const;

  bool with_findings_, for_relay_;
  std::deque<Known> known_;
  std::optional<wire::WantedCells> wanted_;  // The last.
  std::map<std::pair<CellId, Slot>, Estimate> previews_;
};

}  // namespace meridian::client
