#include "sttp/publisher_session.hpp"

#include <cmath>
#include <numeric>

#include "sttp/filter.hpp"
#include "tables/recode.hpp"
#include "tables/text.hpp"

namespace meridian::sttp {
namespace {

constexpr std::uint32_t version_max = 3;

}  // namespace

const char* PublisherSession::encoding() const {
  const std::uint32_t asked = modes_.value_or(modes::utf8) & modes::encoding_mask;
  return asked == modes::utf8 ? nullptr : asked == modes::utf16_big_endian ? "UTF-16BE" : "UTF-16LE";
}

std::string PublisherSession::take_text(Reader& reader) const {
  const std::string_view text = as_text(reader.raw(take<std::uint32_t>(reader)));
  if (encoding() == nullptr) return std::string(text);
  if (std::optional<std::string> decoded = tables::recode(text, encoding(), "UTF-8"))
    return *std::move(decoded);
  throw Error("the request isn't in {}, as the operational modes say", encoding());
}

std::string PublisherSession::encoded(std::string_view text) const {
  if (encoding() == nullptr) return std::string(text);
  if (auto recoded = tables::recode(tables::printable(text), "UTF-8", encoding())) return *std::move(recoded);
  throw Malformed("this machine can't write {}: ask for UTF-8", encoding());
}

void PublisherSession::answer(Response response, Command command, std::string_view text) {
  send_response(send_, response, command, as_bytes(encoded(text)));
}

void PublisherSession::receive(ByteView bytes) {
  splitter_.feed(bytes, [this](Reader message) {
    const auto command = take<Command>(message);
    try {
      on_command(command, message);
    } catch (const Error& error) {
      refusal_ = error.what();
      answer(Response::failed, command, refusal_);
      if (dynamic_cast<const Malformed*>(&error) != nullptr) throw;
    }
  });
}

void PublisherSession::on_command(Command command, Reader payload) {
  if (!modes_ && command != Command::define_modes) throw Malformed("the operational modes must come first");
  switch (command) {
    case Command::define_modes:
      return define_modes(take<std::uint32_t>(payload));
    case Command::refresh_metadata:
      return send_metadata(payload.done() ? "" : take_text(payload));
    case Command::subscribe:
      payload.raw(1);  // Flags that ask for a form of packet. Each packet says which it has.
      return subscribe(take_text(payload));
    case Command::unsubscribe:
      writer_.reset();
      return answer(Response::succeeded, command, "Unsubscribed.");
    case Command::confirm_notice:
    case Command::confirm_base_times:
    case Command::confirm_signal_index:
      return;
  }
  throw Error("the command {:#04x} is not supported", static_cast<int>(command));
}

void PublisherSession::define_modes(std::uint32_t asked) {
  if (const std::uint32_t version = asked & modes::version_mask; version < 1 || version > version_max)
    throw Malformed("STTP version {} is not supported: use 1 to {}", version, version_max);
  if ((asked & modes::encoding_mask) > modes::utf8) throw Malformed("only UTF-8 and UTF-16 are supported");
  modes_ = asked;
  answer(Response::succeeded, Command::define_modes, "Connected to Meridian.");
}

void PublisherSession::send_metadata(std::string_view filter) {
  const std::vector<Table> tables = metadata_tables(*metadata_, updated_);
  std::vector<Rows> chosen;
  for (std::optional<Rows>& rows : apply_filter(filter, tables)) {
    if (!rows) {
      rows.emplace(tables[chosen.size()].row_count);
      std::iota(rows->begin(), rows->end(), 0);
    }
    chosen.push_back(std::move(*rows));
  }
  Bytes xml = write_xml(tables, chosen);
  if (encoding() != nullptr) {
    const std::string marked =
        encoded("\uFEFF" + std::string(as_text(xml)));  // XML in UTF-16 needs the mark.
    xml.assign(marked.begin(), marked.end());
  }
  if (has_mode(modes::gzip_metadata)) xml = gzip(xml);
  send_response(send_, Response::succeeded, Command::refresh_metadata, xml);
}

void PublisherSession::subscribe(std::string_view settings_text) {
  std::map<std::string, std::string> settings = parse_settings(settings_text);
  const auto is_on = [&](const char* name, bool otherwise) {
    const std::string word = tables::lower_case(settings[name]);
    return word.empty() ? otherwise : word == "true" || word == "1";
  };
  if (!settings["datachannel"].empty())
    throw Error("values are not sent by UDP: subscribe without a data channel");
  if (!settings["starttimeconstraint"].empty() || !settings["stoptimeconstraint"].empty())
    throw Error("only live values are published: subscribe without a start or stop time");
  Request request{settings["filterexpression"], is_on("includetime", true),
                  is_on("requestnanvaluefilter", false)};
  if (is_on("throttled", false)) {
    const double seconds = tables::parse_number(settings["publishinterval"]).value_or(1);
    request.interval =
        from_seconds(seconds > 0 ? std::min(seconds, 86'400.0) : 1).count() * ticks_a_microsecond;
  }
  choose_signals(request, true);
  request_ = std::move(request);
  owes_start_time_ = true;
  answer(Response::succeeded, Command::subscribe, fmt::format("Subscribed to {} signals.", chosen_.size()));
}

void PublisherSession::choose_signals(const Request& request, bool afresh) {
  const Table table = active_measurements(*metadata_);
  const Rows rows = apply_filter(request.filter, {&table, 1})[0].value_or(Rows{});
  const std::vector<const Signal*> all = signals_of(*metadata_);
  std::vector<const Signal*> signals;
  const std::vector<Guid> before = std::exchange(chosen_, {});
  numbers_.clear();
  for (const std::size_t row : rows) {
    const Signal* signal = all[row];
    if (signal->handle >= numbers_.size()) numbers_.resize(signal->handle + 1, signals_max);
    numbers_[signal->handle] = signals.size();
    signals.push_back(signal);
    chosen_.push_back(signal->id);
  }
  if (!afresh && chosen_ == before) return;

  // TCP keeps the order, so values may follow the index without waiting for its confirmation.
  Bytes index = encode_signal_index(signals, encoded(key_source));
  if (has_mode(modes::gzip_signal_index)) index = gzip(index);
  const bool keeps_two = (modes_.value_or(0) & modes::version_mask) > 1;
  index_place_ = keeps_two ? 1 - index_place_ : 0;
  if (keeps_two) index.insert(index.begin(), index_place_);
  send_response(send_, Response::signal_index, Command::subscribe, index);
  writer_.emplace(PacketWriter::Form{has_mode(modes::tssc), request.with_times, index_place_});
  last_spans_.assign(request.interval > 0 ? signals.size() : 0, 0);
}

void PublisherSession::set_metadata(MetadataPtr metadata, Instant updated) {
  metadata_ = std::move(metadata);
  updated_ = updated;
  if (modes_) send_response(send_, Response::configuration_changed, Command::subscribe);
  try {
    if (writer_) choose_signals(request_, false);
  } catch (const Error& error) {
    writer_.reset();
    refusal_ = error.what();
    answer(Response::failed, Command::subscribe, refusal_);
  }
}

void PublisherSession::publish(std::span<const Value> values) {
  if (!writer_) return;
  outgoing_.clear();
  for (const Value& value : values) {
    const std::uint32_t number = value.signal < numbers_.size() ? numbers_[value.signal] : signals_max;
    if (number == signals_max || (request_.without_nan && std::isnan(value.number))) continue;
    if (request_.interval > 0) {
      const Ticks span = value.ticks / request_.interval;
      if (std::exchange(last_spans_[number], span) == span) continue;
    }
    outgoing_.emplace_back(value).signal = number;
  }
  if (!outgoing_.empty() && std::exchange(owes_start_time_, false)) {
    Bytes time;
    put(time, outgoing_.front().ticks);
    send_response(send_, Response::start_time, Command::subscribe, time);
  }
  writer_->send(outgoing_, send_);
  values_sent_ += outgoing_.size();
}

void PublisherSession::keep_alive() {
  if (modes_) send_response(send_, Response::no_operation, Command::subscribe);
}

}  // namespace meridian::sttp
