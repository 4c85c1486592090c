#include <ranges>

#include "client/json.hpp"
#include "client/true_taps.hpp"
#include "estimation/finding_names.hpp"
#include "web/topology_queries.hpp"
#include "wire/estimate_record.hpp"

namespace meridian::web {
namespace {

using estimation::Reason;
using switching::Kind;

constexpr Duration archived_within = 300ms;
constexpr double ratio_gap_max = 0.02;  // Between SCADA's tap and the estimate's: over a step and its error.
constexpr double shift_gap_max_rad = to_radians(2);

// Each cell's latest estimate near a slot, as one.
struct Seen {
  Slot slot = 0;
  grid::ModelPtr model;
  wire::Switched switched;
  std::vector<estimation::Finding> findings;        // Of branches and buses, by the cells that own them.
  std::map<grid::BranchIndex, grid::TrueTap> taps;  // With no steps where the model states none.
  std::set<CellId> missing_cells;  // They have no such estimate, so nothing is known of their points.
};

void add_taps(const wire::EstimateRecord& record, Seen& seen) {
  for (std::size_t row = 0; row < record.taps.settings.size(); ++row) {
    const auto [ratio, shift_rad] = record.taps.settings[row];
    seen.taps[(*record.taps.transformers)[row].branch] = {{}, ratio, shift_rad};
  }
  const grid::Model& model = *seen.model;
  if (!model.network.equipment) return;
  // With the far ends of its tie lines.
  client::Estimate estimate{wire::Delivery{{}, {}, record.buses, record.taps, {}, record.switched}};
  std::vector<std::int32_t> numbers;
  for (const grid::BusIndex bus : model.cells.buses_of(record.cell))
    numbers.push_back(model.network.buses[bus].number);
  estimate.bus_numbers = client::share(numbers);
  const auto steps_of = [&](const wire::Transformer& transformer) {
    return std::make_shared<const grid::TapChangerSteps>(
        steps_on(*model.network.equipment, transformer.branch));
  };
  for (auto& [branch, tap] : client::true_taps(estimate, steps_of)) seen.taps[branch] = std::move(tap);
}

Seen read_seen(archive::ArchiveReader& archive, Slot slot) {
  const site::Site& site = *archive.site();
  std::map<CellId, Bytes> records;
  for (const Slot back : {Slot{0}, site.settings.rate.slots_in(500ms)}) {
    if (records.size() >= site.ready_model_at(slot)->cells.count()) break;
    archive.read_estimates(
        {std::max<Slot>(0, slot - back), slot + 1}, [&](Slot, std::uint32_t, ByteView bytes) {
          records[wire::decode_without_buses(bytes).cell].assign(bytes.begin(), bytes.end());
        });
  }
  if (records.empty()) throw HttpError(503, "the stores give no estimate of that time");
  Seen seen;
  for (const auto& [cell, bytes] : records) {
    const wire::EstimateRecord head = wire::decode_without_buses(bytes);
    if (!seen.model) {
      seen.model = site.find_model(head.model, head.slot, head.lineage);
      if (!seen.model) throw HttpError(503, "this gateway doesn't have the estimate's model");
      for (const grid::Bus& bus : seen.model->network.buses) seen.missing_cells.insert(bus.cell);
    }
    if (head.model != seen.model->hash) continue;
    seen.missing_cells.erase(cell);
    const wire::EstimateRecord record = wire::decode_estimate(bytes, *seen.model);
    const grid::CellMap& cells = seen.model->cells;
    seen.slot = std::max(seen.slot, record.slot);
    seen.switched.add(record.switched);
    for (estimation::Finding finding : record.findings) {
      // A voltage that shows a split is named in the place of its bus.
      if (finding.subject == estimation::Subject::channel && finding.reason == Reason::switches_disagree)
        finding = {estimation::Subject::zero_injection, seen.model->channels[finding.index].bus,
                   estimation::Verdict::flagged, finding.reason};
      if (names_a_bus(finding) && std::ranges::count(seen.findings, finding) > 0) continue;
      if (finding.subject == estimation::Subject::branch
              ? cells.cell_of_branch(finding.index) == cell
              : finding.reason == Reason::switches_disagree && cells.cell_of_bus(finding.index) == cell)
        seen.findings.push_back(finding);
    }
    add_taps(record, seen);
  }
  return seen;
}

class TopologyView {
 public:
  TopologyView(const Seen& seen, std::vector<switching::Report> reports)
      : seen_(seen),
        network_(seen.model->network),
        equipment_(network_.equipment.get()),
        state_(seen.switched.state()),
        arrangement_(grid::arrange(*seen.model, state_)),
        reports_(std::move(reports)) {}

