#include "base/disk.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <algorithm>
#include <bit>
#include <cerrno>
#include <cstdio>
#include <set>
#include <system_error>
#include <utility>

#include "base/trace.hpp"

namespace meridian {
namespace {

namespace fs = std::filesystem;

[[noreturn]] void fail(const fs::path& path, const char* action) {
  const int cause = errno;
  const std::string text =
      fmt::format("{}: can't {}: {}", path.string(), action, std::generic_category().message(cause));
  if (cause == ENOSPC || cause == EDQUOT) throw DiskFull("{}", text);
  if (cause == EACCES) throw NoPermission("{}", text);
  constexpr std::array of_the_file{EIO, EUCLEAN, EBADMSG, ESTALE, ELOOP, EISDIR, ENXIO};
  if (std::ranges::count(of_the_file, cause) > 0) throw FileUnusable("{}", text);
  throw DiskError("{}", text);
}

class PosixFile final : public File {
 public:
  PosixFile(fs::path path, int flags, mode_t mode = 0640)
      : path_(std::move(path)), descriptor_(::open(path_.c_str(), flags | O_CLOEXEC, mode)) {
    if (descriptor_ < 0) fail(path_, "open");
  }
  PosixFile(const PosixFile&) = delete;
  PosixFile& operator=(const PosixFile&) = delete;
  ~PosixFile() override {
    if (descriptor_ >= 0) ::close(descriptor_);
  }

  // A network's file system may tell of a failed write only now.
  void close() {
    if (::close(std::exchange(descriptor_, -1)) != 0) fail(path_, "write");
  }

  std::size_t read_at(std::uint64_t offset, std::span<std::uint8_t> into) override {
    const trace::Spell spell(&trace::Clocks::on_disk);
    std::size_t filled = 0;
    while (filled < into.size()) {
      const ssize_t count =
          TEMP_FAILURE_RETRY(::pread(descriptor_, &into[filled], into.size() - filled, offset + filled));
      if (count < 0) fail(path_, "read");
      if (count == 0) break;
      filled += count;
    }
    return filled;
  }

  void write_at(std::uint64_t offset, ByteView bytes) override {
    const trace::Spell spell(&trace::Clocks::on_disk);
    while (!bytes.empty()) {
      const ssize_t count = TEMP_FAILURE_RETRY(::pwrite(descriptor_, bytes.data(), bytes.size(), offset));
      if (count < 0) fail(path_, "write");
      bytes = bytes.subspan(count);
      offset += count;
    }
  }

  void sync() override {
    const trace::Spell spell(&trace::Clocks::on_disk);
    if (::fdatasync(descriptor_) != 0) fail(path_, "sync");
  }

  void write_back() override {
    const trace::Spell spell(&trace::Clocks::on_disk);
    if (::sync_file_range(descriptor_, 0, 0, SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE) == 0)
      return;
    errno == ENOSYS ? sync() : fail(path_, "sync");
  }

  void sync_metadata() {
    if (::fsync(descriptor_) != 0) fail(path_, "sync");
  }

  void sync_file_system() {
    if (::syncfs(descriptor_) != 0) fail(path_, "sync");
  }

  void forget_cached() const { ::posix_fadvise(descriptor_, 0, 0, POSIX_FADV_DONTNEED); }

  void truncate(std::uint64_t size) override {
    if (::ftruncate(descriptor_, size) != 0) fail(path_, "truncate");
  }

  void allocate(std::uint64_t size) override {
    errno = ::posix_fallocate(descriptor_, 0, size);
    if (errno != 0) fail(path_, "enlarge");
  }

  std::uint64_t size() override { return status().st_size; }

  // Inodes are used again, so the time of birth goes with the number.
  std::uint64_t identity() override {
    struct statx status{};
    if (::statx(descriptor_, "", AT_EMPTY_PATH, STATX_INO | STATX_BTIME, &status) != 0)
      fail(path_, "measure");
    return std::rotl<std::uint64_t>(status.stx_ino, 32) ^
           (status.stx_btime.tv_sec * 1'000'000'000ULL + status.stx_btime.tv_nsec);
  }

  // Unlike read_at, this works on pipes too.
  std::string read_to_end() {
    std::string content;
    std::array<char, 65536> block{};
    while (const ssize_t count = TEMP_FAILURE_RETRY(::read(descriptor_, block.data(), block.size()))) {
      if (count < 0) fail(path_, "read");
      content.append(block.data(), count);
    }
    return content;
  }

 private:
  [[nodiscard]] struct stat status() const {
    struct stat status{};
    if (::fstat(descriptor_, &status) != 0) fail(path_, "measure");
    return status;
  }

  fs::path path_;
  int descriptor_;
};

class PosixDisk final : public Disk {
 public:
  explicit PosixDisk(const fs::path& folder) : folder_(fs::absolute(folder)) {
    std::error_code error;
    const bool is_new = fs::create_directories(folder_, error);
    if (error) throw DiskError("{}: can't create: {}", folder_.string(), error.message());
    if (is_new) sync_own_name(folder_);
  }

  std::shared_ptr<File> create(const std::string& name) override {
    // Emptying it would empty a hard-linked copy too.
    if (struct stat old{};
        ::lstat((folder_ / name).c_str(), &old) == 0 && S_ISREG(old.st_mode) && old.st_nlink > 1)
      remove(name);
    return std::make_shared<PosixFile>(folder_ / name, O_RDWR | O_CREAT | O_TRUNC);
  }

