#pragma once

// A store's trail says how far its disk has come, and which old windows it wrote to on the way. Stores and
// estimators keep every store's. So a disk that has gone back lacks part of its own trail, and that part
// names the windows whose receipts on it are out of date. Any two records of a trail can be joined, in any
// order.

#include "archive/window_set.hpp"

namespace meridian::archive {

struct Mark {
  std::uint64_t run = 0;  // Random, for each start of the store.
  // It rises with the store's steady clock, from the time of day or the highest that the store knows of.
  Instant beat;
  MERIDIAN_FIELDS(run, beat)
  bool operator==(const Mark&) const = default;
};

struct LateWrite {
  Mark mark;
  WindowSpan span;
  MERIDIAN_FIELDS(mark, span)
  bool operator==(const LateWrite&) const = default;
};

struct Trail {
  NodeId store = 0;
  Instant floor{};           // It was sure at this beat, with nothing at risk, so no earlier run matters.
  std::vector<Mark> runs{};  // The last mark of each since. A store tells one only once its disk has it.
  std::vector<LateWrite> late{};  // By beat. Old ones are joined, which only names more windows.
  MERIDIAN_FIELDS(store, floor, runs, late)

  [[nodiscard]] bool includes(Mark mark) const;
  [[nodiscard]] bool includes(const LateWrite& write) const;
  // The beat of the earliest mark that only the other knows of, leaving aside the present run.
  [[nodiscard]] std::optional<Instant> first_lacked(const Trail& other, std::uint64_t present_run) const;
  void add(const Trail& other);
};

// Between stores, estimators and gateways. An estimator answers the
// first on each link with all that it knows.
struct Trails {
  static constexpr std::uint8_t kind = 0x50;
  std::vector<Trail> all;
  MERIDIAN_FIELDS(all)

  [[nodiscard]] const Trail& of(NodeId store) const;  // An empty one if there is none.
  // The windows of the late writes that the other doesn't know of.
  [[nodiscard]] WindowSet news_for(const Trails& other) const;
  void add(const Trails& other);
};

}  // namespace meridian::archive
