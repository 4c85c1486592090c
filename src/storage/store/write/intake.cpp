#include "store/write/intake.hpp"

#include "archive/analog_blocks.hpp"
#include "archive/gaps.hpp"
#include "archive/quorum.hpp"
#include "frames/sighting.hpp"
#include "net/loop.hpp"
#include "store/jobs.hpp"
#include "wire/packed_records.hpp"

namespace meridian::store {
namespace {

using archive::Answer;
using archive::Outcome;

// Writers tick together, so a short wait puts all their parcels into one sync.
constexpr Duration gather_for = 3ms;
constexpr Duration between_commits = 12ms;
constexpr std::size_t uncommitted_bytes_max = 64 << 20;
constexpr std::size_t unanswered_per_writer_max = 16 << 10;
constexpr std::size_t frame_parcel_bytes_max = 256 << 10;
constexpr std::size_t estimate_bytes_max = 4 << 20;
constexpr std::size_t late_parcels_per_writer_max = 32;
constexpr Duration analogs_ahead_max = 5s;
constexpr Duration timely_within = 1s;
constexpr Duration step_doubted_for = 24h;
// For one parcel.
constexpr std::size_t loaded_bytes_max = 32 << 20;
constexpr std::size_t loaded_windows_max = 64;
// On a busy machine a job takes milliseconds to reach its thread and come back, however small it is.
constexpr std::size_t parcels_per_job_max = 32;

BlockKey key_of(const wire::FrameRecord& record) {
  return {archive::window_of(record.slot),
          frames::is_sighting(record.frame) ? archive::sighting_stream(record.station) : record.station};
}

node::Metric& frame_counter(node::Host& host, std::string_view outcome) {
  return host.metric(node::MetricType::counter, "meridian_store_frames_total", "Frames offered to this store",
                     fmt::format(R"(outcome="{}")", outcome));
}

// A gateway's own connections come as a user's do.
bool may_write_analogs(node::Host& host, node::Peer from) {
  const Identity* identity = host.identity_of(from);
  const Role role = identity != nullptr ? identity->role : from.role;
  return role == Role::gateway || role == Role::operator_ || role == Role::administrator;
}

bool may_have_other_places(const wire::FrameRecord& record) {
  return wire::leaves_its_place_open(wire::standing_of(record.delay_ms)) &&
         !frames::is_sighting(record.frame);
}

// The block's item with that content whose standing is best, if it has any.
std::optional<archive::Item> copy_in(const archive::Block& block, archive::Item item) {
  const std::optional<wire::Standing> best = block.best_standing(item);
  for (std::size_t index = block.lower_bound(item.slot); best; ++index) {
    const archive::Item held = block[index];
    if (held.standing != *best || !std::ranges::equal(held.body, item.body)) continue;
    item.via = held.via;
    item.delay_ms = held.delay_ms;
    item.standing = *best;
    return item;
  }
  return std::nullopt;
}

// By its concentrator's word. Backfill is as old as its stamp says.
bool came_live(const wire::FrameRecord& record) {
  constexpr std::uint16_t delay_max_ms = 10'000;
  if (record.delay_ms <= delay_max_ms) return true;  // Small codes are plain delays.
  const wire::FrameTiming timing = wire::timing_in(record.delay_ms);
  return timing.delay_ms <= delay_max_ms || (timing.is_disputed() && !timing.is_moved);
}

}  // namespace

Intake::Intake(node::Host& host, const site::SitePtr& site, SegmentStore& segment_store, OpenBlocks& open,
               WriteLog& log, Keeper& keeper, SignVoucher sign)
    : host_(host),
      site_(site),
      segment_store_(segment_store),
      open_(open),
      log_(log),
      keeper_(keeper),
      loader_(host.make_worker("backfill", 1, node::Priority::normal)),
      audits_(host, segment_store, std::move(sign)),
      admission_(site, host.random()),
      moved_(host, loader_, site->settings.rate),
      former_routes_(host, std::bind_front(&Admission::set_former_routes, &admission_)),
      frames_new_(frame_counter(host, "new")),
      frames_duplicate_(frame_counter(host, "duplicate")),
      frames_refused_(frame_counter(host, "refused")),
      estimates_new_(
          host.metric(node::MetricType::counter, "meridian_store_estimates_total", "Estimates stored")) {
  // Waking for each writer costs more than its parcels do, and none is answered before the next commit.
  if (net::Loop* loop = host.loop()) {
    loop->nap = [this] {
      if (!gathering_ || log_.is_committing()) return Duration{0};
      return std::clamp(std::max(gathering_->time(), commit_pause_.time()) - host_.loop_time(), Duration{0},
                        gather_for);
    };
  }
  read_former_routes();
}

void Intake::on_site() {
  admission_.on_site(site_);
  read_former_routes();
}

// Counted back from a model that is at hand, so that no step of a clock drops one.
void Intake::read_former_routes() {
  former_routes_.read(
      site_, site_->models.front().from_slot - site_->settings.rate.slots_in(Admission::backfill_max));
}

void Intake::on_write(Instant now, node::Peer from, const archive::Write& write) {
  const bool working = !keeper_.why_not_accepting();
  for (const archive::Parcel& parcel : write.parcels) {
    const bool is_query = parcel.content == archive::Content::frame_query;
    const bool has_frames = is_query || parcel.content == archive::Content::frames ||
                            parcel.content == archive::Content::packed_frames;
    const bool has_analogs = parcel.content == archive::Content::analogs;
    if (has_analogs ? !may_write_analogs(host_, from)
                    : from.role != (has_frames ? Role::concentrator : Role::estimator)) {
      throw Malformed("a {} may not write that to a store", to_string(from.role));
    }
    if (parcel.shard >= site_->shards.size() ||
        parcel.items.size() > (has_frames ? frame_parcel_bytes_max : estimate_bytes_max)) {
      throw Malformed("a parcel is too large, or names no shard");
    }
    const auto waiting = next_commit_.find(from);
    const bool accepting =
        working && archive::is_member(site_->shards[parcel.shard], host_.self()) &&
        log_.uncommitted_bytes() < uncommitted_bytes_max &&
        (waiting == next_commit_.end() || waiting->second.written.answers.size() < unanswered_per_writer_max);
    if (is_query) {
      take_query(now, from, parcel, accepting);
    } else if (has_frames) {
      take_frames(now, from, parcel, accepting);
    } else if (accepting && has_analogs) {
      take_analogs(now, from, parcel);
    } else if (accepting) {
      take_estimate(now, from, parcel);
    } else {
      answer_now(from, parcel.id, Answer::unavailable);
    }
  }
  load_for_next_late(now);
  commit_if_due(now);
}

void Intake::take_estimate(Instant now, node::Peer from, const archive::Parcel& parcel) {
  auto item = decode<archive::Item>(parcel.items);
  if (item.slot < 0 || item.slot >= archive::first_slot_of(archive::window_end) || !item.proof.empty()) {
    throw Malformed("an estimate makes no sense");
  }
  const bool is_gap = parcel.content == archive::Content::gap;
  if (is_gap && archive::gap_in(item).range.until <= item.slot && !archive::gap_in(item).is_withdrawal())
    throw Malformed("a gap makes no sense");
  if (keeper_.is_restoring(item.slot) ||
      (!open_.is_live(now, archive::window_of(item.slot)) && !open_.has_room_for_late()))
    return answer_now(from, parcel.id, Answer::busy);
  item.via = static_cast<NodeId>(from.id);
  const site::NodeSpec* estimator = site_->find_node(item.via);
  if (estimator == nullptr) return answer_now(from, parcel.id, Answer::unavailable);
  const Stream stream =
      is_gap ? archive::gap_stream(estimator->cell) : archive::estimate_stream(item.slot, estimator->cell);
  // One of the two hasn't heard yet that the site has groups.
  if (archive::shard_of({archive::window_of(item.slot), stream}, *site_) != parcel.shard)
    return answer_now(from, parcel.id, Answer::unavailable);
  // Estimates aren't capped, so an earlier copy that is already sealed can be left for the next sealing to
  // find.
  const archive::Block* block = open_.find({archive::window_of(item.slot), stream});
  if (parcel.content == archive::Content::estimate_query) {
    bool present = false;
    for (std::size_t index = 0; block != nullptr && index < block->size(); ++index)
      present |= (*block)[index].tag == item.tag;
    if (!present) return answer_now(from, parcel.id, Answer::wanted);
  } else if (block == nullptr || !block->contains(item)) {
    insert(now, stream, item, nullptr);
    estimates_new_ += is_gap ? 0 : 1;
  }
  next_commit_[from].written.answers.push_back({parcel.id, Answer::synced});
}

// They are filed by their arrival, so their block is always open.
void Intake::take_analogs(Instant now, node::Peer from, const archive::Parcel& parcel) {
  const auto sent = decode<archive::Item>(parcel.items);
  const SlotRate rate = site_->settings.rate;
  if (parcel.shard != 0 || sent.slot < 0 || sent.slot >= archive::first_slot_of(archive::window_end) ||
      sent.slot != archive::analog_slot(rate, rate.time_of(sent.slot)))
    throw Malformed("analogs are filed in the wrong place");
  const archive::Item item{.slot = sent.slot, .body = sent.body};
  const BlockKey key{archive::window_of(item.slot), archive::analog_stream(item.slot)};
  const archive::Block* block = open_.find(key);
  const auto refuse = [&](Outcome outcome) {
    host_.send(from, archive::Written{{{parcel.id, Answer::synced, {{0, outcome}}}}});
  };
  // Even one that it has: repair may have brought that since a reader asked.
  if (analog_gate_.is_closed(now, item.slot)) return refuse(Outcome::too_old);
  if (block == nullptr || !block->contains(item)) {
    if (rate.time_of(item.slot) > now + analogs_ahead_max || !open_.is_live(now, key.window) ||
        keeper_.is_restoring(item.slot))
      return answer_now(from, parcel.id, Answer::busy);
    if (!analog_gate_.charge(item, block)) return refuse(Outcome::over_cap);
    insert(now, key.stream, item, nullptr);
  }
  next_commit_[from].written.answers.push_back({parcel.id, Answer::synced});
}

void Intake::take_frames(Instant now, node::Peer from, const archive::Parcel& parcel, bool accepting) {
  const auto concentrator = static_cast<NodeId>(from.id);
  // The sender won't repeat these, whatever becomes of the parcel.
  for (const auto& [station, bytes] : parcel.configurations) {
    if (Admission::Route* route = admission_.find_route(concentrator, station)) route->configure(bytes);
  }
  if (!accepting) return answer_now(from, parcel.id, Answer::unavailable);

  const ByteView items =
      parcel.content == archive::Content::packed_frames
          ? wire::unpack_records(parcel.items, wire::Tags::left_out, frame_parcel_bytes_max, unpacked_)
          : parcel.items;
  parse_frames(now, concentrator, parcel, items, frames_);
  if (meets_unsynced_memory(now, frames_)) return answer_now(from, parcel.id, Answer::busy);
  warm_up(frames_);
  if (!needs_sealed_blocks(now, frames_)) {
    archive::Holding holding = admit(now, from, parcel.id, frames_);
    if (parcel.content == archive::Content::packed_frames && std::ranges::count(holding.had, 1) > 0)
      next_commit_[from].holdings.push_back(std::move(holding));
    return;
  }
  const auto waiting = std::ranges::count(late_, from, [](const auto& late) { return late->from; });
  if (std::cmp_greater_equal(waiting, late_parcels_per_writer_max) || !open_.has_room_for_late()) {
    return answer_now(from, parcel.id, Answer::busy);
  }
  auto late =
      std::make_shared<LateParcel>(LateParcel{from, parcel.id, {}, Bytes(items.begin(), items.end())});
  parse_frames(now, concentrator, parcel, late->items, late->frames);
  for (Frame& frame : late->frames) {
    if (frame.configuration == nullptr) continue;
    frame.configuration =
        &late->configurations.try_emplace(frame.record.station, *frame.configuration).first->second;
  }
  late_.push_back(std::move(late));
}

void Intake::parse_frames(Instant now, NodeId concentrator, const archive::Parcel& parcel, ByteView items,
                          std::vector<Frame>& frames) {
  frames.clear();
  for (Reader reader(items); !reader.done();) {
    const Frame& frame = frames.emplace_back(Frame{wire::read_frame_record(reader)});
    if (site_->shard_of(frame.record.station) != parcel.shard)
      throw Malformed("a frame is in the wrong shard's parcel");
  }
  for (Frame& frame : frames) {
    const Admission::Route* route = admission_.find_route(concentrator, frame.record.station);
    if (route == nullptr) continue;
    frame.configuration = &route->configuration;
    if (parcel.content == archive::Content::packed_frames) frame.record.config = route->configuration.tag;
  }
  for (Frame& frame : frames) {
    if (frame.configuration == nullptr || !frame.configuration->bytes ||
        frame.configuration->tag != frame.record.config) {
      frame.outcome = Outcome::try_later;
      continue;
    }
    if (may_have_other_places(frame.record)) moved_.load();
    frame.outcome = admission_.check_time(now, frame.record.slot);
    // "Too old" makes the station drop it, so that doesn't go by a clock that has just stepped.
    if (frame.outcome == Outcome::too_old) {
      const Instant trusted = keeper_.clock().trusted_since_known(step_doubted_for).value_or(now);
      if (admission_.check_time(trusted, frame.record.slot) != Outcome::too_old)
        frame.outcome = Outcome::try_later;
    }
    if (frame.outcome == Outcome::saved && keeper_.is_too_old(key_of(frame.record).window))
      frame.outcome = Outcome::too_old;
  }
}

// Each frame goes to a different block, which has left the cache since its last one. Short loops let the
// processor wait for many of those at once.
void Intake::warm_up_blocks() const {
  for (const archive::Block* block : warming_) {
    if (block == nullptr) continue;
    __builtin_prefetch(block);
    __builtin_prefetch(reinterpret_cast<const char*>(block + 1) - 1);
  }
  for (const archive::Block* block : warming_) {
    if (block != nullptr) block->prefetch_last_entries();
  }
}

void Intake::warm_up(std::span<const Frame> frames) {
  constexpr std::size_t usual_slots_a_parcel = 3;
  warming_.clear();
  for (const Frame& frame : frames) warming_.push_back(open_.find(key_of(frame.record)));
  warm_up_blocks();
  for (std::size_t i = 0; i < frames.size(); ++i) {
    const wire::FrameRecord& record = frames[i].record;
    if (warming_[i] != nullptr)
      warming_[i]->prefetch_room(usual_slots_a_parcel * (record.frame.size() + record.proof.size()));
  }
}

std::vector<Slot> Intake::other_places_of(Instant now, const wire::FrameRecord& record) const {
  if (!may_have_other_places(record) || record.slot < admission_.upgraded_from()) return {};
  std::vector<Slot> places = moved_.other_places_of(record);
  std::erase_if(places, [&](Slot slot) {
    return slot < admission_.upgraded_from() || admission_.check_time(now, slot) != Outcome::saved ||
           keeper_.is_too_old(archive::window_of(slot));
  });
  return places;
}

bool Intake::meets_unsynced_memory(Instant now, std::span<const Frame> frames) const {
  const auto is_restoring = [&](Slot slot) { return keeper_.is_restoring(slot); };
  return std::ranges::any_of(frames, [&](const Frame& frame) {
    return frame.outcome == Outcome::saved &&
           (is_restoring(frame.record.slot) ||
            std::ranges::any_of(other_places_of(now, frame.record), is_restoring));
  });
}

std::vector<BlockKey> Intake::sealed_blocks_for(Instant now, const Frame& frame) const {
  std::vector<BlockKey> keys;
  if (frame.outcome != Outcome::saved) return keys;
  const auto add_if_sealed = [&](BlockKey key) {
    if (!open_.is_live(now, key.window) && open_.find(key) == nullptr) keys.push_back(key);
  };
  add_if_sealed(key_of(frame.record));
  for (const Slot slot : other_places_of(now, frame.record))
    add_if_sealed({archive::window_of(slot), frame.record.station});
  return keys;
}

bool Intake::needs_sealed_blocks(Instant now, std::span<const Frame> frames) const {
  return std::ranges::any_of(frames, [&](const Frame& frame) {
    // The list of moved frames is read by the same thread, before any of them.
    return !sealed_blocks_for(now, frame).empty() ||
           (frame.outcome == Outcome::saved && !moved_.is_loaded() && may_have_other_places(frame.record));
  });
}

std::set<BlockKey> Intake::pay_for_blocks(Instant now, LateParcel& late, std::set<BlockKey>& in_job) {
  std::set<BlockKey> keys;
  std::set<Window> windows;
  for (Frame& frame : late.frames) {
    Admission::Route* route = admission_.find_route(static_cast<NodeId>(late.from.id), frame.record.station);
    for (const BlockKey key : sealed_blocks_for(now, frame)) {
      if (in_job.contains(key)) continue;
      const bool fits = windows.size() < loaded_windows_max || windows.contains(key.window);
      frame.outcome =
          route != nullptr && fits ? admission_.charge_for_opening(now, *route, key) : Outcome::try_later;
      if (frame.outcome != Outcome::saved) break;
      keys.insert(key);
      in_job.insert(key);
      windows.insert(key.window);
    }
  }
  return keys;
}

void Intake::load_for_next_late(Instant now) {
  if (loading_ > 0 || late_.empty()) return;
  std::vector<std::set<BlockKey>> wanted;
  std::set<BlockKey> in_job;
  for (; loading_ < std::min(late_.size(), parcels_per_job_max); ++loading_) {
    LateParcel& late = *late_[loading_];
    if (!late.paid_for) late.paid_for = pay_for_blocks(now, late, in_job);
    wanted.push_back(*late.paid_for);
  }
  using Loaded = std::vector<std::vector<archive::Block>>;  // By parcel, for the first one or more.
  run_job(
      loader_,
      [this, wanted = std::move(wanted)] {
        Loaded loaded;
        for (std::size_t total = 0; loaded.size() < wanted.size() && total < loaded_bytes_max;) {
          const std::set<BlockKey>& keys = wanted[loaded.size()];
          std::vector<archive::Block>& blocks = loaded.emplace_back();
          std::size_t bytes = 0;
          for (auto key = keys.begin(); key != keys.end() && bytes < loaded_bytes_max; ++key)
            bytes += blocks.emplace_back(segment_store_.load(*key)).content_bytes();
          total += bytes;
        }
        return loaded;
      },
      [this](Instant when, Result<Loaded>& loaded) {
        const std::size_t count = loaded.value ? loaded.value->size() : loading_;
        loading_ = 0;
        for (std::size_t index = 0; index < count; ++index) {
          const auto late = std::move(late_.front());
          late_.pop_front();
          if (!late->abandoned) finish_late(when, *late, loaded.value ? &(*loaded.value)[index] : nullptr);
        }
        load_for_next_late(when);
        commit_if_due(when);
      });
}

void Intake::finish_late(Instant now, LateParcel& late, std::vector<archive::Block>* blocks) {
  if (blocks == nullptr || keeper_.why_not_accepting())
    return answer_now(late.from, late.id, Answer::unavailable);
  if (!open_.has_room_for_late() || meets_unsynced_memory(now, late.frames))
    return answer_now(late.from, late.id, Answer::busy);
  for (archive::Block& block : *blocks) open_.keep(now, std::move(block));
  // Not loaded, or sealed meanwhile. The sender offers the whole parcel again.
  if (needs_sealed_blocks(now, late.frames)) return answer_now(late.from, late.id, Answer::busy);
  admit(now, late.from, late.id, late.frames);
}

archive::Holding Intake::admit(Instant now, node::Peer from, std::uint64_t id, std::span<Frame> frames) {
  archive::ParcelAnswer answer{id, Answer::synced};
  archive::Holding holding{id, std::vector<std::uint8_t>(frames.size())};
  std::size_t duplicates = 0;
  const Slot upgraded_from = admission_.upgraded_from();
  for (std::uint32_t index = 0; index < frames.size(); ++index) {
    auto& [record, configuration, outcome] = frames[index];
    if (outcome == Outcome::saved) {
      const auto via = static_cast<NodeId>(from.id);
      archive::Item item{record.slot, record.config, record.frame, record.proof, via, record.delay_ms};
      if (record.slot >= upgraded_from) item.standing = wire::standing_of(record.delay_ms);
      const archive::Block* block = open_.find(key_of(record));
      const auto held = block != nullptr ? block->best_standing(item) : std::nullopt;
      // A verdict against a frame lapses if its concentrator is banned, so the other path's is kept too.
      if (held && *held <= item.standing && (!wire::disputes(*held) || block->contains(item))) {
        ++duplicates;
        holding.had[index] = *held == wire::Standing::prompt ? 1 : 0;  // As a query would be answered.
        continue;
      }
      Admission::Route* route = admission_.find_route(via, record.station);
      const bool live = open_.is_live(now, key_of(record).window);
      outcome = route != nullptr
                    ? admission_.check_new_frame(now, *route, record, *configuration, block, live)
                    : Outcome::try_later;
      if (outcome == Outcome::saved) insert(now, key_of(record).stream, item, configuration);
      if (outcome == Outcome::saved && may_have_other_places(record))
        mark_later_copies(now, frames[index], item);
      if (outcome == Outcome::saved && came_live(record)) keeper_.clock().on_live_frame(record.slot);
      if (!has_taken_timely_frame_ && outcome == Outcome::saved && item.standing == wire::Standing::prompt)
        has_taken_timely_frame_ =
            std::chrono::abs(now - site_->settings.rate.time_of(record.slot)) < timely_within;
      if (outcome == Outcome::over_cap && held) outcome = Outcome::saved;  // Only its verdict is turned away.
    }
    if (outcome != Outcome::saved) answer.refusals.push_back({index, outcome});
  }
  frames_duplicate_ += static_cast<double>(duplicates);
  frames_refused_ += static_cast<double>(answer.refusals.size());
  frames_new_ += static_cast<double>(frames.size() - duplicates - answer.refusals.size());
  // Even a parcel of duplicates waits for a commit: their first copies may not be synced yet.
  next_commit_[from].written.answers.push_back(std::move(answer));
  return holding;
}

// Two writes of three stores each share a store, which sees both copies. Its mark then spreads as any item
// does. It is always the later place that gets it, so stores agree whatever the order of arrival.
void Intake::mark_later_copies(Instant now, const Frame& frame, const archive::Item& item) {
  const Stream stream = frame.record.station;
  moved_.note(frame.record);
  for (const Slot slot : other_places_of(now, frame.record)) {
    const archive::Block* block = open_.find({archive::window_of(slot), stream});
    archive::Item wanted = item;
    wanted.slot = slot;
    const std::optional<archive::Item> other = block != nullptr ? copy_in(*block, wanted) : std::nullopt;
    if (!other) continue;
    archive::Item mark = slot > item.slot ? *other : item;
    mark.via = slot > item.slot ? item.via : other->via;
    mark.standing = wire::Standing::filed_earlier;
    if (!open_.find({archive::window_of(mark.slot), stream})->contains(mark))
      insert(now, stream, mark, frame.configuration);
  }
}

void Intake::insert(Instant now, Stream stream, const archive::Item& item,
                    const archive::Configuration* configuration) {
  if (open_.insert(now, stream, item, configuration, log_.number())) {
    log_.append({archive::window_of(item.slot), stream}, *configuration);
  }
  log_.append(stream, item);
  keeper_.clock().on_item(stream, item.slot);
}

void Intake::answer_now(node::Peer to, std::uint64_t id, Answer answer) {
  host_.send(to, archive::Written{{{id, answer}}});
}

void Intake::on_wake(Instant now) { commit_if_due(now); }

void Intake::commit_if_due(Instant now) {
  if (log_.uncommitted_bytes() == 0) {
    gathering_.reset();
  } else if (!gathering_) {
    gathering_ = {now, gather_for};
  }
  if (log_.is_committing()) return;
  if (log_.uncommitted_bytes() == 0) {
    answer_queries(now);
    return send(std::exchange(next_commit_, {}), true);
  }
  if (!commit_pause_.passed(now)) return host_.wake_by(commit_pause_.time());
  if (!gathering_->passed(now)) return host_.wake_by(gathering_->time());
  gathering_.reset();
  commit_pause_ = {now, between_commits};
  answer_queries(now);
  this_commit_ = std::exchange(next_commit_, {});
  log_.commit(now, [this](Instant when, bool synced) {
    send(std::exchange(this_commit_, {}), synced);
    if (synced) return commit_if_due(when);
    keeper_.on_log_failed();
    log_.discard_uncommitted();
    send(std::exchange(next_commit_, {}), false);
  });
}

void Intake::send(Answers answers, bool synced) {
  for (auto& [peer, message] : answers) {
    for (archive::ParcelAnswer& answer : message.written.answers) {
      if (!synced) answer = {answer.id, Answer::unavailable};
    }
    for (FrameAudit& audit : message.audits) {
      if (synced) audits_.finish(peer, std::move(audit));
    }
    if (message.written.answers.empty()) continue;
    message.holdings.empty() ? host_.send(peer, message.written) : host_.send(peer, message);
  }
}

// A writer that restarts numbers its parcels from one again, so no answer may cross from one link to the
// next.
void Intake::on_link_down(node::Peer peer) {
  next_commit_.erase(peer);
  this_commit_.erase(peer);
  std::erase_if(queries_, [&](const Query& query) { return query.from == peer; });
  for (const auto& late : late_) late->abandoned |= late->from == peer;
  const auto first_idle = late_.begin() + static_cast<std::ptrdiff_t>(loading_);
  late_.erase(std::remove_if(first_idle, late_.end(), [](const auto& late) { return late->abandoned; }),
              late_.end());
}

}  // namespace meridian::store
