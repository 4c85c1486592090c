#include "grid/model_codec.hpp"

#include "grid/equipment/equipment.hpp"

namespace meridian::grid {
namespace {

constexpr std::uint32_t model_magic = 0x4C444F4D;  // "MODL"

// Format 2 is format 1 followed by sections. A section is left out unless it says something, and a model
// with none is in format 1, so that a model of release 0.1 keeps its hash.
constexpr std::uint16_t plain_format = 1;
constexpr std::uint16_t format_with_sections = 2;
constexpr std::uint16_t format_with_controls = 3;  // The same, with a section from `tap_ranges` on.

// These numbers are stored: append only.
enum class SectionKind : std::uint8_t {
  cells = 1,
  limits,
  tap_ranges,
  shift_ranges,
  shunt_ranges,
  confirmed_zero_injections,
  equipment,
  sums
};

struct Section {
  SectionKind kind{};
  Bytes content;
  MERIDIAN_FIELDS(kind, content)
};

struct ModelWithSections {
  Model model;
  std::vector<Section> sections;
  MERIDIAN_FIELDS(model, sections)
};

struct RangeAt {
  std::uint32_t row = 0;
  Range range;
  MERIDIAN_FIELDS(row, range)
};

template <class Row>
void add_ranges(SectionKind kind, const std::vector<Row>& rows, std::optional<Range> Row::* field,
                std::vector<Section>& sections) {
  std::vector<RangeAt> stated;
  for (std::uint32_t row = 0; row < rows.size(); ++row) {
    if (const std::optional<Range>& range = rows[row].*field) stated.push_back({row, *range});
  }
  if (!stated.empty()) Writer{sections.emplace_back(Section{kind}).content}(stated);
}

template <class Row>
void take_ranges(Reader& reader, std::vector<Row>& rows, std::optional<Range> Row::* field) {
  for (const RangeAt& stated : reader.read<std::vector<RangeAt>>()) {
    if (stated.row >= rows.size()) throw Malformed("a model has a range for a bus or branch that it lacks");
    rows[stated.row].*field = stated.range;
  }
}

std::vector<Section> sections_of_format_3(const Model& model) {
  const Network& network = model.network;
  std::vector<Section> sections;
  add_ranges(SectionKind::tap_ranges, network.branches, &Branch::tap_range, sections);
  add_ranges(SectionKind::shift_ranges, network.branches, &Branch::shift_range_rad, sections);
  add_ranges(SectionKind::shunt_ranges, network.buses, &Bus::shunt_range_pu, sections);
  if (std::ranges::any_of(network.buses, &Bus::zero_injection_confirmed)) {
    Writer writer(sections.emplace_back(Section{SectionKind::confirmed_zero_injections}).content);
    for (const Bus& bus : network.buses) writer(bus.zero_injection_confirmed);
  }
  if (network.equipment) {
    Writer writer(sections.emplace_back(Section{SectionKind::equipment}).content);
    writer(*network.equipment);
    for (const Channel& channel : model.channels) writer(channel.node);
  }
  if (std::ranges::any_of(model.channels, [](const Channel& channel) { return !channel.terms.empty(); })) {
    Writer writer(sections.emplace_back(Section{SectionKind::sums}).content);
    for (const Channel& channel : model.channels) writer(channel.terms);
  }
  return sections;
}

std::vector<Section> sections_of(const Model& model) {
  std::vector<Section> sections;
  const std::vector<Bus>& buses = model.network.buses;
  if (std::ranges::any_of(buses, [](const Bus& bus) { return bus.cell != 1; })) {
    Writer writer(sections.emplace_back(Section{SectionKind::cells}).content);
    for (const Bus& bus : buses) writer(bus.cell);
  }
  if (!model.limits.empty())
    Writer{sections.emplace_back(Section{SectionKind::limits}).content}(model.limits);
  return sections;
}

void apply(const Section& section, Model& model) {
  Reader reader(section.content);
  switch (section.kind) {
    case SectionKind::cells:
      for (Bus& bus : model.network.buses) bus.cell = reader.read<CellId>();
      return;
    case SectionKind::limits:
      model.limits = reader.read<std::vector<InjectionLimit>>();
      return;
    case SectionKind::tap_ranges:
      return take_ranges(reader, model.network.branches, &Branch::tap_range);
    case SectionKind::shift_ranges:
      return take_ranges(reader, model.network.branches, &Branch::shift_range_rad);
    case SectionKind::shunt_ranges:
      return take_ranges(reader, model.network.buses, &Bus::shunt_range_pu);
    case SectionKind::confirmed_zero_injections:
      for (Bus& bus : model.network.buses) bus.zero_injection_confirmed = reader.read<bool>();
      return;
    case SectionKind::equipment:
      model.network.equipment = std::make_shared<const Equipment>(reader.read<Equipment>());
      for (Channel& channel : model.channels) reader(channel.node);
      return;
    case SectionKind::sums:
      for (Channel& channel : model.channels) reader(channel.terms);
      return;
  }
  throw Malformed("a model has a section of kind {}, which this release doesn't know",
                  static_cast<int>(section.kind));
}

Bytes encode_with(const Model& model, const std::vector<Section>& sections) {
  const std::uint16_t format = sections.empty()                                 ? plain_format
                               : sections.back().kind < SectionKind::tap_ranges ? format_with_sections
                                                                                : format_with_controls;
  Bytes bytes;
  Writer{bytes}(model_magic, format, model);
  if (!sections.empty()) Writer{bytes}(sections);
  return bytes;
}

}  // namespace

bool needs_format_3(const Model& model) { return !sections_of_format_3(model).empty(); }

Bytes encode_model(const Model& model) {
  std::vector<Section> sections = sections_of(model);
  std::ranges::move(sections_of_format_3(model), std::back_inserter(sections));
  return encode_with(model, sections);
}

Bytes encode_older_part(const Model& model) { return encode_with(model, sections_of(model)); }

ModelPtr decode_model(ByteView bytes, ByteView added) {
  Reader reader(bytes);
  if (reader.read<std::uint32_t>() != model_magic) throw Malformed("this isn't a model");
  const auto format = reader.read<std::uint16_t>();
  if (format < plain_format || format > format_with_controls) {
    throw Malformed("a model is in format {}, and this version reads formats up to {}", format,
                    format_with_controls);
  }
  ModelWithSections stored = format == plain_format ? ModelWithSections{decode<Model>(reader.rest())}
                                                    : decode<ModelWithSections>(reader.rest());
  if (!added.empty())
    std::ranges::move(decode<std::vector<Section>>(added), std::back_inserter(stored.sections));
  for (const Section& section : stored.sections) apply(section, stored.model);
  try {
    return seal(std::move(stored.model));
  } catch (const Error& error) {
    throw Malformed("a model is unsound: {}", error.what());
  }
}

}  // namespace meridian::grid
