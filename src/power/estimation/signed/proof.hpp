#pragma once

#include <optional>

#include "estimation/readings.hpp"
#include "estimation/selection.hpp"
#include "estimation/signed/signed_part.hpp"
#include "estimation/signed/signed_state.hpp"
#include "estimation/topology/hidden_faults.hpp"
#include "solver/solver.hpp"

namespace meridian::estimation {

// Sigmas, as multiples of the model error, so that a model declared exact has none. At the default of 2%,
// five of them cover a fixed tap that was moved by 2.5%, and a fixed shunt that was taken out.
constexpr double tap_error = 0.25;
constexpr double shunt_error = 12.5;

// Confines each bus's voltage to a circle that holds whatever branches have opened or closed, or else
// wherever one short circuit lies. A least-squares solve can't, as it takes the network to be the model's.
//
// The invariant: a circle starts at a signed voltage reading, and crosses a branch only with a current that
// signed readings show to enter it, and that no open branch could draw. That current is read there, or it is
// what a confirmed zero injection has left over once the currents of all its other branches, in service or
// not, are known in the same way. No current is ever worked out from two voltages, since that takes its
// branch to be sound. What may have gone into a short circuit on the way, and not to the far end, widens the
// circle. So does the whole range of each tap changer and switched shunt on the way.
//
// A meter's window may straddle a switching or a short circuit. Its current is then a mean of two, and shows
// no branch sound. So a circle is steady only if each current that it crossed with was much the same at a
// timestamp nearby, and has been watched for a second.
//
// Nothing is averaged and sigmas add up, so errors that a station's channels share do no harm.
class Proof {
 public:
  Proof(const SignedPart& part, double model_error);

  // All by the part's indices. `nearby` is Remembered's, and `spreads_pu` are SignedJoins'.
  void run(const Selection& selection, std::span<const Complex> values_pu, std::span<const Nearby> nearby,
           std::span<const std::pair<BusIndex, double>> spreads_pu);
  [[nodiscard]] Circle circle_of(BusIndex bus) const;

 private:
  // Optional values, packed in the order in which they were first set. Most keys never get one, so this
  // has far fewer bytes to clear and to walk through. What it returns stays where it is until clear().
  template <class Value>
  class Packed {
   public:
    void clear(std::size_t keys) {
      places_.assign(keys, -1);
      values_.clear();
      values_.reserve(keys);
    }
    [[nodiscard]] const Value* operator[](int key) const {
      return places_[key] < 0 ? nullptr : &values_[places_[key]];
    }
    void set(int key, const Value& value) {
      if (places_[key] >= 0) {
        values_[places_[key]] = value;
        return;
      }
      places_[key] = static_cast<std::int32_t>(values_.size());
      solver::fetch_ahead(&values_.emplace_back(value), 1);
    }

   private:
    Stream<std::int32_t> places_;
    Stream<Value> values_;
  };

  // A voltage or a current.
  struct Known {
    Complex value_pu;
    double sensor_sigma_pu = 0;
    double model_sigma_pu = 0;
    double event_pu = 0;  // The most that an event can add to its error.
    Complex nearby_pu;    // The same, worked out from the timestamp nearby.
    bool is_steady = true;
    double fall_pu = 0;  // The most that its size has fallen within a second,
    double rise_pu = 0;  // and risen.

    [[nodiscard]] double radius_pu() const;
    [[nodiscard]] double most_pu() const { return size_of(value_pu) + radius_pu(); }
    [[nodiscard]] Known times(Complex factor) const;
    [[nodiscard]] Known plus(const Known& other) const;
    [[nodiscard]] double widening_to_hold(const Known& other) const;
  };
  // Into one end of a branch. Its errors leave out what a short circuit has taken on its way.
  struct Current {
    Known into;
    double lowest_voltage_pu = solver::absent;  // On that way. Infinite if it was read at this very end.
  };
  struct Crossing {
    Known if_sound;       // The far bus's voltage.
    double event_pu = 0;  // The most that an event on this way can add to its error. It may be infinite.

    [[nodiscard]] Known with_event() const { return if_sound.plus({.event_pu = event_pu}); }
  };

  [[nodiscard]] static int index_of(const grid::BranchEnd& end) {
    return 2 * end.branch + static_cast<int>(end.end);
  }
  [[nodiscard]] bool is_metered(BranchIndex branch) const {
    return readings_[2 * branch] || readings_[2 * branch + 1];
  }
  void take_readings(std::span<const Complex> values_pu, std::span<const Nearby> nearby);
  [[nodiscard]] bool is_steady(Way way, const Known& voltage, const Known& current,
                               bool rules_out_faults) const;
  [[nodiscard]] static bool may_be_ripple(const Known& current, double flow_pu, double doubt_pu);
  void offer(BusIndex bus, const Known& voltage);
  void prefetch_round(BusIndex bus) const;
  void wake(BusIndex bus);
  void cross_metered_branches(BusIndex bus);
  void cross_by_balance(BusIndex bus);
  void note_arrival(Way way, const Current& arrival);
  void pass_unproven(BusIndex bus, Way way, const Current& current);
  std::optional<Crossing> cross(BusIndex bus, Way way, const Current& current);

  const SignedPart& part_;
  const Layout& layout_;
  double model_error_;
  Flags is_surely_empty_;  // By bus.
  const Selection* selection_ = nullptr;
  bool is_declared_steady_ = false;

  Packed<Known> voltages_;  // By bus.
  // By bus: the best crossing to it with a current that was read, and that branch.
  Packed<std::pair<BranchIndex, Known>> views_;
  Flags is_read_, is_due_;  // By bus.
  Flags is_shaken_;         // By bus: the current into its spur is not steady.
  std::vector<BusIndex> due_;
  std::vector<grid::BranchEnd> way_;
  // By end. What arrives by a way of several branches is at the first.
  Packed<Known> readings_;
  Packed<Current> arrivals_;
};

}  // namespace meridian::estimation
