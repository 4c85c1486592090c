#pragma once

// Metadata as the tables that subscribers are sent and may filter, with the names that openPDC gives them.

#include <functional>

#include "sttp/metadata.hpp"

namespace meridian::sttp {

enum class ColumnType : std::uint8_t { text, guid, integer, decimal, boolean, time };

struct Column {
  const char* name;
  ColumnType type{};
  std::function<std::string(std::size_t row)> cell;  // Empty text is null.
};

using Rows = std::vector<std::size_t>;

// A view, which the metadata must outlast.
struct Table {
  const char* name;
  std::size_t row_count = 0;
  std::vector<Column> columns;
};

// In the order of the rows of MeasurementDetail and ActiveMeasurements.
std::vector<const Signal*> signals_of(const Metadata& metadata);

// MeasurementDetail, DeviceDetail, PhasorDetail and SchemaVersion.
std::vector<Table> metadata_tables(const Metadata& metadata, Instant updated);
// What a subscription's filter chooses from.
Table active_measurements(const Metadata& metadata);

// The chosen rows of each table, with their schema.
Bytes write_xml(std::span<const Table> tables, std::span<const Rows> chosen);

}  // namespace meridian::sttp
