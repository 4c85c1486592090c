// libsodium is the reference: every answer must be the same as its own.

#include "trust/verifying_key.hpp"

#include <gtest/gtest.h>
#include <openssl/bn.h>
#include <sodium.h>

#include <random>

#include "trust/curve25519_lanes.hpp"

namespace meridian::trust {
namespace {

using curve::Encoded;
using curve::Field;

class VerifyingKeys : public ::testing::Test {
 protected:
  template <class Array>
  Array draw() {
    Array bytes;
    for (std::uint8_t& byte : bytes) byte = static_cast<std::uint8_t>(random_());
    return bytes;
  }

  static void warm_up(const VerifyingKey& key) {
    for (int use = 0; use < 80; ++use) EXPECT_FALSE(key.verify({}, Signature{0xFF, 0xFF}));
  }

  static void expect_same(const VerifyingKey& key, ByteView public_key, ByteView message, ByteView signature,
                          bool good) {
    EXPECT_EQ(verify_signature(public_key, message, signature), good);
    EXPECT_EQ(key.verify(message, signature), good);
    // And in each place among others, of which every third is forged.
    static const SigningKey other(Secret{9});
    static const VerifyingKey others_key(other.public_key());
    static const std::array others{other.sign(as_bytes("forged")), other.sign({}), other.sign({})};
    static std::size_t calls = 0;
    if (!others_key.has_table()) warm_up(others_key);
    std::vector<VerifyingKey::Check> checks(2 + ++calls % 19);
    const std::size_t place = calls / 19 % checks.size();
    for (std::size_t i = 0; i < checks.size(); ++i)
      checks[i] =
          i == place ? key.begin_check(message, signature) : others_key.begin_check({}, others[i % 3]);
    for (const curve::lanes::Kind kind : curve::lanes::supported()) {
      std::vector<VerifyingKey::Check> finished = checks;
      VerifyingKey::finish_checks(finished, kind);
      for (std::size_t i = 0; i < checks.size(); ++i)
        EXPECT_EQ(finished[i].good, i == place ? good : i % 3 != 0) << "kind " << static_cast<int>(kind);
    }
  }

