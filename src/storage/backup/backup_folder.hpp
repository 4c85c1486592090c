#pragma once

// A backup's files. docs/reference/store-formats.md has the layout.
//
// The manifest names everything else, and no file that it names is ever changed. A run adds files, replaces
// the manifest, and only then removes what is no longer named. So a run that is cut short anywhere leaves the
// last finished backup as it was. Only the summaries are changed in place, as a store changes its own, and
// such a run may have added to them.

#include <map>
#include <set>

#include "archive/window_set.hpp"
#include "base/file_system_sync.hpp"
#include "store/read/side_files.hpp"
#include "store/summaries/summary_files.hpp"

namespace meridian::backup {

using archive::Window;
using archive::WindowSet;
using archive::WindowSpan;

struct FileCopy {
  store::SideFile source;
  std::vector<Digest> pieces;
  MERIDIAN_FIELDS(source, pieces)
};

// A site can't be restored without its own files, so their pieces are kept twice. So are the logbook's.
enum class Copies : std::uint8_t { one = 1, two = 2 };

struct StoreCopy {
  // No store can have this name. Its files are merged logbooks that couldn't be read.
  static constexpr const char* earlier_runs = "an earlier run";
  // Nor this. Its files are second copies of the summaries' indexes, each with its serial for an identity.
  static constexpr const char* spare_indexes = "the spare index";

  std::string name;
  std::vector<FileCopy> side_files;
  MERIDIAN_FIELDS(name, side_files)

  [[nodiscard]] Copies copies() const { return name == earlier_runs ? Copies::two : Copies::one; }
};

// The stores' fingerprints of a window or a page, sorted. The backup has all that they stand for.
using Prints = std::vector<archive::Fingerprint>;

struct WindowEntry {
  Window window = 0;
  std::vector<std::uint32_t> generations;  // Of its segments, increasing.
  Prints prints;
  bool lacks_receipt = false;  // So nothing shows that its blocks are all.
  bool is_pruned = false;      // As of those prints.
  MERIDIAN_FIELDS(window, generations, prints, lacks_receipt, is_pruned)
};

struct PageIndex {
  Prints prints;
  std::vector<WindowEntry> windows;  // Increasing.
  MERIDIAN_FIELDS(prints, windows)
};

struct PageEntry {
  Window page = 0;
  std::uint64_t run = 0;  // That wrote its index.
  MERIDIAN_FIELDS(page, run)
};

struct Manifest {
  Digest site{};          // Of the site's first certificates.
  std::uint64_t run = 0;  // How many have finished.
  Instant taken;          // It has all that was saved by then.
  std::int32_t rate = 0;
  Slot estimates_before = 0;  // All that it has are.
  std::vector<FileCopy> site_files;
  std::vector<StoreCopy> stores;
  std::vector<PageEntry> pages;  // Increasing.
  // The receipts list all that had been saved in these, and no estimate could be added to them.
  std::vector<WindowSpan> settled;
  std::vector<WindowSpan> open_to_backfill;      // When they were last compared with the stores.
  std::vector<std::vector<WindowSpan>> doubted;  // By shard, as the stores had it.
  FileCopy logbook;                              // All that any store had in its own, at any run.
  std::vector<store::FamilyPage> summaries;
  std::string restored;  // The site's file of that name, which tells it from other copies of itself.
  MERIDIAN_FIELDS(site, run, taken, rate, estimates_before, site_files, stores, pages, settled,
                  open_to_backfill, doubted, logbook, summaries, restored)

  [[nodiscard]] std::string times_of(WindowSpan span) const;  // "from TIME to TIME"
};

// It is told of each damaged file, in a sentence that begins with its path in the backup.
using OnDamage = std::function<void(const std::string& what)>;

// Calls block, and throw Error.
class BackupFolder {
 public:
  // Readers keep out only writers. For writing, a folder that is missing or empty becomes a new backup.
  enum class Use : std::uint8_t { reading, writing };
  BackupFolder(const std::filesystem::path& path, Use use, const OnDamage& on_damage);

  [[nodiscard]] const Manifest& manifest() const { return manifest_; }
  [[nodiscard]] const std::filesystem::path& path() const { return path_; }
  void commit(Manifest manifest);
  void remove_unnamed_files() { remove_unnamed_since(manifest_.run); }
  void remove_unfinished_runs();  // All that they fetched, which the next would have taken up.

  Digest put_piece(ByteView bytes, Copies copies);
  FileCopy put_file(const std::string& name, ByteView content);  // In two copies.
  // Gives the pieces in order, with zeros for one that has no sound copy. False if there was such a one.
  bool read_file(const FileCopy& file, Copies copies, const std::string& owner, const OnDamage& on_damage,
                 const std::function<void(ByteView)>& visit) const;

  static std::string folder_of_page(Window page);
  [[nodiscard]] Disk& disk() const { return *disk_; }
  [[nodiscard]] std::optional<PageIndex> read_index(PageEntry page) const;  // Nothing if it isn't sound.
  [[nodiscard]] std::optional<PageIndex> read_index(PageEntry page, const OnDamage& on_damage) const;
  void write_index(PageEntry page, const PageIndex& index);

 private:
  void remove_unnamed_since(
      std::uint64_t run);  // Among the pieces, and in the pages of that run or later ones.
  void lock(const std::filesystem::path& path, const char* mode, Use use);

  std::filesystem::path path_;
  std::vector<std::unique_ptr<std::FILE, int (*)(std::FILE*)>> locks_;
  std::unique_ptr<Disk> disk_;
  std::optional<FileSystemSync> file_system_;
  std::set<std::string> kept_pieces_;  // The manifest's, and those that have been written since.
  Manifest manifest_;
};

}  // namespace meridian::backup
