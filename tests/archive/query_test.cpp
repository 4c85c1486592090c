#include <sstream>

#include "archive/reader/comtrade.hpp"
#include "archive/reader/export.hpp"
#include "archive/reader/station_report.hpp"
#include "archive/reader/trend.hpp"
#include "archive/summaries/summary.hpp"
#include "c37118/samples.hpp"
#include "c37118/splitter.hpp"
#include "frames/sighting.hpp"
#include "grid/model_codec.hpp"
#include "store/rig.hpp"
#include "support/known.hpp"

namespace meridian::testing {
namespace {

using Rows = std::vector<std::vector<std::string>>;

Rows split(const std::string& text) {
  Rows rows;
  std::istringstream lines(text);
  for (std::string line; std::getline(lines, line);) {
    std::istringstream cells(line.substr(0, line.find('\r')) + ",");
    rows.emplace_back();
    for (std::string cell; std::getline(cells, cell, ',');) rows.back().push_back(cell);
  }
  return rows;
}

// Thirty slots that straddle two windows. Station 3 misses five, has a conflict and a frame in test mode; the
// two signed stations each have a forgery beside a genuine frame, and one in place of another.
class Queries : public ::testing::Test {
 protected:
  void SetUp() override {
    for (Slot slot = first; slot < first + 30; ++slot) {
      for (const StationId id : {signed_station, mac_station}) {
        if (slot != first + 2) rig.offer(0, rig.station(id).frame(slot));
        if (slot == first + 1 || slot == first + 2) rig.offer(1, rig.station(id).frame(slot, 0.5));
      }
      SampleFrame frame = rig.station(3).frame(slot, 0, slot == first + 4 ? c37118::status::invalid : 0);
      frame.delay_ms = slot == first + 29 ? 200 : 10;
      if (slot < first + 20 || slot >= first + 25) rig.offer(0, frame);
    }
    rig.offer(1, rig.station(3).frame(first + 3, 0.5));
    ASSERT_TRUE(rig.wait_all_saved());
  }

  std::string run(decltype(archive::export_readings) write, const archive::Query& query) {
    std::string text;
    result = write(reader, query, [&](std::string_view bytes) { text += bytes; });
    EXPECT_TRUE(result.completeness.complete());
    return text;
  }
  [[nodiscard]] std::string time(Slot offset) const {
    return format_time(rig.site->settings.rate.time_of(first + offset));
  }

