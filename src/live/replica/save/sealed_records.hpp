#pragma once

// An estimator's files are runs of records, each with its size, its format and a checksum.

#include <functional>

#include "base/codec.hpp"
#include "base/disk.hpp"

namespace meridian::estimator {

constexpr std::uint8_t sealed_format = 1;

Bytes seal_content(ByteView content);

template <class... Fields>
Bytes seal(const Fields&... fields) {
  Bytes content;
  Writer{content}(sealed_format, fields...);
  return seal_content(content);
}

// Visits the fields of each sound record, and logs any damage. False if there is no such file.
bool for_each_sealed(Disk& disk, const std::string& name, const std::function<void(Reader&)>& visit);

}  // namespace meridian::estimator
