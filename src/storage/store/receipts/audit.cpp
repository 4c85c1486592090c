#include "store/receipts/audit.hpp"

#include "archive/quorum.hpp"
#include "archive/shards.hpp"

namespace meridian::store {
namespace {

using archive::CountedBlock;
using archive::SlotCounts;
using archive::Window;
using archive::WindowSet;

// What the replies say of one block.
struct BlockReports {
  CountedBlock receipt;
  std::map<NodeId, const CountedBlock*> held;

  [[nodiscard]] const CountedBlock* same_on_three(const site::Site& site) const {
    for (const auto& [store, block] : held) {
      archive::MachineCount machines(site);
      for (const auto& [other, others] : held) {
        if (others->print == block->print) machines.add(other);
      }
      if (machines.enough()) return block;
    }
    return nullptr;
  }

  // An item on fewer machines was never acknowledged, or waits for repair. Its loss may be none.
  [[nodiscard]] CountedBlock what_three_hold(archive::Stream stream, const site::Site& site) const {
    if (const CountedBlock* same = same_on_three(site)) return *same;
    archive::MachineCount machines(site);
    std::array<SlotCounts, archive::copies> highest{};  // For each slot, in falling order.
    for (const auto& [store, block] : held) {
      if (!machines.add(store)) continue;
      SlotCounts counts = block->counts();
      for (SlotCounts& rank : highest) {
        for (std::size_t place = 0; place < counts.size(); ++place) {
          if (counts[place] > rank[place]) std::swap(counts[place], rank[place]);
        }
      }
    }
    return CountedBlock::of(stream, 0, highest.back());
  }

  // Of stores that between them have every saved item. Once repair is done, either three machines have all of
  // it, or three of these have just the common block or nothing, so that the others' parts were never saved.
  [[nodiscard]] bool lists_all_of(const std::vector<NodeId>& stores, const site::Site& site) const {
    const CountedBlock* same = same_on_three(site);
    const auto adds_nothing = [&](NodeId store) {
      return !held.contains(store) || (same != nullptr && held.at(store)->print == same->print);
    };
    return std::cmp_greater_equal(std::ranges::count_if(stores, adds_nothing), archive::copies) ||
           std::ranges::all_of(stores, [&](NodeId store) {
             return adds_nothing(store) || archive::includes(receipt.counts(), held.at(store)->counts());
           });
  }

  // Once all members have caught up, every saved item is on three of them. So a slot that fewer have was
  // never saved, and no repair need be awaited, for which full stores may have no room.
  [[nodiscard]] bool lacks_only_unsaved_slots() const {
    const SlotCounts listed = receipt.counts();
    return std::ranges::all_of(held, [&](const auto& one) {
      return std::ranges::equal(one.second->counts(), listed, [](auto count, auto in_receipt) {
        return count <= in_receipt || in_receipt == 0;
      });
    });
  }
};

using WindowReports = std::map<archive::Stream, BlockReports>;

std::map<Window, WindowReports> reports_of(const Audit& audit, const WindowSet& heard) {
  std::map<Window, WindowReports> windows;
  for (const auto& [store, reply] : audit.replies) {
    for (const bool is_held : {false, true}) {
      for (const auto& [window, blocks] : is_held ? reply.held : reply.receipts) {
        if (!heard.contains(window)) continue;
        WindowReports& reports = windows[window];
        for (const CountedBlock& block : blocks) {
          const std::size_t shard = archive::shard_of({window, block.stream}, *audit.site);
          if (!audit.shards[shard].is_own) continue;
          if (!is_held) reports[block.stream].receipt.raise_to(block);
          if (is_held && archive::is_member(audit.site->shards[shard], store))
            reports[block.stream].held[store] = &block;
        }
      }
    }
  }
  return windows;
}

}  // namespace

Audit::Outcome Audit::conclude(Disk& disk) const {
  if (replies.empty()) return {};
  WindowSet heard(span);
  for (const auto& [store, reply] : replies) heard.remove({reply.next, archive::window_end});
  WindowSet readable = heard;
  std::map<NodeId, WindowSet> counted;
  for (const auto& [store, reply] : replies) {
    readable = readable.without(WindowSet(reply.unreadable));
    counted[store] = heard.without(WindowSet(reply.unreadable)).without(WindowSet(reply.uncounted));
  }
  Outcome outcome{heard, heard};
  for (const Shard& shard : shards) {
    std::vector<WindowSet> by_sure;
    by_sure.reserve(shard.sure.size());
    for (const NodeId store : shard.sure) by_sure.push_back(counted[store]);
    outcome.settled.push_back(WindowSet::in_at_least(archive::copies, by_sure));
  }

  for (auto& [number, reports] : reports_of(*this, heard)) {
    const Window window = number;
    std::optional<CountedBlocks> before;
    try {
      before = read_receipt(disk, window);
      if (!before && own_receipts.contains(window)) outcome.unreadable.add({window, window + 1});
    } catch (const ReceiptForbidden&) {
      if (std::ranges::all_of(reports, [](const auto& one) { return one.second.receipt.runs.empty(); }))
        throw;
      outcome.unreadable.add({window, window + 1});
    }
    for (const CountedBlock& block : before.value_or(CountedBlocks{}))
      reports[block.stream].receipt.raise_to(block);
    CountedBlocks after;
    for (auto& [stream, block] : reports) {
      const CountedBlock on_three = block.what_three_hold(stream, *site);
      block.receipt.raise_to(on_three);
      if (block.receipt.runs != on_three.runs && !unkept[kind_of_stream(stream)].contains(window))
        outcome.on_three.remove({window, window + 1});
      const std::size_t shard = archive::shard_of({window, stream}, *site);
      std::vector<NodeId> stores = shards[shard].sure;
      std::erase_if(stores, [&](NodeId store) { return !counted[store].contains(window); });
      const bool has_counted_all = stores.size() == site->shards[shard].stores.size();
      if (!block.lists_all_of(stores, *site) && !(has_counted_all && block.lacks_only_unsaved_slots()))
        outcome.settled[shard].remove({window, window + 1});
      if (!block.receipt.runs.empty()) after.push_back(std::move(block.receipt));
    }
    if (after.empty()) continue;
    // A file that isn't listed yet may not have been synced.
    if (after != before || !own_receipts.contains(window)) write_receipt(disk, window, after);
    outcome.written.add({window, window + 1});
  }
  for (std::size_t shard = 0; shard < shards.size(); ++shard) {
    WindowSet taken = shards[shard].taken_over.shared_with(readable);
    // That store may have lost a receipt since its statement.
    for (const auto& [store, reply] : replies) {
      if (shard < reply.shards.size()) taken = taken.without(WindowSet(reply.shards[shard].owed));
    }
    outcome.settled[shard].add(taken);
  }
  return outcome;
}

}  // namespace meridian::store
