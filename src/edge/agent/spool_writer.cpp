#include "agent/spool_writer.hpp"

#include "base/codec.hpp"
#include "base/log.hpp"

namespace meridian::agent {
namespace {

constexpr std::size_t waiting_bytes_max = 64 << 20;

}  // namespace

void SpoolWriter::append(std::string name, Bytes record, wire::Sequence through) {
  if (waiting_bytes_ > waiting_bytes_max) {
    if (!std::exchange(overflowing_, true))
      log::warn("the disk stands still, so an outage or a restart may lose frames");
    return;
  }
  overflowing_ = false;
  waiting_bytes_ += record.size();
  run_([this, name = std::move(name), record = std::move(record), through] {
    write(name, record);
    done_through_ = through;
    waiting_bytes_ -= record.size();
  });
}

void SpoolWriter::write(const std::string& name, ByteView record) {
  if (std::exchange(name_, name) != name) {
    file_ = nullptr;
    written_bytes_ = 0;
    unwritten_.clear();
  }
  Writer(unwritten_).raw(record);
  try {
    if (!file_) file_ = disk_.create(name);
    file_->write_at(written_bytes_, unwritten_);
  } catch (const DiskError& error) {
    if (!failing_.exchange(true))
      log::warn("the disk can't be written, so an outage or a restart may lose frames: {}", error.what());
    return;
  }
  failing_ = false;
  const std::scoped_lock lock(unsynced_mutex_);
  names_unsynced_ |= written_bytes_ == 0;
  if (unsynced_.empty() || unsynced_.back() != file_) unsynced_.push_back(file_);
  written_bytes_ += std::exchange(unwritten_, {}).size();
}

void SpoolWriter::empty(std::string name) {
  run_([this, name = std::move(name)] {
    try {
      if (const auto file = disk_.open(name)) file->truncate(0);
    } catch (const DiskError& error) {
      log::warn("a file of the spool can't be emptied: {}", error.what());
    }
  });
}

void SpoolWriter::remove(std::string name) {
  run_([this, name = std::move(name)] {
    try {
      if (disk_.open(name)) disk_.remove(name);
    } catch (const DiskError& error) {
      log::warn("a file of the spool can't be removed: {}", error.what());
    }
  });
}

void SpoolWriter::sync() {
  std::unique_lock lock(unsynced_mutex_);
  const auto files = std::exchange(unsynced_, {});
  const bool names = std::exchange(names_unsynced_, false);
  lock.unlock();
  try {
    for (const auto& file : files) file->sync();
    if (names) disk_.sync_names();
  } catch (const DiskError& error) {
    log::warn("the disk can't be synced, so a power cut may lose frames: {}", error.what());
  }
}

}  // namespace meridian::agent
