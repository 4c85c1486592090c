#include "estimation/status/recent_moves.hpp"

#include <unordered_map>
#include <utility>

#include "estimation/state_estimator.hpp"
#include "estimation/status/lone_voltages.hpp"

namespace meridian::estimation {
namespace {

// A value's error is its move, give or take what the bus has really moved by. Six sigmas cover three moves.
constexpr float sigmas_in_a_move = 2;
constexpr float moves_in_a_loose_bound = 2;
constexpr float anchored_move_min_pu = 0.005F;  // So that noise widens no anchored sigma.
// At one phase, a real swing takes back what a lie has added. This outlasts the slowest swing's period.
constexpr float peak_fading_s = 5;
constexpr float peak_fading_in_attack_s = 60;  // A tap's step can take a lie back too, and for longer.
constexpr float peak_share = 0.75;

constexpr std::size_t large_island_buses = 30;

// A short circuit that the far end of a line feeds drags the metered end down too, and then shows no move.
constexpr float sigmas_in_a_sag = 3;

constexpr float first_look_s = 0.25F;
constexpr std::uint8_t first_looks = 3;  // By then a frozen reading has been seen to repeat.
constexpr float settling_s = 1;          // Until then, the usual voltage is the plain mean.
constexpr float averaging_s = 60;
// The usual voltage keeps within this of one that drifts by 0.01 pu a minute, which is above a daily load
// curve's pace. No move as small is needed to cover an error of 0.01 pu.
constexpr float drift_lag_pu = 0.01F / 3;
constexpr float following_drift_s = 20;
// A larger move was no drift. With this time constant, six sigmas cover it for 11 minutes, whatever its size.
constexpr float believing_move_s = 600;
// While so many stations are accused, and at least this share of them, liars who aren't are to be expected.
constexpr int crowd_stations_least = 8;
constexpr int stations_per_crowd = 50;

float length_of(std::complex<float> value) { return std::sqrt(std::norm(value)); }

std::complex<float> quotient_of(std::complex<float> one, std::complex<float> other) {
  return one * std::conj(other) / std::norm(other);
}

// For a bus whose own voltage isn't read. A checked one is shown by two lines, or by one that can't hide a
// short circuit. An anchored one's bound holds through any.
double sigma_for_sag(const BusState& bus, float sag_pu) {
  if (bus.status == BusStatus::unchecked) return std::max(0.0F, sag_pu) / sigmas_in_a_sag;
  if (bus.status != BusStatus::anchored || sag_pu < anchored_move_min_pu) return 0;
  return std::min<double>(sag_pu / sigmas_in_a_sag, bus.bound_pu / alarm_sigmas);
}

bool has_live_value(const BusState& bus) { return std::norm(bus.voltage_pu) > square(live_voltage_min_pu); }

}  // namespace

RecentMoves::RecentMoves(const Layout& layout, const ShownTies& ties, bool widens)
    : layout_(layout),
      ties_(ties),
      widens_(widens),
      crowd_(std::max(crowd_stations_least,
                      static_cast<int>(layout.model->stations.size()) / stations_per_crowd)),
      usual_(layout.bus_count),
      frame_of_(layout.bus_count),
      reached_(layout.bus_count + 1),
      parents_(layout.bus_count + 1),
      narrow_sigmas_pu_(layout.bus_count) {}

bool RecentMoves::has_history(BusIndex bus, const BusState& state) const {
  return has_live_value(state) && std::norm(usual_[bus].voltage_pu) > square(live_voltage_min_pu);
}

// A status speaks of false stations. Only a reading of its own voltage also clears a bus of a short circuit
// on the lines that show it.
bool RecentMoves::is_reference(BusIndex bus, const BusState& state, BusStatus status) const {
  return state.status == status && ties_.is_read(bus) && has_history(bus, state);
}

// A lone signed voltage may itself be what has moved. While several stations lie it is still the best to go
// by, unless a better one is beside it, or the accused are and may be right.
bool RecentMoves::may_lead(BusIndex bus) const {
  const auto speaks_against = [&](BusIndex at) { return speaks_against_[at] != 0; };
  return borne_out_[bus] != 0 || (accused_ > 1 && !speaks_against(bus) &&
                                  std::ranges::none_of(layout_.neighbours_of[bus], speaks_against));
}

float RecentMoves::gap_s_before(Instant time) const {
  constexpr float first_gap_s = 0.01F;
  return last_ == Instant::min() ? first_gap_s : std::max(0.0F, static_cast<float>(to_seconds(time - last_)));
}

// Time is no evidence for a move while an attack is seen to go on.
float RecentMoves::believed_share(float move_pu, float gap_s) const {
  const float drift_share = gap_s / following_drift_s;
  if (move_pu < drift_lag_pu * (1 + drift_share)) return std::min(drift_share, 1.0F);
  return accused_ < crowd_ ? std::min(gap_s / believing_move_s, 1.0F) : 0;
}

float RecentMoves::fading_in(float gap_s) const {
  return std::exp(-gap_s / (accused_ < crowd_ ? peak_fading_s : peak_fading_in_attack_s));
}

RecentMoves::Phasor RecentMoves::turn_of(std::span<const BusIndex> some,
                                         std::span<const BusState> buses) const {
  Phasor sum;
  for (const BusIndex bus : some) {
    if (has_history(bus, buses[bus]))
      sum += Phasor(buses[bus].voltage_pu) * std::conj(usual_[bus].voltage_pu);
  }
  return std::norm(sum) > 0 ? sum / length_of(sum) : 1;
}

float RecentMoves::move_of(BusIndex bus, const BusState& state, Phasor factor) const {
  return length_of(Phasor(state.voltage_pu) - usual_[bus].voltage_pu * factor);
}

void RecentMoves::begin_frame(BusIndex bus, const Frame& frame) {
  frame_of_[bus] = static_cast<std::int32_t>(frames_.size());
  frames_.push_back(frame);
  if (std::exchange(is_reached_[bus], 1) == 0) reached_[reached_count_++] = bus;
}

// Breadth first, from reached_[first] on.
void RecentMoves::search(std::size_t first, const auto& is_open) {
  // Whether a bus is new can't be predicted, so each is written down, and kept only if it is.
  std::size_t count = reached_count_;
  const std::size_t bus_count = layout_.bus_count;
  BusIndex* const reached = reached_.data();
  BusIndex* const parents = parents_.data();
  std::uint8_t* const is_reached = is_reached_.data();
  for (std::size_t next = first; next < count && count < bus_count; ++next) {
    const BusIndex parent = reached[next];
    solver::prefetch(layout_.topology.ends_at(reached[std::min(next + 8, count - 1)]).data());
    for (const grid::BranchEnd& end : layout_.topology.ends_at(parent)) {
      const std::uint8_t is_new = (is_reached[end.far_bus] | static_cast<int>(is_open(end.branch))) ^ 1;
      reached[count] = end.far_bus;
      parents[count] = parent;
      is_reached[end.far_bus] |= is_new;
      count += is_new;
    }
  }
  reached_count_ = count;
}

// To those that a search found, from reached_[first] on. A checked bus on the way begins a frame of its own,
// as one station can move it only a little. Several liars can move it by anything, and one that is found
// seldom comes alone.
void RecentMoves::pass_frames_on(std::size_t first, std::span<const BusState> buses) {
  for (std::size_t at = first; at < reached_count_; ++at) {
    const BusIndex bus = reached_[at];
    const std::int32_t frame = frame_of_[bus] = frame_of_[parents_[at]];
    if (accused_ > 0 || !is_reference(bus, buses[bus], BusStatus::checked)) continue;
    const Phasor first_factor = frames_[frame].first_factor;
    begin_frame(bus, {quotient_of(Phasor(buses[bus].voltage_pu), usual_[bus].voltage_pu), bus, first_factor,
                      std::min<float>(move_of(bus, buses[bus], first_factor) / sigmas_in_a_move,
                                      checked_shift_max_pu / alarm_sigmas)});
  }
}

void RecentMoves::spread(std::size_t first, std::span<const BusState> buses, const auto& is_open) {
  const std::size_t first_found = reached_count_;
  search(first, is_open);
  pass_frames_on(first_found, buses);
}

void RecentMoves::find_candidates(const Selection& selection, const solver::Solution& full,
                                  const SignedState& signed_only) {
  mark_borne_out(layout_, full, selection, borne_out_);
  accused_ = selection.accused_stations(crowd_);
  if (accused_ > 1) {
    speaks_against_ = borne_out_;
    selection.for_each_demoted([&](RowIndex row) {
      if (layout_.is_channel(row) && selection.is_accused(row))
        speaks_against_[layout_.meters[row].seen_bus] = 1;
    });
  }
  candidates_.clear();
  for (BusIndex bus = 0; bus < layout_.bus_count; ++bus) {
    if (signed_only.variances[bus] <= square(observable_sigma_max_pu) && ties_.is_read(bus) &&
        may_lead(bus) && std::norm(usual_[bus].voltage_pu) > square(live_voltage_min_pu))
      candidates_.push_back(bus);
  }
}

void RecentMoves::search_from_leaders(const Selection& selection,
                                      const std::function<bool(BusIndex)>& is_anchored_and_live) {
  is_reached_.assign(layout_.bus_count, 0);
  reached_count_ = leaders_ =
      std::ranges::copy_if(candidates_, reached_.begin(), is_anchored_and_live).out - reached_.begin();
  for (const BusIndex bus : std::span(reached_).first(leaders_)) is_reached_[bus] = 1;
  search(0, [&](BranchIndex branch) { return selection.branch(branch) == BranchState::open; });
}

void RecentMoves::find_frames(const Selection& selection, std::span<const BusState> buses) {
  frames_.clear();
  const auto is_done = [&] { return reached_count_ == buses.size(); };
  const auto reached_from = [&](std::size_t first) {
    return std::span(reached_).first(reached_count_).subspan(first);
  };
  const auto seems_open = [&](BranchIndex branch) { return selection.branch(branch) == BranchState::open; };
  const auto is_said_open = [&](BranchIndex branch) { return selection.words().open[branch] != 0; };
  const auto begin_at = [&](BusIndex bus) {
    const Phasor factor = quotient_of(Phasor(buses[bus].voltage_pu), usual_[bus].voltage_pu);
    begin_frame(bus, {factor, bus, factor, static_cast<float>(buses[bus].sigma_pu / alarm_sigmas)});
  };
  std::ranges::for_each(std::span(reached_).first(leaders_), begin_at);
  pass_frames_on(leaders_, buses);
  // An island turns at its own frequency, so its own buses come first, even if they are only checked.
  const std::size_t first_checked = reached_count_;
  solver::for_each_flag(is_reached_, 0, [&](BusIndex bus) {
    if (is_reference(bus, buses[bus], BusStatus::checked)) begin_at(bus);
  });
  spread(first_checked, buses, seems_open);
  // Or only lone. The mean of a large island is then steadier than that one sensor.
  for (BusIndex bus = 0; bus < layout_.bus_count && !is_done(); ++bus) {
    if (is_reached_[bus] != 0 || !is_reference(bus, buses[bus], BusStatus::anchored)) continue;
    const std::size_t first = reached_count_;
    begin_at(bus);
    spread(first, buses, seems_open);
    if (const auto island = reached_from(first); island.size() >= large_island_buses)
      frames_[frame_of_[bus]] = {.factor = turn_of(island, buses)};
  }
  // But the very reading that is false may have made its bus seem an island.
  spread(0, buses, is_said_open);
  for (BusIndex bus = 0; !is_done(); ++bus) {
    if (is_reached_[bus] != 0) continue;
    const std::size_t first = reached_count_;
    begin_frame(bus, {});
    spread(first, buses, is_said_open);
    frames_.back().factor = turn_of(reached_from(first), buses);
  }
}

// Time can't check a value that has no past to go by, or only a far vaguer one. That holds for all at a
// solver's first timestamp, and nothing would then be left to use.
bool RecentMoves::is_too_new(BusIndex bus) const {
  const Usual& usual = usual_[bus];
  // While others lie, a value that jumps about takes a few timestamps to show that.
  if (accused_ > 1 && usual.watched_s < first_look_s) return true;
  if (usual.sharp_looks == first_looks || last_ == Instant::min()) return false;
  return is_sharp(bus) || usual.watched_s == 0;
}

bool RecentMoves::is_sharp(BusIndex bus) const { return narrow_sigmas_pu_[bus] <= anchored_sigma_max_pu; }

inline void RecentMoves::widen(BusIndex bus, float gap_s, float fading, BusState& state) {
  narrow_sigmas_pu_[bus] = static_cast<float>(state.sigma_pu);
  if (!widens_ || !may_cover_a_move(state.status)) return;
  const Usual& usual = usual_[bus];
  if (is_too_new(bus) && state.status == BusStatus::unchecked) {
    const double error_pu = std::fmin(state.loose_bound_pu, furthest_from(state.voltage_pu));
    state.sigma_pu = std::max(state.sigma_pu, error_pu / alarm_sigmas);
  }
  if (usual.watched_s == 0) return;
  const Frame& frame = frames_[frame_of_[bus]];
  float move_pu = move_of(bus, state, frame.factor);
  move_pu *= 1 - believed_share(move_pu, gap_s);
  if (accused_ > 0) move_pu = std::max(move_pu, peak_share * fading * usual.peak_pu);
  double sigma_pu = move_pu / sigmas_in_a_move + frame.sigma_pu;
  if (state.status == BusStatus::anchored && move_pu < anchored_move_min_pu) sigma_pu = 0;
  if (!ties_.is_read(bus)) sigma_pu += sigma_for_sag(state, 1 - length_of(frame.factor));
  if (sigma_pu <= narrow_sigmas_pu_[bus]) return;
  state.sigma_pu = std::max(state.sigma_pu, sigma_pu);
  state.loose_bound_pu += moves_in_a_loose_bound * move_pu;
}

void RecentMoves::widen(Instant time, std::span<BusState> buses, Team& team) {
  const float gap_s = gap_s_before(time);
  const float fading = fading_in(gap_s);
  team.run_ranges(layout_.bus_count, 512, [&](BusIndex begin, BusIndex end) {
    for (BusIndex bus = begin; bus < end; ++bus) widen(bus, gap_s, fading, buses[bus]);
  });
}

// A confirmed bus's usual voltage is its mean over the last minute, apart from the whole grid's turning. It
// takes those of its frame along, so that they agree with the next frame's if it loses its status.
void RecentMoves::remember(Instant time, std::span<const BusState> buses) {
  if (time <= last_) return;
  const float gap_s = gap_s_before(time);
  const std::uint8_t looks = std::exchange(last_, time) == Instant::min() ? first_looks : 1;
  const float fading = fading_in(gap_s);
  solver::fetch_whole(buses);
  solver::fetch_whole(usual_);
  const Phasor turn = turn_of(std::span(reached_).first(reached_count_), buses);
  std::vector<Phasor> carried;
  carried.reserve(frames_.size());
  for (const auto& [factor, reference, first_factor, sigma_pu] : frames_) {
    if (reference < 0) {
      carried.push_back(factor);
      continue;
    }
    // Size and angle are averaged apart, or the mean of an island that slips would come to nothing.
    const float share = gap_s / std::max(gap_s, std::min(usual_[reference].watched_s + gap_s, averaging_s));
    const float size = length_of(factor);
    const float size_share =
        usual_[reference].watched_s < settling_s ? share : std::min(share, gap_s / averaging_s);
    const Phasor direction = turn + share * (factor / size - turn);
    carried.push_back(
        std::norm(direction) > 0 ? direction * (1 + size_share * (size - 1)) / length_of(direction) : factor);
  }
  for (BusIndex bus = 0; bus < layout_.bus_count; ++bus) {
    Usual& usual = usual_[bus];
    if (has_live_value(buses[bus])) {
      const Phasor miss_pu =
          quotient_of(Phasor(buses[bus].voltage_pu), frames_[frame_of_[bus]].factor) - usual.voltage_pu;
      const float move_pu = length_of(miss_pu);
      const float share =
          usual.watched_s < settling_s ? gap_s / (usual.watched_s + gap_s) : believed_share(move_pu, gap_s);
      if (usual.watched_s > 0) usual.peak_pu = std::max(fading * usual.peak_pu, move_pu);
      usual.watched_s = std::min(usual.watched_s + gap_s, averaging_s);
      usual.voltage_pu += share * miss_pu;
      if (usual.sharp_looks < first_looks && is_sharp(bus)) usual.sharp_looks += looks;
    }
    usual.voltage_pu *= carried[frame_of_[bus]];
  }
}

std::vector<LearntSteps::Bus> RecentMoves::learnt() const {
  std::vector<LearntSteps::Bus> learnt;
  learnt.reserve(usual_.size());
  for (const auto& [voltage_pu, watched_s, peak_pu, sharp_looks] : usual_)
    learnt.push_back({layout_.model->network.buses[learnt.size()].number, voltage_pu.real(),
                      voltage_pu.imag(), watched_s, peak_pu});
  return learnt;
}

void RecentMoves::adopt(std::span<const LearntSteps::Bus> learnt, Instant time) {
  std::unordered_map<std::int32_t, const LearntSteps::Bus*> by_number;  // Needed only if the models differ.
  const auto find = [&](std::size_t at, std::int32_t number) -> const LearntSteps::Bus* {
    if (at < learnt.size() && learnt[at].number == number) return &learnt[at];
    if (by_number.empty()) {
      for (const LearntSteps::Bus& bus : learnt) by_number[bus.number] = &bus;
    }
    return by_number.contains(number) ? by_number[number] : nullptr;
  };
  for (std::size_t at = 0; at < usual_.size(); ++at) {
    const LearntSteps::Bus* other = find(at, layout_.model->network.buses[at].number);
    // It may come from a damaged file.
    const bool is_sound = other != nullptr &&
                          std::hypot(other->real_pu, other->imaginary_pu, other->peak_pu) < 10 &&
                          other->watched_s >= 0 && other->watched_s <= averaging_s;
    usual_[at] =
        is_sound ? Usual{{other->real_pu, other->imaginary_pu}, other->watched_s, other->peak_pu} : Usual{};
    if (usual_[at].watched_s > 0) usual_[at].sharp_looks = first_looks;
  }
  last_ = time;
}

}  // namespace meridian::estimation
