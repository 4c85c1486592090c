#include "sttp/subscriber_session.hpp"

#include <utility>

#include "tables/text.hpp"

namespace meridian::sttp {
namespace {

constexpr std::uint32_t spoken_version = 2;

// A publisher may be set not to compress, whatever it is asked. Neither XML nor an index within the limit
// starts as gzip does.
Bytes unpacked(ByteView bytes) {
  return as_text(bytes).starts_with("\x1F\x8B") ? gunzip(bytes) : Bytes(bytes.begin(), bytes.end());
}

}  // namespace

SubscriberSession::SubscriberSession(Handlers handlers) : handlers_(std::move(handlers)) {
  Bytes asked;
  put(asked, spoken_version | modes::utf8 | modes::all_metadata | modes::tssc | modes::gzip_signal_index |
                 modes::gzip_metadata);
  send_command(handlers_.send, Command::define_modes, asked);
  ask_for_metadata();
}

void SubscriberSession::ask_for_metadata() {
  is_metadata_outdated_ = std::exchange(awaits_metadata_, true);
  if (!is_metadata_outdated_) send_command(handlers_.send, Command::refresh_metadata);
}

bool SubscriberSession::repeat_refused_request() {
  if (!std::exchange(was_metadata_refused_, false) || !awaits_metadata_) return false;
  send_command(handlers_.send, Command::refresh_metadata);
  return true;
}

void SubscriberSession::take_metadata(Metadata metadata) {
  awaits_metadata_ = false;
  if (is_metadata_outdated_) ask_for_metadata();
  handlers_.on_metadata(std::move(metadata));
}

void SubscriberSession::subscribe(std::vector<Guid> ids) {
  std::ranges::sort(ids);
  ids.erase(std::ranges::unique(ids).begin(), ids.end());
  if (ids == subscribed_) return;
  subscribed_ = std::move(ids);
  if (subscribed_.empty()) return send_command(handlers_.send, Command::unsubscribe);
  std::string settings =
      "throttled=false;includeTime=true;useMillisecondResolution=false;requestNaNValueFilter=false;"
      "assemblyInfo={source=Meridian};filterExpression={";
  for (const Guid& id : subscribed_) settings += to_string(id) + ';';
  settings.back() = '}';
  Bytes payload{0x02};  // Compact values, where they aren't compressed.
  put(payload, static_cast<std::uint32_t>(settings.size()));
  Writer(payload).raw(as_bytes(settings));
  send_command(handlers_.send, Command::subscribe, payload);
}

void SubscriberSession::receive(ByteView bytes) {
  splitter_.feed(bytes, [this](Reader message) {
    const auto response = take<Response>(message);
    const auto answered = take<Command>(message);
    message.raw(sizeof(std::uint32_t));  // The payload's length once more.
    on_response(response, answered, message);
  });
}

void SubscriberSession::on_response(Response response, Command answered, Reader payload) {
  switch (response) {
    case Response::failed:
      if (answered == Command::refresh_metadata && !subscribed_.empty())
        return void(was_metadata_refused_ = true);
      throw Malformed("it refuses: {}", tables::printable(as_text(payload.rest()).substr(0, 300)));
    case Response::succeeded:
      if (answered != Command::refresh_metadata) return;
      return take_metadata(payload.done() ? Metadata{} : read_metadata(unpacked(payload.rest())));
    case Response::configuration_changed:
      return ask_for_metadata();
    case Response::signal_index: {
      Channel& channel = channels_[take<std::uint8_t>(payload) != 0 ? 1 : 0];
      channel = {std::make_shared<const std::vector<Guid>>(decode_signal_index(unpacked(payload.rest())))};
      return send_command(handlers_.send, Command::confirm_signal_index);
    }
    case Response::base_times:
      payload.raw(sizeof(std::uint32_t));  // Which is in use. Each value says so too.
      base_times_ = {take_64_bits(payload), take_64_bits(payload)};
      return;
    case Response::notice:
      return send_command(handlers_.send, Command::confirm_notice, payload.raw(sizeof(std::uint32_t)));
    case Response::data:
      return on_data(payload.rest());
    case Response::start_time:
    case Response::no_operation:
      return;
  }
}

void SubscriberSession::on_data(ByteView packet) {
  Channel& channel = channels_[PacketReader::index_place_of(packet)];
  // Until openPDC has had our confirmation of the first index, it marks its packets with the other.
  if (!channel.index) return;
  channel.reader.read(packet, base_times_, values_);
  // Until a new index is confirmed, openPDC sends a new signal under the old one, with the highest number.
  std::erase_if(values_, [&](const Value& value) { return value.signal >= channel.index->size(); });
  handlers_.on_values(channel.index, values_);
}

}  // namespace meridian::sttp
