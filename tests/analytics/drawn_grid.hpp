#pragma once

// Small meshed grids with classical machines and loads of constant admittance, and drawn meters on them.

#include <numeric>
#include <random>
#include <set>

#include "analytics/detectors.hpp"
#include "estimation/cell_estimators.hpp"

namespace meridian::analytics {

class DrawnGrid {
 public:
  static constexpr int size = 10, spur = size - 2;
  static constexpr double happens_s = 3.01, undone_s = 9.01;

  // What is in service. Buses are numbered from 1, and rows from 0.
  struct Service {
    int open_line = -1, lost_load = -1, lost_plant = -1;
  };

  // With a spur, the last bus hangs on line `spur` alone, which may have charging, and is seldom measured.
  explicit DrawnGrid(std::uint64_t seed, bool has_spur = false) : random_(seed), mishaps_(seed) {
    for (int bus = 0; bus < size; ++bus) add_line(bus, (bus + 1) % size);
    std::array chords{std::pair(0, 3), std::pair(1, 6), std::pair(2, 8), std::pair(4, 7), std::pair(5, 9)};
    if (has_spur) {
      lines.back().from = chords.back().second = spur;
      lines[spur].charging_pu = 0.06 * below(2);
      is_silent_.back() = below(4) > 0;
    }
    std::ranges::shuffle(chords, random_);
    for (const auto& [from, to] : std::span(chords).first(2)) add_line(from, to);
    for (Complex& load : loads_) load = Complex(1, -0.15) * uniform(0.5, 1.5);
    // Half the grids have plants that hold their voltage whatever happens, which is the hardest on a
    // detector.
    const bool is_stiff = below(2) == 0;
    for (const int bus : {0, 2 + below(3), 6 + below(3)})
      plants.push_back({bus, is_stiff ? 1e-5 : uniform(0.03, 0.06), is_stiff ? INFINITY : uniform(40, 90)});
    for (Plant& plant : plants) plant.inner_pu = std::polar(is_stiff ? 1.03 : 1.07, uniform(-0.02, 0.02));
    rate = std::array{10, 30, 60}.at(below(3));
    for (int count = below(3); count > 0; --count) is_silent_.at(below(size)) = true;
    seal_model();
  }

  double uniform(double least, double most) { return std::uniform_real_distribution(least, most)(random_); }
  int below(int count) { return static_cast<int>(random_() % count); }

  // Before the change, in MW.
  [[nodiscard]] double flow_mw(int line) const { return 100 * power_of(line, grid::End::from, {}).real(); }
  [[nodiscard]] double load_mw(int bus) const {
    return 100 * loads_.at(bus).real() * std::norm(solve({}).at(bus));
  }
  [[nodiscard]] double plant_mw(int plant) const {
    return 100 * output_of(plants.at(plant), solve({})).real();
  }

  // The most that a meter which is heard steps by.
  [[nodiscard]] double largest_step_mw(Service after) const {
    double most = 0;
    for (const grid::Channel& one : model->channels) {
      if (one.branch < 0 || is_silent_.at(one.bus)) continue;
      most = std::max(
          most,
          100 * std::abs((power_of(one.branch, one.end, after) - power_of(one.branch, one.end, {})).real()));
    }
    return most;
  }

  // The last version of each event. A busy site skips some estimates, makes others before every station's
  // frame has come, and corrects those later.
  std::vector<Event> play(Service changed, bool is_undone, bool is_busy = false) {
    const double length_s = (is_undone ? undone_s : happens_s) + 9;  // A loss can be held back for 7 s.
    const Voltages at_rest = solve({});
    for (Plant& plant : plants) plant.driven_pu = output_of(plant, at_rest).real();
    estimation::CellEstimators estimators(model, {});
    Detectors detectors;
    std::map<std::string, Event> told;
    const auto show = [&](const estimation::Readings& readings) {
      const estimation::State state = estimators.estimate_each(readings).at(0);
      for (const estimation::Finding& finding : state.findings) {
        if (finding.subject == estimation::Subject::branch &&
            finding.reason == estimation::Reason::branch_open)
          called_open.insert(finding.index);
      }
      for (const Event& event : detectors.add(model, readings.time, 1, state)) told[event.id] = event;
    };
    std::optional<estimation::Readings> late;
    constexpr int steps_per_second = 120;
    for (int step = 0; step < length_s * steps_per_second; ++step) {
      const double time_s = static_cast<double>(step) / steps_per_second;
      const Service service = time_s < happens_s || (is_undone && time_s >= undone_s) ? Service{} : changed;
      const Voltages voltages = solve(service);
      for (Plant& plant : plants) {
        const double spare_pu =
            plant.driven_pu - output_of(plant, voltages).real() - 3 * plant.inertia_s * plant.slip;
        if (std::isfinite(plant.inertia_s)) plant.slip += spare_pu / plant.inertia_s / steps_per_second;
        plant.inner_pu *= std::polar(1.0, 2 * std::numbers::pi * 60 * plant.slip / steps_per_second);
      }
      if (step % (steps_per_second / rate) != 0) continue;
      const Instant time = start + from_seconds(time_s);
      const estimation::Readings readings = read(time, voltages, service);
      const int mishap = is_busy ? static_cast<int>(mishaps_() % 10) : -1;
      if (mishap == 0) continue;
      show(mishap == 1 ? thinned(readings) : readings);
      if (late) show(*std::exchange(late, std::nullopt));
      if (mishap == 1) late = readings;
    }
    std::vector<Event> events;
    events.reserve(told.size());
    for (const auto& [id, event] : told) events.push_back(event);
    return events;
  }

