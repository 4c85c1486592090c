#pragma once

#include <list>
#include <map>

#include "gateway/delivery.hpp"
#include "gateway/name_book.hpp"

namespace meridian::gateway {

// What one subscription takes from the estimates of one model.
struct FeedPlan {
  struct Cell {
    std::vector<std::int32_t> rows;      // Of the cell's record: its own buses, then any far ends.
    std::vector<std::uint32_t> chunks;   // Those that hold them.
    bool as_chunks = false;              // Whether sending those is cheaper than sending plain rows.
    client::Numbers numbers, positions;  // Of its own buses.
    std::vector<std::uint32_t> tap_sections;
    std::vector<SharedBytes> tap_messages;  // Any wire::TapPlan, and then any wire::TapSteps.
  };

  Selection selection;             // A stripe's lists only the cells of that stripe,
  std::vector<CellId> all_wanted;  // and this those of all.
  bool findings = true;
  bool is_shared = false;
  std::map<CellId, Cell> cells;
  SharedBytes message;   // A wire::Plan.
  SharedBytes bus_list;  // A wire::BusList.
};

using FeedPlanPtr = std::shared_ptr<const FeedPlan>;

using CellTest = std::function<bool(CellId)>;

// All that a gateway derives from a model. Making one takes 0.5 ms for a thousand buses.
class Catalogue {
 public:
  // With `serves`, it has only those cells, and its plans say nothing of the others but in their selection.
  explicit Catalogue(grid::ModelPtr model, const CellTest& serves = {});

  [[nodiscard]] const grid::Model& model() const { return *model_; }
  [[nodiscard]] const wire::Layout& layout(CellId cell) const;  // Throws Malformed if there is no such cell.
  [[nodiscard]] const wire::CellTaps& taps(CellId cell) const { return cells_.at(cell).taps; }
  // Those who want all buses share a plan. With `in_stripe`, it has only those cells.
  FeedPlanPtr plan_for(const wire::Want& want, const CellTest& in_stripe = {});
  NameBook& names(CellId cell) { return cells_.at(cell).names; }

 private:
  struct CellIndex {
    std::shared_ptr<const wire::Layout> layout;
    wire::CellTaps taps;
    std::vector<std::uint32_t> chunk_of_row;
    NameBook names;
  };

  [[nodiscard]] FeedPlan make_plan(const wire::Want& want, std::span<const CellId> left_out) const;
  wire::CellPlan plan_cell(CellId cell, std::span<const grid::BusIndex> selected, bool with_far_ends,
                           FeedPlan::Cell& plan) const;
  void plan_taps(const wire::CellPlan& buses, FeedPlan::Cell& plan) const;

  grid::ModelPtr model_;
  BusFinder finder_;
  std::map<CellId, CellIndex> cells_;
  // By the cells that were asked for, those of other stripes, and findings.
  std::map<std::tuple<std::vector<CellId>, std::vector<CellId>, bool>, FeedPlanPtr> whole_plans_;
};

using CataloguePtr = std::shared_ptr<Catalogue>;

// Those of the last few models used.
class Catalogues {
 public:
  static constexpr std::size_t kept = 12;

  [[nodiscard]] CataloguePtr find(const Digest& model);  // Null if there is none.
  CataloguePtr of(const grid::ModelPtr& model);          // Makes it if need be.
  void add(CataloguePtr catalogue);

  CellTest serves;  // Empty unless the gateway is a group's. Any thread may call it.

 private:
  std::list<CataloguePtr> recent_;  // The last used first.
};

}  // namespace meridian::gateway