  std::shared_ptr<File> open(const std::string& name) override {
    if (::access((folder_ / name).c_str(), F_OK) != 0 && errno == ENOENT) return nullptr;
    try {
      return std::make_shared<PosixFile>(folder_ / name, O_RDWR);
    } catch (const DiskError&) {
      // A file system turns read-only after an error, and its files can still be read.
      return std::make_shared<PosixFile>(folder_ / name, O_RDONLY);
    }
  }

  std::vector<std::string> list(const std::string& folder) override {
    std::vector<std::string> names;
    std::error_code error;
    for (fs::directory_iterator entry(folder_ / folder, error), end; entry != end; entry.increment(error))
      names.push_back(entry->path().filename());
    if (error) throw DiskError("{}: can't list: {}", (folder_ / folder).string(), error.message());
    std::sort(names.begin(), names.end());
    return names;
  }

  bool is_folder(const std::string& name) override {
    std::error_code it_is_none;
    return fs::is_directory(folder_ / name, it_is_none);
  }

  void make_folder(const std::string& name) override {
    if (::mkdir((folder_ / name).c_str(), 0750) != 0 && errno != EEXIST) fail(folder_ / name, "create");
  }

  void rename(const std::string& from, const std::string& to) override {
    if (::rename((folder_ / from).c_str(), (folder_ / to).c_str()) != 0) fail(folder_ / from, "rename");
  }

  void remove(const std::string& name) override {
    if (std::remove((folder_ / name).c_str()) != 0 && errno != ENOENT) fail(folder_ / name, "remove");
  }

  void sync_names(const std::string& folder) override { sync_folder(folder_ / folder); }

  // A sync of the file system also waits for all that other programs have written to it, however much.
  void sync_all() override {
    try {
      if (!sync_one_by_one()) PosixFile(folder_, O_RDONLY | O_DIRECTORY).sync_file_system();
    } catch (const DiskError&) {
      forget_cached_files();
      throw;
    }
  }

  std::uint64_t free_bytes() override {
    struct statvfs status{};
    if (::statvfs(folder_.c_str(), &status) != 0) fail(folder_, "measure");
    return status.f_bavail * status.f_frsize;
  }

 private:
  static void sync_folder(const fs::path& folder) {
    PosixFile(folder, O_RDONLY | O_DIRECTORY).sync_metadata();
  }

  // A folder's own name must outlast a power cut too, or its synced files go with it.
  static void sync_own_name(const fs::path& folder) {
    for (fs::path child = folder; child.has_relative_path(); child = child.parent_path()) {
      if (::access(child.parent_path().c_str(), W_OK) == 0) sync_folder(child.parent_path());
    }
  }

  // False if there are too many files, or one can't be listed or opened. A failed sync throws: Linux tells of
  // a failed write only once, so a sync of the file system would then succeed.
  [[nodiscard]] bool sync_one_by_one() const {
    constexpr std::size_t names_max = 256;  // Each costs a flush of the device.
    // A file may be renamed meanwhile, so it goes on until a listing has no news.
    for (std::set<fs::path> listed;;) {
      std::vector<fs::path> news;
      try {
        for (const fs::directory_entry& entry :
             fs::recursive_directory_iterator(folder_, fs::directory_options::follow_directory_symlink)) {
          if ((entry.is_regular_file() || entry.is_directory()) && listed.insert(entry).second)
            news.push_back(entry);
          if (listed.size() > names_max) return false;
        }
      } catch (const fs::filesystem_error&) {
        return false;
      }
      if (news.empty()) break;
      if (!std::ranges::all_of(news, sync_unless_gone)) return false;
    }
    sync_folder(folder_);
    std::error_code error;
    sync_own_name(fs::canonical(folder_, error));
    return !error;
  }

  static std::unique_ptr<PosixFile> try_to_open(const fs::path& path) {
    try {
      return std::make_unique<PosixFile>(path, O_RDONLY);
    } catch (const DiskError&) {
      return nullptr;
    }
  }

  // False if it is there, and can't be opened.
  static bool sync_unless_gone(const fs::path& path) {
    const auto file = try_to_open(path);
    if (file) file->sync_metadata();
    return file || (::access(path.c_str(), F_OK) != 0 && errno == ENOENT);
  }

  // After a failed write, Linux keeps the bytes in memory as if the disk had them.
  void forget_cached_files() const {
    std::error_code error;
    constexpr auto options =
        fs::directory_options::follow_directory_symlink | fs::directory_options::skip_permission_denied;
    for (fs::recursive_directory_iterator entry(folder_, options, error), end; entry != end;
         entry.increment(error)) {
      if (const auto file = entry->is_regular_file(error) ? try_to_open(*entry) : nullptr)
        file->forget_cached();
    }
  }

  fs::path folder_;
};

}  // namespace

std::optional<Bytes> Disk::read_whole(const std::string& name) {
  const auto file = open(name);
  if (!file) return std::nullopt;
  Bytes content(file->size());
  content.resize(file->read_at(0, content));
  return content;
}

void Disk::replace_whole(const std::string& name, ByteView content) {
  const std::string draft = name + ".draft";
  const auto file = create(draft);
  file->write_at(0, content);
  file->sync();
  rename(draft, name);
  sync_names();
}

std::unique_ptr<Disk> open_disk(const fs::path& folder) { return std::make_unique<PosixDisk>(folder); }

std::string read_file(const fs::path& path) { return PosixFile(path, O_RDONLY).read_to_end(); }

void write_file(const fs::path& path, std::string_view content, bool secret) {
  PosixFile file(path, O_WRONLY | O_CREAT | O_TRUNC, secret ? 0600 : 0644);
  file.write_at(0, as_bytes(content));
  file.close();
}

}  // namespace meridian
