#include "backup/restore.hpp"

#include "agreement/ledger_file.hpp"
#include "archive/quorum.hpp"
#include "archive/reader/parallel.hpp"
#include "archive/shards.hpp"
#include "backup/summary_copy.hpp"
#include "backup/window_copy.hpp"
#include "logbook/book_file.hpp"
#include "logbook/reports.hpp"
#include "site/folder.hpp"
#include "store/receipts/coverage_file.hpp"

namespace meridian::backup {
namespace {

namespace fs = std::filesystem;

constexpr int windows_at_once = 8;  // Their syncs overlap.

// Makes the folders on the way.
fs::path place_for(const FileCopy& file, const fs::path& folder) {
  const fs::path name = file.source.name;
  if (name.is_absolute() || std::ranges::count(name, "..") > 0)
    throw Error("the backup names a file outside its site: {}", name.string());
  fs::create_directories((folder / name).parent_path());
  return folder / name;
}

// Any switch may have moved since the backup. Each report is dated just before its own time, so that it gives
// way to itself, when SCADA sends it again or another store still has it.
void doubt_reports(Disk& disk) {
  std::vector<logbook::Report> reports;
  for (const logbook::Entry& entry : logbook::read_book(disk, logbook::Volume::switching).entries)
    std::ranges::copy(logbook::reports_in(entry), std::back_inserter(reports));
  if (reports.empty()) return;
  for (logbook::Report& report : reports) {
    report.quality = std::max(report.quality, grid::Quality::doubtful);
    report.time = std::max(report.time - 1us, Instant{});
  }
  logbook::replace_book(disk, logbook::entries_of(std::move(reports)), logbook::Volume::switching);
}

// A block goes to the first three stores of its shard, where writes put it too. All five get its receipt.
class StoresToFill {
 public:
  StoresToFill(const BackupFolder& backup, const site::Site& site, const OnDamage& on_damage)
      : backup_(backup), site_(site), on_damage_(on_damage) {}

  void add(const site::NodeSpec& store, const fs::path& folder) {
    Disk& disk = *(stores_[store.id].disk = open_disk(folder));
    const Manifest& manifest = backup_.manifest();
    const auto put_back = [&](const FileCopy& file, Copies copies) {
      place_for(file, folder);
      backup_.read_file(
          file, copies, store.name, on_damage_,
          [to = disk.create(file.source.name)](ByteView bytes) { to->write_at(to->size(), bytes); });
    };
    for (const StoreCopy& copy : manifest.stores) {
      for (const FileCopy& file : copy.side_files) {
        if (copy.name == store.name && file.source.name != manifest.logbook.source.name)
          put_back(file, Copies::one);
      }
    }
    if (archive::is_member(site_.shards.front(), store.id)) put_back(manifest.logbook, Copies::two);
    doubt_reports(disk);
  }

  // Any thread may call it.
  void put(const WindowEntry& entry) {
    WindowCopy copy(backup_, entry, [this](const std::string& what) {
      const std::scoped_lock lock(mutex_);
      on_damage_(what);
    });
    std::map<NodeId, store::SegmentWriter> segments;
    const auto is_wanted = [&](archive::Stream stream) {
      return stream == receipt_stream ||
             std::ranges::any_of(holders_of({entry.window, stream}),
                                 [this](NodeId id) { return stores_.contains(id); });
    };
    for (const archive::Stream stream : copy.streams()) {
      if (!is_wanted(stream)) copy.forget(stream);
    }
    copy.read_all([&](const archive::EncodedBlock& block) {
      if (block.key.stream == receipt_stream) return;
      for (const NodeId id : holders_of(block.key)) {
        if (!stores_.contains(id)) continue;
        segments.try_emplace(id, *stores_.at(id).disk, store::SegmentId{entry.window, 1})
            .first->second.add(block.key.stream, block.fingerprint, block.bytes);
      }
    });
    for (auto& [id, segment] : segments) segment.finish();

    const store::CountedBlocks receipt = copy.read_receipt();
    for (auto& [id, store] : stores_) {
      store::CountedBlocks own = receipt;
      std::erase_if(own, [&, self = id](const archive::CountedBlock& block) {
        return !archive::is_member(site_.shards[archive::shard_of({entry.window, block.stream}, site_)],
                                   self);
      });
      if (own.empty()) continue;
      store::write_receipt(*store.disk, entry.window, own);
      const std::scoped_lock lock(mutex_);
      store.receipts.add(WindowSet::of(entry.window));
    }
    if (entry.lacks_receipt || (copy.is_damaged() && receipt.empty()))
      doubt({entry.window, entry.window + 1});
  }

