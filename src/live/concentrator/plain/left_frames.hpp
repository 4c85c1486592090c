#pragma once

// Frames that an earlier process left as they came from their devices: those that it held, and those that it
// had yet to read as it hung. A successor moves them to its spool, and `roster salvage` to another's.

#include "agent/session_file.hpp"
#include "concentrator/save/spool_record.hpp"
#include "site/site.hpp"

namespace meridian::concentrator {

struct Leavings {
  // A stream may have several, the oldest first. Their arrivals go by the present boot's clock.
  std::vector<agent::SavedSession> sessions;
  std::vector<std::string> files;   // Those with frames, which may go once these are in a spool.
  std::vector<std::string> damage;  // What can't be read.
};

std::string session_file_of(const std::string& stream);
// It blocks. Throws DiskError if the folder can't be listed.
Leavings read_leavings(Disk& disk, station::ClockReading now);

struct LeavingsContext {
  const site::Site& site;
  const site::NodeSpec& reader;    // That left them.
  bool takes_any_station = false;  // Otherwise only those that listed the reader at about that time.
  Reading now;
  Duration arrivals_now{};  // The same moment, on the arrivals' clock.
};

// Splits each frame by its stream's last configuration and the model of its own time, as a held frame is for
// the archive. It blocks, as it unpacks every model since the oldest. Returns the streams that no model
// knows.
std::set<std::string> file_leavings(const Leavings& leavings, const LeavingsContext& context,
                                    const std::function<void(const SpoolRecord&)>& on_record);

}  // namespace meridian::concentrator
