#include "store/receipts/coverage_file.hpp"

#include "archive/record_file.hpp"
#include "site/folder.hpp"
#include "site/history/history.hpp"
#include "store/coverage/markers.hpp"
#include "store/receipts/receipt_files.hpp"

namespace meridian::store {
namespace {

const char* const coverage_file = "coverage";
const char* const coverage_draft = "coverage.draft";
constexpr std::uint8_t coverage_format = 2;
constexpr std::size_t owed_spans_max = 200;

// A copy of a running store can have this file from its end, and receipts from its start. Then it lacks the
// newest, and those that backfill has raised may be out of date.
void allow_for_a_slow_copy(Disk& disk, CoverageFile& file) {
  const WindowSet missing = WindowSet(file.receipts).without(list_receipts(disk));
  if (missing.empty()) return;
  file.statement.is_intact = false;
  file.receipts = WindowSet(file.receipts).without(missing).spans();
  reopen(file.statement, missing);
  reopen(file.statement, file.statement.trails.news_for({}));
}

// Releases 0.4 and 0.5 recorded no breaks.
CoverageFile decode_format_1(ByteView record) {
  constexpr std::uint8_t written_at_a_stop = 2;
  CoverageFile file;
  Statement& own = file.statement;
  std::uint8_t occasion = 0;
  Reader{record}(own.run, own.began_before, own.has_heard_estimators, own.is_intact, own.trails, own.damaged,
                 own.shards, own.risked_at, own.was_mistaken, own.lost_before, own.restored, own.is_restored,
                 own.is_known_old, own.wiped_until, file.receipts, occasion, file.identity, file.log_salt);
  own.breaks.is_orderly = occasion == written_at_a_stop;
  return file;
}

archive::Stored<CoverageFile> read_coverage(Disk& disk) {
  auto stored = archive::read_record_file<CoverageFile>(disk, coverage_file, coverage_format);
  if (stored.content || stored.is_damaged) return stored;
  const auto [record, is_damaged, read_failure] = archive::read_record(disk, coverage_file, 1);
  return {record ? std::optional(decode_format_1(*record)) : std::nullopt, is_damaged, read_failure};
}

// Such an archive is taken for that of an orderly stop, or all of it would be in doubt.
bool is_from_before_receipts(Disk& disk, const site::Site& site) {
  return site::first_slot_under(site, site::Release::v0_4) > 0 &&
         std::ranges::any_of(disk.list(), [](const std::string& name) {
           return name.ends_with(".segment") || name.ends_with(".page") || name.ends_with(".log");
         });
}

}  // namespace

CoverageFile load_coverage(Disk& disk, const site::Site& site, NodeId self, bool must_read) {
  const std::size_t shards = site.shards.size();
  auto [file, is_damaged, read_failure] = read_coverage(disk);
  if (must_read && !read_failure.empty()) throw DiskError("{}", read_failure);
  if (!file || file->statement.shards.size() != shards) {
    // A site whose stores are started without their data mustn't pass for a new one.
    const bool is_emptied = !is_damaged && has_run(site, self);
    return {{.is_intact = !is_damaged && !is_emptied && !has_marker(site, site::restored_name),
             .shards = std::vector<ShardStatement>(shards),
             .is_known_old = is_emptied,
             .breaks = {.is_orderly = is_new(site, self) || is_from_before_receipts(disk, site)}}};
  }
  if (disk.open(coverage_file)->identity() != file->identity) allow_for_a_slow_copy(disk, *file);
  file->statement.has_heard_estimators = false;
  for (ShardStatement& shard : file->statement.shards) shard.is_sure = false;
  return *std::move(file);
}

void save_coverage(Disk& disk, CoverageFile file) {
  const auto draft = disk.create(coverage_draft);
  file.identity = draft->identity();
  draft->write_at(0, archive::record_file_of(coverage_format, encode(file)));
  draft->sync();
  disk.rename(coverage_draft, coverage_file);
  disk.sync_names();
}

void reopen(Statement& statement, const WindowSet& windows) {
  for (ShardStatement& shard : statement.shards) {
    WindowSet owed(shard.owed);
    owed.add(windows);
    const std::vector<archive::WindowSpan> spans = owed.spans();
    if (spans.size() > owed_spans_max)
      owed.add({spans.front().from, spans[spans.size() - owed_spans_max].until});
    shard.owed = owed.spans();
  }
}

}  // namespace meridian::store
