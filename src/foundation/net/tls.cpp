#include "net/tls.hpp"

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include "base/error.hpp"
#include "base/log.hpp"
#include "net/socket.hpp"

namespace meridian::net {
namespace {

bool holds(X509_STORE* store, const X509* certificate) {
  STACK_OF(X509)* all = X509_STORE_get1_all_certs(store);
  bool found = false;
  for (int i = 0; i < sk_X509_num(all); ++i)
    found = found || X509_cmp(sk_X509_value(all, i), certificate) == 0;
  sk_X509_pop_free(all, X509_free);
  return found;
}

// Whoever issued a pinned certificate has issued others too, so the issuer counts for nothing.
int verify_pinned(X509_STORE_CTX* check, void* /*unused*/) {
  if (holds(X509_STORE_CTX_get0_store(check), X509_STORE_CTX_get0_cert(check)))
    return X509_verify_cert(check);
  X509_STORE_CTX_set_error(check, X509_V_ERR_CERT_REJECTED);
  return 0;
}

std::shared_ptr<SSL_CTX> empty_context(Tls::Peers peers) {
  std::shared_ptr<SSL_CTX> owner(SSL_CTX_new(TLS_method()), SSL_CTX_free);
  SSL_CTX* context = owner.get();
  SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION);
  SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256:TLS_CHACHA20_POLY1305_SHA256");
  // No resumption: every connection shows its certificate, so that a revocation can't be dodged.
  SSL_CTX_set_num_tickets(context, 0);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_mode(context, SSL_MODE_NO_AUTO_CHAIN);
  // Or an encrypted key would be asked for on the terminal.
  SSL_CTX_set_default_passwd_cb(context, [](char*, int, int, void*) { return -1; });
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  if (peers == Tls::Peers::pinned) {
    SSL_CTX_set_min_proto_version(context, TLS1_2_VERSION);
    SSL_CTX_set_cipher_list(context, "ECDHE+AESGCM:ECDHE+CHACHA20");
    SSL_CTX_set_options(context, SSL_OP_NO_TICKET | SSL_OP_NO_RENEGOTIATION);
    SSL_CTX_set_purpose(context, X509_PURPOSE_ANY);
    X509_STORE_set_flags(SSL_CTX_get_cert_store(context), X509_V_FLAG_PARTIAL_CHAIN);
    SSL_CTX_set_cert_verify_callback(context, verify_pinned, nullptr);
  }
  return owner;
}

void load_authority(SSL_CTX* context, const Credential& credential, Tls::Peers peers) {
  if (SSL_CTX_load_verify_file(context, credential.authority_file.c_str()) != 1) {
    throw Error("{}: can't load the {}'s certificate: {}", credential.authority_file,
                peers == Tls::Peers::pinned ? "partner" : "authority", take_tls_error());
  }
}

void load_holder(SSL_CTX* context, const Credential& credential) {
  if (SSL_CTX_use_certificate_file(context, credential.holder_file.c_str(), SSL_FILETYPE_PEM) != 1 ||
      SSL_CTX_use_PrivateKey_file(context, credential.holder_file.c_str(), SSL_FILETYPE_PEM) != 1) {
    throw Error("{}: can't load the credential: {}", credential.holder_file, take_tls_error());
  }
}

std::shared_ptr<SSL_CTX> load_context(const Credential& credential, Tls::Peers peers) {
  std::shared_ptr<SSL_CTX> context = empty_context(peers);
  load_authority(context.get(), credential, peers);
  load_holder(context.get(), credential);
  return context;
}

// When one of the two files can't be loaded. Our own credential stays, but a partner is trusted only for what
// its file holds now.
std::shared_ptr<SSL_CTX> with_present_partner(SSL_CTX* before, const Credential& credential) {
  std::shared_ptr<SSL_CTX> context = empty_context(Tls::Peers::pinned);
  SSL_CTX_use_certificate(context.get(), SSL_CTX_get0_certificate(before));
  SSL_CTX_use_PrivateKey(context.get(), SSL_CTX_get0_privatekey(before));
  SSL_CTX_load_verify_file(context.get(), credential.authority_file.c_str());
  ERR_clear_error();
  return context;
}

Tls::Version version_of(const Credential& credential) {
  std::error_code ignored;
  return {std::filesystem::last_write_time(credential.holder_file, ignored),
          std::filesystem::last_write_time(credential.authority_file, ignored)};
}

std::string subject_field(const X509* certificate, int field) {
  std::array<char, 256> text{};
  X509_NAME_get_text_by_NID(X509_get_subject_name(certificate), field, text.data(), text.size());
  return text.data();
}

}  // namespace

