#include "operations/models/shadow.hpp"

#include <algorithm>
#include <numeric>

#include "archive/reader/frame_checker.hpp"
#include "archive/reader/reader.hpp"
#include "estimation/state_estimator.hpp"
#include "grid/captions.hpp"
#include "site/history/history.hpp"
#include "site/history/orders.hpp"
#include "tables/text.hpp"

namespace meridian::operations {
namespace {

using estimation::BusStatus;

constexpr Slot timestamps_max = 40;
constexpr std::size_t names_shown_max = 10;

// With no captions it gives bare numbers, by which two models' findings are matched.
std::string name_of(const grid::Model& model, const estimation::Finding& finding,
                    const grid::Captions* captions) {
  const auto station = [&](grid::StationIndex index) {
    return captions != nullptr ? grid::caption_of(model.stations[index])
                               : std::to_string(model.stations[index].id);
  };
  const grid::Network& network = model.network;
  switch (finding.subject) {
    case estimation::Subject::station:
      return fmt::format("station {}", station(finding.index));
    case estimation::Subject::channel: {
      const grid::Channel& channel = model.channels[finding.index];
      return fmt::format("channel {} of station {}", channel.name, station(channel.station));
    }
    case estimation::Subject::zero_injection: {
      const std::int32_t bus = network.buses[finding.index].number;
      return fmt::format("{}injection at bus {}", network.buses[finding.index].zero_injection ? "zero " : "",
                         captions != nullptr ? captions->bus(bus) : std::to_string(bus));
    }
    case estimation::Subject::branch: {
      if (captions != nullptr) return "branch " + captions->branch(finding.index);
      const grid::Branch& branch = network.branches[finding.index];
      return fmt::format("branch {}-{}", network.buses[branch.from].number, network.buses[branch.to].number);
    }
    default:
      return "a breaker or concentrator";
  }
}

class Trial {
 public:
  Trial(archive::ArchiveReader& reader, grid::ModelPtr tried)
      : model(std::move(tried)),
        checker_(reader.site(), archive::Proofs::all, frames::Units::per_unit,
                 std::make_shared<archive::Confirmations>(reader)),
        estimator_(model, {.model_error = reader.site()->settings.model_error, .is_steady = true}) {}

  // Nothing if no station has a frame for the slot.
  std::optional<estimation::State> estimate(std::span<const archive::Block> blocks, Slot slot, Instant time) {
    estimation::Readings readings(*model, time);
    bool any = false;
    for (const archive::Block& block : blocks) {
      std::size_t index = block.lower_bound(slot);
      if (index == block.size() || block.slot_at(index) != slot) continue;
      any = true;
      const grid::StationIndex station = model->find_station(static_cast<StationId>(block.key().stream));
      if (station < 0) continue;
      for (const archive::CheckedFrame& frame : checker_.check_slot(block, index, model)) {
        if (!frame.is_reading() || frame.copies > 1) continue;
        readings.stations[station].unusable = frame.objection();
        std::ranges::copy(frame.values_pu,
                          readings.values_pu.begin() + model->stations[station].first_channel);
      }
    }
    if (!any) return std::nullopt;
    estimation::State state = estimator_.estimate(readings);
    add_to_totals(state);
    return state;
  }

  [[nodiscard]] ShadowScore mean_over(int timestamps) const {
    ShadowScore mean = totals_;
    for (double* count :
         {&mean.named, &mean.missing, &mean.not_in_frames, &mean.anchored, &mean.unobservable})
      *count /= timestamps;
    for (auto& [name, share] : mean.share_named) share /= timestamps;
    return mean;
  }

  const grid::ModelPtr model;

 private:
  void add_to_totals(const estimation::State& state) {
    totals_.anchored += std::ranges::count(state.buses, BusStatus::anchored, &estimation::BusState::status);
    totals_.unobservable +=
        std::ranges::count(state.buses, BusStatus::unobservable, &estimation::BusState::status);
    std::set<std::string> named;
    for (const estimation::Finding& finding : state.findings) {
      const int weight =
          finding.subject == estimation::Subject::station ? model->stations[finding.index].channel_count : 1;
      (finding.verdict == estimation::Verdict::missing ? totals_.missing : totals_.named) += weight;
      if (finding.reason == estimation::Reason::no_value) totals_.not_in_frames += weight;
      if (finding.verdict == estimation::Verdict::missing) continue;
      const std::string& name = *named.insert(name_of(*model, finding, nullptr)).first;
      if (!totals_.captions.contains(name)) totals_.captions[name] = name_of(*model, finding, &captions_);
    }
    for (const std::string& name : named) ++totals_.share_named[name];
  }

