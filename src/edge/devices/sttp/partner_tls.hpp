#pragma once

#include "net/tls.hpp"

namespace meridian::devices {

// It names a file and a service.
inline bool is_partner_name(std::string_view name) {
  return !name.empty() &&
         name.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789-_") == std::string_view::npos;
}

// For STTP in either direction. Partners swap certificates by hand, so ours is not one of the site's, which
// are renewed unasked. Throws Error.
inline net::TlsPtr partner_tls(const std::filesystem::path& site_folder, const std::string& partner) {
  const std::filesystem::path folder = site_folder / "partners";
  return std::make_shared<net::Tls>(Credential{folder / (partner + ".crt"), folder / "own.pem"},
                                    net::Tls::Peers::pinned);
}

}  // namespace meridian::devices
