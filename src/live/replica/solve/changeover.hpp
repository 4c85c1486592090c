#pragma once

#include <functional>
#include <map>

#include "switching/setting.hpp"

namespace meridian::estimator {

// Which setting of one model a timestamp is solved on. One that needs another solver, as after a split, takes
// effect once that is built. The one before serves until then, so no timestamp waits.
class Changeover {
 public:
  using Settings = std::span<const switching::SettingPtr>;
  using HasSolver = std::function<bool(const switching::Setting&)>;

  // `planned` is by first slots, and has at least one.
  // No first version before `present` is still to be solved, and no correction before `oldest`.
  void advance(Settings planned, Slot oldest, Slot present, const HasSolver& has_solver);

  // After a first advance(). Only the very first may lack its solver.
  [[nodiscard]] const switching::SettingPtr& at(Slot slot) const;
  [[nodiscard]] bool serves(const switching::Setting::Key& key) const {
    return std::ranges::count(serving_, key, &switching::Setting::key) > 0;
  }
  // Those whose solvers are to be kept or built.
  void add_wanted(std::vector<switching::SettingPtr>& settings) const;

 private:
  std::vector<switching::SettingPtr> serving_;
  std::map<Slot, switching::SettingPtr> past_;  // By the slot from which each no longer served.
  // One at a time, and to its end: splits that follow each other faster than solvers are built must neither
  // pile up work nor keep them all from taking effect.
  switching::SettingPtr building_;
  bool building_is_due_ = false;
};

}  // namespace meridian::estimator
