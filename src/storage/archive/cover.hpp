#pragma once

#include "archive/window_set.hpp"

namespace meridian::archive {

using SlotSet = WindowSet;
using SlotSpan = WindowSpan;
constexpr Slot no_end = std::numeric_limits<Slot>::max();

// The slots that somebody answers for. No disk can show that it is the latest, so the time for which most
// estimators stood stopped in good order, or had yet to start, is only presumed to have had no votes.
struct Cover {
  struct Spans {  // As it is sent and stored.
    std::vector<SlotSpan> whole, shown;
    MERIDIAN_FIELDS(whole, shown)
    bool operator==(const Spans&) const = default;
  };

  SlotSet whole;  // Shown or presumed.
  SlotSet shown;

  Cover() = default;
  explicit Cover(const Spans& spans) : whole(spans.whole), shown(spans.shown) {}
  [[nodiscard]] Spans spans() const { return {whole.spans(), shown.spans()}; }

  static Cover in_at_least(std::size_t count, std::span<const Cover> covers) {
    Cover common;
    for (SlotSet Cover::* part : {&Cover::whole, &Cover::shown}) {
      std::vector<SlotSet> sets;
      for (const Cover& cover : covers) sets.push_back(cover.*part);
      common.*part = SlotSet::in_at_least(count, sets);
    }
    return common;
  }

  void show(SlotSpan span) {
    whole.add(span);
    shown.add(span);
  }
  void presume(SlotSpan span) { whole.add(span); }
  void add(const Cover& other) {
    whole.add(other.whole);
    shown.add(other.shown);
  }
  void remove(SlotSpan span) {
    whole.remove(span);
    shown.remove(span);
  }

  [[nodiscard]] bool includes(const Cover& other) const {
    return other.whole.without(whole).empty() && other.shown.without(shown).empty();
  }
};

}  // namespace meridian::archive
