#pragma once

#include "backup/backup_folder.hpp"
#include "site/site.hpp"

namespace meridian::backup {

enum class Secrets : std::uint8_t { left_out, included };

// Writes the site's own folder. Without its secrets, it gets only the settings, models
// and changes. Throws Error if one of those has no sound copy, and leaves out any other such file.
void restore_site_files(const BackupFolder& backup, std::span<const FileCopy> files,
                        const std::filesystem::path& folder, Secrets secrets, const OnDamage& on_damage);

// Fills empty data folders of stores and estimators, with the archive from the window `from` on.
//
// Every disk says that it is old, and owes the receipts of all that the backup can't vouch for. So once the
// stores meet, they doubt those windows up to that moment, as after any other loss of three disks.
void restore_data(const BackupFolder& backup, const site::Site& site,
                  const std::map<NodeId, std::filesystem::path>& folders, Window from,
                  const OnDamage& on_damage);

}  // namespace meridian::backup
