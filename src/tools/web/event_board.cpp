#include "web/event_board.hpp"

#include "alarms/event_json.hpp"
#include "web/queries.hpp"

namespace meridian::web {
namespace {

constexpr Duration board_span = 24h, board_text_life = 250ms, board_patience = 2s;
constexpr std::size_t board_events_max = 500;

}  // namespace

EventBoard::EventBoard(net::Loop& loop, site::SitePtr site, net::TlsPtr tls)
    : site_(std::move(site)),
      mirror_(loop, site_, std::move(tls), {wall_clock() - board_span}),
      retry_(loop, [this] { answer_all(); }) {}

void EventBoard::set_site(site::SitePtr site) {
  mirror_.set_site(site_ = std::move(site));
  text_.reset();
}

void EventBoard::answer(const ExchangePtr& exchange, Instant now) {
  now_ = now;
  waiting_.push_back(exchange);
  answer_all();
}

void EventBoard::answer_all() {
  const Duration steady = net::steady_clock();
  if (!mirror_.is_settled() && steady - made_at_ < board_patience) return retry_.start_in(20ms);
  if (!text_ || steady - described_at_ > board_text_life) {
    const bool is_watched = alarms::is_being_watched(mirror_, now_);
    const std::optional<Instant> watched = alarms::watched_until(mirror_);
    // The board doesn't wait for the next note, but says how far the last one reached.
    alarms::Found found = alarms::find_events(
        mirror_, {.span = {now_ - board_span}, .with_withdrawn = true, .with_past_darkness = false},
        is_watched ? *watched - alarms::judged_after : now_);
    // Open ones come first, the gravest of them first. Then come alarms that have ended unacknowledged, and
    // otherwise the newest.
    std::ranges::stable_sort(found.events, std::greater(), [this](const alarms::Event& event) {
      const bool calls =
          !event.ended || (event.severity == analytics::Severity::alarm && !event.caveats.is_withdrawn &&
                           !alarms::acknowledgement_in(*site_, event));
      return std::tuple(!event.ended, calls ? event.severity : analytics::Severity::info, event.began);
    });
    const std::size_t count = found.events.size();
    found.events.resize(std::min(count, board_events_max));
    Json answer = alarms::describe(found, *site_);
    answer["more"] = count - found.events.size();
    answer["watching"] = is_watched;
    if (watched) answer["watched_until"] = format_time(*watched);
    text_ = net::share(to_text(answer) + "\n");
    described_at_ = steady;
  }
  for (const ExchangePtr& exchange : std::exchange(waiting_, {}))
    exchange->respond(200, headers_for("application/json"), text_);
}

void get_events(const Request& request, Answer& answer) {
  request.allow_only({"from", "to", "kinds", "buses"});
  const alarms::Search search{
      {request.time("from"), request.time("to")}, request.list("kinds"), request.buses()};
  const site::SitePtr site = answer.change_client().site();
  answer.write(alarms::describe(
      alarms::read_events(site, answer.credential(), search, request.asked_at.value_or(wall_clock())),
      *site));
}

}  // namespace meridian::web
