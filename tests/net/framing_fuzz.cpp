// Any bytes, in any pieces, with or without TLS, give exactly the messages that a plain reading finds in
// them. Bytes slipped into a TLS stream give none.

#include "base/codec.hpp"
#include "base/log.hpp"
#include "net/linked_pair.hpp"
#include "support/fuzzing.hpp"

using namespace meridian;

namespace {

constexpr std::size_t message_bytes_max = 600;

std::vector<Bytes> messages_in(ByteView bytes) {
  std::vector<Bytes> messages;
  for (Reader reader(bytes); reader.rest().size() >= sizeof(std::uint32_t);) {
    const std::size_t size = reader.read<std::uint32_t>();
    if (size > std::min(message_bytes_max, reader.rest().size())) break;
    const ByteView message = reader.raw(size);
    messages.emplace_back(message.begin(), message.end());
  }
  return messages;
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  static const meridian::testing::Credentials credentials;
  static const net::TlsPtr tls = credentials.tls(Role::viewer, "fuzz");
  static net::Loop loop;
  log::configure("fuzz", log::Level::silent);
  FuzzedDataProvider input(data, size);

  // The sessions go on over a pair of local sockets, where what is written can be read at once.
  const bool sealed = input.ConsumeIntegralInRange(0, 63) == 63;
  auto near = std::make_shared<net::Connection>();
  auto far = std::make_shared<net::Connection>();
  if (sealed) {
    const meridian::testing::LinkedPair pair(loop, tls);
    near = pair.dialled;
    far = pair.accepted;
  }
  std::array<int, 2> ends{};
  MERIDIAN_CHECK(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends.data()) == 0);
  near->socket = net::Socket(ends[0]);
  far->socket = net::Socket(ends[1]);

  std::vector<Bytes> received;
  bool closed = false;
  std::optional<net::Stream> sender;
  sender.emplace(loop, near, net::Stream::Handlers{.on_bytes = [](ByteView) {}}, net::Stream::Limits{});
  const net::Stream receiver(
      loop, far,
      {.on_message = [&](ByteView message) { received.emplace_back(message.begin(), message.end()); },
       .on_close = [&](const std::string&) { closed = true; }},
      {.message_bytes = message_bytes_max});

  Bytes sent;
  while (input.remaining_bytes() > 0 && !closed) {
    const bool slipped_in = sealed && input.ConsumeIntegralInRange(0, 7) == 7;
    const Bytes piece = meridian::testing::take_bytes(input, 255);
    if (piece.empty()) continue;
    if (slipped_in) {
      send(ends[0], piece.data(), piece.size(), MSG_NOSIGNAL);
      break;
    }
    Writer(sent).raw(piece);
    sender->write(piece);
    sender->flush();
    loop.run_turn();
  }
  sender.reset();
  while (!closed) loop.run_turn();
  MERIDIAN_CHECK(received == messages_in(sent));
  return 0;
}
