#pragma once

#include <map>

#include "archive/upkeep_messages.hpp"
#include "store/segments/segment_folders.hpp"

namespace meridian::store {

struct Damage {
  std::uint32_t generation = 0;
  std::optional<IndexEntry> block;  // Nothing if the segment's own index is lost.
  std::uint64_t number = 0;
  bool standing = true;
  std::uint64_t loss = 0;  // The id of its Loss, if no other store could make it good.
};

using ShardPrints = std::vector<Fingerprint>;  // One for each shard. Empty until they have been worked out.

// What a store knows of one sealed window without opening its files.
struct Shelved {
  std::map<std::uint32_t, std::uint64_t> segment_bytes;  // By generation.
  std::uint32_t last_generation = 0;
  std::vector<Damage> damage;
  ShardPrints summary;
  ShardPrints summary_before_damage;

  [[nodiscard]] bool is_damaged() const;
  [[nodiscard]] bool hides(std::uint32_t generation, std::optional<Stream> stream) const;
};

// Every sealed window of a store, in bounded memory. Each page of windows, named by its first, has a file
// with its sizes and summaries, so that neither a start nor a comparison has to read the segments' indexes.
//
// Those files are never synced. A start believes one only for the windows whose segments still have the names
// that it lists. Segments never change, and a page's file is removed before any of its names can be used
// again, so such a window is as the file says. All else is worked out afresh.
//
// One thread at a time. Calls may block on the disk, and throw Error. A pointer or reference lasts until a
// call that concerns another window.
class Catalogue {
 public:
  // The page in use comes on top of `windows_kept`.
  Catalogue(Disk& disk, std::size_t shard_count, std::size_t windows_kept = 8 * archive::page_windows)
      : disk_(disk), folders_(disk), shard_count_(shard_count), windows_kept_(windows_kept) {}

  // Finds the pages, and reads none of them.
  void open();
  // Learns the size of the first page from there on, and returns that page. Nothing if there is none.
  std::optional<Window> measure(Window from);
  [[nodiscard]] std::uint64_t bytes() const { return bytes_; }  // Of the pages measured or used so far.

  Shelved* find(Window window);
  Shelved& find_or_add(Window window);
  std::vector<Window> windows(Window from, Window until, std::size_t count_max);
  std::vector<Window> latest(std::size_t count_max);  // The newest first.
  std::shared_ptr<File> open_segment(SegmentId id);   // Null if it is missing or unusable.

  void add_segment(SegmentId id, std::uint64_t bytes);
  void remove_segment(SegmentId id);  // And its file.
  void erase(Window window);          // Which has no segments.
  void note_change(Window window);    // Its summary, and its page's, no longer hold.

  // Changes are counted from 1 at each start, when every page counts as changed.
  [[nodiscard]] std::uint64_t changes() const { return changes_; }
  [[nodiscard]] std::vector<Window> pages_changed(std::uint64_t since) const;  // Emptied ones too.
  [[nodiscard]] ShardPrints page_summary(Window page) const;
  // Ignored if the page has changed after `as_of`.
  void set_page_summary(Window page, ShardPrints summary, std::uint64_t as_of);

  void save();  // Brings the files of the pages in memory up to date, if the disk has room.
  SegmentFolders& folders() { return folders_; }
  [[nodiscard]] std::size_t windows_in_memory() const;

 private:
  using Windows = std::map<Window, Shelved>;
  struct Page {
    std::optional<std::uint64_t> bytes;
    ShardPrints summary;
    std::uint64_t changed = 1;
    std::optional<std::uint64_t>
        file_checksum;  // Of a file that was right when it was last written or checked.
    bool may_have_file = true;
  };
  struct LoadedPage {
    Windows windows;
    std::uint64_t used = 0;  // A count of calls.
  };
  struct PageFile;

  Windows& use_page(Window page);
  Windows read_page(Window page);
  std::optional<PageFile> read_file(Window page, bool with_windows);
  bool write_file(Window page, const Windows& windows);
  void remove_file(Window page);
  void remove_page(Window page);
  void set_bytes(Page& page, std::uint64_t bytes);
  void make_room(Window page_in_use);

  Disk& disk_;
  SegmentFolders folders_;
  std::size_t shard_count_;
  std::size_t windows_kept_;
  std::map<Window, Page> pages_;
  std::map<Window, LoadedPage> in_memory_;
  std::map<Window, std::uint64_t> emptied_;  // With the number of that change.
  std::uint64_t bytes_ = 0;
  std::uint64_t changes_ = 1;
  std::uint64_t uses_ = 0;
};

}  // namespace meridian::store
