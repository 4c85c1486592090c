#include "archive/reader/reader.hpp"

#include <xxhash.h>

#include <deque>
#include <map>
#include <mutex>
#include <nlohmann/json.hpp>

#include "archive/block_codec.hpp"
#include "archive/bus_picker.hpp"
#include "archive/messages.hpp"
#include "archive/quorum.hpp"
#include "archive/reader/parallel.hpp"
#include "archive/reader/receipt_check.hpp"
#include "archive/reader/unknown_spans.hpp"
#include "archive/shards.hpp"
#include "net/loop.hpp"
#include "node/link_messages.hpp"
#include "node/session.hpp"
#include "site/history/history.hpp"

namespace meridian::archive {
namespace {

// A silent store is given up quickly at first, and waited for only if the others don't suffice.
constexpr Duration short_patience = 1500ms;
constexpr Duration long_patience = 6s;
constexpr Duration rest_after_failure = 10s;
constexpr std::size_t batch_bytes = 8 << 20;
constexpr std::uint32_t picks_per_block = 8;  // So many times more are asked for at once.
constexpr int listing_rounds_max = 3;
constexpr int fetches_per_store = 3;
constexpr int attempts_max = 12;  // For one batch. Each failure rules out a store or some damage.

class TlsLink final : public StoreLink {
 public:
  TlsLink(const site::Site& site, const site::NodeSpec& store, net::TlsPtr tls)
      : session_(site, store, std::move(tls)), name_(store.name), rate_(site.settings.rate.per_second) {}

  void send(ByteView message, Duration patience) override {
    if (!std::exchange(has_greeted_, true)) {
      session_.send(ReaderGreeting{}, patience);
      session_.send(node::StatusRequest{}, patience);
    }
    session_.send(message, patience);
  }

  // At another rate, the slots that are asked for are of another time. The status is answered first.
  Bytes receive(Duration patience) override {
    Bytes message = session_.receive(patience);
    if (kind_of(message) != node::StatusReply::kind) return message;
    const auto status = nlohmann::json::parse(decode<node::StatusReply>(message).json, nullptr, false);
    if (status.contains("rate") && status["rate"] != rate_)
      throw Error("{}: its rate is {}, and this folder's is {}", name_, status["rate"].dump(), rate_);
    return session_.receive(patience);
  }

 private:
  node::Session session_;
  std::string name_;
  int rate_;
  bool has_greeted_ = false;
};

// One content of one block, and who has it. Open blocks can't be compared, so each is a version of its own.
struct Version {
  BlockKey key;
  BlockInfo info;
  std::vector<NodeId> holders;
  bool damage_known = false;
  Bytes encoded;
};

// Blocks are visited by window and then station, and estimates by slot and then cell.
std::tuple<Window, Slot, Stream> visiting_order(BlockKey key) {
  return {key.window, holds_estimates(key.stream) ? slot_of(key.window, key.stream) : 0, key.stream};
}

// Of a frame's two copies each store keeps the path and delay of the one that it got first. So that reads
// agree, a block's stores are taken in an order that only the block decides.
std::uint64_t rank_of(NodeId store, BlockKey key) {
  const std::array<std::int64_t, 3> words{store, key.window, key.stream};
  return XXH3_64bits(words.data(), sizeof words);
}

}  // namespace

Block FetchedBlock::unite() const {
  const auto read = [&](const Bytes& version) {
    Block block = decode_block(version);
    if (block.key() != key) throw Malformed("a store sent another block than the one asked for");
    return block;
  };
  Block block = read(versions.front());
  for (const Bytes& version : std::span(versions).subspan(1)) block.merge(read(version));
  return block;
}

Block FetchedBlock::decode(const site::Site* site) const {
  Block block = unite();
  block.keep_best_standings(site != nullptr ? site::banned_nodes(*site) : std::vector<NodeId>{});
  return block;
}

std::string assumption_of_joint_start(SlotRate rate, Slot start) {
  return "no disks of the stores were put back to an earlier state before they started together" +
         (start >= undated
              ? ", at a time that no station has confirmed yet"
              : " at " + format_time(std::chrono::floor<std::chrono::seconds>(rate.time_of(start))));
}

Clocks Clocks::of_this_machine() { return {wall_clock, net::steady_clock}; }

Dial dial_with(const site::SitePtr& site, const Credential& credential) {
  return [site, tls = std::make_shared<const net::Tls>(credential)](const site::NodeSpec& store) {
    return std::make_unique<TlsLink>(*site, store, tls);
  };
}

class ArchiveReader::State {
 public:
  State(site::SitePtr site, Dial dial, int threads, Clocks its_clocks)
      : clocks(std::move(its_clocks)), site_(std::move(site)), dial_(std::move(dial)), threads_(threads) {}

