#pragma once

#include <memory>

#include "wire/frame_record.hpp"

namespace meridian::estimator {

// A record that outlasts its batch. Any thread may read it.
struct KeptRecord {
  wire::FrameRecord record;
  SharedBytes block;  // It holds the frame, and right after that the proof.

  [[nodiscard]] std::size_t size() const { return record.frame.size() + record.proof.size(); }
};

// Copies records side by side into blocks, so that few need an allocation. A block goes with its last record.
class RecordKeeper {
 public:
  KeptRecord keep(wire::FrameRecord record) {
    const std::size_t size = record.frame.size() + record.proof.size();
    if (!block_ || block_->size() + size > block_->capacity()) {
      block_ = std::make_shared<Bytes>();
      block_->reserve(std::max(size, block_bytes));
    }
    // Within its capacity it never moves, and only bytes that no record has are written.
    for (ByteView* part : {&record.frame, &record.proof}) {
      Writer(*block_).raw(*part);
      *part = ByteView(*block_).last(part->size());
    }
    return {record, block_};
  }

 private:
  static constexpr std::size_t block_bytes = 4 << 10;

  std::shared_ptr<Bytes> block_;
};

}  // namespace meridian::estimator
