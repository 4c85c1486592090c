#include "replica/solve/step_store.hpp"

#include "base/log.hpp"

namespace meridian::estimator {
namespace {

constexpr const char* steps_file = "steps";
constexpr Duration keep_interval = 1s;
constexpr Duration save_interval = 10s;  // The file has 32 bytes a branch and 20 a bus.

struct StoredSteps {
  static constexpr std::uint8_t current_format = 2;

  std::uint8_t format = current_format;
  estimation::LearntSteps steps;
  MERIDIAN_FIELDS(format, steps)
};

// It has no usual voltages.
struct FirstStoredSteps {
  static constexpr std::uint8_t own_format = 1;

  std::uint8_t format = own_format;
  estimation::LearntSteps steps;
  MERIDIAN_FIELDS(format, steps.time, steps.branches)
};

estimation::LearntSteps decode_steps(ByteView bytes) {
  if (kind_of(bytes) == FirstStoredSteps::own_format) return decode<FirstStoredSteps>(bytes).steps;
  if (kind_of(bytes) != StoredSteps::current_format) throw Malformed("unknown format");
  return decode<StoredSteps>(bytes).steps;
}

}  // namespace

StepStore::StepStore(node::Host& host)
    : disk_(host.disk()), worker_(host.make_worker("steps", 1, node::Priority::normal)) {
  try {
    const std::optional<Bytes> bytes = disk_.read_whole(steps_file);
    if (bytes) keep(decode_steps(*bytes));
  } catch (const Error& error) {
    log::warn("can't read the file '{}', so the usual steps are learnt anew: {}", steps_file, error.what());
  }
}

StepStore::Steps StepStore::newest() const {
  const std::scoped_lock lock(mutex_);
  return newest_;
}

bool StepStore::wants_newer(Instant time) const {
  const Steps steps = newest();
  return !steps || steps->time <= time - keep_interval || steps->time > time + keep_interval;
}

void StepStore::keep(estimation::LearntSteps steps) {
  Steps kept = std::make_shared<const estimation::LearntSteps>(std::move(steps));
  const std::scoped_lock lock(mutex_);
  newest_.swap(kept);
}

void StepStore::save_if_due() {
  const Steps steps = newest();
  if (disk_busy_ || !steps || (saved_ <= steps->time && saved_ > steps->time - save_interval)) return;
  disk_busy_ = true;
  saved_ = steps->time;
  worker_.submit(
      [&disk = disk_, steps] {
        try {
          disk.replace_whole(steps_file, encode(StoredSteps{.steps = *steps}));
        } catch (const DiskError&) {
          return;  // The ledger is on the same disk, and tells of the trouble.
        }
      },
      [this](Instant) { disk_busy_ = false; });
}

}  // namespace meridian::estimator
