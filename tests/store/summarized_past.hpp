#pragma once

#include <sstream>

#include "archive/reader/export.hpp"
#include "archive/reader/station_report.hpp"
#include "archive/reader/trend.hpp"
#include "archive/summaries/currency.hpp"
#include "archive/summaries/summary_reader.hpp"
#include "store/rig.hpp"
#include "wire/estimate_record.hpp"

namespace meridian::testing {

using archive::Family;
using archive::first_slot_of;
using archive::window_of;

// A store forgets them with its links.
inline void renew_accounts(Rig& rig) {
  for (SimulatedHost* estimator : std::span(rig.estimators).last(3)) {
    for (const SimulatedHost* store : rig.stores) estimator->send(store->peer(), Rig::lasting_account());
  }
}

// Every 32nd slot of ten old windows has a frame of each station, and an estimate of the one bus.
class Summaries : public ::testing::Test {
 protected:
  static constexpr Slot every = 32;

  explicit Summaries(std::uint64_t seed = 1)
      : rig(seed, sample_site(Rig::station_count), Rig::Summarizing::running) {}

  void SetUp() override {
    rig.start_estimators();
    for (Slot slot = past.from; slot < past.until; slot += every) {
      for (StationId id = 1; id <= 4; ++id)
        rig.offer(0, rig.station(id).frame(slot), archive::Urgency::backfill);
      add_estimate(slot, 1, 1 + static_cast<float>(slot % 7) / 100);
    }
    rig.offer(1, rig.station(3).frame(past.from + 20 * every, 0.5));                // A conflict.
    rig.offer(1, rig.station(mac_station).frame(past.from + 20 * every + 1, 0.5));  // A forgery.
    rig.offer(0, rig.station(3).frame(dip, -0.5));
    ASSERT_TRUE(rig.wait_all_saved());
  }

  void add_estimate(Slot slot, std::uint32_t version, float magnitude_pu,
                    estimation::BusStatus status = estimation::BusStatus::checked) {
    wire::EstimateRecord record{.slot = slot, .version = version, .model = rig.site->model_at(slot)->hash};
    record.buses.resize(1);
    record.buses.status = {static_cast<std::uint8_t>(status)};
    record.buses.magnitude_pu = {magnitude_pu};
    record.buses.angle_deg = {slot % 64 == 0 ? 179.0F : -179.0F};
    rig.offered.push_back({{}, rig.world.now()});
    SimulatedHost& host = *rig.estimators[0];
    ASSERT_TRUE(Rig::client(host).replicator.add_estimate(host.now(), slot, version,
                                                          std::make_shared<const Bytes>(encode(record)), 0,
                                                          archive::Offer::send, rig.offered.size() - 1));
  }

  bool is_current(Family family) {
    archive::ArchiveReader reader = rig.reader();
    archive::WindowSet left(archive::WindowSpan{window_of(past.from), window_of(past.until)});
    for (const auto& [page, verdict] : archive::judge_summaries(reader, archive::Basis(*rig.site), family,
                                                                left, archive::ArchiveReader::Patience::brief)
                                           .pages)
      left = left.without(verdict.current);
    return left.empty();
  }
  void await_summaries() {
    renew_accounts(rig);
    rig.world.run_for(20s);
    ASSERT_TRUE(rig.wait_for("summaries_done")) << rig.total_of("meridian_store_summary_pages_waiting");
    ASSERT_TRUE(is_current(of_station_3) && is_current(Family::of_cell(1)));
  }

  archive::Trend trend(std::size_t points = 3) {
    archive::ArchiveReader reader = rig.reader();
    return archive::read_trend(reader, {{asked, {mac_station, 3}, {"V2"}}, {1}}, points);
  }

  // All that users see of the span, to the precision of a summary.
  std::string answers() {
    const archive::Trend whole = trend();
    std::string text = fmt::format("{}\n", whole.tally.bad_signatures);
    for (const std::string& doubt : whole.completeness.doubts) text += doubt;
    for (const archive::TrendSeries& series : whole.series) {
      for (const archive::TrendPoint& at : series.points) {
        text += fmt::format("{} {} {} {} {:.3f} {:.3f} {:.3f}\n", at.count, at.left_out, at.missing,
                            at.contested, at.minimum, std::abs(at.mean) + 1e-4 / 3, at.maximum);
      }
    }
    archive::ArchiveReader reader = rig.reader();
    for (const archive::StationRecord& row : archive::report_stations(reader, {asked}).stations) {
      text += fmt::format("{} {} {} {} {} {}\n", row.due, row.present, row.conflicts, row.forged,
                          row.longest_gap.count(), row.delay_p99_ms);
    }
    return text;
  }

  void expect_trend_of_export() {
    const archive::Trend whole = trend();
    archive::ArchiveReader reader = rig.reader();
    for (const archive::TrendSeries& series : {whole.series.at(0), whole.series.at(2)}) {
      std::stringstream rows;
      archive::export_readings(reader, {asked, {series.station}, {"V2"}}, [&](auto text) { rows << text; });
      std::vector<std::vector<double>> values(series.points.size());
      for (std::string row; std::getline(rows, row);) {
        if (!row.ends_with(',')) continue;
        const Slot slot = rig.site->settings.rate.nearest(parse_time(row.substr(0, row.find(','))).value());
        values.at((slot - whole.from_slot) / whole.slots_per_point)
            .push_back(std::stod(row.substr(row.find("V2,") + 3)));
      }
      for (std::size_t at = 0; at < values.size(); ++at) {
        const archive::TrendPoint& point = series.points[at];
        ASSERT_EQ(point.count, values[at].size());
        EXPECT_NEAR(point.minimum, std::ranges::min(values[at]), 2e-7);
        EXPECT_NEAR(point.maximum, std::ranges::max(values[at]), 2e-7);
        EXPECT_NEAR(point.mean, std::reduce(values[at].begin(), values[at].end()) / point.count, 2e-7);
      }
    }
  }

  void keep(Duration frames, std::optional<Duration> estimates, std::optional<Duration> summaries) {
    rig.change_site([&](site::Site& site) {
      site.settings.retention = frames;
      site.settings.estimate_retention = estimates;
      site.settings.summary_retention = summaries;
    });
  }
  // Each is -1 if the read says that some are deleted.
  std::pair<int, int> frames_and_estimates() {
    int frames = 0, estimates = 0;
    const auto of_frames = rig.reader().read_frames(past, std::vector<StationId>{4}, [&](auto blocks) {
      for (const archive::Block& block : blocks) frames += static_cast<int>(block.size());
    });
    const auto of_estimates =
        rig.reader().read_estimates(past, [&](Slot, std::uint32_t, ByteView) { ++estimates; });
    const std::set<std::string> deleted{archive::Completeness::deleted};
    return {of_frames.doubts == deleted ? frames - 1 : frames,
            of_estimates.doubts == deleted ? estimates - 1 : estimates};
  }
  void replace(std::initializer_list<int> stores) {
    for (const int store : stores) Rig::destroy(rig.stores[store]);
    for (const int store : stores) rig.stores[store]->start();
    ASSERT_TRUE(rig.wait_for("caught_up"));
  }

  Rig rig;
  const archive::SlotRange past{first_slot_of(window_of(rig.first_slot) - 12),
                                first_slot_of(window_of(rig.first_slot) - 2)};
  archive::SlotRange asked = past;
  const Slot dip = past.from + 2001;
  const int count = static_cast<int>((past.until - past.from) / every);
  const Family of_station_3 = Family::of_shard(rig.site->shard_of(3));
};

}  // namespace meridian::testing
