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

store::CountedBlocks higher_of(const store::CountedBlocks& one, const store::CountedBlocks& other) {
  std::map<archive::Stream, archive::CountedBlock> highest;
  for (const store::CountedBlocks* some : {&one, &other}) {
    for (const archive::CountedBlock& block : *some) highest[block.stream].raise_to(block);
  }
  store::CountedBlocks blocks;
  for (auto& [stream, block] : highest) blocks.push_back(std::move(block));
  return blocks;
}

archive::EncodedBlock united(const archive::EncodedBlock& one, const archive::EncodedBlock& other) {
  using store::CountedBlocks;
  if (one.key.stream == receipt_stream)
    return {
        one.key, {}, encode(higher_of(decode<CountedBlocks>(one.bytes), decode<CountedBlocks>(other.bytes)))};
  archive::Block whole = archive::decode_block(other.bytes);
  if (whole.merge(archive::decode_block(one.bytes)) == 0) return other;
  return {one.key, whole.fingerprint(), archive::encode_block(whole)};
}

}  // namespace

WindowCopy::WindowCopy(const BackupFolder& folder, WindowEntry entry, OnDamage on_damage)
    : folder_(folder), entry_(std::move(entry)), on_damage_(std::move(on_damage)) {
  for (const std::uint32_t generation : entry_.generations) {
    const auto file = store::unless_unusable([&] { return folder.disk().open(path_of(generation)); });
    const auto index = file ? store::read_index(*file, {entry_.window, generation}) : std::nullopt;
    for (std::size_t at = 0; index && at < index->size(); ++at)
      places_[(*index)[at].stream].push_back({file, generation, (*index)[at]});
    if (index) continue;
    unread_.push_back(generation);
    places_.erase(receipt_stream);  // That segment may have raised it.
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
  if (unsaved_.contains(stream)) return unsaved_.at(stream).fingerprint;
  const auto place = places_.find(stream);
  return place != places_.end() ? std::optional(place->second.back().entry.fingerprint) : std::nullopt;
}

std::optional<archive::EncodedBlock> WindowCopy::read(archive::Stream stream) {
  if (unsaved_.contains(stream)) return unsaved_.at(stream);
  if (!places_.contains(stream)) return std::nullopt;
  std::optional<archive::EncodedBlock> whole;
  std::vector<Place> sound;
  for (const Place& place : places_.at(stream)) {
    std::optional<Bytes> bytes = store::read_block(*place.file, place.entry);
    (bytes ? sound : damaged_).push_back(place);
    if (bytes) {
      archive::EncodedBlock part{{entry_.window, stream}, place.entry.fingerprint, *std::move(bytes)};
      whole = whole ? united(*whole, part) : std::move(part);
    } else if (stream == receipt_stream) {  // An earlier one may list too little.
      whole.reset();
      sound.clear();
    }
  }
  places_[stream] = std::move(sound);
  if (!whole) places_.erase(stream);
  return whole;
}

bool WindowCopy::has_damaged_blocks_again() const {
  return unread_.empty() && std::ranges::all_of(damaged_, [this](const Place& place) {
           return place.entry.stream != receipt_stream &&
                  fingerprint_of(place.entry.stream) == place.entry.fingerprint;
         });
}

store::CountedBlocks WindowCopy::read_receipt() {
  const auto block = read(receipt_stream);
  return block ? decode<store::CountedBlocks>(block->bytes) : store::CountedBlocks{};
}

void WindowCopy::read_all(const std::function<void(const archive::EncodedBlock&)>& visit) {
  for (const archive::Stream stream : streams()) {
    if (const auto block = read(stream)) visit(*block);
  }
  std::map<std::uint32_t, std::vector<archive::Stream>> damaged;
  for (const Place& place : damaged_) damaged[place.generation].push_back(place.entry.stream);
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
  const store::CountedBlocks after = higher_of(before, blocks);
  if (after != before) unsaved_[receipt_stream] = {{entry_.window, receipt_stream}, {}, encode(after)};
}

void WindowCopy::forget(archive::Stream stream) {
  places_.erase(stream);
  has_forgotten_ = true;
}

void WindowCopy::forget_damage() {
  entry_.lacks_receipt |= !read(receipt_stream);
  unread_.clear();
  damaged_.clear();
  has_forgotten_ = true;
}

WindowEntry WindowCopy::save() {
  bool rewrites = !is_damaged() &&
                  (has_forgotten_ || (!unsaved_.empty() && entry_.generations.size() >= generations_max));
  std::map<archive::Stream, archive::EncodedBlock> left;
  if (rewrites) read_all([&](const archive::EncodedBlock& block) { left[block.key.stream] = block; });
  rewrites &= !is_damaged();  // That reading may have found some.
  if (rewrites) unsaved_.merge(left);
  std::uint32_t generation = entry_.generations.empty() ? 1 : entry_.generations.back() + 1;
  // After a run that was cut short, the manifest can still name segments that this entry doesn't.
  while (std::filesystem::exists(folder_.path() / path_of(generation))) ++generation;
  if (rewrites) entry_.generations.clear();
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
