#include "archive/reader/scan.hpp"

#include <strings.h>

#include "archive/mac_verdicts.hpp"
#include "archive/quorum.hpp"
#include "archive/reader/pipeline.hpp"
#include "archive/shards.hpp"

namespace meridian::archive {
namespace {

constexpr std::size_t frames_per_part = 8 << 10;

bool same_name(const std::string& left, const std::string& right) {
  return strcasecmp(left.c_str(), right.c_str()) == 0;
}

std::span<const grid::Channel> channels_of(const grid::Model& model, StationId id) {
  const grid::StationIndex index = model.find_station(id);
  if (index < 0) return {};
  return std::span(model.channels)
      .subspan(model.stations[index].first_channel, model.stations[index].channel_count);
}

struct Slice {
  std::span<const Block> blocks;
  SlotRange range;
  std::shared_ptr<const WindowModels> models;
  std::unique_ptr<Part> part;
  Tally tally;
  Block own_block{BlockKey{}};  // In a scan by block.
};

void count(std::span<const CheckedFrame> frames, Tally& tally) {
  tally.readings += frames.front().copies;
  tally.unverified += std::ranges::count(frames, Judgement::unverified, &CheckedFrame::judgement);
  tally.conflicts += frames.front().copies > 1 ? 1 : 0;
  tally.bad_signatures += std::ranges::count(frames, Judgement::bad_signature, &CheckedFrame::judgement);
  tally.undecodable += std::ranges::count(frames, Judgement::undecodable, &CheckedFrame::judgement);
  if (frames.front().confirmation == frames::Confirmation::provisional)
    tally.provisional_from = std::min(tally.provisional_from, frames.front().time);
}

void run(Slice& slice, const Query& query, FrameChecker& checker) {
  std::vector<std::size_t> next;
  next.reserve(slice.blocks.size());
  for (const Block& block : slice.blocks) next.push_back(block.lower_bound(slice.range.from));
  // What faster devices have left in this slot: how long after it, the block, and the slot's start there.
  std::set<std::tuple<Duration, std::size_t, std::size_t>> later;
  for (Slot slot = slice.range.from; slot < slice.range.until; ++slot) {
    const grid::ModelPtr& model = slice.models->at(slot);
    const auto visit = [&](Duration past_slot, std::size_t at, std::size_t start) {
      const Block& block = slice.blocks[at];
      const auto frames = checker.check_slot(block, next[at] = start, model, past_slot);
      if (const auto past = checker.later_in_slot()) later.emplace(*past, at, start);
      if (frames.empty() || !query.wants(frames.front().time)) return;
      count(frames, slice.tally);
      slice.part->add(
          {block, *model, channels_of(*model, static_cast<StationId>(block.key().stream)), frames});
    };
    for (std::size_t at = 0; at < slice.blocks.size(); ++at) {
      const Block& block = slice.blocks[at];
      if (next[at] < block.size() && block.slot_at(next[at]) == slot) visit({}, at, next[at]);
    }
    while (!later.empty()) std::apply(visit, later.extract(later.begin()).value());
  }
  slice.part->close();
}

class Scanner {
 public:
  Scanner(ArchiveReader& reader, const Query& query, const MakePart& make_part)
      : reader_(reader),
        site_(reader.site()),
        query_(query),
        make_part_(make_part),
        checkers_(reader.threads(),
                  FrameChecker(site_, query.proofs, query.units,
                               std::make_shared<Confirmations>(reader, query.stations, query.checks_as),
                               query.checks_as)),
        pipeline_(reader.threads()) {}

  // One job takes a block from its stored bytes to the part, while it is in one processor's cache.
  void add_by_block(std::vector<FetchedBlock> batch) {
    for (FetchedBlock& fetched : batch) {
      const std::shared_ptr<Slice> slice = make_slice(fetched.key.window);
      slice->blocks = {&slice->own_block, 1};
      pipeline_.add(
          [this, slice, fetched = std::move(fetched)](int thread) {
            slice->own_block = decode(fetched, thread);
            run(*slice, query_, checkers_[thread]);
          },
          [this, slice] { finish(*slice); });
    }
  }

  void add_by_time(std::vector<FetchedBlock> batch) {
    blocks_.resize(batch.size());
    for (std::size_t index = 0; index < batch.size(); ++index) {
      pipeline_.add([this, index, fetched = std::move(batch[index])](int thread) {
        blocks_[index] = decode(fetched, thread);
      });
    }
    pipeline_.finish_all();
    for (std::span<const Block> rest = blocks_; !rest.empty();) {
      const std::span<const Block> blocks = take_window(rest);
      const Window window = blocks.front().key().window;
      const SlotRange range = range_in(window);
      // A few stations are cut finely too, so that their signatures are checked side by side.
      const auto step =
          std::clamp<Slot>(static_cast<Slot>(frames_per_part / blocks.size()), 1, window_slots / 8);
      for (Slot from = range.from; from < range.until; from += step) {
        const std::shared_ptr<Slice> slice = make_slice(window);
        slice->blocks = blocks;
        slice->range = {from, std::min(from + step, range.until)};
        pipeline_.add([this, slice](int thread) { run(*slice, query_, checkers_[thread]); },
                      [this, slice] { finish(*slice); });
      }
    }
    pipeline_.finish_all();
  }

