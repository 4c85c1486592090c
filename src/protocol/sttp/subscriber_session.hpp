#pragma once

#include "sttp/packets.hpp"

namespace meridian::sttp {

// Which signal each Value::signal stands for. It is replaced, and never changed.
using SignalIndexPtr = std::shared_ptr<const std::vector<Guid>>;

// The subscriber's side of one connection, in version 2. It has no clock or socket of its own.
class SubscriberSession {
 public:
  struct Handlers {
    Send send;
    // At the start, and whenever the publisher has said that it changed.
    std::function<void(Metadata)> on_metadata;
    // One packet's. All their signals are in the index.
    std::function<void(const SignalIndexPtr&, std::span<const Value>)> on_values;
  };

  // Greets the publisher, and asks for its metadata.
  explicit SubscriberSession(Handlers handlers);

  // Throws Malformed, also if the publisher refuses something.
  void receive(ByteView bytes);
  // Replaces the subscription, unless it is to these already.
  void subscribe(std::vector<Guid> ids);
  // Now and then. A publisher that can't give its metadata just now may well go on sending values.
  bool repeat_refused_request();
  void take_metadata(Metadata metadata);  // The awaited one, as another connection may have given it.
  [[nodiscard]] bool awaits_metadata() const { return awaits_metadata_; }

 private:
  struct Channel {
    SignalIndexPtr index;
    PacketReader reader;
  };

  void on_response(Response response, Command answered, Reader payload);
  void on_data(ByteView packet);
  void ask_for_metadata();

  Handlers handlers_;
  Splitter splitter_{response_bytes_max};
  std::vector<Guid> subscribed_;
  std::array<Channel, 2> channels_;
  BaseTimes base_times_{};
  std::vector<Value> values_;
  bool awaits_metadata_ = false, was_metadata_refused_ = false;
  bool is_metadata_outdated_ = false;  // Even the one that is awaited.
};

}  // namespace meridian::sttp
