#include "agent/disk_spool.hpp"

#include <algorithm>
#include <charconv>
#include <regex>

#include "agent/hashed_records.hpp"
#include "base/log.hpp"
#include "frames/sighting.hpp"

namespace meridian::agent {
namespace {

using station::SpooledFrame;
using wire::Sequence;

constexpr std::string_view label_file = "spool";
constexpr std::string_view segment_prefix = "frames-";
constexpr std::size_t loaded_segments_max = 4;  // Each path resends from a place of its own.
constexpr Duration retry_interval = 1s;
// Each frame takes memory, even one that a failing disk didn't take. So their number is limited too: to
// several times as many as fit.
constexpr std::uint64_t bytes_per_sequence = 32;
constexpr Sequence sequences_max = 200'000'000;

// A segment is a file of hashed records.
struct SpoolRecord {
  Sequence sequence = 0;
  SpooledFrame frame;
  ByteView configuration;  // With a segment's first two frames that need it, as one may be damaged.
  MERIDIAN_FIELDS(sequence, frame, configuration)
};

// Goes before its frame's record. It is shorter than any of those, so earlier releases pass over it as
// damage, and read all the frames.
struct BirthRecord {
  Sequence sequence = 0;
  station::Birth birth;
  MERIDIAN_FIELDS(sequence, birth)
};
constexpr std::size_t birth_bytes_max = 34;

std::string segment_name(Sequence first) { return fmt::format("{}{:020}", segment_prefix, first); }

template <class Record>
std::optional<Record> decode_if_sound(ByteView body) {
  try {
    return decode<Record>(body);
  } catch (const Malformed&) {
    return std::nullopt;
  }
}

}  // namespace

DiskSpool::DiskSpool(Disk& disk, StationId station, std::uint64_t bytes_max, Prove prove,
                     SpoolWriter::Run run)
    : disk_(disk),
      station_(station),
      bytes_max_(bytes_max),
      prove_(std::move(prove)),
      writer_(disk, std::move(run)) {
  const std::string label = fmt::format("Meridian spool, format 1, station {}\n", station);
  const std::string found(as_text(disk_.read_whole(std::string(label_file)).value_or(Bytes{})));
  if (found != label) {
    if (std::regex_match(found, std::regex(R"(Meridian spool, format \d{1,5}, station \d{1,5}\n)")))
      throw Error("the spool folder is another station's, or of another format: see its file '{}'",
                  label_file);
    if (!found.empty())
      log::warn("the file '{}' of station {} was damaged, and is written again", label_file, station);
    disk_.replace_whole(std::string(label_file), as_bytes(label));
  }
  for (const std::string& name : disk_.list()) {
    Sequence first = 0;
    std::from_chars(name.data() + std::min(name.size(), segment_prefix.size()), name.data() + name.size(),
                    first);
    if (name != segment_name(first)) continue;
    const std::uint64_t bytes = disk_.open(name)->size();
    segments_[first] = {.bytes = bytes, .is_empty = bytes == 0};
    bytes_ += bytes;
  }
  if (segments_.empty()) return;
  first_ = segments_.begin()->first;
  for (auto segment = segments_.begin(); segment != segments_.end(); ++segment)
    emptied_ += empty_span(segment);
  // One that can't be read just now may be full, and mustn't be written over.
  segments_.rbegin()->second.is_empty = false;
  const std::optional<Frames> last = load_segment(segments_.rbegin()->first);
  end_ = segments_.rbegin()->first + (last ? last->size() : segment_frames);
  // A longer span is a damaged name, and would take all memory to track.
  if (end_ - first_ - emptied_ > sequences_max + segment_frames)
    throw Error("the spool's file {} is far out of sequence", segment_name(first_));
}

// Nothing if a later try may do better.
std::optional<DiskSpool::Frames> DiskSpool::load_segment(Sequence first) {
  Segment& segment = segments_.at(first);
  const auto now = std::chrono::steady_clock::now();
  if (segment.out_of_reach && now < segment.retry_at) return std::nullopt;
  const bool failed_before = std::exchange(segment.out_of_reach, true);
  segment.retry_at = now + retry_interval;
  const auto next = segments_.upper_bound(first);
  if (writer_.is_behind(next != segments_.end() ? next->first : end_)) return std::nullopt;
  Frames frames;
  try {
    const Bytes content = disk_.read_whole(segment_name(first)).value_or(Bytes{});
    std::optional<BirthRecord> born;
    for (const ByteView body : read_hashed_records(content).bodies) {
      if (body.size() <= birth_bytes_max) {
        born = decode_if_sound<BirthRecord>(body);
        continue;
      }
      auto record = decode_if_sound<SpoolRecord>(body);
      if (!record || record->sequence - first >= segment_frames) continue;
      if (born && born->sequence == record->sequence) record->frame.birth = born->birth;
      if (!record->configuration.empty()) {
        configurations_.try_emplace(record->frame.config, record->configuration.begin(),
                                    record->configuration.end());
      }
      frames.resize(std::max<std::size_t>(frames.size(), record->sequence - first + 1));
      frames[record->sequence - first] = std::move(record->frame);
    }
  } catch (const DiskError& error) {
    if (!failed_before) log::warn("the spool can't be read: {}", error.what());
    return std::nullopt;
  }
  segment.out_of_reach = false;
  return frames;
}

// Every copy of one may be damaged, and the segments on either side or the device may have the same. False
// while the device is still to be heard.
bool DiskSpool::look_for_configurations(Sequence first, Frames& frames) {
  const auto has_all = [&] {
    return std::ranges::all_of(
        frames, [this](const auto& frame) { return !frame || configurations_.contains(frame->config); });
  };
  if (has_all()) return true;
  const auto segment = segments_.find(first);
  if (segment != segments_.begin()) load_segment(std::prev(segment)->first);
  if (std::next(segment) != segments_.end()) load_segment(std::next(segment)->first);
  if (devices_configuration_ && !has_all()) guess_configurations(first, frames);
  segment->second.out_of_reach = !has_all();
  return !segment->second.out_of_reach;
}

// The archive then keeps the frames' bytes, and no reader takes their values for good.
void DiskSpool::guess_configurations(Sequence first, Frames& frames) {
  log::warn("the file '{}' of station {} is damaged, and its frames are sent under a guessed configuration",
            segment_name(first), station_);
  const frames::ConfigurationPtr guess = frames::with_doubt(
      *frames::parse_configuration(station_, configuration(devices_configuration_.value())),
      frames::Doubt::guess);
  configurations_.try_emplace(guess->tag, guess->frame);
  for (std::optional<SpooledFrame>& spooled : frames) {
    if (!spooled || configurations_.contains(spooled->config)) continue;
    if (frames::is_sighting(spooled->frame)) {
      spooled.reset();  // It would vouch for the guess.
      continue;
    }
    spooled->config = guess->tag;
    spooled->proof = prove_(*guess, spooled->frame);
  }
}

void DiskSpool::begin_segment() {
  if (!open_frames_.empty())
    loaded_.emplace_front(segments_.rbegin()->first, std::exchange(open_frames_, {}));
  loaded_.resize(std::min(loaded_.size(), loaded_segments_max));
  bytes_ -= std::exchange(segments_[end_], {}).bytes;
  if (segments_.size() > 1) empty_if_released(std::prev(segments_.end(), 2));
  open_configurations_.clear();
}

void DiskSpool::append(Slot slot, wire::ConfigTag config, ByteView bytes, ByteView proof,
                       const std::optional<station::Birth>& birth) {
  SpooledFrame frame{slot, config, {bytes.begin(), bytes.end()}, {proof.begin(), proof.end()}, birth};
  if (open_frames_.empty() || open_frames_.size() == segment_frames) begin_segment();
  write(frame);
  open_frames_.emplace_back(std::move(frame));
  ++end_;
}

void DiskSpool::write(const SpooledFrame& frame) {
  auto& [first, segment] = *segments_.rbegin();
  const bool is_new = std::ranges::count(open_configurations_, frame.config) < 2;
  Bytes record;
  if (frame.birth) write_hashed_record(record, encode(BirthRecord{end_, *frame.birth}));
  write_hashed_record(record,
                      encode(SpoolRecord{end_, frame, is_new ? configuration(frame.config) : ByteView{}}));
  if (is_new) open_configurations_.push_back(frame.config);
  // What a failing disk doesn't take mustn't push out what it has.
  const std::size_t bytes = writer_.is_failing() ? 0 : record.size();
  segment.bytes += bytes;
  bytes_ += bytes;
  writer_.append(segment_name(first), std::move(record), end_ + 1);
}

const SpooledFrame* DiskSpool::read(Sequence sequence) {
  const Sequence first = std::prev(segments_.upper_bound(sequence))->first;
  const Frames* frames = &open_frames_;
  if (open_frames_.empty() || first != segments_.rbegin()->first) {
    auto loaded = std::ranges::find(loaded_, first, &decltype(loaded_)::value_type::first);
    if (loaded == loaded_.end()) {
      std::optional<Frames> content = load_segment(first);
      if (!content || !look_for_configurations(first, *content)) return nullptr;
      loaded_.resize(std::min(loaded_.size(), loaded_segments_max - 1));
      loaded = loaded_.emplace(loaded_.begin(), first, std::move(*content));
    }
    frames = &loaded->second;
  }
  if (sequence - first >= frames->size()) return nullptr;
  const auto& frame = (*frames)[sequence - first];
  return frame && configurations_.contains(frame->config) ? &*frame : nullptr;
}

bool DiskSpool::is_out_of_reach(Sequence sequence) const {
  return std::prev(segments_.upper_bound(sequence))->second.out_of_reach;
}

void DiskSpool::release(Sequence sequence) {
  const auto segment = std::prev(segments_.upper_bound(sequence));
  ++segment->second.released;
  empty_if_released(segment);
}

Sequence DiskSpool::empty_span(Segments::const_iterator segment) const {
  const auto next = std::next(segment);
  return segment->second.is_empty && next != segments_.end() ? next->first - segment->first : 0;
}

// The file stays, to tell a later process that these frames weren't lost. One does that for a run of them.
void DiskSpool::empty_if_released(Segments::iterator segment) {
  auto& [first, kept] = *segment;
  const auto next = std::next(segment);
  if (next == segments_.end() || kept.released < next->first - first) return;
  writer_.empty(segment_name(first));
  bytes_ -= std::exchange(kept.bytes, 0);
  kept.is_empty = true;
  emptied_ += empty_span(segment);
  for (const auto later : {next, segment}) {
    if (later == segments_.begin() || !later->second.is_empty || !std::prev(later)->second.is_empty) continue;
    writer_.remove(segment_name(later->first));
    segments_.erase(later);
  }
}

Sequence DiskSpool::next_kept(Sequence sequence) const {
  if (sequence >= end_) return sequence;
  auto segment = std::prev(segments_.upper_bound(sequence));
  while (segment->second.is_empty) ++segment;  // The last never is.
  return std::max(sequence, segment->first);
}

void DiskSpool::release_before(Sequence sequence) {
  first_ = sequence;
  while (segments_.size() > 1 && std::next(segments_.begin())->first <= first_) {
    writer_.remove(segment_name(segments_.begin()->first));
    bytes_ -= segments_.begin()->second.bytes;
    emptied_ -= empty_span(segments_.begin());
    segments_.erase(segments_.begin());
  }
}

Sequence DiskSpool::first_that_fits() const {
  std::uint64_t bytes = bytes_;
  Sequence emptied = emptied_;
  auto segment = segments_.begin();
  const Sequence span_max = std::min(bytes_max_ / bytes_per_sequence, sequences_max);
  for (; segment != segments_.end() && std::next(segment) != segments_.end() &&
         (bytes > bytes_max_ || end_ - segment->first - emptied > span_max);
       ++segment) {
    bytes -= segment->second.bytes;
    emptied -= empty_span(segment);
  }
  return segment == segments_.begin() ? first_ : std::max(first_, segment->first);
}

void DiskSpool::add_configuration(wire::ConfigTag tag, ByteView frame) {
  // Those of older segments come back when a segment is loaded.
  std::erase_if(configurations_, [&](const auto& entry) {
    return std::ranges::none_of(open_frames_,
                                [&](const auto& open) { return open->config == entry.first; }) &&
           std::ranges::none_of(loaded_, [&](const auto& segment) {
             return std::ranges::any_of(segment.second,
                                        [&](const auto& old) { return old && old->config == entry.first; });
           });
  });
  devices_configuration_ = tag;
  configurations_[tag].assign(frame.begin(), frame.end());
}

}  // namespace meridian::agent
