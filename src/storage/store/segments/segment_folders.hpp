#pragma once

#include <functional>
#include <set>

#include "store/segments/segment.hpp"

namespace meridian::store {

// Where segments lie. They are written into the store's own folder, and once that has many, the oldest are
// filed in a folder for each page. A page is named by its first window.
//
// One thread at a time. Calls may block on the disk, and throw DiskError.
class SegmentFolders {
 public:
  explicit SegmentFolders(Disk& disk) : disk_(disk) {}

  // Reads only the store's own folder, and returns the pages.
  std::set<Window> open();

  std::vector<SegmentId> list(Window page);  // Increasing.
  [[nodiscard]] std::string path_of(SegmentId id) const;
  [[nodiscard]] std::string catalogue_path(Window page) const;

  void note_written(SegmentId id) { loose_.insert(id); }
  void remove(SegmentId id);
  // Renames the segments out of the archive, if that is allowed both before and after. The caller removes the
  // files that it returns, or else the next start puts them back.
  std::optional<std::vector<std::string>> set_aside_if(std::span<const SegmentId> ids,
                                                       const std::function<bool()>& is_allowed);
  // It is gone for good before another segment can be written.
  void remove_catalogue(Window page);
  void remove_folder(Window page);  // Once it is empty.

  [[nodiscard]] std::size_t loose_count() const { return loose_.size(); }
  std::set<SegmentId> find_missing();  // Of those that should be in the store's own folder.
  void file_oldest_page();

 private:
  void discard(const std::string& path);
  bool put_back(const std::string& aside, const std::string& path);
  bool move(const std::string& from, const std::string& to);  // False if it is missing, or its inode is bad.
  [[nodiscard]] std::vector<SegmentId> loose_in(Window page) const;

  Disk& disk_;
  std::set<SegmentId> loose_;      // In the store's own folder.
  std::set<std::string> vacated_;  // The paths of the segments that were last set aside.
  std::set<Window> folders_;
};

}  // namespace meridian::store
