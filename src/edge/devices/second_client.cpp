#include "devices/second_client.hpp"

namespace meridian::devices {

SecondClient::SecondClient(net::Loop& loop, const DeviceAddress& address) {
  // Datagrams don't say for which client they are, so there an answer must do.
  const bool wants_data = address.transport == Transport::tcp;
  const Bytes command = c37118::encode_command(
      address.stream_id.value(), wants_data ? c37118::Command::start : c37118::Command::send_cfg2);
  const auto on_bytes = [this, wants_data](ByteView bytes) {
    splitter_.feed(bytes, [&](const c37118::Header& header, ByteView) {
      was_served_ |= !wants_data || header.type == c37118::FrameType::data;
    });
  };
  stream_.emplace(loop, address.device, nullptr,
                  net::Stream::Handlers{.on_open = [this, command] { stream_->write(command); },
                                        .on_bytes = on_bytes,
                                        .on_close = [this](const std::string&) { has_ended_ = true; }},
                  net::Stream::Limits{});
}

}  // namespace meridian::devices
