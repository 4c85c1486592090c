#include "trust/certificates.hpp"

#include <arpa/inet.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <charconv>

#include "base/error.hpp"
#include "trust/signing.hpp"

namespace meridian::trust {
namespace {

template <auto Free>
struct Freer {
  void operator()(auto* pointer) const { Free(pointer); }
};
template <class T, auto Free>
using Owned = std::unique_ptr<T, Freer<Free>>;
using Certificate = Owned<X509, X509_free>;
using Key = Owned<EVP_PKEY, EVP_PKEY_free>;
using Bio = Owned<BIO, BIO_free>;
using DigestContext = Owned<EVP_MD_CTX, EVP_MD_CTX_free>;

constexpr std::chrono::years authority_life{25};
constexpr std::chrono::days backdating{1};  // For machines whose clocks are behind.

void require(bool succeeded, const char* step) {
  if (succeeded) return;
  const char* reason = ERR_reason_error_string(ERR_peek_last_error());
  ERR_clear_error();
  throw Error("could not {}: {}", step, reason != nullptr ? reason : "no reason given");
}

Bio reading(std::string_view text) {
  return Bio(BIO_new_mem_buf(text.data(), static_cast<int>(text.size())));
}

Certificate parse_certificate(std::string_view pem, const std::string& source) {
  Certificate certificate(PEM_read_bio_X509(reading(pem).get(), nullptr, nullptr, nullptr));
  ERR_clear_error();
  if (!certificate) throw Error("{}: holds no certificate", source);
  return certificate;
}

std::string to_pem(X509* certificate, EVP_PKEY* key) {
  const Bio out(BIO_new(BIO_s_mem()));
  require(PEM_write_bio_X509(out.get(), certificate) == 1, "write a certificate");
  if (key != nullptr) {
    require(PEM_write_bio_PrivateKey(out.get(), key, nullptr, nullptr, 0, nullptr, nullptr) == 1,
            "write a key");
  }
  char* text = nullptr;
  const auto size = BIO_get_mem_data(out.get(), &text);
  return {text, static_cast<std::size_t>(size)};
}

std::string subject_entry(const X509* certificate, int which) {
  std::array<char, 256> text{};
  X509_NAME_get_text_by_NID(X509_get_subject_name(certificate), which, text.data(), text.size());
  return text.data();
}

Instant instant_of(const ASN1_TIME* time) {
  std::tm parts{};
  ASN1_TIME_to_tm(time, &parts);
  return Instant{std::chrono::seconds{timegm(&parts)}};
}

Instant expiry_of(const X509* certificate) { return instant_of(X509_get0_notAfter(certificate)); }

Key make_key() {
  Key key(EVP_EC_gen("P-256"));
  require(key != nullptr, "make a key");
  return key;
}

// It follows the epoch in a node's serial number, which could otherwise be any random one's beginning.
constexpr std::string_view node_mark = "NODE", node_mark_in_hex = "4E4F4445";

// Lacks its issuer, extensions and signature.
Certificate draft_certificate(EVP_PKEY* key, std::string_view unit, std::string_view name, Instant now,
                              Duration life, std::uint32_t epoch = 0) {
  Certificate certificate(X509_new());
  X509* draft = certificate.get();
  X509_set_version(draft, X509_VERSION_3);
  auto number = random_secret();
  for (unsigned i = 0; epoch != 0 && i < sizeof epoch; ++i)
    number[i] = static_cast<std::uint8_t>(epoch >> (24 - 8 * i));
  if (const auto role = parse_role(unit); epoch != 0 && role && is_node(*role))
    std::ranges::copy(node_mark, number.begin() + sizeof epoch);
  const Owned<BIGNUM, BN_free> serial(BN_bin2bn(number.data(), 16, nullptr));
  BN_to_ASN1_INTEGER(serial.get(), X509_get_serialNumber(draft));
  ASN1_TIME_set(X509_getm_notBefore(draft), std::chrono::system_clock::to_time_t(now - backdating));
  ASN1_TIME_set(X509_getm_notAfter(draft), std::chrono::system_clock::to_time_t(now + life));
  for (const auto& [which, text] : {std::pair{NID_organizationalUnitName, unit}, {NID_commonName, name}}) {
    require(X509_NAME_add_entry_by_NID(X509_get_subject_name(draft), which, MBSTRING_UTF8,
                                       as_bytes(text).data(), static_cast<int>(text.size()), -1, 0) == 1,
            "name a certificate");
  }
  require(X509_set_pubkey(draft, key) == 1, "put a key in a certificate");
  return certificate;
}

using Extensions = std::vector<std::pair<int, std::string>>;

void finish_certificate(X509* draft, const Extensions& extensions, X509* issuer, EVP_PKEY* issuer_key) {
  X509_set_issuer_name(draft, X509_get_subject_name(issuer));
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer, draft, nullptr, nullptr, 0);
  for (const auto& [which, value] : extensions) {
    const Owned<X509_EXTENSION, X509_EXTENSION_free> extension(
        X509V3_EXT_conf_nid(nullptr, &context, which, value.c_str()));
    require(extension && X509_add_ext(draft, extension.get(), -1) == 1, "extend a certificate");
  }
  require(X509_sign(draft, issuer_key, EVP_sha256()) > 0, "sign a certificate");
}

std::string alternative_names(const std::string& host) {
  in6_addr address{};
  const bool numeric =
      inet_pton(AF_INET, host.c_str(), &address) == 1 || inet_pton(AF_INET6, host.c_str(), &address) == 1;
  return (numeric ? "IP:" : "DNS:") + host + (host == "127.0.0.1" ? ",DNS:localhost" : "");
}

std::optional<CertificateFacts> facts_of(const X509* certificate) {
  const auto role = parse_role(subject_entry(certificate, NID_organizationalUnitName));
  if (!role) return std::nullopt;
  const Owned<BIGNUM, BN_free> serial(ASN1_INTEGER_to_BN(X509_get0_serialNumber(certificate), nullptr));
  Bytes serial_bytes(BN_num_bytes(serial.get()));
  BN_bn2bin(serial.get(), serial_bytes.data());
  std::string hex = to_hex(serial_bytes);
  for (char& digit : hex) digit = static_cast<char>(std::toupper(digit));
  return CertificateFacts{Identity{*role, subject_entry(certificate, NID_commonName), hex},
                          expiry_of(certificate)};
}

}  // namespace

