#include "replica/save/spool.hpp"

#include <charconv>
#include <ranges>

#include "base/log.hpp"
#include "base/sound_records.hpp"

namespace meridian::estimator {
namespace {

constexpr std::uint8_t current_format = 1;
constexpr std::string_view suffix = ".unsaved";
const char* const stop_file = "stopped";
const char* const unkept_file = "unkept";
const char* const known_from_file = "known-from";

constexpr Duration sheet_span = 1s;
constexpr Duration sync_delay = 500ms;  // Working stores have taken its last entries by then.
constexpr std::uint64_t sheet_bytes_max = 32 << 20;
constexpr std::size_t unwritten_bytes_max = 64 << 20;  // While the disk hangs.
// The ledger and the site's changes need room too, and on a trial site so do the stores.
constexpr std::uint64_t bytes_max = std::uint64_t{16} << 30;
constexpr std::uint64_t free_space_divisor = 4;
constexpr std::size_t closed_lives_max = 8;
constexpr Duration pause_after_failed_read = 5s;

// A file is a run of these.
struct Sealed {
  ByteView content;  // The format, and then the fields.
  Digest checksum{};
  MERIDIAN_FIELDS(content, checksum)
};

template <class... Fields>
Bytes seal(const Fields&... fields) {
  Bytes content;
  Writer{content}(current_format, fields...);
  return encode(Sealed{content, sha256(content)});
}

// Returns the fields. The format is tested first, which spares most hashes in a search through damage.
std::optional<ByteView> take_sealed(ByteView& bytes) {
  constexpr std::size_t size_bytes = sizeof(std::uint32_t), wrapping_bytes = size_bytes + sizeof(Digest);
  if (bytes.size() <= wrapping_bytes || bytes[size_bytes] != current_format) return std::nullopt;
  const std::size_t size = Reader(bytes).read<std::uint32_t>();
  if (size == 0 || size > bytes.size() - wrapping_bytes) return std::nullopt;
  Reader reader(bytes);
  const auto [content, checksum] = reader.read<Sealed>();
  if (sha256(content) != checksum) return std::nullopt;
  bytes = reader.rest();
  return content.subspan(1);
}

void for_each_sealed(Disk& disk, const std::string& name, const std::function<void(Reader&)>& visit) {
  const Bytes file = disk.read_whole(name).value_or(Bytes{});
  const SoundRecords records = find_sound_records(file, take_sealed);
  if (records.bytes_passed_over > 0) log::warn("{} is damaged or cut short", name);
  for (const ByteView body : records.bodies) {
    try {
      Reader fields(body);
      visit(fields);
    } catch (const Malformed&) {
      log::warn("a record of {} is cut short", name);
    }
  }
}

}  // namespace

Spool::Spool(node::Host& host, OnLoaded on_loaded)
    : host_(host),
      worker_(host.make_worker("unsaved", 1, node::Priority::normal)),
      on_loaded_(std::move(on_loaded)),
      unkept_{unkept_file},
      known_from_{known_from_file} {}

void Spool::start() {
  auto sheets = std::make_shared<std::vector<Sheet>>();
  worker_.submit(
      [&disk = host_.disk(), sheets] {
        try {
          for (const std::string& name : disk.list()) {
            if (!name.ends_with(suffix)) continue;
            Sheet& sheet = sheets->emplace_back(Sheet{.name = name, .synced = true});
            std::from_chars(name.data(), name.data() + name.size(), sheet.begun);
          }
        } catch (const DiskError& error) {
          log::warn("can't look for unsaved estimates: {}", error.what());
        }
        for (Sheet& sheet : *sheets) {
          try {
            const std::shared_ptr<File> file = disk.open(sheet.name);
            if (!file) continue;
            sheet.bytes = file->size();
            file->sync();  // A process that was killed may have left it in the cache.
          } catch (const DiskError& error) {
            log::warn("{}", error.what());
          }
        }
      },
      [this, sheets](Instant) {
        for (const Sheet& sheet : *sheets) {
          parked_[sheet.name] = std::make_shared<Sheet>(sheet);
          bytes_ += sheet.bytes;
        }
        read_marks();
        load_oldest();
      });
}

// The replica gives no account of itself without them, as they may be the only word of a loss.
void Spool::read_marks() {
  struct Found {
    Slot stopped_below = 0;
    std::vector<agreement::LastVotes> votes;
    archive::SlotRange unkept, doubt;
    std::optional<DiskPast> disk_past;
    bool is_read = false;
  };
  auto found = std::make_shared<Found>();
  read_marks_again_at_.reset();
  worker_.submit(
      [&disk = host_.disk(), found] {
        try {
          for_each_sealed(disk, stop_file, [&](Reader& fields) {
            fields(found->stopped_below);
            if (!fields.done()) fields(found->votes);  // Release 0.4 wrote none.
          });
          for_each_sealed(disk, unkept_file, [&](Reader& fields) {
            fields(found->unkept.from, found->unkept.until, found->doubt.from, found->doubt.until);
          });
          for_each_sealed(disk, known_from_file, [&](Reader& fields) {
            fields(found->disk_past.emplace().known_from);
            if (!fields.done()) fields(found->disk_past->is_lost);
          });
          found->is_read = true;
        } catch (const DiskError& error) {
          log::warn("can't tell what the last start left unsaved: {}", error.what());
        }
      },
      [this, found](Instant) {
        if (!found->is_read)
          return void(read_marks_again_at_ = host_.steady_time() + pause_after_failed_read);
        stopped_below_ = found->stopped_below;
        earlier_votes_ = found->votes;
        unkept_before_ = found->unkept;
        doubt_before_ = found->doubt;
        disk_past_before_ = found->disk_past;
        has_read_marks_ = true;
      });
}

void Spool::note_no_votes_before(Slot until) {
  if (earlier_votes_.empty()) return;
  auto& [from, highest] = earlier_votes_.back();
  if (!highest.empty() && until - from > std::ssize(highest)) highest.resize(until - from);
}

void Spool::forget_stop() {
  if (stopped_below_ == 0 || std::exchange(has_forgotten_stop_, true)) return;
  worker_.submit(
      [&disk = host_.disk()] {
        try {
          disk.remove(stop_file);
          disk.sync_names();
        } catch (const DiskError& error) {
          log::warn("{}", error.what());
        }
      },
      nullptr);
}

void Spool::note_unkept(archive::SlotRange range, archive::SlotRange doubt) {
  write(unkept_, seal(range.from, range.until, doubt.from, doubt.until));
}

void Spool::note_disk_past(DiskPast past) {
  if (past != disk_past_before_ || !known_from_.written.empty())
    write(known_from_, seal(past.known_from, past.is_lost));
}

void Spool::write(Mark& mark, const Bytes& content) {
  if (mark.is_writing || mark.written == content) return;
  mark.is_writing = true;
  auto is_written = std::make_shared<bool>(false);
  worker_.submit(
      [&disk = host_.disk(), name = mark.name, content, is_written, is_first = mark.written.empty()] {
        try {
          std::shared_ptr<File> file = disk.open(name);
          if (!file) file = disk.create(name);
          file->write_at(0, content);
          file->sync();
          if (is_first) disk.sync_names();
          *is_written = true;
        } catch (const DiskError&) {  // NOLINT(bugprone-empty-catch): the sheets' failure is logged.
        }
      },
      [&mark, content, is_written](Instant) {
        mark.is_writing = false;
        if (*is_written) mark.written = content;
      });
}

Spool::SheetPtr Spool::new_sheet(Slot present) {
  return std::make_shared<Sheet>(
      Sheet{fmt::format("{:012}-{:016x}{}", present, host_.random(), suffix), present});
}

Spool::SheetPtr Spool::add(Entry entry, Slot present) {
  if (!current_ || current_->bytes > sheet_bytes_max) {
    current_ = new_sheet(present);
    current_until_ = host_.steady_time() + sheet_span;
    active_[current_->name] = current_;
  }
  ++current_->needed;
  const std::size_t bytes = entry.record->size();
  const bool fits = unwritten_bytes_ < unwritten_bytes_max &&
                    bytes_ < std::min(bytes_max, free_bytes_ / free_space_divisor);
  if (fits || entry.subject.is_gap) {
    current_->bytes += bytes;
    bytes_ += bytes;
    unwritten_bytes_ += bytes;
    unwritten_[current_->name].push_back(std::move(entry));
    flush();
  } else {
    current_->whole = false;
  }
  return current_;
}

void Spool::on_tick() {
  if (host_.steady_time() >= current_until_) current_.reset();
  if (host_.steady_time() >= read_marks_again_at_.value_or(Duration::max())) read_marks();
  flush();
}

void Spool::perform(Disk& disk, Task& task) {
  try {
    if (task.removes) return disk.remove(task.name);
    std::shared_ptr<File> file = disk.open(task.name);
    if (!file) file = disk.create(task.name);
    for (const Entry& entry : task.entries)
      file->write_at(file->size(), seal(entry.subject, ByteView(*entry.record), entry.model_error));
    if (!task.syncs) return;
    file->sync();
    disk.sync_names();
  } catch (const DiskError& error) {
    task.failure = error.what();
  }
}

void Spool::flush() {
  if (flushing_) return;
  const Duration now = host_.steady_time();
  auto tasks = std::make_shared<std::vector<Task>>();
  for (const auto& [name, sheet] : active_) {
    Task task{sheet, name, std::move(unwritten_[name])};
    const bool is_closed = sheet != current_;
    if (is_closed && !sheet->sync_at) sheet->sync_at = now + sync_delay;
    const bool is_due = now >= sheet->sync_at.value_or(Duration::max());
    task.removes = is_closed && sheet->needed == 0;
    // A gap may be the only word of what an earlier start lost.
    task.syncs = (is_due && !sheet->synced) ||
                 std::ranges::any_of(task.entries, [](const Entry& entry) { return entry.subject.is_gap; });
    sheet->synced |= is_due;
    if (task.removes || task.syncs || !task.entries.empty()) tasks->push_back(std::move(task));
  }
  unwritten_.clear();
  unwritten_bytes_ = 0;
  if (tasks->empty()) return;
  flushing_ = true;
  for (const Task& task : *tasks) active_.erase(task.name);  // So that none is parked before it is safe.
  auto free_bytes = std::make_shared<std::uint64_t>(0);
  worker_.submit(
      [&disk = host_.disk(), tasks, free_bytes] {
        for (Task& task : *tasks) perform(disk, task);
        try {
          *free_bytes = disk.free_bytes();
        } catch (const DiskError& error) {
          tasks->back().failure = error.what();
        }
      },
      [this, tasks, free_bytes](Instant) {
        flushing_ = false;
        free_bytes_ = *free_bytes;
        for (const Task& task : *tasks) {
          if (task.failure && !failing_) log::warn("can't keep unsaved estimates: {}", *task.failure);
          task.sheet->whole &= !task.failure;
          if (task.removes) {
            bytes_ -= task.sheet->bytes;
          } else {
            active_[task.name] = task.sheet;
            failing_ = task.failure.has_value();
          }
        }
        flush();
      });
}

Spool::SheetPtr Spool::park() {
  for (const auto& [name, sheet] : std::views::reverse(active_)) {
    if (!sheet->whole || !sheet->synced || sheet->needed == 0) continue;
    const SheetPtr parked = parked_[name] = sheet;
    active_.erase(parked->name);
    return parked;
  }
  return nullptr;
}

std::optional<std::pair<Slot, Slot>> Spool::parked_span() const {
  if (parked_.empty()) return std::nullopt;
  return std::pair(parked_.begin()->second->begun, parked_.rbegin()->second->begun);
}

void Spool::load_oldest() {
  const auto oldest = std::ranges::find_if(parked_, [now = host_.steady_time()](const auto& parked) {
    return parked.second->read_again_at <= now;
  });
  if (loading_ || oldest == parked_.end()) return;
  loading_ = true;
  const SheetPtr sheet = oldest->second;
  auto entries = std::make_shared<std::optional<std::vector<Entry>>>();
  worker_.submit(
      [&disk = host_.disk(), name = sheet->name, entries] {
        try {
          std::vector<Entry> found;
          for_each_sealed(disk, name, [&](Reader& fields) {
            const auto subject = fields.read<Subject>();
            found.push_back(
                {subject, std::make_shared<const Bytes>(fields.read<Bytes>()), fields.read<double>()});
          });
          *entries = std::move(found);
        } catch (const DiskError& error) {
          log::warn("can't read unsaved estimates: {}", error.what());
        }
      },
      [this, sheet, entries](Instant) {
        loading_ = false;
        // One that can't be read stays parked, so the stores go on hearing that its span is overdue.
        if (!*entries) return void(sheet->read_again_at = host_.steady_time() + pause_after_failed_read);
        parked_.erase(sheet->name);
        active_[sheet->name] = sheet;
        on_loaded_(sheet, **entries);
      });
}

void Spool::close(const std::vector<Entry>& entries, Slot present, Slot horizon, agreement::LastVotes votes) {
  if (earlier_votes_.size() >= closed_lives_max) earlier_votes_.erase(earlier_votes_.begin());
  earlier_votes_.push_back(std::move(votes));
  // The worker may have been stopped with any of them unwritten.
  Task task{.name = new_sheet(present)->name, .entries = entries, .syncs = true};
  if (!entries.empty()) perform(host_.disk(), task);
  try {
    if (task.failure) throw DiskError("{}", *task.failure);
    if (horizon > 0) host_.disk().replace_whole(stop_file, seal(horizon, earlier_votes_));
  } catch (const DiskError& error) {
    log::warn("can't keep unsaved estimates: {}", error.what());
  }
}

}  // namespace meridian::estimator
