#include "scada/server_reader.hpp"

#include "base/log.hpp"
#include "tables/text.hpp"

namespace meridian::scada {
namespace {

constexpr Duration reader_tick = 100ms;
constexpr Duration reader_standstill_max = 1s;

Session::Clocks clocks() { return {net::steady_clock(), wall_clock()}; }

}  // namespace

Server parse_server(std::string_view text, const std::filesystem::path& site_folder) {
  constexpr std::string_view scheme = "iec104://", option = "?partner=";
  std::string_view place = text.starts_with(scheme) ? text.substr(scheme.size()) : "";
  std::optional<std::string> partner;
  if (const std::size_t at = place.find(option); at != std::string_view::npos) {
    partner = tables::lower_case(place.substr(at + option.size()));
    place = place.substr(0, at);
  }
  const std::size_t colon = place.find(':');
  double port = partner ? iec104::usual_tls_port : iec104::usual_port;
  if (colon != std::string_view::npos) port = tables::parse_number(place.substr(colon + 1)).value_or(0);
  if (place.empty() || colon == 0 || place.find_first_of("/?") != std::string_view::npos ||
      !(port >= 1 && port <= 65'535) || (partner && !devices::is_partner_name(*partner)))
    throw Error("{} should be like iec104://HOST, iec104://HOST:2404 or iec104://HOST?partner=NAME",
                tables::excerpt(text));
  return {{std::string(place.substr(0, colon)), static_cast<std::uint16_t>(port)},
          partner ? devices::partner_tls(site_folder, *partner) : nullptr};
}

ServerReader::ServerReader(net::Loop& loop, std::vector<Server> servers, SessionOptions options,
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
    served_at_ = net::steady_clock();
    serve({});
  };
  stream_ = std::make_unique<net::Stream>(
      loop_, servers_.front().address, servers_.front().tls,
      net::Stream::Handlers{.on_open = on_open,
                            .on_bytes = [this](ByteView bytes) { serve(bytes); },
                            .on_close = [this](const std::string& cause) { give_up(cause); }},
      net::Stream::Limits{.queued_bytes = 1 << 20});
}

void ServerReader::serve(ByteView bytes) {
  // What has waited in the socket would pass for new, and could undo a later report of another feeder's.
  if (const Duration now = net::steady_clock(); now - std::exchange(served_at_, now) > reader_standstill_max)
    return give_up("this program has stood still, and can't date what came meanwhile");
  try {
    session_->receive(clocks(), bytes);
    stream_->write(session_->take_output());
    if (session_->is_current()) failures_.clear();
    has_served_ |= session_->is_current();
    // The only server may still send changes.
    if (servers_.size() > 1 && session_->is_refused()) give_up("its scans bring no points");
  } catch (const Malformed& fault) {
    give_up(fault.what());
  }
  on_news_();
}

void ServerReader::give_up(const std::string& cause) {
  const std::string server = servers_.front().address.text();
  if (std::exchange(failures_[server], cause) != cause)
    log::warn("no link to the server {}: {}", server, cause);
  const Duration now = net::steady_clock();
  const Duration pause = std::exchange(has_served_, false) ? pause_.after_link_of(now - dialled_at_) : 0s;
  redial_at_ = pause > RedialPause::least ? now + pause : dialled_at_ + RedialPause::least;
  if (pause > 2 * RedialPause::least)
    log::warn("its links keep ending, as when it serves only its newest client, so the next waits {:g} s",
              to_seconds(pause));
  partner_ = {};
  session_.reset();
  stream_.reset();
  std::ranges::rotate(servers_, servers_.begin() + 1);
  on_news_();
}

void ServerReader::tick() {
  timer_.start_in(reader_tick);
  const Duration waited = net::steady_clock() - dialled_at_;
  if (session_) {
    try {
      if (const net::TlsPtr& tls = servers_.front().tls; tls && stream_->is_open())
        partner_.review(net::steady_clock(), *tls, stream_->session());
    } catch (const Error& error) {
      return give_up(error.what());
    }
    serve({});
  } else if (stream_ && waited >= options_.link.t1) {
    give_up("it doesn't answer");
  } else if (!stream_ && net::steady_clock() >= redial_at_) {
    dial();
  }
  on_news_();
}

}  // namespace meridian::scada
