#include <ranges>

#include "archive/reader/picked_estimates.hpp"
#include "archive/reader/tables.hpp"
#include "client/derived.hpp"
#include "estimation/finding_names.hpp"
#include "gateway/delivery.hpp"
#include "web/queries.hpp"

namespace meridian::web {
namespace {

// A rest is what rounding to a float took off a value. Only buses on very short branches have such columns.
enum class Estimated : std::uint8_t { vm, va, sigma, bound, loose_bound, mw, mvar, vm_rest, va_rest };
constexpr std::array<std::string_view, 9> estimated_names{"vm", "va",   "sigma",   "bound",  "loose_bound",
                                                          "mw", "mvar", "vm_rest", "va_rest"};
constexpr std::array<std::string_view, 9> estimated_units{"pu", "degrees", "pu", "pu",     "pu",
                                                          "MW", "Mvar",    "pu", "degrees"};

// A table's texts are each status, then each for a dead bus, and then each for an open branch.
constexpr std::uint8_t status_count = static_cast<std::uint8_t>(estimation::BusStatus::unobservable) + 1;

std::vector<std::string> status_texts() {
  std::vector<std::string> texts;
  for (const char* remark : {"", "; dead", "; open"}) {
    for (std::uint8_t status = 0; status < status_count; ++status)
      texts.push_back(fmt::format("{}{}", to_string(estimation::BusStatus{status}), remark));
  }
  return texts;
}

// The rows of one cell under one model.
class CellRows {
 public:
  CellRows(const site::Site& site, std::shared_ptr<const archive::PickPlan> plan,
           const std::set<std::size_t>& quantities)
      : site_(site), plan_(std::move(plan)), quantities_(quantities), table_(make_table()) {
    if (!plan_->branches.empty()) calculator_.emplace(plan_->model);
  }

  [[nodiscard]] bool follows(const archive::PickPlan& plan) const {
    return plan.model->hash == plan_->model->hash;
  }
  archive::Table& table() { return table_; }

  void add(Slot slot, std::uint32_t version, const archive::PickedEstimate& estimate) {
    const wire::BusColumns& buses = estimate.buses;
    const client::FlowColumns flows = flows_of(estimate);
    table_.begin_row(slot, site_.settings.rate.time_of(slot));
    for (const std::size_t number : quantities_) {
      const auto quantity = static_cast<Estimated>(number);
      if (quantity >= Estimated::vm_rest) {
        const auto& rests = quantity == Estimated::vm_rest ? buses.magnitude_rest_pu : buses.angle_rest_deg;
        for (const std::size_t row : plan_->fine_rows) table_.add(rests.empty() ? 0 : rests[row]);
        continue;
      }
      for (std::size_t row = 0; quantity < Estimated::mw && row < plan_->own_count; ++row) {
        table_.add(quantity == Estimated::vm      ? buses.magnitude_pu[row]
                   : quantity == Estimated::va    ? buses.angle_deg[row]
                   : quantity == Estimated::sigma ? wire::widen(buses.sigma_pu[row])
                   : quantity == Estimated::bound ? wire::widen(buses.bound_pu[row])
                                                  : buses.loose_bound_at(row));
      }
      for (std::size_t row = 0; quantity >= Estimated::mw && row < flows.mw.size(); ++row)
        table_.add(quantity == Estimated::mw ? flows.mw[row] : flows.mvar[row]);
    }
    table_.add(static_cast<float>(version));
    for (const std::uint8_t status : std::span(buses.status).first(plan_->own_count))
      table_.add_code(
          status < wire::BusColumns::dead_bit ? status : status - wire::BusColumns::dead_bit + status_count);
    for (const std::uint8_t status : flows.status)
      table_.add_code(status < client::FlowColumns::open_bit
                          ? status
                          : status - client::FlowColumns::open_bit + 2 * status_count);
  }

 private:
  [[nodiscard]] archive::Table make_table() const {
    const grid::Model& model = *plan_->model;
    std::vector<archive::ColumnName> numbers, labels;
    const auto add_columns = [&](auto& columns, std::string_view quantity, std::string_view unit,
                                 bool of_branches) {
      for (std::size_t row = 0; row < (of_branches ? plan_->branches.size() : plan_->own_count); ++row) {
        columns.push_back(
            {std::string(quantity),
             of_branches
                 ? estimation::name_of(model, {estimation::Subject::branch, plan_->branches[row]}).channel
                 : std::to_string(model.network.buses[plan_->buses[row]].number),
             std::string(unit)});
      }
    };
    for (const std::size_t number : quantities_) {
      const auto quantity = static_cast<Estimated>(number);
      if (quantity < Estimated::vm_rest) {
        add_columns(numbers, estimated_names[number], estimated_units[number], quantity >= Estimated::mw);
        continue;
      }
      for (const std::size_t row : plan_->fine_rows) {
        numbers.push_back({std::string(estimated_names[number]),
                           std::to_string(model.network.buses[plan_->buses[row]].number),
                           std::string(estimated_units[number])});
      }
    }
    numbers.push_back({"version", fmt::format("cell {}", plan_->cell)});
    add_columns(labels, "status", "", false);
    add_columns(labels, "status", "", true);
    return {site_.settings.rate, numbers, labels, status_texts()};
  }

