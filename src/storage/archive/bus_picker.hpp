#pragma once

// An hour of a large grid's estimates is 10 GB. So a reader that wants a few buses has the stores pick them
// out, side by side and where the bytes are.

#include <map>

#include "archive/messages.hpp"
#include "wire/estimate_record.hpp"

namespace meridian::archive {

struct Picks {
  std::vector<std::int32_t> buses;  // Their numbers, increasing.
  bool with_flows = false;          // Also all that the flows of their branches need.
  bool with_claims = false;         // Otherwise sigmas and bounds may be NaN.
  bool all_buses = false;           // For one who reads whole estimates. It is never sent.
  MERIDIAN_FIELDS(buses, with_flows, with_claims)
  bool operator==(const Picks&) const = default;

  [[nodiscard]] bool includes(const grid::Bus& bus) const {
    return all_buses || std::ranges::binary_search(buses, bus.number);
  }
};

// The cells whose estimates have them.
std::set<CellId> cells_of(const Picks& picks, const grid::Model& model);

// The reply is Blocks, in which each estimate is a PickedEstimate, or whole if the store doesn't have its
// model at hand. The fingerprints are those of the whole blocks.
struct FetchPicks {
  static constexpr std::uint8_t kind = 0xBC;
  FetchBlocks blocks;
  Picks picks;
  MERIDIAN_FIELDS(blocks, picks)
};

struct PickedEstimate {
  static constexpr std::uint8_t kind = 0xBD;  // No whole estimate begins so.
  Digest model{};
  Digest lineage{};
  wire::BusColumns buses;  // Those of PickPlan::buses.
  // Only with flows. For each of PickPlan::branches: whether the estimate has a setting for it, and which.
  std::vector<std::uint8_t> has_tap;
  std::vector<double> ratios, shifts_rad;
  std::vector<wire::FindingRecord> findings;  // About those branches, and what measures them.
  wire::Switched switched;                    // Their moved ends, and as a section whatever each is now at.
  MERIDIAN_FIELDS(model, lineage, buses, buses.loose_bound_pu, buses.magnitude_rest_pu, buses.angle_rest_deg,
                  has_tap, ratios, shifts_rad, findings, switched)
  // Of the stations that measure those branches. A store sends an estimate that has any whole.
  std::vector<wire::LoneCopiesRecord> lone_copies;
};

// What some picks come to in one cell of one model. Store and reader each work it out.
class PickPlan {
 public:
  PickPlan(const Picks& picks, grid::ModelPtr whole, CellId of_cell);

  [[nodiscard]] PickedEstimate pick(ByteView estimate) const;  // Of any format. Throws Malformed.

  grid::ModelPtr model;
  CellId cell;
  // The cell's own buses that were asked for, and after `own_count` of them the branches' other ends.
  std::vector<grid::BusIndex> buses;
  std::size_t own_count = 0;
  std::vector<std::size_t> fine_rows;       // Among those: each is on a branch whose flow floats would spoil.
  std::vector<grid::BranchIndex> branches;  // Those whose flows the cell gives.
  std::vector<std::pair<std::int32_t, std::int32_t>> ends;  // Each one's from and to bus, among `buses`.

 private:
  struct TapPlan {
    wire::CellTaps taps;                  // A section that isn't needed is empty.
    std::vector<std::uint8_t> has_tap{};  // One for each of `branches`.
  };

  void plan_flows();
  [[nodiscard]] wire::Switched moved_ends_in(ByteView estimate, const wire::Switched& all) const;

  bool with_flows_, with_claims_;
  std::vector<std::int32_t> record_rows_;  // Of `buses`.
  wire::Layout layout_;                    // A chunk that isn't needed is empty.
  std::array<TapPlan, 2> taps_;            // For the estimates before revision 6, and for the rest.
  std::set<std::pair<estimation::Subject, std::int32_t>> subjects_;
};

// It keeps its plans for the last model. One thread at a time.
class BusPicker {
 public:
  explicit BusPicker(Picks picks) : picks_(std::move(picks)) {}

  [[nodiscard]] const Picks& picks() const { return picks_; }

  // Both throw Malformed. This is the store's part.
  [[nodiscard]] Bytes pick_block(const site::Site& site, ByteView encoded);
  // And this the reader's, for an item that is picked or whole. No plan means that the site lacks its model.
  std::pair<PickedEstimate, std::shared_ptr<const PickPlan>> read(const site::Site& site, CellId cell,
                                                                  const Item& item, site::Search search);

 private:
  Picks picks_;
  std::optional<Digest> hash_;
  grid::ModelPtr model_;
  std::map<CellId, std::shared_ptr<const PickPlan>> plans_;
};

}  // namespace meridian::archive
