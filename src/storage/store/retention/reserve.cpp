#include "store/retention/reserve.hpp"

namespace meridian::store {
namespace {

const char* const reserve_file = "reserve";
constexpr std::uint64_t reserved_for_records_bytes = 4 << 20;
constexpr std::uint64_t reserved_windows = 2;  // One that is being sealed, and one that is written again.
// Such as the site change that shortens the retention time.
constexpr std::uint64_t left_for_small_files_bytes = 2 << 20;
constexpr std::uint64_t reserve_step_bytes = 64 << 10;  // Allows for the file system's own blocks.
constexpr int loans_per_write_max = 4;                  // A lack of inodes is reported like one of room.

}  // namespace

class Reserve::DrawingFile final : public File {
 public:
  DrawingFile(std::shared_ptr<File> file, DrawingDisk& disk) : file_(std::move(file)), disk_(disk) {}

  void write_at(std::uint64_t offset, ByteView bytes) override;

  std::size_t read_at(std::uint64_t offset, std::span<std::uint8_t> into) override {
    return file_->read_at(offset, into);
  }
  void sync() override { file_->sync(); }
  void write_back() override { file_->write_back(); }
  void truncate(std::uint64_t size) override { file_->truncate(size); }
  void allocate(std::uint64_t size) override { file_->allocate(size); }
  std::uint64_t size() override { return file_->size(); }
  std::uint64_t identity() override { return file_->identity(); }

 private:
  std::shared_ptr<File> file_;
  DrawingDisk& disk_;
};

class Reserve::DrawingDisk final : public Disk {
 public:
  DrawingDisk(Reserve& reserve, bool only_while_deleting)
      : reserve_(reserve), disk_(reserve.disk_), only_while_deleting_(only_while_deleting) {}

  void write(std::uint64_t bytes, const std::function<void()>& step) {
    only_while_deleting_ && !reserve_.is_deleting_ ? step() : reserve_.run_with_room(bytes, step);
  }

  std::shared_ptr<File> create(const std::string& name) override {
    std::shared_ptr<File> file;
    write(0, [&] { file = disk_.create(name); });
    return std::make_shared<DrawingFile>(std::move(file), *this);
  }
  std::shared_ptr<File> open(const std::string& name) override {
    std::shared_ptr<File> file = disk_.open(name);
    return file ? std::make_shared<DrawingFile>(std::move(file), *this) : nullptr;
  }
  void make_folder(const std::string& name) override {
    write(0, [&] { disk_.make_folder(name); });
  }
  void rename(const std::string& from, const std::string& to) override {
    write(0, [&] { disk_.rename(from, to); });
  }
  void remove(const std::string& name) override {
    const auto step = [&] { disk_.remove(name); };
    reserve_.lent_bytes_ > 0 ? reserve_.run_with_room(0, step) : step();
  }

  std::vector<std::string> list(const std::string& folder) override { return disk_.list(folder); }
  bool is_folder(const std::string& name) override { return disk_.is_folder(name); }
  void sync_names(const std::string& folder) override { disk_.sync_names(folder); }
  void sync_all() override { disk_.sync_all(); }
  std::uint64_t free_bytes() override { return disk_.free_bytes(); }

 private:
  Reserve& reserve_;
  Disk& disk_;
  bool only_while_deleting_;
};

void Reserve::DrawingFile::write_at(std::uint64_t offset, ByteView bytes) {
  disk_.write(bytes.size(), [&] { file_->write_at(offset, bytes); });
}

Reserve::Reserve(Disk& disk)
    : disk_(disk),
      for_segments_(std::make_unique<DrawingDisk>(*this, false)),
      for_deleting_(std::make_unique<DrawingDisk>(*this, true)) {}

Reserve::~Reserve() = default;

void Reserve::give_up(Disk& disk) { disk.remove(reserve_file); }

std::uint64_t Reserve::lacking_bytes() const {
  const std::uint64_t wanted = wanted_bytes_;
  return wanted - std::min<std::uint64_t>(wanted, held_bytes_);
}

std::uint64_t Reserve::bytes_for_deleting() const { return wanted_bytes_ / reserved_windows; }

// It never wants less than it has had, since the largest windows may be old ones.
void Reserve::keep(std::uint64_t window_bytes) {
  const std::scoped_lock lock(mutex_);
  grow(0, 0);
  wanted_bytes_ = std::max({wanted_bytes_.load(), held_bytes_.load(),
                            reserved_for_records_bytes + reserved_windows * window_bytes});
  if (lacking_bytes() > 0) grow(lacking_bytes(), left_for_small_files_bytes);
}

void Reserve::forget_windows() {
  const std::scoped_lock lock(mutex_);
  if (held_bytes_ > reserved_for_records_bytes) lend(held_bytes_ - reserved_for_records_bytes);
  wanted_bytes_ = reserved_for_records_bytes;
  lent_bytes_ = 0;
}

void Reserve::run_with_room(std::uint64_t bytes, const std::function<void()>& step) {
  const std::uint64_t free_bytes = disk_.free_bytes();
  const std::uint64_t left_free_bytes = std::min(free_bytes, left_for_small_files_bytes);
  const auto with_lock = [this](const auto& work) {
    const std::scoped_lock lock(mutex_);
    return work();
  };
  const auto take_back = [&] {
    if (lent_bytes_ > 0) with_lock([&] { grow(lent_bytes_, left_free_bytes); });
  };
  if (free_bytes < left_free_bytes + bytes) with_lock([&] { return lend(bytes + reserve_step_bytes); });
  for (int loans = 1;; ++loans) {
    try {
      step();
      return take_back();
    } catch (const DiskFull&) {
      if (loans <= loans_per_write_max &&
          with_lock([&] { return lend(bytes + (reserve_step_bytes << loans)); }))
        continue;
      take_back();
      throw;
    }
  }
}

bool Reserve::lend(std::uint64_t bytes) {
  try {
    const std::shared_ptr<File> file = disk_.open(reserve_file);
    const std::uint64_t size = file ? file->size() : 0;
    if (size == 0) return false;
    wanted_bytes_ = std::max(wanted_bytes_.load(), size);
    bytes = std::min(bytes, size);
    file->truncate(size - bytes);
    held_bytes_ = size - bytes;
    lent_bytes_ += bytes;
    return true;
  } catch (const DiskError&) {
    return false;
  }
}

void Reserve::grow(std::uint64_t bytes, std::uint64_t left_free_bytes) {
  try {
    std::shared_ptr<File> file = disk_.open(reserve_file);
    held_bytes_ = file ? file->size() : 0;
    const std::uint64_t free_bytes = disk_.free_bytes();
    bytes = std::min(bytes, free_bytes - std::min(free_bytes, left_free_bytes));
    if (bytes == 0) return;
    if (!file) file = disk_.create(reserve_file);
    file->allocate(held_bytes_ + bytes);
    held_bytes_ += bytes;
    lent_bytes_ -= std::min<std::uint64_t>(lent_bytes_, bytes);
  } catch (const DiskError&) {  // NOLINT(bugprone-empty-catch): frames then leave that much room free.
  }
}

}  // namespace meridian::store
