#pragma once

#include <algorithm>

#include "base/codec.hpp"

namespace meridian::archive {

// Appends what a Writer would, for scalars and views. That makes room for each field by itself, which takes
// several times as long as copying a frame.
template <class... Values>
void write_at_once(Bytes& out, const Values&... values) {
  const auto size_of = []<class T>(const T& value) {
    if constexpr (Scalar<T>) {
      return sizeof value;
    } else {
      return sizeof(std::uint32_t) + value.size();
    }
  };
  const std::size_t start = out.size();
  out.resize(start + (size_of(values) + ...));
  std::uint8_t* at = out.data() + start;
  const auto put_scalar = [&at](auto value) {
    std::memcpy(at, &value, sizeof value);
    at += sizeof value;
  };
  const auto put = [&]<class T>(const T& value) {
    if constexpr (Scalar<T>) {
      put_scalar(value);
    } else {
      put_scalar(static_cast<std::uint32_t>(value.size()));
      at = std::copy(value.begin(), value.end(), at);  // GCC 12 makes a loop over bytes of ranges::copy.
    }
  };
  (put(values), ...);
}

}  // namespace meridian::archive