  void doubt(WindowSpan span) {
    const std::scoped_lock lock(mutex_);
    doubted_.add(span);
  }

  void finish() {
    const Manifest& manifest = backup_.manifest();
    WindowSet owed = WindowSet(WindowSpan{0, archive::window_end}).without(WindowSet(manifest.settled));
    owed.add(doubted_);
    store::Statement statement{
        .is_intact = false, .restored = manifest.open_to_backfill, .is_restored = true};
    for (std::size_t shard = 0; shard < site_.shards.size(); ++shard)
      statement.shards.push_back(
          {.was_sure = true, .owed = owed.spans(), .doubted = manifest.doubted.at(shard)});
    for (const auto& [id, store] : stores_)
      store::save_coverage(*store.disk, {statement, store.receipts.spans()});
  }

 private:
  struct Store {
    std::unique_ptr<Disk> disk;
    WindowSet receipts;
  };

  [[nodiscard]] std::span<const NodeId> holders_of(archive::BlockKey key) const {
    return std::span(site_.shards[archive::shard_of(key, site_)].stores).first(archive::copies);
  }

  const BackupFolder& backup_;
  const site::Site& site_;
  const OnDamage& on_damage_;
  std::map<NodeId, Store> stores_;
  std::mutex mutex_;
  WindowSet doubted_;
};

// The clocks keep a restored site from timestamps that the lost one published. This keeps it from those in
// the backup even if every clock is wrong.
void fence_off_the_past(const Manifest& manifest, const fs::path& folder) {
  agreement::Ledger ledger;
  for (agreement::Life& life : ledger.lives) life.horizon = manifest.estimates_before;
  if (!agreement::LedgerFile(*open_disk(folder)).save(ledger))
    throw Error("can't write a ledger in {}", folder.string());
}

bool defines_site(const std::string& name) {
  constexpr std::array others{site::config_name, site::authority_name, site::former_authorities_name,
                              "ranges.csv"};
  return std::filesystem::path(name).parent_path() == site::changes_name ||
         std::ranges::count(site::unchanging_names, name) + std::ranges::count(others, name) > 0;
}

}  // namespace

void restore_site_files(const BackupFolder& backup, std::span<const FileCopy> files, const fs::path& folder,
                        Secrets secrets, const OnDamage& on_damage) {
  for (const FileCopy& file : files) {
    if (secrets == Secrets::left_out && !defines_site(file.source.name)) continue;
    const fs::path path = place_for(file, folder);
    const bool is_credential = path.parent_path().filename() == site::credentials_name;
    if (is_credential) fs::permissions(path.parent_path(), fs::perms::owner_all);
    std::string content;
    if (backup.read_file(file, Copies::two, "the site", on_damage,
                         [&](ByteView bytes) { content += as_text(bytes); })) {
      write_file(path, content, is_credential && path.extension() != ".crt");
    } else if (defines_site(file.source.name)) {
      throw Error("the backup has no sound copy of the site's {}", file.source.name);
    }
  }
}

void restore_data(const BackupFolder& backup, const site::Site& site,
                  const std::map<NodeId, fs::path>& folders, Window from, const OnDamage& on_damage) {
  StoresToFill stores(backup, site, on_damage);
  SummaryCopy summaries(backup, site.settings.rate);
  summaries.verify(on_damage);
  for (const auto& [id, folder] : folders) {
    const site::NodeSpec& node = *site.find_node(id);
    node.role == Role::store ? stores.add(node, folder) : fence_off_the_past(backup.manifest(), folder);
    summaries.restore(site, id, folder);
  }
  stores.doubt({0, from});
  for (const PageEntry page : backup.manifest().pages) {
    const WindowSpan span{page.page, page.page + archive::page_windows};
    if (span.until <= from) continue;
    std::optional<PageIndex> index = backup.read_index(page, on_damage);
    if (!index) stores.doubt(span);
    if (!index) index = index_by_segments(backup, page.page);
    archive::for_each_index(index->windows.size(), windows_at_once, [&](std::size_t at, int /*thread*/) {
      if (index->windows[at].window >= from) stores.put(index->windows[at]);
    });
  }
  stores.finish();
}

}  // namespace meridian::backup
