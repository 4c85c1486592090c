#pragma once

// One file for each window that has a receipt, in a folder for each page. All of these block.

#include "archive/receipts/counts.hpp"
#include "archive/window_set.hpp"
#include "base/disk.hpp"

namespace meridian::store {

using CountedBlocks = std::vector<archive::CountedBlock>;  // By stream.

// The file may be sound, and the last of its kind. So it is kept until another store's can take its place.
class ReceiptForbidden : public NoPermission {
 public:
  ReceiptForbidden(const NoPermission& cause, archive::Window of) : NoPermission(cause), window(of) {}
  archive::Window window;
};

// Nothing if it is missing or damaged. Throws Error if it is in a newer format, or the disk fails.
std::optional<CountedBlocks> read_receipt(Disk& disk, archive::Window window,
                                          const std::function<bool(archive::Stream)>& is_wanted = {});
void write_receipt(Disk& disk, archive::Window window, const CountedBlocks& blocks);  // Durable on return.
// Of one page, which is named by its first window.
void remove_receipts(Disk& disk, archive::Window page, const archive::WindowSet& windows);
archive::WindowSet list_receipts(Disk& disk);  // It takes longer for a longer archive.

}  // namespace meridian::store
