#include "backup/make_room.hpp"

#include "backup/window_copy.hpp"
#include "store/retention/reserve.hpp"

namespace meridian::backup {
namespace {

// The side files may be from before the deletion, so the backup stops vouching for these windows.
void commit_pruning(BackupFolder& folder, std::size_t page, PageIndex index, const WindowSet& windows) {
  if (windows.empty()) return;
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

// Whether that changed it.
bool prune_entry(const BackupFolder& folder, WindowEntry& entry, const Deleted& deleted,
                 const OnDamage& on_damage) {
  const auto is_deleted = [&](store::Kind kind) { return deleted.blocks[kind].contains(entry.window); };
  if (std::ranges::none_of(store::kinds, is_deleted)) return false;
  WindowCopy copy(folder, entry, on_damage);
  for (const archive::Stream stream : copy.streams()) {
    if (stream == receipt_stream ? deleted.expired.contains(entry.window)
                                 : is_deleted(store::kind_of_stream(stream)))
      copy.forget(stream);
  }
  WindowEntry after = copy.save();
  if (after.generations == entry.generations) return false;
  entry = std::move(after);
  entry.prints.clear();
  return true;
}

}  // namespace

void make_room(BackupFolder& folder, const Deleted& deleted, const OnDamage& on_damage) {
  store::Reserve::give_up(folder.disk());
  folder.remove_unfinished_runs();
  for (std::size_t page = 0; page < folder.manifest().pages.size(); ++page) {
    std::optional<PageIndex> index = folder.read_index(folder.manifest().pages[page]);
    if (!index) continue;
    WindowSet uncommitted;
    for (WindowEntry& entry : index->windows) {
      if (!prune_entry(folder, entry, deleted, on_damage)) continue;
      uncommitted.add(WindowSet::of(entry.window));
      // What is left of a window has just been written beside all that it had.
      if (!entry.generations.empty()) commit_pruning(folder, page, *index, std::exchange(uncommitted, {}));
    }
    commit_pruning(folder, page, *index, uncommitted);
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
  store::Reserve().adjust(folder.disk(), window_bytes, [] { return false; });
}

}  // namespace meridian::backup
