#include "backup/backup.hpp"

#include <thread>

#include "archive/gaps.hpp"
#include "archive/quorum.hpp"
#include "archive/receipts/messages.hpp"
#include "backup/make_room.hpp"
#include "backup/page_copier.hpp"
#include "backup/summary_copy.hpp"
#include "logbook/book.hpp"
#include "logbook/book_file.hpp"
#include "site/folder.hpp"
#include "site/history/history.hpp"
#include "site/retention.hpp"
#include "store/write/admission.hpp"

namespace meridian::backup {
namespace {

namespace fs = std::filesystem;

constexpr Duration first_receipts_awaited_for = 30s;  // From the upgrade.

archive::SlotRange slots_of(WindowSpan span) {
  return {archive::first_slot_of(span.from), archive::first_slot_of(span.until)};
}

// No station has the id 0, so the replies only say which windows have receipts.
std::map<NodeId, archive::Receipts> ask_for_coverage(Sources& sources, WindowSpan span) {
  return sources.ask_all<archive::Receipts>(
      archive::AskReceipts{{.range = slots_of(span), .frames = true, .sealed_only = true, .stations = {0}}});
}

// Estimates of this window and later ones may yet come to the stores.
Window first_open_to_estimates(Sources& sources, const site::Site& site, Window present) {
  std::map<CellId, Slot> accounted;
  for (const auto& [store, reply] :
       sources.ask_all<archive::EstimateListing>(archive::ListEstimates{.range = {0, 1}})) {
    for (const archive::CellGaps& cell : reply.cells)
      accounted[cell.cell] = std::max(accounted[cell.cell], cell.accounted_until);
  }
  // A site never loses a cell, so one that the present model lacks has made no estimate.
  const CellId cells = site.ready_model_at(archive::first_slot_of(present))->cells.count();
  for (const auto& [cell, until] : accounted) {
    if (cell <= cells) present = std::min(present, archive::window_of(until));
  }
  return present;
}

// The windows whose receipts list all that is saved in them. It notes the stores' doubts in the manifest.
WindowSet find_settled(Sources& sources, const site::Site& site, Window present, Manifest& manifest) {
  WindowSet settled(WindowSpan{0, first_open_to_estimates(sources, site, present)});
  const auto replies = ask_for_coverage(sources, {0, present});
  for (std::size_t shard = 0; shard < site.shards.size(); ++shard) {
    std::vector<WindowSet> by_store;
    WindowSet doubted;
    for (const auto& [store, reply] : replies) {
      const archive::ShardCoverage& coverage = reply.shards.at(shard);
      if (coverage.is_judged) by_store.push_back(settled.without(WindowSet(coverage.owed)));
      doubted.add(WindowSet(coverage.doubted));
    }
    if (by_store.size() < archive::copies) throw Error("{}", archive::Completeness::unjudged);
    settled = WindowSet::in_at_least(archive::copies, by_store);
    manifest.doubted.push_back(doubted.spans());
  }
  return settled;
}

// The stores make no receipts for what is past its retention time.
WindowSet kept_from_before_receipts(const site::Site& site, Instant now) {
  const Duration kept_for = site::RetentionTimes(site.settings).frames;
  WindowSet older(WindowSpan{0, archive::window_of(site::first_slot_under(site, site::Release::v0_4))});
  if (kept_for > 0s)
    older.remove({0, archive::window_of(site.slot_at(std::max(now - kept_for, Instant{}))) + 1});
  return older;
}

// However short the archive, its last window from before the upgrade takes some seconds to get its receipt.
void await_first_receipts(const site::SitePtr& site, const archive::Dial& dial,
                          const std::function<Instant()>& cluster_time) {
  const Instant upgraded = site->settings.rate.time_of(site::first_slot_under(*site, site::Release::v0_4));
  if (upgraded == Instant{}) return;
  const Instant now = cluster_time();
  const WindowSet older = kept_from_before_receipts(*site, now);
  for (Duration age = std::max<Duration>(now - upgraded, 0s);
       !older.empty() && age < first_receipts_awaited_for; age += 1s) {
    Sources sources(site, dial, BackupOptions{}.bytes_per_second_max);
    Manifest unused;
    if (older.without(find_settled(sources, *site, older.spans().back().until, unused)).empty()) return;
    std::this_thread::sleep_for(1s);
  }
}

bool has_lost_its_past(const Manifest& before, const Manifest& after) {
  for (std::size_t shard = 0; shard < before.doubted.size(); ++shard) {
    const WindowSet vouched = WindowSet(before.settled).without(WindowSet(before.doubted[shard]));
    const WindowSet doubted(after.doubted.at(shard));
    if (!vouched.empty() && vouched.without(doubted).empty()) return true;
    // So it is after a restore of only the newer archive.
    if (const auto from_the_start = doubted.before(1); from_the_start && vouched.overlaps(*from_the_start))
      return true;
  }
  return false;
}

// A receipt outlasts the loss of all its blocks, so the stores' surveys don't show them all.
WindowSet find_receipts(Sources& sources, const WindowSet& among) {
  WindowSet found;
  for (WindowSpan span : among.spans()) {
    while (span.from < span.until) {
      Window next = span.until;
      for (const auto& [store, reply] : ask_for_coverage(sources, span)) {
        for (const archive::CountedWindow& receipt : reply.receipts) found.add(WindowSet::of(receipt.window));
        found.add(WindowSet(reply.unreadable));
        next = std::min(next, reply.next);
      }
      span.from = next;
    }
  }
  return found;
}

// Brings a copy up to date. Nothing if the file has gone, or the store has.
std::optional<FileCopy> copy_side_file(Sources& sources, NodeId store, FileCopy copy, BackupFolder& folder) {
  const std::string name = copy.source.name;
  copy.pieces.resize(copy.source.size / store::SideFilePiece::bytes_max);
  copy.source.size = copy.pieces.size() * store::SideFilePiece::bytes_max;
  while (true) {
    const store::SideFilePiece piece = sources.ask<store::SideFilePiece>(
        {{store, encode(store::ReadSideFile{.name = name, .offset = copy.source.size})}})[store];
    if (!piece.identity) return std::nullopt;
    if (std::exchange(copy.source.identity, *piece.identity) != piece.identity && !copy.pieces.empty()) {
      copy = {{name}};  // It has been replaced meanwhile.
      continue;
    }
    copy.pieces.push_back(folder.put_piece(piece.bytes, Copies::one));
    copy.source.size += piece.bytes.size();
    if (piece.bytes.size() < store::SideFilePiece::bytes_max) return copy;
  }
}

// A store that doesn't answer keeps those of the last run.
StoreCopy copy_side_files(Sources& sources, const site::NodeSpec& store, BackupFolder& folder,
                          const BackupOptions& options) {
  const std::vector<StoreCopy>& stores = folder.manifest().stores;
  const auto known = std::ranges::find(stores, store.name, &StoreCopy::name);
  StoreCopy before = known != stores.end() ? *known : StoreCopy{store.name};
  std::map<std::string, FileCopy> had, copies;
  for (const FileCopy& file : before.side_files) {
    if (!options.mends || folder.read_file(file, Copies::one, store.name, options.on_damage, [](ByteView) {}))
      had[file.source.name] = file;
  }
  // A file that is replaced whole can be the index of one that grows. So a second round takes what has been
  // added meanwhile, and no replacement.
  for (const bool takes_replacements : {true, false}) {
    auto listing = sources.ask<store::SideFiles>({{store.id, encode(store::ListSideFiles{})}});
    for (const store::SideFile& file : listing[store.id].files) {
      FileCopy& copy = had.try_emplace(file.name, FileCopy{{file.name, 0, file.identity}}).first->second;
      // Where a file system keeps no times of birth, a replacement can have the size and identity of the old
      // file.
      const bool may_differ =
          copy.source != file ||
          (takes_replacements && (options.mends || file.size < store::SideFilePiece::bytes_max));
      if (may_differ && (takes_replacements || copy.source.identity == file.identity)) {
        auto newer = copy_side_file(
            sources, store.id,
            file.size < copy.source.size || copy.source == file ? FileCopy{{file.name}} : copy, folder);
        if (!newer) continue;
        copy = *std::move(newer);
      }
      copies[file.name] = copy;
    }
  }
  StoreCopy after{store.name};
  for (auto& [name, copy] : copies) after.side_files.push_back(std::move(copy));
  return sources.includes(store.id) ? after : before;
}

// It keeps what it had, whatever has become of the stores' own. An earlier merger that can't be read whole
// stays beside the stores' files, and every run tries it again, until one both mends and prunes.
FileCopy merge_logbooks(std::vector<StoreCopy>& stores, BackupFolder& folder, const BackupOptions& options) {
  const std::string name = logbook::file_name_of(logbook::Volume::events);
  logbook::Book book;
  const auto merge = [&](const FileCopy& file, Copies copies, const std::string& owner) {
    Bytes content;
    const bool is_whole = folder.read_file(file, copies, owner, options.on_damage,
                                           [&](ByteView piece) { Writer(content).raw(piece); });
    for (const logbook::Entry& entry : logbook::decode_book(content).entries) book.merge(entry);
    return is_whole;
  };
  StoreCopy unread{StoreCopy::earlier_runs};
  for (const StoreCopy& store : folder.manifest().stores) {
    if (store.name == unread.name) unread = store;
  }
  unread.side_files.push_back(folder.manifest().logbook);
  std::erase_if(unread.side_files,
                [&](const FileCopy& file) { return merge(file, Copies::two, "the site"); });
  for (const StoreCopy& store : stores) {
    for (const FileCopy& file : store.side_files) {
      if (file.source.name == name) merge(file, Copies::one, store.name);
    }
  }
  Bytes content;
  for (const auto& [place, entry] : book.by_place())
    Writer(content).raw(logbook::encode_entries({&entry, 1}));
  FileCopy merged = folder.put_file(name, content);
  std::erase_if(unread.side_files, [&](const FileCopy& file) { return file.pieces == merged.pieces; });
  if (!unread.side_files.empty() && !(options.prunes && options.mends)) stores.push_back(std::move(unread));
  return merged;
}

// Two copies of a site can have published different estimates for one timestamp, and no backup may have both.
// So a backup follows a site through a restore only if that was from its own last run.
std::string require_same_copy(const site::Site& site, const BackupFolder& folder) {
  const Manifest& before = folder.manifest();
  std::string restored = site::restore_times(site);
  if (before.run > 0 && restored != before.restored && !restored.starts_with(format_time(before.taken))) {
    throw Error(
        "{} was last brought up to date by another copy of this site. Make sure that only one of the "
        "original "
        "and its restored copies runs, and back that up into a new folder",
        folder.path().string());
  }
  return restored;
}

std::map<Window, Prints> ask_for_pages(Sources& sources) {
  std::map<Window, Prints> pages;
  for (const auto& [store, outline] : sources.ask_all<archive::Outline>(archive::AskOutline{}))
    add_prints(outline.pages, pages);
  return pages;
}

}  // namespace

BackupResult back_up(const site::SitePtr& site, const archive::Dial& dial,
                     const std::function<Instant()>& cluster_time,
                     const std::function<site::SitePtr()>& latest_site, const CopySiteFiles& copy_site_files,
                     BackupFolder& folder, const BackupOptions& options) {
  const Digest site_id = sha256(as_bytes(read_file(site->folder / site::certificates_name)));
  if (folder.manifest().site == Digest{}) folder.commit({site_id});
  if (folder.manifest().site != site_id)
    throw Error("{} is a backup of another site", folder.path().string());
  const std::string restored = require_same_copy(*site, folder);

  await_first_receipts(site, dial, cluster_time);
  const Instant now = cluster_time();
  Sources sources(site, dial, options.bytes_per_second_max);
  if (options.makes_room) {
    const Deleted to_prune = sources.ask_what_may_be_pruned(now);
    make_room(
        folder, to_prune, [&] { require_still_prunable(to_prune, *latest_site(), now); }, options.on_damage);
  }
  const Manifest before = folder.manifest();
  Manifest after{site_id, before.run + 1, now, site->settings.rate.per_second};
  after.restored = restored;
  const Window present = archive::window_of(site->slot_at(now));
  WindowSet settled = find_settled(sources, *site, present, after);
  // The backup takes on the stores' doubts, so it would then vouch for nothing.
  if (has_lost_its_past(before, after)) {
    throw Error(
        "the stores have lost all that this backup has, or its older part, so it stays as it was: restore "
        "from it, or back up "
        "into a new folder");
  }
  for (const NodeId store : site->nodes_with(Role::store))
    after.stores.push_back(copy_side_files(sources, *site->find_node(store), folder, options));
  after.logbook = merge_logbooks(after.stores, folder, options);

  std::map<Window, Prints> pages = ask_for_pages(sources);
  const Deleted deleted = sources.ask_what_is_deleted();
  const Deleted pruned = options.prunes ? sources.ask_what_may_be_pruned(now) : Deleted{};
  const WindowSet with_new_receipts =
      find_receipts(sources, options.mends ? settled : settled.without(WindowSet(before.settled)));
  std::map<Window, std::uint64_t> runs;
  for (const PageEntry page : before.pages) runs[page.page] = page.run;
  for (const auto& [page, prints] : pages) runs.try_emplace(page);
  for (const WindowSpan span : with_new_receipts.spans()) {
    for (Window page = archive::page_start(span.from); page < span.until; page += archive::page_windows)
      runs.try_emplace(page);
  }
  WindowSet doubted;
  for (const std::vector<WindowSpan>& of_shard : after.doubted) doubted.add(WindowSet(of_shard));
  PageCopier copier(folder, sources, *site, options, with_new_receipts, doubted, deleted, pruned);
  for (const auto& [page, run] : runs) after.pages.push_back(copier.copy({page, run}, pages[page]));

  // Retention may have got to a window before this run did. Of those, what the last run said stands.
  const WindowSet expired = sources.ask_what_is_deleted().expired;
  settled = settled.without(expired);
  settled.add(WindowSet(before.settled).shared_with(expired).without(pruned.expired));
  after.settled = settled.without(copier.unsettled()).without(copier.unfinished().without(expired)).spans();
  WindowSet open_to_backfill = WindowSet(before.open_to_backfill).shared_with(expired);
  open_to_backfill.add({archive::window_of(site->slot_at(now - store::Admission::backfill_max)), present});
  after.open_to_backfill = open_to_backfill.spans();

  // After the blocks, so that it has the last summary of all that has been deleted.
  SummaryCopy summaries(folder, site->settings.rate);
  WindowSet unmended = summaries.update(sources, *site, options, deleted, pruned);
  unmended.add(copier.unmended());
  after.summaries = summaries.pages_outside(pruned.summaries);
  after.stores.push_back(summaries.keep_spare_indexes(folder, options));

  // Last, so that they have the model of every estimate and the key of every frame.
  BackupResult result{sources.bytes_received()};
  after.estimates_before = std::max(before.estimates_before, site->slot_at(cluster_time()) + 1);
  after.site_files = copy_site_files(result.completeness);
  if (options.prunes) require_still_prunable(pruned, *latest_site(), now);
  folder.commit(after);
  folder.remove_unnamed_files();
  if (!pruned.summaries.empty()) {
    summaries.prune(pruned.summaries);
    after.stores.back() = summaries.keep_spare_indexes(folder, options);
    folder.commit(after);
    folder.remove_unnamed_files();
  }
  keep_room_for_pruning(folder);

  for (const WindowSpan span : unmended.spans()) {
    result.completeness.doubts.insert(fmt::format(
        "the backup keeps its damaged files {}, as the site may no longer have all that they hold",
        after.times_of(span)));
  }
  if (std::ranges::count(after.stores, StoreCopy::earlier_runs, &StoreCopy::name) > 0)
    result.completeness.doubts.insert(
        "the backup keeps a damaged logbook, which may have events that the site no longer has");
  const WindowSet older = kept_from_before_receipts(*site, now);
  if (!older.without(WindowSet(after.settled)).without(WindowSet(before.settled)).without(expired).empty())
    result.completeness.doubts.insert(
        "the stores have yet to vouch for some of the archive from before the upgrade, so a restored site "
        "would "
        "doubt it: run this again later");
  for (const WindowSpan span : copier.unfinished().spans())
    result.completeness.doubts.insert("the stores couldn't give all that was saved " + after.times_of(span));
  return result;
}

Contents verify(const BackupFolder& folder, const OnDamage& on_damage) {
  const Manifest& manifest = folder.manifest();
  Contents contents;
  const auto count = [&](ByteView bytes) { contents.bytes += bytes.size(); };
  for (const FileCopy& file : manifest.site_files)
    folder.read_file(file, Copies::two, "the site", on_damage, count);
  folder.read_file(manifest.logbook, Copies::two, "the site", on_damage, count);
  contents.bytes += SummaryCopy(folder, SlotRate{manifest.rate}).verify(on_damage);
  for (const StoreCopy& store : manifest.stores) {
    for (const FileCopy& file : store.side_files)
      folder.read_file(file, store.copies(), store.name, on_damage, count);
  }
  for (const PageEntry page : manifest.pages) {
    std::optional<PageIndex> index = folder.read_index(page, on_damage);
    if (!index) index = index_by_segments(folder, page.page);
    for (const WindowEntry& entry : index->windows) {
      WindowCopy(folder, entry, on_damage).read_all([&](const archive::EncodedBlock& block) {
        if (contents.span.until == 0) contents.span.from = entry.window;
        contents.span.until = entry.window + 1;
        count(block.bytes);
      });
    }
  }
  return contents;
}

}  // namespace meridian::backup