  Tally finish_all() {
    pipeline_.finish_all();
    return tally_;
  }

 private:
  [[nodiscard]] SlotRange range_in(Window window) const {
    return {std::max(query_.range.from, first_slot_of(window)),
            std::min(query_.range.until, first_slot_of(window + 1))};
  }

  std::shared_ptr<Slice> make_slice(Window window) {
    if (std::exchange(window_, window) != window)
      models_ = std::make_shared<const WindowModels>(*site_, window);
    return std::make_shared<Slice>(Slice{{}, range_in(window), models_, make_part_()});
  }

  Block decode(const FetchedBlock& fetched, int thread) {
    Block block = fetched.decode(site_.get());
    checkers_[thread].follow_chain(block, query_.range);
    if (query_.asks_for_verdicts) ask_for_verdicts(block, checkers_[thread].verifier());
    return block;
  }

  // The block may be a union, so it can take any store that has some of it.
  void ask_for_verdicts(Block& block, const frames::Verifier& verifier) {
    for (const NodeId store : possible_holders(site_->shards[shard_of(block.key(), *site_)])) {
      if (!lacks_verdicts(block, query_.range, verifier)) return;
      if (const auto reply = reader_.ask_aside(store, encode(AskMacVerdicts{0, block.key()})))
        mark_with(meridian::decode<MacVerdicts>(*reply), block);
    }
  }

  void finish(Slice& slice) {
    slice.part->finish();
    tally_.readings += slice.tally.readings;
    tally_.unverified += slice.tally.unverified;
    tally_.conflicts += slice.tally.conflicts;
    tally_.bad_signatures += slice.tally.bad_signatures;
    tally_.undecodable += slice.tally.undecodable;
    tally_.provisional_from = std::min(tally_.provisional_from, slice.tally.provisional_from);
  }

  ArchiveReader& reader_;
  site::SitePtr site_;
  const Query& query_;
  const MakePart& make_part_;
  std::vector<FrameChecker> checkers_;  // By thread.
  std::optional<Window> window_;
  std::shared_ptr<const WindowModels> models_;  // Of that window.
  std::vector<Block> blocks_;                   // In a scan by time.
  Tally tally_;
  Pipeline pipeline_;  // Last, so that its jobs end before what they use.
};

}  // namespace

bool Query::wants(const std::string& name) const {
  return channels.empty() ||
         std::ranges::any_of(channels, [&](const std::string& wanted) { return same_name(wanted, name); });
}

void validate(const site::Site& site, const Query& query) {
  if (query.range.until < query.range.from) throw Error("the span ends before it starts");
  // What only another time has is no mistake in the query, which then finds nothing.
  const auto is_in_a_model = [&](const std::function<bool(const grid::Model&)>& test) {
    return std::ranges::any_of(site.models, [&](const auto& version) { return test(*version.model); }) ||
           site.any_model_between(query.range.from, query.range.until, test);
  };
  for (const StationId id : query.stations) {
    if (!is_in_a_model([&](const grid::Model& model) { return model.find_station(id) >= 0; })) {
      throw Error("this site has no station {}", id);
    }
  }
  for (const std::string& name : query.channels) {
    const auto has_it = [&](const grid::Model& model) {
      return std::ranges::any_of(model.channels, [&](const grid::Channel& channel) {
        return same_name(channel.name, name) &&
               (query.stations.empty() ||
                std::ranges::count(query.stations, model.stations[channel.station].id) > 0);
      });
    };
    if (!is_in_a_model(has_it)) throw Error("none of those stations has a channel named '{}'", name);
  }
}

QueryResult scan(ArchiveReader& reader, const Query& query, ScanOrder order, const MakePart& make_part) {
  validate(*reader.site(), query);
  return scan_validated(reader, query, order, make_part);
}

QueryResult scan_validated(ArchiveReader& reader, const Query& query, ScanOrder order,
                           const MakePart& make_part) {
  Query widened = query;
  if (query.exactly && query.range.from > 0)
    widened.range.from = reader.site()->settings.rate.at_or_before(query.exactly->first);
  Scanner scanner(reader, widened, make_part);
  const bool by_block = order == ScanOrder::by_block;
  Completeness completeness = reader.fetch_frames(
      widened.range, query.stations, by_block ? Batches::small : Batches::whole_windows,
      [&](std::vector<FetchedBlock> batch) {
        by_block ? scanner.add_by_block(std::move(batch)) : scanner.add_by_time(std::move(batch));
      });
  return {std::move(completeness), scanner.finish_all()};
}

}  // namespace meridian::archive
