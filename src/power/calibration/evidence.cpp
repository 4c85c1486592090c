#include "calibration/evidence.hpp"

#include <numeric>

#include "estimation/limits.hpp"

namespace meridian::calibration {
namespace {

using estimation::square;
using Phasors = std::vector<Complex>;
using Rows = std::vector<std::span<const Complex>>;

constexpr std::size_t means_max = 192;
constexpr double size_min_pu = 0.1;      // A smaller reading is taken to have the noise of this one.
constexpr double noise_min = 1e-5;       // As a share. It keeps exact readings from giving a singular matrix.
constexpr double power_over_noise = 16;  // Of a component that counts.
constexpr double variety_min = 3e-3;     // As a share. Less may be the noise of the noisier channels.
constexpr double normal_share_min = 0.97;  // The cosine between the relations of the rows and of the model.
constexpr double stray_over_median = 12;   // Of a squared residual. Noise passes it once in 4,000 readings.
constexpr double median_over_mean = 0.05;  // Of a component's power. With less, a few readings make it up.
// Errors that change with the load or the weather, and so don't average out. As shares.
constexpr double current_wander = 1e-3;
constexpr double voltage_wander = 1e-4;
constexpr double resistance_wander = 0.03;  // About 8 °C of the conductor's temperature.

Complex inner(std::span<const Complex> one, std::span<const Complex> other) {
  Complex sum;
  for (std::size_t at = 0; at < one.size(); ++at) sum += std::conj(one[at]) * other[at];
  return sum;
}

double length_of(const Phasors& vector) { return std::sqrt(inner(vector, vector).real()); }

struct Component {
  Phasors direction;  // Of length 1.
  double power = 0;
};

// The eigenvectors of a positive definite matrix, the strongest first. Jacobi's rotations make its columns
// orthogonal, and each is then an eigenvector times its eigenvalue.
std::vector<Component> components_of(std::vector<Phasors> columns) {
  bool has_turned = true;
  for (int sweep = 0; has_turned && sweep < 30; ++sweep) {
    has_turned = false;
    for (std::size_t first = 0; first < columns.size(); ++first) {
      for (std::size_t second = first + 1; second < columns.size(); ++second) {
        Phasors& one = columns[first];
        Phasors& other = columns[second];
        const Complex overlap = inner(one, other);
        const double own = inner(one, one).real();
        const double others = inner(other, other).real();
        if (std::norm(overlap) <= 1e-26 * own * others) continue;
        has_turned = true;
        const double size = std::abs(overlap);
        const double angle = std::atan(2 * size / (own - others)) / 2;
        const double cosine = std::cos(angle);
        const Complex sine = std::sin(angle) * overlap / size;
        for (std::size_t at = 0; at < one.size(); ++at) {
          const Complex before = one[at];
          one[at] = cosine * before + std::conj(sine) * other[at];
          other[at] = cosine * other[at] - sine * before;
        }
      }
    }
  }
  std::vector<Component> components;
  for (Phasors& column : columns) {
    const double power = length_of(column);
    for (Complex& value : column) value /= power;
    components.push_back({std::move(column), power});
  }
  std::ranges::sort(components, std::greater(), &Component::power);
  return components;
}

// Some rows, split into signal and noise. All is in units of each channel's usual size.
struct Spectrum {
  std::vector<Component> signal;
  Phasors normal;    // The relation as these rows have it: the model's, less its part along the signal.
  double noise = 0;  // The mean square of the model's relation over the other components.

