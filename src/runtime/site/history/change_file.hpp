#pragma once

// For a node, which must tell a change that it can't read from one that it never had.

#include <map>

#include "site/history/change.hpp"

namespace meridian::site {

std::string file_name_of(const Change& change);
ChangePtr decode_change_file(ByteView bytes);  // Throws Malformed.
// Notes each failure to read, by the file's name.
std::vector<ChangePtr> read_changes(Disk& disk, std::map<std::string, std::string>& failures);

}  // namespace meridian::site
