#pragma once

#include "base/team.hpp"
#include "estimation/facts/shown_ties.hpp"
#include "estimation/memory/learnt_steps.hpp"
#include "estimation/selection.hpp"
#include "estimation/signed/signed_state.hpp"
#include "solver/solver.hpp"

namespace meridian::estimation {

// Where no second source confirms a value, only time is left to check it against. A short circuit, a sensor's
// fault or a lie has to begin, and then it moves the value. So each bus has a usual voltage, and its sigma
// and loose bound cover its *move*: how far it is from that, as seen from a confirmed bus nearby. The grid's
// turning, and most of any swing or sag, cancel in that. It only ever widens. See journal/recent-moves.md.
class RecentMoves {
 public:
  // Not `widens` in a network that is declared exact. The caller keeps `ties` up to date.
  RecentMoves(const Layout& layout, const ShownTies& ties, bool widens);

  // Four steps, none of which changes what later timestamps go by. The first two need no states, and the
  // third needs final sigmas only where a bus is anchored or checked.
  void find_candidates(const Selection& selection, const solver::Solution& full,
                       const SignedState& signed_only);
  void search_from_leaders(const Selection& selection,
                           const std::function<bool(BusIndex)>& is_anchored_and_live);
  void find_frames(const Selection& selection, std::span<const BusState> buses);
  void widen(Instant time, std::span<BusState> buses, Team& team);
  // By bus: as the last widen() found them.
  [[nodiscard]] std::span<const float> narrow_sigmas_pu() const { return narrow_sigmas_pu_; }
  // After widen(), for the same states. A timestamp that is not later than all before it is passed over.
  void remember(Instant time, std::span<const BusState> buses);

  [[nodiscard]] std::vector<LearntSteps::Bus> learnt() const;
  // Goes on from another solver's as of `time`, for the buses whose numbers it shares with this one.
  void adopt(std::span<const LearntSteps::Bus> learnt, Instant time);
  [[nodiscard]] Instant last_time() const { return last_; }

 private:
  using Phasor = std::complex<float>;
  struct Usual {
    Phasor voltage_pu;
    float watched_s = 0;
    float peak_pu = 0;             // Its largest move of the last seconds in which it had a value, fading.
    std::uint8_t sharp_looks = 0;  // Timestamps at which it had a narrow sigma, up to the first few.
  };
  // What a confirmed bus gives the buses that are seen from it.
  struct Frame {
    Phasor factor;            // From a usual voltage to the one that is now expected.
    BusIndex reference = -1;  // None in an island that has no confirmed bus.
    Phasor first_factor;      // That of the frame where the search began, which is anchored if any is.
    float sigma_pu = 0;       // For an error of the reference itself.
  };

  void begin_frame(BusIndex bus, const Frame& frame);
  void search(std::size_t first, const auto& is_open);
  void pass_frames_on(std::size_t first, std::span<const BusState> buses);
  void spread(std::size_t first, std::span<const BusState> buses, const auto& is_open);
  void widen(BusIndex bus, float gap_s, float fading, BusState& state);
  [[nodiscard]] Phasor turn_of(std::span<const BusIndex> some, std::span<const BusState> buses) const;
  [[nodiscard]] bool has_history(BusIndex bus, const BusState& state) const;
  [[nodiscard]] bool is_reference(BusIndex bus, const BusState& state, BusStatus status) const;
  [[nodiscard]] bool may_lead(BusIndex bus) const;
  [[nodiscard]] bool is_too_new(BusIndex bus) const;
  [[nodiscard]] bool is_sharp(BusIndex bus) const;
  [[nodiscard]] float move_of(BusIndex bus, const BusState& state, Phasor factor) const;
  [[nodiscard]] float gap_s_before(Instant time) const;
  [[nodiscard]] float believed_share(float move_pu, float gap_s) const;
  [[nodiscard]] float fading_in(float gap_s) const;  // Of a peak.

  const Layout& layout_;
  const ShownTies& ties_;
  bool widens_;
  int crowd_;            // So many accused stations show an attack.
  Stream<Usual> usual_;  // By bus.
  Instant last_ = Instant::min();

  // Of the timestamp in hand.
  int accused_ = 0;  // Stations, counted up to a crowd.
  // By bus.
  Flags borne_out_;
  Flags speaks_against_;              // It is borne out, or an accused channel sees it.
  std::vector<BusIndex> candidates_;  // They lead a frame if they turn out to be anchored.
  std::size_t leaders_ = 0;           // The first so many of `reached_`.
  std::vector<Frame> frames_;
  std::vector<std::int32_t> frame_of_;  // By bus.
  std::vector<BusIndex> reached_;       // The first `reached_count_` of these, in order.
  std::vector<BusIndex> parents_;       // As those: from which bus the search came.
  std::size_t reached_count_ = 0;
  Flags is_reached_;
  std::vector<float> narrow_sigmas_pu_;
};

}  // namespace meridian::estimation
