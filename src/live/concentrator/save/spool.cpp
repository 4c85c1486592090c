#include "concentrator/save/spool.hpp"

#include <future>

#include "base/log.hpp"
#include "concentrator/save/try_on_disk.hpp"
#include "frames/sighting.hpp"

namespace meridian::concentrator {
namespace {

constexpr std::size_t page_bytes_max = 1 << 20;
constexpr Duration page_span = 5s;
constexpr Duration pass_interval = 500ms;
constexpr Duration sync_interval = 250ms;
constexpr Duration disk_retry_interval = 1s;
constexpr Duration memory_look_interval = 1s;
constexpr Duration read_retry_interval = 10s;
constexpr int records_an_offer_max = 5000;  // So that live frames wait a millisecond or two at most.
constexpr std::size_t bytes_a_write_max = 8 << 20;

constexpr std::size_t cached_bytes_max = 8 << 20;
constexpr std::size_t memory_room_least = 48 << 20;  // About a minute of a full region.
constexpr std::size_t live_reserve_bytes = memory_room_least / 2;
constexpr std::uint64_t reserve_bytes_max = std::uint64_t{2} << 30;

// Several times as long as a store takes to earn its allowances anew, or to learn of a new station. The
// passes count too, as a page of a long backlog has few turns.
constexpr Duration refused_for_max = 15min;
constexpr int refused_passes_max = 100;

constexpr std::size_t known_configurations_max = 8;  // Of each station.
// By then the other files have been read, and a device that pushes has described itself.
constexpr Duration configuration_patience = 3min;

// Of a disk or of memory, given what is free and what the spool has. A store may share either, and needs some
// room before it can take the first of these frames.
std::size_t room_in(std::uint64_t free_bytes, std::uint64_t own_bytes) {
  const std::uint64_t all = free_bytes + own_bytes;
  return all - std::min(all / 4, reserve_bytes_max);
}

void sync_files(Disk& disk, const std::vector<std::string>& names) {
  for (const std::string& name : names) {
    if (const auto file = disk.open(name)) file->sync();
  }
  if (!names.empty()) disk.sync_names();
}

std::vector<StationId> stations_in(const SpoolConfigurations& configurations) {
  std::vector<StationId> stations;
  for (const auto& [key, configuration] : configurations) stations.push_back(key.first);
  return stations;
}

}  // namespace

struct Spool::Chunk {
  Page* page = nullptr;  // Only for the node's thread.
  std::string name;
  std::size_t offset = 0;
  Bytes bytes;
  std::size_t spool_bytes = 0;  // On disk, with this chunk.
  std::size_t room = 0;         // For the whole spool, as the write found it.
  bool is_written = false;

