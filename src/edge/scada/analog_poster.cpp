#include "scada/analog_poster.hpp"

#include "base/log.hpp"
#include "tables/text.hpp"

namespace meridian::scada {
namespace {

constexpr Duration analog_interval = 2s;
constexpr std::size_t analog_warnings_max = 1000;

}  // namespace

AnalogPoster::AnalogPoster(net::Loop& loop, const site::Site& site, Access access, const PointStates& states,
                           Duration lag)
    : states_(states),
      lag_(lag),
      caller_(loop, site, std::move(access), {"/api/v1/analogs", "text/csv", "analogs", analog_interval},
              {.body = [this] { return unsent_.back(); },
               .on_answer = std::bind_front(&AnalogPoster::take_answer, this),
               // The next gateway gets the present values at once.
               .on_failure =
                   [this] {
                     has_told_of_saving_ = false;
                     unsent_.clear();
                     news_taken_ = 0;
                     due_ = {};
                   },
               .on_idle = [this] { offer(); }}) {}

void AnalogPoster::offer() {
  if (caller_.is_busy()) return;
  if (unsent_.empty() && states_.analog_news() != news_taken_ && net::steady_clock() >= due_) {
    unsent_ = states_.analog_tables(lag_);
    news_taken_ = states_.analog_news();
    due_ = net::steady_clock() + analog_interval;
  }
  if (!unsent_.empty()) caller_.post();
}

bool AnalogPoster::take_answer(const std::string& status, const nlohmann::json& answer) {
  if (status != "200" || !answer.contains("saved")) return false;
  unsent_.pop_back();
  if (!std::exchange(has_told_of_saving_, true))
    log::info("analogs are being saved through {}", caller_.gateway());
  const auto warn_once = [&](const std::string& text) {
    if (warnings_.size() < analog_warnings_max && warnings_.insert(text).second)
      log::warn("{}", tables::printable(text));
  };
  // The line that each names is that of the request, which the user never sees.
  for (const std::string& reason : answer.value("unknown", std::vector<std::string>{}))
    warn_once("an analog is left out:" + reason.substr(std::min(reason.find(' '), reason.size())));
  if (answer.value("ahead_of_clock", 0) > 0)
    warn_once("analogs are left out, as this machine's clock is ahead of the site's");
  return true;
}

}  // namespace meridian::scada
