#include "concentrator/plain/held_log.hpp"

#include <charconv>

#include "agent/hashed_records.hpp"
#include "base/log.hpp"

namespace meridian::concentrator {
namespace {

constexpr std::string_view held_prefix = "held-1-";  // With the format's version.

// One record of a file. The needs of the newest hold for all chunks.
struct HeldBatch {
  std::vector<HeldNeed> needs;
  std::vector<HeldChunk> chunks;
  MERIDIAN_FIELDS(needs, chunks)
};

std::string held_file(std::uint64_t number) { return fmt::format("{}{:016x}", held_prefix, number); }

bool is_needed(const auto& chunk, const std::vector<HeldNeed>& needs) {
  const auto need = std::ranges::lower_bound(needs, chunk.stream, {}, &HeldNeed::stream);
  return need != needs.end() && need->stream == chunk.stream && need->from <= chunk.number;
}

// Adds the file's chunks to `all`, and gives it the file's last needs.
void read_held_file(Disk& disk, const std::string& name, HeldBatch& all) {
  const Bytes content = disk.read_whole(name).value_or(Bytes{});
  const SoundRecords records = agent::read_hashed_records(content);
  if (records.bytes_passed_over > 0)
    log::warn("the file '{}' is damaged or cut short, and some held frames are lost", name);
  for (const ByteView record : records.bodies) {
    auto batch = decode<HeldBatch>(record);
    all.needs = std::move(batch.needs);
    std::ranges::move(batch.chunks, std::back_inserter(all.chunks));
  }
}

}  // namespace

void HeldLog::Segment::note(const HeldChunk& chunk) {
  Entry& entry = entries.emplace_back(Entry{chunk.stream, chunk.number, chunk.memory.configuration.size()});
  for (const devices::KeptFrame& kept : chunk.memory.held)
    entry.bytes += kept.frame.size() + sizeof kept.arrival;
}

std::size_t HeldLog::Segment::bytes_needed(const std::vector<HeldNeed>& needs) const {
  std::size_t needed = 0;
  for (const Entry& entry : entries) needed += is_needed(entry, needs) ? entry.bytes : 0;
  return needed;
}

std::vector<HeldChunk> HeldLog::read() {
  HeldBatch all;
  for (const std::string& name : disk_.list()) {
    if (!name.starts_with(held_prefix)) continue;
    std::uint64_t number = 0;
    std::from_chars(name.data() + held_prefix.size(), name.data() + name.size(), number, 16);
    if (name != held_file(number)) continue;
    next_segment_ = number + 1;
    try {
      const std::size_t before = all.chunks.size();
      read_held_file(disk_, name, all);
      Segment& segment = segments_[number] = {disk_.open(name)->size()};
      for (const HeldChunk& chunk : std::span(all.chunks).subspan(before)) segment.note(chunk);
    } catch (const Error& error) {
      log::warn("the file '{}' can't be read: {}", name, error.what());
    }
  }
  std::erase_if(all.chunks, [&](const HeldChunk& chunk) { return !is_needed(chunk, all.needs); });
  // One that was being moved is in two files.
  std::ranges::sort(all.chunks, {}, &HeldChunk::number);
  all.chunks.erase(std::ranges::unique(all.chunks, {}, &HeldChunk::number).begin(), all.chunks.end());
  return std::move(all.chunks);
}

std::uint64_t HeldLog::next_number() const {
  std::uint64_t next = 0;
  for (const auto& [number, segment] : segments_) {
    for (const Entry& entry : segment.entries) next = std::max(next, entry.number + 1);
  }
  return next;
}

// A stream that holds a trickle for hours would keep every file. So the few chunks that a file still has of
// use move to the newest, one file at a time.
void HeldLog::append(std::vector<HeldChunk> chunks, const std::vector<HeldNeed>& needs) {
  if (needs.empty()) open_.reset();
  remove_unneeded(needs);
  if (needs.empty()) return;

  const auto closed_end = std::prev(segments_.end(), open_ ? 1 : 0);
  const auto sparse = std::find_if(segments_.begin(), closed_end, [&](const auto& segment) {
    return segment.second.bytes_needed(needs) < segment.second.bytes / 4;
  });
  if (sparse == closed_end) return write(std::move(chunks), needs);
  HeldBatch batch{.chunks = std::move(chunks)};
  try {
    read_held_file(disk_, held_file(sparse->first), batch);
  } catch (const Error& error) {
    log::warn("some held frames are now only in memory: {}", error.what());
  }
  std::erase_if(batch.chunks, [&](const HeldChunk& chunk) { return !is_needed(chunk, needs); });
  write(std::move(batch.chunks), needs);
  sparse->second.entries.clear();
}

void HeldLog::write(std::vector<HeldChunk> chunks, const std::vector<HeldNeed>& needs) {
  const HeldBatch batch{needs, std::move(chunks)};
  Bytes record;
  agent::write_hashed_record(record, encode(batch));
  // After a failure the file's end is unknown, so it stays closed.
  std::shared_ptr<File> file = std::exchange(open_, nullptr);
  if (!file) {
    file = disk_.create(held_file(next_segment_));
    segments_[next_segment_++] = {};
  }
  Segment& segment = segments_.rbegin()->second;
  file->write_at(segment.bytes, record);
  file->sync();
  if (segment.bytes == 0) disk_.sync_names();
  segment.bytes += record.size();
  for (const HeldChunk& chunk : batch.chunks) segment.note(chunk);
  if (segment.bytes < file_bytes_) open_ = file;
}

void HeldLog::remove_unneeded(const std::vector<HeldNeed>& needs) {
  std::erase_if(segments_, [&](const auto& segment) {
    const bool is_open = open_ && segment.first + 1 == next_segment_;
    if (is_open || segment.second.bytes_needed(needs) > 0) return false;
    if (const std::string name = held_file(segment.first); disk_.open(name)) disk_.remove(name);
    return true;
  });
}

}  // namespace meridian::concentrator
