#pragma once

// A backup is one copy of all that a site has saved, in a folder. docs/operate/backup.md is the manual.

#include "archive/reader/reader.hpp"
#include "backup/backup_folder.hpp"

namespace meridian::backup {

struct BackupOptions {
  bool mends = false;       // Reads all that the backup has, and fetches again what is damaged.
  bool makes_room = false;  // It first prunes by itself: see make_room.hpp.
  bool prunes = false;      // Removes what retention has deleted, and would delete today.
  double bytes_per_second_max = std::numeric_limits<double>::infinity();
  OnDamage on_damage;
  std::function<void(Instant reached, std::uint64_t bytes)> on_progress;
};

struct BackupResult {
  std::uint64_t bytes_fetched = 0;
  archive::Completeness completeness;
};

// Puts the site's own files into the backup, with the cluster's latest changes, and notes what is amiss.
using CopySiteFiles = std::function<std::vector<FileCopy>(archive::Completeness&)>;

// Adds all that was saved so far. If this throws Error, the folder still holds the backup that it held.
BackupResult back_up(const site::SitePtr& site, const archive::Dial& dial,
                     const std::function<Instant()>& cluster_time,
                     const std::function<site::SitePtr()>& latest_site, const CopySiteFiles& copy_site_files,
                     BackupFolder& folder, const BackupOptions& options);

struct Contents {
  WindowSpan span;  // Empty if it has no archive.
  std::uint64_t bytes = 0;
};

// Reads every byte of the backup.
Contents verify(const BackupFolder& folder, const OnDamage& on_damage);

}  // namespace meridian::backup
