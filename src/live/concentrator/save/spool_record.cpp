#include "concentrator/save/spool_record.hpp"

#include "concentrator/save/hashed_records.hpp"

namespace meridian::concentrator {

void write_spool_record(Bytes& out, const SpoolRecord& record, SpoolConfigurations& configurations) {
  const frames::StationConfiguration& configuration = *record.configuration;
  const bool is_first =
      configurations.try_emplace({configuration.station, configuration.tag}, record.configuration).second;
  Bytes body;
  body.reserve(record.frame.size() + 64);
  Writer writer(body);
  writer(configuration.station, configuration.tag, is_first ? ByteView(configuration.frame) : ByteView{},
         record.frame, record.filing);
  if (!record.filing) writer(record.reading, record.time_was_proven);
  write_hashed_record(out, body);
}

std::optional<SpoolRecord> read_spool_record(Reader& reader, int format,
                                             SpoolConfigurations& configurations) {
  const std::optional<ByteView> bytes = read_hashed_record(reader);
  if (!bytes) return std::nullopt;
  try {
    Reader body(*bytes);
    SpoolRecord record;
    SpoolConfigurations::key_type key;
    ByteView configuration;
    body(key.first, key.second, configuration, record.frame);
    if (format > 1) body(record.filing);
    if (!record.filing) body(record.reading);
    if (!record.filing && format > 1) body(record.time_was_proven);
    frames::ConfigurationPtr& known = configurations[key];
    if (!known) known = frames::parse_configuration(key.first, configuration);
    record.configuration = known;
    return record;
  } catch (const Malformed&) {  // The record with its configuration was damaged.
    return std::nullopt;
  }
}

}  // namespace meridian::concentrator
