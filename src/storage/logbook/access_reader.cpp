#include "logbook/access_reader.hpp"

#include <list>

#include "logbook/access_entries.hpp"
#include "logbook/mirror.hpp"

namespace meridian::logbook {
namespace {

constexpr Duration reading_patience = 30s, one_command_within = 1s;

// Refusals stay apart, as each node's count is evidence by itself.
std::vector<AccessRow> rows_of(std::vector<RecordedAccess> lines) {
  std::ranges::sort(lines, {}, [](const RecordedAccess& one) { return std::tie(one.line.first, one.node); });
  std::vector<AccessRow> rows;
  std::map<std::tuple<node::Access::Kind, std::string, std::string, std::string>, std::size_t> latest;
  for (const auto& [node, line] : lines) {
    const node::Access& access = line.access;
    std::size_t& place =
        latest.try_emplace({access.kind, access.user, access.address, access.what}, rows.size())
            .first->second;
    if (place == rows.size() || access.kind == node::Access::Kind::refusal ||
        line.first > rows[place].line.first + one_command_within ||
        std::ranges::count(rows[place].nodes, node) > 0) {
      place = rows.size();
      rows.push_back({line});
    }
    node::AccessLine& joined = rows[place].line;
    joined.last = std::max(joined.last, line.last);
    joined.count = std::max(joined.count, line.count);
    joined.access.data_from = std::min(joined.access.data_from, access.data_from);
    joined.access.data_until = std::max(joined.access.data_until, access.data_until);
    rows[place].nodes.push_back(node);
  }
  return rows;
}

}  // namespace

AccessRecord read_access(const site::SitePtr& site, const net::TlsPtr& tls, Span span) {
  if (span.until <= span.from) throw Error("the span must end after it begins");
  net::Loop loop;
  std::list<Mirror> mirrors;
  std::set<std::set<NodeId>> asked;
  for (std::size_t shard = 0; shard < site->shards.size(); ++shard) {
    if (asked.emplace(site->shards[shard].stores.begin(), site->shards[shard].stores.end()).second)
      mirrors.emplace_back(loop, site, tls, span, nullptr, Volume::access, shard);
  }
  mirrors.front().run_until(reading_patience,
                            [&] { return std::ranges::all_of(mirrors, &Mirror::is_settled); });

  AccessRecord record;
  if (!std::ranges::all_of(mirrors, &Mirror::is_whole))
    record.doubts.emplace_back("fewer than three of a shard's stores have answered and caught up");
  Book all = blank_book(Volume::access);
  for (const Mirror& mirror : mirrors) {
    for (const auto& [place, entry] : mirror.book().by_place()) all.merge(entry);
  }
  std::vector<RecordedAccess> lines;
  for (const auto& [place, entry] : all.by_place()) {
    if (entry.topic == Topic::access) lines.push_back(access_in(entry));
    if (entry.topic == Topic::dropped)
      record.doubts.push_back(fmt::format(
          "lines up to {} may be gone, as disks were lost or a node had too many", format_time(entry.until)));
  }
  record.rows = rows_of(std::move(lines));
  return record;
}

}  // namespace meridian::logbook