  Rig rig;
  Slot first = archive::first_slot_of(archive::window_of(rig.first_slot)) - 15;
  archive::SlotRange all{first, first + 30};
  archive::ArchiveReader reader = rig.reader();
  archive::QueryResult result;
};

TEST_F(Queries, ReadingsComeInOrderWithTheirValuesAndWithoutForgeries) {
  const Rows rows = split(run(archive::export_readings, {all}));
  EXPECT_EQ(rows[0],
            (std::vector<std::string>{"time", "station", "channel", "magnitude", "angle", "quality"}));
  EXPECT_EQ(rows.size(), 1 + 2 * (29 + 29 + 26U));
  EXPECT_TRUE(std::is_sorted(rows.begin() + 1, rows.end(), [](const auto& a, const auto& b) {
    return std::tie(a[0], a[1]) < std::tie(b[0], b[1]);
  }));
  std::set<std::string> marks;
  for (const auto& row : std::span(rows).subspan(1)) {
    if (!row[5].empty()) marks.insert(row[0] + " " + row[1] + " " + row[5]);
    if (row[5].starts_with("conflict")) continue;
    const Complex expected =
        SampleStation::value_pu(rig.site->settings.rate.nearest(*parse_time(row[0])), row[2] == "V2" ? 1 : 0);
    EXPECT_NEAR(std::abs(std::polar(std::stod(row[3]), to_radians(std::stod(row[4]))) - expected), 0, 1e-6);
  }
  EXPECT_EQ(marks, (std::set{time(3) + " 3 conflict 1 of 2", time(3) + " 3 conflict 2 of 2",
                             time(4) + " 3 test mode"}));
  EXPECT_EQ(result.tally.bad_signatures, 4U);
  EXPECT_EQ(result.tally.conflicts, 1U);
}

TEST_F(Queries, SpanStationsAndChannelsSelect) {
  const Rows rows = split(run(archive::export_readings, {{first + 14, first + 16}, {3, 3}, {"v2"}}));
  ASSERT_EQ(rows.size(), 3U);
  EXPECT_EQ(rows[1][0] + rows[1][1] + rows[1][2], time(14) + "3V2");
  EXPECT_EQ(rows[2][0], time(15));
  EXPECT_EQ(split(run(archive::export_readings, {{first, first}})).size(), 1U);
  EXPECT_THROW(run(archive::export_readings, {all, {77}}), Error);
  EXPECT_THROW(run(archive::export_readings, {all, {3}, {"I9"}}), Error);
}

TEST_F(Queries, AFrameThatWasNotVerifiedSaysSo) {
  const Rows rows =
      split(run(archive::export_readings,
                {{first + 1, first + 3}, {signed_station}, {"V1"}, archive::Proofs::in_conflicts}));
  ASSERT_EQ(rows.size(), 3U);
  EXPECT_EQ(rows[1][5], "");
  EXPECT_EQ(rows[2][5], "unverified");
}

TEST_F(Queries, ChainedFramesAreJudgedAsIfEachSignatureWereChecked) {
  const SampleStation& station = rig.station(signed_station);
  const archive::SlotRange range{first - 600, first - 10};
  frames::ChainLink last{};
  std::map<std::string, std::string> expected{{"frame", "judgement"}};
  for (Slot slot = range.from; slot < range.until; ++slot) {
    const SampleFrame genuine = station.chained(station.frame(slot), last);
    SampleFrame forged = station.frame(slot, 0.5);
    forged.proof = genuine.proof;
    if (slot % 7 != 0) {
      rig.offer(0, genuine);
      expected[to_hex(genuine.frame)] = "verified";
    }
    if (slot % 5 == 0) {
      rig.offer(1, forged);
      expected[to_hex(forged.frame)] = "bad signature";
    }
  }
  ASSERT_TRUE(rig.wait_all_saved());
  std::map<std::string, std::string> judged;
  for (const auto& row : split(run(archive::export_frame_list, {range}))) judged[row[7]] = row[2];
  EXPECT_EQ(judged, expected);
}

TEST_F(Queries, RawFormsHoldTheOriginalBytes) {
  std::set<std::string> listed;
  for (const auto& row : split(run(archive::export_frame_list, {all}))) listed.insert(row[7]);
  std::set<std::string> sent{"frame"};
  for (const auto& [station, slot, bytes] : rig.saved()) sent.insert(to_hex(bytes));
  EXPECT_EQ(listed, sent);

  const SampleStation& station = rig.station(signed_station);
  std::string expected(as_text(*station.frame(first).configuration));
  for (const Slot offset : {0, 1, 3}) expected += as_text(station.frame(first + offset).frame);
  EXPECT_EQ(run(archive::export_c37118, {{first, first + 4}, {signed_station}}), expected);
}

TEST_F(Queries, BinaryTablesFollowTheirDocumentedLayout) {
  const std::string bytes = run(archive::export_binary, {{first + 3, first + 6}, {3}, {"V2"}});
  Reader in(as_bytes(bytes));
  EXPECT_EQ(as_text(in.raw(8)), "MRIDNBIN");
  EXPECT_EQ(in.read<std::uint32_t>(), 1U);
  EXPECT_EQ(in.read<StationId>(), 3);
  EXPECT_EQ(in.read<std::vector<std::string>>(), std::vector<std::string>{"V2"});
  EXPECT_EQ(format_time(in.read<std::vector<Instant>>().back()), time(5));
  EXPECT_EQ(in.read<std::vector<std::uint16_t>>(), (std::vector<std::uint16_t>{0, 0, 0x8000, 0}));
  EXPECT_EQ(in.read<Bytes>(), (Bytes{1, 1, 4, 0}));
  const auto values = in.read<std::vector<float>>();
  ASSERT_EQ(values.size(), 16U);
  EXPECT_NEAR(values[13], SampleStation::value_pu(first + 5, 1).imag(), 1e-6);
  EXPECT_FLOAT_EQ(values[14], 60.01F);
  EXPECT_TRUE(in.done());
}

TEST_F(Queries, ComtradeCountsAgreeWithItsSamples) {
  std::map<std::string, std::string> files;
  archive::export_comtrade(reader, {all, {3}},
                           [&](const std::string& name, std::string_view bytes) { files[name] += bytes; });
  ASSERT_EQ(files.size(), 2U);
  const Rows header = split(files["station-3.cfg"]);
  const Rows samples = split(files["station-3.dat"]);
  EXPECT_EQ(header[0], (std::vector<std::string>{"Station 3", "3", "2013"}));
  EXPECT_EQ(header[1], (std::vector<std::string>{"28", "6A", "22D"}));
  EXPECT_EQ(header[2].size(), 13U);
  EXPECT_EQ(header[2 + 28 + 2], (std::vector<std::string>{"0", "26"}));
  ASSERT_EQ(samples.size(), 26U);
  EXPECT_EQ(samples.back().size(), 2 + 28U);
  EXPECT_EQ(samples.back()[0], "26");
  EXPECT_NEAR(std::stod(samples.back()[1]), 29e6 / 60, 1);
  EXPECT_NEAR(std::stod(samples.back()[4]), std::abs(SampleStation::value_pu(first + 29, 1)), 1e-6);
  EXPECT_EQ(samples[2][8] + samples[3][8] + samples[4][8] + samples[5][10] + samples[5][26], "01111");
}

TEST_F(Queries, EveryFormTellsOfAnUnlistedPath) {
  const archive::SlotRange range{first + 20, first + 26};
  ASSERT_EQ(rig.save(1, rig.station(3).frame(first + 22)), Outcome::saved);
  rig.change_site([&](site::Site& site) {
    grid::Model model = *site.model_at(first);
    grid::Station& station = model.stations[model.find_station(3)];
    station.address = "tcp://device";
    station.concentrators = {site.find_node(rig.concentrators[0]->self())->name};
    site.models = {{0, grid::seal(std::move(model))}};
  });
  archive::ArchiveReader later = rig.reader();
  const auto exported = [&](decltype(archive::export_readings) write) {
    std::string text;
    write(later, {range, {3}, {"V1"}}, [&](std::string_view bytes) { text += bytes; });
    return text;
  };

  const Rows rows = split(exported(archive::export_readings));
  ASSERT_EQ(rows.size(), 3U);
  EXPECT_EQ(std::pair(rows[1][5], rows[2][5]), std::pair(std::string("unlisted path"), std::string()));
  EXPECT_NE(exported(archive::export_c37118).find("unlisted path"), std::string::npos);
  const std::string binary = exported(archive::export_binary);
  constexpr std::size_t values_bytes = 4 + sizeof(float) * 2 * 4;
  EXPECT_EQ(binary.substr(binary.size() - values_bytes - 2, 2), (std::string{64, 0}));

  std::map<std::string, std::string> files;
  archive::export_comtrade(later, {range, {3}},
                           [&](const std::string& name, std::string_view bytes) { files[name] += bytes; });
  EXPECT_EQ(split(files["station-3.cfg"]).at(2 + 27).at(1), "unlisted path");
  const Rows samples = split(files["station-3.dat"]);
  EXPECT_EQ(samples.at(0).back() + samples.at(1).back(), "10");

  const archive::TrendPoint point = archive::read_trend(later, {{range, {3}}}, 1).series.at(0).points[0];
  EXPECT_EQ(std::tuple(point.count, point.unlisted, point.unconfirmed), std::tuple(2, 1, 0));
}

TEST(Summary, KeepsItsCountOfUnlistedReadingsAndIsOtherwiseAsInRelease05) {
  archive::Summary summary{{{"V", 1, {.left_out = 1, .marked = {2, 3, 0}}}}};
  EXPECT_EQ(to_hex(archive::encode_summary(3, summary)), "01560000803f00010203");
  summary.signals[0].sums.marked[2] = 4;
  summary.append(archive::decode_summary(3, archive::encode_summary(3, summary)), {60});
  ASSERT_EQ(summary.signals.size(), 1U);
  EXPECT_EQ(summary.signals[0].sums.marked, (std::array<std::uint64_t, 3>{4, 6, 8}));
}

TEST_F(Queries, AFramesPathAndDelayDoNotDependOnWhatElseIsExported) {
  const archive::SlotRange range{first - 4 * archive::window_slots, first - archive::window_slots};
  for (Slot slot = range.from; slot < range.until; slot += 64) {
    // Each store gets one path's copy first.
    for (const SimulatedHost* store : rig.stores)
      rig.world.cut(*rig.concentrators[rig.world.random().below(2)], *store);
    for (const int path : {0, 1}) {
      for (const StationId id : {3, 4, 5}) {
        SampleFrame frame = rig.station(id).frame(slot);
        frame.delay_ms = 10 + path;
        rig.offer(path, frame);
      }
    }
    rig.world.run_for(60ms);
    rig.world.mend_all();
    ASSERT_TRUE(rig.wait_all_saved());
  }
  const auto rows_of = [&](StationId id, const archive::Query& query) {
    Rows rows = split(run(archive::export_frame_list, query));
    std::erase_if(rows, [&](const auto& row) { return row[1] != std::to_string(id); });
    return rows;
  };
  rig.world.run_for(20s);
  std::map<StationId, Rows> alone;
  for (const StationId id : {3, 4, 5}) {
    alone[id] = rows_of(id, {range, {id}});
    EXPECT_TRUE(alone[id] == rows_of(id, {range})) << id;
  }
  const auto has_another = [&](const SimulatedHost* store) {
    reader.prefer(store->self());
    return alone[3] != rows_of(3, {range});
  };
  EXPECT_TRUE(std::ranges::any_of(rig.stores, has_another));
}

TEST_F(Queries, ATrendAgreesWithItsReadings) {
  const archive::Trend trend = archive::read_trend(reader, {{all, {3}}}, 6);
  ASSERT_EQ(trend.series.size(), 5U);
  EXPECT_EQ(trend.slots_per_point, 5);
  EXPECT_NEAR(trend.series[0].points[1].mean, 60.01, 1e-5);
  const auto& magnitudes = trend.series[1].points;
  EXPECT_EQ(magnitudes[0].count, 3U);
  EXPECT_EQ(magnitudes[0].left_out, 2U);
  EXPECT_TRUE(std::isnan(magnitudes[4].mean));

  const archive::Trend whole = archive::read_trend(reader, {{{first + 5, first + 20}, {3}, {"V1"}}}, 1);
  std::vector<double> sizes;
  std::vector<double> angles;
  for (Slot slot = first + 5; slot < first + 20; ++slot) {
    sizes.push_back(std::abs(SampleStation::value_pu(slot, 0)));
    angles.push_back(to_degrees(std::arg(SampleStation::value_pu(slot, 0))));
  }
  for (const auto& [point, values] :
       {std::pair(whole.series[0].points[0], sizes), std::pair(whole.series[1].points[0], angles)}) {
    const double mean = std::accumulate(values.begin(), values.end(), 0.0) / 15;
    EXPECT_NEAR(point.minimum, std::ranges::min(values), 1e-4);
    EXPECT_NEAR(point.maximum, std::ranges::max(values), 1e-4);
    EXPECT_NEAR(point.mean, mean, mean * 0.005);
  }
  EXPECT_THROW(archive::read_trend(reader, {{all}}, 0), Error);
}

TEST_F(Queries, TheStationReportCountsGapsConflictsForgeriesAndDelays) {
  const auto report = archive::report_stations(reader, {all}).stations;
  ASSERT_EQ(report.size(), 6U);
  EXPECT_EQ(std::tuple(report[0].due, report[0].present, report[0].forged), std::tuple(30, 29, 2));
  const archive::StationRecord& third = report[2];
  EXPECT_EQ(std::tuple(third.present, third.conflicts, third.unusable, third.late), std::tuple(25, 1, 1, 1));
  EXPECT_EQ(third.longest_gap, 83'333us);
  EXPECT_EQ(std::tuple(third.delay_median_ms, third.delay_max_ms), std::tuple(10, 200));
  EXPECT_EQ(std::tuple(report[3].present, report[3].longest_gap), std::tuple(0, 500ms));
}

TEST(FirstRelease, ACorrectionStandsOnlyForThePartOfAScaleThatItIsNear) {
  const auto turned = [](double ratio, double degrees) { return std::polar(ratio, to_radians(degrees)); };
  const std::array<std::array<Complex, 3>, 8> cases{{
      // What CFG-3 states, the correction, and what must be applied.
      {1000, 1010, 1010},
      {1000, -1000, -1000},
      {1000, 1.01, 1010},
      {3, 2, 6},
      {turned(1, 30), -1, turned(1, 210)},
      {turned(1000, 30), 1000, turned(1000, 30)},
      {-1, 1, -1},
      {-1, -1, -1},
  }};
  for (const auto& [stated, correction, applied] : cases) {
    grid::Model model = *sample_site(3).model_at(0);
    model.channels[model.stations[2].first_channel].correction = correction;
    const c37118::Pmu pmu{
        .id = 3,
        .format = {.float_phasors = true},
        .phasors = {{.name = "V1", .scale = std::abs(stated), .angle_offset_rad = -std::arg(stated)}},
        .is_from_cfg3 = true};
    const auto configuration = frames::parse_configuration(
        3, c37118::encode_configuration({.type = c37118::FrameType::cfg3, .stream_id = 3, .pmus = {pmu}}));
    Bytes frame;
    const c37118::PmuData data{0, {stated}, 60, 0};  // Sent as 1.
    c37118::encode_data(frame, configuration->parsed, {1, 0}, {&data, 1});
    std::array<Complex, 2> values;
    frames::Decoder(configuration, model, {}, frames::Units::volts_and_amperes,
                    frames::Corrections::of_release_0_1)
        .decode({3, 60, configuration->tag, 0, frame}, values);
    EXPECT_LT(std::abs(values[0] / applied - 1.0), 1e-5) << stated << correction;
  }
}

TEST_F(Queries, WhatIsDueFollowsTheRateThatTheDeviceStates) {
  const Slot second = first / 60 * 60 - 300;
  const SampleStation slow(*rig.site, 4, {}, 12), fast(*rig.site, 5, {}, 120);
  for (Slot slot = second; slot < second + 120; ++slot) {
    if (slot < second + 60)
      rig.offer(0, rig.station(4).frame(slot));
    else if (slot % 5 == 0)
      rig.offer(0, slow.frame(slot));
    rig.offer(0, fast.frame(slot));
  }
  ASSERT_TRUE(rig.wait_all_saved());
  const auto report = archive::report_stations(reader, {{second, second + 120}, {4, 5}}).stations;
  EXPECT_EQ(std::tuple(report[0].due, report[0].present, report[0].longest_gap), std::tuple(72, 72, 0us));
  EXPECT_EQ(std::tuple(report[1].due, report[1].present), std::tuple(240, 120));
}

TEST_F(Queries, AFasterDevicesFramesAreReadingsOfTheirOwnTimes) {
  const Slot second = first / 60 * 60 - 300;
  const Instant start = rig.site->settings.rate.time_of(second);
  const SampleStation twice(*rig.site, signed_station, {}, 120), four_times(*rig.site, 4, {}, 240);
  std::set<std::pair<Instant, int>> sent;
  for (int tick = 0; tick < 12; ++tick) {
    const Slot slot = second + tick / 4;
    const Instant due = start + SlotRate{240}.time_of(tick).time_since_epoch();
    const Duration past = due - rig.site->settings.rate.time_of(slot);
    const auto send = [&](const SampleStation& station) {
      const SampleFrame frame = station.between(slot, past);
      rig.offer(0, frame);
      rig.offer(1, frame);
      sent.emplace(due, frame.station);
    };
    send(four_times);
    if (tick % 2 == 0 && tick != 4) send(twice);
    if (tick % 4 == 0) send(rig.station(5));
  }
  rig.offer(0, four_times.between(second, 12'500us, 0.5));
  ASSERT_TRUE(rig.wait_all_saved());

  const auto expect_rows = [&](const archive::Query& query, Instant from, Instant until) {
    std::vector<std::string> expected, got;
    for (const auto& [due, station] : sent) {
      const auto add = [&, row = fmt::format("{} {} ", format_time(due), station)](const char* quality) {
        expected.push_back(row + quality);
      };
      if (due < from || due >= until) continue;
      const bool conflict = due == start + 12'500us;
      add(conflict ? "conflict 1 of 2" : "");
      if (conflict) add("conflict 2 of 2");
    }
    const Rows rows = split(run(archive::export_readings, query));
    for (const auto& row : std::span(rows).subspan(1)) got.push_back(row[0] + " " + row[1] + " " + row[5]);
    EXPECT_EQ(got, expected);
  };
  expect_rows({{second, second + 3}, {}, {"V1"}}, start, start + 1s);
  expect_rows(
      {.range = {second + 1, second + 2}, .channels = {"V1"}, .exactly = {{start + 5ms, start + 25ms}}},
      start + 5ms, start + 25ms);

  const auto report = archive::report_stations(reader, {{second, second + 3}, {signed_station, 4}}).stations;
  EXPECT_EQ(std::tuple(report[0].due, report[0].present, report[0].conflicts), std::tuple(6, 5, 0));
  EXPECT_EQ(std::tuple(report[1].due, report[1].present, report[1].conflicts), std::tuple(12, 12, 1));
  const archive::Trend trend = archive::read_trend(reader, {{{second, second + 3}, {4}, {"V1"}}}, 1);
  EXPECT_EQ(std::tuple(trend.series[0].points[0].count, trend.series[0].points[0].left_out),
            std::tuple(11, 1));
}

TEST_F(Queries, ABadClockShowsInEveryForm) {
  SampleFrame early = rig.station(4).frame(first), unlocked = rig.station(4).frame(first + 1);
  early.delay_ms = wire::delay_of_wrong_clock;
  unlocked.set_time_quality(11);
  for (const SampleFrame& frame : {early, unlocked}) rig.offer(0, frame);
  ASSERT_TRUE(rig.wait_all_saved());
  EXPECT_EQ(split(run(archive::export_readings, {all, {4}})).at(1).back(), "stamp far from now");
  EXPECT_EQ(archive::read_trend(reader, {{all, {4}}}, 1).series.at(0).points[0].left_out, 2U);
  std::map<std::string, std::string> files;
  archive::export_comtrade(reader, {all, {4}},
                           [&](const std::string& name, std::string_view bytes) { files[name] += bytes; });
  EXPECT_EQ(split(files["station-4.cfg"]).back(), (std::vector<std::string>{"B", "0"}));
}

// Plain delays, here and in the next tests, are as releases before 0.4 stored them.
TEST_F(Queries, AClockThatIsWholeSecondsBehindIsToldFromASlowLinkAndABacklog) {
  const archive::SlotRange range{first - 300, first - 100};
  for (Slot slot = range.from; slot < range.until; ++slot) {
    const auto send = [&](StationId id, Slot delay_ms) {
      SampleFrame frame = rig.station(id).frame(slot);
      frame.delay_ms = static_cast<std::uint16_t>(delay_ms);
      rig.offer(0, frame);
    };
    send(3, (slot < range.from + 50 ? 10 : 990) + slot % 40);
    send(4, 1500);
    send(5, 3000 - 8 * (slot - range.from));
  }
  ASSERT_TRUE(rig.wait_all_saved());
  std::map<std::string, int> marked, late;
  for (const auto& row : split(run(archive::export_readings, {range, {3, 4, 5}, {"V1"}}))) {
    if (row[5] == "stamp far from now") ++marked[row[1]];
    if (row[5] == "steadily late") ++late[row[1]];
  }
  EXPECT_EQ(marked, (std::map<std::string, int>{{"3", 150}}));
  EXPECT_EQ(late, (std::map<std::string, int>{{"4", 200}}));
}

TEST_F(Queries, AClockThatIsWholeSecondsBehindIsMarkedOnBothSidesOfAWindowsEdge) {
  const Slot edge = archive::first_slot_of(archive::window_of(first) - 1);
  const archive::SlotRange range{edge - 100, edge + 100};
  for (Slot slot = range.from; slot < range.until; ++slot) {
    const auto send = [&](StationId id, Slot from, Slot until, Slot delay_ms) {
      SampleFrame frame = rig.station(id).frame(slot);
      frame.delay_ms = static_cast<std::uint16_t>(slot >= edge + from && slot < edge + until ? delay_ms : 10);
      rig.offer(0, frame);
    };
    send(3, -80, 10, 2010);
    send(4, -10, 80, 2010);
    send(5, -6, 6, 1100 - 17 * (slot - edge));  // A burst.
  }
  ASSERT_TRUE(rig.wait_all_saved());
  std::map<std::string, int> remarked;
  for (const auto& row : split(run(archive::export_readings, {range, {3, 4, 5}, {"V1"}}))) {
    if (row[5] == "stamp far from now" || row[5] == "steadily late") ++remarked[row[1] + " " + row[5]];
  }
  EXPECT_EQ(remarked,
            (std::map<std::string, int>{{"3 stamp far from now", 90}, {"4 stamp far from now", 90}}));
}

TEST_F(Queries, ABacklogThatDrainsOverAWindowsEdgeIsToldFromAWrongClockOnAnUnevenLink) {
  const Slot edge = archive::first_slot_of(archive::window_of(first) - 1);
  const archive::SlotRange range{edge - 100, edge + 100};
  for (Slot slot = range.from; slot < range.until; ++slot) {
    const auto send = [&](StationId id, Slot delay_ms) {
      SampleFrame frame = rig.station(id).frame(slot);
      frame.delay_ms = static_cast<std::uint16_t>(delay_ms);
      rig.offer(0, frame);
    };
    send(3, 1100 - 6 * (slot - edge));
    send(4, slot < edge + 20 ? 2060 - 20 * ((slot - range.from) % 3) : 10);
  }
  ASSERT_TRUE(rig.wait_all_saved());
  std::map<std::string, int> remarked;
  for (const auto& row : split(run(archive::export_readings, {range, {3, 4}, {"V1"}}))) {
    if (row[5] == "stamp far from now" || row[5] == "steadily late") ++remarked[row[1] + " " + row[5]];
  }
  EXPECT_EQ(remarked, (std::map<std::string, int>{{"4 stamp far from now", 120}}));
}

TEST_F(Queries, EachFrameHasItsOwnStoredVerdictWhateverItsNeighboursAndItsWindow) {
  using enum wire::TimeQuality;
  const std::vector<std::tuple<wire::FrameTiming, std::string, std::string>> kinds{
      {{good, 10}, "", "10"},
      {{good, 1100}, "", "1100"},
      {{good, 50'000}, "", "50000"},
      {{late, 2010}, "late", "2010"},
      {{late, 8000}, "late", "8000"},
      {{unconfirmed}, "time unconfirmed", "65532"},
      {{wrong}, "stamp far from now", "65534"}};
  const Slot edge = archive::first_slot_of(archive::window_of(first) - 1);
  // Each kind alone on both sides of the edge, and then for over a second.
  std::vector<std::size_t> order{0, 1, 2, 4, 5, 6, 3, 1, 3, 0, 2, 4, 5, 6};
  for (std::size_t kind = 0; kind < kinds.size(); ++kind) order.insert(order.end(), 65, kind);
  const archive::SlotRange range{edge - 8, edge - 8 + std::ssize(order)};
  for (Slot slot = range.from; slot < range.until; ++slot) {
    SampleFrame frame = rig.station(3).frame(slot);
    frame.delay_ms = wire::code_of(std::get<0>(kinds[order[slot - range.from]]), true);
    rig.offer(0, frame);
  }
  ASSERT_TRUE(rig.wait_all_saved());
  const Rows rows = split(run(archive::export_frame_list, {range, {3}}));
  for (std::size_t index = 0; index < order.size(); ++index) {
    const auto& [timing, remark, delay] = kinds[order[index]];
    ASSERT_EQ(std::tie(rows.at(index + 1)[3], rows[index + 1][5]), std::tie(remark, delay)) << index;
  }
  const archive::TrendPoint point = archive::read_trend(reader, {{range, {3}}}, 1).series.at(0).points[0];
  EXPECT_EQ(std::tuple(point.count, point.late, point.left_out), std::tuple(5 * 67, 2 * 67, 2 * 67));
}

TEST(StoredTiming, BeforeTheUpgradeDelaysAreOnlyDelaysAndNoWaitIsStoredToLookLikeAClock) {
  site::Site site = sample_site(3);
  site.release = site::Release::v0_3;
  const auto remark_on_a_run_of = [&](std::uint16_t code) {
    archive::Block block({0, 3});
    for (Slot slot = 0; slot < 100; ++slot) block.insert({.slot = slot, .delay_ms = code});
    return archive::StoredTiming(site).of(block, 50).text();
  };
  EXPECT_EQ(remark_on_a_run_of(1500), "steadily late");
  EXPECT_EQ(remark_on_a_run_of(60'010), "stamp far from now");
  EXPECT_EQ(remark_on_a_run_of(60'500), "");
  EXPECT_EQ(remark_on_a_run_of(wire::delay_of_unconfirmed_time), "");
  for (std::uint16_t delay_ms = 0; delay_ms < 65'000; delay_ms += 100)
    ASSERT_EQ(remark_on_a_run_of(wire::code_of({wire::TimeQuality::good, delay_ms}, false)), "");
  EXPECT_EQ(remark_on_a_run_of(wire::code_of({wire::TimeQuality::late, 500}, false)), "steadily late");
  EXPECT_EQ(remark_on_a_run_of(wire::code_of({wire::TimeQuality::unconfirmed}, false)), "stamp far from now");
}

TEST_F(Queries, ALateStationIsRemarkedOnFromItsBlocksFirstFrame) {
  const Slot start = archive::first_slot_of(archive::window_of(first) - 1);
  for (Slot slot = start; slot < start + 5; ++slot) {
    SampleFrame frame = rig.station(4).frame(slot);
    frame.delay_ms = 1004;
    rig.offer(0, frame);
  }
  ASSERT_TRUE(rig.wait_all_saved());
  const Rows rows = split(run(archive::export_readings, {{start, start + 5}, {4}, {"V1"}}));
  EXPECT_EQ(std::ranges::count(rows, "steadily late", [](const auto& row) { return row[5]; }), 5);
}

TEST_F(Queries, OriginalFramesInConflictFollowAHeaderFrameThatSaysSo) {
  std::vector<std::string> seen;
  c37118::Splitter().feed(as_bytes(run(archive::export_c37118, {{first + 2, first + 5}, {3}})),
                          [&](const c37118::Header& header, ByteView frame) {
                            if (header.type == c37118::FrameType::data) seen.emplace_back("data");
                            if (header.type == c37118::FrameType::header)
                              seen.emplace_back(as_text(c37118::body_of(frame)));
                          });
  EXPECT_EQ(seen,
            (std::vector<std::string>{"data", "conflict 1 of 2", "data", "conflict 2 of 2", "data", "data"}));
}

TEST_F(Queries, AGuessIsMarkedUnlessAnotherReaderKnewAndARetractionAlways) {
  using enum frames::Doubt;
  const std::vector<std::vector<frames::Doubt>> cases{
      {guess}, {guess, none}, {none, guess}, {none, retraction}};
  for (std::size_t index = 0; index < cases.size(); ++index) {
    for (const frames::Doubt doubt : cases[index]) {
      SampleFrame frame = rig.station(4).frame(first + static_cast<Slot>(index));
      if (doubt != none) {
        const auto marked = frames::with_doubt(*frames::parse_configuration(4, *frame.configuration), doubt);
        frame.tag = marked->tag;
        frame.configuration = SharedBytes(marked, &marked->frame);
      }
      rig.offer(0, frame);
    }
  }
  ASSERT_TRUE(rig.wait_all_saved());
  const auto rows = split(run(archive::export_readings, {{first, first + 4}, {4}, {"V1"}}));
  ASSERT_EQ(rows.size(), 5U);
  for (std::size_t index = 0; index < cases.size(); ++index)
    EXPECT_EQ(rows[index + 1].back() == "unknown configuration", index == 0 || index == 3) << index;
}

TEST_F(Queries, OnlyAStationsOwnSightingsJudgeItsFrames) {
  const frames::Prover prover(site::station_secret(*rig.site, signed_station));
  c37118::Configuration stream =
      c37118::decode_configuration(*rig.station(signed_station).frame(first).configuration);
  const auto offer = [&](Slot slot, std::optional<std::uint16_t> sighted_count, bool is_forged = false) {
    const auto configuration = frames::parse_configuration(
        signed_station, encode_configuration(stream, frames::stamp_for_sighted_stream(60)));
    const Bytes frame =
        sighted_count
            ? frames::encode_sighting(*configuration, {rig.site->settings.rate.time_of(slot), *sighted_count})
            : rig.station(signed_station).frame(slot).frame;
    rig.offer(0, {signed_station, slot, configuration->tag, SharedBytes(configuration, &configuration->frame),
                  frame, is_forged ? Bytes{} : prover.prove(*configuration, frame)});
  };
  // Each sighting is several windows from the frames.
  const auto at = [&](int step) { return first + (step - 8) * 1200; };
  for (const int step : {1, 3, 5}) offer(at(step), {});
  offer(at(0) - 600, {});
  offer(at(0), 0);
  offer(at(2), 0);
  offer(at(3) + 1, 0, true);
  offer(at(4), 2);
  stream.pmus[0].phasors[1].name = "OTHER";
  offer(at(1) + 1, 0, true);
  offer(at(6), 3);
  ASSERT_TRUE(rig.wait_all_saved());
  for (const auto& [step, remark] :
       {std::pair(1, ""), {3, "configuration unconfirmed"}, {5, "unknown configuration"}}) {
    const Rows rows = split(run(archive::export_readings, {{at(step), at(step) + 5}, {}, {"V1"}}));
    ASSERT_EQ(rows.size(), 2U);
    EXPECT_EQ(rows[1].back(), remark);
    EXPECT_EQ(result.tally.undecodable + result.tally.bad_signatures, 0U);
  }

  // Trends use a frame that merely lacks a sighting, but not one between two counted changes.
  archive::ArchiveReader reader = rig.reader();
  for (const auto& [slot, used] : {std::pair(at(0) - 600, 1U), {at(1), 1U}, {at(3), 0U}}) {
    const archive::Trend trend = archive::read_trend(reader, {{{slot, slot + 5}, {}, {"V1"}}}, 1);
    EXPECT_EQ(trend.series[0].points[0].count, used);
    EXPECT_EQ(trend.series[0].points[0].left_out, 1 - used);
  }
}

TEST_F(Queries, EverySignalOfAFrameCanBeExported) {
  c37118::Configuration stream = sample_stream(4, {.polar = true});
  stream.pmus[0].digitals[0].valid_bits = 0b11;
  const frames::ConfigurationPtr configuration = frames::parse_configuration(4, encode_configuration(stream));
  rig.offer(0, {4, first, configuration->tag, std::make_shared<const Bytes>(configuration->frame),
                sample_frame(stream, rig.site->settings.rate.time_of(first), sample_data(0x0800))});
  ASSERT_TRUE(rig.wait_all_saved());
  std::string text;
  for (const auto& row : split(run(archive::export_signals, {all, {4}})))
    text += fmt::format("{} {} {} {:.6}{}; ", row[2], row[3], row[4], row[5], row[6]);
  EXPECT_EQ(
      text,
      "signal kind value angleunit; STAT status 2048 ; V phasor 132000 28.647V; I phasor 800 -114.5A; "
      "FREQ frequency 59.98 Hz; DFREQ rocof -0.25 Hz/s; MW analog 123 ; B0 digital 1 ; B1 digital 0 ; ");
  EXPECT_EQ(split(run(archive::export_signals, {all, {4}, {"mw"}})).size(), 2U);
  EXPECT_THROW(run(archive::export_signals, {all, {4}, {"Mvar"}}), Error);
}

TEST_F(Queries, ChannelsComeInVoltsIfAsked) {
  const Rows rows = split(run(archive::export_readings,
                              {all, {3}, {"V1"}, archive::Proofs::all, frames::Units::volts_and_amperes}));
  EXPECT_EQ(rows[0][3] + rows[0][6] + rows[1][6], "rmsunitV");
  EXPECT_NEAR(std::stod(rows[1][3]), std::abs(SampleStation::value_pu(first, 0)) * 345e3 / std::sqrt(3),
              0.05);
}

}  // namespace
}  // namespace meridian::testing
