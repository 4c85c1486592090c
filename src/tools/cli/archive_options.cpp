#include "cli/archive_options.hpp"

#include <thread>

#include "changes/change_client.hpp"
#include "tables/text.hpp"

namespace meridian::cli {
namespace {

constexpr int incomplete_exit_code = 3;
constexpr unsigned default_threads_max = 16;

}  // namespace

void ArchiveOptions::add_site(CLI::App& app) {
  app.add_option("site", folder_, "The site's folder")->required();
  app.add_option("--threads", threads_,
                 "For decoding and checking signatures (default: half the cores, up to 16)")
      ->check(CLI::Range(1, 256));
}

void ArchiveOptions::add_span(CLI::App& app) {
  app.add_option("--from", from_, "The first time: UTC, or before now, as in --from=-10s, -5m or -2h")
      ->type_name("TIME")
      ->required();
  app.add_option("--to", to_, "Up to but not including this time, or 'now'")->type_name("TIME")->required();
}

void ArchiveOptions::add_stations(CLI::App& app) {
  app.add_option("--stations", stations_, "Stations' ids or names, as in 1,2 (default: all)")
      ->delimiter(',')
      ->allow_extra_args(false);
}

void ArchiveOptions::add_channels(CLI::App& app) {
  app.add_option("--channels", channels_, "Channel names (default: all)")
      ->delimiter(',')
      ->allow_extra_args(false);
  app.add_option("--units", units_, "Of channels: pu (the default), or si for volts and amperes")
      ->check(CLI::IsMember({"pu", "si"}));
}

archive::ArchiveReader& ArchiveOptions::reader() {
  if (!reader_) {
    const site::SitePtr site = changes::open_current_site(folder_);
    const unsigned half_the_cores =
        std::clamp(std::thread::hardware_concurrency() / 2, 1U, default_threads_max);
    reader_.emplace(site, archive::dial_with(site, site::user_credential(*site)),
                    threads_ > 0 ? threads_ : half_the_cores);
  }
  return *reader_;
}

archive::Query ArchiveOptions::query() {
  archive::Query query = exact_query();
  query.exactly.reset();
  return query;
}

archive::Query ArchiveOptions::exact_query() {
  const Instant now = wall_clock();
  const Instant from = parse_time_option("--from", from_, now);
  const Instant to = parse_time_option("--to", to_, now);
  if (to < from) throw Error("--to is before --from");
  const archive::SlotRange range = archive::slots_between(reader().site()->settings.rate, from, to);
  return {range,
          named(range).stations(stations_),
          channels_,
          archive::Proofs::all,
          units_ == "si" ? frames::Units::volts_and_amperes : frames::Units::per_unit,
          std::pair(from, to)};
}

Instant parse_time_option(std::string_view option, const std::string& text, Instant now) {
  if (text == "now") return now;
  static const std::map<char, double> unit_seconds{{'s', 1}, {'m', 60}, {'h', 3600}, {'d', 86400}};
  if (text.starts_with('-') && unit_seconds.contains(text.back())) {
    const auto count = tables::parse_number(text.substr(1, text.size() - 2));
    if (count && *count >= 0 && *count < 1e6)
      return now - from_seconds(*count * unit_seconds.at(text.back()));
  }
  // Slots are counted in 64 bits from microseconds, which holds for this long at any frame rate.
  constexpr Instant latest{std::chrono::sys_days{std::chrono::year{2200} / 1 / 1}};
  if (const auto time = parse_time(text)) return std::min(*time, latest);
  throw Error("{}: '{}' is not a time like 2027-01-05T12:00:00Z, -10s or now", option, text);
}

int report(const archive::Completeness& completeness) {
  if (completeness.complete()) {
    for (const std::string& assumption : completeness.assumptions)
      fmt::print(stderr, "meridian: this assumes that {}\n", assumption);
    return 0;
  }
  fmt::print(stderr, "meridian: this may be incomplete:\n");
  for (const std::string& doubt : completeness.doubts) fmt::print(stderr, "  {}\n", doubt);
  return incomplete_exit_code;
}

int report(const archive::QueryResult& result) {
  const archive::Tally& tally = result.tally;
  if (tally.conflicts > 0)
    fmt::print(stderr, "meridian: {} times a station has conflicting frames\n", tally.conflicts);
  if (tally.unverified > 0)
    fmt::print(stderr, "meridian: the signatures of {} frames weren't checked\n", tally.unverified);
  if (tally.bad_signatures + tally.undecodable > 0) {
    fmt::print(stderr,
               "meridian: {} frames with a bad signature and {} undecodable ones count as no readings\n",
               tally.bad_signatures, tally.undecodable);
  }
  if (tally.provisional_from != Instant::max()) {
    fmt::print(
        stderr,
        "meridian: frames from {} on are provisional until their devices repeat their configurations\n",
        format_time(tally.provisional_from));
  }
  return report(result.completeness);
}

}  // namespace meridian::cli
