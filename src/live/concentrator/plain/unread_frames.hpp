#pragma once

// What devices send to a process that hangs waits in its sockets, and would go with it. So as it is killed,
// it moves those bytes to a file, and the next process archives them.

#include <filesystem>

#include "devices/arrival.hpp"

namespace meridian::concentrator {

constexpr const char* unread_file = "unread-1";  // With the format's version.

// But for its making, it calls only what a signal's handler may.
class UnreadWriter {
 public:
  // Nothing has waited for longer than `age_max`.
  UnreadWriter(const std::filesystem::path& folder, Duration age_max);

  // It leaves the bytes in the socket, which another stream may share.
  void add(std::string_view stream, std::uint16_t stream_id, int descriptor);
  void write() const;

 private:
  static constexpr std::size_t bytes_max = 32 << 20;
  using Room = std::array<std::uint8_t, bytes_max>;

  std::filesystem::path file_;
  Duration age_max_;
  std::uint32_t boot_;
  std::unique_ptr<Room> room_ =
      std::make_unique_for_overwrite<Room>();  // It takes no memory until it is used.
  std::size_t size_ = 0;
};

struct UnreadFrames {
  std::string stream;
  std::uint32_t boot = 0;  // Whose steady clock their arrivals go by.
  std::vector<devices::KeptFrame> frames;
};

// The sound data frames in such a file.
std::vector<UnreadFrames> read_unread_frames(ByteView content);

}  // namespace meridian::concentrator
