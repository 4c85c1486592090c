#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/bytes.hpp"
#include "base/error.hpp"
#include "base/time.hpp"

namespace meridian {

class DiskError : public Error {
 public:
  using Error::Error;
};

class DiskFull : public DiskError {
 public:
  using DiskError::DiskError;
};

// The fault lies with that one file, as when its inode is damaged, and not with the process's resources.
class FileUnusable : public DiskError {
 public:
  using DiskError::DiskError;
};

// The file's bytes may well be sound, and can be read once somebody mends its owner or mode.
class NoPermission : public DiskError {
 public:
  using DiskError::DiskError;
};

// Every call blocks and may throw DiskError, so a node makes them on a worker. Safe to share between threads.
class File {
 public:
  virtual ~File() = default;
  // Fills less than `into` only at the end of the file.
  virtual std::size_t read_at(std::uint64_t offset, std::span<std::uint8_t> into) = 0;
  virtual void write_at(std::uint64_t offset, ByteView bytes) = 0;
  // After a failed sync, what was written since the last good one is unknown, even if a later sync succeeds.
  virtual void sync() = 0;
  // Keeps a long file's writes from piling up. It waits for those before the last call, and starts the rest
  // on their way. Only `sync` makes them durable, and a failure here counts as a failed sync.
  virtual void write_back() { sync(); }
  virtual void truncate(std::uint64_t size) = 0;
  virtual void allocate(std::uint64_t size) = 0;  // Takes that much room on the disk, without writing.
  virtual std::uint64_t size() = 0;
  // It outlasts renames and reboots. A copy of the file has another; a snapshot of its disk has the same.
  virtual std::uint64_t identity() = 0;
};

// A folder of files: a real one, or the seeded simulation's. A file in a folder within it is "FOLDER/NAME".
class Disk {
 public:
  virtual ~Disk() = default;
  virtual std::shared_ptr<File> create(const std::string& name) = 0;     // Empties a file that exists.
  virtual std::shared_ptr<File> open(const std::string& name) = 0;       // Null if there is none.
  virtual std::vector<std::string> list(const std::string& folder) = 0;  // Files and folders, sorted.
  virtual bool is_folder(const std::string& name) = 0;
  virtual void make_folder(const std::string& name) = 0;  // It may exist.
  virtual void rename(const std::string& from, const std::string& to) = 0;
  virtual void remove(const std::string& name) = 0;        // A file, or an empty folder.
  virtual void sync_names(const std::string& folder) = 0;  // Makes creations, renames and removals durable.
  // Every file and name, whoever wrote it. After a failure, reads give only what the disk really has.
  virtual void sync_all() = 0;
  virtual std::uint64_t free_bytes() = 0;

  std::vector<std::string> list() { return list(""); }
  void sync_names() { sync_names(""); }
  std::optional<Bytes> read_whole(const std::string& name);
  // Durable on return; a power cut before then leaves the old content or the new.
  void replace_whole(const std::string& name, ByteView content);
};

// Creates the folder if need be.
std::unique_ptr<Disk> open_disk(const std::filesystem::path& folder);

// For users' files. Both throw Error, naming the file and the cause.
std::string read_file(const std::filesystem::path& path);
void write_file(const std::filesystem::path& path, std::string_view content, bool secret = false);

}  // namespace meridian
