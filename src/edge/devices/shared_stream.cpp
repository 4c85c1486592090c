#include "devices/shared_stream.hpp"

namespace meridian::devices {

struct SharedStream::Line : std::enable_shared_from_this<Line> {
  // Each reader may leave as it is told, and the last takes the line with it.
  template <class... Arguments>
  void tell(std::function<void(Arguments...)> net::Stream::Handlers::* event,
            std::type_identity_t<Arguments>... arguments) {
    const std::shared_ptr<Line> alive = shared_from_this();
    for (const SharedStream* reader : std::vector(readers)) {
      const auto handler = reader->handlers_.*event;
      handler(arguments...);
    }
  }

  std::vector<const SharedStream*> readers;
  std::optional<net::Stream> stream;
  bool is_trusted = true;
};

SharedStream::SharedStream(net::Loop& loop, Lines& lines, const net::Endpoint& device,
                           std::uint16_t stream_id, net::Stream::Handlers handlers, net::Socket inherited)
    : handlers_(std::move(handlers)) {
  using Handlers = net::Stream::Handlers;
  std::weak_ptr<Line>& known = lines[{device.sin_addr.s_addr, device.sin_port, stream_id}];
  line_ = known.lock();
  if (!line_ || !line_->is_trusted) {
    known = line_ = std::make_shared<Line>();
    Line* line = line_.get();
    const Handlers to_all{
        .on_open = [line] { line->tell(&Handlers::on_open); },
        .on_bytes = [line](ByteView bytes) { line->tell(&Handlers::on_bytes, bytes); },
        .on_close = [line](const std::string& cause) { line->tell(&Handlers::on_close, cause); }};
    const net::Stream::Limits limits{.queued_bytes = 64 << 10};
    if (inherited.descriptor() < 0) {
      line->stream.emplace(loop, net::address_of(device), nullptr, to_all, limits);
    } else {
      line->stream.emplace(loop, std::make_shared<net::Connection>(net::Connection{std::move(inherited)}),
                           to_all, limits);
    }
  }
  line_->readers.push_back(this);
}

SharedStream::~SharedStream() { std::erase(line_->readers, this); }

net::Stream& SharedStream::stream() const { return *line_->stream; }

bool SharedStream::is_shared() const { return line_->readers.size() > 1; }

void SharedStream::distrust() const {
  line_->is_trusted = false;
  if (is_shared() && stream().is_open())
    stream().close("another reader of its connection has given up on it");
}

}  // namespace meridian::devices
