#include "archive/scan.hpp"

#include <strings.h>

#include <deque>

#include "archive/parallel.hpp"

namespace meridian::archive {
namespace {

constexpr std::size_t frames_per_part = 8 << 10;
constexpr std::size_t frames_per_thread_and_round = 32 << 10;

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
  const WindowModels* models = nullptr;
  std::unique_ptr<Part> part;
  Tally tally;
};

void count(std::span<const CheckedFrame> frames, Tally& tally) {
  tally.readings += frames.front().copies;
  tally.unverified += std::ranges::count(frames, Judgement::unverified, &CheckedFrame::judgement);
  tally.conflicts += frames.front().copies > 1 ? 1 : 0;
  tally.bad_signatures += std::ranges::count(frames, Judgement::bad_signature, &CheckedFrame::judgement);
  tally.undecodable += std::ranges::count(frames, Judgement::undecodable, &CheckedFrame::judgement);
}

void run(Slice& slice, FrameChecker& checker) {
  std::vector<std::size_t> next;
  next.reserve(slice.blocks.size());
  for (const Block& block : slice.blocks) next.push_back(block.lower_bound(slice.range.from));
  for (Slot slot = slice.range.from; slot < slice.range.until; ++slot) {
    const grid::ModelPtr& model = slice.models->at(slot);
    for (std::size_t at = 0; at < slice.blocks.size(); ++at) {
      const Block& block = slice.blocks[at];
      if (next[at] == block.size() || block.slot_at(next[at]) != slot) continue;
      const auto frames = checker.check_slot(block, next[at], model);
      count(frames, slice.tally);
      slice.part->add(
          {block, *model, channels_of(*model, static_cast<StationId>(block.key().stream)), frames});
    }
  }
  slice.part->close();
}

}  // namespace

bool Query::wants(const grid::Channel& channel) const {
  return channels.empty() || std::ranges::any_of(channels, [&](const std::string& name) {
           return same_name(name, channel.name);
         });
}

void validate(const site::Site& site, const Query& query) {
  if (query.range.until < query.range.from) throw Error("the span ends before it starts");
  const std::array models{site.model_at(query.range.from), site.model_at(query.range.until),
                          site.models.back().model};
  for (const StationId id : query.stations) {
    if (std::ranges::none_of(models, [&](const auto& model) { return model->find_station(id) >= 0; })) {
      throw Error("this site has no station {}", id);
    }
  }
  for (const std::string& name : query.channels) {
    const auto has_it = [&](const grid::ModelPtr& model) {
      return std::ranges::any_of(model->channels, [&](const grid::Channel& channel) {
        return same_name(channel.name, name) &&
               (query.stations.empty() ||
                std::ranges::count(query.stations, model->stations[channel.station].id) > 0);
      });
    };
    if (std::ranges::none_of(models, has_it))
      throw Error("none of those stations has a channel named '{}'", name);
  }
}

QueryResult scan(ArchiveReader& reader, const Query& query, ScanOrder order,
                 const std::function<std::unique_ptr<Part>()>& make_part) {
  validate(*reader.site(), query);
  QueryResult result;
  std::vector<FrameChecker> checkers(reader.threads(), FrameChecker(reader.site(), query.proofs));
  std::vector<Slice> round;
  std::size_t round_frames = 0;
  const auto run_round = [&] {
    for_each_index(round.size(), reader.threads(),
                   [&](std::size_t index, int thread) { run(round[index], checkers[thread]); });
    for (Slice& slice : round) {
      slice.part->finish();
      result.tally.readings += slice.tally.readings;
      result.tally.unverified += slice.tally.unverified;
      result.tally.conflicts += slice.tally.conflicts;
      result.tally.bad_signatures += slice.tally.bad_signatures;
      result.tally.undecodable += slice.tally.undecodable;
    }
    round.clear();
    round_frames = 0;
  };
  const auto add = [&](std::span<const Block> blocks, SlotRange range, const WindowModels& models) {
    round.push_back({blocks, range, &models, make_part()});
    round_frames += blocks.size() * (range.until - range.from);
    if (round_frames >= frames_per_thread_and_round * checkers.size()) run_round();
  };

  result.completeness = reader.read_frames(query.range, query.stations, [&](std::span<const Block> batch) {
    std::deque<WindowModels> models;
    while (!batch.empty()) {
      const std::span<const Block> blocks = take_window(batch);
      const Window window = blocks.front().key().window;
      models.emplace_back(*reader.site(), window);
      const SlotRange range{std::max(query.range.from, first_slot_of(window)),
                            std::min(query.range.until, first_slot_of(window + 1))};
      if (order == ScanOrder::by_block) {
        for (const Block& block : blocks) add({&block, 1}, range, models.back());
        continue;
      }
      // A few stations are cut finely too, so that their signatures are checked side by side.
      const auto step =
          std::clamp<Slot>(static_cast<Slot>(frames_per_part / blocks.size()), 1, window_slots / 8);
      for (Slot from = range.from; from < range.until; from += step)
        add(blocks, {from, std::min(from + step, range.until)}, models.back());
    }
    run_round();
  });
  return result;
}

}  // namespace meridian::archive
