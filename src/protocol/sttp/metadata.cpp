#include "sttp/metadata.hpp"

#include <charconv>
#include <map>
#include <pugixml.hpp>

#include "base/codec.hpp"
#include "tables/text.hpp"

namespace meridian::sttp {
namespace {

// The parser takes 64 bytes for each element and 40 for each attribute. Metadata that fills the largest
// message has about half as many as this.
constexpr std::ptrdiff_t markup_max = 12'000'000;

std::string text_in(pugi::xml_node row, const char* column) {
  return tables::printable(tables::trim(row.child_value(column)));
}

bool is_enabled(pugi::xml_node row) { return row.child("Enabled").text().as_bool(true); }

std::optional<Signal> read_signal(pugi::xml_node row) {
  const std::string reference = text_in(row, "SignalReference");
  const std::string_view suffix = std::string_view(reference).substr(reference.rfind('-') + 1);
  const auto* const kind = std::ranges::find(kind_codes, suffix.substr(0, 2));
  const std::optional<Guid> id = parse_guid(text_in(row, "SignalID"));
  if (kind == kind_codes.end() || !id) return std::nullopt;
  Signal signal{.kind = static_cast<Kind>(kind - kind_codes.begin()),
                .tag = text_in(row, "PointTag"),
                .description = text_in(row, "Description"),
                .id = *id};
  // References are typed by hand, so "FQAVG" may well be no frequency.
  const std::string type = tables::lower_case(text_in(row, "SignalAcronym"));
  if (type == "stat" || type == "alrm") return std::nullopt;
  if (type == "calc" || (type == "alog" && signal.kind < Kind::analog)) signal.kind = Kind::calculated;
  std::from_chars(suffix.data() + 2, suffix.data() + suffix.size(), signal.position);
  if (signal.kind == Kind::magnitude || signal.kind == Kind::angle)
    signal.position = row.child("PhasorSourceIndex").text().as_int(signal.position);
  return signal;
}

// By openPDC's names. A device that has come through another publisher doesn't show its first protocol. Its
// word is taken for C37.118's, as that errs towards leaving a frame out.
bool has_status_of_its_own(const std::string& protocol) {
  constexpr std::array marks{"sel fast", "1344", "pdcstream", "fnet", "f-net", "macrodyne"};
  return std::ranges::any_of(marks, [name = tables::lower_case(protocol)](const char* mark) {
    return name.find(mark) != name.npos;
  });
}

// By their devices' acronyms, in lower case.
std::map<std::string, Guid> read_time_qualities(pugi::xml_node root) {
  std::map<std::string, Guid> ids;
  for (const pugi::xml_node row : root.children("MeasurementDetail")) {
    if (!text_in(row, "SignalReference").ends_with("-QF") || !is_enabled(row)) continue;
    const std::string type = tables::lower_case(text_in(row, "SignalAcronym")),
                      device = tables::lower_case(text_in(row, "DeviceAcronym"));
    const std::optional<Guid> id = parse_guid(text_in(row, "SignalID"));
    // Of several, every reader takes the same, whatever the order of the rows.
    if (id && !device.empty() && (type.empty() || type == "qual")) ids[device] = std::max(ids[device], *id);
  }
  return ids;
}

}  // namespace

Guid guid_named(std::string_view name) {
  Guid id;
  std::copy_n(sha256(as_bytes(name)).begin(), id.size(), id.begin());
  id[6] = (id[6] & 0x0F) | 0x80;  // RFC 9562's version 8, and its variant.
  id[8] = (id[8] & 0x3F) | 0x80;
  return id;
}

std::string to_string(const Guid& id) {
  std::string text = to_hex(id);
  for (const int at : {20, 16, 12, 8}) text.insert(at, "-");
  return text;
}

std::optional<Guid> parse_guid(std::string_view text) {
  if (text.starts_with('{') && text.ends_with('}')) text = text.substr(1, text.size() - 2);
  Guid id;
  for (std::uint8_t& byte : id) {
    if (text.starts_with('-')) text.remove_prefix(1);
    if (text.size() < 2 || std::from_chars(text.begin(), text.begin() + 2, byte, 16).ptr != text.begin() + 2)
      return std::nullopt;
    text.remove_prefix(2);
  }
  return text.empty() ? std::optional(id) : std::nullopt;
}

// Of 53 bits, which a double holds exactly.
std::uint64_t key_number(const Guid& id) { return Reader(ByteView(id).last(8)).read<std::uint64_t>() >> 11; }

const Phasor* Device::phasor_of(const Signal& signal) const {
  if (signal.kind != Kind::magnitude && signal.kind != Kind::angle) return nullptr;
  const auto found = std::ranges::find(phasors, signal.position, &Phasor::position);
  return found == phasors.end() ? nullptr : &*found;
}

Metadata read_metadata(Bytes xml) {
  if (std::ranges::count(xml, '<') + std::ranges::count(xml, '=') > markup_max)
    throw Malformed("its metadata has more than the limit of {} tags and attributes", markup_max);
  pugi::xml_document document;
  const pugi::xml_parse_result parsed =
      document.load_buffer_inplace(xml.data(), xml.size(), pugi::parse_default | pugi::parse_embed_pcdata);
  if (!parsed) throw Malformed("its metadata isn't XML: {} at byte {}", parsed.description(), parsed.offset);
  const pugi::xml_node root = document.document_element();

  Metadata metadata;
  std::map<std::string, Device*> by_acronym;
  const std::map<std::string, Guid> time_qualities = read_time_qualities(root);
  const auto count = [](std::uint32_t& rows) {
    if (++rows > signals_max) throw Malformed("its metadata has a table of more than {} rows", signals_max);
  };
  for (std::uint32_t rows = 0; const pugi::xml_node row : root.children("DeviceDetail")) {
    count(rows);
    if (!is_enabled(row)) continue;
    const auto device = std::make_shared<Device>(Device{text_in(row, "Acronym"), text_in(row, "Name"),
                                                        row.child("AccessID").text().as_int(),
                                                        row.child("FramesPerSecond").text().as_int()});
    device->has_c37118_status = !has_status_of_its_own(text_in(row, "ProtocolName"));
    // Nothing says which of two namesakes a signal is of, so neither gets any.
    if (const auto [named, is_first] = by_acronym.emplace(tables::lower_case(device->acronym), device.get());
        !is_first)
      named->second = nullptr;
    // The PMUs of one stream share its header, whose signal belongs to their parent.
    for (const char* owner : {"ParentAcronym", "Acronym"}) {
      const auto found = time_qualities.find(tables::lower_case(text_in(row, owner)));
      if (found != time_qualities.end()) device->time_quality = found->second;
    }
    metadata.push_back(device);
  }
  const auto for_rows_of_devices = [&](const char* table, const auto& take_row) {
    for (std::uint32_t rows = 0; const pugi::xml_node row : root.children(table)) {
      count(rows);
      const auto device = by_acronym.find(tables::lower_case(text_in(row, "DeviceAcronym")));
      if (device != by_acronym.end() && device->second != nullptr && is_enabled(row))
        take_row(*device->second, row);
    }
  };
  for_rows_of_devices("PhasorDetail", [](Device& device, pugi::xml_node row) {
    device.phasors.push_back({row.child("SourceIndex").text().as_int(), text_in(row, "Label"),
                              tables::lower_case(text_in(row, "Type")) == "i", text_in(row, "Phase")});
  });
  for_rows_of_devices("MeasurementDetail", [](Device& device, pugi::xml_node row) {
    if (std::optional<Signal> signal = read_signal(row)) device.signals.push_back(std::move(*signal));
  });
  return metadata;
}

}  // namespace meridian::sttp
