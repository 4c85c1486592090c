#include "wire/estimate_record.hpp"

#include <cmath>
#include <numbers>

#include "estimation/cell_state.hpp"

namespace meridian::wire {
namespace {

std::uint16_t narrow_upward(double value) {
  if (std::isnan(value)) return BusColumns::no_claim;
  return (std::bit_cast<std::uint32_t>(static_cast<float>(value)) + 0xFFFF) >> 16;
}

void pack_bus(const estimation::BusState& bus, BusColumns& columns, int row) {
  const bool has_value = bus.status != estimation::BusStatus::unobservable;
  MERIDIAN_CHECK(!has_value || std::isfinite(std::norm(bus.voltage_pu)));
  columns.status[row] = static_cast<std::uint8_t>(bus.status) | (bus.dead ? BusColumns::dead_bit : 0);
  if (!has_value) return;
  columns.magnitude_pu[row] = std::sqrt(std::norm(bus.voltage_pu));
  columns.angle_deg[row] = to_degrees(std::arg(bus.voltage_pu));
  columns.sigma_pu[row] = narrow_upward(bus.sigma_pu);
  columns.bound_pu[row] = narrow_upward(bus.bound_pu + float_error_pu);
  columns.loose_bound_pu[row] = narrow_upward(bus.loose_bound_pu + float_error_pu);
}

// For a Writer or a Reader.
void visit_compact_head(auto& coder, auto& record, auto& sections) {
  coder(record.format, record.slot, record.version, record.cell, record.estimator, record.model,
        record.lineage);
  for (auto& count : record.counts) coder(count);
  coder(record.frequencies, sections);
}

bool is_compact(ByteView bytes) {
  const unsigned format = kind_of(bytes);
  if (format != plain_format && format != compact_format)
    throw Malformed("an estimate is in format {}, which this release doesn't know", format);
  return format == compact_format;
}

}  // namespace

bool disagree(const AreaFrequency& one, const AreaFrequency& other) {
  constexpr float gap_max_hz = 0.1F;
  constexpr float gap_max_hz_s = 1;
  return std::abs(one.hz - other.hz) > gap_max_hz || std::abs(one.hz_per_s - other.hz_per_s) > gap_max_hz_s;
}

void AreaFrequency::hold_against(const AreaFrequency& other) {
  if (disagree(*this, other)) status = std::max(status, estimation::BusStatus::contested);
}

EstimateRecord pack_state(const estimation::State& state) {
  EstimateRecord record;
  const std::size_t count = state.buses.size();
  record.buses.resize(count);
  for (int row = 0; row < static_cast<int>(count); ++row) {
    pack_bus(state.buses[row], record.buses, row);
    ++record.counts.at(static_cast<std::size_t>(record.buses.status_at(row)));
  }
  record.findings.reserve(state.findings.size());
  for (const estimation::Finding& finding : state.findings) record.findings.push_back({finding});
  return record;
}

EstimateEncoder::EstimateEncoder(grid::ModelPtr model)
    : model_(std::move(model)),
      layout_(layout_of(grid::whole_of(*model_), grid::cell_of(*model_))),
      taps_(grid::whole_of(*model_), grid::cell_of(*model_)) {
  const grid::CellMap& cells = grid::whole_of(*model_).cells;
  const auto buses = cells.buses_of(grid::cell_of(*model_));
  for (std::int32_t row = 0; row < std::ssize(buses); ++row) {
    if (cells.cell_of_bus(buses[row]) == grid::cell_of(*model_)) own_rows_.push_back(row);
  }
}

Bytes EstimateEncoder::encode(EstimateRecord label, const estimation::State& state, Team& team,
                              const std::function<Frequencies()>& frequencies) const {
  const grid::Model& whole = grid::whole_of(*model_);
  label.format = compact_format;
  label.model = whole.older_hash;
  label.cell = grid::cell_of(*model_);
  label.lineage = whole.lineage;
  const estimation::State of_cell =
      model_->part ? estimation::published_state(*model_, state) : estimation::State{};
  const estimation::State& published = model_->part ? of_cell : state;
  MERIDIAN_CHECK(published.buses.size() == whole.cells.buses_of(label.cell).size());

  const bool has_taps = !published.inner_voltages_pu.empty();
  const std::size_t mark = layout_->size() + 1;
  const std::size_t islands = mark + CompactRecord::empty_sections;
  const std::size_t tap_count = has_taps ? taps_.section_count() : 0;
  std::vector<Bytes> bodies(islands + 1 + tap_count);
  std::vector<CompactRecord::Section> sections(bodies.size());
  const auto make_body = [&](std::size_t section) -> Bytes {
    if (section == 0) {
      std::vector<estimation::Finding> findings = published.findings;
      if (has_taps) taps_.add_findings(published, findings);
      name_unmetered_flows(*model_, state, findings);
      return encode_findings(findings);
    }
    if (section < mark) return encode_chunk((*layout_)[section - 1], published.buses);
    if (section > islands) return taps_.encode(section - islands - 1, published);
    if (section < islands) return {};
    Frequencies measured = frequencies();
    label.frequencies = std::move(measured.areas);
    for (const std::int32_t row : own_rows_)
      ++label.counts[static_cast<std::size_t>(published.buses[row].status)];
    IslandSection body{std::move(measured.islands), {}, std::move(label.switched)};
    for (const estimation::LoneCopies& copies : published.lone_copies) body.lone_copies.push_back({copies});
    return meridian::encode(body);
  };
  team.run(static_cast<int>(bodies.size()), [&](int task) {
    const std::size_t section = (islands + task) % bodies.size();  // The longest go first.
    bodies[section] = make_body(section);
    sections[section] = CompactRecord::Section::of(bodies[section]);
  });
  sections[mark].hash = extended_format | static_cast<unsigned>(estimation::Revision::current) << 8 |
                        std::uint64_t{label.epoch} << 32;
  Reader hash(whole.hash);
  for (std::size_t section = mark + 1; section < islands; ++section) hash(sections[section].hash);
  Bytes bytes;
  bytes.reserve(4 * (published.buses.size() + published.inner_voltages_pu.size()) + 4096);
  Writer writer(bytes);
  visit_compact_head(writer, label, sections);
  for (const Bytes& body : bodies) writer.raw(body);
  return bytes;
}

CompactRecord::Section CompactRecord::Section::of(ByteView bytes) {
  return {static_cast<std::uint32_t>(bytes.size()), Reader(sha256(bytes)).read<std::uint64_t>()};
}

CompactRecord::CompactRecord(ByteView bytes) {
  if (!is_compact(bytes)) throw Malformed("an estimate isn't compact");
  Reader reader(bytes);
  visit_compact_head(reader, summary, sections);
  if (sections.empty()) throw Malformed("an estimate has no sections");
  const auto mark = std::ranges::find(sections.begin() + 1, sections.end(), 0U, &Section::size);
  chunk_count = mark - sections.begin() - 1;
  planned_model = summary.model;
  if (mark != sections.end()) {
    summary.format = static_cast<std::uint8_t>(mark->hash);
    summary.revision = static_cast<estimation::Revision>(mark->hash >> 8);
    summary.epoch = static_cast<std::uint32_t>(mark->hash >> 32);
    if (!is_extended() || island_section() >= sections.size())
      throw Malformed("an estimate is in format {}, which this release doesn't know", summary.format);
    Bytes hash;
    for (const Section& section : std::span(mark + 1, empty_sections - 1)) Writer{hash}(section.hash);
    summary.model = decode<Digest>(hash);
  }
  rest = reader.rest();
  head = bytes.first(bytes.size() - rest.size());
}

std::vector<ByteView> CompactRecord::split() const {
  Reader reader(rest);
  std::vector<ByteView> bodies;
  bodies.reserve(sections.size());
  for (const Section& section : sections) bodies.push_back(reader.raw(section.size));
  if (!reader.done()) throw Malformed("an estimate has bytes left over");
  return bodies;
}

void CompactRecord::check_fit(const Layout& layout, const CellTaps& taps) const {
  if (chunk_count != layout.size() || (has_taps() && sections.size() != tap_section(taps.sections.size())))
    throw Malformed("an estimate doesn't fit its model");
}

IslandSection decode_island_section(ByteView body, const EstimateRecord& head) {
  auto section = decode<IslandSection>(body);
  for (LoneCopiesRecord& copies : section.lone_copies) copies.cell = head.cell;
  for (BusSection& one : section.switched.sections)
    one.sigma_holds_rests = head.revision >= estimation::Revision::v0_6;
  const auto is_a_bus = [](const BusSection& one) { return one.number == one.bus; };
  std::ranges::copy_if(section.switched.sections, std::back_inserter(section.switched.finer_buses), is_a_bus);
  std::erase_if(section.switched.sections, is_a_bus);
  return section;
}

EstimateRecord decode_without_buses(ByteView bytes) {
  if (!is_compact(bytes)) {
    auto record = decode<EstimateRecord>(bytes);
    record.buses = {};
    return record;
  }
  CompactRecord compact(bytes);
  const std::vector<ByteView> bodies = compact.split();
  for (const estimation::Finding& finding : decode_findings(bodies.front()))
    compact.summary.findings.push_back({finding});
  if (compact.is_extended()) {
    IslandSection section = decode_island_section(bodies[compact.island_section()], compact.summary);
    compact.summary.islands = std::move(section.islands);
    compact.summary.switched = std::move(section.switched);
    compact.summary.lone_copies = std::move(section.lone_copies);
  }
  return std::move(compact.summary);
}

EstimateRecord decode_estimate(ByteView bytes, const grid::Model& model) {
  if (!is_compact(bytes)) {
    auto record = decode<EstimateRecord>(bytes);
    record.buses.check();
    if (record.buses.size() != model.network.buses.size())
      throw Malformed("an estimate doesn't fit its model");
    return record;
  }
  EstimateRecord record = decode_without_buses(bytes);
  const auto layout = layout_of(model, record.cell);
  const CellTaps taps(model, record.cell, record.revision);
  const CompactRecord compact(bytes);
  const std::vector<ByteView> bodies = compact.split();
  if (record.model != model.hash) throw Malformed("an estimate doesn't fit its model");
  compact.check_fit(*layout, taps);
  record.buses.resize(model.cells.buses_of(record.cell).size());
  for (std::size_t chunk = 0; chunk < layout->size(); ++chunk)
    decode_chunk((*layout)[chunk], record.revision, bodies[chunk + 1], record.buses);
  record.switched.refine(record.buses, [&, buses = model.cells.buses_of(record.cell)](std::size_t row) {
    return model.network.buses[buses[row]].number;
  });
  if (!compact.has_taps()) return record;
  record.taps = {taps.transformers, std::vector<TapSetting>(taps.transformers->size())};
  for (std::size_t number = 0; number < taps.sections.size(); ++number)
    decode_taps(taps.sections[number], bodies[compact.tap_section(number)], record.taps.settings);
  return record;
}

std::vector<double> rounding_errors_pu(const EstimateRecord& record, const grid::Model& model) {
  std::vector errors(record.buses.size(), float_error_pu);
  if (record.format == plain_format) return errors;
  for (const auto layout = layout_of(model, record.cell); const ChunkLayout& chunk : *layout) {
    for (std::size_t i = 0; i < chunk.rows.size(); ++i)
      errors.at(chunk.rows[i]) += chunk.steps[i] * ChunkLayout::unit_pu * (std::numbers::sqrt2 / 2);
  }
  return errors;
}

}  // namespace meridian::wire
