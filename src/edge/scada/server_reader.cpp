#include "scada/server_reader.hpp"

#include "base/log.hpp"
#include "tables/text.hpp"

namespace meridian::scada {
namespace {

constexpr Duration reader_tick = 100ms;
constexpr Duration redial_interval = 1s;

Session::Clocks clocks() { return {net::steady_clock(), wall_clock()}; }

}  // namespace

net::Address parse_server(std::string_view text) {
  constexpr std::string_view scheme = "iec104://";
  const std::string_view place = text.starts_with(scheme) ? text.substr(scheme.size()) : "";
  const std::size_t colon = place.find(':');
  const double port = colon == std::string_view::npos
                          ? iec104::usual_port
                          : tables::parse_number(place.substr(colon + 1)).value_or(0);
  if (place.empty() || colon == 0 || place.find('/') != std::string_view::npos ||
      !(port >= 1 && port <= 65'535))
    throw Error("{} should be like iec104://HOST or iec104://HOST:2404", tables::excerpt(text));
  return {std::string(place.substr(0, colon)), static_cast<std::uint16_t>(port)};
}

ServerReader::ServerReader(net::Loop& loop, std::vector<net::Address> servers, SessionOptions options,
                           PointStates& states, std::function<void()> on_news)
    : loop_(loop),
      servers_(std::move(servers)),
      options_(options),
      states_(states),
      on_news_(std::move(on_news)),
      timer_(loop, [this] { tick(); }) {
  dial();
  timer_.start_in(reader_tick);
}

void ServerReader::dial() {
  dialled_at_ = net::steady_clock();
  const auto on_open = [this] {
    session_ = std::make_unique<Session>(states_, options_, clocks());
    serve({});
  };
  stream_ = std::make_unique<net::Stream>(
      loop_, servers_.front(), nullptr,
      net::Stream::Handlers{.on_open = on_open,
                            .on_bytes = [this](ByteView bytes) { serve(bytes); },
                            .on_close = [this](const std::string& cause) { give_up(cause); }},
      net::Stream::Limits{.queued_bytes = 1 << 20});
}

void ServerReader::serve(ByteView bytes) {
  try {
    session_->receive(clocks(), bytes);
    stream_->write(session_->take_output());
    if (session_->is_current()) failures_.clear();
    // The only server may still send changes.
    if (servers_.size() > 1 && session_->is_refused()) give_up("its scans bring no points");
  } catch (const Malformed& fault) {
    give_up(fault.what());
  }
  on_news_();
}

void ServerReader::give_up(const std::string& cause) {
  const std::string server = servers_.front().text();
  if (std::exchange(failures_[server], cause) != cause)
    log::warn("no link to the server {}: {}", server, cause);
  session_.reset();
  stream_.reset();
  std::ranges::rotate(servers_, servers_.begin() + 1);
  on_news_();
}

void ServerReader::tick() {
  timer_.start_in(reader_tick);
  const Duration waited = net::steady_clock() - dialled_at_;
  if (session_) {
    serve({});
  } else if (stream_ && waited >= options_.link.t1) {
    give_up("it doesn't answer");
  } else if (!stream_ && waited >= redial_interval) {
    dial();
  }
}

}  // namespace meridian::scada
