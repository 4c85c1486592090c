#pragma once

// Nodes go by plain steps: this model from that slot. A plan is what the operators meant by them, as read
// from the site's changes, and commands work the steps out from it.
//
// The model at any time is the latest *activation* that has begun and hasn't been undone, with every *edit*
// that hasn't been undone. An undoing ends only what it names.

#include "site/history/history.hpp"

namespace meridian::operations {

class ModelPlan {
 public:
  // The site must outlive it.
  explicit ModelPlan(const site::Site& site);

  void activate(const site::ActivateModel& activation) { add_activation({}, activation, false); }

  struct Undoing : site::EndModelChange {
    Digest model{};  // That the undone change put in force.
  };
  // Undoes from `slot` the latest activation or edit that has begun by `begun_by`, and goes on if that leaves
  // the model as it was. It passes over the roster's and the system's edits, as what they fit stays. Throws
  // Error if there is none.
  std::vector<Undoing> undo_latest(Slot slot, Slot begun_by);
  // The same for the one that brought that model. If it still waits then, it is called off.
  Undoing undo(const Digest& model, Slot slot);
  [[nodiscard]] bool has_undoing_at(Slot slot) const;

  // Nothing if the model for that slot is still to be staged.
  [[nodiscard]] std::optional<Digest> staged_for(Slot slot) const;

  struct Step {
    Slot from_slot = 0;
    std::variant<Digest, grid::Model> model;  // A staged one, or one that is still to be sealed and staged.
  };
  // What the nodes must be told, so that they follow the plan from this slot on. The first step is at that
  // slot. Throws Error if an edit doesn't fit a model.
  [[nodiscard]] std::vector<Step> steps_from(Slot slot) const;

  // Throws Error if this staged model, used from `slot`, would undo a `station add` or `remove`, the rollback
  // of one, or a change of the concentrators, that came since it was staged or last in force before
  // `present`. The same goes for the system's edits: see system_edits.hpp.
  void require_no_edit_undone(const grid::Model& model, Slot slot, Slot present) const;

 private:
  enum class Kind : std::uint8_t { activation, edit, roster_edit, system_edit };
  struct Effect {
    std::size_t activation = 0;  // Whose model was edited.
    Digest before{}, after{};
  };
  struct Deed {
    Kind kind = Kind::activation;
    Digest id{};
    Digest model{};
    Slot from_slot = 0;
    bool is_scheduled = false;  // Its time isn't the few seconds' notice that a command gives by itself.
    std::size_t order = 0;      // Of its change, from 1.
    Slot until_slot = std::numeric_limits<Slot>::max();
    std::size_t end_order = 0;
    std::vector<Effect> effects{};  // An edit's, on the model of its own time first.

    [[nodiscard]] bool can_be_undone() const { return kind == Kind::activation || kind == Kind::edit; }
  };
  // An activation and the edits that stand, as positions in deeds_.
  using Version = std::pair<std::size_t, std::vector<std::size_t>>;

  void read(const site::Change& change, bool may_hide_a_rollback);
  bool read_as_rollback(const site::ActivateModel& step);
  void add_activation(const Digest& id, const site::ActivateModel& step, bool is_scheduled);
  Undoing end(std::size_t deed, Slot slot);

  [[nodiscard]] std::optional<std::size_t> latest(Slot slot,
                                                  const std::function<bool(const Deed&)>& counts) const;
  [[nodiscard]] std::optional<std::size_t> latest_to_undo(Slot slot) const;
  [[nodiscard]] Version version_at(Slot slot) const;
  [[nodiscard]] const Digest& told_for(Slot slot) const { return std::prev(told_.upper_bound(slot))->second; }
  [[nodiscard]] grid::Model derive(const Version& version) const;

  const site::Site& site_;
  const site::ModelHistory& models_;
  std::size_t order_ = 0;
  std::vector<Deed> deeds_;
  std::map<Version, Digest> staged_;
  std::map<Slot, Digest> told_;  // The steps that the nodes have.
};

}  // namespace meridian::operations