  Spectrum(const Rows& rows, const Phasors& models_normal) : normal(models_normal.size()) {
    const std::size_t size = normal.size();
    std::vector<Phasors> scatter(size, Phasors(size));
    for (std::size_t column = 0; column < size; ++column) {
      scatter[column][column] = square(noise_min);
      for (const auto& row : rows) {
        const Complex factor = std::conj(row[column]) / static_cast<double>(rows.size());
        for (std::size_t at = 0; at < size; ++at) scatter[column][at] += row[at] * factor;
      }
    }
    signal = components_of(std::move(scatter));
    const auto take_as_noise = [&](std::size_t index) {
      const auto& [direction, power] = signal[index];
      const Complex share = inner(direction, models_normal);
      for (std::size_t at = 0; at < size; ++at) normal[at] += share * direction[at];
      noise += std::norm(share) * power;
      signal.erase(signal.begin() + index);
    };
    do {
      take_as_noise(signal.size() - 1);
    } while (signal.size() > 1 &&
             signal.back().power < std::max(power_over_noise * noise_per_channel(), square(variety_min)));
    for (std::size_t index = signal.size() - 1; index > 0; --index) {
      const auto shows = [&](const auto& row) {
        return std::norm(inner(signal[index].direction, row)) > median_over_mean * signal[index].power;
      };
      if (2 * std::ranges::count_if(rows, shows) < std::ssize(rows)) take_as_noise(index);
    }
    // Parallel branches give further directions without signal, and those must not stand in for the
    // relation's.
    const auto share_of = [&](const Component& one) {
      return std::norm(inner(one.direction, models_normal));
    };
    while (signal.size() > 1 && length_of(normal) < normal_share_min * length_of(models_normal))
      take_as_noise(std::ranges::max_element(signal.begin() + 1, signal.end(), {}, share_of) -
                    signal.begin());
  }