  Completeness read(ListBlocks request, Batches batches, const OnFetched& visit,
                    const std::set<CellId>& cells = {}, UnknownSpans* unknown = nullptr,
                    const Picks* picks = nullptr) {
    picks_ = picks;
    Completeness completeness;
    cells_ = cells;
    asks_for_gaps_ = unknown != nullptr;
    request.range.from = std::max<Slot>(request.range.from, 0);
    request.range.until = std::min(request.range.until, first_slot_of(window_end));
    shards_.clear();
    for (const StationId station : request.stations) shards_.insert(site_->shard_of(station));
    if (request.stations.empty()) shards_ = shards_with_estimates(*site_, cells, request.range.from);
    patience_ = short_patience;
    batches_ = batches;
    visited_.reset();
    asks_for_receipts_ = request.frames || request.estimates;
    ReceiptCheck check(site_, request, shards_, cells_);

    for (int attempt = 1; request.range.from < request.range.until; ++attempt) {
      checkpoint();
      const Listings listings = list(request);
      if (asks_for_gaps_) unknown->on_listing(gaps_);
      Window next = window_end;
      for (const auto& [store, listing] : listings) next = std::min(next, listing.next);
      for (const auto& [store, receipts] : receipts_) next = std::min(next, receipts.next);
      if (completeness.assumptions.empty()) note_joint_start(request.range.from, completeness);
      const WindowSpan span{window_of(request.range.from),
                            std::min(next, window_of(request.range.until - 1) + 1)};
      if (asks_for_receipts_ && is_covered(listings, {})) check.expect(span, receipts_);
      if (std::ranges::any_of(listings, [](const auto& listing) { return listing.second.expired; }))
        check.on_deletion_in(span);
      const bool last_attempt = attempt == attempts_max;
      const Window reached = read_listed(listings, next, last_attempt, completeness, check, visit);
      check.on_all_blocks_before(reached);
      if (reached > window_of(request.range.from)) attempt = 0;
      request.range.from = std::max(request.range.from, first_slot_of(reached));
      if (last_attempt && attempt > 0) break;
    }
    completeness.doubts.merge(check.doubts());
    return completeness;
  }

  std::map<NodeId, Bytes> ask(const std::map<NodeId, Bytes>& requests, Duration patience) {
    checkpoint();
    for (const auto& request : requests)
      attempt_with(request.first, [&](StoreLink& link) { link.send(request.second, short_patience); });
    std::map<NodeId, Bytes> replies;
    for (const auto& request : requests)
      receive(request.first, patience, [&](Bytes reply) { replies[request.first] = std::move(reply); });
    return replies;
  }

  void forget_failures() {
    for (auto& [store, source] : sources_) source.rests_until = Duration::min();
  }

  [[nodiscard]] const site::SitePtr& site() const { return site_; }
  [[nodiscard]] int threads() const { return threads_; }

  const Clocks clocks;
  std::function<void()> checkpoint = [] {};
  std::function<void(const std::string&)> on_assumption = [](const std::string&) {};
  std::optional<NodeId> preferred;
  std::mutex turn;  // For one that threads share.

 private:
  using Listings = std::map<NodeId, Listing>;
  struct Source {
    std::unique_ptr<StoreLink> link;
    Duration rests_until = Duration::min();  // By the steady clock.
    std::string failure;
  };

  // False if the store has failed, now or before.
  template <class Step>
  bool attempt_with(NodeId store, const Step& step) {
    Source& source = sources_[store];
    if (!source.link && clocks.steady() < source.rests_until) return false;
    try {
      if (!source.link) source.link = dial_(*site_->find_node(store));
      step(*source.link);
      return true;
    } catch (const Error& error) {
      source = {nullptr, clocks.steady() + rest_after_failure, error.what()};
      return false;
    }
  }

  template <class Request>
  bool send(NodeId store, const Request& request) {
    return attempt_with(store, [&](StoreLink& link) { link.send(encode(request), patience_); });
  }