  archive::FrameChecker checker_;
  estimation::StateEstimator estimator_;
  grid::Captions captions_{model->network};
  ShadowScore totals_;
};

void compare_buses(ShadowReport& report, const grid::Network& old_grid, const estimation::State& before,
                   const grid::Network& new_grid, const estimation::State& after) {
  const grid::Captions captions(new_grid);
  std::map<std::int32_t, Complex> old_voltages;
  for (std::size_t i = 0; i < before.buses.size(); ++i)
    old_voltages[old_grid.buses[i].number] = before.buses[i].voltage_pu;
  for (std::size_t i = 0; i < after.buses.size(); ++i) {
    const auto old = old_voltages.find(new_grid.buses[i].number);
    if (old == old_voltages.end()) continue;
    report.buses_lost += static_cast<int>(std::isnan(after.buses[i].voltage_pu.real())) -
                         static_cast<int>(std::isnan(old->second.real()));
    const double move = std::abs(old->second - after.buses[i].voltage_pu);
    if (move > report.largest_move_pu)
      std::tie(report.largest_move_pu, report.bus_moved_most) = std::pair{move, captions.bus(old->first)};
  }
}

// Every so many slots, all of its stations report.
Slot common_period(const grid::Model& model, Slot rate) {
  Slot period = 1;
  for (const grid::Station& station : model.stations)
    period = std::lcm(period, rate / std::gcd(rate, Slot{station.rate}));
  return period;
}

// What `worse` names at most timestamps, and `better` doesn't.
std::string named_only_by(const char* title, const ShadowScore& worse, const ShadowScore& better) {
  std::string text;
  std::size_t count = 0;
  for (const auto& [name, share] : worse.share_named) {
    const auto other = better.share_named.find(name);
    if (share - (other == better.share_named.end() ? 0 : other->second) < 0.5) continue;
    if (++count <= names_shown_max) text += fmt::format("  {}\n", tables::printable(worse.captions.at(name)));
  }
  if (count > names_shown_max) text += fmt::format("  and {} more\n", count - names_shown_max);
  return count == 0 ? "" : fmt::format("Named only under the {} model:\n{}", title, text);
}

ShadowReport try_every(Slot step, const site::SitePtr& site, const grid::ModelPtr& candidate,
                       archive::SlotRange range, bool needs_frames = true) {
  archive::ArchiveReader reader(site, archive::dial_with(site, site::user_credential(*site)));
  Trial active(reader, model_as_ordered(*site, range.from));
  Trial tried(reader, site->history->models->with_settings(candidate, range.from));
  ShadowReport report;
  const auto completeness = reader.read_frames(range, {}, [&](std::span<const archive::Block> rest) {
    while (!rest.empty()) {
      const auto blocks = archive::take_window(rest);
      const Slot first = archive::first_slot_of(blocks.front().key().window);
      for (Slot slot = first; slot < first + archive::window_slots; ++slot) {
        if (!range.contains(slot) || slot % step != 0) continue;
        const Instant time = site->settings.rate.time_of(slot);
        const auto before = active.estimate(blocks, slot, time);
        if (!before) continue;
        compare_buses(report, active.model->network, *before, tried.model->network,
                      *tried.estimate(blocks, slot, time));
        ++report.timestamps;
      }
    }
  });
  if (report.timestamps == 0) {
    if (!needs_frames) return report;
    throw Error("the stores gave no frames for that time{}",
                completeness.complete() ? "" : ": " + *completeness.doubts.begin());
  }
  report.buses_lost /= report.timestamps;
  report.active = active.mean_over(report.timestamps);
  report.candidate = tried.mean_over(report.timestamps);
  return report;
}

}  // namespace

// A slow station's fault shows only when it reports, and a bus that rests on it goes dark only in between.
// Means over both would dilute either. At whole seconds even those report whose rate the model doesn't state.
ShadowReport try_in_shadow(const site::SitePtr& site, const grid::ModelPtr& candidate,
                           archive::SlotRange range) {
  const Slot rate = site->settings.rate.per_second;
  const Slot spacing = (range.until - range.from) / timestamps_max + 1;
  const Slot period = spacing > rate ? rate
                                     : std::lcm(common_period(*site->model_at(range.from), rate),
                                                common_period(*candidate, rate));
  if (period == 1 || period > range.until - range.from) return try_every(spacing, site, candidate, range);
  ShadowReport with_all = try_every((spacing + period - 1) / period * period, site, candidate, range);
  if (with_all.fits_worse()) return with_all;
  // If all stations are slow, this sample may have no frames.
  Slot step = spacing;
  while (std::gcd(step, period) != 1) ++step;
  const ShadowReport between = try_every(step, site, candidate, range, false);
  return between.fits_worse() ? between : with_all;
}

std::string format_report(const ShadowReport& report) {
  std::string text =
      fmt::format("{:<34} {:>10} {:>10}\n", fmt::format("Means over {} timestamps", report.timestamps),
                  "active", "candidate");
  for (const auto& [title, count] : {std::pair{"Excluded or flagged", &ShadowScore::named},
                                     {"Missing channels", &ShadowScore::missing},
                                     {"Anchored buses", &ShadowScore::anchored},
                                     {"Unobservable buses", &ShadowScore::unobservable}}) {
    text += fmt::format("{:<34} {:>10.1f} {:>10.1f}\n", title, report.active.*count, report.candidate.*count);
  }
  text += report.largest_move_pu > 0
              ? fmt::format("Bus {} moves most: {:.5f} pu.\n", report.bus_moved_most, report.largest_move_pu)
              : "No bus moves.\n";
  return text + named_only_by("candidate", report.candidate, report.active) +
         named_only_by("active", report.active, report.candidate);
}

}  // namespace meridian::operations
