#pragma once

#include "base/disk.hpp"

namespace meridian::concentrator {

// The cause of its failure, or nothing.
template <class Work>
std::string try_on_disk(const Work& work) {
  try {
    work();
    return {};
  } catch (const DiskError& error) {
    return error.what();
  }
}

}  // namespace meridian::concentrator
