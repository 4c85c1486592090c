#pragma once

#include <map>

#include "net/stream.hpp"

namespace meridian::devices {

// A reader's hold on the TCP connection for one stream of a device. Readers whose addresses are spelt
// differently, as while a model respells one, share that connection: the device may take only one client.
class SharedStream {
  struct Line;

 public:
  // By host, port and stream id.
  using Lines = std::map<std::tuple<std::uint32_t, std::uint16_t, std::uint16_t>, std::weak_ptr<Line>>;

  // `on_open` isn't called if it is open at once, as it is if another reader's is, or `inherited` is a
  // socket. It may be destroyed from `on_close`.
  SharedStream(net::Loop& loop, Lines& lines, const net::Endpoint& device, std::uint16_t stream_id,
               net::Stream::Handlers handlers, net::Socket inherited);
  SharedStream(const SharedStream&) = delete;
  SharedStream& operator=(const SharedStream&) = delete;
  ~SharedStream();

  [[nodiscard]] net::Stream& stream() const;
  [[nodiscard]] bool is_shared() const;
  // It may be dead, so it is closed for all its readers, who then dial afresh together.
  void distrust() const;

 private:
  std::shared_ptr<Line> line_;
  net::Stream::Handlers handlers_;
};

}  // namespace meridian::devices
