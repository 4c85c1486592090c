#pragma once

#include <fmt/format.h>

#include <memory>
#include <set>
#include <string>

#include "base/codec.hpp"

namespace meridian::site {

// Enough to know a change or a certificate again, among those that the site's authority has vouched for.
inline std::uint64_t print_of(const Digest& id) { return Reader(id).read<std::uint64_t>(); }
inline std::uint64_t print_of_serial(std::string_view serial) { return print_of(sha256(as_bytes(serial))); }

// The certificates that count for nothing, though the site's authority has signed them.
struct RevokedSerials {
  std::set<std::string> named;
  // A restored site can't name those that the lost one issued after the backup. So it takes only those that
  // it has on record, and those whose serial numbers begin with its epoch, which a node may have yet to hear
  // of. It also takes the nodes of a later restore, from which alone its users' bundles can learn of that.
  std::shared_ptr<const std::set<std::uint64_t>> on_record;
  std::uint32_t epoch = 0;

  [[nodiscard]] bool contains(const std::string& serial) const;
};

}  // namespace meridian::site
