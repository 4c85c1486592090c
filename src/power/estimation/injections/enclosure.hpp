#pragma once

#include "base/team.hpp"
#include "estimation/injections/injection_model.hpp"
#include "estimation/injections/sparse_factor.hpp"
#include "estimation/signed/signed_state.hpp"

namespace meridian::estimation {

// A circle for each bus's voltage. It holds the truth if the anchored buses are within their circles and five
// sigmas of the signed solve, every other bus injects something within its limits, every tap and shunt is
// within its range, and the network is otherwise as given.
class Enclosure {
 public:
  Enclosure(const Layout& layout, const InjectionModel& model, Team& team);

  // Given `other_open`, it leaves out pockets that would come out the same with the branches like that,
  // unless they have one of the `rearranged` buses.
  void enclose(const SignedState& signed_state, const Flags& branch_open, solver::FlagsView other_open = {},
               std::span<const BusIndex> rearranged = {});
  // False for a pinned bus too.
  [[nodiscard]] bool has_enclosed(BusIndex bus) const {
    const std::uint8_t share = share_of_[model_.ranks[bus]];
    return share != no_share && shares_[share].is_wanted;
  }

  [[nodiscard]] const Flags& branch_open() const { return branch_open_; }
  [[nodiscard]] double radius_pu(BusIndex bus) const { return radii_pu_[bus]; }
  // The furthest that the bus's voltage can be from a value.
  [[nodiscard]] double distance_max_pu(BusIndex bus, Complex value_pu) const {
    return std::sqrt(std::norm(value_pu - centres_pu_[bus])) + radii_pu_[bus];
  }

 private:
  // A bus that isn't pinned.
  struct Free {
    BusIndex bus;
    Complex centre_pu;  // These three are of its limits.
    double radius_pu, centre_size_pu;
    double per_guess = 0;  // 1 / |guess|, for the guess at its voltage that its current was turned by.
    double miss_pu = 0;    // From that guess to the centre.
  };

  // Pinned buses cut the network into pockets that have no bearing on each other. A share is some whole
  // pockets, for one thread. How they are shared out changes no result.
  struct alignas(64) Share {
    bool is_stale = true;  // Its buses have changed since it was factored.
    bool is_wanted = true;
    std::vector<Free> free;
    SparseFactor network;  // Y·V = I, with the pinned buses' voltages known.
    // As `free`, and then as `rim`.
    std::vector<Complex> guesses_pu, centres_pu;
    std::vector<double> radii_pu;
    std::vector<double> by_controls_pu;  // The part of the radius that is for taps and shunts.
    std::vector<BusIndex> rim;           // The pinned buses that it touches.
  };

  std::vector<BusIndex> pin(const SignedState& signed_state);
  [[nodiscard]] std::span<const InjectionModel::Leg> legs_of(std::int32_t node) const;
  [[nodiscard]] std::ptrdiff_t largest_share() const;
  void share_out();
  void mend_shares(std::span<const BusIndex> changed);
  void factor(int index);
  void allow_for_controls(Share& share) const;
  void find_centres(Share& share) const;
  void find_radii(Share& share) const;

  const Layout& layout_;
  const InjectionModel& model_;
  const solver::Rows& rows_;
  Team& team_;
  Flags branch_open_;
  std::vector<Share> shares_;
  static constexpr std::uint8_t no_share = 255;
  std::vector<std::uint8_t> share_of_;  // By node of the model. A pinned one has none.
  std::ptrdiff_t share_size_max_ = 0;   // Past this they are shared out afresh.

  // By bus.
  Flags pinned_;
  std::vector<Complex> centres_pu_;
  std::vector<double> radii_pu_;
  std::vector<std::int32_t> places_;  // Among its share's free buses.
};

}  // namespace meridian::estimation
