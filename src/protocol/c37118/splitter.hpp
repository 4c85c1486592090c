#pragma once

#include <functional>
#include <string_view>

#include "c37118/frame.hpp"

namespace meridian::c37118 {

// Finds frames in bytes that come in pieces of any size. After damage it hunts for the next sound frame.
class Splitter {
 public:
  using OnFrame = std::function<void(const Header&, ByteView frame)>;

  // The view given to `on_frame` lasts only for that call, which must not destroy the splitter.
  void feed(ByteView bytes, const OnFrame& on_frame);

  // Damage that looks like the start of a long frame holds back all that follows. Knowing the size of data
  // frames keeps that rare: while hunting, one of another size is passed over. And a frame
  // that has a sound data frame within it is taken for damage at once.
  void expect_data_bytes(std::size_t size) { data_bytes_ = size; }

  [[nodiscard]] bool is_between_frames() const { return partial_.empty(); }
  [[nodiscard]] std::uint64_t skipped_bytes() const { return skipped_bytes_; }
  // The name of another protocol, if no frame has been found and the bytes follow that one. Otherwise empty.
  [[nodiscard]] std::string_view foreign_protocol() const;

 private:
  std::size_t split(ByteView bytes, const OnFrame& on_frame);
  [[nodiscard]] bool may_start_frame(ByteView bytes) const;

  bool holds_a_data_frame(ByteView unfinished);

  Bytes partial_;
  std::size_t searched_ = 0;  // Of the unfinished frame, for a sound one within it.
  std::size_t data_bytes_ = 0;
  std::uint64_t skipped_bytes_ = 0;
  Bytes first_skipped_;
  bool found_any_ = false;
  bool hunting_ = false;
  // Bytes that may still be checksummed in vain. Hostile input could otherwise cost 64 KB of work a byte.
  std::size_t hunting_budget_ = 4 * frame_bytes_max;
};

}  // namespace meridian::c37118
