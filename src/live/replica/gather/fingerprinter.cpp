#include "replica/gather/fingerprinter.hpp"

#include <sodium/randombytes.h>

#include <cstring>

#include "base/error.hpp"

namespace meridian::estimator {
namespace {

constexpr std::size_t word_bytes = sizeof(std::uint64_t);
constexpr std::size_t leading_words = 4;
constexpr std::size_t printed_bytes_max = 0xFFFF + 0xFF;  // Of a frame and its proof.

}  // namespace

Fingerprinter::Fingerprinter(std::uint64_t secret_a, std::uint64_t secret_b)
    : factors_(leading_words + printed_bytes_max / word_bytes + 2) {
  const std::array<std::uint64_t, randombytes_SEEDBYTES / word_bytes> seed{secret_a, secret_b};
  randombytes_buf_deterministic(factors_.data(), std::span(factors_).size_bytes(),
                                reinterpret_cast<const unsigned char*>(seed.data()));
}

// The upper half of a sum of 64-bit words times random factors, modulo 2^128, is a strongly universal hash
// (Dietzfelbinger's multiply-shift). The sizes are among the words, so padding hides no difference.
std::uint64_t Fingerprinter::of(const wire::FrameRecord& record, std::uint64_t more_of_hash) const {
  MERIDIAN_CHECK(record.frame.size() + record.proof.size() <= printed_bytes_max);
  const unsigned __int128* factor = factors_.data();
  unsigned __int128 sum = *factor++;
  const auto add = [&](std::uint64_t word) { sum += *factor++ * word; };
  add(record.config);
  add(more_of_hash);
  add(record.frame.size() << 32 | record.proof.size());
  for (ByteView part : {record.frame, record.proof}) {
    std::uint64_t word = 0;
    for (; part.size() >= word_bytes; part = part.subspan(word_bytes)) {
      std::memcpy(&word, part.data(), word_bytes);
      add(word);
    }
    word = 0;
    for (const std::uint8_t byte : part) word = word << 8 | byte;
    add(word);
  }
  return static_cast<std::uint64_t>(sum >> 64);
}

}  // namespace meridian::estimator
