#include "store/read/read_service.hpp"

#include <algorithm>

#include "archive/block_codec.hpp"
#include "store/jobs.hpp"
#include "store/read/last_estimates.hpp"
#include "store/read/side_files.hpp"

namespace meridian::store {
namespace {

using archive::WindowListing;

constexpr std::size_t windows_per_reply_max = 512;
constexpr std::size_t blocks_per_listing_max = 16 << 10;
constexpr std::size_t prompt_blocks_max = 16;  // A fetch of more is bulk.
constexpr std::size_t awaiting_judgement_max = 256;
constexpr Duration judgement_awaited_for = 4s;  // Within a reader's patience.

void require_sense(const archive::ListBlocks& request) {
  if (request.range.from < 0 || request.range.until <= request.range.from ||
      std::ranges::adjacent_find(request.stations, std::greater_equal{}) != request.stations.end()) {
    throw Malformed("a request to list blocks makes no sense");
  }
}

bool is_wanted(const archive::ListBlocks& request, Window window, Stream stream) {
  // Repair copies them with the frames.
  if (archive::holds_sightings(stream))
    return request.is_for_sightings() || (request.frames && request.sealed_only);
  if (!archive::holds_estimates(stream)) return request.frames;
  if (stream >= archive::gap_streams)
    return request.estimates && request.sealed_only;  // Only repair copies them.
  return request.estimates && request.range.contains(archive::slot_of(window, stream));
}

archive::Listing list_blocks(SegmentStore& segment_store, const archive::ListBlocks& request,
                             std::span<const Stream> streams, const std::vector<WindowListing>& unsealed,
                             const WindowSet& wiped, bool names_damage, archive::Listing listing) {
  const Window from = archive::window_of(request.range.from);
  const Window until = archive::window_of(request.range.until - 1) + 1;
  std::vector<Window> windows = segment_store.windows(from, until, windows_per_reply_max + 1);
  // Repair goes by the damage that a store itself has, and a reader by all that is known.
  std::vector<Window> lost;
  if (!request.sealed_only) {
    lost = segment_store.losses().windows(from, until);
    // One window is enough to tell a reader, and such a span can have millions.
    if (WindowSet some = wiped.shared_with(WindowSet(archive::WindowSpan{from, until})); !some.empty())
      lost.push_back(some.take_first());
    std::ranges::sort(lost);
  }
  windows.insert(windows.end(), lost.begin(), lost.end());
  for (const WindowListing& open : unsealed) windows.push_back(open.window);
  std::ranges::sort(windows);
  windows.erase(std::unique(windows.begin(), windows.end()), windows.end());

  std::size_t block_count = 0;
  for (const Window window : windows) {
    if (listing.windows.size() == windows_per_reply_max || block_count >= blocks_per_listing_max) {
      listing.next = window;
      break;
    }
    WindowListing& listed = listing.windows.emplace_back(names_damage ? segment_store.list_with_damage(window)
                                                                      : segment_store.list(window, streams));
    listed.damaged |= std::ranges::binary_search(lost, window);
    if (const auto open = std::ranges::find(unsealed, window, &WindowListing::window);
        open != unsealed.end()) {
      const auto by_stream = &archive::BlockInfo::stream;
      std::ranges::set_union(open->blocks, std::exchange(listed.blocks, {}),
                             std::back_inserter(listed.blocks), {}, by_stream, by_stream);
    }
    std::erase_if(listed.blocks,
                  [&](const archive::BlockInfo& block) { return !is_wanted(request, window, block.stream); });
    block_count += listed.blocks.size();
  }
  listing.expired = segment_store.expired().overlaps({from, until});
  if (request.frames != request.estimates)
    listing.expired |=
        segment_store.thinned(request.frames ? Kind::frames : Kind::estimates).overlaps({from, until});
  return listing;
}

}  // namespace

Fingerprint fingerprint_of_shards(const site::Site& site) {
  Bytes members;
  for (const site::Shard& shard : site.shards) Writer{members}(shard.stores);
  return archive::fingerprint_of(members);
}

ReadService::ReadService(node::Host& host, const site::SitePtr& site, SegmentStore& segment_store,
                         OpenBlocks& open, Keeper& keeper, Coverage& coverage, const Standing& standing)
    : disk_(host.disk()),
      site_(site),
      segment_store_(segment_store),
      open_(open),
      keeper_(keeper),
      coverage_(coverage),
      standing_(standing),
      receipts_(host.disk(), segment_store, open, coverage),
      worker_(host.make_worker("read", 2, node::Priority::normal)),
      counter_(host.make_worker("count", 1, node::Priority::normal)),
      copier_(host.make_worker("copy", 2, node::Priority::normal)),
      exporter_(host.make_worker("export", 2, node::Priority::background)) {}

void ReadService::serve(Instant now, Asker& asker, ByteView request, Reply reply) {
  if (!keeper_.is_open()) {
    const std::string_view problem = keeper_.why_not_accepting().value_or("");
    return refuse(archive::request_id_of(request), problem == "starting" ? "it is starting" : problem,
                  std::move(reply));
  }
  switch (kind_of(request)) {
    case archive::ListBlocks::kind:
      return list(now, decode<archive::ListBlocks>(request), false, asker, std::move(reply));
    case archive::ListEstimates::kind: {
      const auto [id, range] = decode<archive::ListEstimates>(request);
      return list(now, {.id = id, .range = range, .estimates = true}, true, asker, std::move(reply));
    }
    case archive::FetchBlocks::kind:
      return fetch(decode<archive::FetchBlocks>(request), std::nullopt, asker, std::move(reply));
    case archive::FetchPicks::kind: {
      auto asked = decode<archive::FetchPicks>(request);
      return fetch(asked.blocks, std::move(asked.picks), asker, std::move(reply));
    }
    case archive::AskMacVerdicts::kind: {
      const auto asked = decode<archive::AskMacVerdicts>(request);
      if (asked.key.window < 0 || asked.key.window >= archive::window_end ||
          archive::holds_estimates(asked.key.stream))
        throw Malformed("a verdict is asked for on what can't be frames");
      return run_on(
          worker_, asked.id,
          [this, asked, open = open_.share(asked.key), site = site_] {
            archive::Block block = segment_store_.load(asked.key);
            if (open) block.merge(*open);
            archive::MacVerdicts verdicts = mac_judge_.judge(site, block);
            verdicts.id = asked.id;
            return encode(verdicts);
          },
          std::move(reply));
    }
    case archive::AskReceipts::kind: {
      auto asked = decode<archive::AskReceipts>(request);
      require_sense(asked);
      if (asked.sealed_only || !coverage_.expects_to_judge_soon() ||
          awaiting_judgement_.size() == awaiting_judgement_max)
        return receipts(asked, std::move(reply));
      if (awaiting_judgement_.empty()) judgement_awaited_ = {now, judgement_awaited_for};
      awaiting_judgement_.emplace_back(std::move(asked), std::move(reply));
      return;
    }
    case archive::AskCounts::kind:
      return run(counter_, archive::request_id_of(request),
                 receipts_.counts(decode<archive::AskCounts>(request)), std::move(reply));
    case archive::AskOutline::kind:
      return outline(decode<archive::AskOutline>(request), std::move(reply));
    case archive::CheckBlocks::kind:
      return check(decode<archive::CheckBlocks>(request), std::move(reply));
    case ListSideFiles::kind:
      return run_on(
          exporter_, archive::request_id_of(request),
          [this, asked = decode<ListSideFiles>(request)] {
            SideFiles answer = list_side_files(disk_, asked);
            for (const Kind kind : kinds)
              answer.thinned[kind] = segment_store_.thinned(kind).windows().spans();
            const Retention::Snapshot policy = keeper_.retention().snapshot();
            answer.without_summaries = policy.without_summaries.spans();
            answer.past_time = {policy.past_time.frames.spans(), policy.past_time.estimates.spans()};
            return encode(answer);
          },
          std::move(reply));
    case ReadSideFile::kind:
      return run_on(
          exporter_, archive::request_id_of(request),
          [this, asked = decode<ReadSideFile>(request)] { return encode(read_side_file(disk_, asked)); },
          std::move(reply));
    case archive::AskLastEstimates::kind:
      return run(archive::request_id_of(request),
                 find_last_estimates(decode<archive::AskLastEstimates>(request), open_, segment_store_),
                 std::move(reply));
    default:
      break;
  }
  const auto asked = decode<archive::Survey>(request);
  if (!asked.seal_first) return survey(now, asked, std::move(reply));
  keeper_.seal_all(now, [this, asked, reply = std::move(reply)](Instant when, bool sealed) {
    sealed ? survey(when, asked, reply) : refuse(asked.id, "it can't write to its disk", reply);
  });
}

void ReadService::run_on(node::Worker& worker, std::uint64_t id, std::function<Bytes()> work, Reply reply) {
  run_job(worker, std::move(work), [id, reply = std::move(reply)](Instant now, Result<Bytes>& result) {
    reply(now, result.value ? *std::move(result.value) : encode(archive::Unable{id, result.error}));
  });
}

void ReadService::refuse(std::uint64_t id, std::string_view reason, Reply reply) {
  run(id, [id, reason] { return encode(archive::Unable{id, std::string(reason)}); }, std::move(reply));
}

// Memory is looked at before the segments, and a block leaves memory only once it is in a segment, so no item
// slips between the two.
void ReadService::list(Instant now, const archive::ListBlocks& request, bool with_gaps, Asker& asker,
                       Reply reply) {
  const auto& [from, until] = request.range;
  require_sense(request);
  asker.drops_at_listing = segment_store_.drop_count();
  archive::Listing listing{request.id};
  for (const archive::ShardStanding& shard : standing_) listing.caught_up.push_back(shard.caught_up ? 1 : 0);
  std::vector<Stream> streams(request.stations.begin(), request.stations.end());
  if (request.is_for_sightings())
    std::ranges::transform(request.stations, streams.begin(), archive::sighting_stream);
  std::vector<WindowListing> unsealed;
  if (!request.sealed_only)
    unsealed = open_.list(archive::window_of(from), archive::window_of(until - 1) + 1, streams);
  run(
      request.id,
      [this, request, streams, unsealed = std::move(unsealed), listing, wiped = coverage_.recorded_wipes(),
       names_damage = request.sealed_only && streams.empty(),
       add_gaps = with_gaps ? find_gaps(now, request.range, *site_, keeper_.accounts(), open_, segment_store_)
                            : nullptr] {
        archive::Listing listed =
            list_blocks(segment_store_, request, streams, unsealed, wiped, names_damage, listing);
        return add_gaps ? encode(add_gaps(std::move(listed))) : encode(listed);
      },
      std::move(reply));
}

WindowSet ReadService::lost_windows() const {
  WindowSet lost = coverage_.recorded_wipes();
  for (const Window window : segment_store_.losses().windows(0, archive::window_end))
    lost.add({window, window + 1});
  return lost;
}

void ReadService::on_tick(Instant now) {
  if (awaiting_judgement_.empty() || (coverage_.expects_to_judge_soon() && !judgement_awaited_.passed(now)))
    return;
  for (auto& [request, reply] : std::exchange(awaiting_judgement_, {})) receipts(request, std::move(reply));
}

void ReadService::receipts(const archive::AskReceipts& request, Reply reply) {
  const archive::WindowSpan span{archive::window_of(request.range.from),
                                 archive::window_of(request.range.until - 1) + 1};
  const bool is_closed = !request.frames && keeper_.accounts().has_closed(*site_, request.range.until);
  const auto is_asked_for = [request](BlockKey key) {
    return (request.stations.empty() ||
            std::ranges::binary_search(request.stations, key.stream, std::less<Stream>{})) &&
           is_wanted(request, key.window, key.stream);
  };
  auto shards = coverage_.of_shards(span, is_closed, request.frames && !request.sealed_only);
  if (request.frames) coverage_.add_doubts_of_breaks(request.range, shards);
  run(
      worker_, request.id,
      [lost = lost_windows().shared_with(WindowSet(span)).spans(), shards = std::move(shards),
       unbroken_from = coverage_.unbroken_from(), job = receipts_.receipts(request.id, span, is_asked_for)] {
        archive::Receipts answer = job();
        answer.lost = lost;
        answer.shards = shards;
        answer.unbroken_from = unbroken_from;
        return answer;
      },
      std::move(reply));
}

void ReadService::run(node::Worker& worker, std::uint64_t id, ReceiptService::Job job, Reply reply) {
  const auto forbidden = std::make_shared<WindowSet>();
  run_job(
      worker,
      [job = std::move(job), forbidden] {
        try {
          const archive::Receipts answer = job();
          return std::pair(encode(answer), WindowSet(answer.unreadable));
        } catch (const ReceiptForbidden& error) {
          *forbidden = WindowSet::of(error.window);
          throw;
        }
      },
      [this, id, forbidden, reply = std::move(reply)](Instant now, const auto& result) {
        coverage_.owe(*forbidden);
        if (result.value) coverage_.forget_receipts(result.value->second);
        reply(now, result.value ? result.value->first : encode(archive::Unable{id, result.error}));
      });
}

void ReadService::fetch(const archive::FetchBlocks& request, std::optional<archive::Picks> picks, Asker asker,
                        Reply reply) {
  if (request.keys.size() > archive::fetch_keys_max) throw Malformed("too many blocks are asked for at once");
  std::vector<std::pair<BlockKey, OpenBlocks::BlockPtr>> wanted;
  std::size_t shared_bytes = 0;
  for (auto key = request.keys.begin();
       key != request.keys.end() && shared_bytes < 2 * archive::fetch_reply_bytes; ++key) {
    const auto& [_, open] = wanted.emplace_back(*key, request.sealed_only ? nullptr : open_.share(*key));
    shared_bytes += open ? open->content_bytes() : 0;
  }
  node::Worker& worker = request.sealed_only || asker.is_urgent ? copier_
                         : wanted.size() > prompt_blocks_max    ? exporter_
                                                                : worker_;
  run_on(
      worker, request.id,
      [this, id = request.id, asker, wanted = std::move(wanted), picks = std::move(picks), site = site_] {
        thread_local archive::BusPicker picker({});  // Its plans take as long as picking from ten estimates.
        if (picks && *picks != picker.picks()) picker = archive::BusPicker(*picks);
        archive::Blocks answer{id};
        std::size_t bytes = 0;
        for (const auto& [key, open] : wanted) {
          if (open) {
            archive::Block whole = segment_store_.load(key);
            whole.merge(*open);
            answer.blocks.push_back({key, {}, archive::encode_block(whole)});
          } else {
            answer.blocks.push_back(segment_store_.read(key));
          }
          answer.blocks.back().damaged = segment_store_.is_damaged(key) ||
                                         segment_store_.has_dropped(key.window, asker.drops_at_listing);
          Bytes& block = answer.blocks.back().bytes;
          if (picks && !block.empty()) block = picker.pick_block(*site, block);
          bytes += block.size();
          if (bytes >= archive::fetch_reply_bytes) break;
        }
        return encode(answer);
      },
      std::move(reply));
}

void ReadService::survey(Instant now, const archive::Survey& request, Reply reply) {
  run(
      request.id,
      [this, request,
       answer = archive::SurveyReply{request.id, !keeper_.why_not_accepting(), standing_,
                                     open_.unsealed_for(now)}]() mutable {
        for (const Window window :
             segment_store_.windows(request.from, request.until, windows_per_reply_max + 1)) {
          if (answer.windows.size() == windows_per_reply_max) {
            answer.next = window;
          } else {
            answer.windows.push_back(segment_store_.summarize(window));
          }
        }
        return encode(answer);
      },
      std::move(reply));
}

// Until the start has summarized every page, an outline would keep a thread from readers for long.
void ReadService::outline(const archive::AskOutline& request, Reply reply) {
  keeper_.when_summarized([this, request, reply = std::move(reply)] {
    archive::Outline answer{.id = request.id, .retention_time = keeper_.retention_time()};
    run(
        request.id,
        [this, since = request.since, answer]() mutable {
          segment_store_.outline(since, answer);
          return encode(answer);
        },
        reply);
  });
}

void ReadService::check(const archive::CheckBlocks& request, Reply reply) {
  if (request.window < 0 || request.window >= archive::window_end ||
      request.streams.size() > archive::stream_end)
    throw Malformed("a request to check blocks makes no sense");
  if (request.shards != fingerprint_of_shards(*site_))
    return refuse(request.id, "it has other shards in force", std::move(reply));
  run_on(
      copier_, request.id,
      [this, request] {
        if (!request.streams.empty()) segment_store_.scrub(request.window, request.streams);
        return encode(archive::Listing{.id = request.id, .windows = {segment_store_.list(request.window)}});
      },
      std::move(reply));
}

}  // namespace meridian::store
