#pragma once

#include "archive/quorum.hpp"
#include "archive/shards.hpp"
#include "archive/window_set.hpp"

namespace meridian::archive {

// What is summarised together: the frames of one shard, or the estimates of one cell. When a running site
// moves to groups, its estimates change their shards, so the later ones are a family of their own.
struct Family {
  static constexpr std::uint32_t first_cell = 1 << 16;
  static constexpr std::uint32_t regrouped = 1 << 17;

  std::uint32_t number = 0;
  MERIDIAN_FIELDS(number)
  auto operator<=>(const Family&) const = default;

  static Family of_shard(std::size_t shard) { return {static_cast<std::uint32_t>(shard)}; }
  static Family of_cell(CellId cell) { return {first_cell + cell - 1}; }
  static Family of_stream(Stream stream, const site::Site& site);  // As `original`.
  static std::vector<Family> all_of(const site::Site& site);
  static std::vector<Family> all_of_cell(CellId cell, const site::Site& site);  // In order of time.

  [[nodiscard]] Family original() const { return {number & ~regrouped}; }
  [[nodiscard]] bool is_of_estimates() const { return number >= first_cell; }
  [[nodiscard]] CellId cell() const { return static_cast<CellId>(original().number - first_cell + 1); }
};

// Where a family's blocks and summaries are.
struct FamilyHome {
  FamilyHome(Family family, const site::Site& site);  // Throws Malformed for one that the site can't have.

  [[nodiscard]] bool reaches_page(Window page) const {
    return page < windows.until && windows.from < page + page_windows;
  }

  WindowSpan windows{0, window_end};
  std::set<std::size_t> shards;
  std::size_t own_shard = 0;    // That of its keepers.
  std::set<NodeId> stores;      // Any of them may hold its blocks, so each keeps the summaries' labels.
  std::vector<NodeId> keepers;  // One shard's five, which keep the summaries. The first that can makes them.
};

}  // namespace meridian::archive
