// What one subscriber of the whole grid costs its gateway and its own thread, and the bytes between them.
// There are no sockets. Consecutive timestamps are solved beforehand, and then played back and forth.

#include <sys/resource.h>

#include "base/disk.hpp"
#include "cli/world_options.hpp"
#include "client/merger.hpp"
#include "client/piece_reader.hpp"
#include "estimation/cell_estimators.hpp"
#include "gateway/subscriber.hpp"
#include "node/links_only_host.hpp"
#include "simulation/world/snapshot.hpp"
#include "site/folder.hpp"

namespace meridian::bench {
namespace {

constexpr int settling = 4, solved = 12, played = 240;

using Records = std::vector<std::vector<Bytes>>;  // By timestamp and cell.

Records solve(const site::Site& site, simulation::WorldChoice choice) {
  const Slot first = site.slot_at(wall_clock());
  choice.start = wall_clock() - 10s;
  const simulation::WorldPtr world = choice.script_for(site, wall_clock()).world();
  const grid::ModelPtr whole = site.models.front().model;
  std::vector<estimation::Readings> readings;
  for (Slot slot = first; slot < first + settling + solved; ++slot)
    readings.push_back(take_snapshot(*world, slot).readings);
  Records records(readings.size());
  Team team(1);
  for (CellId cell = 1; cell <= whole->cells.count(); ++cell) {
    const grid::ModelPtr model = grid::make_cell_model(whole, cell);
    estimation::StateEstimator estimator(model, {});
    const wire::EstimateEncoder encoder(model);
    for (std::size_t i = 0; i < readings.size(); ++i) {
      records[i].push_back(encoder.encode({},
                                          estimator.estimate(estimation::readings_in(*model, readings[i])),
                                          team, [] { return wire::Frequencies{}; }));
    }
  }
  records.erase(records.begin(), records.begin() + settling);
  return records;
}

class Meter {
 public:
  void measure(const auto& work) {
    const long faults = page_faults();
    const auto before = std::chrono::steady_clock::now();
    work();
    times_us_.push_back(
        std::chrono::duration<double, std::micro>(std::chrono::steady_clock::now() - before).count());
    faults_.push_back(page_faults() - faults);
  }

  void print(std::string_view name) {
    std::ranges::sort(times_us_);
    std::ranges::sort(faults_);
    fmt::print("{:12}{:8.0f} µs at the median, {:.0f} at best; {} page faults\n", name, times_us_[played / 2],
               times_us_.front(), faults_[played / 2]);
  }

 private:
  static long page_faults() {
    rusage usage{};
    getrusage(RUSAGE_SELF, &usage);
    return usage.ru_minflt;  // NOLINT(*-union-access)
  }

  std::vector<double> times_us_;
  std::vector<long> faults_;
};

// The messages of each timestamp.
Records send(const site::SitePtr& site, const Records& records, const wire::WantOnTerms& want) {
  constexpr Slot start = 6000;
  gateway::Holdings holdings{site, "gateway"};
  gateway::CataloguePtr catalogue = holdings.catalogues.of(site->models.front().model);
  for (CellId cell = 1; cell <= catalogue->model().cells.count(); ++cell)
    holdings.sequences.try_emplace(cell, site, cell, [&](const auto&) { return catalogue; }, start);
  node::LinksOnlyHost host;
  gateway::Subscriber subscriber({host, {}}, holdings);
  subscriber.on_message(encode(want));
  subscriber.on_message(encode(wire::Start{start}));
  Meter meter;
  Records sent;
  for (Slot slot = start; slot < start + played; ++slot) {
    std::vector<agreement::Decision> decisions;
    for (Bytes record : records[std::abs(slot % (2 * solved - 2) - (solved - 1))]) {
      std::memcpy(&record[1], &slot, sizeof slot);
      decisions.push_back({slot, 1, sha256(record), std::make_shared<const Bytes>(record)});
    }
    meter.measure([&, now = site->settings.rate.time_of(slot) + 30ms] {
      for (auto& [cell, sequence] : holdings.sequences) {
        sequence.add(now, decisions[cell - 1]);
        sequence.advance(now, true);
      }
      subscriber.send_first_records();
    });
    sent.push_back(std::exchange(host.sent, {}));
  }
  meter.print("gateway");
  return sent;
}

void receive(const Records& sent, bool differences) {
  std::size_t buses = 0, findings = 0, records = 0;  // NOLINT(*-isolate-declaration)
  client::PieceReader reader(true);
  if (differences) reader.keep_bases(false);
  client::Merger merger({}, 250ms, {}, {[&](const client::Estimate& estimate) {
                          buses += estimate.buses.size();
                          findings += estimate.findings.size();
                          ++records;
                        }});
  const auto take = [&](const Bytes& message) {
    switch (kind_of(message)) {
      case wire::Plan::kind: {
        const auto plan = decode<wire::Plan>(message);
        reader.add(plan);
        return merger.await_cells(plan.model, reader.cells_under(plan.model));
      }
      case wire::TapPlan::kind:
        return reader.add(decode<wire::TapPlan>(message));
      case wire::Names::kind:
        return reader.add(decode<wire::Names>(message));
      case wire::Piece::kind:
        return merger.add(reader.read(decode<wire::Piece>(message)));
      case wire::PieceAgainst::kind:
        return merger.add(reader.read(decode<wire::PieceAgainst>(message)));
      default:
        return;
    }
  };
  Meter meter;
  std::size_t bytes = 0;
  for (const std::vector<Bytes>& messages : sent) {
    meter.measure([&] {
      std::ranges::for_each(messages, take);
      merger.release({}, false);
    });
    if (records <= played / 2) continue;  // Plans and names have come by then.
    for (const Bytes& message : messages) bytes += message.size();
  }
  MERIDIAN_CHECK(records == played);
  meter.print("subscriber");
  fmt::print("{} buses and {} findings in a record, at {:.2f} bytes a bus\n", buses / played,
             findings / played, 2.0 * bytes / buses);
}

// So that each step can run in a fresh process, as it would.
Records kept_in(const std::filesystem::path& file, const auto& make) {
  if (std::filesystem::exists(file)) return decode<Records>(as_bytes(read_file(file)));
  Records records = make();
  if (!file.empty()) write_file(file, as_text(encode(records)));
  return records;
}

}  // namespace
}  // namespace meridian::bench

int main(int argc, char** argv) try {
  using namespace meridian;
  CLI::App app("Measures a feed of the whole grid, without a cluster.");
  std::string folder, records_file, messages_file;  // NOLINT(*-isolate-declaration)
  simulation::WorldChoice world;
  wire::WantOnTerms want;
  app.add_option("SITE", folder, "A trial site")->required();
  app.add_option("--records", records_file, "Keeps the solved estimates in this file, or takes them from it");
  app.add_option("--messages", messages_file, "The same for what the gateway sends");
  app.add_flag("--differences", want.terms.differences, "Code each estimate against the one before");
  cli::add_world_options(app, world);
  CLI11_PARSE(app, argc, argv);
  const auto send = [&] {
    const site::SitePtr site = site::load_site(folder);
    return bench::send(site, bench::kept_in(records_file, [&] { return bench::solve(*site, world); }), want);
  };
  bench::receive(bench::kept_in(messages_file, send), want.terms.differences);
} catch (const meridian::Error& error) {
  fmt::print(stderr, "{}: {}\n", argv[0], error.what());
  return 2;
}