  void receive(NodeId store, Duration patience, const std::function<void(Bytes)>& take) {
    if (!sources_[store].link) return;
    attempt_with(store, [&](StoreLink& link) {
      Bytes message = link.receive(patience);
      if (kind_of(message) == Unable::kind)
        throw Error("{}: {}", site_->find_node(store)->name, decode<Unable>(message).reason);
      take(std::move(message));
    });
  }

  template <class Reply>
  std::optional<Reply> receive(NodeId store) {
    std::optional<Reply> reply;
    // A busy store serves bulk in the background.
    receive(store, std::is_same_v<Reply, Blocks> ? long_patience : patience_,
            [&](const Bytes& message) { reply = decode<Reply>(message); });
    return reply;
  }

  std::optional<Listing> receive_listing(NodeId store) {
    if (!asks_for_gaps_) return receive<Listing>(store);
    auto reply = receive<EstimateListing>(store);
    if (!reply) return std::nullopt;
    std::ranges::move(reply->cells, std::back_inserter(gaps_));
    return std::move(reply->listing);
  }

  void note_joint_start(Slot from, Completeness& completeness) const {
    Slot start = 0;
    for (const auto& [store, receipts] : receipts_) start = std::max(start, receipts.unbroken_from);
    if (from >= start) return;
    on_assumption(
        *completeness.assumptions.insert(assumption_of_joint_start(site_->settings.rate, start)).first);
  }

  // Leaves in `stores` those that answered.
  void ask_for_receipts(const ListBlocks& request, std::set<NodeId>& stores) {
    receipts_.clear();
    if (!asks_for_receipts_) return;
    for (const NodeId store : stores) send(store, AskReceipts{request});
    for (const NodeId store : stores) {
      auto answer = receive<Receipts>(store);
      if (answer && answer->shards.size() == site_->shards.size() &&
          answer->next > window_of(request.range.from))
        receipts_[store] = *std::move(answer);
    }
    std::erase_if(stores, [&](NodeId store) { return !receipts_.contains(store); });
  }

  Listings list(const ListBlocks& request) {
    std::set<NodeId> stores;
    for (const std::size_t shard : shards_) {
      for (const NodeId store : possible_holders(site_->shards[shard])) {
        if (site_->find_node(store) != nullptr) stores.insert(store);
      }
    }
    Listings listings;
    // Those that fail use up time, so the rest may have to be asked again by themselves.
    listed_together_ = false;
    for (int round = 0; round < listing_rounds_max && !listed_together_; ++round) {
      const Duration started = clocks.steady();
      listings.clear();
      gaps_.clear();
      ask_for_receipts(request, stores);
      for (const NodeId store : stores)
        asks_for_gaps_ ? send(store, ListEstimates{0, request.range}) : send(store, request);
      for (const NodeId store : stores) {
        auto listing = receive_listing(store);
        if (listing && makes_sense(*listing, window_of(request.range.from)))
          listings[store] = std::move(*listing);
      }
      std::erase_if(stores, [&](NodeId store) { return !listings.contains(store); });
      listed_together_ = clocks.steady() - started <= listing_spread_max;
    }
    if (patience_ == long_patience || is_covered(listings, {})) return listings;
    patience_ = long_patience;
    forget_failures();
    return list(request);
  }

  [[nodiscard]] bool makes_sense(const Listing& listing, Window from) const {
    const auto is_covered_by_it = [&](Window window) { return from <= window && window < listing.next; };
    return listing.caught_up.size() == site_->shards.size() && from < listing.next &&
           listing.next <= window_end &&
           std::ranges::all_of(listing.windows, is_covered_by_it, &WindowListing::window);
  }

  [[nodiscard]] bool is_covered(const Listings& listings, const std::set<NodeId>& damaged) const {
    return std::ranges::all_of(shards_, [&](std::size_t shard) {
      return covers_all_saved(site_->shards[shard], [&](NodeId store) {
        const auto listing = listings.find(store);
        if (listing == listings.end()) return Witness::silent;
        if (damaged.contains(store)) return Witness::damaged;
        if (listing->second.caught_up[shard] != 0) return Witness::sure;
        // Its disk may be new, and then the damaged copy may have been the last.
        return damaged.empty() ? Witness::unsure : Witness::damaged;
      });
    });
  }

