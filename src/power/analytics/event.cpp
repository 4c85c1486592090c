#include "analytics/event.hpp"

#include <array>

#include "grid/captions.hpp"

namespace meridian::analytics {
namespace {

constexpr Duration first_value_within = 1500ms;  // After a gap. A rate of change takes a second.

// 20270105T120002.4-generation-loss-1204. It is safe in an address or a file's name.
std::string id_of(const Event& event) {
  std::string time = format_time(event.began);
  std::erase_if(time, [](char letter) { return letter == '-' || letter == ':'; });
  std::string id = fmt::format("{}-{}-{}", time.substr(0, 17), to_string(event.kind), event.bus.value_or(0));
  std::ranges::replace(id, ' ', '-');
  if (event.branch.empty() && event.limit.empty()) return id;
  std::uint32_t hash = 2'166'136'261;  // FNV-1a.
  for (const unsigned char letter : event.limit + event.branch) hash = (hash ^ letter) * 16'777'619;
  // A notice that a limit can't be watched has no buses, and never a good input. So no alarm has its id.
  if (event.buses.empty()) hash += static_cast<std::uint32_t>(event.input);
  // Two can begin together on one branch.
  if (event.kind == Kind::oscillation && event.hz > 0)
    hash += static_cast<std::uint32_t>(event.hz / one_oscillation_within_hz);
  return fmt::format("{}-{:08x}", id, hash);
}

}  // namespace

std::string_view to_string(Kind kind) {
  return std::array{"generation loss", "load loss", "line trip",   "fault",
                    "island",          "limit",     "oscillation", "disturbance"}
      .at(static_cast<std::size_t>(kind));
}

std::string_view to_string(Evidence evidence) {
  return std::array{"unconfirmed", "confirmed", "contradicted"}.at(static_cast<std::size_t>(evidence));
}

std::string_view to_string(Severity severity) {
  return std::array{"info", "warning", "alarm"}.at(static_cast<std::size_t>(severity));
}

std::string_view to_string(Input input) {
  return std::array{"good", "contested", "dark"}.at(static_cast<std::size_t>(input));
}

void Bulletin::tell(Event& event) {
  if (event.id.empty()) {
    event.id = id_of(event);
    event.raised = now_;
    if (event.began >= gap_.until && event.began - gap_.until < first_value_within)
      event.caveats.began_earliest = std::min(event.caveats.began_earliest.value_or(gap_.from), gap_.from);
  }
  event.updated = now_;
  // An event that has ended keeps its names, as a new model may be what ends it.
  if (captions_ && (!event.ended || event.raised == now_))
    event.names = {std::string(event.bus ? captions_->bus_name(*event.bus) : ""),
                   captions_->branch_name(event.branch)};
  events_.push_back(event);
}

void Bulletin::end(Event& event, Instant ended, Duration unseen_for) {
  event.ended = ended;
  if (event.began < gap_.until && ended > gap_.from && ended - unseen_for - gap_.until < first_value_within)
    event.caveats.ended_earliest = std::max(gap_.from, event.began);
  tell(event);
}

}  // namespace meridian::analytics
