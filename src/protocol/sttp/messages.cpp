#include "sttp/messages.hpp"

#define ZLIB_CONST
#include <zlib.h>

#include "tables/text.hpp"

namespace meridian::sttp {
namespace {

constexpr int gzip_window_bits = MAX_WBITS + 16;  // The 16 asks for gzip's header.
constexpr std::size_t settings_max = 100;

}  // namespace

void send_command(const Send& send, Command command, ByteView payload) {
  Bytes head;
  put(head, static_cast<std::uint32_t>(sizeof command + payload.size()));
  put(head, command);
  send(head);
  send(payload);
}

void send_response(const Send& send, Response response, Command answered, ByteView payload) {
  const auto size = static_cast<std::uint32_t>(payload.size());
  Bytes head;
  put(head, static_cast<std::uint32_t>(sizeof response + sizeof answered + sizeof size + size));
  put(head, response);
  put(head, answered);
  put(head, size);
  send(head);
  send(payload);
}

void Splitter::feed(ByteView bytes, const std::function<void(Reader)>& on_message) {
  Writer(pending_).raw(bytes);
  ByteView rest = pending_;
  while (rest.size() >= sizeof(std::uint32_t)) {
    Reader reader(rest);
    const std::size_t size = take<std::uint32_t>(reader);
    // A publisher that doesn't answer the modes begins with all its metadata.
    if (is_first_ && reader.done()) break;
    if (is_first_ && size > greeting_bytes_max && Response{reader.rest()[0]} != Response::succeeded)
      throw Malformed("what it sends isn't STTP, or only one end uses TLS");
    if (size > bytes_max_)
      throw Malformed("it sent a message of {} bytes, and the limit is {}", size, bytes_max_);
    if (reader.rest().size() < size) break;
    is_first_ = false;
    on_message(Reader(reader.raw(size)));
    rest = reader.rest();
  }
  pending_.erase(pending_.begin(), pending_.end() - std::ssize(rest));
}

Bytes gzip(ByteView bytes) {
  z_stream stream{.next_in = bytes.data(), .avail_in = static_cast<uInt>(bytes.size())};
  MERIDIAN_CHECK(deflateInit2(&stream, Z_BEST_SPEED, Z_DEFLATED, gzip_window_bits, MAX_MEM_LEVEL,
                              Z_DEFAULT_STRATEGY) == Z_OK);
  Bytes out(deflateBound(&stream, bytes.size()));
  stream.next_out = out.data();
  stream.avail_out = out.size();
  MERIDIAN_CHECK(deflate(&stream, Z_FINISH) == Z_STREAM_END);
  out.resize(stream.total_out);
  deflateEnd(&stream);
  return out;
}

Bytes gunzip(ByteView bytes) {
  z_stream stream{.next_in = bytes.data(), .avail_in = static_cast<uInt>(bytes.size())};
  MERIDIAN_CHECK(inflateInit2(&stream, gzip_window_bits) == Z_OK);
  constexpr std::size_t step = 64 << 10;
  Bytes out;
  int outcome = Z_OK;
  while (outcome == Z_OK && stream.total_out <= response_bytes_max) {
    out.resize(stream.total_out + step);
    stream.next_out = out.data() + stream.total_out;
    stream.avail_out = step;
    outcome = inflate(&stream, Z_NO_FLUSH);
  }
  out.resize(stream.total_out);
  inflateEnd(&stream);
  if (out.size() > response_bytes_max)
    throw Malformed("it sent a message that unpacks to more than the limit of {} bytes", response_bytes_max);
  if (outcome != Z_STREAM_END) throw Malformed("it sent a compressed message that is damaged");
  return out;
}

Bytes encode_signal_index(std::span<const Signal* const> signals, std::string_view source) {
  Bytes body(sizeof(Guid));  // The subscriber's id, which nothing needs.
  put(body, static_cast<std::uint32_t>(signals.size()));
  for (std::uint32_t number = 0; const Signal* signal : signals) {
    put(body, number++);
    Writer(body).raw(signal->id);
    put(body, static_cast<std::uint32_t>(source.size()));
    Writer(body).raw(as_bytes(source));
    put(body, key_number(signal->id));
  }
  put(body, std::uint32_t{0});  // The count of signals that were refused.
  Bytes out;
  put(out, static_cast<std::uint32_t>(sizeof(std::uint32_t) + body.size()));
  Writer(out).raw(body);
  return out;
}

std::vector<Guid> decode_signal_index(ByteView bytes) {
  Reader reader(bytes);
  reader.raw(sizeof(std::uint32_t) + sizeof(Guid));
  std::vector<Guid> ids;
  for (auto count = take<std::uint32_t>(reader); count > 0; --count) {
    const auto number = take<std::uint32_t>(reader);
    const ByteView id = reader.raw(sizeof(Guid));
    reader.raw(take<std::uint32_t>(reader) + sizeof(std::uint64_t));  // Its key.
    if (number >= signals_max) continue;
    if (number >= ids.size()) ids.resize(number + 1);
    std::ranges::copy(id, ids[number].begin());
  }
  return ids;
}

std::map<std::string, std::string> parse_settings(std::string_view text) {
  std::map<std::string, std::string> settings;
  while (!text.empty()) {
    std::size_t end = 0;
    int depth = 0;
    for (; end < text.size() && (depth > 0 || text[end] != ';'); ++end)
      depth += static_cast<int>(text[end] == '{') - static_cast<int>(text[end] == '}');
    if (depth != 0) throw Error("the braces of the subscription's settings don't match");
    const std::string_view setting = text.substr(0, end);
    text.remove_prefix(std::min(end + 1, text.size()));
    const std::size_t equals = setting.find('=');
    if (equals == std::string_view::npos) continue;
    std::string_view value = tables::trim(setting.substr(equals + 1));
    if (value.starts_with('{') && value.ends_with('}')) value = value.substr(1, value.size() - 2);
    settings[tables::lower_case(tables::trim(setting.substr(0, equals)))] = value;
    if (settings.size() > settings_max) throw Error("a subscription may have {} settings", settings_max);
  }
  return settings;
}

}  // namespace meridian::sttp
