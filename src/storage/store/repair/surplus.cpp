#include "store/repair/surplus.hpp"

#include "archive/quorum.hpp"

namespace meridian::store {
namespace {

using archive::BlockInfo;

constexpr Duration patience = 60s;
constexpr Duration drop_delay = archive::listing_spread_max + 2s;
constexpr std::size_t blocks_waiting_max = 500'000;  // 16 MB.
constexpr std::size_t drops_waiting_max = 20'000;
constexpr std::size_t suspected_max = 10'000;

bool includes(const std::vector<BlockInfo>& blocks, const BlockInfo& block) {
  const auto found = std::ranges::lower_bound(blocks, block.stream, {}, &BlockInfo::stream);
  return found != blocks.end() && found->stream == block.stream && found->fingerprint == block.fingerprint;
}

}  // namespace

Surplus::Surplus(node::Host& host, const site::SitePtr& site, Keeper& keeper, ReadService& own_reads)
    : host_(host),
      site_(site),
      keeper_(keeper),
      exchange_(host, own_reads, Exchange::Use::surplus),
      dropped_bytes_(host.metric(node::MetricType::counter, "meridian_store_surplus_bytes_total",
                                 "Bytes given up because three other stores hold them")) {}

// A store that is leaving the site keeps all that it has: it needs no room, and its removal may be undone.
bool Surplus::may_give_up(const site::Shard& shard) const {
  const auto has_this_store = [&](const site::Shard& any) { return archive::is_member(any, host_.self()); };
  return has_this_store(shard) || (archive::has_handed_over(shard, host_.self()) &&
                                   std::ranges::any_of(site_->shards, has_this_store));
}

std::vector<NodeId> Surplus::three_ahead(std::size_t shard,
                                         const std::function<bool(NodeId)>& is_such) const {
  if (!may_give_up(site_->shards[shard])) return {};
  archive::MachineCount machines(*site_);
  std::vector<NodeId> found;
  std::vector<NodeId> order = site_->shards[shard].stores;
  std::ranges::stable_partition(order, [&](NodeId store) { return !last_.contains(store); });
  for (const NodeId store : order) {
    if (store == host_.self()) break;
    if (is_such(store) && machines.add(store)) found.push_back(store);
    if (machines.enough()) return found;
  }
  return {};
}

bool Surplus::put_last(std::set<NodeId> stores) {
  if (stores == last_) return false;
  last_ = std::move(stores);
  suspected_.clear();
  return true;
}

bool Surplus::is_giving_up(Window window, std::span<const Stream> streams) const {
  const auto shards = giving_up_.find(window);
  return shards != giving_up_.end() && std::ranges::any_of(streams, [&](Stream stream) {
           return shards->second.contains(archive::shard_of({window, stream}, *site_));
         });
}

bool Surplus::suspect(Window window, Fingerprint holdings) {
  if (giving_up_.contains(window)) return false;
  if (std::exchange(suspected_[window], holdings) != holdings) suspects_.add({window, window + 1});
  if (suspected_.size() > suspected_max) suspected_.erase(suspected_.begin());
  return true;
}

void Surplus::void_evidence() {
  *std::exchange(permit_, std::make_shared<std::atomic<bool>>(true)) = false;
  exchange_.cancel();
  if (const auto window = std::exchange(examining_, {})) suspects_.add({*window, *window + 1});
  for (const Drop& drop : std::exchange(drops_, {})) suspects_.add({drop.window, drop.window + 1});
  giving_up_.clear();
  blocks_waiting_ = 0;
  suspected_.clear();
}

void Surplus::on_tick(Instant now) {
  exchange_.on_tick(now);
  examine_next(now);
  drop_next();
}

// A listing finds what is surplus, and then the witnesses read only that.
void Surplus::examine_next(Instant now) {
  if (examining_ || suspects_.empty() || blocks_waiting_ >= blocks_waiting_max ||
      drops_.size() >= drops_waiting_max)
    return;
  const Window window = suspects_.take_first();
  if (giving_up_.contains(window)) return;  // Its drop changes the page, and Repair then raises it again.
  examining_ = window;
  std::map<NodeId, std::vector<Stream>> checks;
  for (const site::Shard& shard : site_->shards) {
    if (!may_give_up(shard)) continue;
    for (const NodeId store : archive::possible_holders(shard)) checks.try_emplace(store);
  }
  ask(now, checks, [this, window](Instant listed_at, Listings& listings) {
    const std::vector<BlockInfo> blocks = surplus_among(listings);
    std::map<NodeId, std::vector<Stream>> witnesses;
    for (const BlockInfo& block : blocks) {
      for (const NodeId store : witnesses_of(block, listings)) witnesses[store].push_back(block.stream);
      giving_up_[window].insert(archive::shard_of({window, block.stream}, *site_));
    }
    if (witnesses.empty()) {
      examining_.reset();
      return examine_next(listed_at);
    }
    ask(listed_at, witnesses, [this, window, blocks, witnesses](Instant checked_at, Listings& checked) {
      for (auto& [store, held] : checked) {
        std::erase_if(held, [&streams = witnesses.at(store)](const BlockInfo& block) {
          return !std::ranges::binary_search(streams, block.stream);
        });
      }
      checked[host_.self()] = blocks;
      blocks_waiting_ +=
          drops_.emplace_back(Drop{window, surplus_among(checked), keeper_.clock().running() + drop_delay})
              .blocks.size();
      examining_.reset();
      examine_next(checked_at);
    });
  });
}

// A store that doesn't answer is no witness. Repair raises the window again when that store is back.
void Surplus::ask(Instant now, const std::map<NodeId, std::vector<Stream>>& checks,
                  std::function<void(Instant, Listings&)> then) {
  const Window window = examining_.value_or(0);
  std::vector<NodeId> asked;
  for (const auto& [store, streams] : checks) {
    exchange_.ask(now, store, archive::CheckBlocks{0, fingerprint_of_shards(*site_), window, streams});
    asked.push_back(store);
  }
  exchange_.await(now, patience,
                  [asked, then = std::move(then)](Instant when, const std::vector<Bytes>& replies) {
                    Listings listings;
                    for (std::size_t i = 0; i < asked.size(); ++i) {
                      if (replies[i].empty()) continue;
                      for (archive::WindowListing& listed : decode<archive::Listing>(replies[i]).windows) {
                        if (!listed.damaged) listings[asked[i]] = std::move(listed.blocks);
                      }
                    }
                    then(when, listings);
                  });
}

std::vector<NodeId> Surplus::witnesses_of(const BlockInfo& block, Listings& listings) const {
  return three_ahead(archive::shard_of({examining_.value_or(0), block.stream}, *site_),
                     [&](NodeId store) { return includes(listings[store], block); });
}

std::vector<BlockInfo> Surplus::surplus_among(Listings& listings) const {
  std::vector<BlockInfo> blocks = listings[host_.self()];
  std::erase_if(blocks, [&](const BlockInfo& block) { return witnesses_of(block, listings).empty(); });
  return blocks;
}

void Surplus::drop_next() {
  if (dropping_ || drops_.empty() || keeper_.clock().running() < drops_.front().due) return;
  Drop drop = std::move(drops_.front());
  drops_.pop_front();
  blocks_waiting_ -= drop.blocks.size();
  dropping_ = true;
  keeper_.drop(drop.window, std::move(drop.blocks), permit_,
               [this, window = drop.window, permit = permit_](std::optional<std::uint64_t> freed) {
                 dropping_ = false;
                 if (permit == permit_) giving_up_.erase(window);
                 dropped_bytes_ += static_cast<double>(freed.value_or(0));
                 if (!freed) suspects_.add({window, window + 1});
                 drop_next();
               });
}

}  // namespace meridian::store
