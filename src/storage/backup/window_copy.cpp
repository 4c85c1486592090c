#include "backup/window_copy.hpp"

#include <fmt/ranges.h>

#include "archive/block_codec.hpp"
#include "store/unusable_files.hpp"

namespace meridian::backup {
namespace {

constexpr std::size_t generations_max = 6;

std::string contents_of(const std::vector<archive::Stream>& streams) {
  constexpr std::size_t stations_named_max = 10;
  std::vector<archive::Stream> stations;
  std::set<std::string> kinds;
  for (const archive::Stream stream : streams) {
    if (stream < archive::estimate_streams) {
      stations.push_back(stream);
    } else {
      kinds.insert(stream == receipt_stream           ? "the receipt"
                   : archive::holds_estimates(stream) ? "estimates"
                                                      : "other records");
    }
  }
  if (stations.size() > stations_named_max) {
    kinds.insert(fmt::format("frames of {} stations", stations.size()));
  } else if (!stations.empty()) {
    kinds.insert(
        fmt::format("frames of station{} {}", stations.size() > 1 ? "s" : "", fmt::join(stations, ", ")));
  }
  return fmt::format("{}", fmt::join(kinds, " and "));
}

}  // namespace

WindowCopy::WindowCopy(const BackupFolder& folder, WindowEntry entry, OnDamage on_damage)
    : folder_(folder), entry_(std::move(entry)), on_damage_(std::move(on_damage)) {
  for (const std::uint32_t generation : entry_.generations) {
    const auto file = store::unless_unusable([&] { return folder.disk().open(path_of(generation)); });
    const auto index = file ? store::read_index(*file, {entry_.window, generation}) : std::nullopt;
    for (std::size_t at = 0; index && at < index->size(); ++at)
      places_[(*index)[at].stream] = {file, generation, (*index)[at]};
    if (index) continue;
    is_damaged_ = true;
    forget(receipt_stream);  // That segment may have raised it.
    on_damage_(fmt::format("{} is damaged or missing. It holds data {}.", path_of(generation),
                           folder.manifest().times_of({entry_.window, entry_.window + 1})));
  }
}

std::string WindowCopy::path_of(std::uint32_t generation) const {
  return BackupFolder::folder_of_page(archive::page_start(entry_.window)) + "/" +
         store::SegmentId{entry_.window, generation}.name();
}

std::vector<archive::Stream> WindowCopy::streams() const {
  std::vector<archive::Stream> streams;
  streams.reserve(places_.size());
  for (const auto& [stream, place] : places_) streams.push_back(stream);
  return streams;
}

std::optional<archive::Fingerprint> WindowCopy::fingerprint_of(archive::Stream stream) const {
  const auto place = places_.find(stream);
  return place != places_.end() ? std::optional(place->second.entry.fingerprint) : std::nullopt;
}

std::optional<archive::EncodedBlock> WindowCopy::read(archive::Stream stream) {
  if (unsaved_.contains(stream)) return unsaved_.at(stream);
  if (!places_.contains(stream)) return std::nullopt;
  const Place& place = places_.at(stream);
  if (std::optional<Bytes> bytes = store::read_block(*place.file, place.entry))
    return archive::EncodedBlock{{entry_.window, stream}, place.entry.fingerprint, *std::move(bytes)};
  is_damaged_ = true;
  forget(stream);
  return std::nullopt;
}

store::CountedBlocks WindowCopy::read_receipt() {
  const auto block = read(receipt_stream);
  return block ? decode<store::CountedBlocks>(block->bytes) : store::CountedBlocks{};
}

void WindowCopy::read_all(const std::function<void(const archive::EncodedBlock&)>& visit) {
  std::map<std::uint32_t, std::vector<archive::Stream>> damaged;
  for (const archive::Stream stream : streams()) {
    const std::uint32_t generation = places_.at(stream).generation;
    const auto block = read(stream);
    block ? visit(*block) : damaged[generation].push_back(stream);
  }
  for (const auto& [generation, lost] : damaged) {
    on_damage_(fmt::format("{} is damaged where it holds {}, {}.", path_of(generation), contents_of(lost),
                           folder_.manifest().times_of({entry_.window, entry_.window + 1})));
  }
}

void WindowCopy::merge(archive::EncodedBlock block) {
  const std::optional<archive::EncodedBlock> earlier = read(block.key.stream);
  // A block that a store hadn't sealed comes without a fingerprint.
  if (earlier || block.fingerprint == archive::Fingerprint{}) {
    archive::Block whole = earlier ? archive::decode_block(earlier->bytes) : archive::Block(block.key);
    if (whole.merge(archive::decode_block(block.bytes)) == 0) return;
    block = {block.key, whole.fingerprint(), archive::encode_block(whole)};
  }
  unsaved_[block.key.stream] = std::move(block);
}

void WindowCopy::raise_receipt(const store::CountedBlocks& blocks) {
  const store::CountedBlocks before = read_receipt();
  std::map<archive::Stream, archive::CountedBlock> highest;
  for (const store::CountedBlocks* some : {&before, &blocks}) {
    for (const archive::CountedBlock& block : *some) highest[block.stream].raise_to(block);
  }
  store::CountedBlocks after;
  for (auto& [stream, block] : highest) after.push_back(std::move(block));
  if (after != before) unsaved_[receipt_stream] = {{entry_.window, receipt_stream}, {}, encode(after)};
}

void WindowCopy::forget(archive::Stream stream) {
  places_.erase(stream);
  has_forgotten_ = true;
}

WindowEntry WindowCopy::save() {
  const bool rewrites = has_forgotten_ || (!unsaved_.empty() && entry_.generations.size() >= generations_max);
  if (rewrites) read_all([this](const archive::EncodedBlock& block) { unsaved_[block.key.stream] = block; });
  std::uint32_t generation = entry_.generations.empty() ? 1 : entry_.generations.back() + 1;
  // After a run that was cut short, the manifest can still name segments that this entry doesn't.
  while (std::filesystem::exists(folder_.path() / path_of(generation))) ++generation;
  if (rewrites) entry_.generations.clear();
  entry_.lacks_receipt |= is_damaged_ && !read(receipt_stream);
  if (unsaved_.empty()) return entry_;

  const auto disk = open_disk((folder_.path() / path_of(generation)).parent_path());
  store::SegmentWriter segment(*disk, {entry_.window, generation});
  for (const auto& [stream, block] : unsaved_) segment.add(stream, block.fingerprint, block.bytes);
  segment.finish();
  entry_.generations.push_back(generation);
  return entry_;
}

PageIndex index_by_segments(const BackupFolder& folder, Window page) {
  PageIndex index;
  const std::string name = BackupFolder::folder_of_page(page);
  if (!folder.disk().is_folder(name)) return index;
  for (const std::string& file : folder.disk().list(name)) {
    const auto id = store::SegmentId::parse(file);
    if (!id) continue;
    if (index.windows.empty() || index.windows.back().window != id->window)
      index.windows.push_back({id->window});
    index.windows.back().generations.push_back(id->generation);
  }
  return index;
}

}  // namespace meridian::backup
