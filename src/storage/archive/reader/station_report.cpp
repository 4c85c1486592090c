#include "archive/reader/station_report.hpp"

#include "archive/reader/dues.hpp"

namespace meridian::archive {
namespace {

double delay_at(const Arrivals& arrivals, double share) {
  double left = std::ceil(share * static_cast<double>(arrivals.present));
  for (const auto& [delay_ms, count] : arrivals.delays_ms) {
    left -= static_cast<double>(count);
    if (left <= 0) return delay_ms;
  }
  return no_value;
}

StationRecord record_of(StationId station, const Dues& dues, const Arrivals& arrivals,
                        const site::Settings& settings) {
  const auto whole = [](std::uint64_t count) { return static_cast<std::int64_t>(count); };
  std::uint64_t late = 0;
  for (const auto& [delay_ms, count] : arrivals.delays_ms) late += delay_ms * 1ms > settings.wait ? count : 0;
  return {station,
          dues.name,
          dues.due,
          whole(arrivals.present),
          whole(arrivals.unusable),
          whole(arrivals.conflicts),
          whole(arrivals.forged),
          whole(late),
          settings.rate.time_of(dues.longest_gap).time_since_epoch(),
          delay_at(arrivals, 0.5),
          delay_at(arrivals, 0.99),
          delay_at(arrivals, 1)};
}

}  // namespace

Query due_by(ArchiveReader& reader, Query query, Slot present, VouchingWait& wait) {
  query.range.until = std::max(query.range.from, std::min(query.range.until, present));
  query.range = with_whole(only_summarized(reader, wait, query, windows_cut_by(query.range)), query.range);
  return query;
}

StationReport report_stations(ArchiveReader& reader, const Query& query, VouchingWait wait) {
  const site::Site& site = *reader.site();
  const SlotRate rate = site.settings.rate;
  validate(site, query);
  std::map<StationId, Dues> stations = dues_of(site, query, first_slot_of_site(reader, query.range));
  Sheet sheet;
  StationReport report{read_frame_summaries(reader, wait, query, Detail::arrivals,
                                            {0, first_slot_of(window_end)},
                                            [&](std::int64_t /*interval*/, Subject subject,
                                                const Summary& part) { sheet[subject].append(part, rate); })};
  for (auto& [id, dues] : stations) {
    const Arrivals& arrivals = sheet[arrivals_of(id)].arrivals;
    if (!arrivals.stretches.empty()) dues.begin_with(arrivals.stretches.front(), rate);
    for (const Stretch& stretch : arrivals.stretches) dues.pass(stretch, rate);
    dues.pass_gap_until(query.range.until);
    if (!report.restored.empty() && std::cmp_less(arrivals.present, dues.due))
      report.completeness.doubts.insert(restored_gap_doubt);
    report.stations.push_back(record_of(id, dues, arrivals, site.settings));
  }
  return report;
}

}  // namespace meridian::archive
