#pragma once

// A site's own files in a backup. `backup`, `backup verify` and `restore` all judge them here, so a backup
// that is called sound restores. No key is written outside the backup for that.

#include "archive/reader/reader.hpp"
#include "backup/backup_folder.hpp"

namespace meridian::operations {

using FileFaults = std::map<std::string, std::string>;  // Sentences, by the file's name in the site's folder.

// Those that a site needs, and that are missing or not its own. Throws Error if the files make no site at
// all.
FileFaults faults_in_site_files(const backup::BackupFolder& backup);

// For the backup's next manifest. Where the folder's file has a fault, the backup's stays, and a doubt says
// so.
std::vector<backup::FileCopy> copy_site_files(const site::Site& site, backup::BackupFolder& backup,
                                              archive::Completeness& completeness);

}  // namespace meridian::operations
