#pragma once

// Between stores.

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

// An errand of a store that reaches too few keepers to count the copies itself.
struct AskSavedSummaries {
  static constexpr std::uint8_t kind = 0xCC;
  std::uint64_t id = 0;
  Family family;
  Window page = 0;
  std::uint64_t print = 0;  // Of the asker's page.
  MERIDIAN_FIELDS(id, family, page, print)
};

// The windows whose editions the sender has seen on three machines. None unless its page has that print.
struct SavedSummaries {
  static constexpr std::uint8_t kind = 0xCD;
  std::uint64_t id = 0;
  std::vector<WindowSpan> windows;
  MERIDIAN_FIELDS(id, windows)
};

}  // namespace meridian::store
