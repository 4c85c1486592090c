#pragma once

// One window of a backup: one copy of every shard's blocks, and its receipt, in segments like a store's.
//
// What can't be read today may be readable tomorrow, and may be the only copy. So a damaged segment stays
// until it has been replaced, and a block is all that any of the window's segments have of it.

#include "backup/backup_folder.hpp"
#include "store/receipts/receipt_files.hpp"
#include "store/segments/segment.hpp"

namespace meridian::backup {

// The receipt is kept as the block of a stream that no store has.
constexpr archive::Stream receipt_stream = std::numeric_limits<archive::Stream>::max();

class WindowCopy {
 public:
  WindowCopy(const BackupFolder& folder, WindowEntry entry, OnDamage on_damage);

  [[nodiscard]] std::vector<archive::Stream> streams() const;  // Increasing.
  [[nodiscard]] std::optional<archive::Fingerprint> fingerprint_of(archive::Stream stream) const;
  // Nothing if it has none. A part that turns out to be damaged is left out.
  std::optional<archive::EncodedBlock> read(archive::Stream stream);
  store::CountedBlocks read_receipt();
  // Visits the sound blocks, with the receipt last, and tells of the others.
  void read_all(const std::function<void(const archive::EncodedBlock&)>& visit);
  [[nodiscard]] bool is_damaged() const { return !unread_.empty() || !damaged_.empty(); }
  [[nodiscard]] bool has_damaged_blocks_again() const;  // The very same, and so all that the damage hides.

  // Nothing changes on the disk until `save`.
  void merge(archive::EncodedBlock block);
  void raise_receipt(const store::CountedBlocks& blocks);
  void forget(archive::Stream stream);
  void forget_damage();
  // Writes a segment with what is new. If anything was forgotten and nothing is damaged, it writes all that
  // is left, in place of the other segments.
  WindowEntry save();

 private:
  struct Place {
    std::shared_ptr<File> file;
    std::uint32_t generation = 0;
    store::IndexEntry entry;
  };

  [[nodiscard]] std::string path_of(std::uint32_t generation) const;

  const BackupFolder& folder_;
  WindowEntry entry_;
  OnDamage on_damage_;
  std::map<archive::Stream, std::vector<Place>> places_;  // The latest last.
  std::map<archive::Stream, archive::EncodedBlock> unsaved_;
  std::vector<std::uint32_t> unread_;  // Segments without a sound index.
  std::vector<Place> damaged_;
  bool has_forgotten_ = false;
};

// In place of an index that is lost: whatever segments the page's folder has.
PageIndex index_by_segments(const BackupFolder& folder, Window page);

}  // namespace meridian::backup
