#include "store/receipts/inventory.hpp"

#include "archive/quorum.hpp"
#include "store/receipts/receipt_files.hpp"

namespace meridian::store {
namespace {

constexpr Duration inventory_after_catch_up = 5s;  // The others may still be at theirs.
constexpr Duration between_inventory_pages = 1s;
constexpr Duration between_inventory_retries = 10s;
constexpr Duration between_inventories = 1h;

archive::WindowSpan span_around(const WindowSet& windows) {
  const std::vector<archive::WindowSpan> spans = windows.spans();
  return {spans.front().from, spans.back().until};
}

}  // namespace

Inventory::Inventory(node::Host& host, const site::SitePtr& site, SegmentStore& segment_store,
                     const Retention& retention, ReadService& own_reads, const Coverage& coverage)
    : host_(host),
      site_(site),
      segment_store_(segment_store),
      retention_(retention),
      coverage_(coverage),
      exchange_(host, own_reads, Exchange::Use::inventory),
      worker_(host.make_worker("inventory", 1, node::Priority::background)) {}

WindowSet Inventory::may_be_deleted(Kind kind) const {
  WindowSet windows = retention_.unkept(kind);
  windows.add(segment_store_.deleted(kind));
  return windows;
}

WindowSet Inventory::vanished(Kind kind) const {
  return vanished_[kind].empty() ? WindowSet{} : vanished_[kind].without(may_be_deleted(kind));
}

WindowSet Inventory::vanished() const {
  WindowSet windows = vanished(Kind::frames);
  windows.add(vanished(Kind::estimates));
  return windows;
}

void Inventory::on_tick(Instant now) {
  exchange_.on_tick(now);
  const Duration steady = host_.steady_time();
  if (!coverage_.is_ready()) next_page_ = steady + inventory_after_catch_up;
  if (!windows_.empty() || steady < next_page_) return;
  next_page_ = steady + between_inventory_pages;
  if (left_.empty() && steady >= next_round_) {
    next_round_ = steady + between_inventories;
    left_ = coverage_.receipts();
  } else if (left_.empty() && steady >= next_second_look_) {
    left_ = std::exchange(undecided_, {});
    left_.add(vanished());
  }
  if (left_.empty()) return;
  const archive::WindowSpan page{archive::page_start(span_around(left_).until - 1), archive::window_end};
  windows_ = left_.shared_with(WindowSet(page));
  left_.remove(page);
  find_own_gaps();
}

void Inventory::find_own_gaps() {
  run_job(
      worker_,
      [this, site = site_, windows = windows_,
       excused = Found{may_be_deleted(Kind::frames), may_be_deleted(Kind::estimates)}]() mutable {
        Gaps gaps;
        while (!windows.empty()) {
          const Window window = windows.take_first();
          const ShardPrints prints = segment_store_.summarize(window).shards;
          std::set<std::size_t> empty;
          for (std::size_t shard = 0; shard < prints.size(); ++shard) {
            const auto keepers = std::span(site->shards[shard].stores).first(archive::copies);
            if (prints[shard] == Fingerprint{} && std::ranges::count(keepers, host_.self()) > 0)
              empty.insert(shard);
          }
          if (empty.empty()) continue;
          for (const auto& block : read_receipt(host_.disk(), window).value_or(CountedBlocks{})) {
            const std::size_t shard = archive::shard_of({window, block.stream}, *site);
            const Kind kind = kind_of_stream(block.stream);
            if (empty.contains(shard) && !excused[kind].contains(window))
              gaps[shard][kind].add({window, window + 1});
          }
        }
        return gaps;
      },
      [this](Instant now, const Result<Gaps>& gaps) { ask_others(now, gaps.value.value_or(Gaps{})); });
}

void Inventory::ask_others(Instant now, Gaps gaps) {
  if (gaps.empty()) return finish_page({});
  std::set<NodeId> stores;
  Found in_any;
  for (const auto& [shard, found] : gaps) {
    std::ranges::copy(archive::possible_holders(site_->shards[shard]), std::inserter(stores, stores.end()));
    for (const Kind kind : kinds) in_any[kind].add(found[kind]);
  }
  std::vector<Question> questions;
  for (const NodeId store : stores) {
    const archive::WindowSpan page = span_around(windows_);
    exchange_.ask(now, store, archive::Survey{0, page.from, page.until});
    questions.push_back({store});
    // It may have deleted sooner than this store may, or under an earlier retention time.
    for (const Kind kind : kinds) {
      if (in_any[kind].empty()) continue;
      const auto [from, until] = span_around(in_any[kind]);
      const archive::SlotRange range{archive::first_slot_of(from), archive::first_slot_of(until)};
      archive::ListBlocks request{0, range, kind == Kind::frames, kind == Kind::estimates, true};
      request.stations = {1};  // Any one keeps the reply short.
      exchange_.ask(now, store, request);
      questions.push_back({store, kind});
    }
  }
  // As for a reader, the answers must be close enough in time that no copy can slip between them.
  exchange_.await(now, archive::listing_spread_max,
                  [this, questions, gaps = std::move(gaps)](Instant, const std::vector<Bytes>& replies) {
                    conclude(gaps, questions, replies);
                  });
}

void Inventory::conclude(Gaps gaps, std::span<const Question> questions, const std::vector<Bytes>& replies) {
  std::map<NodeId, Standing> standings;
  ByKind<bool> is_deleted{};
  for (std::size_t at = 0; at < replies.size(); ++at) {
    const auto [store, deletion_of] = questions[at];
    if (replies[at].empty()) {
      standings.erase(store);
    } else if (deletion_of) {
      is_deleted[*deletion_of] |= decode<archive::Listing>(replies[at]).expired;
    } else {
      const auto survey = decode<archive::SurveyReply>(replies[at]);
      standings[store] = survey.shards;
      for (const auto& [window, is_damaged, prints] : survey.windows) {
        for (auto& [shard, found] : gaps) {
          // Repair judges damage.
          if (!is_damaged && shard < prints.size() && prints[shard] == Fingerprint{}) continue;
          for (const Kind kind : kinds) found[kind].remove({window, window + 1});
        }
      }
    }
  }
  Found vanished;
  for (const auto& [shard, found] : gaps) {
    const auto witness_of = [&standings, of = shard](NodeId store) {
      if (of >= standings[store].size()) return archive::Witness::silent;
      return standings[store][of].caught_up ? archive::Witness::sure : archive::Witness::unsure;
    };
    const bool is_covered = archive::covers_all_saved(site_->shards[shard], witness_of);
    for (const Kind kind : kinds) {
      if (!is_deleted[kind]) (is_covered ? vanished[kind] : undecided_).add(found[kind]);
    }
  }
  finish_page(vanished);
}

void Inventory::finish_page(const Found& found) {
  const WindowSet decided = std::exchange(windows_, {}).without(undecided_);
  for (const Kind kind : kinds) {
    vanished_[kind] = vanished_[kind].without(decided);
    vanished_[kind].add(found[kind]);
  }
  next_second_look_ = host_.steady_time() + between_inventory_retries;
}

}  // namespace meridian::store
