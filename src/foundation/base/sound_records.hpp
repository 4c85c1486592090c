#pragma once

#include <optional>
#include <vector>

#include "base/bytes.hpp"

namespace meridian {

struct SoundRecords {
  std::vector<ByteView> bodies;
  std::size_t bytes_passed_over = 0;  // Damaged, or torn by a power cut.
};

// Reads a file of checksummed records. Damage may be in a length, so the next record is looked for at every
// byte. If its argument begins with a sound record, `take` moves past that and returns its body.
inline SoundRecords find_sound_records(ByteView content, std::optional<ByteView> (*take)(ByteView&)) {
  SoundRecords found;
  while (!content.empty()) {
    if (const std::optional<ByteView> body = take(content)) {
      found.bodies.push_back(*body);
    } else {
      content = content.subspan(1);
      ++found.bytes_passed_over;
    }
  }
  return found;
}

}  // namespace meridian