  void explain_shortfall(const Listings& listings, Completeness& completeness) {
    completeness.doubts.insert("fewer than three stores that have caught up answered");
    for (const std::size_t shard : shards_) {
      for (const NodeId store : possible_holders(site_->shards[shard])) {
        if (const auto listing = listings.find(store); listing == listings.end()) {
          if (!sources_[store].failure.empty()) completeness.doubts.insert(sources_[store].failure);
        } else if (listing->second.caught_up[shard] == 0 && is_member(site_->shards[shard], store)) {
          completeness.doubts.insert(site_->find_node(store)->name + " hasn't caught up since it started");
        }
      }
    }
  }

  // Visits the windows before `next`. Returns `next`, or the window from which they must be listed again
  // because a store or a block has failed.
  Window read_listed(const Listings& listings, Window next, bool last_attempt, Completeness& completeness,
                     ReceiptCheck& check, const OnFetched& visit) {
    const bool covered = is_covered(listings, {});
    if (!covered) explain_shortfall(listings, completeness);
    if (!listed_together_) completeness.doubts.insert("the stores took too long to answer");
    std::map<Window, std::map<NodeId, const WindowListing*>> windows;
    for (const auto& [store, listing] : listings) {
      for (const WindowListing& window : listing.windows) {
        if (window.window < next) windows[window.window][store] = &window;
      }
    }
    std::vector<Version> versions;
    for (const auto& [window, held] : windows) {
      std::set<NodeId> damaged;
      add_versions(held, versions, damaged);
      if (covered && !damaged.empty() && !is_covered(listings, damaged)) check.on_damage_in(window);
    }
    const std::vector<std::span<Version>> batches = cut_into_batches(versions);
    // Given threads, the next batch is fetched while this one is visited.
    const auto start_fetching = [&](std::size_t batch) {
      return std::async(threads_ > 1 ? std::launch::async : std::launch::deferred,
                        [&, batch] { return batch >= batches.size() || fetch(batches[batch]); });
    };
    std::future<bool> fetched = start_fetching(0);
    for (std::size_t batch = 0; batch < batches.size(); ++batch) {
      if (!fetched.get()) {
        if (!last_attempt) return batches[batch].front().key.window;
        completeness.doubts.insert("stores kept failing during the read");
      }
      checkpoint();
      fetched = start_fetching(batch + 1);
      visited_ = batches[batch].back().key;
      if (std::vector<FetchedBlock> blocks = take_blocks(batches[batch], check); !blocks.empty())
        visit(std::move(blocks));
    }
    return next;
  }

  void add_versions(const std::map<NodeId, const WindowListing*>& listings, std::vector<Version>& versions,
                    std::set<NodeId>& damaged) const {
    std::map<std::tuple<decltype(visiting_order({})), Fingerprint, NodeId>, Version> found;
    for (const auto& [store, listing] : listings) {
      if (listing->damaged) damaged.insert(store);
      for (const BlockInfo& block : listing->blocks) {
        if (!cells_.empty() && !cells_.contains(cell_of(block.stream))) continue;
        Version& version = found[{visiting_order({listing->window, block.stream}), block.fingerprint,
                                  block.open() ? store : 0}];
        version.key = {listing->window, block.stream};
        version.info = block;
        if (picks_ != nullptr) version.info.bytes /= picks_per_block;
        version.holders.push_back(store);
        version.damage_known = listing->damaged;
      }
    }
    const auto known = std::ssize(versions);
    for (auto& [identity, version] : found) {
      std::ranges::sort(version.holders, {},
                        [key = version.key](NodeId store) { return rank_of(store, key); });
      if (!visited_ || visiting_order(version.key) > visiting_order(*visited_))
        versions.push_back(std::move(version));
    }
    std::ranges::sort(versions.begin() + known, versions.end(), {}, [](const Version& version) {
      return std::pair(visiting_order(version.key), rank_of(version.holders.front(), version.key));
    });
  }

  [[nodiscard]] std::vector<std::span<Version>> cut_into_batches(std::span<Version> versions) const {
    const auto belong_together = [&](BlockKey left, BlockKey right) {
      return batches_ == Batches::whole_windows ? left.window == right.window : left == right;
    };
    std::vector<std::span<Version>> batches;
    while (!versions.empty()) {
      std::size_t count = 0;
      for (std::size_t bytes = 0;
           count < versions.size() &&
           (bytes < batch_bytes || belong_together(versions[count - 1].key, versions[count].key));) {
        bytes += versions[count++].info.bytes;
      }
      batches.push_back(versions.first(count));
      versions = versions.subspan(count);
    }
    return batches;
  }

