#pragma once

#include <algorithm>
#include <deque>
#include <optional>
#include <ranges>

#include "base/prefetch.hpp"
#include "wire/station_link.hpp"

namespace meridian::station {

// Values by sequence number, added in order and erased in any. Its memory goes by how many it has, and not by
// how far apart they are, so a frame can wait however many pass it.
template <class Value>
class Ledger {
 public:
  struct Entry {
    wire::Sequence sequence = 0;
    std::optional<Value> value;  // Nothing once it is erased.
  };

  [[nodiscard]] std::size_t size() const { return size_; }

  void add(wire::Sequence sequence, Value value) {
    entries_.push_back({sequence, std::move(value)});
    ++size_;
  }

  // Null if it has none.
  Value* find(wire::Sequence sequence) {
    const auto entry = place_of(sequence);
    return entry != entries_.end() && entry->sequence == sequence && entry->value ? &*entry->value : nullptr;
  }

  // It must have one.
  void erase(wire::Sequence sequence) {
    place_of(sequence)->value.reset();
    --size_;
  }

  // In order, with some that are erased. `erase` leaves the range valid.
  auto from(wire::Sequence sequence) { return std::ranges::subrange(place_of(sequence), entries_.end()); }
  [[nodiscard]] const std::deque<Entry>& all() const { return entries_; }

  // Starts loading the oldest and newest few, which in calm are all.
  void prefetch() const {
    if (entries_.empty()) return;
    prefetch_object(entries_.front());
    prefetch_object(entries_.back());
  }

  // Gives back the memory of erased values.
  void tidy() {
    constexpr std::size_t erased_kept = 1024;
    while (!entries_.empty() && !entries_.front().value) entries_.pop_front();
    if (entries_.size() > 2 * size_ + erased_kept)
      std::erase_if(entries_, [](const Entry& entry) { return !entry.value; });
  }

 private:
  auto place_of(wire::Sequence sequence) {
    if (entries_.empty() || sequence > entries_.back().sequence) return entries_.end();
    // The latest are nearly always consecutive.
    const wire::Sequence later = entries_.back().sequence - sequence;
    if (later < entries_.size()) {
      const auto guess = entries_.end() - 1 - static_cast<std::ptrdiff_t>(later);
      if (guess->sequence == sequence) return guess;
    }
    return std::ranges::lower_bound(entries_, sequence, {}, &Entry::sequence);
  }

  std::deque<Entry> entries_;
  std::size_t size_ = 0;
};

}  // namespace meridian::station
