#include "legacy/held_files.hpp"

#include "agent/hashed_records.hpp"

namespace meridian::legacy {
namespace {

// A stream's chunks are needed from this number on. Those of a stream that has no such entry aren't.
struct HeldNeed {
  std::string stream;
  std::uint64_t from = 0;
  MERIDIAN_FIELDS(stream, from)
};

// One record of a file. The needs of the newest hold for all chunks.
struct HeldBatch {
  std::vector<HeldNeed> needs;
  std::vector<HeldChunk> chunks;
  MERIDIAN_FIELDS(needs, chunks)
};

}  // namespace

HeldFiles read_held_files(Disk& disk) {
  HeldFiles files;
  std::vector<HeldNeed> needs;
  for (const std::string& name : disk.list()) {
    if (!name.starts_with("held-1-")) continue;
    try {
      const Bytes content = disk.read_whole(name).value_or(Bytes{});
      const SoundRecords records = agent::read_hashed_records(content);
      if (records.bytes_passed_over > 0)
        files.damage.push_back(fmt::format("{} damaged bytes of {}", records.bytes_passed_over, name));
      for (const ByteView record : records.bodies) {
        auto batch = decode<HeldBatch>(record);
        needs = std::move(batch.needs);
        std::ranges::move(batch.chunks, std::back_inserter(files.chunks));
      }
      files.names.push_back(name);
    } catch (const Error& error) {
      files.damage.push_back(fmt::format("{}: {}", name, error.what()));
    }
  }
  // The newest needs may be in the damage, and a frame that is saved twice does no harm.
  std::erase_if(files.chunks, [&](const HeldChunk& chunk) {
    const auto need = std::ranges::find(needs, chunk.stream, &HeldNeed::stream);
    return files.damage.empty() && (need == needs.end() || need->from > chunk.number);
  });
  // One that was being moved is in two files.
  std::ranges::sort(files.chunks, {}, &HeldChunk::number);
  files.chunks.erase(std::ranges::unique(files.chunks, {}, &HeldChunk::number).begin(), files.chunks.end());
  return files;
}

}  // namespace meridian::legacy