  // Takes each version from one of its holders. False if any didn't come.
  bool fetch(std::span<Version> versions) {
    struct Queue {
      std::deque<Version*> waiting;
      std::map<std::uint64_t, std::vector<Version*>> asked;  // By request.
      std::uint64_t bytes = 0;
    };
    std::map<NodeId, Queue> queues;
    for (Version& version : versions) {
      Queue& queue = queues[std::ranges::min(version.holders, {}, [&](NodeId store) {
        return std::pair(store != preferred, holds_estimates(version.key.stream) ? queues[store].bytes : 0);
      })];
      queue.bytes += version.info.bytes;
      queue.waiting.push_back(&version);
    }
    bool whole = true;
    while (!queues.empty()) {
      for (auto& [store, queue] : queues) {
        while (!queue.waiting.empty() && queue.asked.size() < fetches_per_store) {
          FetchBlocks request{++last_request_id_};
          for (std::size_t bytes = 0;
               !queue.waiting.empty() && bytes < fetch_reply_bytes && request.keys.size() < fetch_keys_max;) {
            Version* version = queue.asked[request.id].emplace_back(queue.waiting.front());
            queue.waiting.pop_front();
            request.keys.push_back(version->key);
            bytes += version->info.bytes;
          }
          picks_ != nullptr ? send(store, FetchPicks{request, *picks_}) : send(store, request);
        }
      }
      std::erase_if(queues, [&](auto& entry) { return entry.second.asked.empty(); });
      for (auto& [store, queue] : queues) {
        auto reply = receive<Blocks>(store);
        const auto asked = reply ? queue.asked.extract(reply->id) : decltype(queue.asked)::node_type{};
        if (asked.empty()) {
          sources_[store].link.reset();
          whole = false;
          queue = {};
          continue;
        }
        for (std::size_t at = 0; at < asked.mapped().size(); ++at) {
          Version& version = *asked.mapped()[at];
          if (at >= reply->blocks.size()) {
            queue.waiting.push_back(&version);
            continue;
          }
          // Without damage, a block that has changed since it was listed has only grown.
          EncodedBlock& block = reply->blocks[at];
          const bool as_listed =
              version.info.open() ? version.damage_known : block.fingerprint == version.info.fingerprint;
          whole &= !block.bytes.empty() && (!block.damaged || as_listed);
          version.encoded = std::move(block.bytes);
        }
      }
    }
    return whole;
  }

  static std::vector<FetchedBlock> take_blocks(std::span<Version> versions, ReceiptCheck& check) {
    std::vector<FetchedBlock> blocks;
    std::map<BlockKey, std::vector<std::uint64_t>> prints;
    for (Version& version : versions) {
      if (version.encoded.empty()) continue;
      if (blocks.empty() || blocks.back().key != version.key) blocks.push_back({version.key});
      blocks.back().versions.push_back(std::move(version.encoded));
      prints[version.key].push_back(CountedBlock::print_of(version.info.fingerprint));
    }
    for (const FetchedBlock& block : blocks) check.on_block(block, prints[block.key]);
    return blocks;
  }

