#include "replica/save/spool.hpp"

#include <charconv>
#include <ranges>

#include "agreement/timing.hpp"
#include "base/log.hpp"
#include "replica/save/sealed_records.hpp"

namespace meridian::estimator {
namespace {

constexpr std::string_view suffix = ".unsaved";

constexpr Duration sheet_span = 1s;
constexpr Duration sync_delay = 500ms;  // Working stores have taken its last entries by then.
constexpr std::uint64_t sheet_bytes_max = 32 << 20;
constexpr std::size_t unwritten_bytes_max = 64 << 20;  // While the disk hangs.
// The ledger and the site's changes need room too, and on a trial site so do the stores.
constexpr std::uint64_t bytes_max = std::uint64_t{16} << 30;
constexpr std::uint64_t free_space_divisor = 4;
// Another replica that has crashed asks which versions of its last seconds are unsaved.
constexpr Duration subjects_kept_for = 40s;
constexpr Duration between_covers = 1s;
constexpr Duration covers_pause_per_sheet = 1ms;  // The list grows for as long as the stores are away.
constexpr Duration pause_after_failed_read = 5s;

void count_in(Spool::Sheet& sheet, const Subject& subject) {
  sheet.slots = {sheet.entries == 0 ? subject.slot : std::min(sheet.slots.from, subject.slot),
                 sheet.entries == 0 ? subject.until : std::max(sheet.slots.until, subject.until)};
  ++sheet.entries;
  sheet.subjects.push_back(subject);
}

void count_afresh(Spool::Sheet& sheet, const std::vector<Spool::Entry>& entries) {
  sheet.entries = 0;
  sheet.subjects.clear();
  for (const Spool::Entry& entry : entries) count_in(sheet, entry.subject);
}

std::vector<Spool::Entry> read_entries(Disk& disk, const std::string& name) {
  std::vector<Spool::Entry> found;
  for_each_sealed(disk, name, [&](Reader& fields) {
    const auto subject = fields.read<Subject>();
    found.push_back({subject, std::make_shared<const Bytes>(fields.read<Bytes>()), fields.read<double>()});
  });
  return found;
}

CoversFile::Sheet listing_of(const Spool::Sheet& sheet) { return {sheet.name, sheet.entries, sheet.slots}; }

// A sheet that `covers` lists is found even if its file is gone, as its loading then shows the loss.
std::map<std::string, Spool::Sheet> find_sheets(Disk& disk, const CoversFile& covers, SlotRate rate) {
  std::map<std::string, Spool::Sheet> sheets;
  for (const auto& [name, entries, slots] : covers.sheets) sheets[name] = {name, slots, entries};
  try {
    for (const std::string& name : disk.list()) {
      if (!name.ends_with(suffix)) continue;
      Slot begun = 0;
      std::from_chars(name.data(), name.data() + name.size(), begun);
      const archive::SlotSpan likely{begun - rate.slots_in(agreement::voting_window),
                                     begun + rate.slots_in(sheet_span + 2s)};
      sheets.try_emplace(name, Spool::Sheet{name, likely});
    }
  } catch (const DiskError& error) {
    log::warn("can't look for unsaved estimates: {}", error.what());
  }
  Slot newest = 0;
  for (const auto& [name, sheet] : sheets) newest = std::max(newest, sheet.slots.until);
  for (auto& [name, sheet] : sheets) {
    sheet.synced = true;
    try {
      const std::shared_ptr<File> file = disk.open(name);
      if (!file) continue;
      sheet.bytes = file->size();
      file->sync();  // A process that was killed may have left it in the cache.
      if (sheet.slots.until < newest - rate.slots_in(subjects_kept_for)) continue;
      if (const auto entries = read_entries(disk, name); entries.size() >= sheet.entries)
        count_afresh(sheet, entries);
    } catch (const DiskError& error) {
      log::warn("{}", error.what());
      sheet.whole = sheet.entries > 0;  // One that is listed was synced before.
    }
  }
  return sheets;
}

}  // namespace

Spool::Spool(node::Host& host, SlotRate rate, Events events)
    : host_(host),
      worker_(host.make_worker("unsaved", 1, node::Priority::normal)),
      rate_(rate),
      events_(std::move(events)) {}

void Spool::start() {
  auto found = std::make_shared<std::pair<CoversFound, std::map<std::string, Sheet>>>();
  worker_.submit(
      [&disk = host_.disk(), found, rate = rate_] {
        found->first = read_covers(disk);
        found->second = find_sheets(disk, found->first.file, rate);
      },
      [this, found](Instant) {
        for (const auto& [name, sheet] : found->second) {
          parked_[name] = std::make_shared<Sheet>(sheet);
          bytes_ += sheet.bytes;
          if (sheet.entries > 0) listed_.insert(name);
        }
        covers_found_ = std::move(found->first);
        load_oldest();
      });
}

// No cover rests on one that an earlier start left unlisted.
void Spool::list_parked(CoversFile& covers) const {
  for (const auto& [name, sheet] : parked_) {
    if (sheet->entries > 0) covers.sheets.push_back(listing_of(*sheet));
  }
}

void Spool::note_covers(CoversFile covers) {
  covers_due_at_ = Duration::max();
  for (const auto& [name, sheet] : active_) {
    if (sheet->is_safe() && sheet->needed > 0) covers.sheets.push_back(listing_of(*sheet));
  }
  list_parked(covers);
  std::set<std::string> names;
  for (const CoversFile::Sheet& sheet : covers.sheets) names.insert(sheet.name);
  listed_.insert(names.begin(), names.end());
  worker_.submit(
      [&disk = host_.disk(), covers = std::move(covers)] {
        try {
          write_covers(disk, covers);
        } catch (const DiskError&) {  // NOLINT(bugprone-empty-catch): the sheets' failure is logged.
        }
      },
      // Even if that failed, or a full disk would never be freed. The file on it then covers less.
      [this, names = std::move(names)](Instant) {
        listed_ = names;
        covers_due_at_ = host_.steady_time() + between_covers + std::ssize(names) * covers_pause_per_sheet;
      });
}

Spool::SheetPtr Spool::new_sheet(Slot present) {
  return std::make_shared<Sheet>(Sheet{fmt::format("{:012}-{:016x}{}", present, host_.random(), suffix)});
}

Spool::SheetPtr Spool::add(Entry entry, Slot present) {
  if (!current_ || current_->bytes > sheet_bytes_max) {
    current_ = new_sheet(present);
    current_until_ = host_.steady_time() + sheet_span;
    active_[current_->name] = current_;
  }
  ++current_->needed;
  count_in(*current_, entry.subject);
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
    task.removes = is_closed && sheet->needed == 0 && !listed_.contains(name);
    task.syncs = is_due && !sheet->synced;
    if (task.removes || task.syncs || !task.entries.empty()) tasks->push_back(std::move(task));
  }
  unwritten_.clear();
  unwritten_bytes_ = 0;
  if (tasks->empty()) return;
  flushing_ = true;
  for (const Task& task : *tasks) {
    if (task.removes) active_.erase(task.name);
  }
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
            task.sheet->synced |= task.syncs;
            failing_ = task.failure.has_value();
          }
        }
        flush();
      });
}

