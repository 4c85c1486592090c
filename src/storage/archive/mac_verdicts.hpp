#pragma once

// A reader without the MAC secret takes a store's word on a block's frames. The store judges only what it
// holds, so nobody can use it to try out guesses of a tag.

#include "archive/messages.hpp"
#include "frames/proof.hpp"

namespace meridian::archive {

struct AskMacVerdicts {
  static constexpr std::uint8_t kind = 0xCE;
  std::uint64_t id = 0;
  BlockKey key;
  MERIDIAN_FIELDS(id, key)
};

// Frames go by a digest of all that their proof covers. One that the store can't check is in neither list.
struct MacVerdicts {
  static constexpr std::uint8_t kind = 0xCF;
  std::uint64_t id = 0;
  std::vector<Digest> genuine{}, forged{};  // Increasing.
  MERIDIAN_FIELDS(id, genuine, forged)
};

MacVerdicts judge_macs(const Block& block, const frames::Verifier& verifier);
// Whether it has a frame that neither this verifier nor any verdict so far can judge.
bool lacks_verdicts(const Block& block, SlotRange range, const frames::Verifier& verifier);
void mark_with(const MacVerdicts& verdicts, Block& block);

}  // namespace meridian::archive
