#pragma once

// The format of a spool's files, which are of hashed records.

#include <map>

#include "frames/station_configuration.hpp"

namespace meridian::concentrator {

// When a frame was read from its device.
struct Reading {
  std::uint32_t boot = 0;
  Duration steady{};  // By that boot's clock,
  Instant time;       // and by the cluster's.
  Duration doubt{};   // It may have been made so much earlier.
  bool archive_only = false;
  MERIDIAN_FIELDS(boot, steady, time, doubt, archive_only)
};

// Where a frame goes in the archive, and with what verdict.
struct Filing {
  Slot slot = 0;
  std::uint16_t delay_ms = 0;
  // How far ahead its stamp was when it was made, if that is disputed and it is still filed by its stamp.
  std::optional<Duration> lead;
  MERIDIAN_FIELDS(slot, delay_ms, lead)
};

// It has a filing, or else the reading by which its time is still to be judged.
struct SpoolRecord {
  frames::ConfigurationPtr configuration;
  ByteView frame;
  std::optional<Filing> filing;
  Reading reading;
  bool time_was_proven = false;  // That of the reading.
};

// Those of one file. Each is written with its first frame there, and with two more in case of damage.
struct SpoolConfiguration {
  frames::ConfigurationPtr parsed;  // Null if all those are damaged.
  std::size_t frames_written = 0;
};
using SpoolConfigurations = std::map<std::pair<StationId, wire::ConfigTag>, SpoolConfiguration>;

// What can be read of a file.
struct SpoolFile {
  Bytes content;  // Without what is damaged.
  std::size_t records = 0;
  std::size_t bytes_lost = 0;
  SpoolConfigurations configurations;
};

constexpr int spool_format = 2;

std::string spool_file_name(std::uint64_t number);
std::optional<int> spool_format_of(const std::string& file_name);  // Nothing unless it is a spool's.

bool is_readable(const SpoolRecord& record);  // It has a configuration that fits its frame.

void write_spool_record(Bytes& out, const SpoolRecord& record, SpoolConfigurations& configurations);
SpoolFile read_spool_file(ByteView bytes, int format);
// Moves past the first record of `content`, which one of those two has made.
SpoolRecord take_spool_record(ByteView& content, int format, const SpoolConfigurations& configurations);

}  // namespace meridian::concentrator