  site::SitePtr site_;
  Dial dial_;
  int threads_;
  std::map<NodeId, Source> sources_;
  std::uint64_t last_request_id_ = 0;
  // Of the read in progress.
  std::set<std::size_t> shards_;
  std::set<CellId> cells_;
  const Picks* picks_ = nullptr;
  bool asks_for_receipts_ = false;
  std::map<NodeId, Receipts> receipts_;  // From just before the last listing.
  bool asks_for_gaps_ = false;
  std::vector<CellGaps> gaps_;  // From the last listing.
  Duration patience_ = short_patience;
  bool listed_together_ = true;
  Batches batches_{};
  std::optional<BlockKey> visited_;  // A window that is listed again is taken up after this.
};

ArchiveReader::ArchiveReader(site::SitePtr site, Dial dial, int threads, const Clocks& clocks)
    : state_(std::make_unique<State>(site, dial, threads, clocks)),
      for_sightings_(std::make_unique<State>(site, dial, 1, clocks)),
      aside_(std::make_unique<State>(std::move(site), std::move(dial), 1, clocks)) {}

ArchiveReader::~ArchiveReader() = default;

Instant ArchiveReader::now() const { return state_->clocks.wall(); }

std::map<NodeId, Bytes> ArchiveReader::ask(const std::map<NodeId, Bytes>& requests, Patience patience) {
  return state_->ask(requests, patience == Patience::brief ? short_patience : long_patience);
}

std::optional<Bytes> ArchiveReader::ask_aside(NodeId store, Bytes request) {
  const std::scoped_lock lock(aside_->turn);
  auto replies = aside_->ask({{store, std::move(request)}}, long_patience);
  return replies.empty() ? std::nullopt : std::optional(std::move(replies.at(store)));
}

void ArchiveReader::prefer(NodeId store) { state_->preferred = for_sightings_->preferred = store; }

void ArchiveReader::set_checkpoint(std::function<void()> checkpoint) {
  state_->checkpoint = std::move(checkpoint);
}

void ArchiveReader::set_on_assumption(std::function<void(const std::string&)> tell) {
  state_->on_assumption = std::move(tell);
}

ArchiveReader::OnFetched ArchiveReader::decoding_for(OnBlocks visit) const {
  return [visit = std::move(visit), threads = threads(), site = site()](std::vector<FetchedBlock> fetched) {
    std::vector<Block> blocks(fetched.size());
    for_each_index(blocks.size(), threads, [&](std::size_t index, int /*thread*/) {
      blocks[index] = std::exchange(fetched[index], {}).decode(site.get());
    });
    std::erase_if(blocks, [](const Block& block) { return block.size() == 0; });
    if (!blocks.empty()) visit(blocks);
  };
}

Completeness ArchiveReader::fetch_frames(SlotRange range, std::span<const StationId> stations,
                                         Batches batches, const OnFetched& visit) {
  const std::set<StationId> distinct(stations.begin(), stations.end());
  return state_->read({.range = range, .frames = true, .stations = {distinct.begin(), distinct.end()}},
                      batches, visit);
}

std::vector<FetchedBlock> ArchiveReader::fetch_sightings(SlotRange range,
                                                         std::span<const StationId> stations) {
  const std::set<StationId> distinct(stations.begin(), stations.end());
  std::vector<FetchedBlock> blocks;
  for_sightings_->read(
      {.range = range, .stations = {distinct.begin(), distinct.end()}}, Batches::small,
      [&](std::vector<FetchedBlock> batch) { std::ranges::move(batch, std::back_inserter(blocks)); });
  return blocks;
}

Completeness ArchiveReader::read_frames(SlotRange range, std::span<const StationId> stations,
                                        const OnBlocks& visit) {
  return fetch_frames(range, stations, Batches::whole_windows, decoding_for(visit));
}

Completeness ArchiveReader::read_estimates(SlotRange range, const OnEstimate& visit,
                                           const std::set<CellId>& cells) {
  return read_estimate_items(
      range, [&](const Item& item) { visit(item.slot, static_cast<std::uint32_t>(item.tag), item.body); },
      cells);
}

Completeness ArchiveReader::read_estimate_items(SlotRange range,
                                                const std::function<void(const Item&)>& visit,
                                                const std::set<CellId>& cells) {
  return read_estimate_blocks(
      range,
      [&](const Block& block) {
        for (std::size_t index = 0; index < block.size(); ++index) visit(block[index]);
      },
      cells);
}

Completeness ArchiveReader::read_estimate_blocks(SlotRange range,
                                                 const std::function<void(const Block&)>& visit,
                                                 const std::set<CellId>& cells, const Picks* picks) {
  UnknownSpans unknown(site(), range, cells);
  const auto visit_items = [&](std::span<const Block> blocks) {
    for (const Block& block : blocks) {
      for (std::size_t index = 0; index < block.size(); ++index) {
        const Item item = block[index];
        const auto version = static_cast<std::uint32_t>(item.tag);
        unknown.on_estimate(cell_of(block.key().stream), item.slot, version);
      }
      visit(block);
    }
  };
  Completeness completeness = state_->read({.range = range, .estimates = true}, Batches::small,
                                           decoding_for(visit_items), cells, &unknown, picks);
  unknown.tell(completeness);
  return completeness;
}

void ArchiveReader::forget_failures() { state_->forget_failures(); }

const site::SitePtr& ArchiveReader::site() const { return state_->site(); }
int ArchiveReader::threads() const { return state_->threads(); }

}  // namespace meridian::archive
