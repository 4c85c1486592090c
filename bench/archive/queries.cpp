#include <csignal>
#include <ctime>
#include <nlohmann/json.hpp>
#include <random>

#include "archive/block_codec.hpp"
#include "archive/local_site.hpp"
#include "archive/past.hpp"
#include "archive/reader/export.hpp"
#include "archive/reader/trend.hpp"
#include "estimation/state_estimator.hpp"
#include "estimation/trial.hpp"
#include "node/status_links.hpp"
#include "store/segments/segment_store.hpp"
#include "wire/estimate_record.hpp"

namespace meridian::bench {
namespace {

using archive::Window;

// A whole hour of a large site doesn't fit a small disk. So some stations get every frame, and each of the
// others a token block, which gives the segments' indexes their true size.
std::vector<store::Addition> few_full_blocks(const site::Site& site, Window window,
                                             const std::vector<StationId>& full) {
  std::vector<store::Addition> blocks;
  for (const grid::Station& station : site.models.front().model->stations) {
    blocks.push_back(
        std::ranges::count(full, station.id) > 0
            ? frames_of(site, station.id, window)
            : store::Addition{
                  station.id, nullptr, {1, 1}, archive::encode_block(archive::Block({window, station.id}))});
  }
  return blocks;
}

// Repair copies a block that a store lacks without decoding it, so random bytes of the true size will do.
std::vector<store::Addition> opaque_blocks(const grid::Model& model, Window window) {
  constexpr std::size_t stored_bytes_per_frame = 64;
  constexpr std::size_t stored_bytes_per_bus = 8;
  std::mt19937_64 random(window);
  std::vector<store::Addition> blocks;
  const auto add = [&](archive::Stream stream, std::size_t size) {
    std::vector<std::uint64_t> words(size / sizeof(std::uint64_t));
    std::ranges::generate(words, std::ref(random));
    blocks.push_back({stream, nullptr, {1, 1}, encode(words)});
  };
  for (const grid::Station& station : model.stations)
    add(station.id, archive::window_slots * stored_bytes_per_frame);
  for (Slot place = 0; place < archive::window_slots; ++place)
    add(archive::estimate_stream(place), model.network.buses.size() * stored_bytes_per_bus);
  return blocks;
}

// Of median size among the signed stations, and among the rest.
std::vector<StationId> typical_stations(const grid::Model& model) {
  std::vector<StationId> chosen;
  for (const bool is_signed : {false, true}) {
    std::vector<grid::Station> stations = model.stations;
    std::erase_if(stations, [&](const grid::Station& station) { return station.is_signed() != is_signed; });
    std::ranges::sort(stations, {}, &grid::Station::channel_count);
    chosen.push_back(stations[stations.size() / 2].id);
  }
  return chosen;
}

// The newest frames of a live span are still on their way.
void expect(const archive::QueryResult& result, std::uint64_t frames, std::uint64_t on_their_way = 0) {
  if (!result.completeness.complete()) throw Error("incomplete: {}", *result.completeness.doubts.begin());
  const archive::Tally& tally = result.tally;
  if (tally.bad_signatures + tally.undecodable + tally.conflicts + tally.unverified > 0 ||
      tally.readings > frames)
    throw Error("the answer has frames that no station sent, or unverified ones");
  if (tally.readings + on_their_way < frames)
    fmt::print("  (only {} of {} frames)\n", tally.readings, frames);
}

// Against what few_full_blocks wrote: a steady magnitude, and an angle that follows from the slot.
void expect_plot(const archive::Trend& trend) {
  for (const archive::TrendSeries& series : trend.series) {
    const archive::TrendPoint& first = series.points.front();
    const double middle =
        static_cast<double>(2 * (trend.from_slot % 100'000) + trend.slots_per_point - 1) / 2;
    const bool wraps = trend.from_slot % 100'000 + trend.slots_per_point > 100'000;
    const auto is_right = [&](const archive::TrendPoint& point) {
      return point.count > 0 && point.left_out == 0 &&
             (series.quantity != archive::Quantity::magnitude ||
              std::abs(point.mean / first.mean - 1) < 0.002);
    };
    if (!std::ranges::all_of(series.points, is_right) ||
        (series.quantity == archive::Quantity::angle && !wraps &&
         std::abs(std::remainder(first.mean - to_degrees(1e-3 * middle), 360)) > 0.1)) {
      throw Error("the plot of {} is wrong", series.channel);
    }
  }
}

void time_repeatedly(const std::string& what, const std::function<void()>& query) {
  const double first = milliseconds_of(query);
  std::array<double, 9> times{};
  const std::clock_t processor_before = std::clock();
  for (double& time : times) time = milliseconds_of(query);
  std::ranges::sort(times);
  fmt::print(
      "{}: first {:.0f} ms, then median {:.0f}, worst {:.0f}; {:.0f} ms of the reader's processor time\n",
      what, first, times[times.size() / 2], times.back(),
      static_cast<double>(std::clock() - processor_before) * 1e3 / CLOCKS_PER_SEC / times.size());
}

void time_station_queries(const LocalSite& local, StationId id, int threads, archive::SlotRange hour) {
  const SlotRate rate = local.site->settings.rate;
  const grid::ModelPtr model = local.site->model_at(0);
  const grid::Station& station = model->stations[model->find_station(id)];
  const std::string name = fmt::format("{} station of {} channels",
                                       station.is_signed() ? "signed" : "unsigned", station.channel_count);
  archive::ArchiveReader reader = local.reader(threads);
  time_repeatedly("last 10 s as CSV, " + name, [&] {
    const Slot now = rate.nearest(wall_clock());
    expect(archive::export_readings(reader, {{now - rate.slots_in(10s), now}, {id}}, [](std::string_view) {}),
           rate.slots_in(10s), rate.slots_in(200ms));
  });
  time_repeatedly("plot of an hour, " + name, [&] {
    const archive::Trend trend = archive::read_trend(reader, {{hour, {id}}}, 1000);
    expect(trend, hour.until - hour.from);
    expect_plot(trend);
  });
}

void time_bulk_export(const LocalSite& local, archive::SlotRange range, int threads) {
  const grid::ModelPtr model = local.site->model_at(0);
  const double values_per_frame =
      2 + 2 * static_cast<double>(model->channels.size()) / static_cast<double>(model->stations.size());
  for (const int count : {1, 4, threads}) {
    archive::ArchiveReader reader = local.reader(count);
    archive::QueryResult result;
    const double ms =
        milliseconds_of([&] { result = archive::export_binary(reader, {range}, [](std::string_view) {}); });
    expect(result, model->stations.size() * (range.until - range.from));
    fmt::print("binary export, {} threads: {:.1f} million values/s\n", count,
               static_cast<double>(result.tally.readings) * values_per_frame / ms / 1e3);
  }
}

std::vector<nlohmann::json> status_of(const LocalSite& local, const std::vector<site::NodeSpec>& stores) {
  return node::query_status(*local.site, stores,
                            std::make_shared<const net::Tls>(site::user_credential(*local.site)));
}

double sealed_bytes(const std::vector<nlohmann::json>& statuses) {
  double total = 0;
  for (const nlohmann::json& status : statuses) total += status.value("sealed_bytes", 0.0);
  return total;
}

void time_repair(LocalSite& local) {
  std::vector<site::NodeSpec> stores = local.stores();
  std::vector<nlohmann::json> statuses = status_of(local, stores);
  const double before = sealed_bytes(statuses);
  for (int destroyed = 0; destroyed < 2; ++destroyed) {
    kill(statuses.back()["pid"], SIGKILL);
    std::filesystem::remove_all(local.site->data_folder(stores.back()));
    statuses.pop_back();
    stores.pop_back();
  }
  const double lost = before - sealed_bytes(statuses);
  const double ms = milliseconds_of([&] {
    do {
      local.wait(1s);
      statuses = status_of(local, stores);
    } while (!std::ranges::all_of(
        statuses, [](const nlohmann::json& status) { return status.value("three_copies", false); }));
  });
  fmt::print("two stores with {:.2f} of {:.2f} GB destroyed: three copies again after {:.0f} s\n", lost / 1e9,
             before / 1e9, ms / 1e3);
}

}  // namespace

void fill_past(const site::Site& site, Duration span, const std::vector<StationId>& stations) {
  constexpr int distinct_estimates = 60;
  const grid::ModelPtr model = site.models.front().model;
  const simulation::World world(model, {}, {.seed = 1, .start = testing::trial_start});
  estimation::StateEstimator estimator(model, {.is_steady = true});
  const wire::EstimateEncoder encoder(model);
  Team alone(1);
  std::vector<Bytes> estimates;
  estimates.reserve(distinct_estimates);
  for (int index = 0; index < distinct_estimates; ++index) {
    estimates.push_back(
        encoder.encode({}, estimator.estimate(take_snapshot(world, testing::trial_start + index).readings),
                       alone, [] { return wire::Frequencies{}; }));
  }
  const Window until = archive::window_of(site.slot_at(wall_clock() - 1min));
  shelve_past(site, until, span + 10s, [&](Window window) {
    std::vector<store::Addition> blocks = few_full_blocks(site, window, stations);
    for (Slot slot = archive::first_slot_of(window); slot < archive::first_slot_of(window + 1); ++slot) {
      Bytes estimate = estimates[slot % distinct_estimates];
      std::memcpy(&estimate[1], &slot, sizeof slot);  // It follows the format.
      archive::Block block({window, archive::estimate_stream(slot)});
      block.insert({slot, 1, estimate});
      blocks.push_back({block.key().stream, nullptr, block.fingerprint(), archive::encode_block(block)});
    }
    return blocks;
  });
  fmt::print("{}\n", format_time(site.settings.rate.time_of(archive::first_slot_of(until))));
}

void measure_queries(const QueryOptions& options) {
  LocalSite local(options.init_arguments);
  const SlotRate rate = local.site->settings.rate;
  const std::vector<StationId> stations = typical_stations(*local.site->model_at(0));
  const Window seeded_until = archive::window_of(rate.nearest(wall_clock()));
  const bool repair = options.repair_minutes > 0;
  shelve_past(*local.site, seeded_until, repair ? from_seconds(60 * options.repair_minutes) : 1h,
              [&](Window window) {
                return repair ? opaque_blocks(*local.site->model_at(0), window)
                              : few_full_blocks(*local.site, window, stations);
              });
  local.start("up");
  local.wait(3s);
  local.start("simulate");
  local.wait(repair ? 8s : 33s);  // Queries need two whole windows.
  if (repair) return time_repair(local);

  const Window sealed_until = archive::window_of(rate.nearest(wall_clock() - 2s));
  const Window hour = rate.slots_in(1h) / archive::window_slots;
  for (const StationId id : stations)
    time_station_queries(local, id, options.threads,
                         {archive::first_slot_of(seeded_until - hour), archive::first_slot_of(seeded_until)});
  time_bulk_export(local, {archive::first_slot_of(sealed_until - 2), archive::first_slot_of(sealed_until)},
                   options.threads);

  const archive::SlotRange last{archive::first_slot_of(sealed_until - 1),
                                archive::first_slot_of(sealed_until)};
  archive::ArchiveReader reader = local.reader(options.threads);
  reader.read_frames(last, {}, [&](auto blocks) { measure_compression(*local.site->model_at(0), blocks); });
  reader.read_estimates({last.from, last.from + 1}, [](Slot slot, std::uint32_t version, ByteView bytes) {
    archive::Block block({archive::window_of(slot), archive::estimate_stream(slot)});
    block.insert({slot, version, bytes});
    fmt::print("an estimate: {} bytes, stored in {}\n", bytes.size(), archive::encode_block(block).size());
  });
}

}  // namespace meridian::bench
