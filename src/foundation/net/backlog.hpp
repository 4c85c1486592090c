#pragma once

#include "net/loop.hpp"

namespace meridian::net {

// For a socket that gets only a share of each turn. It keeps Loop::read_through from passing what that leaves
// unread.
//
// A socket is a queue, so all that had come by some moment has been read once as many bytes have been as
// waited then. Even a socket that a flood never lets run dry therefore holds the mark back only so far.
class Backlog {
 public:
  // After each turn's reading. `waiting_bytes` may err on the high side, and is 0 if the socket ran dry.
  void note(Loop& loop, std::size_t read_bytes, std::size_t waiting_bytes) {
    if (waiting_bytes == 0) return void(bytes_to_mark_ = 0);
    if (bytes_to_mark_ > read_bytes) {
      bytes_to_mark_ -= read_bytes;
    } else {
      read_through_ = bytes_to_mark_ > 0 ? mark_ : loop.read_through();
      mark_ = loop.turn_began();
      bytes_to_mark_ = waiting_bytes;
    }
    loop.note_unread(read_through_);
  }

 private:
  Duration read_through_{}, mark_{};
  std::size_t bytes_to_mark_ = 0;
};

}  // namespace meridian::net