Tls::Tls(Credential credential, Peers peers, OnRefusal on_refusal)
    : credential_(std::move(credential)),
      peers_(peers),
      on_refusal_(std::move(on_refusal)),
      loaded_version_(version_of(credential_)),
      context_(load_context(credential_, peers_)) {}

Tls::Version Tls::version() const { return version_of(credential_); }

Tls::Version Tls::loaded_version() const {
  const std::scoped_lock lock(mutex_);
  return loaded_version_;
}

std::shared_ptr<SSL_CTX> Tls::context() const {
  const std::scoped_lock lock(mutex_);
  return context_;
}

void Tls::refresh() const {
  const std::scoped_lock loading(loading_);
  const Version on_disk = version();
  // Mending a file's owner or mode doesn't change its time.
  if (on_disk == loaded_version() && failure_.empty()) return;
  std::shared_ptr<SSL_CTX> next = context();
  try {
    next = load_context(credential_, peers_);
    failure_.clear();
  } catch (const Error& error) {
    if (std::exchange(failure_, error.what()) != error.what())
      log::warn("{}{}", failure_,
                peers_ == Peers::pinned ? "" : "; going on with the credential loaded before");
    if (peers_ == Peers::pinned) next = with_present_partner(next.get(), credential_);
  }
  const std::scoped_lock lock(mutex_);
  if (failure_.empty()) loaded_version_ = on_disk;
  context_.swap(next);
}

SslPtr Tls::new_session() const {
  refresh();
  SslPtr session{SSL_new(context().get()), SSL_free};
  if (!on_refusal_) return session;
  // Whoever shakes hands holds this object.
  SSL_set_app_data(session.get(), &on_refusal_);
  SSL_set_info_callback(session.get(), [](const SSL* own, int where, int alert) {
    // OpenSSL calls it an error of decoding when a client just hangs up, as commands do with spare links.
    if ((where & SSL_CB_ALERT) == 0 || alert >> 8 != SSL3_AL_FATAL || (alert & 0xFF) == SSL_AD_DECODE_ERROR ||
        SSL_is_server(own) == 0 || SSL_is_init_finished(own) != 0)
      return;
    (*static_cast<const OnRefusal*>(SSL_get_app_data(own)))(
        address_of(remote_end_of(SSL_get_fd(own))).host,
        fmt::format("{}{}", (where & SSL_CB_READ) != 0 ? "the client says " : "",
                    SSL_alert_desc_string_long(alert)));
  });
  return session;
}

// It checks no signature, since a concentrator asks this of thousands of links at once.
bool Tls::still_trusts(const SSL* session) const {
  const std::shared_ptr<SSL_CTX> loaded = context();
  if (SSL_get_SSL_CTX(session) == loaded.get() || SSL_get0_peer_certificate(session) == nullptr) return true;
  const STACK_OF(X509)* chain = SSL_get0_verified_chain(session);
  if (sk_X509_num(chain) < 1) return false;
  return holds(SSL_CTX_get_cert_store(loaded.get()),
               sk_X509_value(chain, peers_ == Peers::pinned ? 0 : sk_X509_num(chain) - 1));
}

Instant expiry_of(const SSL* session) {
  const X509* certificate = SSL_get0_peer_certificate(session);
  if (certificate == nullptr) return Instant::max();
  std::tm last{};
  if (ASN1_TIME_to_tm(X509_get0_notAfter(certificate), &last) != 1) return Instant::min();
  return Instant{std::chrono::seconds{timegm(&last) + 1}};
}

bool has_expired(const SSL* session, Instant now) { return now >= expiry_of(session); }

std::optional<Identity> peer_identity(const SSL* session) {
  const X509* certificate = SSL_get0_peer_certificate(session);
  if (certificate == nullptr || SSL_get_verify_result(session) != X509_V_OK) return std::nullopt;
  const auto role = parse_role(subject_field(certificate, NID_organizationalUnitName));
  if (!role) return std::nullopt;
  BIGNUM* number = ASN1_INTEGER_to_BN(X509_get0_serialNumber(certificate), nullptr);
  char* serial = BN_bn2hex(number);
  Identity identity{*role, subject_field(certificate, NID_commonName), serial};
  OPENSSL_free(serial);
  BN_free(number);
  return identity;
}

std::string take_tls_error() {
  const unsigned long code = ERR_get_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(code)) return std::generic_category().message(ERR_GET_REASON(code));
  const char* reason = ERR_reason_error_string(code);
  return code != 0 && reason != nullptr ? reason : "closed by the other end";
}

}  // namespace meridian::net
