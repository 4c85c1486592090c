#pragma once

// What subscribers and publishers say to each other over TCP. Each message has its length in front, and all
// numbers are big-endian.

#include <functional>
#include <map>

#include "c37118/big_endian.hpp"
#include "sttp/metadata.hpp"

namespace meridian::sttp {

using c37118::put;
using c37118::take;

inline std::uint64_t take_64_bits(Reader& reader) {
  const std::uint64_t high = take<std::uint32_t>(reader);
  return high << 32 | take<std::uint32_t>(reader);
}

constexpr std::uint16_t default_port = 7165;
constexpr std::size_t greeting_bytes_max = 16 << 10;   // A peer's first message.
constexpr std::size_t command_bytes_max = 8 << 20;     // Room to list 200,000 signals by their ids.
constexpr std::size_t response_bytes_max = 128 << 20;  // Also once it is decompressed.
constexpr std::size_t packet_bytes_max = 1 << 20;      // A response that holds values.

enum class Command : std::uint8_t {
  refresh_metadata = 0x01,
  subscribe = 0x02,
  unsubscribe = 0x03,
  define_modes = 0x06,
  confirm_notice = 0x07,
  confirm_base_times = 0x09,
  confirm_signal_index = 0x0A,
};

enum class Response : std::uint8_t {
  succeeded = 0x80,
  failed = 0x81,
  data = 0x82,
  signal_index = 0x83,
  base_times = 0x84,
  start_time = 0x86,
  notice = 0x89,
  configuration_changed = 0x8A,
  no_operation = 0xFF,
};

// Bits of Command::define_modes.
namespace modes {
constexpr std::uint32_t version_mask = 0x1F;
constexpr std::uint32_t encoding_mask = 0x300;
constexpr std::uint32_t utf16_little_endian = 0;  // The default of openPDC's subscriber.
constexpr std::uint32_t utf16_big_endian = 0x100;
constexpr std::uint32_t utf8 = 0x200;
constexpr std::uint32_t all_metadata = 0x0600'0000;  // The publisher's own, and what it has from others.
// Each of these is a bit that asks for compression and one that names its method.
constexpr std::uint32_t tssc = 0x2000'0040;
constexpr std::uint32_t gzip_signal_index = 0x4000'0020;
constexpr std::uint32_t gzip_metadata = 0x8000'0020;
}  // namespace modes

using Send = std::function<void(ByteView)>;

void send_command(const Send& send, Command command, ByteView payload = {});
void send_response(const Send& send, Response response, Command answered, ByteView payload = {});

// Cuts a connection's bytes into messages, each without its length.
class Splitter {
 public:
  explicit Splitter(std::size_t bytes_max) : bytes_max_(bytes_max) {}

  // Throws Malformed as soon as a length is past the limit.
  void feed(ByteView bytes, const std::function<void(Reader message)>& on_message);

 private:
  std::size_t bytes_max_;
  bool is_first_ = true;
  Bytes pending_;
};

Bytes gzip(ByteView bytes);
Bytes gunzip(ByteView bytes);  // Throws Malformed, also past response_bytes_max.

// The signal index cache says which signal each number in the data stands for. Here that is its place.
// `source` is that of their keys, in the connection's encoding.
Bytes encode_signal_index(std::span<const Signal* const> signals, std::string_view source = key_source);
// By number, with zeros for those that aren't used, and none past signals_max. Throws Malformed.
std::vector<Guid> decode_signal_index(ByteView bytes);

// Of "a=1; b={c=2; d=3}". Names are in lower case, and values lose their outer braces. Throws Error.
std::map<std::string, std::string> parse_settings(std::string_view text);

}  // namespace meridian::sttp
