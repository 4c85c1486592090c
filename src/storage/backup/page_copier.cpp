#include "backup/page_copier.hpp"

#include <deque>

#include "archive/block_codec.hpp"
#include "archive/quorum.hpp"
#include "archive/receipts/messages.hpp"

namespace meridian::backup {
namespace {

constexpr Duration between_checkpoints = 2s;  // A run that is cut short loses no more work than this.
constexpr int listings_max = 4;               // Of one window.
constexpr std::size_t keys_per_fetch = 256;   // A store gives as many as fit in a reply.

// False if a block didn't come.
bool fetch_into(WindowCopy& copy, Window window, Sources& sources,
                std::map<NodeId, std::deque<archive::BlockInfo>> wanted) {
  bool has_all = true;
  while (!wanted.empty()) {
    std::map<NodeId, Bytes> requests;
    for (const auto& [store, blocks] : wanted) {
      archive::FetchBlocks request;
      for (std::size_t at = 0; at < std::min(blocks.size(), keys_per_fetch); ++at)
        request.keys.push_back({window, blocks[at].stream});
      requests[store] = encode(request);
    }
    auto replies = sources.ask<archive::Blocks>(requests);
    if (replies.size() < requests.size()) return false;
    for (auto& [store, reply] : replies) {
      for (archive::EncodedBlock& block : reply.blocks) {
        // Without damage, a block that has changed since it was listed has only grown.
        has_all &= !block.bytes.empty() &&
                   (!block.damaged || block.fingerprint == wanted[store].front().fingerprint);
        if (!block.bytes.empty()) copy.merge(std::move(block));
        wanted[store].pop_front();
      }
      if (wanted[store].empty()) wanted.erase(store);
    }
  }
  return has_all;
}

// It takes only what that run added. What it removed, perhaps as it was pruning, was never committed.
void take_up(const PageIndex& cut_short, PageIndex& index) {
  for (const WindowEntry& later : cut_short.windows) {
    const auto entry = std::ranges::lower_bound(index.windows, later.window, {}, &WindowEntry::window);
    if (entry == index.windows.end() || entry->window != later.window) {
      index.windows.insert(entry, later);
    } else if (std::ranges::includes(later.generations, entry->generations)) {
      *entry = later;
    }
  }
}

}  // namespace

void add_prints(std::span<const archive::WindowSummary> summaries, std::map<Window, Prints>& prints) {
  for (const archive::WindowSummary& summary : summaries) {
    Prints& known = prints[summary.window];
    for (const archive::Fingerprint print : summary.shards) {
      if (print != archive::Fingerprint{} && !std::ranges::binary_search(known, print))
        known.insert(std::ranges::upper_bound(known, print), print);
    }
  }
}

PageEntry PageCopier::copy(PageEntry page, const Prints& prints) {
  const WindowSpan span{page.page, page.page + archive::page_windows};
  const PageEntry next{page.page, folder_.manifest().run + 1};
  const std::optional<PageIndex> committed =
      page.run == 0 ? PageIndex{} : folder_.read_index(page, options_.on_damage);
  if (page.run > 0 && committed && std::ranges::includes(committed->prints, prints) && !options_.mends &&
      !with_new_receipts_.overlaps(span) && (!prunes(span) || committed->windows.empty()))
    return page;

  PageIndex index = committed ? *committed : index_by_segments(folder_, page.page);
  if (const std::optional<PageIndex> cut_short = folder_.read_index(next)) take_up(*cut_short, index);
  std::map<Window, Prints> windows;
  for (const auto& [store, reply] :
       sources_.ask_all<archive::SurveyReply>(archive::Survey{.from = span.from, .until = span.until}))
    add_prints(reply.windows, windows);
  for (const WindowEntry& entry : index.windows) windows.try_emplace(entry.window);
  for (WindowSet left = WindowSet(span).shared_with(with_new_receipts_); !left.empty();)
    windows.try_emplace(left.take_first());

  auto checkpoint = std::chrono::steady_clock::now() + between_checkpoints;
  for (const auto& [window, at_stores] : windows) {
    auto entry = std::ranges::lower_bound(index.windows, window, {}, &WindowEntry::window);
    if (entry == index.windows.end() || entry->window != window)
      entry = index.windows.insert(entry, {window});
    if (std::ranges::includes(entry->prints, at_stores) && !options_.mends &&
        !with_new_receipts_.contains(window) &&
        (!prunes({window, window + 1}) || (entry->is_pruned && entry->prints == at_stores)))
      continue;
    *entry = copy_window(*entry, at_stores);
    if (entry->generations.empty() && !entry->lacks_receipt) index.windows.erase(entry);
    if (std::chrono::steady_clock::now() < checkpoint) continue;
    if (committed) folder_.write_index(next, index);
    checkpoint = std::chrono::steady_clock::now() + between_checkpoints;
    options_.on_progress(site_.settings.rate.time_of(archive::first_slot_of(window)),
                         sources_.bytes_received());
  }
  // Only the index tells which segments are missing, and it may come back with them. Until then the page is
  // known by its segments, those just written too.
  if (!committed && !may_give_up_index(span)) {
    unmended_.add(span);
    unsettled_.add(WindowSet(span).without(WindowSet(folder_.manifest().settled)));
    return page;
  }
  if (!committed) unsettled_.add(span);
  index.prints = unfinished_.overlaps(span) ? Prints{} : prints;
  folder_.write_index(next, index);
  return next;
}

bool PageCopier::may_give_up_index(WindowSpan page) {
  if (options_.mends && options_.prunes) return true;
  deleted_ = sources_.ask_what_is_deleted().blocks;
  return !unfinished_.overlaps(page) && std::ranges::none_of(store::kinds, [&](store::Kind kind) {
    return deleted_[kind].without(pruned_[kind]).overlaps(page) ||
           doubted_.without(pruned_[kind]).overlaps(page);
  });
}

WindowEntry PageCopier::copy_window(const WindowEntry& before, const Prints& prints) {
  const Window window = before.window;
  WindowCopy copy(folder_, before, options_.on_damage);
  if (options_.mends) copy.read_all([](const archive::EncodedBlock&) {});
  // The receipt comes first, as a later one may list items that came after the listing.
  const bool has_receipt = copy_receipt(window, copy);
  std::optional<bool> has_all;
  for (int listing = 0; listing < listings_max && !has_all; ++listing) has_all = copy_blocks(window, copy);
  if (has_all == true) has_all = meets_receipt(window, copy);
  if (copy.is_damaged() && (copy.has_damaged_blocks_again() || (has_all == true && is_all_at_stores(window))))
    copy.forget_damage();

  WindowEntry after = copy.save();
  if (copy.is_damaged()) unmended_.add({window, window + 1});
  after.lacks_receipt &= !has_receipt;
  after.is_pruned = prunes({window, window + 1}) && !copy.is_damaged();
  after.prints = has_all.value_or(false) ? prints : Prints{};
  if (!has_receipt && (!prints.empty() || with_new_receipts_.contains(window)))
    unsettled_.add({window, window + 1});
  if (!has_all.value_or(false)) unfinished_.add({window, window + 1});
  return after;
}

// The stores' listings don't show what all of them have lost.
bool PageCopier::meets_receipt(Window window, WindowCopy& copy) {
  for (const archive::CountedBlock& listed : copy.read_receipt()) {
    const store::Kind kind = store::kind_of_stream(listed.stream);
    const std::optional<archive::Fingerprint> print = copy.fingerprint_of(listed.stream);
    if (deleted_[kind].contains(window) || (print && archive::CountedBlock::print_of(*print) == listed.print))
      continue;
    const std::optional<archive::EncodedBlock> block = copy.read(listed.stream);
    const auto held = block ? archive::counts_of(archive::decode_block(block->bytes)) : archive::SlotCounts{};
    if (archive::includes(held, listed.counts())) continue;
    deleted_ = sources_.ask_what_is_deleted().blocks;  // Retention goes on during a run.
    if (!deleted_[kind].contains(window)) return false;
  }
  return true;
}

// Whether the stores, which have just given all that they have of the window, have all that the backup is to
// keep.
bool PageCopier::is_all_at_stores(Window window) {
  const auto has = [&](store::Kind kind) {
    return pruned_[kind].contains(window) || (!deleted_[kind].contains(window) && !doubted_.contains(window));
  };
  if (!std::ranges::all_of(store::kinds, has)) return false;
  deleted_ = sources_.ask_what_is_deleted().blocks;
  return std::ranges::all_of(store::kinds, has);
}

// True if some store of every shard vouched for it.
bool PageCopier::copy_receipt(Window window, WindowCopy& copy) {
  store::CountedBlocks listed;
  std::set<std::size_t> settled;
  for (auto& [store, reply] :
       sources_.ask_all<archive::Receipts>(archive::AskReceipts{all_blocks_of(window)})) {
    for (archive::CountedWindow& receipt : reply.receipts)
      std::ranges::move(receipt.blocks, std::back_inserter(listed));
    for (std::size_t shard = 0; shard < reply.shards.size(); ++shard) {
      if (reply.shards[shard].is_judged && reply.shards[shard].owed.empty() && reply.unreadable.empty())
        settled.insert(shard);
    }
  }
  copy.raise_receipt(listed);
  if (listed.empty() && pruned_.frames.contains(window) && pruned_.estimates.contains(window) &&
      copy.fingerprint_of(receipt_stream))
    copy.forget(receipt_stream);
  return settled.size() == site_.shards.size();
}

// Whether it now has all that was saved. Nothing if the window must be listed again.
std::optional<bool> PageCopier::copy_blocks(Window window, WindowCopy& copy) {
  const std::optional<SealedBlocks> held = sources_.ask_what_is_held(window);
  if (!held) return std::nullopt;
  for (const archive::Stream stream : copy.streams()) {
    if (pruned_[store::kind_of_stream(stream)].contains(window) && stream != receipt_stream &&
        !held->holders.contains(stream))
      copy.forget(stream);
  }
  std::map<NodeId, std::deque<archive::BlockInfo>> wanted;
  for (const auto& [stream, versions] : held->holders) {
    for (const auto& [print, stores] : versions) {
      if (copy.fingerprint_of(stream) != print)
        wanted[stores[print.low % stores.size()]].push_back({stream, print});
    }
  }
  if (!fetch_into(copy, window, sources_, std::move(wanted))) return std::nullopt;
  return sources_.have_all_despite(held->damaged);
}

}  // namespace meridian::backup
