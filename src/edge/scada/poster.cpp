#include "scada/poster.hpp"

#include "base/log.hpp"
#include "tables/text.hpp"

namespace meridian::scada {
namespace {

constexpr std::size_t batch_points_max = 2500;
constexpr std::size_t answer_bytes_max = 1 << 20;
constexpr Duration pause_between_posts = 20ms;  // So a chattering point costs a gateway little.
// A frozen gateway then leaves time for the next to make a change take effect within a second.
constexpr Duration first_patience = 500ms;
constexpr Duration poll_interval = 1s;
constexpr std::size_t patience_doublings_max = 4;

}  // namespace

Poster::Poster(net::Loop& loop, const site::Site& site, PosterOptions options, PointStates& states)
    : loop_(loop),
      options_(std::move(options)),
      states_(states),
      deadline_(loop, [this] { try_another("it didn't answer in time"); }),
      pause_(loop, [this] {
        is_busy_ = false;
        offer(is_current_);
      }) {
  std::ranges::copy_if(site.nodes, std::back_inserter(gateways_),
                       [](const site::NodeSpec& node) { return node.role == Role::gateway; });
  std::ranges::stable_sort(gateways_, {}, &site::NodeSpec::relay);
  if (gateways_.empty()) throw Error("the site has no gateway");
}

void Poster::offer(bool is_current) {
  is_current_ = is_current && states_.has_any_value();
  // An answer also tells of a new model, which may have the points that this one lacks. And the site learns
  // of a feeder that has no server only from its requests.
  const Duration interval = std::min(options_.stale_after / 6,
                                     is_current_ && unknown_rows_.empty() ? Duration::max() : poll_interval);
  const bool is_due = !saved_at_ || net::steady_clock() - *saved_at_ >= interval;
  if (!is_busy_ && (states_.has_unsent() || is_due)) post();
}

// In HTTP/1.0 an answer has no chunks, and ends with its connection.
void Poster::post() {
  is_busy_ = true;
  batch_ = states_.take_unsent(batch_points_max);
  answer_.clear();
  // While rows are left waiting or the server is silent, the site's positions may be out of date, however
  // many requests reach it.
  const bool is_whole = !states_.has_unsent() && is_current_;
  const bool ends_scan = was_asked_for_scan_ && states_.has_scanned_all();
  const auto on_open = [this, is_whole, ends_scan] {
    const bool vouches = is_whole && is_current_;  // It may have learnt since that it had stood still.
    // Any node's certificate would pass the handshake, and a concentrator must not get the token.
    if (options_.tls &&
        (stream_->peer().role != Role::gateway || stream_->peer().name != gateways_.front().name))
      return try_another("another node answers at its address");
    nlohmann::json request{{"feeder", options_.feeder},
                           {"stale_after_s", vouches ? to_seconds(options_.stale_after) : 0},
                           {"points", states_.reports_of(batch_)}};
    if (vouches && ends_scan) request["ends_scan"] = true;
    const std::string body = request.dump();
    stream_->write(
        as_bytes(fmt::format("POST /api/v1/topology HTTP/1.0\r\nHost: {}\r\n{}Content-Type: "
                             "application/json\r\nContent-Length: {}\r\n\r\n{}",
                             gateways_.front().host,
                             options_.token.empty() ? "" : "Authorization: Bearer " + options_.token + "\r\n",
                             body.size(), body)));
  };
  const auto on_bytes = [this](ByteView bytes) {
    if (answer_.size() > answer_bytes_max) throw Malformed("its answer is too long");
    answer_ += as_text(bytes);
  };
  stream_ = std::make_unique<net::Stream>(
      loop_, net::Address{gateways_.front().host, gateways_.front().http_port}, options_.tls,
      net::Stream::Handlers{.on_open = on_open,
                            .on_bytes = on_bytes,
                            .on_close = [this](const std::string& cause) { take_answer(cause); }},
      net::Stream::Limits{});
  // When all gateways are slow, hurrying on would only add to their work.
  deadline_.start_in(first_patience * (1 << std::min(failures_ / gateways_.size(), patience_doublings_max)));
}

void Poster::take_answer(const std::string& cause_of_end) {
  const std::size_t head_end = answer_.find("\r\n\r\n");
  if (head_end == std::string::npos) return try_another(cause_of_end);
  const std::string status = answer_.substr(answer_.find(' ') + 1, 3);
  const auto answer = nlohmann::json::parse(answer_.substr(head_end), nullptr, false);
  if (!answer.is_object()) return try_another("its answer was cut short");
  const std::string error = tables::printable(answer.value("error", ""));
  // A new token takes a moment to reach the gateways.
  if ((status == "401" || status == "403") && !saved_at_ && failures_ >= 5 * gateways_.size())
    throw Error(
        "the gateways refuse this user: {}. Put a token of `meridian user add SITE NAME --role scada` in "
        "MERIDIAN_TOKEN",
        error);
  if (status == "400" && error.find("none of the points") != std::string::npos) {
    if (unknown_rows_.insert(batch_.at(0)).second) log::warn("{}: {}", states_.row(batch_[0]).where, error);
    model_ = model_.value_or("");
  } else if (status == "200" && answer.contains("saved")) {
    note_unknown(answer);
    // Without a link, what it holds may truly be outdated. The next link begins with a scan.
    for (const std::size_t number : answer.value("overruled", std::vector<std::size_t>{})) {
      if (is_current_) states_.note_overruled(batch_.at(number - 1));
    }
    // A report is saved only for the equipment that its row names in the model of the moment.
    const std::string model = answer.value("model", "");
    if (std::exchange(model_, model).value_or(model) != model) states_.want_all_scanned();
    const bool needs_scan = is_current_ && answer.value("needs_scan", false);
    if (!std::exchange(was_asked_for_scan_, needs_scan) && needs_scan) states_.want_all_scanned();
    if ((is_current_ || !batch_.empty()) && !std::exchange(has_told_of_saving_, true))
      log::info("reports are being saved through {}", gateways_.front().name);
    saved_at_ = net::steady_clock();
  } else {
    return try_another(error);
  }
  failures_ = 0;
  failures_told_.clear();
  end_request(pause_between_posts);
}

void Poster::note_unknown(const nlohmann::json& answer) {
  bool has_news = false;
  for (const nlohmann::json& unknown : answer.at("unknown")) {
    const std::size_t row = batch_.at(unknown.at("point").get<std::size_t>() - 1);
    if (!unknown_rows_.insert(row).second) continue;
    has_news = true;
    log::warn("{}: {}", states_.row(row).where, unknown.at("reason").get<std::string>());
  }
  const std::size_t unlisted = answer.at("unknown_count").get<std::size_t>() - answer.at("unknown").size();
  if (has_news && unlisted > 0) log::warn("the model lacks {} more points", unlisted);
}

void Poster::try_another(const std::string& cause) {
  const std::string failure = fmt::format("{} saved no reports: {}", gateways_.front().name, cause);
  if (failures_told_.insert(failure).second) log::warn("{}", failure);
  has_told_of_saving_ = false;
  states_.put_back(batch_);
  std::ranges::rotate(gateways_, gateways_.begin() + 1);
  end_request(++failures_ % gateways_.size() == 0 ? first_patience : 0s);
}

void Poster::end_request(Duration pause) {
  deadline_.stop();
  stream_.reset();
  pause_.start_in(pause);
}

}  // namespace meridian::scada
