#include "archive/block.hpp"

#include <algorithm>

#include "archive/write_at_once.hpp"

namespace meridian::archive {
namespace {

// Any total order will do, so the cheap test comes first.
std::strong_ordering compare_bytes(ByteView left, ByteView right) {
  if (left.size() != right.size() || left.empty()) return left.size() <=> right.size();
  return std::memcmp(left.data(), right.data(), left.size()) <=> 0;
}

std::strong_ordering compare_contents(const Item& left, const Item& right) {
  if (const auto order = std::tie(left.slot, left.tag) <=> std::tie(right.slot, right.tag); order != 0)
    return order;
  if (const auto order = compare_bytes(left.body, right.body); order != 0) return order;
  return compare_bytes(left.proof, right.proof);
}

std::strong_ordering compare_identities(const Item& left, const Item& right) {
  const auto order = compare_contents(left, right);
  return order != 0 ? order : left.standing <=> right.standing;
}

}  // namespace

Fingerprint fingerprint_of(ByteView bytes) {
  const Digest digest = sha256(bytes);
  return Reader(digest).read<Fingerprint>();
}

std::size_t Block::lower_bound(Slot slot) const {
  // Live frames and their second copies are at the end or just before it, which is still in the cache.
  constexpr int steps_max = 8;
  std::size_t end = size();
  for (int step = 0; step < steps_max; ++step, --end) {
    if (end == 0 || slot_at(end - 1) < slot) return end;
  }
  const std::span earlier(entries_.data(), end);
  return std::ranges::lower_bound(earlier, slot - first_slot_of(key_.window), {},
                                  [](const Entry& entry) -> Slot { return entry.place; }) -
         earlier.begin();
}

std::pair<std::size_t, bool> Block::locate(const Item& item) const {
  std::size_t index = lower_bound(item.slot);
  for (; index < size(); ++index) {
    if (const auto order = compare_identities((*this)[index], item); order >= 0) return {index, order == 0};
  }
  return {index, false};
}

std::optional<wire::Standing> Block::best_standing(const Item& item) const {
  for (std::size_t index = lower_bound(item.slot); index < size() && slot_at(index) == item.slot; ++index) {
    if (compare_contents((*this)[index], item) == 0) return entries_[index].standing;
  }
  return std::nullopt;
}

void Block::keep_best_standings(std::span<const NodeId> distrusted) {
  using enum wire::Standing;
  const auto is_distrusted = [&](const Entry& entry) {
    return std::ranges::count(distrusted, entry.via) > 0;
  };
  const auto is_void = [&](const Entry& entry) {
    return wire::disputes(entry.standing) && is_distrusted(entry);
  };
  std::size_t kept = 0;
  std::vector<std::size_t> marked;
  bool is_placed = false;  // By any verdict on the last content.
  for (std::size_t index = 0; index < size(); ++index) {
    const Entry& entry = entries_[index];
    const bool is_first = kept == 0 || compare_contents((*this)[kept - 1], (*this)[index]) != 0;
    is_placed = (is_placed && !is_first) || !wire::leaves_its_place_open(entry.standing);
    if (entry.standing == filed_earlier) {
      // Either copy may be the false one, and the earlier is deleted first, so a mark never takes one away.
      if (!is_first && !is_placed && !is_distrusted(entry)) marked.push_back(kept - 1);
    } else if (is_first) {
      entries_[kept++] = entry;
    } else if (Entry& best = entries_[kept - 1]; is_void(best)) {
      best = entry;
    } else if (wire::standing_of(best.delay_ms) == early && entry.standing <= late && !is_distrusted(entry)) {
      // A slow path sees a clock that is ahead as right, and a lying one a right clock as ahead. Nothing
      // tells which this is, so the item gets the one's delay and the other's standing.
      best.delay_ms = entry.delay_ms;
    }
  }
  entries_.resize(kept);
  for (Entry& entry : entries_) {
    if (!is_void(entry) || wire::timing_in(entry.delay_ms).is_moved) continue;
    entry.delay_ms = wire::code_of_presumed_time;
    entry.standing = presumed;
  }
  for (const std::size_t index : marked) entries_[index].standing = filed_earlier;
}

bool Block::insert(const Item& item) {
  MERIDIAN_CHECK(item.slot >= 0 && window_of(item.slot) == key_.window && item.proof.size() <= 255);
  const bool is_newest = size() == 0 || slot_at(size() - 1) < item.slot;
  const auto [index, present] = is_newest ? std::pair(size(), false) : locate(item);
  if (present) return false;
  const std::size_t at = data_.size();
  entries_.insert(entries_.begin() + static_cast<std::ptrdiff_t>(index),
                  {item.tag, static_cast<std::uint32_t>(at), static_cast<std::uint32_t>(item.body.size()),
                   static_cast<std::uint16_t>(item.slot % window_slots), false, false, item.via,
                   item.delay_ms, static_cast<std::uint8_t>(item.proof.size()), item.standing});
  data_.resize(at + item.body.size() + item.proof.size());
  auto* body = reinterpret_cast<std::uint8_t*>(data_.data()) + at;
  std::copy(item.proof.begin(), item.proof.end(), std::copy(item.body.begin(), item.body.end(), body));
  return true;
}

std::size_t Block::merge(const Block& other) {
  for (const Configuration& configuration : other.configurations_) add_configuration(configuration);
  std::size_t added = 0;
  for (std::size_t index = 0; index < other.size(); ++index) added += insert(other[index]) ? 1 : 0;
  return added;
}

void Block::reserve(std::size_t items, std::size_t bytes) {
  entries_.reserve(items);
  data_.reserve(bytes);
}

Block Block::copy_with_room() const {
  Block copy;
  copy.reserve(entries_.capacity(), data_.capacity());
  copy = *this;
  return copy;
}

const Configuration* Block::find_configuration(wire::ConfigTag tag) const {
  const auto found = std::ranges::find(configurations_, tag, &Configuration::tag);
  return found == configurations_.end() ? nullptr : &*found;
}

void Block::add_configuration(const Configuration& configuration) {
  if (find_configuration(configuration.tag) == nullptr) configurations_.push_back(configuration);
}

Fingerprint Block::fingerprint() const {
  Bytes identities;
  identities.reserve(data_.size() + size() * sizeof(Entry));
  for (std::size_t index = 0; index < size(); ++index) {
    const Item item = (*this)[index];
    // A place has bits to spare, so blocks from before there were standings keep their fingerprints.
    const auto place =
        static_cast<std::uint16_t>(entries_[index].place + window_slots * static_cast<int>(item.standing));
    write_at_once(identities, place, item.tag, item.body, item.proof);
  }
  return fingerprint_of(identities);
}

}  // namespace meridian::archive
