#include "sttp/metadata_tables.hpp"

#include <pugixml.hpp>

#include "base/codec.hpp"

namespace meridian::sttp {
namespace {

// The rows of a table that has one for each signal, or each phasor.
template <class Part>
class PartRows {
 public:
  PartRows(const Metadata& metadata, std::vector<Part> Device::* parts) {
    for (const auto& device : metadata) {
      for (const Part& part : (*device).*parts) rows_->emplace_back(device.get(), &part);
    }
  }

  [[nodiscard]] std::size_t size() const { return rows_->size(); }

  // `get` takes the device, the part or both.
  template <class Get>
  [[nodiscard]] Column column(const char* name, Get get, ColumnType type = ColumnType::text) const {
    return {name, type, [rows = rows_, get](std::size_t row) {
              const auto [device, part] = (*rows)[row];
              if constexpr (std::is_invocable_v<Get, Device>) {
                return fmt::format("{}", std::invoke(get, *device));
              } else if constexpr (std::is_invocable_v<Get, Part>) {
                return fmt::format("{}", std::invoke(get, *part));
              } else {
                return fmt::format("{}", get(*device, *part));
              }
            }};
  }

 private:
  using Pairs = std::vector<std::pair<const Device*, const Part*>>;
  std::shared_ptr<Pairs> rows_ = std::make_shared<Pairs>();
};

Column constant(const char* name, const std::string& text = "", ColumnType type = ColumnType::text) {
  return {name, type, [text](std::size_t) { return text; }};
}

std::string reference_of(const Device& device, const Signal& signal) {
  return fmt::format("{}-{}{}", device.acronym, kind_codes.at(static_cast<std::size_t>(signal.kind)),
                     signal.position > 0 ? std::to_string(signal.position) : "");
}

std::string_view phasor_type_of(const Device& device, const Signal& signal) {
  const Phasor* phasor = device.phasor_of(signal);
  return phasor == nullptr ? "" : phasor->is_current ? "I" : "V";
}

std::string phase_of(const Device& device, const Signal& signal) {
  const Phasor* phasor = device.phasor_of(signal);
  return phasor == nullptr ? "" : phasor->phase;
}

std::string type_of(const Device& device, const Signal& signal) {
  constexpr std::array names{"FLAG", "PHM", "PHA", "FREQ", "DFDT", "ALOG", "DIGI", "CALC"};  // By Kind.
  return fmt::format("{}{}", phasor_type_of(device, signal), names.at(static_cast<std::size_t>(signal.kind)));
}

Table signal_table(const char* name, const PartRows<Signal>& rows, std::initializer_list<Column> more) {
  Table table{
      name,
      rows.size(),
      {rows.column(
           "ID",
           [](const Signal& signal) { return fmt::format("{}:{}", key_source, key_number(signal.id)); }),
       rows.column(
           "SignalID", [](const Signal& signal) { return to_string(signal.id); }, ColumnType::guid),
       rows.column("PointTag", &Signal::tag), rows.column("SignalReference", reference_of),
       rows.column("Description", &Signal::description), constant("Internal", "true", ColumnType::boolean),
       constant("Enabled", "true", ColumnType::boolean)}};
  table.columns.insert(table.columns.end(), more);
  return table;
}

Table device_table(const Metadata& metadata, const Column& updated) {
  using enum ColumnType;
  return {"DeviceDetail",
          metadata.size(),
          {constant("NodeID", to_string(guid_named(key_source)), guid),
           {"UniqueID", guid, [&](std::size_t row) { return to_string(metadata[row]->id); }},
           constant("OriginalSource"),
           constant("IsConcentrator", "false", boolean),
           {"Acronym", text, [&](std::size_t row) { return metadata[row]->acronym; }},
           {"Name", text, [&](std::size_t row) { return metadata[row]->name; }},
           {"AccessID", integer, [&](std::size_t row) { return std::to_string(metadata[row]->access_id); }},
           constant("ParentAcronym"),
           constant("ProtocolName", "STTP"),
           {"FramesPerSecond", integer,
            [&](std::size_t row) { return std::to_string(metadata[row]->frames_per_second); }},
           constant("CompanyAcronym"),
           constant("VendorAcronym"),
           constant("VendorDeviceName"),
           constant("Longitude", "", decimal),
           constant("Latitude", "", decimal),
           constant("InterconnectionName"),
           constant("ContactList"),
           constant("Enabled", "true", boolean),
           updated}};
}

pugi::xml_node add_element(pugi::xml_node parent, const char* name) {
  pugi::xml_node element = parent.append_child("xs:element");
  element.append_attribute("name") = name;
  return element;
}

void add_schema(pugi::xml_node parent, std::span<const Table> tables) {
  constexpr std::array type_names{"xs:string",  "xs:string",  "xs:int",
                                  "xs:decimal", "xs:boolean", "xs:dateTime"};
  pugi::xml_node schema = parent.append_child("xs:schema");
  schema.append_attribute("id") = "DataSet";
  schema.append_attribute("xmlns:xs") = "http://www.w3.org/2001/XMLSchema";
  schema.append_attribute("xmlns:msdata") = "urn:schemas-microsoft-com:xml-msdata";
  pugi::xml_node set = add_element(schema, "DataSet");
  set.append_attribute("msdata:IsDataSet") = true;
  pugi::xml_node choice = set.append_child("xs:complexType").append_child("xs:choice");
  choice.append_attribute("minOccurs") = 0;
  choice.append_attribute("maxOccurs") = "unbounded";
  for (const Table& table : tables) {
    const pugi::xml_node sequence =
        add_element(choice, table.name).append_child("xs:complexType").append_child("xs:sequence");
    for (const Column& column : table.columns) {
      pugi::xml_node element = add_element(sequence, column.name);
      if (column.type == ColumnType::guid) element.append_attribute("msdata:DataType") = "System.Guid";
      element.append_attribute("type") = type_names.at(static_cast<std::size_t>(column.type));
      element.append_attribute("minOccurs") = 0;
    }
  }
}

struct XmlBytes : pugi::xml_writer {
  void write(const void* data, std::size_t size) override {
    Writer(bytes).raw({static_cast<const std::uint8_t*>(data), size});
  }

