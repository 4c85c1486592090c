#include "net/shared_packets.hpp"

#include <algorithm>
#include <utility>

#include "base/codec.hpp"

namespace meridian::net {
namespace {

constexpr std::uint64_t shared_mark = 0;
using SharedLength = std::uint16_t;

// The framing has no seal, and needs none: whatever it is made to cut out must still open.
void for_each_datagram(ByteView packet, const auto& visit) {
  if (DatagramSeal::session_of(packet) != shared_mark) return visit(packet, false);
  for (ByteView rest = packet.subspan(sizeof shared_mark); rest.size() >= sizeof(SharedLength);) {
    const std::size_t size = Reader(rest).read<SharedLength>();
    rest = rest.subspan(sizeof(SharedLength));
    if (size < DatagramSeal::overhead_bytes || size > rest.size()) return;
    visit(rest.first(size), true);
    rest = rest.subspan(size);
  }
}

}  // namespace

SharingSocket::SharingSocket(Loop& loop, const Address& address, Handler handler, Preview preview)
    : loop_(loop),
      socket_(
          loop, address,
          [handler = std::move(handler)](ByteView packet, const Endpoint& from) {
            for_each_datagram(packet,
                              [&](ByteView datagram, bool shared) { handler(datagram, {from, shared}); });
          },
          DatagramSeal::message_bytes_max + DatagramSeal::overhead_bytes) {
  socket_.preview = [this, preview = std::move(preview)](std::span<const ByteView> packets) {
    previewed_.clear();
    for (const ByteView packet : packets)
      for_each_datagram(packet, [this](ByteView datagram, bool) { previewed_.push_back(datagram); });
    preview(previewed_);
  };
}

void SharingSocket::send(ByteView datagram, const Remote& to) {
  if (!to.shares) return socket_.send(datagram, to.endpoint);
  const std::size_t bytes = sizeof(SharedLength) + datagram.size();
  if (sizeof shared_mark + bytes > packet_bytes_max) {
    flush();  // Or it would overtake its station's earlier ones.
    return socket_.send(datagram, to.endpoint);
  }
  if (open_ == 0) {
    loop_.defer([alive = std::weak_ptr(alive_)] {
      if (const auto self = alive.lock()) (*self)->flush();
    });
  }
  const auto goes_there = [&](const Packet& one) {
    return one.to.sin_port == to.endpoint.sin_port && one.to.sin_addr.s_addr == to.endpoint.sin_addr.s_addr;
  };
  const std::span open = std::span(packets_).first(open_);
  const std::size_t place = std::ranges::find_if(open, goes_there) - open.begin();
  if (place == packets_.size()) packets_.emplace_back();
  Packet& packet = packets_[place];
  if (place == open_) {
    ++open_;
    packet.to = to.endpoint;
    packet.bytes.assign(sizeof shared_mark, 0);
  } else if (packet.bytes.size() + bytes > packet_bytes_max) {
    socket_.send(packet.bytes, packet.to);
    packet.bytes.resize(sizeof shared_mark);
  }
  ++datagrams_shared_;
  if (packet.bytes.size() == sizeof shared_mark) ++packets_shared_;
  Writer writer(packet.bytes);
  writer(static_cast<SharedLength>(datagram.size()));
  writer.raw(datagram);
}

void SharingSocket::flush() {
  for (const Packet& packet : std::span(packets_).first(std::exchange(open_, 0)))
    socket_.send(packet.bytes, packet.to);
}

}  // namespace meridian::net