  [[nodiscard]] const switching::Report* report_of(switching::PointId id) const {
    const auto found = std::ranges::equal_range(reports_, id, {}, &switching::Report::point);
    return found.empty() ? nullptr : &found.front();
  }

  [[nodiscard]] bool is_as_modelled(const switching::Point& point) const {
    const switching::Report* report = report_of(point.id);
    return position_of(point) == nullptr &&
           (point.kind <= Kind::branch || report == nullptr || report->value == point.modelled);
  }

  // A cell's estimates have the positions of all that touches its buses.
  [[nodiscard]] bool is_known(const switching::Point& point) const {
    const auto [from, to] = equipment_ != nullptr ? nodes_of(point)
                                                  : std::pair(network_.branches[point.index].from,
                                                              network_.branches[point.index].to);
    return is_known(from) || is_known(to) || position_of(point) != nullptr;
  }

  [[nodiscard]] bool is_in(const switching::Point& point, std::int32_t substation) const {
    const auto [from, to] = nodes_of(point);
    return equipment_->nodes[from].substation == substation || equipment_->nodes[to].substation == substation;
  }

  // A switch is as the estimate had it. Its report adds the source's time, if it still says the same.
  [[nodiscard]] Json describe(const switching::Point& point) const {
    constexpr std::array qualities{"good", "doubtful", "invalid"};
    Json entry = identify(point);
    const grid::Position* position = position_of(point);
    const switching::Report* report =
        position != nullptr && position->is_signed ? nullptr : report_of(point.id);
    double value = position != nullptr ? position->value : point.modelled;
    if (point.kind <= Kind::branch && report != nullptr && report->value != value) report = nullptr;
    if (report != nullptr) value = report->value;
    if (point.kind <= Kind::branch) entry["closed"] = value != 0;
    // The operator sets a ratio, and not a step.
    if (point.kind == Kind::ratio || (point.kind == Kind::tap && position != nullptr)) {
      entry["ratio"] = std::round(value * 1e6) / 1e6;
    } else if (point.kind > Kind::branch) {
      entry["position"] = std::lround(value);
    }
    if (const auto step = estimated_step(point)) entry["estimated_position"] = *step;
    entry["source"] = position != nullptr && position->is_signed ? "operator"
                      : position != nullptr || report != nullptr ? "scada"
                                                                 : "model";
    entry["quality"] = qualities.at(static_cast<std::size_t>(position != nullptr ? position->quality
                                                             : report != nullptr ? report->quality
                                                                                 : grid::Quality::good));
    entry["time"] = report != nullptr ? Json(format_time(report->time)) : Json();
    return entry;
  }

  [[nodiscard]] Json describe_nodes(std::int32_t substation) const {
    Json nodes = Json::array();
    for (grid::NodeIndex index = 0; index < std::ssize(equipment_->nodes); ++index) {
      const grid::Node& node = equipment_->nodes[index];
      if (node.substation != substation) continue;
      if (!is_known(index))
        throw HttpError(503, "the stores give no estimate of that substation's cell for that time");
      const grid::BusIndex bus = bus_of_node(*seen_.model, *arrangement_, index);
      nodes.push_back({{"number", node.number},
                       {"name", node.label.name},
                       {"kv", network_.buses[node.bus].base_kv},
                       {"bus_bar", node.is_bus_bar},
                       {"bus", bus < 0 ? Json() : Json(wire::number_of(*seen_.model, *arrangement_, bus))}});
    }
    return nodes;
  }

