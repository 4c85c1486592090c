#pragma once

#include "base/error.hpp"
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

// Ends a partner's connection with the trust in it.
class PartnerWatch {
 public:
  // Call it at least once a second, with the steady clock. It reads files, and throws Error.
  void review(Duration now, const net::Tls& tls, const ssl_st* session) {
    if (net::has_expired(session, wall_clock())) throw Error("its certificate has expired");
    tls.refresh();
    if (tls.still_trusts(session)) return doubted_since_.reset();
    if (!doubted_since_) doubted_since_ = now;
    if (now - *doubted_since_ >= copying_time) throw Error("its certificate is no longer the partner's");
  }

 private:
  static constexpr Duration copying_time = 500ms;  // A file that is being copied over is empty for a moment.

  std::optional<Duration> doubted_since_;
};

}  // namespace meridian::devices
