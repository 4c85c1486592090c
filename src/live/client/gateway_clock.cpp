#include "client/gateway_clock.hpp"

#include <algorithm>
#include <vector>

namespace meridian::client {
namespace {

constexpr Duration sample_life = 2s;
// A clock that goes back is followed within two of these.
constexpr Duration lower_span = 1s;
// A gateway's clock reads behind by as long as its messages take to come, which is allowed for up to here.
constexpr Duration travel_max = 15ms;

}  // namespace

void GatewayClock::sample(const std::string& gateway, Instant its_time, Duration steady) {
  // The last two outlive their links, so that a client that hears nobody still skips at the right time.
  const auto oldest =
      std::ranges::min_element(samples_, {}, [](const auto& one) { return one.second.taken; });
  if (samples_.size() > 2 && steady - oldest->second.taken > 2 * sample_life) samples_.erase(oldest);
  const Sample fresh{its_time.time_since_epoch() - steady, steady};
  Kept& kept = samples_.try_emplace(gateway, Kept{fresh}).first->second;
  // The sample that was delayed least is the largest.
  if (fresh.offset >= kept.offset) {
    kept = {fresh};
    return;
  }
  // Messages that waited out a pause of ours look like a clock that went back, but are read all at once.
  if (!kept.lower) kept.lower = fresh;
  kept.lower->offset = std::max(kept.lower->offset, fresh.offset);
  if (steady - kept.lower->taken >= lower_span) kept = {{kept.lower->offset, steady}};
}

void GatewayClock::forget_if_old(const std::string& gateway, Duration steady) {
  const auto kept = samples_.find(gateway);
  if (kept != samples_.end() && steady - kept->second.taken >= sample_life) samples_.erase(kept);
}

Instant GatewayClock::now(Instant machine_time, Duration steady) const {
  const auto trusted = samples_.find(trusted_);
  // Once its link is gone, it may have put its clock right unheard.
  const bool is_heard = trusted != samples_.end() && steady - trusted->second.taken <= 2 * sample_life;
  const Duration own = is_heard ? trusted->second.offset : machine_time.time_since_epoch() - steady;
  thread_local std::vector<Duration> offsets;  // This is called several times for each message.
  offsets.assign(1, own);
  for (const auto& [gateway, sample] : samples_) offsets.push_back(sample.offset);
  std::ranges::sort(offsets);
  // Of two middle ones the earlier counts: late skips do less harm than false ones. But it can't be
  // earlier than an estimate that has come.
  Duration median = offsets[(offsets.size() - 1) / 2];
  if (median < estimate_offset_) median = offsets[offsets.size() / 2];
  return Instant{steady + std::clamp(own, median, median + travel_max)};
}

int GatewayClock::count_before(Instant time, Instant machine_time, Duration steady) const {
  int count = machine_time < time ? 1 : 0;
  for (const auto& [gateway, sample] : samples_) count += Instant{steady + sample.offset} < time ? 1 : 0;
  return count;
}

}  // namespace meridian::client