  std::mt19937_64 random_{1};
};

TEST_F(VerifyingKeys, AcceptWhatWasSignedAndNothingOneBitAway) {
  for (int keys = 0; keys < 12; ++keys) {
    const SigningKey signer(draw<Secret>());
    const VerifyingKey key(signer.public_key());
    warm_up(key);
    ASSERT_TRUE(key.has_table());
    for (int bit = 0; bit < 512; bit += 1 + keys) {
      auto message = draw<std::array<std::uint8_t, 150>>();
      Signature signature = signer.sign(message);
      expect_same(key, signer.public_key(), message, signature, true);
      message[bit % message.size()] ^= 1;
      expect_same(key, signer.public_key(), message, signature, false);
      message[bit % message.size()] ^= 1;
      signature[bit / 8] ^= 1 << bit % 8;
      expect_same(key, signer.public_key(), message, signature, false);
    }
    expect_same(key, signer.public_key(), {}, signer.sign({}), true);
    expect_same(key, signer.public_key(), {}, ByteView(signer.sign({})).first(63), false);
  }
}

// Whoever knows the secret scalar can make signatures that satisfy the equation, and that are refused.
TEST_F(VerifyingKeys, RefuseAnUnreducedScalarAndANeutralPoint) {
  Encoded secret{7}, public_key{};
  ASSERT_EQ(crypto_scalarmult_ed25519_base_noclamp(public_key.data(), secret.data()), 0);
  const VerifyingKey key(public_key);
  warm_up(key);
  const auto sign = [&](const Encoded& nonce, const Encoded& r) {
    Bytes hashed(r.begin(), r.end());
    hashed.insert(hashed.end(), public_key.begin(), public_key.end());
    std::array<std::uint8_t, 64> hash{};
    crypto_hash_sha512(hash.data(), hashed.data(), hashed.size());
    Encoded h{}, product{};
    crypto_core_ed25519_scalar_reduce(h.data(), hash.data());
    crypto_core_ed25519_scalar_mul(product.data(), h.data(), secret.data());
    Signature signature{};
    std::ranges::copy(r, signature.begin());
    crypto_core_ed25519_scalar_add(&signature[32], product.data(), nonce.data());
    return signature;
  };
  Signature signature = sign(secret, public_key);
  expect_same(key, public_key, {}, signature, true);
  Encoded order{};
  crypto_core_ed25519_scalar_negate(order.data(), Encoded{1}.data());
  sodium_increment(order.data(), order.size());
  sodium_add(&signature[32], order.data(), order.size());
  expect_same(key, public_key, {}, signature, false);
  expect_same(key, public_key, {}, sign({}, {1}), false);
  // The neutral point with its y unreduced, and with a sign on its x of 0.
  Encoded unreduced, signed_zero{1};
  unreduced.fill(0xFF);
  unreduced.front() = 0xEE, unreduced.back() = 0x7F, signed_zero.back() = 0x80;
  for (const Encoded& r : {unreduced, signed_zero}) expect_same(key, public_key, {}, sign({}, r), false);
  // A check that multiplies by the cofactor would take these.
  Encoded mixed{}, order_four{};
  ASSERT_EQ(crypto_core_ed25519_add(mixed.data(), public_key.data(), order_four.data()), 0);
  expect_same(key, public_key, {}, sign(secret, mixed), false);
  expect_same(key, public_key, {}, sign({}, order_four), false);
}

TEST_F(VerifyingKeys, LeaveOddKeysToLibsodium) {
  Encoded mixed{}, order_four{};
  ASSERT_EQ(crypto_core_ed25519_add(mixed.data(), SigningKey(draw<Secret>()).public_key().data(),
                                    order_four.data()),
            0);
  for (const Encoded& public_key : {Encoded{1}, order_four, mixed, Encoded{2}}) {
    const VerifyingKey key(public_key);
    warm_up(key);
    EXPECT_FALSE(key.has_table());
    expect_same(key, public_key, {}, Signature{1}, false);
  }
}

TEST_F(VerifyingKeys, HaveATableOnceTheyArePrepared) {
  const SigningKey signer(draw<Secret>());
  const VerifyingKey key(signer.public_key()), none(ByteView{});
  key.prepare();
  none.prepare();
  EXPECT_TRUE(key.has_table());
  EXPECT_FALSE(none.has_table());
  expect_same(key, signer.public_key(), {}, signer.sign({}), true);
}

// A number modulo 2^255 - 19 by OpenSSL's arithmetic, which has no limbs to overflow.
class Exact {
 public:
  explicit Exact(const Field& field) {
    for (const std::uint64_t limb :
         {field.limb[4], field.limb[3], field.limb[2], field.limb[1], field.limb[0]}) {
      BN_lshift(number_.get(), number_.get(), 51);
      BN_add_word(number_.get(), limb);
    }
  }

  Exact operator+(const Exact& other) const { return with(BN_mod_add, other); }
  Exact operator-(const Exact& other) const { return with(BN_mod_sub, other); }
  Exact operator*(const Exact& other) const { return with(BN_mod_mul, other); }
  [[nodiscard]] Encoded encode() const {
    Encoded bytes{};
    BN_bn2lebinpad(number_.get(), bytes.data(), static_cast<int>(bytes.size()));
    return bytes;
  }

 private:
  [[nodiscard]] Exact with(decltype(BN_mod_add) operation, const Exact& other) const {
    static const Exact modulus(Field{{Field::mask - 18, Field::mask, Field::mask, Field::mask, Field::mask}});
    static const std::shared_ptr<BN_CTX> context(BN_CTX_new(), BN_CTX_free);
    Exact result(curve::zero);
    operation(result.number_.get(), number_.get(), other.number_.get(), modulus.number_.get(), context.get());
    return result;
  }

