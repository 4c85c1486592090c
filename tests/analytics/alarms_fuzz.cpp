// Any alarms.csv is refused, or can be watched.

#include "analytics/ring.hpp"
#include "support/may_refuse.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace meridian;
  using namespace meridian::analytics;
  static Ring ring;
  std::optional<AlarmTable> table;
  meridian::testing::may_refuse(
      [&] { table.emplace(as_text({data, size}), "alarms.csv", &ring.model->network); });
  if (!table) return 0;
  Detectors detectors(*table);
  ring.play(detectors, 0, 2, [](Ring::Moment&) {}, 10);
  ring.told.clear();
  return 0;
}
