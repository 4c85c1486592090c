#pragma once

#include <map>

#include "archive/upkeep_messages.hpp"

namespace meridian::archive {

// A set of windows, kept as spans that don't touch.
class WindowSet {
 public:
  using Span = WindowSpan;

  WindowSet() = default;
  explicit WindowSet(std::span<const Span> spans) {
    for (const Span span : spans) add(span);
  }
  explicit WindowSet(Span span) { add(span); }
  static WindowSet of(Window window) { return WindowSet(Span{window, window + 1}); }

  static WindowSet in_at_least(std::size_t count, std::span<const WindowSet> sets) {
    std::vector<WindowSet> in_so_many(count + 1);
    in_so_many.front().add({0, std::numeric_limits<Window>::max()});
    for (const WindowSet& set : sets) {
      for (std::size_t many = count; many > 0; --many)
        in_so_many[many].add(in_so_many[many - 1].shared_with(set));
    }
    return in_so_many.back();
  }

  // Returns whether any was new.
  bool add(Span span) {
    if (span.from >= span.until) return false;
    auto next = until_.upper_bound(span.from);
    if (next != until_.begin() && std::prev(next)->second >= span.from) {
      if ((--next)->second >= span.until) return false;
      span.from = next->first;
    }
    for (; next != until_.end() && next->first <= span.until; next = until_.erase(next))
      span.until = std::max(span.until, next->second);
    until_[span.from] = span.until;
    return true;
  }

  // Returns whether any was there.
  bool remove(Span span) {
    bool found = false;
    while (span.from < span.until && overlaps(span)) {
      const auto last = std::prev(until_.lower_bound(span.until));
      const auto [from, until] = *last;
      until_.erase(last);
      add({from, span.from});
      add({span.until, until});
      found = true;
    }
    return found;
  }

  void add(const WindowSet& other) {
    for (const auto& [from, until] : other.until_) add({from, until});
  }
  [[nodiscard]] WindowSet without(const WindowSet& other) const {
    WindowSet rest = *this;
    for (const auto& [from, until] : other.until_) rest.remove({from, until});
    return rest;
  }
  [[nodiscard]] WindowSet shared_with(const WindowSet& other) const { return without(without(other)); }

  [[nodiscard]] bool empty() const { return until_.empty(); }
  Window take_first() {
    const auto [from, until] = *until_.begin();
    until_.erase(from);
    add({from + 1, until});
    return from;
  }

  // The last span that starts before the window.
  [[nodiscard]] std::optional<Span> before(Window window) const {
    auto span = until_.lower_bound(window);
    if (span == until_.begin()) return std::nullopt;
    --span;
    return Span{span->first, span->second};
  }
  [[nodiscard]] bool overlaps(Span span) const {
    const std::optional<Span> last = before(span.until);
    return last && last->until > span.from;
  }

  [[nodiscard]] bool contains(Window window) const { return overlaps({window, window + 1}); }

  [[nodiscard]] std::vector<Span> spans() const {
    std::vector<Span> spans;
    spans.reserve(until_.size());
    for (const auto& [from, until] : until_) spans.push_back({from, until});
    return spans;
  }

 private:
  std::map<Window, Window> until_;  // By a span's first window.
};

}  // namespace meridian::archive
