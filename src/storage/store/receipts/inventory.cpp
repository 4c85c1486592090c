#include "store/receipts/inventory.hpp"

#include "archive/block_codec.hpp"
#include "archive/quorum.hpp"

namespace meridian::store {
namespace {

constexpr Duration inventory_after_catch_up = 5s;  // The others may still be at theirs.
constexpr Duration between_inventory_pages = 1s;
constexpr Duration between_inventory_counts = 250ms;
// At full size, a page's receipts and indexes come to about 100 MB.
constexpr int rest_after_comparing = 4;  // Times as long as it took.
constexpr Duration rest_after_comparing_max = 5s;
constexpr Duration between_inventory_retries = 10s;
constexpr Duration between_inventories = 1h;

archive::WindowSpan span_around(const WindowSet& windows) {
  const std::vector<archive::WindowSpan> spans = windows.spans();
  return {spans.front().from, spans.back().until};
}

// Copies that differ may have no item in common, so their counts are added up.
bool is_short(const archive::CountedBlock& listed, std::span<const archive::Receipts> answers) {
  archive::SlotCounts present{};
  std::set<std::uint64_t> prints;
  for (const archive::Receipts& answer : answers) {
    for (const auto& [window, blocks] : answer.held) {
      const auto copy = std::ranges::lower_bound(blocks, listed.stream, {}, &archive::CountedBlock::stream);
      if (copy != blocks.end() && copy->stream == listed.stream && prints.insert(copy->print).second)
        std::ranges::transform(present, copy->counts(), present.begin(), std::plus<std::uint16_t>{});
    }
  }
  return !archive::includes(present, listed.counts());
}

bool is_usual_holder(const site::Shard& shard, NodeId store) {
  return std::ranges::count(std::span(shard.stores).first(archive::copies), store) > 0;
}

// What the stores' fingerprints show of one shard.
struct ShardSurvey {
  ShardSurvey(const site::Site& site, std::size_t shard, NodeId self,
              const std::map<NodeId, archive::SurveyReply>& surveys) {
    WindowSet held_here, held_by_fellows;
    for (const auto& [store, survey] : surveys) {
      for (const auto& [window, is_damaged, prints] : survey.windows) {
        if (is_damaged) left_to_others.add({window, window + 1});
        if (shard < prints.size() && prints[shard] == Fingerprint{}) continue;
        held.add({window, window + 1});
        if (is_usual_holder(site.shards[shard], store))
          (store == self ? held_here : held_by_fellows).add({window, window + 1});
      }
    }
    left_to_others.add(held_by_fellows.without(held_here));
  }

