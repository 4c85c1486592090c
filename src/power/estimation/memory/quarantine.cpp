#include "estimation/memory/quarantine.hpp"

#include <algorithm>
#include <utility>

namespace meridian::estimation {
namespace {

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
  std::erase_if(held_, [&](std::int32_t index) {
    Record& record = records_[index];
    record.is_listed = record.release > now;
    return !record.is_listed;
  });
}

void Quarantine::convict(std::int32_t index, Instant now) {
  // A solver's turns can be far apart: under overload, at a low rate of frames, or if it makes corrections.
  count_conviction(index, now, std::clamp(last_turn_, now - term_min, now - conviction_memory));
}

// One that is no newer than the last changes nothing, so it may be heard again.
bool Quarantine::hear_conviction(std::int32_t index, Instant time) {
  const Record& record = record_of(index);
  return record.release <= time && record.last_conviction < time &&
         count_conviction(index, time, time - conviction_memory);
}

// True if it is held, for having been convicted or held `lately` too.
bool Quarantine::count_conviction(std::int32_t index, Instant time, Instant lately) {
  Record& record = record_of(index);
  if (record.last_conviction == time) return false;
  const bool again = std::max(record.last_conviction, record.release) >= lately;
  record.last_conviction = std::max(record.last_conviction, time);
  if (!again) return false;
  if (!std::exchange(record.is_listed, true)) held_.push_back(index);
  if (record.release <= time) record.held_from = time;
  const Instant earliest = record.last_conviction + term_min;
  record.release = earliest + (release_interval - earliest.time_since_epoch() % release_interval);
  return true;
}

void Quarantine::clear(std::int32_t index, Instant now) {
  Record& record = record_of(index);
  if (record.last_conviction < now - conviction_memory) record.release = std::min(record.release, now);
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
