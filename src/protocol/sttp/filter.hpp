#pragma once

// Filter expressions, by which a subscriber chooses signals or rows of metadata. Statements are parted by
// semicolons, and each is a signal's id, key or "point tag", a bare condition, or
//
//   FILTER [TOP n] table WHERE condition [ORDER BY column [ASC|DESC], ...]
//
// A condition has comparisons, LIKE, IN and IS NULL, joined by AND, OR, NOT and brackets. Letter case counts
// only with ===, !== and BINARY. Arithmetic and functions are refused.

#include "sttp/metadata_tables.hpp"

namespace meridian::sttp {

constexpr std::size_t filter_cells_max = 50'000'000;  // That one filter may read: a few seconds' work.
constexpr int filter_depth_max = 32;
constexpr std::size_t filter_word_bytes_max = 500;

// For each table, the rows that any statement chooses, in order and once each, or nothing if no statement is
// about it. A statement that names no table is about the first. Throws Error, saying what is wrong.
std::vector<std::optional<Rows>> apply_filter(std::string_view filter, std::span<const Table> tables);

}  // namespace meridian::sttp
