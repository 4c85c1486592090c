#include "replica/save/sealed_records.hpp"

#include "base/log.hpp"
#include "base/sound_records.hpp"

namespace meridian::estimator {
namespace {

struct Sealed {
  ByteView content;  // The format, and then the fields.
  Digest checksum{};
  MERIDIAN_FIELDS(content, checksum)
};

// Returns the fields. The format is tested first, which spares most hashes in a search through damage.
std::optional<ByteView> take_sealed(ByteView& bytes) {
  constexpr std::size_t size_bytes = sizeof(std::uint32_t), wrapping_bytes = size_bytes + sizeof(Digest);
  if (bytes.size() <= wrapping_bytes || bytes[size_bytes] != sealed_format) return std::nullopt;
  const std::size_t size = Reader(bytes).read<std::uint32_t>();
  if (size == 0 || size > bytes.size() - wrapping_bytes) return std::nullopt;
  Reader reader(bytes);
  const auto [content, checksum] = reader.read<Sealed>();
  if (sha256(content) != checksum) return std::nullopt;
  bytes = reader.rest();
  return content.subspan(1);
}

}  // namespace

Bytes seal_content(ByteView content) { return encode(Sealed{content, sha256(content)}); }

bool for_each_sealed(Disk& disk, const std::string& name, const std::function<void(Reader&)>& visit) {
  const std::optional<Bytes> file = disk.read_whole(name);
  if (!file) return false;
  const SoundRecords records = find_sound_records(*file, take_sealed);
  if (records.bytes_passed_over > 0) log::warn("{} is damaged or cut short", name);
  for (const ByteView body : records.bodies) {
    try {
      Reader fields(body);
      visit(fields);
    } catch (const Malformed&) {
      log::warn("a record of {} is cut short", name);
    }
  }
  return true;
}

}  // namespace meridian::estimator