  client::FlowColumns flows_of(const archive::PickedEstimate& estimate) {
    client::FlowColumns flows;
    if (!calculator_) return flows;
    const auto moved = calculator_->moved_ends(estimate.switched, {});
    // This takes as long as the model is large, and most timestamps have the findings of the one before.
    if (!states_ || findings_ != estimate.findings || lone_copies_ != estimate.lone_copies ||
        !std::ranges::equal(moved_, std::views::keys(moved))) {
      moved_.assign(std::views::keys(moved).begin(), std::views::keys(moved).end());
      findings_ = estimate.findings;
      lone_copies_ = estimate.lone_copies;
      std::vector<wire::NamedFinding> named;
      named.reserve(findings_.size());
      for (const estimation::Finding& finding : findings_)
        named.push_back(gateway::name_finding(finding, *plan_->model, site_));
      states_ = calculator_->branch_states(named, moved, lone_copies_);
    }
    std::vector<estimation::BusState> buses;
    buses.reserve(estimate.buses.size());
    for (std::size_t row = 0; row < estimate.buses.size(); ++row) buses.push_back(estimate.buses.at(row));
    for (std::size_t row = 0; row < plan_->branches.size(); ++row) {
      const bool has_tap = estimate.has_tap[row] != 0;
      const wire::TapSetting tap =
          has_tap ? wire::TapSetting{estimate.ratios.at(row), estimate.shifts_rad.at(row)}
                  : wire::TapSetting{};
      const auto found = moved.find(plan_->branches[row]);
      const auto [from, to] = found != moved.end() ? found->second : client::FlowCalculator::MovedEnds{};
      calculator_->add_flow(plan_->branches[row], *states_, from.value_or(buses[plan_->ends[row].first]),
                            to.value_or(buses[plan_->ends[row].second]), has_tap ? &tap : nullptr, flows);
    }
    return flows;
  }

  const site::Site& site_;
  std::shared_ptr<const archive::PickPlan> plan_;
  const std::set<std::size_t>& quantities_;
  archive::Table table_;
  std::optional<client::FlowCalculator> calculator_;
  std::vector<wire::FindingRecord> findings_;
  std::vector<wire::LoneCopiesRecord> lone_copies_;
  std::vector<grid::BranchIndex> moved_;
  std::optional<client::FlowCalculator::BranchStates> states_;
};

std::vector<std::string> quantities_of(const Request& request, std::vector<std::string> otherwise) {
  return request.has("quantities") ? request.list("quantities") : std::move(otherwise);
}

}  // namespace

void get_reading_tables(const Request& request, Answer& answer) {
  request.allow_only({"from", "to", "stations", "channels", "units", "format", "quantities"});
  archive::Query query = query_of(request);
  query.exactly = {request.time("from"), request.time("to")};
  archive::export_tables(answer.archive(), query, quantities_of(request, {"magnitude", "angle"}),
                         [&](std::string_view bytes) { answer.write("application/octet-stream", bytes); });
}

void get_estimate_tables(const Request& request, Answer& answer) {
  request.allow_only({"from", "to", "buses", "format", "quantities", "corrections"});
  const site::Site& site = *request.site;
  const archive::SlotRange range = range_of(request);
  const bool takes_corrections = request.flag("corrections", true);
  const std::set<std::size_t> quantities =
      archive::choose_quantities(estimated_names, quantities_of(request, {"vm", "va"}));
  const std::vector<std::int32_t> asked = request.buses();

  std::set<std::int32_t> known;
  std::ignore = site.any_model_between(range.from, range.until, [&](const grid::Model& model) {
    for (const grid::Bus& bus : model.network.buses) known.insert(bus.number);
    return false;
  });
  for (const std::int32_t bus : asked) {
    if (!known.contains(bus)) throw Error("the model has no bus {}", bus);
  }
  if (!asked.empty()) known = {asked.begin(), asked.end()};
  archive::require_bearable_size(range, known.size());
  const auto wants = [&](auto... any) { return (quantities.contains(static_cast<std::size_t>(any)) || ...); };
  const archive::Picks picks{{known.begin(), known.end()},
                             wants(Estimated::mw, Estimated::mvar),
                             wants(Estimated::sigma, Estimated::bound, Estimated::loose_bound)};

  archive::ArchiveReader& reader = answer.archive();
  const archive::Sink sink = [&](std::string_view bytes) { answer.write("application/octet-stream", bytes); };
  const auto send = [&](archive::Table& table) {
    Bytes bytes;
    table.move_to(bytes);
    sink(as_text(bytes));
  };
  archive::begin_tables(site.settings.rate, range, sink);
  // A span without an estimate has its columns too.
  std::map<CellId, std::optional<CellRows>> cells;
  const grid::ModelPtr first_model = site.model_at(range.from);
  for (const CellId cell : archive::cells_of(picks, *first_model))
    send(cells[cell]
             .emplace(site, std::make_shared<const archive::PickPlan>(picks, first_model, cell), quantities)
             .table());

  const archive::Completeness completeness = archive::read_picks(
      reader, range, picks, takes_corrections ? archive::Versions::last : archive::Versions::first,
      [&](Slot slot, std::uint32_t version, const archive::PickedEstimate& estimate,
          const std::shared_ptr<const archive::PickPlan>& plan) {
        std::optional<CellRows>& rows = cells[plan->cell];
        if (rows && (rows->table().is_full() || !rows->follows(*plan))) send(rows->table());
        if (!rows || !rows->follows(*plan)) rows.emplace(site, plan, quantities);
        rows->add(slot, version, estimate);
      });
  for (auto& [cell, rows] : cells) send(rows->table());
  archive::end_tables(completeness, sink);
}

}  // namespace meridian::web
