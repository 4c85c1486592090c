#pragma once

#include "base/disk.hpp"
#include "base/log.hpp"

namespace meridian::store {

// One bad inode mustn't stop a store. Such a file can't be read, removed or replaced, and counts as missing:
// what `use` would have returned is then empty.
template <class Use>
auto unless_unusable(const Use& use) -> decltype(use()) {
  try {
    return use();
  } catch (const FileUnusable& error) {
    log::warn("{}", error.what());
    return decltype(use())();
  }
}

}  // namespace meridian::store
