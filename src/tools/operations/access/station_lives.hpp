#pragma once

// A station's number can go to another station, whose secrets aren't for the first one's machine. So a bundle
// goes by which station a certificate was issued to, and not by the number.

#include "site/history/history.hpp"

namespace meridian::operations {

// Of every certificate, revoked or not, that was issued to the latest station of its number. A renewal keeps
// the station, and so does the rollback of the very removal that revoked its certificate. Any other
// certificate that comes with a model is a new station's.
std::set<std::string> serials_of_current_stations(const site::Site& site);

// The stations' certificates that a change revoked, if it issued them no other.
std::vector<Identity> stations_removed_by(const site::Site& site, const Digest& change);

}  // namespace meridian::operations
