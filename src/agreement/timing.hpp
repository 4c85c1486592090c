#pragma once

#include "base/time.hpp"

namespace meridian::agreement {

constexpr Duration heartbeat_interval = 20ms;
// Three heartbeats and a late timer.
constexpr Duration silence_max = 70ms;

// Corrections are made for ten seconds; the rest lets the last of them finish.
constexpr Duration voting_window = 12s;
// How long a gateway can still fetch a decided value.
constexpr Duration value_retention = 3s;

// How far ahead a horizon lies. Disks may stall for nearly this long unnoticed, and a replica that
// restarts sits out as long.
constexpr Duration horizon_lead = 4s;

}  // namespace meridian::agreement
