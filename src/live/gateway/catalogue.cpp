#include "gateway/catalogue.hpp"

namespace meridian::gateway {
namespace {

constexpr std::size_t plain_cost = 4;  // A plain row takes as many bytes as this many buses of a chunk.
constexpr std::size_t whole_plans_max = 64;

bool is_whole(const wire::Filter& filter) {
  return filter.all_buses && filter.buses.empty() && filter.areas.empty();
}

}  // namespace

Catalogue::Catalogue(grid::ModelPtr model, const CellTest& serves)
    : model_(std::move(model)), finder_(*model_) {
  for (CellId cell = 1; cell <= model_->cells.count(); ++cell) {
    if (serves && !serves(cell)) continue;
    CellIndex& index =
        cells_.emplace(cell, CellIndex{wire::layout_of(*model_, cell), {*model_, cell}}).first->second;
    index.chunk_of_row.resize(model_->cells.buses_of(cell).size());
    for (std::uint32_t chunk = 0; chunk < index.layout->size(); ++chunk) {
      for (const std::int32_t row : (*index.layout)[chunk].rows) index.chunk_of_row[row] = chunk;
    }
  }
}

const wire::Layout& Catalogue::layout(CellId cell) const {
  if (!cells_.contains(cell)) throw Malformed("an estimate is of a cell that its model lacks");
  return *cells_.at(cell).layout;
}

FeedPlanPtr Catalogue::plan_for(const wire::Want& want, const CellTest& in_stripe) {
  const wire::Filter& filter = want.filter;
  std::vector<CellId> left_out;
  for (CellId cell = 1; in_stripe && cell <= model_->cells.count(); ++cell) {
    if (!in_stripe(cell)) left_out.push_back(cell);
  }
  if (!is_whole(filter)) return std::make_shared<const FeedPlan>(make_plan(want, left_out));
  if (whole_plans_.size() > whole_plans_max) whole_plans_.clear();
  FeedPlanPtr& plan = whole_plans_[{want.cells, left_out, filter.findings}];
  if (!plan) plan = std::make_shared<const FeedPlan>(make_plan(want, left_out));
  return plan;
}

FeedPlan Catalogue::make_plan(const wire::Want& want, std::span<const CellId> left_out) const {
  FeedPlan plan{finder_.select(want.filter, want.cells), {}, want.filter.findings, is_whole(want.filter)};
  plan.all_wanted = plan.selection.cells;
  std::erase_if(plan.selection.cells,
                [&](CellId cell) { return std::ranges::binary_search(left_out, cell); });
  std::vector<std::vector<grid::BusIndex>> by_cell(model_->cells.count() + 1);
  for (const grid::BusIndex bus : plan.selection.rows) by_cell[model_->cells.cell_of_bus(bus)].push_back(bus);
  wire::Plan message{model_->older_hash, model_->cells.count()};
  for (const CellId cell : plan.selection.cells) {
    if (cells_.contains(cell))
      message.cells.push_back(plan_cell(cell, by_cell[cell], want.filter.all_buses, plan.cells[cell]));
  }
  for (const wire::CellPlan& buses : message.cells) plan_taps(buses, plan.cells[buses.cell]);
  plan.message = std::make_shared<const Bytes>(encode(message));
  plan.bus_list = std::make_shared<const Bytes>(encode(wire::BusList{plan.selection.numbers}));
  return plan;
}

wire::CellPlan Catalogue::plan_cell(CellId cell, std::span<const grid::BusIndex> selected, bool with_far_ends,
                                    FeedPlan::Cell& plan) const {
  const CellIndex& index = cells_.at(cell);
  const auto buses = model_->cells.buses_of(cell);
  wire::CellPlan message{
      cell, {}, {selected.begin(), selected.end()}, static_cast<std::uint32_t>(selected.size())};
  if (with_far_ends) {
    std::ranges::copy_if(buses, std::back_inserter(message.positions),
                         [&](grid::BusIndex bus) { return model_->cells.cell_of_bus(bus) != cell; });
  }
  std::vector<bool> touched(index.layout->size());
  for (const grid::BusIndex bus : message.positions) {
    message.numbers.push_back(model_->network.buses[bus].number);
    plan.rows.push_back(static_cast<std::int32_t>(std::ranges::lower_bound(buses, bus) - buses.begin()));
    touched[index.chunk_of_row[plan.rows.back()]] = true;
  }
  plan.positions = client::share(selected);
  plan.numbers = client::share(std::span(message.numbers).first(message.own_count));
  std::size_t buses_in_chunks = 0;
  for (std::uint32_t chunk = 0; chunk < touched.size(); ++chunk) {
    if (touched[chunk]) buses_in_chunks += (*index.layout)[plan.chunks.emplace_back(chunk)].rows.size();
  }
  plan.as_chunks = buses_in_chunks < plain_cost * plan.rows.size();
  if (!plan.as_chunks) return message;

  std::vector<std::int32_t> row_in_piece(buses.size(), -1);
  for (std::int32_t row = 0; row < std::ssize(plan.rows); ++row) row_in_piece[plan.rows[row]] = row;
  for (const std::uint32_t chunk : plan.chunks) {
    message.chunks.push_back({chunk + 1, (*index.layout)[chunk]});
    for (std::int32_t& row : message.chunks.back().layout.rows) row = row_in_piece[row];
  }
  return message;
}

// A setting serves to work out a flow, which takes the voltages at both ends.
void Catalogue::plan_taps(const wire::CellPlan& buses, FeedPlan::Cell& plan) const {
  const wire::CellTaps& all = taps(buses.cell);
  std::vector<bool> held(model_->network.buses.size());
  for (const grid::BusIndex bus : buses.positions) held[bus] = true;
  wire::TapPlan message{model_->older_hash, buses.cell};
  std::vector<std::int32_t> row_in_piece;
  for (const wire::Transformer& transformer : *all.transformers) {
    const grid::Branch& branch = model_->network.branches[transformer.branch];
    const bool wanted = held[branch.from] && held[branch.to];
    row_in_piece.push_back(wanted ? static_cast<std::int32_t>(message.transformers.size()) : -1);
    if (wanted) message.transformers.push_back(transformer);
  }
  for (std::uint32_t number = 0; number < all.sections.size(); ++number) {
    const wire::TapLayout& layout = all.sections[number];
    if (std::ranges::all_of(layout.rows, [&](std::int32_t row) { return row_in_piece[row] < 0; })) continue;
    plan.tap_sections.push_back(number);
    message.sections.push_back({number, layout});
    for (std::int32_t& row : message.sections.back().layout.rows) row = row_in_piece[row];
  }
  if (!message.sections.empty()) plan.tap_messages.push_back(std::make_shared<const Bytes>(encode(message)));
  wire::TapSteps steps{message.model, message.cell};
  for (std::uint32_t row = 0; row < message.transformers.size(); ++row) {
    if (message.transformers[row].steps) steps.entries.push_back({row, *message.transformers[row].steps});
  }
  if (!steps.entries.empty()) plan.tap_messages.push_back(std::make_shared<const Bytes>(encode(steps)));
}

CataloguePtr Catalogues::find(const Digest& model) {
  const auto found =
      std::ranges::find(recent_, model, [](const CataloguePtr& one) { return one->model().hash; });
  if (found == recent_.end()) return nullptr;
  recent_.splice(recent_.begin(), recent_, found);
  return recent_.front();
}

CataloguePtr Catalogues::of(const grid::ModelPtr& model) {
  if (!find(model->hash)) add(std::make_shared<Catalogue>(model, serves));
  return recent_.front();
}

void Catalogues::add(CataloguePtr catalogue) {
  if (find(catalogue->model().hash)) return;
  recent_.push_front(std::move(catalogue));
  if (recent_.size() > kept) recent_.pop_back();
}

}  // namespace meridian::gateway
