#include "net/datagrams.hpp"

#include <sodium.h>

#include <cstring>

#include "base/codec.hpp"

namespace meridian::net {
namespace {

constexpr int batch_max = 64;
// Beyond its bytes, each datagram takes more than this of its socket's room.
constexpr std::size_t kernel_overhead_bytes = 256;
constexpr std::size_t header_bytes = 16;
constexpr std::uint64_t replay_window = 64;
// The top bits of the counter's field. They are part of the nonce, so they can't be altered.
constexpr std::uint64_t sealed_with_aes = std::uint64_t{1} << 63;
constexpr std::uint64_t sender_has_aes = std::uint64_t{1} << 62;

// The header's last 12 bytes hold the counter, so no nonce repeats under one key.
const std::uint8_t* nonce_of(ByteView datagram) {
  return &datagram[header_bytes - crypto_aead_chacha20poly1305_IETF_NPUBBYTES];
}

}  // namespace

DatagramSocket::DatagramSocket(Loop& loop, Socket bound, Handler handler, std::size_t bytes_max)
    : loop_(loop),
      socket_(std::move(bound)),
      handler_(std::move(handler)),
      bytes_max_(bytes_max),
      readable_(loop, Event::On::readable, socket_.descriptor(), [this] { read(); }) {
  socket_.set_option(SOL_SOCKET, SO_RCVBUF, 4 << 20);  // The kernel caps it at net.core.rmem_max.
  readable_.start();
}

void DatagramSocket::send(ByteView datagram, const Endpoint& to) const {
  sendto(socket_.descriptor(), datagram.data(), datagram.size(), 0, reinterpret_cast<const sockaddr*>(&to),
         sizeof to);
  traffic_out.add(datagram.size());
}

void DatagramSocket::send(std::span<Outgoing> batch) const {
  MERIDIAN_CHECK(batch.size() <= outgoing_max);
  std::array<mmsghdr, outgoing_max> headers;
  std::array<iovec, outgoing_max> parts;
  for (std::size_t i = 0; i < batch.size(); ++i) {
    parts[i] = {const_cast<std::uint8_t*>(batch[i].datagram.data()), batch[i].datagram.size()};
    headers[i] = {
        {.msg_name = &batch[i].to, .msg_namelen = sizeof(Endpoint), .msg_iov = &parts[i], .msg_iovlen = 1}};
    traffic_out.add(batch[i].datagram.size());
  }
  // The call stops at one that can't be sent, which is passed over.
  for (std::size_t next = 0; next < batch.size(); ++next)
    next += std::max(sendmmsg(socket_.descriptor(), &headers[next], batch.size() - next, 0), 0);
}

void DatagramSocket::read() {
  Bytes& buffer = loop_.cipher_buffer;
  buffer.resize(Loop::buffer_bytes);
  const int batch = std::min<int>(batch_max, buffer.size() / bytes_max_);
  std::array<mmsghdr, batch_max> headers;
  std::array<iovec, batch_max> parts;
  std::array<Endpoint, batch_max> senders;
  for (int i = 0; i < batch; ++i) {
    parts[i] = {&buffer[i * bytes_max_], bytes_max_};
    headers[i] = {
        {.msg_name = &senders[i], .msg_namelen = sizeof(Endpoint), .msg_iov = &parts[i], .msg_iovlen = 1}};
  }
  // A bounded number of batches, so that a flood leaves time for timers and other sockets.
  std::size_t room_freed = 0;
  int count = batch;
  for (int round = 0; round < 8 && count == batch; ++round) {
    count = recvmmsg(socket_.descriptor(), headers.data(), batch, 0, nullptr);
    if (count <= 0) break;
    std::array<ByteView, batch_max> datagrams;
    std::size_t bytes = 0;
    for (int i = 0; i < count; ++i) {
      datagrams[i] = {&buffer[i * bytes_max_], headers[i].msg_len};
      bytes += headers[i].msg_len;
    }
    traffic_in.add(bytes);
    room_freed += bytes + count * kernel_overhead_bytes;
    if (preview) preview(std::span(datagrams).first(count));
    for (int i = 0; i < count; ++i) {
      if ((headers[i].msg_hdr.msg_flags & MSG_TRUNC) == 0) handler_(datagrams[i], senders[i]);
    }
  }
  backlog_.note(loop_, room_freed, count == batch ? socket_.receiving_room_bytes() : 0);
}

DatagramSeal::Keys::Keys(const Stream& stream, Side side, std::string_view use)
    : sending(stream.export_key(fmt::format("EXPERIMENTAL meridian {} from dialer", use))),
      receiving(stream.export_key(fmt::format("EXPERIMENTAL meridian {} from listener", use))) {
  if (side == Side::listener) std::swap(sending, receiving);
}

DatagramSeal::DatagramSeal(const Stream& stream, Side side, std::uint32_t aes_datagrams)
    : chacha_keys_(stream, side, "datagrams"),
      aes_keys_(stream, side, "AES datagrams"),
      aes_datagrams_(aes_datagrams),
      session_(Reader(stream.export_key("EXPERIMENTAL meridian datagram session")).read<std::uint64_t>()) {
  MERIDIAN_CHECK(sodium_init() >= 0);
  has_aes_ = aes_datagrams > 0 && crypto_aead_aes256gcm_is_available() != 0;
}

std::optional<std::uint64_t> DatagramSeal::session_of(ByteView datagram) {
  if (datagram.size() < overhead_bytes) return std::nullopt;
  return Reader(datagram).read<std::uint64_t>();
}

ByteView DatagramSeal::seal(ByteView message, Bytes& buffer) {
  const bool aes = has_aes_ && peer_has_aes_ && sent_ < aes_datagrams_;
  const std::array header{session_, ++sent_ | (has_aes_ ? sender_has_aes : 0) | (aes ? sealed_with_aes : 0)};
  buffer.resize(message.size() + overhead_bytes);
  std::memcpy(buffer.data(), header.data(), header_bytes);
  const auto encrypt = aes ? crypto_aead_aes256gcm_encrypt : crypto_aead_chacha20poly1305_ietf_encrypt;
  encrypt(&buffer[header_bytes], nullptr, message.data(), message.size(), nullptr, 0, nullptr,
          nonce_of(buffer), (aes ? aes_keys_ : chacha_keys_).sending.data());
  return buffer;
}

std::optional<ByteView> DatagramSeal::open(ByteView datagram, Bytes& buffer) {
  if (session_of(datagram) != session_) return std::nullopt;
  const auto field = Reader(datagram.subspan(sizeof session_)).read<std::uint64_t>();
  const std::uint64_t counter = field & ~(sealed_with_aes | sender_has_aes);
  const bool aes = (field & sealed_with_aes) != 0;
  if (aes && !has_aes_) return std::nullopt;
  if (counter <= newest_received_) {
    const std::uint64_t age = newest_received_ - counter;
    if (age >= replay_window || (received_bits_ >> age & 1) != 0) return std::nullopt;
  }
  buffer.resize(datagram.size());
  unsigned long long size = 0;
  const auto decrypt = aes ? crypto_aead_aes256gcm_decrypt : crypto_aead_chacha20poly1305_ietf_decrypt;
  if (decrypt(buffer.data(), &size, nullptr, &datagram[header_bytes], datagram.size() - header_bytes, nullptr,
              0, nonce_of(datagram), (aes ? aes_keys_ : chacha_keys_).receiving.data()) != 0) {
    return std::nullopt;
  }
  peer_has_aes_ = (field & sender_has_aes) != 0;
  if (counter > newest_received_) {
    const std::uint64_t step = counter - std::exchange(newest_received_, counter);
    received_bits_ = step >= replay_window ? 0 : received_bits_ << step;
  }
  received_bits_ |= std::uint64_t{1} << (newest_received_ - counter);
  return ByteView(buffer).first(size);
}

}  // namespace meridian::net
