#include "archive/mac_verdicts.hpp"

#include "archive/reader/frame_checker.hpp"

namespace meridian::archive {
namespace {

// Calls `visit(index, digest)` for each frame that has its configuration.
template <class Visit>
void for_each_digest(const Block& block, const Visit& visit) {
  std::map<wire::ConfigTag, Digest> configurations;
  for (const Configuration& one : block.configurations()) configurations[one.tag] = sha256(*one.bytes);
  Bytes covered;
  for (std::size_t index = 0; index < block.size(); ++index) {
    const wire::FrameRecord record = block.frame(index);
    const auto configuration = configurations.find(record.config);
    if (configuration == configurations.end()) continue;
    covered.clear();
    Writer{covered}(record.station, record.slot, configuration->second, record.frame, record.proof);
    visit(index, sha256(covered));
  }
}

}  // namespace

MacVerdicts judge_macs(const Block& block, const frames::Verifier& verifier) {
  MacVerdicts verdicts;
  frames::ConfigurationPtr configuration;
  for_each_digest(block, [&](std::size_t index, const Digest& digest) {
    const wire::FrameRecord record = block.frame(index);
    if (!verifier.names_mac_key(record) || verifier.lacks_key_for(record)) return;
    if (!configuration || configuration->tag != record.config)
      configuration = parse_stored(block, record.config);
    if (configuration)
      (verifier.verify(*configuration, record) ? verdicts.forged : verdicts.genuine).push_back(digest);
  });
  for (auto* digests : {&verdicts.genuine, &verdicts.forged}) std::ranges::sort(*digests);
  return verdicts;
}

bool lacks_verdicts(const Block& block, SlotRange range, const frames::Verifier& verifier) {
  for (std::size_t index = block.lower_bound(range.from), end = block.lower_bound(range.until); index < end;
       ++index) {
    if (!block.is_proved(index) && !block.is_refuted(index) && verifier.lacks_key_for(block.frame(index)))
      return true;
  }
  return false;
}

void mark_with(const MacVerdicts& verdicts, Block& block) {
  for_each_digest(block, [&](std::size_t index, const Digest& digest) {
    if (std::ranges::binary_search(verdicts.genuine, digest)) block.mark_proved(index);
    if (std::ranges::binary_search(verdicts.forged, digest)) block.mark_refuted(index);
  });
}

}  // namespace meridian::archive
