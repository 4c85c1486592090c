#pragma once

// What stores ask each other to keep the cost of comparing flat, and to give up surplus copies.

#include "archive/messages.hpp"

namespace meridian::archive {

// Windows are grouped in pages, the unit of a store's catalogue and of an outline.
constexpr Window page_windows = 512;
constexpr Window page_start(Window window) { return window - window % page_windows; }

struct WindowSpan {
  Window from = 0;
  Window until = 0;
  MERIDIAN_FIELDS(from, until)
  bool operator==(const WindowSpan&) const = default;
};

struct AskOutline {
  static constexpr std::uint8_t kind = 0x58;
  std::uint64_t id = 0;
  std::uint64_t since = 0;  // The `changes` of an earlier reply on this link, or 0 for every page.
  MERIDIAN_FIELDS(id, since)
};

// A survey by pages, of those that have changed.
struct Outline {
  static constexpr std::uint8_t kind = 0x59;
  std::uint64_t id = 0;
  std::uint64_t changes = 0;
  std::vector<WindowSummary> pages;  // Each is named by its first window.
  std::vector<WindowSpan> expired;
  std::optional<Instant> retention_time;  // As RetentionClock has it.
  MERIDIAN_FIELDS(id, changes, pages, expired, retention_time)
};

// The reply is a Listing of the window's sealed blocks, or Unable if the store has other shards in force.
struct CheckBlocks {
  static constexpr std::uint8_t kind = 0x5A;
  std::uint64_t id = 0;
  Fingerprint shards;  // Of their members, in order.
  Window window = 0;
  std::vector<Stream> streams;  // These are first read from the disk, so that they are listed only if sound.
  MERIDIAN_FIELDS(id, shards, window, streams)
};

// A store has lost something of this window that no other store has.
struct Loss {
  std::uint64_t id = 0;  // Random, and never 0.
  Window window = 0;
  bool made_good = false;  // That store has since got it back. This is never undone.
  MERIDIAN_FIELDS(id, window, made_good)
};

// All that the sender knows of: first on every link, and then when there is news.
struct KnownLosses {
  static constexpr std::uint8_t kind = 0x5D;
  std::vector<Loss> losses;
  MERIDIAN_FIELDS(losses)
};

}  // namespace meridian::archive
