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

  // Damage that looks like the start of a long frame holds back all that follows. Telling the size that
  // data frames have keeps that short; one of another size is then skipped as damage. 0 allows any size.
  void expect_data_bytes(std::size_t size) { data_bytes_ = size; }

  [[nodiscard]] std::uint64_t skipped_bytes() const { return skipped_bytes_; }
  // The name of another protocol, if skipped bytes were a sound frame of it. Otherwise empty.
  [[nodiscard]] std::string_view foreign_protocol() const { return foreign_protocol_; }

 private:
  std::size_t split(ByteView bytes, const OnFrame& on_frame);

  Bytes partial_;
  std::size_t data_bytes_ = 0;
  std::uint64_t skipped_bytes_ = 0;
  std::string_view foreign_protocol_;
};

}  // namespace meridian::c37118
