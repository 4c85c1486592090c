#pragma once

// No node listens to a concentrator that was removed or replaced, as its machine may be in other hands. So
// the frames that wait on its disk reach the archive on an administrator's word, through other concentrators.

#include "operations/roster/cluster_watch.hpp"

namespace meridian::operations {

struct Salvaged {
  std::size_t frames = 0;      // Those that are saved.
  std::set<std::string> left;  // What isn't, and why.
};

// `folder` is the data folder of the concentrator `name`, and is only read. Throws Error.
Salvaged salvage_frames(const changes::ChangeClient& change_client, const std::string& name,
                        const std::filesystem::path& folder);

}  // namespace meridian::operations
