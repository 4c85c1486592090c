#pragma once

// X.509 with P-256 keys. One authority signs every credential of a site. Every function throws Error.

#include <memory>
#include <optional>

#include "base/bytes.hpp"
#include "base/identity.hpp"
#include "base/time.hpp"

namespace meridian::trust {

// The longest that every browser accepts from a private authority.
constexpr std::chrono::days credential_life{825};

struct CertificateFacts {
  Identity identity;
  Instant expires;
};

struct IssuedCredential {
  CertificateFacts facts;
  std::string pem;  // The certificate, then its private key.
};

// A certificate with its private key. Safe to share between threads.
class Holder {
 public:
  // `pem` has both; `source` stands for it in errors.
  Holder(std::string_view pem, const std::string& source);

  [[nodiscard]] CertificateFacts facts() const;
  [[nodiscard]] Bytes certificate_der() const;
  [[nodiscard]] std::string certificate_pem() const;
  [[nodiscard]] Bytes sign(ByteView message) const;

  // For an authority. The credential serves as client and as server; `host`, if not empty, is the name or
  // address at which clients may expect it. The serial number begins with `epoch`, unless that is 0.
  [[nodiscard]] IssuedCredential issue(Role role, const std::string& name, const std::string& host,
                                       Instant now, Duration life = credential_life,
                                       std::uint32_t epoch = 0) const;

 private:
  struct Parts;
  std::shared_ptr<const Parts> parts_;
};

// The epoch in which a node's certificate was issued, by its serial number. 0 for any other certificate, and
// for one that an earlier release issued.
std::uint32_t epoch_of_node(std::string_view serial);

// A new authority's certificate, then its private key.
std::string make_authority_pem(Instant now);

// A certificate that an authority has issued. Safe to share between threads.
class Signer {
 public:
  [[nodiscard]] const CertificateFacts& facts() const;
  [[nodiscard]] bool has_signed(ByteView message, ByteView signature) const;

 private:
  friend class Verifier;
  struct Parts;
  std::shared_ptr<const Parts> parts_;
};

// Checks against the certificates of one or more authorities. Safe to share between threads.
class Verifier {
 public:
  Verifier(std::string_view authority_pem, const std::string& source);

  // Who signed the message; nothing if the signature is wrong or the certificate is no authority's.
  // Dates are left to the caller: a record stays valid after its signer's certificate has expired.
  [[nodiscard]] std::optional<CertificateFacts> signer_of(ByteView message, ByteView certificate_der,
                                                          ByteView signature) const;
  // For many messages of one signer. Nothing if the certificate is no authority's.
  [[nodiscard]] std::optional<Signer> accept(ByteView certificate_der) const;
  [[nodiscard]] Instant first_made() const;  // The first of the authorities, rounded down to a second.
  [[nodiscard]] Instant expires() const;     // The last of the authorities.

 private:
  struct Parts;
  std::shared_ptr<const Parts> parts_;
};

}  // namespace meridian::trust
