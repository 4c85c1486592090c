#include "store/segments/segment_folders.hpp"

#include <charconv>

#include "archive/upkeep_messages.hpp"
#include "base/log.hpp"
#include "store/unusable_files.hpp"

namespace meridian::store {
namespace {

constexpr std::string_view aside_suffix = ".aside";

std::string folder_name(Window page) { return fmt::format("{:012}.page", page); }
std::string catalogue_name(Window page) { return fmt::format("{:012}.catalogue", page); }

std::optional<Window> page_named(const std::string& name, std::string (*name_of)(Window)) {
  Window page = 0;
  std::from_chars(name.data(), name.data() + name.size(), page);
  return page == archive::page_start(page) && name == name_of(page) ? std::optional(page) : std::nullopt;
}

}  // namespace

std::set<Window> SegmentFolders::open() {
  loose_.clear();
  folders_.clear();
  std::set<Window> pages;
  std::vector<Window> catalogued;
  for (std::string name : disk_.list()) {
    // Whether it was to go is no longer known. Retention will come to it again.
    if (name.ends_with(aside_suffix)) {
      const std::string aside = name;
      name.resize(name.size() - aside_suffix.size());
      if (!put_back(aside, name)) continue;
    }
    if (const auto id = SegmentId::parse(name)) {
      loose_.insert(loose_.end(), *id);
      pages.insert(pages.end(), archive::page_start(id->window));
    } else if (const auto filed = page_named(name, folder_name)) {
      folders_.insert(*filed);
      pages.insert(*filed);
    } else if (const auto page = page_named(name, catalogue_name)) {
      catalogued.push_back(*page);
    } else if (name.ends_with(unfinished_suffix)) {
      discard(name);
    }
  }
  for (const Window page : catalogued) {
    if (!pages.contains(page) || folders_.contains(page)) discard(catalogue_name(page));
  }
  return pages;
}

std::vector<SegmentId> SegmentFolders::loose_in(Window page) const {
  return {loose_.lower_bound({page, 0}), loose_.lower_bound({page + archive::page_windows, 0})};
}

std::vector<SegmentId> SegmentFolders::list(Window page) {
  std::vector<SegmentId> segments = loose_in(page);
  if (!folders_.contains(page)) return segments;
  for (const std::string& name : disk_.list(folder_name(page))) {
    const auto id = SegmentId::parse(name);
    if (id && archive::page_start(id->window) == page && !loose_.contains(*id)) segments.push_back(*id);
  }
  std::ranges::sort(segments);
  return segments;
}

std::string SegmentFolders::path_of(SegmentId id) const {
  const Window page = archive::page_start(id.window);
  return loose_.contains(id) || !folders_.contains(page) ? id.name() : folder_name(page) + "/" + id.name();
}

std::string SegmentFolders::catalogue_path(Window page) const {
  return folders_.contains(page) ? folder_name(page) + "/" + catalogue_name(page) : catalogue_name(page);
}

void SegmentFolders::discard(const std::string& path) {
  // The caller holds the segments's lock, and a removal can stand still even when the name has gone.
  if (vacated_.erase(path) == 0) unless_unusable([&] { disk_.remove(path); });
}

bool SegmentFolders::move(const std::string& from, const std::string& to) {
  try {
    if (!disk_.open(from)) return false;
  } catch (const DiskError&) {  // NOLINT(bugprone-empty-catch): a rename needn't read it.
  }
  return unless_unusable([&] {
    disk_.rename(from, to);
    return true;
  });
}

void SegmentFolders::remove(SegmentId id) {
  if (loose_.erase(id) > 0) discard(id.name());
  // A restored backup can have it in both places.
  if (folders_.contains(archive::page_start(id.window))) discard(path_of(id));
}

bool SegmentFolders::put_back(const std::string& aside, const std::string& path) {
  try {
    disk_.rename(aside, path);
    return true;
  } catch (const DiskError& error) {
    log::warn("{}", error.what());
    return false;
  }
}

// A removal can't be taken back, and may stand still for any time. So no segment is removed under its own
// name.
std::optional<std::vector<std::string>> SegmentFolders::set_aside_if(
    std::span<const SegmentId> ids, const std::function<bool()>& is_allowed) {
  if (!is_allowed()) return std::nullopt;
  std::vector<std::string> asides, paths;
  try {
    for (const SegmentId id : ids) {
      // One with a bad inode is left behind, and the next start finds it again.
      const std::string aside = id.name().append(aside_suffix);
      if (!move(path_of(id), aside)) continue;
      asides.push_back(aside);
      paths.push_back(path_of(id));
    }
    if (is_allowed()) {
      vacated_.clear();
      for (const SegmentId id : ids) vacated_.insert(path_of(id));
      return asides;
    }
  } catch (const DiskError& error) {
    log::warn("{}", error.what());
  }
  for (std::size_t at = 0; at < asides.size(); ++at) put_back(asides[at], paths[at]);
  return std::nullopt;
}

// In the store's own folder, the next segment's sync does it.
void SegmentFolders::remove_catalogue(Window page) {
  discard(catalogue_path(page));
  if (folders_.contains(page)) disk_.sync_names(folder_name(page));
}

void SegmentFolders::remove_folder(Window page) {
  if (!folders_.contains(page) || !disk_.list(folder_name(page)).empty()) return;
  disk_.remove(folder_name(page));
  folders_.erase(page);
}

std::set<SegmentId> SegmentFolders::find_missing() {
  std::set<SegmentId> missing = loose_;
  for (const std::string& name : disk_.list()) {
    if (const auto id = SegmentId::parse(name)) missing.erase(*id);
  }
  return missing;
}

// A rename is atomic, and a segment is found in either place, so this may be cut short anywhere.
void SegmentFolders::file_oldest_page() {
  const Window page = archive::page_start(loose_.begin()->window);
  const std::string folder = folder_name(page);
  if (!folders_.contains(page)) {
    disk_.make_folder(folder);
    disk_.sync_names();
    folders_.insert(page);
    move(catalogue_name(page), catalogue_path(page));
  }
  for (const SegmentId id : loose_in(page)) {
    move(id.name(), folder + "/" + id.name());
    loose_.erase(id);
  }
  disk_.sync_names(folder);
}

}  // namespace meridian::store
