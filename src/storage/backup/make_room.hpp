#pragma once

#include "backup/backup_folder.hpp"
#include "backup/sources.hpp"

namespace meridian::backup {

// A run frees nothing until it has finished, which it can't on a full disk. This removes the blocks that
// retention has deleted in steps that need little room, and commits each. It fetches nothing.
void make_room(BackupFolder& folder, const Deleted& deleted, const OnDamage& on_damage);

// Even those steps need some, and other files may take the disk's last block. So each run sets that aside.
void keep_room_for_pruning(const BackupFolder& folder);

}  // namespace meridian::backup
