#pragma once

#include <functional>
#include <map>

#include "switching/setting.hpp"

namespace meridian::estimator {

// Which setting of one model a timestamp is solved on. One that needs another solver, as after a split, may
// have to wait for that. The one before serves until then, so no timestamp waits.
class Changeover {
 public:
  using Settings = std::span<const switching::SettingPtr>;
  // The first slot in which a setting's solver may serve. Nothing while that is unknown.
  using SolverFrom = std::function<std::optional<Slot>(const switching::Setting&)>;

  // `planned` is by first slots, and has at least one.
  // No first version before `present` is still to be solved, and no correction before `oldest`.
  void advance(Settings planned, Slot oldest, Slot present, const SolverFrom& solver_from);

  [[nodiscard]] const switching::SettingPtr& at(Slot slot) const;  // After a first advance().
  // Those whose solvers are to be kept or built.
  void add_wanted(std::vector<switching::SettingPtr>& settings) const;

 private:
  bool try_to_serve(const switching::SettingPtr& setting, const SolverFrom& solver_from);

  std::map<Slot, switching::SettingPtr> serving_;  // By the slot from which each does.
  Slot present_ = 0;
  // One at a time, and to its end: splits that follow each other faster than solvers are built must neither
  // pile up work nor keep them all from taking effect.
  switching::SettingPtr building_;
};

}  // namespace meridian::estimator
