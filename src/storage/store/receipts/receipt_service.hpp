#pragma once

#include "store/receipts/coverage.hpp"
#include "store/receipts/receipt_files.hpp"
#include "store/write/open_blocks.hpp"

namespace meridian::store {

// Makes the jobs that answer requests for receipts.
class ReceiptService {
 public:
  using Job = std::function<archive::Receipts()>;

  ReceiptService(Disk& disk, SegmentStore& segment_store, const OpenBlocks& open, const Coverage& coverage)
      : disk_(disk), segment_store_(segment_store), open_(open), coverage_(coverage) {}

  Job receipts(std::uint64_t id, archive::WindowSpan span, std::function<bool(BlockKey)> is_wanted);
  Job counts(const archive::AskCounts& request);  // One thread must run all of these.

 private:
  // Returns the bytes that it had to read.
  std::uint64_t count_window(Window window, archive::Receipts& answer);

  Disk& disk_;
  SegmentStore& segment_store_;
  const OpenBlocks& open_;
  const Coverage& coverage_;
  std::deque<archive::CountedWindow> counted_;  // Lately, as each of the other stores will ask the same.
};

}  // namespace meridian::store
