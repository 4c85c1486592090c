#include "concentrator/save/spool_record.hpp"

#include "agent/hashed_records.hpp"
#include "frames/sighting.hpp"

namespace meridian::concentrator {
namespace {

// The last copy is some sectors away from the others.
bool carries_configuration(std::size_t frames_before) { return frames_before < 2 || frames_before == 100; }

struct Body {
  SpoolConfigurations::key_type key;
  ByteView configuration;
  SpoolRecord record;  // Without its configuration.
};

Body decode_body(ByteView bytes, int format) {
  Reader reader(bytes);
  Body body;
  SpoolRecord& record = body.record;
  reader(body.key.first, body.key.second, body.configuration, record.frame);
  if (format > 1) reader(record.filing);
  if (!record.filing) reader(record.reading);
  if (!record.filing && format > 1) reader(record.time_was_proven);
  return body;
}

std::string prefix_of(int format) { return fmt::format("waiting-{}-", format); }

}  // namespace

std::string spool_file_name(std::uint64_t number) {
  return fmt::format("{}{:016x}", prefix_of(spool_format), number);
}

std::optional<int> spool_format_of(const std::string& file_name) {
  for (int format = 1; format <= spool_format; ++format) {
    if (file_name.starts_with(prefix_of(format))) return format;
  }
  return std::nullopt;
}

bool is_readable(const SpoolRecord& record) {
  return record.configuration && frames::place_frame_or_sighting(*record.configuration, record.frame, {});
}

void write_spool_record(Bytes& out, const SpoolRecord& record, SpoolConfigurations& configurations) {
  const frames::StationConfiguration& configuration = *record.configuration;
  SpoolConfiguration& known = configurations[{configuration.station, configuration.tag}];
  known.parsed = record.configuration;
  const bool carries = carries_configuration(known.frames_written++);
  Bytes body;
  body.reserve(record.frame.size() + 64);
  Writer writer(body);
  writer(configuration.station, configuration.tag, carries ? ByteView(configuration.frame) : ByteView{},
         record.frame, record.filing);
  if (!record.filing) writer(record.reading, record.time_was_proven);
  agent::write_hashed_record(out, body);
}

SpoolFile read_spool_file(ByteView bytes, int format) {
  SpoolFile file;
  file.content.reserve(bytes.size());
  for (const ByteView record : agent::read_hashed_records(bytes).bodies) {
    try {
      const Body body = decode_body(record, format);
      frames::ConfigurationPtr& known = file.configurations[body.key].parsed;
      if (!body.configuration.empty() && !known)
        known = frames::parse_configuration(body.key.first, body.configuration);
      agent::write_hashed_record(file.content, record);
      ++file.records;
    } catch (const Malformed&) {  // NOLINT(bugprone-empty-catch): it counts among the bytes lost.
    }
  }
  file.bytes_lost = bytes.size() - file.content.size();
  return file;
}

SpoolRecord take_spool_record(ByteView& content, int format, const SpoolConfigurations& configurations) {
  Body body = decode_body(agent::take_hashed_record(content).value(), format);
  body.record.configuration = configurations.at(body.key).parsed;
  return body.record;
}

}  // namespace meridian::concentrator
