#pragma once

#include <nlohmann/json.hpp>

#include "alarms/entries.hpp"
#include "site/history/change.hpp"

namespace meridian::alarms {

// An acknowledgement is a change of the site, so it is the same everywhere and has an author.
inline site::AcknowledgeIncident acknowledgement_of(const std::string& id) { return {"event " + id}; }
site::ChangePtr acknowledgement_in(const site::Site& site, const Event& event);  // Null if there is none.

// `site` has the acknowledgements.
nlohmann::json describe(const Event& event, const site::Site& site);
nlohmann::json describe(const Found& found, const site::Site& site);
std::string describe(const analytics::BlindSpot& spot, Instant from, const site::Site& site);

// One line, which is safe to print whatever a limit is named.
std::string to_line(const Event& event, const site::Site& site, bool as_json);

}  // namespace meridian::alarms
