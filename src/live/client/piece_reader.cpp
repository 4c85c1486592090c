#include "client/piece_reader.hpp"

#include <numeric>

#include "base/time_limits.hpp"
#include "estimation/finding_names.hpp"

namespace meridian::client {
namespace {

// Lets a container make its element from a function's result, with no move.
template <class Make>
struct InPlace {
  Make make;
  operator std::invoke_result_t<Make>() const { return make(); }  // NOLINT(*-explicit-*)
};
template <class Make>
InPlace(Make) -> InPlace<Make>;

}  // namespace

void PieceReader::add(const wire::WantedCells& wanted) { wanted_ = wanted; }

void PieceReader::add(wire::Plan plan) {
  Known known{plan.model, plan.cell_count};
  for (wire::CellPlan& cell : plan.cells) {
    if (cell.positions.size() != cell.numbers.size() || cell.own_count > cell.numbers.size())
      throw Malformed("a plan's lists differ in length");
    for (const wire::CellPlan::Chunk& chunk : cell.chunks) chunk.layout.check(cell.numbers.size());
    known.cell_ids.push_back(cell.cell);
    known.cells.push_back({std::move(cell.chunks), share(std::span(cell.numbers).first(cell.own_count)),
                           share(std::span(cell.positions).first(cell.own_count)),
                           share(std::span(cell.positions).subspan(cell.own_count))});
  }
  if (wanted_ && wanted_->model == plan.model) {
    for (const wire::WantedCells::Entry& entry : wanted_->entries) known.of_all_stripes.push_back(entry.cell);
  } else {
    known.of_all_stripes = known.cell_ids;
  }
  if (known.of_all_stripes.empty()) throw Malformed("a plan has no cell");
  std::erase_if(known_, [&](const Known& one) { return one.model == plan.model; });
  known_.push_back(std::move(known));
  if (known_.size() > wire::Plan::kept) known_.pop_front();
}

void PieceReader::add(wire::TapPlan plan) {
  for (const wire::TapPlan::Section& section : plan.sections) section.layout.check(plan.transformers.size());
  Known& known = known_[index_of(plan.model)];
  Cell& cell = known.cells[known.index_of(plan.cell)];
  cell.transformers = std::make_shared<const std::vector<wire::Transformer>>(std::move(plan.transformers));
  cell.tap_sections = std::move(plan.sections);
}

void PieceReader::add(wire::TapSteps steps) {
  Known& known = known_[index_of(steps.model)];
  Cell& cell = known.cells[known.index_of(steps.cell)];
  if (!cell.transformers) throw Malformed("steps have come without a plan of taps");
  std::vector<wire::Transformer> transformers = *cell.transformers;
  for (auto& [row, changers] : steps.entries) {
    if (row >= transformers.size()) throw Malformed("steps have come for a tap that isn't in the plan");
    transformers[row].steps = std::make_shared<grid::TapChangerSteps>(std::move(changers));
  }
  cell.transformers = std::make_shared<const std::vector<wire::Transformer>>(std::move(transformers));
}

void PieceReader::add(wire::Names names) {
  Known& known = known_[index_of(names.model)];
  for (wire::Names::Entry& entry : names.entries) {
    Name& name = known.names.at(entry.subject, entry.index) = {entry.station, Name::too_long};
    if (entry.name.size() <= name.text.size()) {
      name.size = entry.name.copy(name.text.data(), name.text.size());
    } else {
      known.long_names.at(entry.subject, entry.index) = std::move(entry.name);
    }
  }
}

[[gnu::flatten]] std::vector<wire::NamedFinding> PieceReader::Known::name(
    const wire::SectionNumbers& findings, CellId cell) {
  const auto groups = decode<std::vector<wire::FindingGroup>>(findings.lead);
  std::size_t count = 0;
  for (const wire::FindingGroup& group : groups) count += group.is_for_older_readers() ? 0 : group.count;
  std::vector<wire::NamedFinding> named;
  named.reserve(count);
  const std::uint32_t* next = findings.values.data();
  for (const wire::FindingGroup& group : groups) {
    const std::span indices(std::exchange(next, next + group.count), group.count);
    if (group.is_for_older_readers()) continue;
    const std::vector<Name*> found = names.find(indices.size(), [&](std::size_t i) {
      return wire::Names::key_of(group.subject, static_cast<std::int32_t>(indices[i]));
    });
    const estimation::Finding finding{group.subject, 0, group.verdict, group.reason};
    for (std::size_t i = 0; i < indices.size(); ++i) {
      const Name& name = *found[i];
      if (name.size == Name::unknown) throw Malformed("a finding has come without its name");
      // A copy of a fixed length, cut short afterwards, takes no call and no branch.
      const auto make = [&] {
        return wire::NamedFinding{
            group.subject, group.verdict, group.reason, name.station, {name.text.data(), name.text.size()},
            cell};
      };
      std::string& text = named.emplace_back(InPlace{make}).name;
      if (name.size == Name::too_long) {
        text = long_names.at(group.subject, static_cast<std::int32_t>(indices[i]));
      } else {
        text.erase(name.size);
      }
      if (group.subject == estimation::Subject::zero_injection &&
          names_a_bus(finding) == text.starts_with('Z'))
        text = name_at_bus(finding, text);
    }
  }
  return named;
}

void PieceReader::add_preview(Estimate estimate) {
  check_plausible(estimate.slot);
  const std::pair key{estimate.first_cell(), estimate.slot};
  std::erase_if(previews_, [&](const auto& entry) {
    return entry.first.first == key.first &&
           std::abs(entry.first.second - key.second) > wire::Preview::slots_max;
  });
  previews_.insert_or_assign(key, std::move(estimate));
}

Estimate PieceReader::confirm(const wire::Confirmation& confirmation) {
  auto preview = previews_.extract({confirmation.cell, confirmation.slot});
  if (!preview || preview.mapped().digest != confirmation.digest)
    throw Malformed("an estimate is confirmed that hasn't come");
  return std::move(preview.mapped());
}

std::size_t PieceReader::index_of(const Digest& model) const {
  const auto found = std::ranges::find(known_, model, &Known::model);
  if (found == known_.end()) throw Malformed("a model has come without its plan");
  return found - known_.begin();
}

std::size_t PieceReader::Known::index_of(CellId cell) const {
  const auto id = std::ranges::find(cell_ids, cell);
  if (id == cell_ids.end()) throw Malformed("a cell has come that isn't in its plan");
  return id - cell_ids.begin();
}

const std::vector<CellId>& PieceReader::cells_under(const Digest& model) const {
  return known_[index_of(model)].of_all_stripes;
}

PieceReader::Cell& PieceReader::cell_of(const wire::CompactRecord& record) {
  Known& known = known_[index_of(record.planned_model)];
  return known.cells[known.index_of(record.summary.cell)];
}

void PieceReader::for_each_section(const wire::CompactRecord& record, const Cell& cell,
                                   const auto& visit) const {
  std::size_t next = 0;
  const auto checked = [&](std::size_t section) {
    if (section >= record.sections.size() || section < std::exchange(next, section + 1))
      throw Malformed("an estimate doesn't fit its plan");
    return section;
  };
  if (with_findings_) visit(checked(0), wire::ListOfFindings{});
  for (const auto& [section, layout] : cell.chunks) visit(checked(section), &layout);
  if (record.is_extended()) visit(checked(record.island_section()), wire::PlainBytes{});
  if (!record.has_taps()) return;
  for (const auto& [number, layout] : cell.tap_sections) visit(checked(record.tap_section(number)), &layout);
}

void PieceReader::keep(Cell& cell, Base base) const {
  // Few corrections are coded against the same one, so its numbers aren't worth their room.
  if (!cell.bases.empty()) {
    for (wire::SectionView& section : cell.bases.front().sections) section.numbers.reset();
  }
  cell.bases.push_front(std::move(base));
  if (cell.bases.size() > bases_kept_) cell.bases.pop_back();
}

Estimate PieceReader::read(wire::Piece piece) {
  Base base{piece.digest};
  const bool is_kept = bases_kept_ > 0 && piece.mark == wire::Mark::first;
  if (is_kept) {
    base.record.assign(piece.record.begin(), piece.record.end());
    piece.record = base.record;
  }
  wire::CompactRecord record(piece.record);
  Cell& cell = cell_of(record);
  base.sections.resize(record.sections.size());
  Reader bodies(record.rest);
  for_each_section(record, cell, [&](std::size_t section, const wire::SectionForm&) {
    base.sections[section].bytes = bodies.raw(record.sections[section].size);
  });
  Estimate estimate = decode_piece(std::move(piece), record, base.sections);
  if (is_kept) keep(cell, std::move(base));
  return estimate;
}

Estimate PieceReader::read(wire::PieceAgainst coded) {
  wire::CompactRecord record(coded.piece.record);
  Cell& cell = cell_of(record);
  const auto base = std::ranges::find(cell.bases, coded.base, &Base::digest);
  if (base == cell.bases.end()) throw Malformed("an estimate is coded against one that hasn't come");
  base->sections.resize(std::max(base->sections.size(), record.sections.size()));
  Base made{coded.piece.digest, {}, Sections(record.sections.size())};
  made.record.reserve(base->record.size() + base->record.size() / 8);
  Writer{made.record}.raw(record.head);
  Reader codes(record.rest);
  for_each_section(record, cell, [&](std::size_t section, const wire::SectionForm& form) {
    made.sections[section].numbers = wire::rebuild_section(form, base->sections[section], codes,
                                                           record.sections[section].size, made.record);
  });
  Reader bodies(ByteView(made.record).subspan(record.head.size()));
  for_each_section(record, cell, [&](std::size_t section, const wire::SectionForm&) {
    made.sections[section].bytes = bodies.raw(record.sections[section].size);
  });
  coded.piece.record = made.record;
  Estimate estimate = decode_piece(std::move(coded.piece), record, made.sections);
  if (estimate.mark == wire::Mark::first) keep(cell, std::move(made));
  return estimate;
}

Estimate PieceReader::decode_piece(wire::Piece piece, wire::CompactRecord& record, Sections& sections) {
  wire::EstimateRecord& head = record.summary;
  Known& known = known_[index_of(record.planned_model)];
  const Cell& cell = cell_of(record);

  const bool whole = with_findings_ && cell.chunks.size() == record.chunk_count &&
                     record.tap_section(cell.tap_sections.size()) >= record.sections.size();
  if (whole && sha256(piece.record) != piece.digest) throw Malformed("an estimate doesn't match its digest");
  for_each_section(record, cell, [&](std::size_t section, const wire::SectionForm&) {
    if (!whole && wire::CompactRecord::Section::of(sections[section].bytes) != record.sections[section])
      throw Malformed("a section doesn't match its hash");
  });

  Estimate estimate{wire::Delivery{wire::Summary{piece.mark,
                                                 head.slot,
                                                 head.version,
                                                 piece.digest,
                                                 std::move(head.estimator),
                                                 head.model,
                                                 head.counts,
                                                 std::move(head.frequencies),
                                                 {},
                                                 head.epoch},
                                   {},
                                   std::move(piece.plain)},
                    {},
                    cell.numbers};
  estimate.planned_model = record.planned_model;
  if (for_relay_) {
    estimate.cells = {{head.cell, head.version}};
    // While the model lacks the cell that it wants, it gets the first with no buses.
    if (cell.numbers->empty()) return estimate;
    if (!whole) throw Malformed("a relay was sent a part of a cell");
    estimate.record = std::make_shared<const Bytes>(piece.record.begin(), piece.record.end());
    return estimate;
  }
  const CellId named_cell = known.cell_count > 1 ? head.cell : 0;
  if (with_findings_)
    estimate.findings = known.name(wire::numbers_of(wire::ListOfFindings{}, sections[0]), named_cell);
  const std::size_t own_count = cell.numbers->size();
  const std::size_t row_count = own_count + cell.far_end_positions->size();
  estimate.buses.check();
  if (estimate.buses.size() != (cell.chunks.empty() ? row_count : 0))
    throw Malformed("an estimate doesn't fit its plan");
  estimate.buses.resize(row_count);
  for (const auto& [section, layout] : cell.chunks) {
    const auto& [bytes, numbers] = sections[section];
    numbers ? wire::decode_numbers(layout, head.revision, *numbers, estimate.buses)
            : wire::decode_chunk(layout, head.revision, bytes, estimate.buses);
  }
  if (record.is_extended()) {
    wire::IslandSection section = wire::decode_island_section(sections[record.island_section()].bytes, head);
    estimate.islands = std::move(section.islands);
    estimate.switched = std::move(section.switched);
    estimate.lone_copies = std::move(section.lone_copies);
  }
  if (record.has_taps() && cell.transformers) {
    estimate.taps = {cell.transformers, std::vector<wire::TapSetting>(cell.transformers->size())};
    for (const auto& [number, layout] : cell.tap_sections)
      wire::decode_taps(layout, wire::numbers_of(&layout, sections[record.tap_section(number)]),
                        estimate.taps.settings);
  }

  if (known.cell_count > 1) {
    std::vector<std::int32_t> far_rows(row_count - own_count);
    std::iota(far_rows.begin(), far_rows.end(), own_count);
    estimate.bus_positions = cell.positions;
    estimate.cells.push_back({head.cell, head.version, piece.digest, estimate.estimator, "",
                              estimate.buses.take(far_rows), cell.far_end_positions});
  }
  estimate.buses.resize(own_count);
  estimate.switched.refine(estimate.buses, [&](std::size_t row) { return (*cell.numbers)[row]; });
  return estimate;
}

}  // namespace meridian::client
