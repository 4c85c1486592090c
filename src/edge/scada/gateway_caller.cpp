#include "scada/gateway_caller.hpp"

#include "base/log.hpp"
#include "tables/text.hpp"

namespace meridian::scada {
namespace {

constexpr std::size_t answer_bytes_max = 1 << 20;
constexpr Duration pause_between_posts = 20ms;  // So a chattering point costs a gateway little.
constexpr Duration pause_between_rounds = 500ms;
constexpr std::size_t patience_doublings_max = 4;

}  // namespace

GatewayCaller::GatewayCaller(net::Loop& loop, const site::Site& site, Access access, Route route,
                             Handlers handlers)
    : loop_(loop),
      access_(std::move(access)),
      route_(std::move(route)),
      handlers_(std::move(handlers)),
      deadline_(loop, [this] { try_another("it didn't answer in time"); }),
      pause_(loop, [this] {
        is_busy_ = false;
        handlers_.on_idle();
      }) {
  std::ranges::copy_if(site.nodes, std::back_inserter(gateways_),
                       [](const site::NodeSpec& node) { return node.role == Role::gateway; });
  std::ranges::stable_sort(gateways_, {}, &site::NodeSpec::relay);
  if (gateways_.empty()) throw Error("the site has no gateway");
}

// In HTTP/1.0 an answer has no chunks, and ends with its connection.
void GatewayCaller::post() {
  is_busy_ = true;
  answer_.clear();
  const auto on_open = [this] {
    // Any node's certificate would pass the handshake, and a concentrator must not get the token.
    if (access_.tls && (stream_->peer().role != Role::gateway || stream_->peer().name != gateway()))
      return try_another("another node answers at its address");
    const std::string body = handlers_.body();
    stream_->write(as_bytes(
        fmt::format("POST {} HTTP/1.0\r\nHost: {}\r\n{}Content-Type: {}\r\nContent-Length: {}\r\n\r\n{}",
                    route_.path, gateways_.front().host,
                    access_.token.empty() ? "" : "Authorization: Bearer " + access_.token + "\r\n",
                    route_.content_type, body.size(), body)));
  };
  const auto on_bytes = [this](ByteView bytes) {
    if (answer_.size() > answer_bytes_max) throw Malformed("its answer is too long");
    answer_ += as_text(bytes);
  };
  stream_ = std::make_unique<net::Stream>(
      loop_, net::Address{gateways_.front().host, gateways_.front().http_port}, access_.tls,
      net::Stream::Handlers{.on_open = on_open,
                            .on_bytes = on_bytes,
                            .on_close = [this](const std::string& cause) { take_answer(cause); }},
      net::Stream::Limits{});
  // When all gateways are slow, hurrying on would only add to their work.
  deadline_.start_in(route_.patience * (1 << std::min(failures_ / gateways_.size(), patience_doublings_max)));
}

void GatewayCaller::take_answer(const std::string& cause_of_end) {
  const std::size_t head_end = answer_.find("\r\n\r\n");
  if (head_end == std::string::npos) return try_another(cause_of_end);
  const std::string status = answer_.substr(answer_.find(' ') + 1, 3);
  const auto answer = nlohmann::json::parse(answer_.substr(head_end), nullptr, false);
  if (!answer.is_object()) return try_another("its answer was cut short");
  const std::string error = tables::printable(answer.value("error", ""));
  // A new token takes a moment to reach the gateways.
  if ((status == "401" || status == "403") && !was_admitted_ && failures_ >= 5 * gateways_.size())
    throw Error(
        "the gateways refuse this user: {}. Put a token of `meridian user add SITE NAME --role scada` in "
        "MERIDIAN_TOKEN",
        error);
  if (!handlers_.on_answer(status, answer)) return try_another(error);
  was_admitted_ |= status == "200";
  failures_ = 0;
  failures_told_.clear();
  end_request(pause_between_posts);
}

void GatewayCaller::try_another(const std::string& cause) {
  const std::string failure = fmt::format("{} saved no {}: {}", gateway(), route_.cargo, cause);
  if (failures_told_.insert(failure).second) log::warn("{}", failure);
  handlers_.on_failure();
  std::ranges::rotate(gateways_, gateways_.begin() + 1);
  end_request(++failures_ % gateways_.size() == 0 ? pause_between_rounds : 0s);
}

void GatewayCaller::end_request(Duration pause) {
  deadline_.stop();
  stream_.reset();
  pause_.start_in(pause);
}

}  // namespace meridian::scada
