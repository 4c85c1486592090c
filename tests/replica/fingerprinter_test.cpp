#include "replica/gather/fingerprinter.hpp"

#include <gtest/gtest.h>

#include <set>

namespace meridian::estimator {
namespace {

TEST(Fingerprinter, TellsApartRecordsThatDifferInAnyBitOrSize) {
  const Fingerprinter printer(1, 2);
  std::set<std::uint64_t> seen;
  const auto expect_new = [&](const wire::FrameRecord& record, std::uint64_t more_of_hash = 0) {
    EXPECT_TRUE(seen.insert(printer.of(record, more_of_hash)).second);
  };
  for (std::size_t size = 0; size < 26; ++size) {
    for (std::size_t cut = 0; cut <= size; ++cut) {
      Bytes bytes(size);
      const wire::FrameRecord record{.frame = ByteView(bytes).first(cut),
                                     .proof = ByteView(bytes).subspan(cut)};
      expect_new(record);
      expect_new(record, 1);
      expect_new({.config = 1, .frame = record.frame, .proof = record.proof});
      for (std::size_t bit = 0; bit < 8 * size; ++bit) {
        bytes[bit / 8] = 1 << bit % 8;
        expect_new(record);
        bytes[bit / 8] = 0;
      }
    }
  }
}

TEST(Fingerprinter, CoversTheLargestRecordAndDependsOnItsSecrets) {
  Bytes frame(0xFFFF, 7), proof(0xFF, 7);
  const wire::FrameRecord record{.frame = frame, .proof = proof};
  const std::uint64_t print = Fingerprinter(1, 2).of(record);
  EXPECT_EQ(Fingerprinter(1, 2).of({.delay_ms = 9, .frame = frame, .proof = proof}), print);
  EXPECT_NE(Fingerprinter(1, 3).of(record), print);
  EXPECT_NE(Fingerprinter(0, 2).of(record), print);
  ++proof.back();
  EXPECT_NE(Fingerprinter(1, 2).of(record), print);
}

}  // namespace
}  // namespace meridian::estimator