  [[nodiscard]] Json disagreements(std::span<const switching::Point> points) const {
    Json list = Json::array();
    const auto add = [&](Json entry, const std::string& reported, std::string_view readings) {
      entry.update({{"reported", reported}, {"readings", readings}});
      list.push_back(std::move(entry));
    };
    for (const estimation::Finding& finding : seen_.findings) {
      if (wire::follows_from(*arrangement_, finding)) continue;
      if (finding.subject == estimation::Subject::branch) {
        add(identify({0, Kind::branch, finding.index}), said_of(finding.index), to_string(finding.reason));
      } else {
        add({{"kind", "bus"},
             {"name", name_of(*seen_.model, finding).channel},
             {"bus_name", seen_.model->network.buses[finding.index].name},
             {"substation", substation_at(finding.index)}},
            "its switches", to_string(finding.reason));
      }
    }
    for (const switching::Point& point : points) {
      const switching::Report* report =
          point.kind == Kind::tap || point.kind == Kind::ratio ? report_of(point.id) : nullptr;
      if (report == nullptr || report->quality == grid::Quality::invalid) continue;
      const auto estimated = seen_.taps.find(branch_of(point));
      if (estimated == seen_.taps.end()) continue;
      const auto& [steps, ratio, shift_rad] = estimated->second;
      if (is_far_from(point, report->value, estimated->second))
        add(identify(point), fmt::format("{:g}", report->value),
            fmt::format("ratio {:.4f}, shift {:.1f} degrees", ratio, to_degrees(shift_rad)));
    }
    return list;
  }

 private:
  [[nodiscard]] const grid::Position* position_of(const switching::Point& point) const {
    if (point.kind == Kind::shunt) return nullptr;
    return state_.find(point.kind == Kind::switch_  ? grid::Device::switch_
                       : point.kind == Kind::branch ? grid::Device::branch
                                                    : grid::Device::tap,
                       branch_of(point));
  }

  // Without equipment, a bus is its own node.
  [[nodiscard]] bool is_known(grid::NodeIndex node) const {
    return !seen_.missing_cells.contains(
        network_.buses[equipment_ != nullptr ? equipment_->nodes[node].bus : node].cell);
  }

  [[nodiscard]] grid::BranchIndex branch_of(const switching::Point& point) const {
    return point.kind == Kind::tap ? equipment_->taps[point.index].branch : point.index;
  }

  // Another tap changer on the branch may move the other of ratio and shift.
  [[nodiscard]] bool is_far_from(const switching::Point& point, float value,
                                 const grid::TrueTap& estimated) const {
    if (point.kind == Kind::ratio) return std::abs(estimated.ratio - value) > ratio_gap_max;
    const grid::Steps<grid::TapStep>& steps = equipment_->taps[point.index].steps;
    if (!steps.has(std::lround(value))) return true;
    const grid::TapStep& step = steps.at(static_cast<std::int32_t>(std::lround(value)));
    return steps.values.front().shift_rad != steps.values.back().shift_rad
               ? std::abs(estimated.shift_rad - step.shift_rad) > shift_gap_max_rad
               : std::abs(estimated.ratio - step.tap) > ratio_gap_max;
  }

  [[nodiscard]] std::optional<std::int32_t> estimated_step(const switching::Point& point) const {
    const auto estimated = point.kind == Kind::tap ? seen_.taps.find(branch_of(point)) : seen_.taps.end();
    if (estimated == seen_.taps.end() || estimated->second.steps.empty()) return std::nullopt;
    const auto earlier = std::span(equipment_->taps).first(point.index);
    return estimated->second.steps.at(std::ranges::count(earlier, estimated->first, &grid::Tap::branch));
  }

  [[nodiscard]] std::pair<grid::NodeIndex, grid::NodeIndex> nodes_of(const switching::Point& point) const {
    if (point.kind == Kind::switch_)
      return {equipment_->switches[point.index].from, equipment_->switches[point.index].to};
    if (point.kind == Kind::shunt)
      return {equipment_->shunts[point.index].node, equipment_->shunts[point.index].node};
    return {equipment_->branches[branch_of(point)].from, equipment_->branches[branch_of(point)].to};
  }

  [[nodiscard]] Json substation_at(grid::NodeIndex node) const {
    return equipment_ != nullptr ? Json(equipment_->substations[equipment_->nodes[node].substation].name)
                                 : Json();
  }

