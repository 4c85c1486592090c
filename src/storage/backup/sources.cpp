#include "backup/sources.hpp"

#include <fmt/ranges.h>

#include <thread>

#include "archive/quorum.hpp"
#include "archive/upkeep_messages.hpp"

namespace meridian::backup {

archive::ListBlocks all_blocks_of(archive::Window window) {
  return {.range = {archive::first_slot_of(window), archive::first_slot_of(window + 1)},
          .frames = true,
          .estimates = true,
          .sealed_only = true};
}

Sources::Sources(site::SitePtr site, const archive::Dial& dial, double bytes_per_second_max)
    : site_(std::move(site)), bytes_per_second_max_(bytes_per_second_max) {
  for (const NodeId store : site_->nodes_with(Role::store)) links_[store] = dial(*site_->find_node(store));
  at_start_ = ask_all<archive::SurveyReply>(archive::Survey{.seal_first = true});
  require_enough();
}

std::map<NodeId, Bytes> Sources::exchange(const std::map<NodeId, Bytes>& requests) {
  constexpr Duration patience = 20s;  // A busy store serves bulk in the background.
  const auto began = std::chrono::steady_clock::now();
  const auto with_link = [this](NodeId store, const auto& step) {
    try {
      if (links_.contains(store)) step(*links_.at(store));
    } catch (const Error& error) {
      failures_.emplace_back(error.what());
      links_.erase(store);
    }
  };
  for (const auto& request : requests)
    with_link(request.first, [&](archive::StoreLink& link) { link.send(request.second, patience); });
  std::map<NodeId, Bytes> replies;
  std::uint64_t bytes = 0;
  for (const auto& request : requests) {
    with_link(request.first, [&, store = request.first](archive::StoreLink& link) {
      Bytes reply = link.receive(patience);
      if (kind_of(reply) == archive::Unable::kind)
        throw Error("{}: {}", site_->find_node(store)->name, decode<archive::Unable>(reply).reason);
      bytes += reply.size();
      replies[store] = std::move(reply);
    });
  }
  if (!at_start_.empty()) require_enough();
  bytes_received_ += bytes;
  std::this_thread::sleep_until(began + from_seconds(static_cast<double>(bytes) / bytes_per_second_max_));
  return replies;
}

Deleted Sources::ask_what_is_deleted() {
  Deleted deleted;
  for (const auto& [store, outline] : ask_all<archive::Outline>(archive::AskOutline{}))
    deleted.expired.add(archive::WindowSet(outline.expired));
  deleted.blocks = {deleted.expired, deleted.expired};
  for (const auto& [store, reply] : ask_all<store::SideFiles>(store::ListSideFiles{})) {
    for (const store::Kind kind : store::kinds)
      deleted.blocks[kind].add(archive::WindowSet(reply.thinned[kind]));
    deleted.summaries.add(archive::WindowSet(reply.without_summaries));
  }
  return deleted;
}

Deleted Sources::ask_what_may_be_pruned(Instant now) {
  const Deleted recorded = ask_what_is_deleted();
  store::ByKind<archive::WindowSet> past_time;
  for (const auto& [store, reply] : ask_all<store::SideFiles>(store::ListSideFiles{})) {
    for (const store::Kind kind : store::kinds)
      past_time[kind].add(archive::WindowSet(reply.past_time[kind]));
  }
  return prunable(recorded, past_time, *site_, now);
}

std::optional<SealedBlocks> Sources::ask_what_is_held(archive::Window window) {
  const auto began = std::chrono::steady_clock::now();
  const auto listings = ask_all<archive::Listing>(all_blocks_of(window));
  // A copy could have moved from a store that was listed late to one that was listed early.
  if (std::chrono::steady_clock::now() - began > archive::listing_spread_max) return std::nullopt;

  SealedBlocks held;
  for (const auto& [store, listing] : listings) {
    for (const archive::WindowListing& listed : listing.windows) {
      if (listed.damaged) held.damaged.insert(store);
      for (const archive::BlockInfo& block : listed.blocks) {
        // One without a fingerprint only marks damage.
        if (!block.open()) held.holders[block.stream][block.fingerprint].push_back(store);
      }
    }
  }
  return held;
}

bool Sources::have_all_despite(const std::set<NodeId>& damaged) const {
  for (std::size_t shard = 0; shard < site_->shards.size(); ++shard) {
    const auto witness_of = [&](NodeId store) {
      if (!links_.contains(store)) return archive::Witness::silent;
      if (damaged.contains(store)) return archive::Witness::damaged;
      return at_start_.at(store).shards.at(shard).caught_up ? archive::Witness::sure
                                                            : archive::Witness::unsure;
    };
    if (!archive::covers_all_saved(site_->shards[shard], witness_of)) return false;
  }
  return true;
}

void Sources::require_enough() const {
  if (have_all_despite({})) return;
  throw Error("fewer than three stores that have caught up answer, so the backup stays as it was ({})",
              fmt::join(failures_, "; "));
}

}  // namespace meridian::backup