  std::shared_ptr<BIGNUM> number_{BN_new(), BN_free};
};

const Exact& pick(bool which, const Exact& if_set, const Exact& otherwise) {
  return which ? if_set : otherwise;
}

// The formulas are polynomials, so all must agree on any numbers, on the curve or off it.
TEST_F(VerifyingKeys, EveryKindOfLanesAddsExactlyAtTheLimbsExtremes) {
  namespace lanes = curve::lanes;
  const auto field = [&] {
    constexpr std::uint64_t low_half = (1 << 26) - 1;
    const std::array<std::uint64_t, 8> edges{
        0, 1, low_half, low_half << 26, Field::mask - 18, Field::mask, Field::mask + 1, 2 * Field::mask + 1};
    const std::size_t kind = random_() % 10;
    Field number;
    for (std::uint64_t& limb : number.limb)
      limb = kind < 8 ? edges[kind] : kind == 8 ? edges[random_() % 8] : random_() >> 12;
    return number;
  };
  struct ExactPoint {
    Exact x{curve::zero}, y{curve::one}, z{curve::one}, t{curve::zero};
  };
  struct ExactAddend {
    Exact sum, difference, product;
  };
  for (int round = 0; round < 1000; ++round) {
    std::array<std::array<curve::Addend, lanes::count>, 4> addends;
    std::vector<lanes::Terms> terms(1 + round % addends.size());
    std::array<ExactPoint, lanes::count> expected;
    for (std::size_t term = 0; term < terms.size(); ++term) {
      terms[term].negated = static_cast<std::uint8_t>(random_());
      for (int lane = 0; lane < lanes::count; ++lane) {
        const curve::Addend& addend = addends[term][lane] = {field(), field(), field()};
        terms[term].addends[lane] = &addend;
        curve::add_point(expected[lane],
                         ExactAddend{Exact(addend.sum), Exact(addend.difference), Exact(addend.product)},
                         (terms[term].negated >> lane & 1) != 0);
      }
    }
    for (const lanes::Kind kind : lanes::supported()) {
      std::vector<curve::Point> sums(round % 3 == 0 ? 1 + random_() % lanes::count : lanes::count);
      lanes::add_up(kind, terms, sums);
      for (std::size_t lane = 0; lane < sums.size(); ++lane) {
        const auto encoded = [](const auto& sum) {
          return std::array{sum.x.encode(), sum.y.encode(), sum.z.encode(), sum.t.encode()};
        };
        ASSERT_EQ(encoded(sums[lane]), encoded(expected[lane])) << "kind " << static_cast<int>(kind);
      }
    }
  }
}

// Real points whose y has its limbs nearly all full or nearly all empty.
TEST_F(VerifyingKeys, EveryKindOfLanesAddsExtremePointsAsLibsodiumDoes) {
  namespace lanes = curve::lanes;
  std::vector<Encoded> points;
  for (const std::uint8_t fill : {0x00, 0xFF}) {
    for (int low = 0; low < 512; ++low) {
      Encoded point;
      point.fill(fill);
      point.front() = static_cast<std::uint8_t>(low);
      point.back() ^= low < 256 ? 0 : 0x80;
      if (crypto_core_ed25519_is_valid_point(point.data()) == 1) points.push_back(point);
    }
  }
  ASSERT_GT(points.size(), 20U);
  std::vector<curve::Addend> addends;
  addends.reserve(points.size());
  for (const Encoded& point : points) addends.push_back(curve::Point::decode(point).addend(curve::one));
  for (int round = 0; round < 100; ++round) {
    std::vector<lanes::Terms> terms(1 + round % 5);
    std::array<Encoded, lanes::count> expected;
    expected.fill({1});
    for (lanes::Terms& term : terms) {
      term.negated = static_cast<std::uint8_t>(random_());
      for (int lane = 0; lane < lanes::count; ++lane) {
        const std::size_t drawn = random_() % points.size();
        term.addends[lane] = &addends[drawn];
        const auto operation =
            (term.negated >> lane & 1) != 0 ? crypto_core_ed25519_sub : crypto_core_ed25519_add;
        ASSERT_EQ(operation(expected[lane].data(), expected[lane].data(), points[drawn].data()), 0);
      }
    }
    for (const lanes::Kind kind : lanes::supported()) {
      std::array<curve::Point, lanes::count> sums;
      lanes::add_up(kind, terms, sums);
      for (int lane = 0; lane < lanes::count; ++lane)
        ASSERT_EQ(sums[lane].encode(), expected[lane]) << "kind " << static_cast<int>(kind);
    }
  }
}

TEST(Curve, ReducesAtTheEdgesOfTheField) {
  Encoded top;
  top.fill(0xFF);
  EXPECT_EQ(Field::from(top).encode(), Encoded{18});
  top[0] = 0xED;
  EXPECT_EQ(Field::from(top).encode(), Encoded{});
  top[0] = 0xEC;
  const Field minus_one = Field::from(top);
  top.back() = 0x7F;
  EXPECT_EQ(minus_one.encode(), top);
  EXPECT_EQ((minus_one * minus_one).encode(), Encoded{1});
  Field largest;
  largest.limb.fill((std::uint64_t{1} << 54) - 1);
  const Field reduced = Field::from(largest.encode());
  EXPECT_EQ((largest * largest).encode(), (reduced * reduced).encode());
  EXPECT_EQ((largest * largest.inverse()).encode(), Encoded{1});
}

}  // namespace
}  // namespace meridian::trust
