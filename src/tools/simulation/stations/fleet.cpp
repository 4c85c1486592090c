#include "simulation/stations/fleet.hpp"

#include <sys/resource.h>

#include <numeric>

#include "base/trace.hpp"
#include "net/run_on.hpp"

namespace meridian::simulation {
namespace {

// About half a core's worth at 60 frames/s on two paths, so that a late wake-up is soon made good.
constexpr std::size_t stations_per_thread = 300;

// Every station has connections of its own.
void allow_many_files() {
  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  files.rlim_cur = files.rlim_max;
  setrlimit(RLIMIT_NOFILE, &files);
}

}  // namespace

std::vector<grid::StationIndex> stations_of_part(const grid::Model& model, int part, int parts) {
  std::vector<grid::StationIndex> all(model.stations.size());
  std::iota(all.begin(), all.end(), 0);
  // Shorter names first, so that concentrator-9 is next to concentrator-10.
  std::ranges::stable_sort(all, {}, [&](grid::StationIndex index) {
    const std::vector<std::string>& names = model.stations[index].concentrators;
    const std::string_view first = names.empty() ? std::string_view() : names.front();
    return std::pair{first.size(), first};
  });
  return {all.begin() + std::ssize(all) * (part - 1) / parts, all.begin() + std::ssize(all) * part / parts};
}

struct Fleet::Thread {
  net::LoopThread thread{"stations", Precedence::simulating};
  std::vector<grid::StationIndex> stations;
  std::unique_ptr<Witness> witness;
  std::optional<Crew> crew;

  ~Thread() { thread.join(); }
};

Fleet::Fleet(const site::SitePtr& site, const WorldPtr& world, const FleetOptions& options) {
  allow_many_files();
  if (site->trial) share_machine_with_site();
  trace::join_as(0);
  auto stations = stations_of_part(world->model(), options.part, options.parts);
  std::erase_if(stations, [&](grid::StationIndex station) {
    const std::vector<CellId>& cells = world->model().stations[station].cells;
    return !options.cells.empty() && !cells.empty() &&
           std::ranges::find_first_of(cells, options.cells) == cells.end();
  });
  const std::size_t fitting =
      std::min<std::size_t>(stations.size() / stations_per_thread + 1, std::thread::hardware_concurrency());
  threads_.resize(options.threads > 0 ? options.threads : fitting);
  for (auto& thread : threads_) {
    thread = std::make_unique<Thread>();
    if (options.make_witness) thread->witness = options.make_witness();
  }
  // Only one thread's stations can share packets. Otherwise neighbours in the model share a thread, so that
  // each reads its own stretch of the world's tables.
  if (!options.share_packets) std::ranges::sort(stations);
  for (std::size_t i = 0; i < stations.size(); ++i)
    threads_[i * threads_.size() / stations.size()]->stations.push_back(stations[i]);
  on_every_thread([&](Thread& own) {
    std::ranges::sort(own.stations);
    own.crew.emplace(own.thread.loop(), site, world, own.stations, std::move(own.witness),
                     station::SenderOptions{.datagrams = options.datagrams}, options.share_packets);
  });
}

Fleet::~Fleet() = default;

void Fleet::on_every_thread(const std::function<void(Thread&)>& task) {
  std::vector<std::future<void>> results;
  results.reserve(threads_.size());
  for (const auto& thread : threads_)
    results.push_back(net::run_on(thread->thread.loop(), [&] { task(*thread); }));
  for (const std::future<void>& result : results) result.wait();
  for (std::future<void>& result : results) result.get();
}

void Fleet::set_world(const WorldPtr& world) {
  on_every_thread([&](Thread& own) { own.crew->set_world(world); });
}

void Fleet::set_site(const site::SitePtr& site) {
  on_every_thread([&](Thread& own) { own.crew->set_site(site); });
}

FleetFigures Fleet::take_figures() {
  std::mutex mutex;
  FleetFigures total;
  on_every_thread([&](Thread& own) {
    FleetFigures figures = own.crew->take_figures();
    const std::scoped_lock lock(mutex);
    figures.stations += total.stations;
    figures.stations_heard += total.stations_heard;
    figures.unsettled += total.unsettled;
    total.add(figures);
  });
  return total;
}

FleetFigures Fleet::finish(Duration patience) {
  on_every_thread([](Thread& own) { own.crew->stop_measuring(); });
  const Duration give_up = net::steady_clock() + patience;
  FleetFigures total;
  do {
    std::this_thread::sleep_for(100ms);
    total.add(take_figures());
  } while (total.unsettled > 0 && net::steady_clock() < give_up);
  return total;
}

}  // namespace meridian::simulation
