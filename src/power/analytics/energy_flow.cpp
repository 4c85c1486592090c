#include "analytics/energy_flow.hpp"

#include <Eigen/Cholesky>

#include "analytics/places.hpp"

namespace meridian::analytics {
namespace {

constexpr std::size_t sources_max = 5, shape_buses_max = 300;

struct Tone {
  std::complex<float> phasor{NAN, NAN};
  float error = NAN;  // From the noise between ticks.
};

// Fits a level, a slope and a sinusoid to a signal with gaps, by least squares under a Hann window.
class ToneFit {
 public:
  ToneFit(Ticks ticks, double hz) : ticks_(ticks), waves_(4, ticks.size()), weighted_(4, ticks.size()) {
    const double span_s = to_seconds(ticks.back().middle - ticks.front().middle);
    for (Eigen::Index at = 0; at < waves_.cols(); ++at) {
      const double time_s = to_seconds(ticks[at].middle - ticks.front().middle),
                   angle = 2 * std::numbers::pi * hz * time_s;
      waves_.col(at) =
          Eigen::Vector4d(std::cos(angle), -std::sin(angle), 1, time_s / span_s - 0.5).cast<float>();
      weighted_.col(at) = waves_.col(at) * std::pow(std::sin(std::numbers::pi * time_s / span_s), 2);
      normal_ += weighted_.col(at) * waves_.col(at).transpose();
    }
  }

  [[nodiscard]] std::vector<Tone> of(Column Tick::* column) const {
    struct Sums {
      Eigen::Vector4f right = Eigen::Vector4f::Zero();
      float last = NAN, last_step = 0, level = 0, bends = 0;
    };
    const std::size_t rows = (ticks_.front().*column).size();
    std::vector<Sums> sums(rows);
    std::vector<Eigen::Matrix4f> normals(rows, normal_);
    const bool is_angle = column == &Tick::angle_rad;
    for (Eigen::Index at = 0; at < waves_.cols(); ++at) {
      const Column& values = ticks_[at].*column;
      const Eigen::Vector4f weighted = weighted_.col(at);
      const Eigen::Matrix4f share = weighted * waves_.col(at).transpose();
      for (std::size_t row = 0; row < rows; ++row) {
        if (std::isnan(values[row])) {
          normals[row] -= share;
          continue;
        }
        Sums& one = sums[row];
        const float change = std::isnan(one.last) ? 0 : values[row] - one.last;
        const float step = is_angle ? wrapped(change) : change,
                    bend = step - std::exchange(one.last_step, step);
        one.last = values[row];
        one.level += step;
        one.bends += bend * bend;
        one.right += one.level * weighted;
      }
    }
    std::vector<Tone> tones(rows);
    for (std::size_t row = 0; row < rows; ++row) {
      if (normals[row](2, 2) < 0.6F * normal_(2, 2)) continue;
      const Eigen::Vector4f fit = normals[row].llt().solve(sums[row].right);
      // A bend has six times a tick's variance, and the phasor 6 / n times.
      tones[row] = {{fit[0], fit[1]}, std::sqrt(sums[row].bends) / static_cast<float>(ticks_.size())};
    }
    return tones;
  }

