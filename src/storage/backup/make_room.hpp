#pragma once

#include "backup/backup_folder.hpp"
#include "backup/pruning.hpp"

namespace meridian::backup {

// The backup must be opened afresh for another try, as a step may have failed between its two manifests.
class RoomFreed : public Error {
 public:
  using Error::Error;
};

// A run frees nothing until it has finished, which it can't on a full disk. This removes the `deleted`
// blocks in steps that need little room, and commits each. It fetches nothing.
// If a step lacks even that, it turns some of those blocks into holes in their files, and throws RoomFreed.
// It calls `confirm` before each step, which stops it by throwing.
void make_room(BackupFolder& folder, const Deleted& deleted, const std::function<void()>& confirm,
               const OnDamage& on_damage);

// Not every file system makes holes, so each run sets aside the room for those steps.
void keep_room_for_pruning(const BackupFolder& folder);

}  // namespace meridian::backup
