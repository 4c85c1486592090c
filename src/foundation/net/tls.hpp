#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>

#include "base/identity.hpp"
#include "base/time.hpp"

struct ssl_st;
struct ssl_ctx_st;

namespace meridian::net {

using SslPtr = std::unique_ptr<ssl_st, void (*)(ssl_st*)>;

// One holder's TLS 1.3 settings: both ends must show a certificate from the site's authority.
// A replaced credential file is used from the next connection on. Safe to share between threads.
class Tls {
 public:
  enum class Peers : std::uint8_t {
    of_the_site,
    // Another organisation's, which may speak TLS 1.2. In place of an authority, the credential names a file
    // of the very certificates that they may show. They have no Identity.
    pinned,
  };

  // Of a client's handshake that either end broke off with an alert. It is called on the handshake's thread.
  using OnRefusal = std::function<void(const std::string& address, const std::string& cause)>;

  explicit Tls(Credential credential, Peers peers = Peers::of_the_site,
               OnRefusal on_refusal = {});  // Throws Error.

  [[nodiscard]] Peers peers() const { return peers_; }

  [[nodiscard]] SslPtr new_session() const;
  // Changes when the holder's or the authority's file is replaced, also by one with an earlier time.
  using Version = std::array<std::filesystem::file_time_type, 2>;
  [[nodiscard]] Version version() const;

  // Loads the files if they have been replaced, as new_session does.
  void refresh() const;
  // These two touch no file.
  [[nodiscard]] Version loaded_version() const;
  // Whether the certificate that let this session's peer in is among those that are loaded. True of a peer
  // that showed no certificate.
  [[nodiscard]] bool still_trusts(const ssl_st* session) const;

 private:
  [[nodiscard]] std::shared_ptr<ssl_ctx_st> context() const;

  Credential credential_;
  Peers peers_;
  OnRefusal on_refusal_;
  mutable std::mutex loading_;   // Guards the next.
  mutable std::string failure_;  // Of the last load.
  mutable std::mutex mutex_;     // Guards the next two, and is never held while a file is read.
  mutable Version loaded_version_;
  mutable std::shared_ptr<ssl_ctx_st> context_;
};

using TlsPtr = std::shared_ptr<const Tls>;

// Nothing unless the other end showed a valid certificate with a known role.
std::optional<Identity> peer_identity(const ssl_st* session);

// The first moment at which the other end's certificate is no longer valid. Never, if it showed none.
Instant expiry_of(const ssl_st* session);
// Whether the other end showed a certificate whose time is over.
bool has_expired(const ssl_st* session, Instant now);

// Takes this thread's latest OpenSSL error, in words.
std::string take_tls_error();

}  // namespace meridian::net
