#include "backup/make_room.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "backup/window_copy.hpp"
#include "store/retention/reserve.hpp"

namespace meridian::backup {
namespace {

// The side files may be from before the deletion, so the backup stops vouching for these windows.
void commit_pruning(BackupFolder& folder, std::size_t page, PageIndex index, const WindowSet& windows,
                    const std::function<void()>& confirm) {
  if (windows.empty()) return;
  confirm();
  Manifest next = folder.manifest();
  next.pages[page].run = ++next.run;
  next.settled = WindowSet(next.settled).without(windows).spans();
  index.prints.clear();
  std::erase_if(index.windows,
                [&](const WindowEntry& entry) { return entry.generations.empty() && !entry.lacks_receipt; });
  folder.write_index(next.pages[page], index);
  folder.commit(std::move(next));
  folder.remove_unnamed_files();
}

bool has_deletions(const Deleted& deleted, Window window) {
  return std::ranges::any_of(store::kinds,
                             [&](store::Kind kind) { return deleted.blocks[kind].contains(window); });
}

bool is_deleted(archive::Stream stream, Window window, const Deleted& deleted) {
  return (stream == receipt_stream ? deleted.expired : deleted.blocks[store::kind_of_stream(stream)])
      .contains(window);
}

// Whether that changed it.
bool prune_entry(const BackupFolder& folder, WindowEntry& entry, const Deleted& deleted,
                 const OnDamage& on_damage) {
  if (!has_deletions(deleted, entry.window)) return false;
  WindowCopy copy(folder, entry, on_damage);
  for (const archive::Stream stream : copy.streams()) {
    if (is_deleted(stream, entry.window, deleted)) copy.forget(stream);
  }
  WindowEntry after = copy.save();
  if (after.generations == entry.generations) return false;
  entry = std::move(after);
  entry.prints.clear();
  return true;
}

void prune_in_steps(BackupFolder& folder, const Deleted& deleted, const std::function<void()>& confirm,
                    const OnDamage& on_damage) {
  for (std::size_t page = 0; page < folder.manifest().pages.size(); ++page) {
    std::optional<PageIndex> index = folder.read_index(folder.manifest().pages[page]);
    if (!index) continue;
    WindowSet uncommitted;
    for (WindowEntry& entry : index->windows) {
      if (!prune_entry(folder, entry, deleted, on_damage)) continue;
      uncommitted.add(WindowSet::of(entry.window));
      // What is left of a window has just been written beside all that it had.
      if (!entry.generations.empty())
        commit_pruning(folder, page, *index, std::exchange(uncommitted, {}), confirm);
    }
    commit_pruning(folder, page, *index, uncommitted, confirm);
  }
}

// Returns the bytes that this frees. The segment's index and its other blocks stay as they are.
std::int64_t hollow_segment(const BackupFolder& folder, store::SegmentId id, const Deleted& deleted) {
  const std::string name = BackupFolder::folder_of_page(archive::page_start(id.window)) + "/" + id.name();
  const std::unique_ptr<std::FILE, int (*)(std::FILE*)> file(
      std::fopen((folder.path() / name).c_str(), "r+e"), std::fclose);
  const std::shared_ptr<File> segment = file ? folder.disk().open(name) : nullptr;
  const auto index = segment ? store::read_index(*segment, id) : std::nullopt;
  if (!index) return 0;
  const int descriptor = fileno(file.get());
  // Another name for the file may be in a copy of the backup, which isn't being pruned.
  if (struct stat status{}; fstat(descriptor, &status) != 0 || status.st_nlink != 1) return 0;
  const auto bytes_taken = [&] {
    struct stat status{};
    return fstat(descriptor, &status) == 0 ? status.st_blocks * S_BLKSIZE : 0;
  };
  // Neighbours make one hole, as only whole blocks of the disk are freed.
  std::vector<std::pair<off_t, off_t>> holes;
  for (std::size_t at = 0; at < index->size(); ++at) {
    const store::IndexEntry block = (*index)[at];
    if (block.stream == receipt_stream || !is_deleted(block.stream, id.window, deleted)) continue;
    const auto from = static_cast<off_t>(block.offset);
    if (holes.empty() || holes.back().second != from) holes.emplace_back(from, from);
    holes.back().second += block.size;
  }
  if (holes.empty()) return 0;
  const std::int64_t before = bytes_taken();
  for (const auto& [from, until] : holes) {
    if (fallocate(descriptor, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, from, until - from) != 0) break;
  }
  fsync(descriptor);  // Some file systems give the room out again only then.
  return std::max<std::int64_t>(before - bytes_taken(), 0);
}

// It stops at about a reserve's worth, since a run that is cut short leaves these blocks looking damaged.
bool hollow_some_segments(const BackupFolder& folder, const Deleted& deleted) {
  constexpr std::int64_t wanted_bytes = 32 << 20;
  std::int64_t freed_bytes = 0;
  for (const PageEntry page : folder.manifest().pages) {
    const PageIndex index = folder.read_index(page).value_or(PageIndex{});
    for (const WindowEntry& entry : index.windows) {
      if (!has_deletions(deleted, entry.window)) continue;
      for (const std::uint32_t generation : entry.generations)
        freed_bytes += hollow_segment(folder, {entry.window, generation}, deleted);
      if (freed_bytes >= wanted_bytes) return true;
    }
  }
  return freed_bytes > 0;
}

}  // namespace

void make_room(BackupFolder& folder, const Deleted& deleted, const std::function<void()>& confirm,
               const OnDamage& on_damage) {
  store::Reserve::give_up(folder.disk());
  folder.remove_unfinished_runs();
  try {
    prune_in_steps(folder, deleted, confirm, on_damage);
  } catch (const DiskFull& full) {
    confirm();
    if (hollow_some_segments(folder, deleted)) throw RoomFreed("{}", full.what());
    throw;
  }
}

void keep_room_for_pruning(const BackupFolder& folder) {
  if (folder.manifest().pages.empty()) return;
  const std::string newest = BackupFolder::folder_of_page(folder.manifest().pages.back().page);
  std::uintmax_t window_bytes = 0;
  std::error_code unreadable;
  for (const auto& file : std::filesystem::directory_iterator(folder.path() / newest, unreadable)) {
    const std::uintmax_t bytes = file.file_size(unreadable);
    if (!unreadable) window_bytes = std::max(window_bytes, bytes);
  }
  store::Reserve(folder.disk()).keep(window_bytes);
}

}  // namespace meridian::backup