  [[nodiscard]] double noise_per_channel() const { return noise / inner(normal, normal).real(); }
  [[nodiscard]] double misfit_of(std::span<const Complex> row) const {
    return std::norm(inner(normal, row)) / inner(normal, normal).real();
  }
};

// Keeps that many rows, whose misfits are the least, and returns the largest of those.
double keep_fittest(Rows& rows, std::size_t count, const Spectrum& spectrum) {
  std::vector<std::pair<double, std::size_t>> misfits(rows.size());
  for (std::size_t at = 0; at < rows.size(); ++at) misfits[at] = {spectrum.misfit_of(rows[at]), at};
  std::ranges::sort(misfits);
  Rows kept(count);
  for (std::size_t at = 0; at < count; ++at) kept[at] = rows[misfits[at].second];
  rows = std::move(kept);
  return misfits[count - 1].first;
}

// The rows that agree with most others. A split bus or a forgery lasts for a while, so the search for the
// half that fits best starts from each quarter of the span, and from the whole.
Rows without_strays(const Rows& all, const Phasors& normal) {
  const std::size_t half = (all.size() + normal.size() + 1) / 2;
  const std::size_t quarter = std::max(all.size() / 4, normal.size() + 2);
  Rows best = all;
  double least = INFINITY;
  for (std::size_t start = 0; start <= 4; ++start) {
    Rows rows = all;
    if (start < 4) {
      const auto first = all.begin() + start * (all.size() - quarter) / 3;
      rows.assign(first, first + quarter);
    }
    double misfit = 0;
    for (int step = 0; step < 2; ++step) {
      const Spectrum spectrum(rows, normal);
      rows = all;
      misfit = keep_fittest(rows, half, spectrum);
    }
    if (misfit < least) std::tie(best, least) = std::pair(rows, misfit);
  }
  for (int step = 0; step < 3; ++step) {
    const Spectrum spectrum(best, normal);
    Rows rows = all;
    const double limit = stray_over_median * keep_fittest(rows, half, spectrum) + square(noise_min);
    rows = all;
    std::erase_if(rows, [&](const auto& row) { return spectrum.misfit_of(row) > limit; });
    if (rows.size() >= half) best = std::move(rows);
  }
  return best;
}

std::vector<Pattern> find_patterns(const Relation& relation, const grid::Model& model, Phasors means) {
  const std::size_t size = relation.channels.size();
  const std::size_t count = means.size() / size;
  if (count < 2 * size + 4) return {};
  const Phasors coefficients = coefficients_of(relation, model, lines_of(relation, model));
  std::vector<double> usual_pu(size);
  Phasors normal(size);
  for (std::size_t at = 0; at < size; ++at) {
    std::vector<double> squares(count);
    for (std::size_t row = 0; row < count; ++row) squares[row] = std::norm(means[row * size + at]);
    std::ranges::nth_element(squares, squares.begin() + count / 2);
    usual_pu[at] = std::sqrt(squares[count / 2] + square(size_min_pu));
    for (std::size_t row = 0; row < count; ++row) means[row * size + at] /= usual_pu[at];
    normal[at] = std::conj(coefficients[at]) * usual_pu[at];
  }
  Rows rows(count);
  for (std::size_t row = 0; row < count; ++row) rows[row] = std::span(means).subspan(row * size, size);
  rows = without_strays(rows, normal);

  const Spectrum spectrum(rows, normal);
  const auto freedom = static_cast<double>(rows.size() - spectrum.signal.size());
  // Heating changes the drop of a line's whole current, which passes for a part of the weaker patterns.
  double heating_variance = 0;
  for (std::size_t at = 0; at < size && relation.kind == Relation::Kind::same_voltage; ++at) {
    if (model.channels[relation.channels[at]].kind == grid::ChannelKind::current)
      heating_variance += square(resistance_wander * coefficients[at].real() * usual_pu[at]);
  }
  std::vector<Pattern> patterns;
  for (const auto& [direction, power] : spectrum.signal) {
    // The first share is noise, doubled as relations have channels in common. The second is the bias of a
    // weak component, if the channels' noise isn't in proportion to their sizes.
    Pattern pattern{{}, spectrum.noise * (2 / freedom + 4 * spectrum.noise_per_channel() / power)};
    if (!patterns.empty()) pattern.variance += heating_variance;
    for (std::size_t at = 0; at < size; ++at) {
      const Complex value = direction[at] * std::sqrt(power) * usual_pu[at];
      const bool is_current = model.channels[relation.channels[at]].kind == grid::ChannelKind::current;
      pattern.values_pu.push_back(value);
      pattern.variance +=
          square(is_current ? current_wander : voltage_wander) * std::norm(coefficients[at] * value);
    }
    if (!(pattern.variance > 0 && std::isfinite(pattern.variance))) return {};
    patterns.push_back(std::move(pattern));
  }
  return patterns;
}

// Phasors turn with the frequency, so the later ones are first turned back, all by one angle.
void add_in_phase(std::span<Complex> sum, std::span<const Complex> later) {
  const Complex overlap = inner(later, sum);
  const Complex turn = overlap == 0.0 ? 1 : overlap / std::sqrt(std::norm(overlap));
  for (std::size_t at = 0; at < sum.size(); ++at) sum[at] += turn * later[at];
}

}  // namespace

Gatherer::Gatherer(grid::ModelPtr model, const std::vector<bool>& usable) : model_(std::move(model)) {
  for (Relation& relation : find_relations(*model_, usable)) series_.push_back({std::move(relation)});
}

void Gatherer::add(std::span<const Complex> values_pu) {
  Phasors row;
  for (auto& [relation, means, readings_per_mean, readings_due] : series_) {
    if (!applies_to(relation, *model_, values_pu)) continue;
    const std::size_t size = relation.channels.size();
    if (readings_due == 0) {
      if (means.size() == means_max * size) {
        for (std::size_t pair = 0; pair < means_max / 2; ++pair) {
          const auto both = std::span(means).subspan(2 * pair * size, 2 * size);
          add_in_phase(both.first(size), both.last(size));
          for (std::size_t at = 0; at < size; ++at) means[pair * size + at] = both[at] / 2.0;
        }
        means.resize(means.size() / 2);
        readings_per_mean *= 2;
      }
      means.resize(means.size() + size);
      readings_due = readings_per_mean;
    }
    row.clear();
    for (const ChannelIndex channel : relation.channels)
      row.push_back(values_pu[channel] / static_cast<double>(readings_per_mean));
    add_in_phase(std::span(means).last(size), row);
    --readings_due;
  }
}

std::vector<Evidence> Gatherer::evidence() const {
  std::vector<Evidence> evidence;
  for (const Series& series : series_) {
    Phasors means = series.means_pu;
    if (series.readings_due > 0) means.resize(means.size() - series.relation.channels.size());
    std::vector<Pattern> patterns = find_patterns(series.relation, *model_, std::move(means));
    if (!patterns.empty()) evidence.push_back({series.relation, std::move(patterns)});
  }
  return evidence;
}

}  // namespace meridian::calibration
