#pragma once

#include <deque>
#include <map>
#include <mutex>

#include "site/history/branch_settings.hpp"
#include "site/history/change.hpp"
#include "site/history/lineage.hpp"

namespace meridian::site {

constexpr std::string_view first_model_name = "initial";

Bytes pack_model(const grid::Model& model);
grid::ModelPtr unpack_model(ByteView packed);  // Throws Malformed.

// A model with no network, channels or breakers. A history that starts from one gives only such models.
// It keeps the nominal frequency, which its hash doesn't cover.
grid::ModelPtr only_stations(std::vector<grid::Station> stations,
                             double nominal_hz = grid::Network{}.nominal_hz);
// The same without stations either, and a history that starts from it gives no other.
const grid::ModelPtr& no_model();
inline bool has_only_stations(const grid::Model& model) { return model.network.buses.empty(); }

// Every model that a site has had. A model is megabytes and a switching is a few bytes, so only the steps
// are kept, and a model is built when it is asked for. Safe to share between threads.
//
// An estimator builds its model from the steps that it has heard of, which across a partition can be any
// subset. A model's lineage is the exclusive or of its steps' ids, from which that subset can be solved for.
class ModelHistory {
 public:
  struct Entry {
    const Change* change = nullptr;
    bool in_force = true;  // A void change may have been in force somewhere before its rival was known.
    // Since release 0.3, a switch or tap follows its branch into a model that lists it otherwise. Models of
    // before the upgrade must come out as they did, since estimates name them.
    bool follows_branches = true;
    bool may_order = true;  // Since release 0.4.
  };

  // The changes are in their order, and must outlive this. Models that `before` has built, and that are
  // still in use, are shared.
  ModelHistory(grid::ModelPtr first, const std::vector<Entry>& entries, const ModelHistory* before);

  [[nodiscard]] grid::ModelPtr at(Slot slot) const;

  // Null if it isn't found. With a lineage of zeros, as in estimates of format 1, it tries likely subsets.
  [[nodiscard]] grid::ModelPtr find(const Digest& hash, Slot used_at, const Digest& lineage,
                                    Search search) const;

  // Those in force from `all_from` on, and the last few before them that are in force from `some_from` on.
  [[nodiscard]] std::vector<ModelVersion> versions_from(Slot some_from, Slot all_from) const;

  [[nodiscard]] const std::vector<StageModel>& staged() const { return staged_; }  // The first model too.
  [[nodiscard]] grid::ModelPtr staged_model(const Digest& hash) const;             // Null if there is none.
  // The one in force at `slot` and those that follow, but for any that is overruled at its own slot. The
  // first model has one too.
  [[nodiscard]] std::vector<ActivateModel> activations_from(Slot slot) const;

  // `base` with every switch and tap that is set at `slot`.
  [[nodiscard]] grid::ModelPtr with_settings(const grid::ModelPtr& base, Slot slot) const;
  // Whether one that is set at `slot` may have gone to the wrong circuit of that slot's model.
  [[nodiscard]] Fault doubt_in_settings(Slot slot) const;
  [[nodiscard]] std::vector<std::string> idle_settings(Slot slot) const;  // See BranchSettings::idle.

  // All that the operator has set, by orders (see orders.hpp) or by steps of the model. `model` must be the
  // whole one of `slot`.
  [[nodiscard]] std::vector<grid::Position> orders_at(Slot slot, const grid::Model& model) const;
  [[nodiscard]] std::vector<grid::Position> numbered_orders_at(Slot slot, const grid::Model& model) const;
  // By mRID: the last by then, which may be a release.
  [[nodiscard]] std::map<std::string_view, const OrderDevice*> named_orders_at(Slot slot) const;
  [[nodiscard]] Digest lineage_of_orders(Slot slot) const;  // It stands for all that have begun by then.
  [[nodiscard]] std::vector<Slot> order_slots(Slot after, Slot last) const;    // At which some begin.
  [[nodiscard]] std::vector<Slot> setting_slots(Slot after, Slot last) const;  // Those, and the steps'.
  [[nodiscard]] grid::ModelPtr as_ordered(Slot slot) const;
  // Whether a release of that name follows this setting, by that slot.
  [[nodiscard]] bool is_released_by(const Action& setting, Slot slot) const;
  // Whether a step of this setting's kind, between its buses, may hold at its time or later.
  [[nodiscard]] bool may_have_set(const Action& setting) const;

 private:
  struct Step : StepFacts {
    const Action* action = nullptr;
    bool follows_branches = true;
  };
  using Steps = std::vector<const Step*>;  // In the order of `steps_`.
  struct Cache {
    std::mutex mutex;
    std::map<Digest, std::weak_ptr<const grid::Model>> by_lineage;
    std::map<Digest, Digest> lineage_by_hash;  // What searches have found.
    // By model, bus numbers and star.
    std::map<std::tuple<Digest, std::int32_t, std::int32_t, std::string>, Circuits> circuits;
  };

  [[nodiscard]] Steps steps_of(Slot slot, const Departures& departures = {}) const;
  [[nodiscard]] Steps steps_and_orders(Slot slot) const;  // The orders for branches.
  [[nodiscard]] std::span<const Step> orders_until(Slot slot) const;
  [[nodiscard]] grid::ModelPtr build(const Steps& steps) const;
  [[nodiscard]] grid::ModelPtr build_once(const Steps& steps) const;
  [[nodiscard]] grid::ModelPtr search_for(const Digest& hash, Slot used_at, Search search) const;
  [[nodiscard]] grid::ModelPtr base_of(const Steps& steps) const;
  // By step; nothing for one that goes by its name. `base` is the last activation's model, or a candidate to
  // come after it.
  [[nodiscard]] std::vector<std::optional<MeantBranch>> follow(const Steps& settings,
                                                               const Steps& activations,
                                                               const BranchSettings& base,
                                                               bool is_candidate) const;
  BranchSettings edit(grid::Network& network, const grid::Network& base, const Steps& steps,
                      bool is_candidate) const;
  static Digest lineage_of(const Steps& steps);

  grid::ModelPtr first_;
  std::vector<StageModel> staged_;
  std::vector<StageModel> staged_in_void_changes_;
  std::vector<Step> steps_, orders_;       // By slot, then order.
  std::deque<Action> ordered_settings_;    // The SetSwitch or SetTap of each order for a branch.
  std::vector<Digest> order_lineages_{1};  // Of the first so many orders.
  std::shared_ptr<Cache> cache_;
  // Under the cache's mutex.
  mutable std::deque<grid::ModelPtr> lately_built_;
  mutable std::map<std::pair<Digest, Digest>, Search> not_found_;  // By hash, and the slot's own lineage.
};

}  // namespace meridian::site