  Bytes bytes;
};

}  // namespace

std::vector<const Signal*> signals_of(const Metadata& metadata) {
  std::vector<const Signal*> signals;
  for (const auto& device : metadata) {
    for (const Signal& signal : device->signals) signals.push_back(&signal);
  }
  return signals;
}

std::vector<Table> metadata_tables(const Metadata& metadata, Instant updated) {
  const Column updated_on = constant("UpdatedOn", format_time(updated), ColumnType::time);
  const PartRows signals(metadata, &Device::signals);
  const PartRows phasors(metadata, &Device::phasors);
  const auto source_index = [](const Device& device, const Signal& signal) {
    return device.phasor_of(signal) != nullptr ? std::to_string(signal.position) : "";
  };
  return {signal_table(
              "MeasurementDetail", signals,
              {signals.column("DeviceAcronym", &Device::acronym), signals.column("SignalAcronym", type_of),
               signals.column("PhasorSourceIndex", source_index, ColumnType::integer), updated_on}),
          device_table(metadata, updated_on),
          {"PhasorDetail",
           phasors.size(),
           {{"ID", ColumnType::integer, [](std::size_t row) { return std::to_string(row + 1); }},
            phasors.column("DeviceAcronym", &Device::acronym),
            phasors.column("Label", &Phasor::label),
            phasors.column("Type", [](const Phasor& phasor) { return phasor.is_current ? 'I' : 'V'; }),
            phasors.column("Phase", &Phasor::phase),
            constant("DestinationPhasorID", "", ColumnType::integer),
            phasors.column("SourceIndex", &Phasor::position, ColumnType::integer),
            updated_on}},
          {"SchemaVersion", 1, {constant("VersionNumber", "9", ColumnType::integer)}}};
}

Table active_measurements(const Metadata& metadata) {
  const PartRows rows(metadata, &Device::signals);
  return signal_table("ActiveMeasurements", rows,
                      {rows.column("Device", &Device::acronym), rows.column("SignalType", type_of),
                       rows.column("FramesPerSecond", &Device::frames_per_second, ColumnType::integer),
                       rows.column("PhasorType", phasor_type_of), rows.column("Phase", phase_of),
                       constant("Protocol", "STTP"), constant("AlternateTag"), constant("Company")});
}

// A row at a time, as the whole tree would take five times the room of its text.
Bytes write_xml(std::span<const Table> tables, std::span<const Rows> chosen) {
  XmlBytes out;
  Writer(out.bytes).raw(as_bytes(R"(<?xml version="1.0" standalone="yes"?><DataSet>)"));
  pugi::xml_document part;
  const auto write_part = [&] {
    part.print(out, "", pugi::format_raw);
    part.reset();
  };
  add_schema(part.root(), tables);
  write_part();
  for (std::size_t index = 0; index < tables.size(); ++index) {
    for (const std::size_t row : chosen[index]) {
      pugi::xml_node element = part.append_child(tables[index].name);
      for (const Column& column : tables[index].columns) {
        if (const std::string text = column.cell(row); !text.empty())
          element.append_child(column.name).text() = text.c_str();
      }
      write_part();
    }
  }
  Writer(out.bytes).raw(as_bytes("</DataSet>"));
  return std::move(out.bytes);
}

}  // namespace meridian::sttp
