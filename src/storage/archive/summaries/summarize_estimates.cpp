#include "archive/bus_picker.hpp"
#include "archive/summaries/summarize_signals.hpp"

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
    for (std::size_t row = 0; row < sums_.size(); ++row)
      count_value(sums_[row], buses.status_at(row), buses.magnitude_pu[row], buses.angle_deg[row]);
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
                                 const OnSummary& visit, std::span<const grid::Signal> signals) {
  const site::Site& site = *reader.site();
  const Picks picks{.buses = {buses.begin(), buses.end()}, .all_buses = buses.empty()};
  BusPicker picker(picks);
  BusSummaries summaries(intervals, visit);
  const std::vector<grid::Signal> own = signals_within(cell, signals, site, range);
  SignalSummaries of_signals(site, own, cell, intervals, visit);
  bool are_all_read = true;
  const auto add_last_version = [&](const Block& block) {
    try {
      const Item item = block[block.size() - 1];
      const auto [estimate, plan] = picker.read(site, cell, item, site::Search::thorough);
      plan ? summaries.add(item.slot, estimate.buses, plan) : void(are_all_read = false);
      if (plan && !own.empty()) are_all_read &= of_signals.add(item);
    } catch (const Malformed&) {
      are_all_read = false;
    }
  };
  Completeness completeness = reader.read_estimate_blocks(range, add_last_version, {cell},
                                                          picks.all_buses || !own.empty() ? nullptr : &picks);
  summaries.finish();
  of_signals.finish();
  if (!are_all_read) completeness.doubts.insert(model_unknown_doubt);
  return completeness;
}

}  // namespace meridian::archive
