#include "estimation/memory/quarantine.hpp"

#include <algorithm>
#include <utility>

namespace meridian::estimation {
namespace {

constexpr int convictions_needed = 2;
constexpr Duration conviction_memory = 250ms;
constexpr Duration term_min = 1500ms;
// Releases fall on shared instants, as a retrial costs a round however many are in it.
constexpr Duration release_interval = 750ms;

}  // namespace

Quarantine::Record& Quarantine::record_of(std::int32_t index) {
  if (index >= std::ssize(records_)) records_.resize(index + 1);
  return records_[index];
}

void Quarantine::release_due(Instant now) {
  last_turn_ = std::exchange(turn_, now);
  std::erase_if(held_, [&](std::int32_t index) { return record_of(index).release <= now; });
}

void Quarantine::convict(std::int32_t index, Instant now) {
  Record& record = record_of(index);
  if (record.last_conviction == now) return;
  // A solver's turns can be far apart: under overload, at a low rate of frames, or if it makes corrections.
  const Instant lately = std::clamp(last_turn_, now - term_min, now - conviction_memory);
  const bool again = std::max(record.last_conviction, record.release) >= lately;
  record.convictions = again ? std::min(record.convictions + 1, convictions_needed) : 1;
  record.last_conviction = now;
  if (record.convictions < convictions_needed) return;
  const Instant earliest = now + term_min;
  if (record.release <= now) {
    held_.push_back(index);
    record.held_from = now;
  }
  record.release = earliest + (release_interval - earliest.time_since_epoch() % release_interval);
}

void Quarantine::clear(std::int32_t index, Instant now) {
  Record& record = record_of(index);
  if (now - record.last_conviction > conviction_memory) record.release = std::min(record.release, now);
}

std::vector<std::int32_t> Quarantine::held_at(Instant time) const {
  std::vector<std::int32_t> held = held_;
  std::erase_if(held, [&](std::int32_t index) {
    const Record& record = records_[index];
    return time <= record.held_from || record.release <= time;
  });
  return held;
}

}  // namespace meridian::estimation
