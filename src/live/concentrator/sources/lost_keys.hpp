#pragma once

#include <set>

#include "concentrator/station.hpp"
#include "frames/proof.hpp"

namespace meridian::concentrator {

// A restored site lacks the keys that were made after its backup, and may have given their numbers again.
// Saved, a frame under such a key would count as forged for ever. Unanswered, it stays with its station.
class LostKeys {
 public:
  // A station's frames are checked until one shows that it has the site's key of that number.
  bool must_wait(const site::Site& site, const frames::Verifier& verifier, Station& station,
                 const frames::StationConfiguration& configuration, const wire::LinkFrame& frame);

 private:
  std::set<std::pair<StationId, std::uint16_t>> shown_;
  std::set<StationId> warned_of_;
};

}  // namespace meridian::concentrator