struct Holder::Parts {
  Certificate certificate;
  Key key;
  std::string source;
};

Holder::Holder(std::string_view pem, const std::string& source) {
  Certificate certificate = parse_certificate(pem, source);
  Key key(PEM_read_bio_PrivateKey(reading(pem).get(), nullptr, nullptr, nullptr));
  const bool paired = key && X509_check_private_key(certificate.get(), key.get()) == 1;
  ERR_clear_error();
  if (!paired) throw Error("{}: holds no private key for its certificate", source);
  parts_ = std::make_shared<Parts>(Parts{std::move(certificate), std::move(key), source});
}

CertificateFacts Holder::facts() const {
  const auto facts = facts_of(parts_->certificate.get());
  if (!facts) throw Error("{}: the certificate names no role", parts_->source);
  return *facts;
}

Bytes Holder::certificate_der() const {
  Bytes der(i2d_X509(parts_->certificate.get(), nullptr));
  std::uint8_t* end = der.data();
  i2d_X509(parts_->certificate.get(), &end);
  return der;
}

std::string Holder::certificate_pem() const { return to_pem(parts_->certificate.get(), nullptr); }

Bytes Holder::sign(ByteView message) const {
  const DigestContext context(EVP_MD_CTX_new());
  std::size_t size = EVP_PKEY_get_size(parts_->key.get());
  Bytes signature(size);
  require(EVP_DigestSignInit(context.get(), nullptr, EVP_sha256(), nullptr, parts_->key.get()) == 1 &&
              EVP_DigestSign(context.get(), signature.data(), &size, message.data(), message.size()) == 1,
          "sign");
  signature.resize(size);
  return signature;
}

