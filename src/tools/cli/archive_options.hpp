#pragma once

#include "archive/reader/scan.hpp"
#include "cli/command.hpp"
#include "site/named.hpp"

namespace meridian::cli {

// What the commands that read the archive have in common.
class ArchiveOptions {
 public:
  void add_site(CLI::App& app);
  void add_span(CLI::App& app);
  void add_stations(CLI::App& app);
  void add_channels(CLI::App& app);  // And their units.

  // Loads the site on the first call.
  archive::ArchiveReader& reader();
  archive::Query query();        // Of whole slots.
  archive::Query exact_query();  // For a listing of frames.
  site::Named named(archive::SlotRange range) { return {*reader().site(), range.from, range.until}; }

 private:
  std::string folder_;
  std::string from_;
  std::string to_;
  std::vector<std::string> stations_;
  std::vector<std::string> channels_;
  std::string units_ = "pu";
  int threads_ = 0;
  std::optional<archive::ArchiveReader> reader_;
};

// "now", a time before now such as "-10s", "-5m" or "-2h", or a UTC time. Throws Error, naming the option.
Instant parse_time_option(std::string_view option, const std::string& text, Instant now);

// Both print what the user must know on standard error, and return the exit code.
int report(const archive::Completeness& completeness);
int report(const archive::QueryResult& result);

}  // namespace meridian::cli