Spool::SheetPtr Spool::park() {
  for (const auto& [name, sheet] : std::views::reverse(active_)) {
    if (!sheet->is_safe() || sheet->needed == 0) continue;
    const SheetPtr parked = parked_[name] = sheet;
    active_.erase(parked->name);
    for (const auto& [its_name, older] : parked_) {
      if (older->slots.until < parked->slots.until - rate_.slots_in(subjects_kept_for))
        older->subjects = std::vector<Subject>();
    }
    return parked;
  }
  return nullptr;
}

archive::SlotSet Spool::parked_slots() const {
  archive::SlotSet slots;
  for (const auto& [name, sheet] : parked_) slots.add(sheet->slots);
  return slots;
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
          *entries = read_entries(disk, name);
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
        if ((*entries)->size() < sheet->entries) events_.on_lost(sheet->slots);
        count_afresh(*sheet, **entries);
        events_.on_loaded(sheet, **entries);
      });
}

void Spool::close(const std::vector<Entry>& entries, Slot present, std::optional<CoversFile> covers) {
  // The worker may have been stopped with any of them unwritten.
  const SheetPtr last = new_sheet(present);
  for (const Entry& entry : entries) count_in(*last, entry.subject);
  Task task{.name = last->name, .entries = entries, .syncs = true};
  if (!entries.empty()) perform(host_.disk(), task);
  try {
    if (task.failure) throw DiskError("{}", *task.failure);
    if (!covers) return;
    parked_[last->name] = last;
    list_parked(*covers);
    write_covers(host_.disk(), *covers);
  } catch (const DiskError& error) {
    log::warn("can't keep unsaved estimates: {}", error.what());
  }
}

}  // namespace meridian::estimator
