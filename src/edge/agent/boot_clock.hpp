#pragma once

#include "station/spool.hpp"

namespace meridian::agent {

// This machine's steady clock, which every process reads alike until the next boot.
station::ClockReading read_boot_clock();

}  // namespace meridian::agent
