#pragma once

#include <deque>
#include <map>

#include "client/record.hpp"
#include "client/subject_table.hpp"
#include "wire/compact_feed.hpp"
#include "wire/differences.hpp"

namespace meridian::client {

// Reads the pieces that come on one link, by the plans and names that came before them.
// All methods throw Malformed.
class PieceReader {
 public:
  explicit PieceReader(bool with_findings, bool for_relay = false)
      : with_findings_(with_findings), for_relay_(for_relay) {}

  // Before any piece, if the link's terms are that it takes differences.
  void keep_bases(bool for_corrections) {
    bases_kept_ = for_corrections ? wire::PieceAgainst::bases_kept : 1;
  }

  void add(const wire::WantedCells& wanted);
  void add(wire::Plan plan);
  void add(wire::TapPlan plan);
  void add(wire::TapSteps steps);
  void add(wire::Names names);
  // It checks the digest of a whole record, and otherwise each section's hash. The time is left to fill in.
  [[nodiscard]] Estimate read(wire::Piece piece);
  // It makes the piece's exact bytes again, and checks them in the same way.
  [[nodiscard]] Estimate read(wire::PieceAgainst coded);
  // Keeps a preview that it has read. Only `confirm` gives it out.
  void add_preview(Estimate estimate);
  [[nodiscard]] Estimate confirm(const wire::Confirmation& confirmation);
  // Those whose pieces come, here or on other stripes' links, under a model that has a plan.
  [[nodiscard]] const std::vector<CellId>& cells_under(const Digest& model) const;

 private:
  // By their numbers in the record. Those that the piece lacks are empty.
  using Sections = std::vector<wire::SectionView>;
  struct Base {
    Digest digest{};
    Bytes record;
    Sections sections;  // They point into that.
  };
  struct Cell {
    std::vector<wire::CellPlan::Chunk> chunks;
    Numbers numbers, positions, far_end_positions;
    wire::Transformers transformers;
    std::vector<wire::TapPlan::Section> tap_sections;
    std::deque<Base> bases;  // The newest first.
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
    std::vector<wire::NamedFinding> name(const wire::SectionNumbers& findings, CellId cell);
  };

  [[nodiscard]] std::size_t index_of(const Digest& model) const;
  Cell& cell_of(const wire::CompactRecord& record);
  // Calls `visit` with the number and the form of each section that a piece of this record has, in turn.
  void for_each_section(const wire::CompactRecord& record, const Cell& cell, const auto& visit) const;
  Estimate decode_piece(wire::Piece piece, wire::CompactRecord& record, Sections& sections);
  void keep(Cell& cell, Base base) const;

  bool with_findings_, for_relay_;
  std::size_t bases_kept_ = 0;
  std::deque<Known> known_;
  std::optional<wire::WantedCells> wanted_;  // The last.
  std::map<std::pair<CellId, Slot>, Estimate> previews_;
};

}  // namespace meridian::client