  struct Plant {
    int bus = 0;
    double reactance_pu = 0, inertia_s = 0;  // Twice H, on the grid's base.
    Complex inner_pu;
    double driven_pu = 0, slip = 0;
  };

  static constexpr Instant start{1'800'000'000s};
  std::vector<grid::Branch> lines;
  std::vector<Plant> plants;
  std::set<int> called_open;  // By any estimate.
  int rate = 0;
  grid::ModelPtr model;

 private:
  using Voltages = std::array<Complex, size>;

  void add_line(int from, int to) {
    lines.push_back({.from = from, .to = to, .impedance_pu = Complex(0.003, 0.03) * uniform(0.7, 1.5)});
  }

  static Complex output_of(const Plant& plant, const Voltages& voltages) {
    const Complex voltage = voltages.at(plant.bus);
    return voltage * std::conj((plant.inner_pu - voltage) / Complex(0, plant.reactance_pu));
  }

  [[nodiscard]] Complex current_of(int line, grid::End end, const Voltages& voltages, Service service) const {
    const grid::Branch& one = lines.at(line);
    const Complex sent = (voltages.at(one.from) - voltages.at(one.to)) / one.impedance_pu;
    const Complex charging = Complex(0, one.charging_pu / 2) * voltages.at(grid::bus_at(one, end));
    return line == service.open_line ? 0 : charging + (end == grid::End::from ? sent : -sent);
  }

  [[nodiscard]] Complex power_of(int line, grid::End end, Service service) const {
    const Voltages voltages = solve(service);
    return voltages.at(grid::bus_at(lines.at(line), end)) *
           std::conj(current_of(line, end, voltages, service));
  }

  // The matrix is diagonally dominant, so it needs no pivoting.
  [[nodiscard]] Voltages solve(Service service) const {
    std::array<Voltages, size> y{};
    Voltages x{};
    for (int bus = 0; bus < size; ++bus) y[bus][bus] = bus == service.lost_load ? 0 : loads_[bus];
    for (int line = 0; line < std::ssize(lines); ++line) {
      const auto from = lines[line].from, to = lines[line].to;
      const Complex admittance = line == service.open_line ? 0 : 1.0 / lines[line].impedance_pu;
      const Complex own =
          admittance + Complex(0, line == service.open_line ? 0 : lines[line].charging_pu / 2);
      y[from][from] += own, y[to][to] += own, y[from][to] -= admittance, y[to][from] -= admittance;
    }
    for (int index = 0; index < std::ssize(plants); ++index) {
      const Plant& plant = plants[index];
      const Complex admittance = index == service.lost_plant ? 0 : 1.0 / Complex(0, plant.reactance_pu);
      y[plant.bus][plant.bus] += admittance;
      x[plant.bus] += admittance * plant.inner_pu;
    }
    for (int pivot = 0; pivot < size; ++pivot) {
      for (int row = 0; row < size; ++row) {
        const Complex factor = row == pivot ? 0 : y[row][pivot] / y[pivot][pivot];
        for (int column = pivot; column < size; ++column) y[row][column] -= factor * y[pivot][column];
        x[row] -= factor * x[pivot];
      }
    }
    for (int bus = 0; bus < size; ++bus) x[bus] /= y[bus][bus];
    return x;
  }

  void seal_model() {
    grid::Model draft;
    draft.network.branches = lines;
    const Voltages voltages = solve({});
    for (int bus = 0; bus < size; ++bus) {
      draft.network.buses.push_back({.number = bus + 1,
                                     .base_kv = 230,
                                     .load_pu = std::conj(loads_[bus]) * std::norm(voltages[bus]),
                                     .voltage_pu = voltages[bus]});
      draft.stations.push_back({.id = static_cast<StationId>(bus + 1)});
      draft.channels.push_back({bus, "V", grid::ChannelKind::voltage, bus});
      for (int line = 0; line < std::ssize(lines); ++line) {
        for (const grid::End end : {grid::End::from, grid::End::to}) {
          if (grid::bus_at(lines[line], end) == bus && uniform(0, 1) < 0.7)
            draft.channels.push_back(
                {bus, fmt::format("I{}", line), grid::ChannelKind::current, bus, line, end});
        }
      }
    }
    for (const Plant& plant : plants)
      draft.network.generators.push_back(
          {plant.bus, output_of(plant, voltages), 9, std::abs(voltages.at(plant.bus))});
    model = grid::seal(std::move(draft));
  }

  estimation::Readings read(Instant time, const Voltages& voltages, Service service) {
    estimation::Readings readings(*model, time);
    std::normal_distribution noise(0.0, 3e-4);
    for (std::size_t index = 0; index < model->channels.size(); ++index) {
      const grid::Channel& one = model->channels[index];
      if (is_silent_.at(one.bus)) continue;
      readings.stations[one.station].unusable.reset();
      readings.values_pu[index] =
          one.branch < 0 ? voltages.at(one.bus) : current_of(one.branch, one.end, voltages, service);
      readings.values_pu[index] += Complex{noise(random_), noise(random_)};
    }
    return readings;
  }

  estimation::Readings thinned(estimation::Readings readings) {
    const estimation::Readings none(*model, readings.time);
    for (std::size_t station = 0; station < readings.stations.size(); ++station) {
      if (mishaps_() % 3 == 0) readings.stations[station] = none.stations[station];
    }
    return readings;
  }

  std::mt19937_64 random_, mishaps_;
  Voltages loads_{};  // Admittances.
  std::array<bool, size> is_silent_{};
};

}  // namespace meridian::analytics
