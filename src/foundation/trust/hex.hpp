#pragma once

#include <sodium.h>

#include <algorithm>
#include <optional>

#include "base/bytes.hpp"

namespace meridian::trust {

// Nothing unless `text` is pairs of hexadecimal digits.
inline std::optional<Bytes> parse_hex(std::string_view text) {
  Bytes bytes(text.size() / 2);
  if (bytes.empty() ||
      sodium_hex2bin(bytes.data(), bytes.size(), text.data(), text.size(), nullptr, nullptr, nullptr) != 0) {
    return std::nullopt;
  }
  return bytes;
}

// The same for exactly 32 bytes.
inline std::optional<Digest> parse_key(std::string_view text) {
  Digest key{};
  const auto bytes = parse_hex(text);
  if (!bytes || bytes->size() != key.size()) return std::nullopt;
  std::ranges::copy(*bytes, key.begin());
  return key;
}

}  // namespace meridian::trust
