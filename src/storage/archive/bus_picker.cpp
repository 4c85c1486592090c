#include "archive/bus_picker.hpp"

#include "archive/block_codec.hpp"

namespace meridian::archive {
namespace {

// Sends each row of a chunk or a tap section to `new_rows[row]`. One that then has none is emptied.
void redirect(auto& layout, const std::vector<std::int32_t>& new_rows) {
  for (std::int32_t& row : layout.rows) row = new_rows[row];
  if (std::ranges::all_of(layout.rows, [](std::int32_t row) { return row < 0; })) layout = {};
}

}  // namespace

std::set<CellId> cells_of(const Picks& picks, const grid::Model& model) {
  const grid::Network& network = model.network;
  std::set<CellId> cells;
  for (grid::BusIndex bus = 0; bus < std::ssize(network.buses); ++bus) {
    if (picks.includes(network.buses[bus])) cells.insert(model.cells.cell_of_bus(bus));
  }
  for (grid::BranchIndex branch = 0; picks.with_flows && branch < std::ssize(network.branches); ++branch) {
    if (picks.includes(network.buses[network.branches[branch].to]))
      cells.insert(model.cells.cell_of_branch(branch));
  }
  return cells;
}

PickPlan::PickPlan(const Picks& picks, grid::ModelPtr whole, CellId of_cell)
    : model(std::move(whole)),
      cell(of_cell),
      with_flows_(picks.with_flows),
      with_claims_(picks.with_claims),
      layout_(*wire::layout_of(*model, cell)),
      taps_{{{{*model, cell, estimation::Revision::v0_5}}, {{*model, cell}}}} {
  const grid::Network& network = model->network;
  const auto in_record = model->cells.buses_of(cell);
  const auto is_asked_for = [&](grid::BusIndex bus) { return picks.includes(network.buses[bus]); };
  std::vector<std::int32_t> places(in_record.size(), -1);  // Of the record's rows, among `buses`.
  const auto place_of = [&](grid::BusIndex bus) {
    const auto row = static_cast<std::int32_t>(std::ranges::lower_bound(in_record, bus) - in_record.begin());
    if (places.at(row) >= 0) return places[row];
    record_rows_.push_back(row);
    buses.push_back(bus);
    return places[row] = static_cast<std::int32_t>(buses.size() - 1);
  };
  for (const grid::BusIndex bus : in_record) {
    if (model->cells.cell_of_bus(bus) == cell && is_asked_for(bus)) place_of(bus);
  }
  own_count = buses.size();
  constexpr double spoilt_flow_mva = 0.5;
  std::set<grid::BusIndex> fine;
  for (const grid::Branch& branch : model->network.branches) {
    if (2 * wire::float_error_pu * model->network.base_mva > spoilt_flow_mva * std::abs(branch.impedance_pu))
      fine.insert({branch.from, branch.to});
  }
  for (std::size_t row = 0; row < own_count; ++row) {
    if (fine.contains(buses[row])) fine_rows.push_back(row);
  }
  for (grid::BranchIndex index = 0; with_flows_ && index < std::ssize(network.branches); ++index) {
    const grid::Branch& branch = network.branches[index];
    if (model->cells.cell_of_branch(index) != cell || !(is_asked_for(branch.from) || is_asked_for(branch.to)))
      continue;
    branches.push_back(index);
    const std::int32_t from = place_of(branch.from);
    ends.emplace_back(from, place_of(branch.to));
  }
  for (wire::ChunkLayout& chunk : layout_) redirect(chunk, places);
  plan_flows();
}

void PickPlan::plan_flows() {
  const auto place_of = [this](grid::BranchIndex branch) {
    const auto found = std::ranges::equal_range(branches, branch);
    return found.empty() ? -1 : static_cast<std::int32_t>(found.begin() - branches.begin());
  };
  for (auto& [taps, has_tap] : taps_) {
    has_tap.resize(branches.size());
    std::vector<std::int32_t> places;
    for (const wire::Transformer& transformer : *taps.transformers) {
      if (places.emplace_back(place_of(transformer.branch)) >= 0) has_tap[places.back()] = 1;
    }
    for (wire::TapLayout& section : taps.sections) redirect(section, places);
  }

  using estimation::Subject;
  for (const grid::BranchIndex branch : branches) subjects_.emplace(Subject::branch, branch);
  const auto add_witnesses = [&](Subject subject, const auto& witnesses) {
    for (std::int32_t index = 0; index < std::ssize(witnesses); ++index) {
      if (place_of(witnesses[index].branch) >= 0)
        subjects_.insert({{subject, index}, {Subject::station, witnesses[index].station}});
    }
  };
  add_witnesses(Subject::channel, model->channels);
  add_witnesses(Subject::breaker, model->breakers);
}

PickedEstimate PickPlan::pick(ByteView estimate) const {
  PickedEstimate picked{model->hash};
  picked.has_tap.resize(branches.size());
  const auto take_findings = [&](const auto& findings) {
    for (const estimation::Finding& finding : findings) {
      if (subjects_.contains({finding.subject, finding.index})) picked.findings.push_back({finding});
    }
  };
  if (kind_of(estimate) == wire::plain_format) {
    const wire::EstimateRecord record = wire::decode_estimate(estimate, *model);
    picked.buses = record.buses.take(record_rows_);
    take_findings(record.findings);
    return picked;
  }

  const wire::CompactRecord record(estimate);
  const auto& [taps, has_tap] =
      record.summary.revision < estimation::Revision::v0_6 ? taps_.front() : taps_.back();
  record.check_fit(layout_, taps);
  const std::vector<ByteView> sections = record.split();
  picked.lineage = record.summary.lineage;
  picked.buses.resize(buses.size());
  const auto decode_chunk = with_claims_ ? wire::decode_chunk : wire::decode_voltages;
  for (std::size_t chunk = 0; chunk < layout_.size(); ++chunk) {
    if (!layout_[chunk].rows.empty())
      decode_chunk(layout_[chunk], record.summary.revision, sections[chunk + 1], picked.buses);
  }
  if (!with_flows_ && fine_rows.empty()) {
    picked.buses.magnitude_rest_pu.clear();
    picked.buses.angle_rest_deg.clear();
  }
  if (!with_flows_) return picked;

  take_findings(wire::decode_findings(sections.front()));
  if (record.is_extended()) {
    wire::IslandSection section =
        wire::decode_island_section(sections[record.island_section()], record.summary);
    picked.switched = moved_ends_in(estimate, section.switched);
    for (wire::LoneCopiesRecord& copies : section.lone_copies) {
      std::erase_if(copies.stations, [&](StationId id) {
        return !subjects_.contains({estimation::Subject::station, model->find_station(id)});
      });
      if (!copies.stations.empty()) picked.lone_copies.push_back(std::move(copies));
    }
  }
  if (!record.has_taps()) return picked;
  std::vector<wire::TapSetting> settings(branches.size());
  for (std::size_t number = 0; number < taps.sections.size(); ++number) {
    if (!taps.sections[number].rows.empty())
      wire::decode_taps(taps.sections[number], sections[record.tap_section(number)], settings);
  }
  picked.has_tap = has_tap;
  for (const wire::TapSetting& setting : settings) {
    picked.ratios.push_back(setting.ratio);
    picked.shifts_rad.push_back(setting.shift_rad);
  }
  return picked;
}

wire::Switched PickPlan::moved_ends_in(ByteView estimate, const wire::Switched& all) const {
  wire::Switched picked;
  std::optional<wire::BusColumns> whole;
  for (const wire::MovedEnd& end : all.moved_ends) {
    if (!std::ranges::binary_search(branches, end.branch)) continue;
    picked.moved_ends.push_back(end);
    if (const auto section = std::ranges::find(all.sections, end.number, &wire::BusSection::number);
        section != all.sections.end()) {
      picked.sections.push_back(wire::BusSection::of(section->number, section->bus, section->state()));
      continue;
    }
    // It has gone to another of the model's buses, which may be in any chunk. The row after the last has no
    // value.
    const auto in_record = model->cells.buses_of(cell);
    if (!whole) whole.emplace(wire::decode_estimate(estimate, *model).buses).resize(in_record.size() + 1);
    const auto number_of = [this](grid::BusIndex bus) { return model->network.buses[bus].number; };
    const std::size_t row = std::ranges::find(in_record, end.number, number_of) - in_record.begin();
    picked.sections.push_back(wire::BusSection::of(end.number, end.number, whole->at(row)));
  }
  return picked;
}

Bytes BusPicker::pick_block(const site::Site& site, ByteView encoded) {
  const Block whole = decode_block(encoded);
  Block block(whole.key());
  for (std::size_t index = 0; index < whole.size(); ++index) {
    Item item = whole[index];
    const auto [picked, plan] = read(site, cell_of(whole.key().stream), item, site::Search::quick);
    const Bytes body = encode(picked);
    if (plan && picked.lone_copies.empty()) item.body = body;
    block.insert(item);
  }
  return encode_block(block);
}

std::pair<PickedEstimate, std::shared_ptr<const PickPlan>> BusPicker::read(const site::Site& site,
                                                                           CellId cell, const Item& item,
                                                                           site::Search search) {
  const auto plan_for = [&](const auto& estimate) {
    if (std::exchange(hash_, estimate.model) != estimate.model) {
      model_ = site.find_model(estimate.model, item.slot, estimate.lineage, search);
      plans_.clear();
    }
    std::shared_ptr<const PickPlan>& plan = plans_[cell];
    if (model_ && !plan) plan = std::make_shared<const PickPlan>(picks_, model_, cell);
    return plan;
  };
  if (kind_of(item.body) == PickedEstimate::kind) {
    auto picked = decode<PickedEstimate>(item.body);
    auto plan = plan_for(picked);
    if (plan && (picked.buses.size() != plan->buses.size() || picked.has_tap.size() != plan->branches.size()))
      throw Malformed("a store has picked other buses than those asked for");
    return {std::move(picked), std::move(plan)};
  }
  const auto plan =
      plan_for(kind_of(item.body) == wire::plain_format ? wire::decode_without_buses(item.body)
                                                        : wire::CompactRecord(item.body).summary);
  return {plan ? plan->pick(item.body) : PickedEstimate{}, plan};
}

}  // namespace meridian::archive