  void write(Disk& disk) {
    room = room_in(disk.free_bytes(), spool_bytes);
    if (spool_bytes > room) throw DiskFull("the spool has taken its {} MB", spool_bytes >> 20);
    const auto file = disk.open(name);
    (file ? file : disk.create(name))->write_at(offset, bytes);
    is_written = true;
  }
};

Spool::Spool(node::Host& host, FreeMemory free_memory)
    : host_(host),
      free_memory_(std::move(free_memory)),
      writing_(host.make_worker("spool", 1, node::Priority::normal)),
      syncing_(host.make_worker("spool-sync", 1, node::Priority::normal)),
      reading_(host.make_worker("spool-read", 1, node::Priority::normal)),
      written_through_(host.steady_time()) {
  look_at_memory();
  const std::string failure = try_on_disk([&] {
    for (const std::string& name : host_.disk().list()) {
      if (const std::optional<int> format = spool_format_of(name))
        pages_.push_back({.name = name, .format = *format, .is_counted = false});
    }
  });
  if (!failure.empty()) log::warn("the spool's files can't be looked for: {}", failure);
}

bool Spool::is_full() const { return memory_bytes_ >= memory_room_; }
bool Spool::has_room_to_spare() const {
  return memory_bytes_ + live_reserve_bytes <
         (has_failed_ || has_failed_to_sync_ ? memory_room_ : memory_room_least);
}
bool Spool::is_over_half_full() const { return has_failed_ || disk_bytes_ > disk_room_ / 2; }
bool Spool::has_frames() const { return !std::ranges::all_of(pages_, &Page::is_settled); }

bool Spool::is_behind() const {
  return host_.steady_time() - written_through_ > 1s && std::ranges::any_of(pages_, &Page::is_unwritten);
}

bool Spool::is_in_use(const Page& page) const { return &page == open_ || (pass_ && &*pass_->page == &page); }

Spool::Place Spool::add_taken(const SpoolRecord& record) {
  if (open_ != nullptr && open_->content->size() >= page_bytes_max) close_page();
  if (open_ == nullptr) {
    const Duration steady = host_.steady_time();
    open_ = &pages_.emplace_back(Page{.name = spool_file_name(host_.random()),
                                      .content = Bytes{},
                                      .due = steady + pass_interval,
                                      .changed_at = steady});
  }
  memory_bytes_ -= open_->content->size();
  write_spool_record(*open_->content, record, open_->configurations);
  memory_bytes_ += open_->content->size();
  open_->waits.push_back(false);
  ++open_->taken;
  return {open_, open_->waits.size() - 1};
}

void Spool::add(const SpoolRecord& record) {
  add_taken(record);
  open_->waits.back() = true;
  --open_->taken;
  ++open_->waiting;
}

void Spool::settle(Place place) {
  Page& page = *place.page;
  --page.taken;
  page.refused_since.reset();
  page.passes = 0;
  if (page.is_settled() && &page != open_) page.changed_at = host_.steady_time();
}

bool Spool::put_back(Place place) {
  Page& page = *place.page;
  const Duration steady = host_.steady_time();
  --page.taken;
  page.refused_since = page.refused_since.value_or(steady);
  if (has_failed_ && !has_room_to_spare() && steady - *page.refused_since >= refused_for_max &&
      page.passes >= refused_passes_max)
    return false;
  page.waits[place.index] = true;
  ++page.waiting;
  return true;
}

void Spool::close_page() {
  Page& page = *std::exchange(open_, nullptr);
  page.stations = stations_in(page.configurations);
  for (const auto& [key, configuration] : page.configurations) learn(configuration.parsed);
  page.content->shrink_to_fit();
  spare_memory(page);
}

void Spool::forget_content(Page& page) {
  if (page.content) memory_bytes_ -= page.content->size();
  page.content.reset();
  page.configurations.clear();
}

void Spool::spare_memory(Page& page) {
  if (memory_bytes_ > cached_bytes_max && !page.is_unsynced() && !is_in_use(page)) forget_content(page);
}

void Spool::offer(const Taker& taker) {
  for (int count = 0; count < records_an_offer_max && (pass_ || begin_pass(taker)); ++count) {
    Page& page = *pass_->page;
    ByteView rest = ByteView(*page.content).subspan(pass_->offset);
    const SpoolRecord record = take_spool_record(rest, page.format, page.configurations);
    if (page.waits[pass_->index] && (!page.lacks_configurations_since || is_readable(record))) {
      const Place place{&page, pass_->index};
      ++page.taken;
      const Answer answer = taker.take(record, place);
      if (answer == Answer::taken) {
        page.waits[place.index] = false;
        --page.waiting;
      } else {
        --page.taken;
      }
      if (answer == Answer::no_room) return;
    }
    pass_->offset = page.content->size() - rest.size();
    if (++pass_->index == page.waits.size()) end_pass();
  }
}

// Pages take turns, so frames that must go on waiting hold up no others.
bool Spool::begin_pass(const Taker& taker) {
  const Duration steady = host_.steady_time();
  for (auto page = pages_.begin(); page != pages_.end(); ++page) {
    if (steady < page->due || (page->is_counted && page->waiting == 0) || (!page->content && is_loading_))
      continue;
    if (&*page == open_) page->stations = stations_in(page->configurations);
    if (!page->stations.empty() && std::ranges::none_of(page->stations, taker.wants)) {
      page->due = steady + pass_interval;
    } else if (!page->content) {
      load(*page);
    } else {
      pass_ = {page};
      if (&*page == open_) close_page();
      supply_configurations(*page);
      return true;
    }
  }
  return false;
}

void Spool::end_pass() {
  const Pass pass = *std::exchange(pass_, std::nullopt);
  Page& page = *pass.page;
  page.changed_at = host_.steady_time();
  page.due = page.changed_at + pass_interval;
  ++page.passes;
  page.stations = stations_in(page.configurations);
  pages_.splice(pages_.end(), pages_, pass.page);
  spare_memory(page);
}

void Spool::load(Page& page) {
  const auto read = std::make_shared<std::pair<SpoolFile, std::string>>();
  is_loading_ = true;
  reading_.submit(
      [&disk = host_.disk(), name = page.name, format = page.format, read] {
        read->second = try_on_disk(
            [&] { read->first = read_spool_file(disk.read_whole(name).value_or(Bytes{}), format); });
      },
      [this, &page, read](Instant) {
        auto& [file, failure] = *read;
        is_loading_ = false;
        if (!failure.empty()) {
          page.due = host_.steady_time() + read_retry_interval;
          return log::warn("the file '{}' can't be read: {}", page.name, failure);
        }
        adopt(page, std::move(file));
      });
}

// Records are known by their places, which damage shifts. So all of a damaged page are offered again, once
// none is out under its old place.
void Spool::adopt(Page& page, SpoolFile file) {
  if (!page.is_counted || file.records != page.waits.size()) {
    if (page.taken > 0) return void(page.due = host_.steady_time() + pass_interval);
    if (!std::exchange(page.is_counted, true)) {
      disk_bytes_ += page.synced_bytes = page.written_bytes = file.content.size() + file.bytes_lost;
      if (file.bytes_lost > 0)
        log::warn("the file '{}' is damaged or cut short, and {} bytes of frames are lost", page.name,
                  file.bytes_lost);
    } else if (file.records < page.waits.size()) {
      log::warn("the file '{}' is damaged, and {} frames are lost", page.name,
                page.waits.size() - file.records);
    }
    page.waits.assign(page.waiting = file.records, true);
  }
  memory_bytes_ += file.content.size();
  page.content = std::move(file.content);
  page.configurations = std::move(file.configurations);
  for (const auto& [key, configuration] : page.configurations) {
    if (configuration.parsed) learn(configuration.parsed);
  }
}

void Spool::learn(const frames::ConfigurationPtr& configuration) {
  std::vector<frames::ConfigurationPtr>& known = known_[configuration->station];
  std::erase_if(known, [&](const auto& other) { return other->tag == configuration->tag; });
  if (known.size() == known_configurations_max) known.erase(known.begin());
  known.push_back(configuration);
}

// For a file in which every copy of one is damaged. If it turns up nowhere, the frames' bytes are saved under
// a guess.
void Spool::supply_configurations(Page& page) {
  const Duration steady = host_.steady_time();
  for (auto& [key, configuration] : page.configurations) {
    if (configuration.parsed) continue;
    if (!page.lacks_configurations_since) {
      log::warn("the file '{}' is damaged, and frames of station {} wait for their configuration", page.name,
                key.first);
      page.lacks_configurations_since = steady;
      lacks_configurations_ = true;
    }
    const std::vector<frames::ConfigurationPtr>& known = known_[key.first];
    if (const auto same = std::ranges::find(known, key.second, &frames::StationConfiguration::tag);
        same != known.end()) {
      configuration.parsed = *same;
    } else if (!known.empty() && steady - *page.lacks_configurations_since > configuration_patience) {
      configuration.parsed = frames::with_doubt(*known.back(), frames::Doubt::guess);
    }
  }
}

void Spool::tick() {
  const Duration steady = host_.steady_time();
  if (open_ != nullptr && steady - open_->changed_at >= page_span) close_page();
  for (Page& page : pages_) {
    if (page.is_settled() && !is_in_use(page)) forget_content(page);
  }
  if (!is_syncing_ && steady >= next_sync_) sync_and_remove();
  if (!is_writing_ && steady >= next_write_) write();
  if (memory_bytes_ > cached_bytes_max && steady >= next_look_at_memory_) look_at_memory();
}

void Spool::look_at_memory() {
  next_look_at_memory_ = host_.steady_time() + memory_look_interval;
  memory_room_ = std::max(room_in(free_memory_(), memory_bytes_), memory_room_least);
}

std::vector<Spool::Chunk> Spool::unwritten_chunks(std::size_t bytes_max) {
  std::vector<Chunk> chunks;
  std::size_t bytes = 0;
  for (Page& page : pages_) {
    if (!page.is_unwritten() || bytes >= bytes_max) continue;
    const ByteView rest = ByteView(*page.content).subspan(page.written_bytes);
    bytes += rest.size();
    chunks.push_back({&page, page.name, page.written_bytes, {rest.begin(), rest.end()}, disk_bytes_ + bytes});
  }
  return chunks;
}

void Spool::write() {
  struct Job {
    std::vector<Chunk> chunks;
    std::string failure;
  };
  const Duration began = host_.steady_time();
  std::vector<Chunk> chunks = unwritten_chunks(bytes_a_write_max);
  if (chunks.empty()) return void(written_through_ = began);
  const bool is_all = std::ssize(chunks) == std::ranges::count_if(pages_, &Page::is_unwritten);
  const auto job = std::make_shared<Job>(Job{std::move(chunks)});
  is_writing_ = true;
  writing_.submit(
      [&disk = host_.disk(), job] {
        job->failure = try_on_disk([&] {
          for (Chunk& chunk : job->chunks) chunk.write(disk);
        });
      },
      [this, job, began, is_all](Instant) {
        is_writing_ = false;
        for (const Chunk& chunk : job->chunks) {
          if (!chunk.is_written) break;
          if (chunk.page->written_bytes != chunk.offset) continue;  // A sync has failed meanwhile.
          chunk.page->written_bytes += chunk.bytes.size();
          disk_bytes_ += chunk.bytes.size();
          disk_room_ = chunk.room;
        }
        const bool had_failed = std::exchange(has_failed_, !job->failure.empty());
        if (has_failed_ && !had_failed)
          log::warn("the spool can't be written, so an outage or a restart may lose frames: {}",
                    job->failure);
        if (has_failed_) next_write_ = began + disk_retry_interval;
        if (!has_failed_ && is_all && began > sync_failed_at_) written_through_ = began;
      });
}

// A settled frame may only have been judged, and be on its way into a later page. So its page stays until all
// that was added up to a second later has been written, and goes after the next sync. On a disk that fails,
// the room matters more.
void Spool::sync_and_remove() {
  struct Job {
    std::vector<std::pair<Page*, std::size_t>> written;  // Each with its bytes so far.
    std::vector<Pages::iterator> settled;
    std::vector<std::string> to_sync, to_remove;
    std::string sync_failure, removal_failure;
  };
  const auto job = std::make_shared<Job>();
  for (auto page = pages_.begin(); page != pages_.end(); ++page) {
    const bool is_over = page->is_settled() && !is_in_use(*page);
    if (is_over && !is_writing_ && (has_failed_ || page->changed_at + 1s < written_through_)) {
      job->settled.push_back(page);
      job->to_remove.push_back(page->name);
    } else if (page->synced_bytes < page->written_bytes && !page->is_settled()) {
      job->written.emplace_back(&*page, page->written_bytes);
      job->to_sync.push_back(page->name);
    }
  }
  if (job->settled.empty() && job->written.empty()) return;
  is_syncing_ = true;
  next_sync_ = host_.steady_time() + sync_interval;
  syncing_.submit(
      [&disk = host_.disk(), job] {
        job->sync_failure = try_on_disk([&] { sync_files(disk, job->to_sync); });
        if (!job->sync_failure.empty()) return;
        for (const std::string& name : job->to_remove) {
          job->removal_failure += try_on_disk([&] {
            if (disk.open(name)) disk.remove(name);
          });
        }
      },
      [this, job](Instant) {
        is_syncing_ = false;
        const bool had_failed = std::exchange(has_failed_to_sync_, !job->sync_failure.empty());
        if (has_failed_to_sync_) {
          if (!had_failed)
            log::warn("the spool's disk fails, so a power cut may lose frames: {}", job->sync_failure);
          for (const auto& [page, bytes] : job->written) on_failed_sync(*page);
          return;
        }
        if (!job->removal_failure.empty()) log::warn("a spool's file stays: {}", job->removal_failure);
        for (const auto& [page, bytes] : job->written) {
          page->synced_bytes = bytes;
          spare_memory(*page);
        }
        for (const Pages::iterator page : job->settled) {
          disk_bytes_ -= page->written_bytes;
          forget_content(*page);
          pages_.erase(page);
        }
      });
}

// What it should have made durable is now unknown, whatever a later sync says, so that is written again.
void Spool::on_failed_sync(Page& page) {
  disk_bytes_ -= page.written_bytes - page.synced_bytes;
  page.written_bytes = page.synced_bytes;
  sync_failed_at_ = host_.steady_time();
  written_through_ = {};
}

bool Spool::write_and_sync_all() {
  const auto write_the_rest = [&] {
    std::vector<std::string> names;
    for (const Page& page : pages_) {
      if (!page.is_unsynced()) continue;
      // From where it is known to be durable, as the outcome of a sync that was running is unknown.
      const auto file = host_.disk().open(page.name);
      (file ? file : host_.disk().create(page.name))
          ->write_at(page.synced_bytes, ByteView(*page.content).subspan(page.synced_bytes));
      names.push_back(page.name);
    }
    sync_files(host_.disk(), names);
  };
  // Not on the node's own thread, which a kill couldn't end while a disk hangs.
  const std::string failure =
      std::async(std::launch::async, [&] { return try_on_disk(write_the_rest); }).get();
  if (!failure.empty())
    log::warn("the spool can't be written, so its frames are only in memory: {}", failure);
  return failure.empty();
}

}  // namespace meridian::concentrator
