#include "web/rendering.hpp"

#include "client/json.hpp"
#include "client/true_taps.hpp"
#include "grid/cell_model.hpp"
#include "grid/topology.hpp"
#include "site/history/signals.hpp"

namespace meridian::web {
namespace {

template <Message M>
std::string framed(const M& message) {
  return std::string(as_text(encode(ByteView(encode(message)))));
}

TapColumns columns_of(const wire::Taps& taps) {
  TapColumns columns;
  for (std::size_t row = 0; row < taps.settings.size(); ++row) {
    columns.branches.push_back((*taps.transformers)[row].branch);
    columns.ratios.push_back(taps.settings[row].ratio);
    columns.shifts_deg.push_back(to_degrees(taps.settings[row].shift_rad));
  }
  return columns;
}

TrueTapColumns columns_of(const std::map<grid::BranchIndex, grid::TrueTap>& taps) {
  TrueTapColumns columns;
  for (const auto& [branch, tap] : taps) {
    columns.branches.push_back(branch);
    columns.ratios.push_back(tap.ratio);
    columns.shifts_deg.push_back(to_degrees(tap.shift_rad));
    columns.steps.push_back(tap.steps);
  }
  return columns;
}

MovedBranches moved_branches(const client::FlowColumns& flows, const grid::Network& network) {
  MovedBranches moved;
  for (grid::BranchIndex index = 0; index < std::ssize(network.branches); ++index) {
    const auto [from, to] = flows.ends[index];
    if (from == network.branches[index].from && to == network.branches[index].to) continue;
    moved.branches.push_back(index);
    moved.from.push_back(from);
    moved.to.push_back(to);
  }
  return moved;
}

ClosedCouplers couplers_in(const grid::Structure& structure) {
  ClosedCouplers couplers;
  for (const auto [first, second] : structure.merged) couplers.entries.push_back({first, second, false});
  for (const auto [first, second] : structure.said_joined) couplers.entries.push_back({first, second, true});
  return couplers;
}

}  // namespace

Rendering::Rendering(const Request& request)
    : filter_(request.filter()),
      binary_(request.text("format", "json") == "binary"),
      with_flows_(request.flag("flows")),
      angle_buses_(request.buses("angles")),
      rate_(request.site->settings.rate),
      meter_(site::signals_named(*request.site, request.list("signals"))) {
  for (const std::int32_t cell : request.numbers("cells", 1, grid::cells_max)) cells_.push_back(cell);
  if (!binary_ && request.text("format", "json") != "json") throw Error("format takes json or binary");
  if (angle_buses_.size() == 1)
    throw Error("angles takes a reference bus, then the buses to compare with it");
  if (binary_ && !angle_buses_.empty()) throw Error("angles needs format=json");
  if (binary_ && !meter_.signals().empty()) throw Error("signals needs format=json");
  const Instant time = request.has("from")   ? request.time("from")
                       : request.has("time") ? request.time("time")
                                             : wall_clock();
  adopt(request.site->model_at(rate_.nearest(time)));
  // One bus may have been added within the span, and another removed.
  wire::Filter unmet = filter_;
  unmet.buses.insert(unmet.buses.end(), angle_buses_.begin(), angle_buses_.end());
  const auto has_the_rest = [&](const grid::Model& model) {
    const grid::Topology topology(model.network);
    std::erase_if(unmet.buses, [&](std::int32_t bus) { return topology.find_bus(bus) >= 0; });
    return gateway::select_buses(unmet, model, cells_).unknown.empty();
  };
  if ((!selection_.unknown.empty() || std::ranges::count(angle_rows_, -1) > 0) && request.has("to") &&
      request.site->any_model_between(rate_.nearest(time), rate_.nearest(std::max(time, request.time("to"))),
                                      has_the_rest))
    return;
  if (!selection_.unknown.empty()) throw Error("{}", selection_.unknown);
  for (std::size_t i = 0; i < angle_rows_.size(); ++i) {
    if (angle_rows_[i] < 0) throw Error("the model has no bus {}", angle_buses_[i]);
  }
}

void Rendering::adopt(const grid::ModelPtr& model) {
  if (model_ && model_->hash == model->hash) return;
  model_ = model;
  selection_ = gateway::select_buses(filter_, *model, cells_);
  calculator_.reset();
  signals_cells_.clear();
  for (std::size_t at = 0; at < meter_.signals().size(); ++at) {
    if (const auto& plan = meter_.plans_under(model)[at])
      signals_cells_.insert(plan->cells.begin(), plan->cells.end());
  }
  angle_rows_.clear();
  if (angle_buses_.empty()) return;
  const grid::Topology topology(model->network);
  for (const std::int32_t number : angle_buses_) angle_rows_.push_back(topology.find_bus(number));
}

std::vector<CellId> Rendering::cells() const {
  const grid::CellMap& map = model_->cells;
  std::set<CellId> needed(selection_.cells.begin(), selection_.cells.end());
  for (const grid::BusIndex row : angle_rows_) needed.insert(map.cell_of_bus(std::max(row, 0)));
  const auto& branches = model_->network.branches;
  for (grid::BranchIndex branch = 0; with_flows_ && cells_.empty() && branch < std::ssize(branches);
       ++branch) {
    if (std::ranges::binary_search(selection_.rows, branches[branch].to))
      needed.insert(map.cell_of_branch(branch));
  }
  if (!angle_rows_.empty() && cells_.empty())
    needed = client::with_cells_between(*model_, angle_rows_, needed);
  if (cells_.empty()) needed.insert(signals_cells_.begin(), signals_cells_.end());
  return needed.size() == map.count() ? std::vector<CellId>{} : std::vector(needed.begin(), needed.end());
}

std::string Rendering::preamble(const site::Settings& settings) const {
  return binary_ ? framed(gateway::make_welcome(settings, wall_clock())) : "";
}

std::string Rendering::bus_list(const grid::ModelPtr& model) {
  adopt(model);
  return binary_ ? framed(wire::BusList{selection_.numbers}) : "";
}

std::string Rendering::render(const client::Estimate& whole, const grid::ModelPtr& model) {
  adopt(model);
  if ((with_flows_ || !angle_rows_.empty()) && !calculator_) calculator_.emplace(model);
  client::Estimate part = gateway::narrow(whole, selection_, *model, filter_.findings);
  if (binary_ && with_flows_ && couplers_of_ != std::tie(model->hash, whole.switched.code)) {
    couplers_of_ = {model->hash, whole.switched.code};
    couplers_ = couplers_in(client::closed_couplers(*model, whole.switched.code));
  }
  if (binary_) return render_binary(whole, std::move(part));
  std::string line = client::to_json(part, names_.of(model));
  line.pop_back();
  if (with_flows_) line += R"(,"flows":)" + to_text(describe_flows(whole));
  if (!angle_rows_.empty()) line += R"(,"angles":)" + to_text(describe_angles(whole));
  if (!meter_.signals().empty()) line += R"(,"signals":)" + meter_.describe(whole, model);
  return line + "}\n";
}

net::Chunk Rendering::render_live(const client::Estimate& whole, const grid::ModelPtr& model) {
  net::SharedText text = net::share(render(whole, model));
  if (binary_ || whole.mark != wire::Mark::first || whole.overdue) return {std::move(text)};
  return {std::move(text), whole.due, [](std::string_view ending) {
            return std::string(ending.substr(0, ending.rfind('}'))) + ",\"overdue\":true}\n";
          }};
}

// A first record fits the bus list that stands, with no value for a skipped cell's buses. A correction of one
// cell has a list of its own.
std::string Rendering::render_binary(const client::Estimate& whole, client::Estimate part) const {
  const bool partial = part.buses.size() != selection_.rows.size();
  const bool relisted = partial && part.mark != wire::Mark::first;
  if (partial && !relisted) part.buses = client::in_model_order(whole, *model_).take(selection_.rows);
  std::string bytes = relisted ? framed(wire::BusList{*part.bus_numbers}) : "";
  Cells cells;
  for (const client::CellOutcome& one : part.cells)
    cells.entries.push_back({one.cell, one.version, one.digest, one.by, one.skip_reason});
  if (!cells.entries.empty()) bytes += framed(cells);
  bytes += framed(LooseBounds{part.buses.loose_bound_pu});
  if (!part.islands.empty()) bytes += framed(SplitAreas{part.islands});
  if (!part.taps.settings.empty()) bytes += framed(columns_of(part.taps));
  if (const auto stepped = client::true_taps(part); !stepped.empty()) bytes += framed(columns_of(stepped));
  bytes += framed<wire::Delivery>(part);
  if (with_flows_) {
    client::FlowColumns flows = calculator_->flows(whole);
    if (!whole.switched.moved_ends.empty()) bytes += framed(moved_branches(flows, model_->network));
    if (!couplers_.entries.empty()) bytes += framed(couplers_);
    bytes += framed(Flows{std::move(flows)});
  }
  return relisted ? bytes + framed(wire::BusList{selection_.numbers}) : bytes;
}

std::string Rendering::render(const client::Skipped& skipped, Slot until_slot) const {
  if (binary_) return framed(wire::Skip{skipped.slot, until_slot, skipped.by, skipped.reason});
  std::string lines;
  for (client::Skipped one = skipped; one.slot < until_slot; one.slot += filter_.every) {
    one.time = rate_.time_of(one.slot);
    lines += client::to_json(one) + "\n";
  }
  return lines;
}

std::string Rendering::render(wire::MissedCorrections missed) const {
  return binary_ ? framed(missed) : client::to_json(missed) + "\n";
}

Json Rendering::describe_flows(const client::Estimate& whole) const {
  const grid::Network& network = model_->network;
  const client::FlowColumns flows = calculator_->flows(whole);
  const std::vector<const wire::TapSetting*> taps = whole.taps.by_branch(network.branches.size());
  const auto stepped = client::true_taps(whole);
  std::vector<bool> selected(network.buses.size());
  for (const grid::BusIndex row : selection_.rows) selected[row] = true;
  Json list = Json::array();
  for (std::size_t index = 0; index < network.branches.size(); ++index) {
    const grid::Branch& branch = network.branches[index];
    if (!selected[branch.from] && !selected[branch.to]) continue;
    // A correction is of one cell, and says nothing of the others' flows.
    if (whole.mark != wire::Mark::first && whole.cells.size() == 1 &&
        model_->cells.cell_of_branch(static_cast<grid::BranchIndex>(index)) != whole.first_cell())
      continue;
    const auto status =
        static_cast<estimation::BusStatus>(flows.status[index] & ~client::FlowColumns::open_bit);
    Json& entry = list.emplace_back(Json{{"bus", network.buses[branch.from].number},
                                         {"to_bus", network.buses[branch.to].number},
                                         {"circuit", branch.circuit},
                                         {"status", to_string(status)}});
    if (const std::string name = names_.branch(grid::key_of(network, static_cast<grid::BranchIndex>(index)));
        !name.empty())
      entry["name"] = name;
    if ((flows.status[index] & client::FlowColumns::open_bit) != 0) entry["open"] = true;
    if (!std::isnan(flows.mw[index])) entry.update({{"mw", flows.mw[index]}, {"mvar", flows.mvar[index]}});
    if (!std::isnan(flows.mw[index]) && taps[index] != nullptr)
      entry.update({{"ratio", taps[index]->ratio}, {"shift", to_degrees(taps[index]->shift_rad)}});
    const auto found = stepped.find(static_cast<grid::BranchIndex>(index));
    if (std::isnan(flows.mw[index]) || found == stepped.end()) continue;
    const auto& [steps, ratio, shift_rad] = found->second;
    entry.update({{"steps", steps}, {"true_ratio", ratio}, {"true_shift", to_degrees(shift_rad)}});
  }
  return list;
}

Json Rendering::describe_angles(const client::Estimate& whole) const {
  const auto state_of = [&](std::size_t i) {
    const std::int32_t row =
        whole.bus_positions ? grid::position_in(*whole.bus_positions, angle_rows_[i]) : angle_rows_[i];
    return row < 0 ? estimation::BusState{} : whole.buses.at(row);
  };
  const client::Islands islands =
      calculator_->islands(calculator_->flows(whole), whole.findings, whole.cells);
  Json list = Json::array();
  for (std::size_t i = 1; i < angle_rows_.size(); ++i) {
    const auto [status, degrees] =
        client::angle_between(state_of(i), state_of(0), islands.tie(angle_rows_[i], angle_rows_[0]));
    list.push_back({{"bus", angle_buses_[i]}, {"reference", angle_buses_[0]}, {"status", to_string(status)}});
    if (!names_.bus(angle_buses_[i]).empty()) list.back()["name"] = names_.bus(angle_buses_[i]);
    if (!std::isnan(degrees)) list.back()["degrees"] = degrees;
  }
  return list;
}

}  // namespace meridian::web
