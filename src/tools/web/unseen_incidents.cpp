#include "web/unseen_incidents.hpp"

#include "archive/reader/reader.hpp"
#include "base/log.hpp"
#include "gateway/retelling.hpp"
#include "web/incident_sampler.hpp"

namespace meridian::web {
namespace {

// A gateway that sees the estimates has moved the frontier on by then.
constexpr Duration frontier_lag_max = Incidents::save_interval_max + 3s;
constexpr Duration unseen_span_max = 24h, replayed_at_once = 2min;
// Estimators that had no stores send them what they kept. Other doubts never end.
constexpr Duration replay_retry_interval = 5s;
constexpr int doubted_reads_max = 12;

}  // namespace

UnseenIncidents::UnseenIncidents(net::Loop& loop, Incidents& incidents, Credential credential)
    : incidents_(incidents),
      credential_(std::move(credential)),
      worker_(loop, wall_clock, "unseen", 1, Precedence::background) {}

void UnseenIncidents::note_seen(Instant time, SlotRate rate) {
  if (abs(time - seen_until_) > Incidents::debounce + Duration(1s) / rate.per_second) {
    seen_since_ = seen_until_ = time;
  } else {
    seen_until_ = std::max(seen_until_, time);
  }
}

Instant UnseenIncidents::advance(const site::SitePtr& site, std::optional<Instant> frontier) {
  if (!frontier) return seen_since_;
  const Instant known = std::max({*frontier, read_until_, seen_since_ - unseen_span_max});
  if (known >= seen_since_) return seen_until_;
  const bool is_stuck = seen_until_ - *frontier > frontier_lag_max;
  if (!is_stuck || net::steady_clock() < next_read_) return read_until_;

  next_read_ = Duration::max();
  const Instant until = std::min(known + replayed_at_once, seen_since_);
  const auto found = std::make_shared<std::optional<Replay>>();
  worker_.submit(
      [=, this] {
        try {
          // The spans overlap, so that a trouble that crosses a border is one trouble.
          *found = replay(site, known - Incidents::quiet_span, until + 2 * Incidents::debounce);
        } catch (const std::exception& error) {
          log::info("can't yet read the incidents that no gateway saw: {}", error.what());
        }
      },
      [=, this](Instant) {
        if (*found) incidents_.adopt((*found)->incidents, until);
        const bool is_done = *found && ((*found)->is_whole || ++doubted_reads_ > doubted_reads_max);
        next_read_ = is_done ? Duration{} : net::steady_clock() + replay_retry_interval;
        if (!is_done) return;
        read_until_ = until;
        if ((*found)->is_whole || until >= seen_since_) doubted_reads_ = 0;
      });
  return read_until_;
}

UnseenIncidents::Replay UnseenIncidents::replay(const site::SitePtr& site, Instant from,
                                                Instant until) const {
  archive::ArchiveReader reader(site, archive::dial_with(site, credential_));
  reader.set_checkpoint([this] {
    if (is_stopping_) throw Error("the gateway is stopping");
  });
  Incidents incidents;
  IncidentSampler sampler;
  gateway::Retelling retelling(*site, {}, [&](const client::Estimate& estimate, const grid::ModelPtr&) {
    if (estimate.mark != wire::Mark::first || !sampler.add(estimate, *site, incidents)) return;
    // What is older than the span is in the list already, and keeps its start there.
    if (const Incidents::Undated undated = incidents.undated(); !undated.troubles.empty())
      incidents.date(undated, {});
  });
  bool knows_models = true;
  archive::Completeness read = reader.read_estimates(archive::slots_between(site->settings.rate, from, until),
                                                     [&](Slot, std::uint32_t version, ByteView record) {
                                                       if (version == 1)
                                                         knows_models &= retelling.add(record);
                                                     });
  retelling.finish();
  read.doubts.erase(archive::Completeness::deleted);
  return {incidents.stored(), knows_models && read.complete()};
}

}  // namespace meridian::web
