#pragma once

#include <functional>
#include <map>
#include <set>

#include "logbook/messages.hpp"

namespace meridian::logbook {

// The newest version of each entry, in the order in which they came.
class Book {
 public:
  explicit Book(std::size_t bytes_max = 64 << 20) : bytes_max_(bytes_max) {}

  // False if it is no news. A book that is full drops its oldest finished entries, and notes that.
  // Incidents have an eighth of it, and past that the oldest of them go.
  bool merge(const Entry& entry);
  void forget_through(std::uint64_t place);
  void forget_if(const std::function<bool(const Entry&)>& is_past);

  [[nodiscard]] const Entry* find(const Entry::Key& key) const;
  [[nodiscard]] std::uint64_t place_of(const Entry::Key& key) const {  // 0 if it has none.
    return places_.contains(key) ? places_.at(key) : 0;
  }
  [[nodiscard]] const std::map<std::uint64_t, Entry>& by_place() const { return entries_; }
  [[nodiscard]] std::uint64_t last_place() const { return last_place_; }
  [[nodiscard]] std::size_t bytes() const { return bytes_; }
  [[nodiscard]] Page page(std::optional<Span> span, std::uint64_t after) const;  // With none, every entry.

 private:
  void insert(const Entry& entry);
  void erase(std::uint64_t place);
  void make_room();

  std::size_t bytes_max_, bytes_ = 0, incident_bytes_ = 0;
  std::uint64_t last_place_ = 0;
  std::map<std::uint64_t, Entry> entries_;
  std::map<Entry::Key, std::uint64_t> places_;
  std::set<std::pair<Instant, std::uint64_t>> incidents_;  // Their places, oldest first.
};

// No line of the record of access is dropped for room. Its writers' rations bound it.
inline Book blank_book(Volume volume) {
  return volume == Volume::access ? Book(std::numeric_limits<std::size_t>::max()) : Book();
}

}  // namespace meridian::logbook