 private:
  Ticks ticks_;
  Eigen::Matrix4Xf waves_, weighted_;
  Eigen::Matrix4f normal_ = Eigen::Matrix4f::Zero();
};

std::vector<Swing> shape_of(const Equipment& equipment, const std::vector<Tone>& angles) {
  std::vector<BusIndex> seen;
  for (BusIndex bus = 0; bus < equipment.bus_count(); ++bus) {
    if (!std::isnan(angles[bus].error)) seen.push_back(bus);
  }
  std::ranges::stable_sort(seen, std::greater(), [&](BusIndex bus) { return std::norm(angles[bus].phasor); });
  std::vector<Swing> shape;
  for (std::size_t at = 0; at < seen.size(); at += 1 + seen.size() / shape_buses_max) {
    const std::complex<float> phasor = angles[seen[at]].phasor;
    shape.push_back({equipment.number_of(seen[at]), static_cast<float>(to_degrees(std::abs(phasor))),
                     static_cast<float>(to_degrees(std::arg(phasor * std::conj(angles[seen[0]].phasor))))});
  }
  return shape;
}

bool is_signed_swing(Ticks ticks, Column Tick::* column, BranchIndex branch, const Tone& tone) {
  if (!(std::abs(tone.phasor) > ticks.back().forgeable_pu(branch))) return false;
  Series flows = series_of(ticks, [&](const Tick& tick) {
    return tick.has(branch, branch_flag::not_signed) ? NAN : (tick.*column)[branch];
  });
  std::erase_if(flows, [](float flow) { return std::isnan(flow); });
  const auto [least, most] = std::ranges::minmax(flows);
  return most - least > 2 * most_forgeable_pu(ticks, branch);
}

// In a place of several buses: the generator nearest to where most of the energy comes out.
BusIndex likeliest_bus(const Equipment& equipment, const Places& places, BusIndex place,
                       const auto& energy_into) {
  std::vector<BusIndex> reached{std::ranges::max(places.buses_of(place), {}, [&](BusIndex bus) {
    float sum = 0;
    for (const grid::BranchEnd& end : places.ends_leaving(std::span(&bus, 1))) sum += energy_into(end);
    return sum;
  })};
  for (std::size_t next = 0; next < reached.size(); ++next) {
    if (equipment.has_generator[reached[next]]) return reached[next];
    for (const grid::BranchEnd& end : equipment.topology.ends_at(reached[next])) {
      if (places.of(end.far_bus) == place && std::ranges::count(reached, end.far_bus) == 0)
        reached.push_back(end.far_bus);
    }
  }
  return reached.front();
}

// `amount_into(end)` is summed for each place. A place with loads and no generator counts `load_weight`
// times.
std::vector<Source> rank_sources(const Equipment& equipment, const Places& places, const auto& amount_into,
                                 const Column& variances, float load_weight) {
  const Column made = places.net(amount_into);
  const Column doubt = places.net([&](const grid::BranchEnd& end) { return variances[end.branch]; });
  Column weights(made.size());
  for (BusIndex bus = 0; bus < equipment.bus_count(); ++bus) {
    const float weight = equipment.has_generator[bus]                  ? 1
                         : equipment.network.buses[bus].zero_injection ? 0
                                                                       : load_weight;
    weights[places.of(bus)] = std::max(weights[places.of(bus)], weight);
  }
  float taken_most = 0, total = 0;
  for (BusIndex place = 0; place < equipment.bus_count(); ++place)
    taken_most = std::max(taken_most, -weights[place] * made[place]);
  std::vector<std::pair<float, BusIndex>> ranked;
  for (BusIndex place = 0; place < equipment.bus_count(); ++place) {
    const float surely = weights[place] * (made[place] - 3 * std::sqrt(doubt[place]));
    if (!(surely > 0.05F * taken_most)) continue;
    ranked.emplace_back(surely, place);
    total += surely;
  }
  std::ranges::sort(ranked, std::greater());
  ranked.resize(std::min(ranked.size(), sources_max));
  std::vector<Source> sources;
  sources.reserve(ranked.size());
  for (const auto& [amount, place] : ranked)
    sources.push_back(
        {equipment.number_of(equipment.host_of(likeliest_bus(equipment, places, place, amount_into))),
         amount / total});
  return sources;
}

}  // namespace

// The energy that enters a branch is the integral of dP·dθ + dQ·d(ln V), over the oscillating parts. Lines
// and machines only store or dissipate it, so it flows outward from whatever drives the oscillation.
Motion trace_motion(const Equipment& equipment, Ticks ticks, double hz, bool is_reactive) {
  const ToneFit fit(ticks, hz);
  const std::vector<Tone> angles = fit.of(&Tick::angle_rad), magnitudes = fit.of(&Tick::vm_pu);
  const std::vector<Tone> active = fit.of(&Tick::p_from_pu), reactive = fit.of(&Tick::q_from_pu);
  const Column usual_vm = mean_of(ticks.last(std::min<std::size_t>(ticks.size(), 30)), &Tick::vm_pu);
  Motion motion{.shape = shape_of(equipment, angles)};

  Column energies(active.size()), variances(active.size());
  for (BranchIndex branch = 0; branch < equipment.branch_count(); ++branch) {
    if (ticks.back().state_of(branch) == branch_flag::open) continue;
    const BusIndex bus = equipment.network.branches[branch].from;
    const std::complex<float> angle = angles[bus].phasor, log_vm = magnitudes[bus].phasor / usual_vm[bus];
    energies[branch] =
        (active[branch].phasor * std::conj(angle) + reactive[branch].phasor * std::conj(log_vm)).imag();
    variances[branch] = std::norm(active[branch].error * angle) + std::norm(reactive[branch].error * log_vm);
    motion.is_confirmed = motion.is_confirmed ||
                          is_signed_swing(ticks, &Tick::p_from_pu, branch, active[branch]) ||
                          is_signed_swing(ticks, &Tick::q_from_pu, branch, reactive[branch]);
  }
  const Places places(equipment, [&](BranchIndex branch) { return !std::isnan(energies[branch]); });
  const auto into = [](const grid::BranchEnd& end, float at_from) {
    return end.end == grid::End::from ? at_from : -at_from;
  };

  // An exciter that swings mostly Mvar may make no such energy. But its machine's Mvar rise with its voltage,
  // where every other's fall.
  if (is_reactive) {
    const auto drive_into = [&](const grid::BranchEnd& end) {
      const BusIndex bus = grid::bus_at(equipment.network.branches[end.branch], end.end);
      const float drive = (reactive[end.branch].phasor * std::conj(magnitudes[bus].phasor)).real();
      return std::isnan(drive) ? 0 : into(end, drive);
    };
    motion.sources = rank_sources(equipment, places, drive_into, variances, 0);
  }
  // A load that follows its voltage seems to make some energy too.
  if (motion.sources.empty()) {
    const auto energy_into = [&](const grid::BranchEnd& end) { return into(end, energies[end.branch]); };
    motion.sources = rank_sources(equipment, places, energy_into, variances, 0.25F);
  }
  return motion;
}

}  // namespace meridian::analytics
