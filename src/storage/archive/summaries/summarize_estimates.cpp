#include "archive/bus_picker.hpp"
#include "archive/summaries/summarize.hpp"

namespace meridian::archive {
namespace {

class BusSummaries {
 public:
  BusSummaries(Intervals intervals, const OnSummary& visit) : intervals_(intervals), visit_(visit) {}

  void add(Slot slot, const wire::BusColumns& buses, const std::shared_ptr<const PickPlan>& plan) {
    if (intervals_.at(slot) != interval_ || plan != plan_) {
      finish();
      interval_ = intervals_.at(slot);
      plan_ = plan;
      sums_.resize(plan->own_count);
    }
    for (std::size_t row = 0; row < sums_.size(); ++row) {
      using enum estimation::BusStatus;
      Sums& sums = sums_[row];
      const estimation::BusStatus status = buses.status_at(row);
      ++(status == unobservable ? sums.left_out : sums.count);
      if (status == unobservable) continue;
      if (status == contested || status == unchecked) ++sums.marked[status == contested ? 0 : 1];
      const double magnitude_pu = buses.magnitude_pu[row], angle_deg = buses.angle_deg[row];
      sums.magnitudes += magnitude_pu;
      sums.magnitude.widen({magnitude_pu, magnitude_pu});
      sums.directions += std::polar(1.0F, static_cast<float>(to_radians(angle_deg)));
      sums.angle_deg.widen({angle_deg, angle_deg});
    }
  }

  void finish() {
    Summary summary{{SignalSums{}}};
    for (std::size_t row = 0; row < sums_.size(); ++row) {
      summary.signals.front().sums = sums_[row];
      visit_(interval_, plan_->model->network.buses[plan_->buses[row]].number, summary);
    }
    sums_.clear();
  }

 private:
  Intervals intervals_;
  const OnSummary& visit_;
  std::int64_t interval_ = 0;
  std::shared_ptr<const PickPlan> plan_;
  std::vector<Sums> sums_;
};

}  // namespace

Completeness summarize_estimates(ArchiveReader& reader, SlotRange range, CellId cell,
                                 const std::set<std::int32_t>& buses, Intervals intervals,
                                 const OnSummary& visit) {
  const site::Site& site = *reader.site();
  const Picks picks{.buses = {buses.begin(), buses.end()}, .all_buses = buses.empty()};
  BusPicker picker(picks);
  BusSummaries summaries(intervals, visit);
  bool are_all_read = true;
  const auto add_last_version = [&](const Block& block) {
    try {
      const Item item = block[block.size() - 1];
      const auto [estimate, plan] = picker.read(site, cell, item, site::Search::thorough);
      plan ? summaries.add(item.slot, estimate.buses, plan) : void(are_all_read = false);
    } catch (const Malformed&) {
      are_all_read = false;
    }
  };
  Completeness completeness =
      reader.read_estimate_blocks(range, add_last_version, {cell}, picks.all_buses ? nullptr : &picks);
  summaries.finish();
  if (!are_all_read) completeness.doubts.insert(model_unknown_doubt);
  return completeness;
}

}  // namespace meridian::archive
