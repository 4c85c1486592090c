#pragma once

#include <utility>

#include "sttp/packets.hpp"

namespace meridian::sttp {

// The publisher's side of one connection, in versions 1 to 3. It has no clock or socket of its own.
class PublisherSession {
 public:
  PublisherSession(MetadataPtr metadata, Instant updated, Send send)
      : metadata_(std::move(metadata)), updated_(updated), send_(std::move(send)) {}

  // A request that can't be met is answered with its cause. Throws Malformed if the connection must end.
  void receive(ByteView bytes);
  // Tells the subscriber, and applies its filter again.
  void set_metadata(MetadataPtr metadata, Instant updated);
  // Sends those that are subscribed to. Value::signal is a Signal::handle.
  void publish(std::span<const Value> values);
  void keep_alive();

  [[nodiscard]] bool is_greeted() const { return modes_.has_value(); }
  [[nodiscard]] std::size_t signal_count() const { return writer_ ? chosen_.size() : 0; }
  [[nodiscard]] std::uint64_t values_sent() const { return values_sent_; }
  // Why a request was last refused, once.
  std::string take_refusal() { return std::exchange(refusal_, {}); }

 private:
  struct Request {
    std::string filter;
    bool with_times = true;
    bool without_nan = false;
    Ticks interval = 0;  // If above zero, a signal has one value in each such span.
  };

  void on_command(Command command, Reader payload);
  void define_modes(std::uint32_t asked);
  void send_metadata(std::string_view filter);
  void subscribe(std::string_view settings_text);
  void choose_signals(const Request& request, bool afresh);
  void answer(Response response, Command command, std::string_view text);
  [[nodiscard]] std::string take_text(Reader& reader) const;
  [[nodiscard]] std::string encoded(std::string_view text) const;
  [[nodiscard]] const char* encoding() const;  // As iconv names it. Null for UTF-8.
  [[nodiscard]] bool has_mode(std::uint32_t bits) const { return (modes_.value_or(0) & bits) == bits; }

  MetadataPtr metadata_;
  Instant updated_;
  Send send_;
  Splitter splitter_{command_bytes_max};
  std::optional<std::uint32_t> modes_;
  std::string refusal_;

  Request request_;
  std::optional<PacketWriter> writer_;  // While it is subscribed.
  std::vector<Guid> chosen_;
  std::vector<std::uint32_t> numbers_;  // By handle: what the subscriber knows it as, or signals_max.
  std::vector<Ticks> last_spans_;       // By number, with an interval.
  int index_place_ = 1;
  bool owes_start_time_ = false;
  std::vector<Value> outgoing_;
  std::uint64_t values_sent_ = 0;
};

}  // namespace meridian::sttp
