#include <gtest/gtest.h>

#include "base/error.hpp"
#include "trust/certificates.hpp"
#include "trust/hex.hpp"
#include "trust/signing.hpp"

namespace meridian::trust {
namespace {

const Instant now{1'800'000'000s};
const ByteView message = as_bytes("frame");
const ByteView other_message = as_bytes("frames");

TEST(Signing, AcceptsOnlyTheSignedMessageUnderTheRightKey) {
  const SigningKey key(random_secret());
  const Signature signature = key.sign(message);
  EXPECT_TRUE(verify_signature(key.public_key(), message, signature));
  EXPECT_FALSE(verify_signature(key.public_key(), other_message, signature));
  EXPECT_FALSE(verify_signature(SigningKey(random_secret()).public_key(), message, signature));
  EXPECT_FALSE(verify_signature(key.public_key(), message, ByteView(signature).first(63)));
  EXPECT_FALSE(verify_signature({}, message, signature));
}

TEST(Mac, KeysDifferByStationAndKeyId) {
  const Secret secret = random_secret();
  const Mac mac = compute_mac(derive_mac_key(secret, 1, 2), message);
  EXPECT_TRUE(verify_mac(derive_mac_key(secret, 1, 2), message, mac));
  EXPECT_FALSE(verify_mac(derive_mac_key(secret, 2, 1), message, mac));
  EXPECT_FALSE(verify_mac(derive_mac_key(secret, 1, 3), message, mac));
  EXPECT_FALSE(verify_mac(derive_mac_key(secret, 1, 2), other_message, mac));
  EXPECT_FALSE(verify_mac(derive_mac_key(secret, 1, 2), message, ByteView(mac).first(8)));
}

TEST(Hex, ReadsOnlyWholeKeys) {
  const Secret secret = random_secret();
  EXPECT_EQ(parse_key(to_hex(secret)), secret);
  EXPECT_FALSE(parse_key(to_hex(secret).substr(2)));
  EXPECT_FALSE(parse_key(std::string(64, 'g')));
}

TEST(Certificates, NameTheirHolderOnlyUnderTheirOwnAuthority) {
  const Holder authority(make_authority_pem(now), "authority");
  const IssuedCredential issued = authority.issue(Role::operator_, "ana", "", now);
  const Holder ana(issued.pem, "ana");
  const Verifier verifier(authority.certificate_pem(), "authority");

  const auto signer = verifier.signer_of(message, ana.certificate_der(), ana.sign(message));
  ASSERT_TRUE(signer);
  EXPECT_EQ(signer->identity.role, Role::operator_);
  EXPECT_EQ(signer->identity.name, "ana");
  EXPECT_EQ(signer->identity.serial, issued.facts.identity.serial);
  EXPECT_EQ(signer->expires, now + credential_life);
  EXPECT_FALSE(verifier.signer_of(other_message, ana.certificate_der(), ana.sign(message)));
  EXPECT_FALSE(verifier.signer_of(message, message, ana.sign(message)));
  EXPECT_FALSE(Verifier(make_authority_pem(now), "other")
                   .signer_of(message, ana.certificate_der(), ana.sign(message)));

  const Holder promoted(ana.issue(Role::administrator, "ana", "", now).pem, "promoted");
  EXPECT_FALSE(verifier.signer_of(message, promoted.certificate_der(), promoted.sign(message)));
  EXPECT_THROW(Holder(authority.certificate_pem(), "no key"), Error);
}

}  // namespace
}  // namespace meridian::trust
