#include "base/bytes.hpp"

#include <fmt/format.h>
#include <openssl/evp.h>

#include "base/error.hpp"

namespace meridian {

Digest sha256(ByteView bytes) {
  Digest digest{};
  // SHA256() looks the method up under a lock at each call, which takes as long as hashing a kilobyte.
  static const EVP_MD* const method = EVP_MD_fetch(nullptr, "SHA256", nullptr);
  MERIDIAN_CHECK(EVP_Digest(bytes.data(), bytes.size(), digest.data(), nullptr, method, nullptr) == 1);
  return digest;
}

std::string to_hex(ByteView bytes) { return fmt::format("{:02x}", fmt::join(bytes, "")); }

}  // namespace meridian
