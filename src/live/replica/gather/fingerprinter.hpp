#pragma once

#include <vector>

#include "wire/frame_record.hpp"

namespace meridian::estimator {

// Tells frames apart without keeping them. Whoever chooses two that differ, they get one fingerprint with a
// chance of 2^-64. That rests on the secrets, which fingerprints would betray, so none may leave the node.
class Fingerprinter {
 public:
  Fingerprinter(std::uint64_t secret_a, std::uint64_t secret_b);

  // `more_of_hash` continues record.config, so that 128 bits stand for the configuration.
  [[nodiscard]] std::uint64_t of(const wire::FrameRecord& record, std::uint64_t more_of_hash = 0) const;

 private:
  std::vector<unsigned __int128> factors_;  // Random, and one for each word of the largest record.
};

}  // namespace meridian::estimator