  [[nodiscard]] Json identify(const switching::Point& point) const {
    constexpr std::array kinds{"switch", "branch", "tap", "shunt", "tap"};
    constexpr std::array types{"breaker", "disconnector", "load break", "other", "terminal"};
    Json entry{{"kind", kinds.at(static_cast<std::size_t>(point.kind))}};
    if (equipment_ == nullptr) {
      const grid::Branch& branch = network_.branches[point.index];
      entry.update(
          {{"name", estimation::name_of(*seen_.model, {estimation::Subject::branch, point.index}).channel},
           {"from", network_.buses[branch.from].number},
           {"to", network_.buses[branch.to].number}});
      return entry;
    }
    const grid::Label& label = point.kind == Kind::switch_  ? equipment_->switches[point.index].label
                               : point.kind == Kind::branch ? equipment_->branches[point.index].label
                               : point.kind == Kind::tap    ? equipment_->taps[point.index].label
                                                            : equipment_->shunts[point.index].label;
    const auto [from, to] = nodes_of(point);
    entry.update({{"id", label.id},
                  {"name", label.name},
                  {"substation", substation_at(from)},
                  {"from", equipment_->nodes[from].number},
                  {"to", equipment_->nodes[to].number}});
    if (point.kind == Kind::switch_)
      entry["type"] = types.at(static_cast<std::size_t>(equipment_->switches[point.index].kind));
    return entry;
  }

  [[nodiscard]] std::string said_of(grid::BranchIndex branch) const {
    constexpr std::array words{"open", "closed", "unknown"};
    if (const auto report = wire::report_on(*arrangement_, branch))
      return words.at(static_cast<std::size_t>(*report));
    return words[network_.branches[branch].in_service !=
                         std::ranges::binary_search(arrangement_->switched, branch)
                     ? 1
                     : 0];
  }

  const Seen& seen_;
  const grid::Network& network_;
  const grid::Equipment* equipment_;
  grid::SwitchingState state_;
  grid::ArrangementPtr arrangement_;
  std::vector<switching::Report> reports_;
};

// -1 if none is asked for.
std::int32_t substation_of(const Request& request, std::span<const grid::Label> substations) {
  if (!request.has("substation")) return -1;
  const auto found =
      std::ranges::find_if(substations, [text = request.text("substation")](const grid::Label& label) {
        return label.name == text || label.id == text;
      });
  if (found == substations.end()) throw HttpError(404, "the model has no substation of that name");
  return static_cast<std::int32_t>(found - substations.begin());
}

}  // namespace

std::vector<switching::Report> TopologyQueries::reports_for(const site::Site& site,
                                                            const grid::ModelPtr& model, Slot slot) {
  std::vector<switching::Report> reports = feed().read(2s);
  const std::scoped_lock lock(lineage_mutex_);
  return lineage_of(model).follow(site, slot, std::move(reports));
}

void TopologyQueries::get(const Request& request, Answer& answer) {
  request.allow_only({"time", "substation", "all"});
  const SlotRate rate = request.site->settings.rate;
  const Instant now = request.asked_at.value_or(wall_clock());
  const bool wants_all = request.flag("all");
  feed();  // It dials while the estimates are read.
  const Seen seen = read_seen(
      answer.archive(), rate.nearest(request.has("time") ? request.time("time") : now - archived_within));
  const Instant time = rate.time_of(seen.slot);
  std::vector<switching::Report> reports = reports_for(*request.site, seen.model, seen.slot);
  // The stores keep only each point's newest.
  if (request.has("time"))
    std::erase_if(reports, [&](const switching::Report& report) { return report.time > time; });
  const switching::FeedState feeders = switching::Feeders(*request.site).state_in(reports);
  const TopologyView view(seen, std::move(reports));
  const auto points = points_of(seen.model);
  const grid::Equipment* equipment = seen.model->network.equipment.get();
  const auto substations =
      equipment != nullptr ? std::span(equipment->substations) : std::span<const grid::Label>{};
  const std::int32_t substation = substation_of(request, substations);

  Json whole{{"time", format_time(time)},
             {"model", to_hex(seen.model->hash)},
             {"switching", seen.switched.code.empty() ? Json() : Json(to_hex(sha256(seen.switched.code)))},
             {"feed", feeders.describe(time)},
             {"missing_cells", seen.missing_cells},
             {"points", Json::array()},
             {"substations", Json::array()},
             {"sections", Json::parse(client::to_json(seen.switched.sections))},
             {"disagreements", view.disagreements(points->all())}};
  for (const switching::Point& point : points->all()) {
    if (!view.is_known(point)) continue;
    if (substation >= 0 ? view.is_in(point, substation) : wants_all || !view.is_as_modelled(point))
      whole["points"].push_back(view.describe(point));
  }
  for (const grid::Label& label : substations) whole["substations"].push_back(label.name);
  if (substation >= 0) whole["nodes"] = view.describe_nodes(substation);
  answer.write(whole);
}

}  // namespace meridian::web
