#include "base/log.hpp"
#include "scada/session.hpp"

using namespace meridian;

// Whatever a server sends, and whenever, either ends the link or gives reports that a gateway would take.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  [[maybe_unused]] static const bool is_quiet = (log::configure("fuzz", log::Level::silent), true);
  static const auto rows = scada::read_points(
      tables::CsvReader::from_text("ioa,equipment,bus,to_bus\n1,a\n2,,1,2\n", "points.csv", {"ioa"}));
  scada::Session::Clocks now{0s, Instant(1'800'000'000s)};
  scada::PointStates states(rows, 0s, now.wall);
  scada::Session session(states, {.link = {.k = 1}, .scan_interval = 5s}, now);
  try {
    for (ByteView rest{data, size}; !rest.empty(); now.steady += 3s, now.wall += 3s) {
      const std::size_t piece = std::min<std::size_t>(rest.size(), 23);
      session.receive(now, rest.first(piece));
      rest = rest.subspan(piece);
    }
  } catch (const Malformed&) {
    session.take_output();
  }
  for (const auto& report : nlohmann::json::parse(states.reports_of(states.take_unsent(2)).dump())) {
    const Instant time = parse_time(report.value("time", "")).value_or(Instant{});
    MERIDIAN_CHECK(time > Instant(1'800'000'000s) && time < now.wall + 1s);
    MERIDIAN_CHECK(std::abs(report.value("position", 0)) <= 10'000 &&
                   std::abs(report.value("ratio", 1.0) - 1.25) <= 0.75);
  }
  return 0;
}
