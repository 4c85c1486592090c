#pragma once

// Between stores, and only from release 0.4.

#include "store/summaries/summary_files.hpp"

namespace meridian::store {

// The pages in which the sender's blocks or summaries have changed. The first on a link has all its pages.
struct ChangedPages {
  static constexpr std::uint8_t kind = 0xC8;
  std::vector<Window> pages;
  std::vector<Family> made;  // It has just made summaries of these.
  MERIDIAN_FIELDS(pages, made)
};

struct FetchSummaries {
  static constexpr std::uint8_t kind = 0xC6;
  std::uint64_t id = 0;
  Family family;
  bool with_tables = false;
  std::vector<Window> windows;
  MERIDIAN_FIELDS(id, family, with_tables, windows)
};

// The first few of those that it has.
struct FetchedSummaries {
  static constexpr std::uint8_t kind = 0xC7;
  std::uint64_t id = 0;
  std::vector<LabelledTable> summaries;
  MERIDIAN_FIELDS(id, summaries)
};

}  // namespace meridian::store
