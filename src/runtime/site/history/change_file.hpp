#pragma once

// For a program that must tell a change that it can't read from one that it never had.

#include <map>

#include "site/history/change.hpp"

namespace meridian::site {

std::string file_name_of(const Change& change);
ChangePtr decode_change_file(ByteView bytes);  // Throws Malformed.
// Notes each failure to read, by the file's name.
std::vector<ChangePtr> read_changes(Disk& disk, std::map<std::string, std::string>& failures);
// Throws Error if the folder has one that can't be read, and that isn't `known` from elsewhere.
void require_readable_changes(const std::filesystem::path& folder, const std::vector<ChangePtr>& known);

// load_site and open_site throw at such a change. These pass over it with a warning, and are for a caller
// that will fetch it from the nodes, or that can do nothing else.
SitePtr load_site_despite_damage(const std::filesystem::path& folder);
SitePtr open_site_despite_damage(const std::filesystem::path& folder);

}  // namespace meridian::site
