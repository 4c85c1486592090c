#include "web/onsets.hpp"

#include <numeric>

#include "archive/reader/reader.hpp"
#include "base/log.hpp"
#include "gateway/retelling.hpp"
#include "web/slow_stations.hpp"

namespace meridian::web {
namespace {

using Troubles = Incidents::Troubles;

// Over the quiet span, and uneven, so that a link that flaps with any period is caught at one of them.
constexpr std::array<Duration, 9> look_backs{0ms,    300ms,  750ms,  1300ms, 1900ms,
                                             2600ms, 3400ms, 4100ms, 4900ms};
constexpr Duration precision = 50ms;
constexpr Duration step_min = 500ms;
constexpr Duration age_max = 24h * 1000;
constexpr int looks_max = 2000;  // Past it, onsets are only as exact as the steps back.
constexpr Duration onset_retry_interval = 5s;
constexpr Duration outage_max = 24h;  // A longer time with no estimates ends every incident.

struct Search {
  // Takes those out of `troubles` that were named in the quiet span up to `time`, and after `floor`.
  Troubles take_going(Troubles& troubles, Instant time, Instant floor = {}) {
    Troubles going;
    for (const Duration back : look_backs) {
      if (troubles.empty() || time - back <= floor) break;
      ++looks;
      for (const Incidents::Trouble& named : look(time - back)) going.insert(troubles.extract(named));
    }
    return going;
  }

  // The same, but of one that is missing at `time` itself, only if that pause is within the quiet span.
  Troubles take_unbroken(Troubles& troubles, Instant time) {
    Troubles going;
    Troubles unseen = troubles;
    for (const Duration back : look_backs) {
      Troubles seen = take_going(unseen, time - back, time - back - 1us);
      going.merge(back == 0ms ? std::move(seen)
                              : take_going(seen, time - back + Incidents::quiet_span, time));
    }
    for (const Incidents::Trouble& trouble : going) troubles.erase(trouble);
    return going;
  }

  // The troubles were going at `late`, and not at `early`.
  void bisect(Troubles troubles, Instant early, Instant late) {
    if (troubles.empty()) return;
    if (late - early <= precision || looks >= looks_max) {
      for (const Incidents::Trouble& trouble : troubles) onsets[trouble] = late;
      return;
    }
    const Instant middle = early + (late - early) / 2;
    bisect(take_going(troubles, middle, early), early, middle);
    bisect(std::move(troubles), middle, late);
  }

