#pragma once

#include <atomic>
#include <functional>
#include <mutex>

#include "base/disk.hpp"

namespace meridian::store {

// Freeing room takes room. A log can go only once its windows are sealed, and a window only after its
// receipt, its summary, the record of what goes and the kind that stays have been written. So a store keeps
// an empty file of that size. It shortens the file by what one such write lacks, at that moment, and takes
// the room back as soon as any is free. Other files on the disk thus never get it.
//
// Any thread may call. All but the getters block.
class Reserve {
 public:
  explicit Reserve(Disk& disk);
  ~Reserve();

  // Enlarges the file for windows of that size, as far as there is room.
  void keep(std::uint64_t window_bytes);
  // For a store that holds no window. What its former ones needed could otherwise keep it full for good.
  void forget_windows();
  static void give_up(Disk& disk);  // Throws DiskError.

  // The same disk, whose writes draw on the reserve when it is full. The second's do so only while something
  // is to be deleted, as receipts and summaries would otherwise use it up on what other stores go on saving.
  Disk& for_segments() { return *for_segments_; }
  Disk& for_deleting() { return *for_deleting_; }
  void set_deleting(bool is_deleting) { is_deleting_ = is_deleting; }
  [[nodiscard]] bool can_lend_for_deleting() const { return is_deleting_ && held_bytes_ > 0; }

  [[nodiscard]] std::uint64_t wanted_bytes() const { return wanted_bytes_; }
  // Free space that belongs to it, so that frames mustn't have it.
  [[nodiscard]] std::uint64_t lacking_bytes() const;
  [[nodiscard]] std::uint64_t held_bytes() const { return held_bytes_; }
  [[nodiscard]] std::uint64_t bytes_for_deleting() const;  // One window and some records.

 private:
  class DrawingDisk;
  class DrawingFile;

  // Runs a step that takes about so many bytes, or frees some. It leaves small files the room that they had.
  void run_with_room(std::uint64_t bytes, const std::function<void()>& step);
  bool lend(std::uint64_t bytes);
  void grow(std::uint64_t bytes, std::uint64_t left_free_bytes);

  Disk& disk_;
  std::atomic<bool> is_deleting_{false};
  std::unique_ptr<Disk> for_segments_, for_deleting_;
  std::mutex mutex_;  // For the file, and for changing these.
  std::atomic<std::uint64_t> wanted_bytes_{0}, held_bytes_{0}, lent_bytes_{0};
};

}  // namespace meridian::store
