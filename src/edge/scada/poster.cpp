#include "scada/poster.hpp"

#include "base/log.hpp"
#include "tables/text.hpp"

namespace meridian::scada {
namespace {

constexpr std::size_t batch_points_max = 2500;
// A frozen gateway then leaves time for the next to make a change take effect within a second.
constexpr Duration first_patience = 500ms;
constexpr Duration poll_interval = 1s;

}  // namespace

Poster::Poster(net::Loop& loop, const site::Site& site, PosterOptions options, PointStates& states)
    : options_(std::move(options)),
      states_(states),
      caller_(loop, site, {options_.tls, options_.token},
              {"/api/v1/topology", "application/json", "reports", first_patience},
              {.body = [this] { return body(); },
               .on_answer = std::bind_front(&Poster::take_answer, this),
               .on_failure =
                   [this] {
                     has_told_of_saving_ = false;
                     states_.put_back(batch_);
                   },
               .on_idle = [this] { offer(is_current_); }}) {}

void Poster::offer(bool is_current) {
  is_current_ = is_current && states_.has_any_value();
  // An answer also tells of a new model, which may have the points that this one lacks. And the site learns
  // of a feeder that has no server only from its requests.
  const Duration interval = std::min(options_.stale_after / 6,
                                     is_current_ && unknown_rows_.empty() ? Duration::max() : poll_interval);
  const bool is_due = !saved_at_ || net::steady_clock() - *saved_at_ >= interval;
  if (!caller_.is_busy() && (states_.has_unsent() || is_due)) post();
}

void Poster::post() {
  batch_ = states_.take_unsent(batch_points_max);
  // While rows are left waiting or the server is silent, the site's positions may be out of date, however
  // many requests reach it.
  is_whole_ = !states_.has_unsent() && is_current_;
  ends_scan_ = was_asked_for_scan_ && states_.has_scanned_all();
  caller_.post();
}

std::string Poster::body() const {
  const bool vouches = is_whole_ && is_current_;  // It may have learnt since that it had stood still.
  nlohmann::json request{{"feeder", options_.feeder},
                         {"stale_after_s", vouches ? to_seconds(options_.stale_after) : 0},
                         {"points", states_.reports_of(batch_)}};
  if (vouches && ends_scan_) request["ends_scan"] = true;
  return request.dump();
}

bool Poster::take_answer(const std::string& status, const nlohmann::json& answer) {
  const std::string error = tables::printable(answer.value("error", ""));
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
      log::info("reports are being saved through {}", caller_.gateway());
    saved_at_ = net::steady_clock();
  } else {
    return false;
  }
  return true;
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

}  // namespace meridian::scada
