#pragma once

// Both calls write under other names, and rename their folders once everything is synced. So one that is cut
// short leaves nothing that a node would start on, and can be run again. They replace nothing: they throw
// Error if a folder that they would fill isn't empty, unless a run that was cut short has finished it.

#include "backup/backup_folder.hpp"
#include "site/site.hpp"

namespace meridian::operations {

struct RestoreOptions {
  Instant from;                              // The archive before this is left out.
  std::map<std::string, std::string> hosts;  // New addresses, by machine.
  backup::OnDamage on_damage;
};

struct RestoredSite {
  bool is_trial = false;
  bool is_still_running = false;  // So the folder is just as it was backed up.
  std::vector<std::string>
      notes;  // Sentences on what it changed, and what the administrator is to do about that.
};

// The site's own folder and its bundles. A trial site gets its nodes' data too.
RestoredSite restore_site(const backup::BackupFolder& backup, const std::filesystem::path& folder,
                          const RestoreOptions& options);

// The data of one machine's nodes. Returns the names of those that have any.
std::vector<std::string> restore_machine(const backup::BackupFolder& backup, const std::string& machine,
                                         const std::filesystem::path& data_root,
                                         const RestoreOptions& options);

}  // namespace meridian::operations
