#include "analytics/event.hpp"

#include <array>

namespace meridian::analytics {
namespace {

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
  return fmt::format("{}-{:08x}", id, hash);
}

}  // namespace

std::string_view to_string(Kind kind) {
  return std::array{"generation loss", "load loss", "line trip", "fault", "island", "limit", "oscillation"}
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

bool is_same(const Event& one, const Event& other) {
  if (one.id == other.id) return true;
  if (one.kind != other.kind || one.limit != other.limit) return false;
  const bool began_together = abs(one.began - other.began) < 300ms;
  const bool overlap =
      one.began <= other.ended.value_or(Instant::max()) && other.began <= one.ended.value_or(Instant::max());
  const bool share_a_bus = one.buses == other.buses || std::ranges::any_of(one.buses, [&](BusNumber bus) {
                             return std::ranges::binary_search(other.buses, bus);
                           });
  switch (one.kind) {
    case Kind::line_trip:
      return overlap && one.branch == other.branch;
    case Kind::island:
    case Kind::limit:
      return overlap && share_a_bus;
    case Kind::oscillation:
      return overlap && std::abs(one.hz - other.hz) < one_oscillation_within_hz;
    default:
      return began_together && share_a_bus;
  }
}

void Bulletin::tell(Event& event) {
  if (event.id.empty()) {
    event.id = id_of(event);
    event.raised = now_;
  }
  event.updated = now_;
  events_.push_back(event);
}

}  // namespace meridian::analytics