IssuedCredential Holder::issue(Role role, const std::string& name, const std::string& host, Instant now,
                               Duration life, std::uint32_t epoch) const {
  const Key key = make_key();
  const Certificate certificate = draft_certificate(key.get(), to_string(role), name, now, life, epoch);
  Extensions extensions{{NID_basic_constraints, "critical,CA:FALSE"},
                        {NID_key_usage, "critical,digitalSignature"},
                        {NID_ext_key_usage, "clientAuth,serverAuth"},
                        {NID_subject_key_identifier, "hash"},
                        {NID_authority_key_identifier, "keyid"}};
  if (!host.empty()) extensions.emplace_back(NID_subject_alt_name, alternative_names(host));
  finish_certificate(certificate.get(), extensions, parts_->certificate.get(), parts_->key.get());
  return {*facts_of(certificate.get()), to_pem(certificate.get(), key.get())};
}

std::uint32_t epoch_of_node(std::string_view serial) {
  constexpr std::size_t digits = 8;
  std::uint32_t epoch = 0;
  const std::string_view head = serial.substr(0, digits);
  if (serial.substr(head.size()).starts_with(node_mark_in_hex))
    std::from_chars(head.data(), head.data() + head.size(), epoch, 16);
  return epoch;
}

std::string make_authority_pem(Instant now) {
  const Key key = make_key();
  // Browsers confuse two authorities of one name, so each site's has its own.
  const std::string name = "Meridian site " + to_hex(random_secret()).substr(0, 12);
  const Certificate certificate = draft_certificate(key.get(), "authority", name, now, authority_life);
  finish_certificate(certificate.get(),
                     {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                      {NID_key_usage, "critical,keyCertSign,cRLSign"},
                      {NID_subject_key_identifier, "hash"}},
                     certificate.get(), key.get());
  return to_pem(certificate.get(), key.get());
}

struct Verifier::Parts {
  std::vector<Certificate> authorities;
};

Verifier::Verifier(std::string_view authority_pem, const std::string& source) {
  const auto parts = std::make_shared<Parts>();
  const Bio text = reading(authority_pem);
  while (X509* next = PEM_read_bio_X509(text.get(), nullptr, nullptr, nullptr))
    parts->authorities.emplace_back(next);
  ERR_clear_error();
  if (parts->authorities.empty()) throw Error("{}: holds no certificate", source);
  parts_ = parts;
}

Instant Verifier::first_made() const {
  return instant_of(X509_get0_notBefore(parts_->authorities.front().get())) + backdating;
}

Instant Verifier::expires() const { return expiry_of(parts_->authorities.back().get()); }

struct Signer::Parts {
  Certificate certificate;
  CertificateFacts facts;
};

const CertificateFacts& Signer::facts() const { return parts_->facts; }

bool Signer::has_signed(ByteView message, ByteView signature) const {
  const DigestContext context(EVP_MD_CTX_new());
  const bool good = EVP_DigestVerifyInit(context.get(), nullptr, EVP_sha256(), nullptr,
                                         X509_get0_pubkey(parts_->certificate.get())) == 1 &&
                    EVP_DigestVerify(context.get(), signature.data(), signature.size(), message.data(),
                                     message.size()) == 1;
  ERR_clear_error();  // Left there, an error would be taken for that of this thread's next TLS call.
  return good;
}

std::optional<Signer> Verifier::accept(ByteView certificate_der) const {
  const std::uint8_t* next = certificate_der.data();
  Certificate certificate(d2i_X509(nullptr, &next, static_cast<long>(certificate_der.size())));
  const auto issued_it = [&](const Certificate& authority) {
    return X509_verify(certificate.get(), X509_get0_pubkey(authority.get())) == 1;
  };
  const bool good = certificate && std::ranges::any_of(parts_->authorities, issued_it);
  ERR_clear_error();
  const std::optional<CertificateFacts> facts = good ? facts_of(certificate.get()) : std::nullopt;
  if (!facts) return std::nullopt;
  Signer signer;
  signer.parts_ = std::make_shared<Signer::Parts>(Signer::Parts{std::move(certificate), *facts});
  return signer;
}

std::optional<CertificateFacts> Verifier::signer_of(ByteView message, ByteView certificate_der,
                                                    ByteView signature) const {
  const std::optional<Signer> signer = accept(certificate_der);
  return signer && signer->has_signed(message, signature) ? std::optional(signer->facts()) : std::nullopt;
}

}  // namespace meridian::trust
