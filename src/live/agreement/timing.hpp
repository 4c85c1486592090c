#pragma once

#include <algorithm>

#include "base/time.hpp"

namespace meridian::agreement {

constexpr Duration heartbeat_interval = 20ms;
// No timestamp waits for this, so it needn't be tight.
constexpr Duration silence_max = 100ms;
// A node that is short of cores can stand still for this long, and its last word holds meanwhile.
constexpr Duration strained_silence_max = 500ms;
// One heartbeat is overdue.
constexpr Duration silence_suspect = 30ms;

// What a large value's copies take to leave its proposer, at a few Gbit/s, beyond what the fixed timeouts
// allow for. A retry or a fetch before then only adds more copies to the queue.
constexpr Duration sending_time(std::size_t value_bytes) {
  constexpr std::size_t small_bytes = 256 << 10;
  constexpr std::size_t bytes_per_us = 20;
  return std::chrono::microseconds((std::max(value_bytes, small_bytes) - small_bytes) / bytes_per_us);
}

// Late frames come for ten seconds, and the last correction takes a moment more.
constexpr Duration proposing_window = 11s;
// Voting goes on for longer. A gateway may already have seen a value decided, and the replicas must find that
// out too, so as to store it.
constexpr Duration voting_window = 16s;
// How long a gateway can still fetch a decided value.
constexpr Duration value_retention = 3s;

// How far ahead a horizon lies. Disks may stall for nearly this long unnoticed, and a replica that
// restarts sits out as long.
constexpr Duration horizon_lead = 4s;

}  // namespace meridian::agreement
