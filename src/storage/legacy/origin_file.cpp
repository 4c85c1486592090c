#include "legacy/origin_file.hpp"

#include "archive/quorum.hpp"
#include "archive/record_file.hpp"

namespace meridian::legacy {
namespace {

// A saved item had three copies, so it is gone only if three of these stores held it and none has brought it
// back. Each of the three has then no voucher, or was given the item after its backup.
archive::Window first_lost_in(const Wipe& wipe, std::size_t shards) {
  if (wipe.stores.size() < archive::copies) return 0;
  archive::Window from = wipe.until;
  for (const Voucher& voucher : wipe.vouchers) from = std::min(from, voucher.whole_until);
  for (std::size_t shard = 0; shard < shards; ++shard) {
    std::vector<archive::Window> lack_from;
    for (const NodeId store : wipe.stores) {
      const auto voucher = std::ranges::find(wipe.vouchers, store, &Voucher::store);
      const bool is_vouched_for = voucher != wipe.vouchers.end() && shard < voucher->gained_from.size();
      lack_from.push_back(is_vouched_for ? voucher->gained_from[shard] : 0);
    }
    std::ranges::sort(lack_from);
    from = std::min(from, lack_from[archive::copies - 1]);
  }
  return std::max<archive::Window>(from, 0);
}

}  // namespace

std::vector<archive::WindowSpan> read_wipes(Disk& disk, std::size_t shards) {
  const auto file = archive::read_record_file<OriginFile>(disk, OriginFile::name, OriginFile::format);
  std::vector<archive::WindowSpan> spans;
  for (const Wipe& wipe : file.content.value_or(OriginFile{}).wipes) {
    if (const archive::Window from = first_lost_in(wipe, shards); from < wipe.until)
      spans.push_back({from, wipe.until});
  }
  return spans;
}

}  // namespace meridian::legacy