  const Look& look;
  Incidents::Onsets onsets{};
  int looks = 0;
};

// Nothing if no estimate was made for the timestamp.
std::optional<Troubles> read_troubles(archive::ArchiveReader& reader, Slot slot) {
  const site::SitePtr site = reader.site();
  Troubles named;
  bool is_estimated = false;
  gateway::Retelling retelling(*site, {}, [&](const client::Estimate& estimate, const grid::ModelPtr&) {
    is_estimated = true;
    for (const wire::NamedFinding& finding : estimate.findings) {
      if (const auto trouble = Incidents::trouble_of(finding)) named.insert(*trouble);
    }
  });
  archive::Completeness read =
      reader.read_estimates({slot, slot + 1}, [&](Slot, std::uint32_t version, ByteView record) {
        if (version == 1 && !retelling.add(record)) throw Error("an estimate's model is unknown");
      });
  retelling.finish();
  // The search ends where the archive does.
  if (read.doubts.erase(archive::Completeness::deleted) > 0) is_estimated = true;
  // Waiting wouldn't make those known.
  std::erase_if(read.doubts,
                [](const std::string& doubt) { return doubt.starts_with(archive::Completeness::unknown); });
  if (named.empty() && !read.complete()) throw Error("{}", *read.doubts.begin());
  return is_estimated ? std::optional(named) : std::nullopt;
}

}  // namespace

Slot Outages::last_estimated(Slot slot, const std::function<bool(Slot)>& is_estimated) {
  const auto known = found_.lower_bound(slot);
  if (known != found_.end() && slot > known->second.after)
    return known->second.ends_all ? slot : known->second.after;
  if (is_estimated(slot)) return slot;
  Slot dark = slot;
  Slot step = 1;
  for (; !is_estimated(dark - step); step = 1 + (slot - dark) / 8) {
    dark -= step;
    if (slot - dark < longest_) continue;
    found_[slot] = {dark - 1, true};
    return slot;
  }
  Slot lit = dark - step;
  while (dark - lit > 1) {
    const Slot middle = std::midpoint(lit, dark);
    (is_estimated(middle) ? lit : dark) = middle;
  }
  found_[slot] = {lit, false};
  return lit;
}

Incidents::Onsets find_onsets(const Incidents::Undated& undated, const Look& look) {
  Search search{look};
  Troubles asked = undated.troubles;
  Instant late = undated.watched_since - precision;
  Troubles going = search.take_going(asked, late);
  while (!going.empty() && undated.watched_since - late < age_max) {
    const Instant early = late - std::max(step_min, (undated.watched_since - late) / 8);
    Troubles older = search.take_unbroken(going, early);
    search.bisect(std::exchange(going, std::move(older)), early, late);
    late = early;
  }
  search.bisect(std::move(going), late, late);
  return search.onsets;
}

OnsetFinder::OnsetFinder(net::Loop& loop, Incidents& incidents, Credential credential)
    : incidents_(incidents),
      credential_(std::move(credential)),
      worker_(loop, wall_clock, "onsets", 1, Precedence::background) {}

void OnsetFinder::poll(const site::SitePtr& site) {
  if (net::steady_clock() < next_search_) return;
  const Incidents::Undated undated = incidents_.undated();
  if (undated.troubles.empty()) return;
  next_search_ = Duration::max();
  const auto onsets = std::make_shared<std::optional<Incidents::Onsets>>();
  worker_.submit(
      [=, this] {
        try {
          *onsets = search(site, undated);
        } catch (const std::exception& error) {
          log::info("can't yet tell when the incidents began: {}", error.what());
        }
      },
      [=, this](Instant) {
        next_search_ = *onsets ? Duration{} : net::steady_clock() + onset_retry_interval;
        if (*onsets) incidents_.date(undated, **onsets);
      });
}

Incidents::Onsets OnsetFinder::search(const site::SitePtr& site, const Incidents::Undated& undated) const {
  archive::ArchiveReader reader(site, archive::dial_with(site, credential_));
  const SlotRate rate = site->settings.rate;
  Outages outages(rate.slots_in(outage_max));
  Incidents::Onsets onsets = find_onsets(undated, [&](Instant time) {
    std::map<Slot, std::optional<Troubles>> by_slot;
    const auto named_at = [&](Slot slot) -> const std::optional<Troubles>& {
      if (stopping_) throw Error("the gateway is stopping");
      const auto [there, is_new] = by_slot.try_emplace(slot);
      if (is_new) there->second = read_troubles(reader, slot);
      return there->second;
    };
    const auto is_named = [&](const Incidents::Trouble& trouble, Slot slot) {
      const std::optional<Troubles>& named = named_at(slot);
      return named && named->contains(trouble);
    };
    time = rate.time_of(
        outages.last_estimated(rate.nearest(time), [&](Slot slot) { return named_at(slot).has_value(); }));
    const grid::Model& model = *site->ready_model_at(time);
    // As in SlowStations, a slower station's last two frames must both show it.
    const auto is_going = [&](const Incidents::Trouble& trouble) {
      const grid::StationIndex index = model.find_station(trouble.station);
      if (index < 0) return is_named(trouble, rate.nearest(time));
      const Slot last = last_due_slot(model.stations[index], rate, rate.nearest(time));
      const Slot before = last_due_slot(model.stations[index], rate, last - 1);
      return is_named(trouble, last) && (before == last - 1 || is_named(trouble, before));
    };
    Troubles named;
    std::ranges::copy_if(undated.troubles, std::inserter(named, named.end()), is_going);
    return named;
  });
  for (auto& [trouble, onset] : onsets) onset = rate.time_of(rate.nearest(onset));
  return onsets;
}

}  // namespace meridian::web
