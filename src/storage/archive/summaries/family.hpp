#pragma once

#include "archive/quorum.hpp"
#include "archive/shards.hpp"

namespace meridian::archive {

// What is summarised together: the frames of one shard, or the estimates of one cell.
struct Family {
  static constexpr std::uint32_t first_cell = 1 << 16;

  std::uint32_t number = 0;
  MERIDIAN_FIELDS(number)
  auto operator<=>(const Family&) const = default;

  static Family of_shard(std::size_t shard) { return {static_cast<std::uint32_t>(shard)}; }
  static Family of_cell(CellId cell) { return {first_cell + cell - 1}; }
  static Family of_stream(Stream stream, const site::Site& site);

  [[nodiscard]] bool is_of_estimates() const { return number >= first_cell; }
  [[nodiscard]] CellId cell() const { return static_cast<CellId>(number - first_cell + 1); }
};

// Where a family's blocks and summaries are.
struct FamilyHome {
  FamilyHome(Family family, const site::Site& site);  // Throws Malformed for one that the site can't have.

  // Estimates from before a site had groups lie on stores that have no links to each other, and get none.
  Window first_window = 0;
  std::set<std::size_t> shards;
  std::size_t own_shard = 0;    // That of its keepers.
  std::set<NodeId> stores;      // Any of them may hold its blocks, so each keeps the summaries' labels.
  std::vector<NodeId> keepers;  // One shard's five, which keep the summaries. The first that can makes them.
};

}  // namespace meridian::archive