  WindowSet held;  // Some store has something.
  // Repair judges damage. And a store that was away needn't count what another compares with the receipts.
  WindowSet left_to_others;
};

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
  is_counting_ = !to_count_.empty();
  next_page_ = steady + (is_counting_ ? between_inventory_counts : between_inventory_pages);
  if (is_counting_) {
    windows_ = WindowSet::of(to_count_.take_first());
    return find_own_gaps();
  }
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

CountedBlocks Inventory::lacked_in(const site::Site& site, Window window) {
  CountedBlocks blocks =
      read_receipt(host_.disk(), window, [&](Stream stream) {
        return is_usual_holder(site.shards[archive::shard_of({window, stream}, site)], host_.self());
      }).value_or(CountedBlocks{});
  const std::vector<archive::BlockInfo> held = segment_store_.list(window).blocks;
  std::erase_if(blocks, [&](const archive::CountedBlock& listed) {
    const auto own = std::ranges::lower_bound(held, listed.stream, {}, &archive::BlockInfo::stream);
    if (own == held.end() || own->stream != listed.stream) return false;
    if (archive::CountedBlock::print_of(own->fingerprint) == listed.print) return true;
    const Bytes block = segment_store_.read({window, listed.stream}).bytes;
    return !block.empty() && archive::includes(archive::count_items(block), listed.counts());
  });
  return blocks;
}

Inventory::Lack Inventory::compare_with_receipts(const site::Site& site, WindowSet windows,
                                                 const Found& excused, bool with_blocks) {
  held_whole_.erase(held_whole_.begin(),
                    held_whole_.lower_bound(archive::page_start(segment_store_.oldest())));
  const Window page = archive::page_start(span_around(windows).from);
  HeldWhole& whole = held_whole_[page];
  if (ShardPrints prints = segment_store_.summarize_page(page).shards; prints != whole.of_page)
    whole = {std::move(prints), {}};
  windows = windows.without(whole.windows).without(excused.frames.shared_with(excused.estimates));
  Lack lack;
  while (!windows.empty()) {
    const Window window = windows.take_first();
    CountedBlocks blocks = lacked_in(site, window);
    std::erase_if(blocks,
                  [&](const auto& block) { return excused[kind_of_stream(block.stream)].contains(window); });
    if (blocks.empty()) whole.windows.add({window, window + 1});
    for (const archive::CountedBlock& block : blocks)
      lack.gaps[archive::shard_of({window, block.stream}, site)][kind_of_stream(block.stream)].add(
          {window, window + 1});
    if (with_blocks) lack.blocks = std::move(blocks);
  }
  return lack;
}

void Inventory::find_own_gaps() {
  run_job(
      worker_,
      [this, site = site_, windows = windows_, with_blocks = is_counting_,
       excused = Found{may_be_deleted(Kind::frames), may_be_deleted(Kind::estimates)}] {
        return compare_with_receipts(*site, windows, excused, with_blocks);
      },
      [this, began = host_.steady_time()](Instant now, const Result<Lack>& lack) {
        const Duration steady = host_.steady_time();
        const Duration rest = std::min(rest_after_comparing * (steady - began), rest_after_comparing_max);
        next_page_ = std::max(next_page_, steady + rest);
        ask_others(now, lack.value.value_or(Lack{}));
      });
}

void Inventory::ask_others(Instant now, Lack lack) {
  if (lack.gaps.empty()) return finish_page({});
  std::set<NodeId> stores;
  Found in_any;
  for (const auto& [shard, found] : lack.gaps) {
    std::ranges::copy(archive::possible_holders(site_->shards[shard]), std::inserter(stores, stores.end()));
    for (const Kind kind : kinds) in_any[kind].add(found[kind]);
  }
  std::vector<Question> questions;
  for (const NodeId store : stores) {
    const archive::WindowSpan page = span_around(windows_);
    exchange_.ask(now, store, archive::Survey{0, page.from, page.until});
    questions.push_back({store});
    if (is_counting_) {
      exchange_.ask(now, store, archive::AskCounts{0, page});
      questions.push_back({store});
    }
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
                  [this, questions, lack = std::move(lack)](Instant, const std::vector<Bytes>& replies) {
                    conclude(lack, read_answers(questions, replies));
                  });
}

Inventory::Answers Inventory::read_answers(std::span<const Question> questions,
                                           const std::vector<Bytes>& replies) {
  Answers answers;
  for (std::size_t at = 0; at < replies.size(); ++at) {
    const auto [store, deletion_of] = questions[at];
    if (replies[at].empty()) {
      answers.failed.insert(store);
    } else if (deletion_of) {
      answers.is_deleted[*deletion_of] |= decode<archive::Listing>(replies[at]).expired;
    } else if (kind_of(replies[at]) == archive::Receipts::kind) {
      answers.counts.push_back(decode<archive::Receipts>(replies[at]));
    } else {
      answers.surveys[store] = decode<archive::SurveyReply>(replies[at]);
    }
  }
  return answers;
}

void Inventory::conclude(const Lack& lack, const Answers& answers) {
  WindowSet uncounted;
  for (const archive::Receipts& counts : answers.counts) uncounted.add(WindowSet(counts.uncounted));
  std::set<std::pair<std::size_t, Kind>> counted_short;
  for (const archive::CountedBlock& listed : lack.blocks) {
    if (is_short(listed, answers.counts))
      counted_short.emplace(archive::shard_of({span_around(windows_).from, listed.stream}, *site_),
                            kind_of_stream(listed.stream));
  }
  Found vanished;
  for (const auto& [shard, found] : lack.gaps) {
    const auto witness_of = [&answers, of = shard](NodeId store) {
      const auto survey = answers.surveys.find(store);
      if (survey == answers.surveys.end() || answers.failed.contains(store) ||
          of >= survey->second.shards.size())
        return archive::Witness::silent;
      return survey->second.shards[of].caught_up ? archive::Witness::sure : archive::Witness::unsure;
    };
    const bool is_covered = archive::covers_all_saved(site_->shards[shard], witness_of);
    const ShardSurvey survey(*site_, shard, host_.self(), answers.surveys);
    for (const Kind kind : kinds) {
      WindowSet gaps = found[kind].without(survey.left_to_others);
      if (!is_counting_) to_count_.add(gaps.shared_with(survey.held));
      if (!counted_short.contains({shard, kind})) gaps = gaps.without(survey.held);
      if (!answers.is_deleted[kind])
        (is_covered && gaps.shared_with(uncounted).empty() ? vanished[kind] : undecided_).add(gaps);
    }
  }
  finish_page(vanished);
}

void Inventory::finish_page(const Found& found) {
  const WindowSet decided = std::exchange(windows_, {}).without(undecided_).without(to_count_);
  for (const Kind kind : kinds) {
    vanished_[kind] = vanished_[kind].without(decided);
    vanished_[kind].add(found[kind]);
  }
  next_second_look_ = host_.steady_time() + between_inventory_retries;
}

}  // namespace meridian::store
