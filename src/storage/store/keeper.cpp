#include "store/keeper.hpp"

#include <algorithm>

#include "base/log.hpp"
#include "site/retention.hpp"
#include "store/layout_file.hpp"
#include "store/unusable_files.hpp"

namespace meridian::store {
namespace {

constexpr Duration retry_after = 1s;
constexpr Duration live_lateness_max = 500ms;
constexpr Duration clean_every = 500ms;
constexpr Duration between_clock_savings_max = 10s;
constexpr Duration between_catalogue_savings = 30s;
constexpr Duration between_comparisons_savings = 10s;
constexpr Duration between_accounts_savings = 1s;
constexpr Duration between_folder_listings = 5s;
constexpr Duration between_second_looks = 30s;          // At damage, and at the record of the layout.
constexpr std::size_t loose_segments_max = 10'000;      // About a day's.
constexpr std::uint64_t kept_from_repair_divisor = 10;  // Of all the space that the store can have.
constexpr std::uint64_t windows_past_cap = 4;
constexpr std::size_t probe_bytes = 4096;
const char* const probe_file = "probe";
constexpr std::uint64_t spare_bytes = 4 << 20;
constexpr double scrub_bytes_per_second = 32e6;
constexpr Duration between_scrubs = 20s;

// Running time that a crash loses puts deletion off, so it is kept to a hundredth of the retention time.
Duration between_clock_savings(Duration retention) {
  return retention > Duration{0} ? std::min(retention / 100, between_clock_savings_max)
                                 : between_clock_savings_max;
}

std::uint64_t less(std::uint64_t have, std::uint64_t need) { return have - std::min(have, need); }

auto shelving(SegmentStore& segment_store, Window window, std::vector<Addition> additions) {
  return [&segment_store, window, additions = std::move(additions)]() mutable {
    return segment_store.add(window, std::move(additions));
  };
}

std::optional<bool> outcome_of(const Result<bool>& shelved) {
  if (!shelved.value) log::warn("can't write a segment: {}", shelved.error);
  return shelved.value;
}

}  // namespace

Keeper::Keeper(node::Host& host, const site::SitePtr& site, SegmentStore& segment_store, OpenBlocks& open,
               WriteLog& log, Reserve& reserve)
    : host_(host),
      site_(site),
      segment_store_(segment_store),
      open_(open),
      log_(log),
      reserve_(reserve),
      lanes_(host),
      inspector_(host.make_worker("inspect", 1, node::Priority::normal)),
      scrubber_(host.make_worker("scrub", 1, node::Priority::background)),
      clock_(site->settings.rate),
      retention_(host, *site) {}

void Keeper::on_tick(Instant now) {
  if (!opened_) {
    if (!recovering_ && !contradiction_ && retry_.passed(now)) recover(now);
    return;
  }
  clock_.on_tick(now);
  accounts_.on_tick(now, *site_);
  disk_hung_ = log_.is_hung(now);
  if (disk_hung_) fail_waiting(now);
  if (next_study_.passed(now)) study_next();
  if (!probing_ && (disk_failed_ || room_bytes() == 0)) probe();
  // Once live frames are past the last unsynced one, they can't be taken for duplicates of it.
  if (!disk_failed_ && restoring_through_ < site_->settings.rate.at_or_before(now - live_lateness_max))
    memory_unsynced_ = false;
  seal_next(now);
  open_.evict(now);
  if (auto job = open_.take_job_of_making_room(now)) inspector_.submit(std::move(job), nullptr);
  if (!cleaning_ && next_clean_.passed(now)) clean(now);
  if (!scrubbing_ && !studying_ && next_scrub_.passed(now)) scrub_next(now);
}

void Keeper::recover(Instant now) {
  recovering_ = true;
  retry_ = {now, retry_after};
  run_job(
      inspector_,
      [this, site = site_, must_read_all = !others_have_read_theirs()] {
        Disk& disk = host_.disk();
        segment_store_.open();
        comparisons_.load(disk);
        accounts_.load(disk, *site);
        RecoveredLog recovered = recover_log(disk);
        for (const std::string& failure : {segment_store_.read_failure(), recovered.failure}) {
          if (must_read_all && !failure.empty()) throw DiskError("{}", failure);
        }
        const bool has_data = segment_store_.oldest() != archive::window_end || !recovered.blocks.empty();
        return std::tuple(std::move(recovered), RetentionClock::load(disk), disk.free_bytes(),
                          contradiction_in_layout(disk, *site, has_data));
      },
      [this](Instant when, auto& result) {
        recovering_ = false;
        start_failure_ = result.error;
        if (!result.value) return log::warn("can't read the store's folder: {}", result.error);
        auto& [recovered, clock, free_bytes, contradiction] = *result.value;
        contradiction_ = contradiction;
        if (contradiction) return log::warn("the store can't start: {}", *contradiction);
        log_failure_ = recovered.failure;
        if (!log_failure_.empty()) log::warn("going on as after the loss of a disk: {}", log_failure_);
        log_.adopt(recovered.files);
        for (auto& [key, block] : recovered.blocks) open_.restore(when, std::move(block));
        if (!recovered.blocks.empty()) {
          // Replaying these is no news. But the last window can be written to before it is sealed again.
          WindowSet known = recovered.windows_before(accounted_log_salt_);
          known.remove({recovered.blocks.rbegin()->first.window, archive::window_end});
          open_.forget_newly_written(known);
        }
        free_bytes_ = free_bytes;
        newest_at_start_ = segment_store_.newest();
        if (clock) {
          clock_.resume(*std::move(clock));
        } else if (newest_at_start_ > 0) {
          clock_.start_from(
              std::min(when, site_->settings.rate.time_of(archive::first_slot_of(newest_at_start_))));
        }
        for (const Kind kind : kinds) {  // The last run may have stopped between the record and the deletion.
          for (const archive::WindowSpan span : segment_store_.thinned(kind).windows().spans())
            retention_.on_blocks_added(span.until - 1);
        }
        next_catalogue_saving_ = {when, between_catalogue_savings};
        opened_ = true;
        retry_ = {};
        // What a killed process wrote and never synced can be read now, and still be lost.
        distrust_memory();
        seal_next(when);
        study_next();
      });
}

void Keeper::study_next() {
  if (studying_ || summarized_until_ == archive::window_end) return;
  studying_ = true;
  const bool measures = measured_until_ < archive::window_end;
  Window& progress = measures ? measured_until_ : summarized_until_;
  run_job(
      inspector_,
      [this, measures, from = progress] {
        if (measures) return segment_store_.measure(from);
        // Segments that someone has copied into the folder may be only in memory. No catch-up counts them
        // before this, as it needs the summaries.
        if (from == 0 && segment_store_.oldest() != archive::window_end) sync_folder();
        return segment_store_.summarize_a_page(from);
      },
      [this, &progress](Instant now, const Result<Window>& result) {
        studying_ = false;
        if (!result.value) {
          next_study_ = {now, retry_after};
          return log::warn("can't read the store's segments: {}", result.error);
        }
        progress = *result.value;
        if (summarized_until_ < archive::window_end) return study_next();
        for (const auto& then : std::exchange(awaiting_summaries_, {})) then();
      });
}

// A sync that follows a failed one succeeds whatever was lost, so only reading the blocks shows that.
void Keeper::sync_folder() {
  const bool has_failed_before = std::exchange(is_folder_sync_unfinished_, true);
  host_.disk().sync_all();
  if (has_failed_before) {
    for (const Window window : segment_store_.windows(0, archive::window_end, SIZE_MAX))
      segment_store_.scrub(window);
  }
  is_folder_sync_unfinished_ = false;
}

void Keeper::when_summarized(std::function<void()> then) {
  if (summarized_until_ == archive::window_end) return then();
  awaiting_summaries_.push_back(std::move(then));
}

void Keeper::distrust_memory() {
  memory_unsynced_ = true;
  restoring_through_ = open_.forget_log();
  restoring_ = open_.hurry();
}

void Keeper::on_log_failed() {
  disk_failed_ = true;
  distrust_memory();
}

// Sealing would show too that the disk works again, but it takes a second or two, and live frames would wait.
void Keeper::probe() {
  probing_ = true;
  run_job(
      inspector_,
      [&disk = host_.disk(), write = disk_failed_] {
        if (write) {
          disk.replace_whole(probe_file, Bytes(probe_bytes));
          disk.remove(probe_file);
        }
        return disk.free_bytes();
      },
      [this, wrote = disk_failed_](Instant, const Result<std::uint64_t>& result) {
        probing_ = false;
        if (!result.value) return;
        free_bytes_ = *result.value;
        if (wrote) disk_failed_ = false;
      });
}

void Keeper::seal_all(Instant now, Done done) {
  waiting_[open_.hurry()] = std::move(done);
  seal_next(now);
}

void Keeper::fail_waiting(Instant now) {
  for (const auto& [hurry, waiter] : std::exchange(waiting_, {})) waiter(now, false);
}

void Keeper::seal_next(Instant now) {
  if (open_.is_sealed(restoring_)) {
    memory_unsynced_ = disk_failed_ = false;
    restoring_through_ = -1;
  }
  // None waits for what came after it: under load, each new caller would put off all the others.
  while (!waiting_.empty() && open_.is_sealed(waiting_.begin()->first))
    waiting_.extract(waiting_.begin()).mapped()(now, true);
  for (const bool late : {false, true}) {
    if (sealing_[late ? 1 : 0] || !retry_.passed(now)) continue;
    if (const auto window = open_.next_due(now, late)) seal(*window, late);
  }
}

void Keeper::seal(Window window, bool late) {
  bool& sealing = sealing_[late ? 1 : 0];
  sealing = true;
  auto work = shelving(segment_store_, window, open_.begin_sealing(window));
  const auto done = [this, window, &sealing](Instant now, const Result<bool>& result) {
    sealing = false;
    const bool sealed = outcome_of(result).has_value();
    open_.end_sealing(now, window, sealed);
    note_added(window);
    if (!sealed) {
      retry_ = {now, retry_after};
      if (restoring_through_ >= 0) on_log_failed();  // A failing disk gets no more to do.
      fail_waiting(now);
    }
    seal_next(now);
  };
  if (!late) return lanes_.run_live(window, std::move(work), done);
  // Another store's catch-up would otherwise wait, for each window, until all that repair has queued is
  // merged.
  lanes_.run_in_order(window, std::move(work), done,
                      waiting_.empty() ? SegmentLanes::Place::last : SegmentLanes::Place::first);
}

void Keeper::add(Window window, std::vector<Addition> additions,
                 std::function<void(Instant, std::optional<bool>)> done) {
  lanes_.run_in_order(window, shelving(segment_store_, window, std::move(additions)),
                      [this, window, done = std::move(done)](Instant now, const Result<bool>& result) {
                        note_added(window);
                        done(now, outcome_of(result));
                      });
}

void Keeper::note_added(Window window) {
  const auto is_thinned = [&](Kind kind) {
    return segment_store_.thinned(kind).overlaps({window, window + 1});
  };
  if (std::ranges::any_of(kinds, is_thinned)) retention_.on_blocks_added(window);
}

void Keeper::judge_damage(Window window, std::uint64_t damage_count, Evidence evidence) {
  mend(window, [this, window, damage_count, evidence = std::move(evidence), loss_id = host_.random() | 1] {
    segment_store_.judge_damage(window, damage_count, evidence, loss_id);
  });
}

void Keeper::write_off(Window window, std::uint64_t damage_count) {
  mend(window, [this, window, damage_count] { segment_store_.write_off(window, damage_count); });
}

void Keeper::regain(Window window, std::uint64_t since_drop_count) {
  mend(window, [this, window, since_drop_count] { segment_store_.regain(window, since_drop_count); });
}

void Keeper::mend(Window window, std::function<void()> work) {
  lanes_.run_in_order(
      window,
      [work = std::move(work)] {
        work();
        return true;
      },
      [](Instant, const Result<bool>& result) {
        if (!result.value) log::warn("can't rewrite a damaged segment: {}", result.error);
      });
}

void Keeper::drop(Window window, std::vector<archive::BlockInfo> surplus, DropPermit permit,
                  std::function<void(std::optional<std::uint64_t>)> done) {
  lanes_.run_in_order(
      window,
      [this, window, surplus = std::move(surplus), permit = std::move(permit)] {
        return segment_store_.drop(window, surplus, [&] { return permit->load(); });
      },
      [done = std::move(done)](Instant, const auto& result) {
        if (!result.value) log::warn("can't remove surplus blocks: {}", result.error);
        done(result.value.value_or(std::nullopt));
      });
}

std::optional<Instant> Keeper::retention_time() const {
  const site::RetentionTimes times(site_->settings);
  return retention_time(std::max({times.frames, times.estimates, times.summaries}));
}

std::optional<Instant> Keeper::retention_time(Duration retention) const {
  const std::optional<Instant> typical = clock_.trusted(retention);
  // A crash forgets the frames that came since the last saving.
  const std::optional<Instant> slowest =
      clock_.slowest(retention + between_clock_savings(retention) + clean_every);
  return typical && slowest ? std::min(typical, slowest) : typical;
}

void Keeper::advance_retention(Instant now) {
  const site::RetentionTimes times(site_->settings);
  const auto first_window_by = [&](Duration retention, std::optional<Instant> trusted) -> Window {
    if (retention == Duration{0} || !trusted) return 0;
    return archive::window_of(site_->slot_at(std::max(Instant{}, std::min(now, *trusted) - retention)));
  };
  const Window by_median = first_window_by(times.frames, clock_.trusted(times.frames));
  if (retention_.has_leave() || by_median < first_taken_) first_taken_ = by_median;
  const auto horizon = [&](Duration retention) {
    return first_window_by(retention, retention_time(retention));
  };
  const ByKind<Window> blocks{std::min(first_taken_, horizon(times.frames)), horizon(times.estimates)};
  retention_.set_horizons({blocks, std::min({horizon(times.summaries), blocks.frames, blocks.estimates})});
}

void Keeper::clean(Instant now) {
  cleaning_ = true;
  next_clean_ = {now, clean_every};
  advance_retention(now);
  const auto is_due = [now](archive::Deadline& next, Duration between) {
    if (!next.passed(now)) return false;
    next = {now, between};
    return true;
  };
  std::optional<RetentionClock::State> clock;
  if (clock_.take_fall() || is_due(next_clock_saving_, between_clock_savings(site_->settings.retention)))
    clock = clock_.state();
  const bool files = summarized_until_ == archive::window_end;
  const Retention::Awaited awaited{open_.unsealed(), owed_receipts(), summary_test(), unsummarized()};
  lanes_.run_expiry(
      std::max(retention_.horizons().frames, retention_.horizons().estimates),
      [this, site = site_, clock, files, awaited, has_none_in_memory = open_.bytes() == 0,
       looks_again = is_due(next_second_look_, between_second_looks),
       lists_folder = is_due(next_folder_listing_, between_folder_listings),
       saves_catalogue = is_due(next_catalogue_saving_, between_catalogue_savings),
       saves_comparisons = is_due(next_comparisons_saving_, between_comparisons_savings),
       saves_accounts = is_due(next_accounts_saving_, between_accounts_savings),
       logs = log_.release(now, open_.oldest_log_needed(), room_bytes() > log_.bytes())](Window until) {
        Disk& disk = host_.disk();
        // A burst of writes may have taken the room for small files, so that comes back before the reserve.
        for (const std::string& name : logs) unless_unusable([&] { disk.remove(name); });
        if (has_none_in_memory && segment_store_.newest() == 0) reserve_.forget_windows();
        reserve_.keep(segment_store_.largest_window_bytes());
        reserve_.set_deleting(disk.free_bytes() < reserve_.wanted_bytes() &&
                              retention_.has_overdue(segment_store_));
        retention_.expire(segment_store_, until, awaited);
        if (lists_folder) segment_store_.look_for_missing_segments();
        try {
          segment_store_.save_damage();
          if (clock) unless_unusable([&] { RetentionClock::save(disk, *clock); });
          if (looks_again) record_layout(disk, *site);
          if (saves_catalogue) segment_store_.save_catalogue();
          if (saves_comparisons) unless_unusable([&] { comparisons_.save(disk, segment_store_.oldest()); });
          if (saves_accounts) unless_unusable([&] { accounts_.save(disk); });
          if (files) segment_store_.file_old_segments(loose_segments_max);
        } catch (const DiskFull&) {  // NOLINT(bugprone-empty-catch): all of these can wait.
        }
        return std::pair(disk.free_bytes(), segment_store_.take_segments_to_salvage(looks_again));
      },
      [this](Instant, const auto& result) {
        cleaning_ = false;
        if (!result.value) return log::warn("can't clean the store's folder: {}", result.error);
        free_bytes_ = result.value->first;
        for (const SegmentId id : result.value->second)
          mend(id.window, [this, id] { segment_store_.salvage(id); });
      });
}

void Keeper::scrub_next(Instant now) {
  if (scrub_from_ >= scrub_until_) {
    // Each round has a fixed end, or a growing archive would keep it from ever coming back to the start.
    // A round can take weeks, so the first of a long archive begins anywhere: restarts then favour no part.
    const Window span = segment_store_.newest() - std::min(segment_store_.oldest(), segment_store_.newest());
    const bool begins_anywhere = scrub_until_ == 0 && span > archive::page_windows;
    scrub_from_ = begins_anywhere ? segment_store_.oldest() + static_cast<Window>(host_.random() % span) : 0;
    scrub_until_ = segment_store_.newest() + 1;
    next_scrub_ = {now, between_scrubs};
    return;
  }
  scrubbing_ = true;
  run_job(
      scrubber_,
      [this, from = scrub_from_, until = scrub_until_] {
        std::pair<Window, std::uint64_t> progress{until, 0};
        for (const Window window : segment_store_.windows(from, until, 64)) {
          progress = {window + 1, progress.second + segment_store_.scrub(window)};
          if (static_cast<double>(progress.second) > scrub_bytes_per_second * to_seconds(tick)) break;
        }
        return progress;
      },
      [this](Instant when, const auto& result) {
        scrubbing_ = false;
        if (!result.value) log::warn("can't scrub: {}", result.error);
        const auto [next, bytes] = result.value.value_or(std::pair(scrub_until_, 0));
        scrub_from_ = next;
        next_scrub_ = {when, from_seconds(static_cast<double>(bytes) / scrub_bytes_per_second)};
      });
}

std::uint64_t Keeper::room_under_cap(std::uint64_t excess_bytes) const {
  const std::uint64_t cap = site_->settings.disk_cap_bytes;
  return cap == 0 ? UINT64_MAX : less(cap + excess_bytes, used_bytes() + open_.bytes());
}

bool Keeper::has_only_its_reserve() const { return free_bytes_ <= spare_bytes / 2; }

bool Keeper::can_write() const {
  return !disk_failed_ && !disk_hung_ && (!has_only_its_reserve() || reserve_.can_lend_for_deleting());
}

bool Keeper::needs_summaries_for_room() const {
  return opened_ && room_for_history_bytes() == 0 &&
         site::RetentionTimes(site_->settings).summaries_outlast_any();
}

// What is in memory needs room for its segment before its log can go.
std::uint64_t Keeper::room_bytes() const {
  return std::min(less(free_bytes_, open_.bytes() + spare_bytes + reserve_.lacking_bytes()),
                  room_under_cap(0));
}

std::uint64_t Keeper::room_past_limits_bytes() const {
  return std::min(less(free_bytes_ + reserve_.held_bytes(), open_.bytes() + reserve_.bytes_for_deleting()),
                  room_under_cap(windows_past_cap * segment_store_.typical_window_bytes()));
}

std::uint64_t Keeper::room_for_history_bytes() const {
  return less(room_bytes(), (used_bytes() + room_bytes()) / kept_from_repair_divisor);
}

std::optional<std::string_view> Keeper::why_not_accepting() const {
  if (contradiction_) return *contradiction_;
  // A cap can be kept only once the archive's size is known.
  if (!opened_ || (site_->settings.disk_cap_bytes > 0 && measured_until_ < archive::window_end))
    return "starting";
  if (disk_hung_) return "the disk has stopped completing writes";
  if (memory_unsynced_) return "sealing what its log held";
  if (room_bytes() == 0) return "the disk is full";
  if (!open_.has_room_for_live()) return "the disk is too slow";
  return std::nullopt;
}

}  // namespace meridian::store
