#pragma once

// The payloads of Response::data, compact or compressed. A writer or a reader serves one signal index.

#include "sttp/messages.hpp"
#include "sttp/tssc.hpp"

namespace meridian::sttp {

class PacketWriter {
 public:
  struct Form {
    bool compressed = false;
    bool with_times = true;  // Compressed values always have them.
    int index_place = 0;     // A subscriber keeps two signal indexes, and each packet says which it goes by.
  };

  explicit PacketWriter(Form form) : form_(form) {}

  // In as many packets as it takes.
  void send(std::span<const Value> values, const Send& send);

 private:
  Form form_;
  TsscEncoder encoder_;
  std::uint16_t sequence_ = 0;
  Bytes packet_;
};

// A compact value's time may be given as a distance from one of these.
using BaseTimes = std::array<Ticks, 2>;

// These throw Malformed.
class PacketReader {
 public:
  static int index_place_of(ByteView packet);
  // Replaces `values`.
  void read(ByteView packet, const BaseTimes& base_times, std::vector<Value>& values);

 private:
  TsscDecoder decoder_;
  std::uint16_t sequence_ = 0;
};

}  // namespace meridian::sttp
