#include "simulation/stations/framer.hpp"

#include <map>
#include <ranges>

#include "frames/signal_names.hpp"
#include "grid/base_values.hpp"
#include "simulation/world/dice.hpp"

namespace meridian::simulation {
namespace {

constexpr std::size_t word_bits = 16;
constexpr std::size_t other_phasors = 5;
constexpr std::size_t cfg2_name_bytes = 16;
constexpr std::uint32_t time_base = 1'000'000;

// Of a sum, a CT that serves no other channel carries the whole current. The others follow the channels, and
// carry none.
void add_summed_phasors(std::span<const grid::Channel> channels, c37118::Pmu& pmu,
                        std::span<Complex> factors) {
  std::map<std::string, int> uses;
  for (const grid::Channel& channel : channels) {
    for (const grid::Term& term : channel.terms) ++uses[term.name];
  }
  for (std::size_t i = 0; i < channels.size(); ++i) {
    const std::vector<grid::Term>& terms = channels[i].terms;
    if (terms.empty() && !uses.contains(channels[i].name)) continue;
    const auto own = std::ranges::find(terms, 1, [&](const grid::Term& term) { return uses.at(term.name); });
    if (own == terms.end())
      throw Error("channel {} of station {} can't be simulated: other channels use each of its CTs",
                  channels[i].name, pmu.id);
    pmu.phasors[i].name = own->name;
    factors[i] *= own->subtracted ? -1 : 1;
    uses[own->name] = 0;
  }
  for (const auto& [name, count] : uses) {
    if (count > 0) pmu.phasors.push_back({name, true});
  }
}

// Phase A takes the channel's own place. Gives the channels that have phases.
std::vector<std::size_t> add_phases(std::span<const grid::Channel> channels, c37118::Pmu& pmu) {
  std::vector<std::size_t> found;
  for (std::size_t i = 0; i < channels.size(); ++i) {
    std::vector<std::string> phases;
    for (const auto part : std::views::split(channels[i].name, frames::phase_separator))
      phases.emplace_back(part.begin(), part.end());
    if (phases.size() != 3 || !channels[i].terms.empty()) continue;
    found.push_back(i);
    pmu.phasors[i].name = phases[0];
    const bool is_current = pmu.phasors[i].is_current;
    for (const std::string& name : {phases[1], phases[2], fmt::format("POS {}", i), fmt::format("NEG {}", i),
                                    fmt::format("ZERO {}", i)})
      pmu.phasors.push_back({name, is_current});
  }
  return found;
}

// Each phase has noise of its own, which leaves their positive sequence as it is.
void spread_over_phases(Complex& phase_a, std::span<Complex, other_phasors> others, Dice dice) {
  constexpr double unbalance = 0.003, noise = 0.002;
  constexpr Complex ahead(-0.5, std::numbers::sqrt3 / 2), behind(-0.5, -std::numbers::sqrt3 / 2);
  const auto share = [&](int sequence) {
    return Complex(unbalance + dice(sequence, 0).between(-noise, noise),
                   dice(sequence, 1).between(-noise, noise));
  };
  const Complex positive = phase_a, negative = positive * share(2), zero = positive * share(0);
  phase_a = positive + negative + zero;
  std::ranges::copy(std::array{positive * behind + negative * ahead + zero,
                               positive * ahead + negative * behind + zero, positive, negative, zero},
                    others.begin());
}

}  // namespace

Framer::Framer(const World& world, grid::StationIndex station) : rate_(world.rate()) {
  const grid::Model& model = world.model();
  const grid::Station& spec = model.stations[station];
  c37118::Pmu pmu{.name = spec.name.substr(0, cfg2_name_bytes),
                  .id = spec.id,
                  .nominal_hz = static_cast<int>(model.network.nominal_hz)};
  std::size_t longest_name = 0;
  for (const grid::Channel& channel :
       std::span(model.channels).subspan(spec.first_channel, spec.channel_count)) {
    pmu.phasors.push_back({channel.name, channel.kind == grid::ChannelKind::current});
    // The device has the very fault that the table corrects.
    from_per_unit_.push_back(base_value_of(model.network, channel) / channel.correction);
  }
  add_summed_phasors(std::span(model.channels).subspan(spec.first_channel, spec.channel_count), pmu,
                     from_per_unit_);
  three_phase_ = add_phases(std::span(model.channels).subspan(spec.first_channel, spec.channel_count), pmu);
  for (const auto& phasor : pmu.phasors) longest_name = std::max(longest_name, phasor.name.size());
  for (const grid::BreakerIndex index : world.breakers_of(station)) {
    const grid::Breaker& breaker = model.breakers[index];
    if (closed_when_.size() % word_bits == 0) pmu.digitals.emplace_back();
    pmu.digitals.back().names.at(closed_when_.size() % word_bits) = breaker.bit_name;
    closed_when_.push_back(breaker.closed_when);
    longest_name = std::max(longest_name, breaker.bit_name.size());
  }
  configuration_ = frames::parse_configuration(
      spec.id,
      c37118::encode_configuration(
          {.type = longest_name > cfg2_name_bytes ? c37118::FrameType::cfg3 : c37118::FrameType::cfg2,
           .stream_id = spec.id,
           .time_base = time_base,
           .pmus = {pmu},
           .data_rate = static_cast<std::int16_t>(spec.rate > 0 ? spec.rate : rate_.per_second)}));
}

ByteView Framer::frame(const Report& report) const {
  thread_local c37118::PmuData block;
  thread_local Bytes frame;
  block.phasors.resize(from_per_unit_.size());
  for (std::size_t i = 0; i < from_per_unit_.size(); ++i)
    block.phasors[i] = report.values_pu[i] * from_per_unit_[i];
  block.phasors.resize(configuration_->pmu().phasors.size());
  std::span<Complex> others = std::span(block.phasors).last(other_phasors * three_phase_.size());
  for (const std::size_t channel : three_phase_) {
    spread_over_phases(block.phasors[channel], others.first<other_phasors>(),
                       Dice(configuration_->pmu().id)(report.stamp, channel));
    others = others.subspan(other_phasors);
  }
  block.digitals.assign((closed_when_.size() + word_bits - 1) / word_bits, 0);
  for (std::size_t i = 0; i < closed_when_.size(); ++i) {
    if (report.closed[i] == closed_when_[i]) block.digitals[i / word_bits] |= 1U << i % word_bits;
  }
  block.frequency_hz = report.hz;
  block.rocof_hz_s = report.hz_per_s;
  const c37118::Configuration& parsed = configuration_->parsed;
  encode_data(frame, parsed, c37118::stamp_of(rate_.time_of(report.stamp), time_base), {&block, 1});
  return frame;
}

void Framer::prefetch(station::Depth depth) const {
  if (depth == station::Depth::object) {
    prefetch_object(*configuration_);
    prefetch_bytes(from_per_unit_.data(), from_per_unit_.size() * sizeof(Complex));
  } else if (depth == station::Depth::parts) {
    prefetch_object(configuration_->parsed.pmus.front());
  }
}

Slot Framer::slot_of(ByteView frame) const {
  return rate_.nearest(c37118::time_of(c37118::read_header(frame)->stamp, time_base));
}

}  // namespace meridian::simulation
