#include "store/summaries/summary_files.hpp"

#include <charconv>

#include "archive/record_file.hpp"
#include "store/checksum.hpp"
#include "store/unusable_files.hpp"

namespace meridian::store {
namespace {

constexpr std::uint8_t summaries_format = 1;
const char* const summaries_folder = "summaries";
constexpr std::size_t summary_indexes_kept = 32;
constexpr std::uint64_t summary_bytes_scrubbed_at_once = 4 << 20;
constexpr std::uint64_t table_cost_bytes = 8 << 10;  // The least that reading one costs.
constexpr Window eighth_of_page = archive::summary_widths.back();

std::string folder_of(FamilyPage key) { return fmt::format("{}/{:012}", summaries_folder, key.page); }
std::string file_of(FamilyPage key, std::string_view ending) {
  return fmt::format("{}/{}.{}", folder_of(key), key.family.number, ending);
}
std::string tables_of(FamilyPage key, std::uint32_t generation) {
  return file_of(key, fmt::format("{}.tables", generation));
}

template <class Number>
Number leading_number(const std::string& name) {
  Number number{};
  std::from_chars(name.data(), name.data() + name.size(), number);
  return number;
}

TablePlace append_table(PageHead& head, File& file, TablePlace place, ByteView table) {
  if (!table.empty()) file.write_at(head.table_bytes, table);
  place.offset = std::exchange(head.table_bytes, head.table_bytes + table.size());
  place.size = static_cast<std::uint32_t>(table.size());
  return place;
}

archive::PageState state_of(Window page, std::span<const SummaryLabel> labels) {
  std::uint64_t print = 0;
  WindowSet made, doubted;
  for (const SummaryLabel& label : labels) {
    print += label.edition.print;
    made.add({label.window, label.window + 1});
    if (label.is_doubted) doubted.add({label.window, label.window + 1});
  }
  return {page, print, made.spans(), doubted.spans(), made.spans()};
}

struct StoredIndex {
  PageIndex index;
  std::vector<WindowSpan> blank;  // Their labels are left out.
  MERIDIAN_FIELDS(index, blank)
};

StoredIndex without_blanks(PageIndex index) {
  WindowSet blank;
  std::erase_if(index.labels, [&](const SummaryLabel& label) {
    return label.edition == SummaryLabel::blank(label.window).edition &&
           blank.add({label.window, label.window + 1});
  });
  return {std::move(index), blank.spans()};
}

void remove_files_but(Disk& disk, FamilyPage key, const std::set<std::string>& in_use) {
  const std::vector<std::string> names = disk.list(folder_of(key));
  std::size_t left = names.size();
  for (const std::string& name : names) {
    const std::string path = folder_of(key) + "/" + name;
    if (!path.starts_with(file_of(key, "")) || in_use.contains(path)) continue;
    unless_unusable([&] {
      disk.remove(path);
      --left;
    });
  }
  if (left == 0) disk.remove(folder_of(key));
}

// Nothing if it is damaged. A failure to read it shows no such thing, and is thrown.
std::optional<Bytes> sound_table(File* file, const TablePlace& place) {
  try {
    return file == nullptr ? std::nullopt : std::optional(read_table(*file, place));
  } catch (const DiskError&) {
    throw;
  } catch (const Error& error) {
    log::warn("a summary is damaged, and will be copied from the others: {}", error.what());
    return std::nullopt;
  }
}

}  // namespace

SummaryLabel SummaryLabel::blank(Window window) { return {window, {0, 1, checksum({}, window)}}; }

const SummaryLabel* PageIndex::find(Window window) const {
  const auto found = std::ranges::lower_bound(labels, window, {}, &SummaryLabel::window);
  return found != labels.end() && found->window == window ? &*found : nullptr;
}

std::vector<TablePlace*> PageIndex::tables() {
  std::vector places{&head.widest};
  for (TablePlace& place : wider) places.push_back(&place);
  for (SummaryLabel& label : labels) places.push_back(&label.table);
  std::erase_if(places, [](const TablePlace* place) { return place->size == 0; });
  return places;
}

void PageIndex::forget_sums_of(Window window) {
  head.widest = wider.at(window % archive::page_windows / eighth_of_page) = {};
}

// Takes each span from the widest summaries that fit in it.
class SummaryFiles::PageReader {
 public:
  PageReader(File& file, TablePlace widest, std::function<const PageIndex&()> index, SubjectChoice subjects,
             SlotRate rate)
      : file_(file), widest_(widest), index_(std::move(index)), subjects_(subjects), rate_(rate) {}

  archive::Sheet sheet_of(WindowSpan span) {
    archive::Sheet sheet;
    const auto takes = [&](Window width, const auto& place_of) {
      if (span.from % width != 0 || span.from + width > span.until) return false;
      const TablePlace place = place_of();
      if (place.size == 0) return false;
      auto& [offset, rows] = last_read_[width];
      if (std::exchange(offset, place.offset) != place.offset) rows = read_rows(file_, place, subjects_);
      rows.append_to(sheet, width == 1 ? 0 : span.from / width % archive::summary_fanout, rate_);
      span.from += width;
      return true;
    };
    const auto wider_table = [&] {
      return index_().wider.at(span.from % archive::page_windows / eighth_of_page);
    };
    while (span.from < span.until) {
      if (takes(eighth_of_page, [&] { return widest_; }) || takes(archive::summary_fanout, wider_table))
        continue;
      const SummaryLabel* label = index_().find(span.from);
      if (label == nullptr || label->lacks_table()) throw Error("it lacks some of those summaries");
      if (!takes(1, [&] { return label->table; })) ++span.from;
    }
    return sheet;
  }

 private:
  File& file_;
  TablePlace widest_;
  std::function<const PageIndex&()> index_;
  SubjectChoice subjects_;
  SlotRate rate_;
  std::map<Window, std::pair<std::optional<std::uint64_t>, TableRows>> last_read_;  // By width.
};

std::vector<PageHead> SummaryFiles::heads(Family family, WindowSpan span) const {
  const std::scoped_lock lock(mutex_);
  std::vector<PageHead> heads;
  for (auto next = heads_.lower_bound({family, archive::page_start(span.from)});
       next != heads_.end() && next->first < FamilyPage{family, span.until}; ++next)
    heads.push_back(next->second);
  return heads;
}

std::optional<PageHead> SummaryFiles::head(FamilyPage key) const {
  const std::vector<PageHead> found = heads(key.family, key.span());
  return found.empty() ? std::nullopt : std::optional(found.front());
}

std::vector<FamilyPage> SummaryFiles::pages() const {
  const std::scoped_lock lock(mutex_);
  std::vector<FamilyPage> pages;
  pages.reserve(heads_.size());
  for (const auto& [key, head] : heads_) pages.push_back(key);
  return pages;
}

std::array<std::string, 2> SummaryFiles::names_of(FamilyPage key) const {
  return {file_of(key, "index"), tables_of(key, head(key).value_or(PageHead{}).generation)};
}

std::set<Window> SummaryFiles::take_changed_pages() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(changed_pages_, {});
}

void SummaryFiles::suspect(FamilyPage key) {
  const std::scoped_lock lock(mutex_);
  if (heads_.contains(key)) suspects_.insert(key);
}

void SummaryFiles::note_on_three(FamilyPage key, std::uint64_t print, const WindowSet& windows) {
  const std::scoped_lock lock(mutex_);
  if (const auto head = heads_.find(key); head != heads_.end() && head->second.state.print == print)
    on_three_[key.family].add(WindowSet(head->second.state.made).shared_with(windows));
}

WindowSet SummaryFiles::on_three(FamilyPage key, std::uint64_t print) {
  const std::scoped_lock lock(mutex_);
  const auto head = heads_.find(key);
  if (head == heads_.end() || head->second.state.print != print) return {};
  return WindowSet(head->second.state.made).shared_with(on_three_[key.family]);
}

WindowSet SummaryFiles::on_three(Family family) {
  const std::scoped_lock lock(mutex_);
  return on_three_[family];
}

void SummaryFiles::use_tables(FamilyPage key, std::uint32_t generation,
                              const std::function<void(File&)>& use) {
  try {
    const std::shared_ptr<File> file = disk_.open(tables_of(key, generation));
    if (!file) throw Error("{} is missing", tables_of(key, generation));
    use(*file);
  } catch (const Error&) {
    suspect(key);
    throw;
  }
}

PageIndex SummaryFiles::load_index(FamilyPage key) {
  const auto record = archive::read_record_or_throw(disk_, file_of(key, "index"), summaries_format).content;
  if (!record) return {};
  auto [index, blank] = Reader(*record).read<StoredIndex>();
  for (const auto [from, until] : blank) {
    for (Window window = from; window < until; ++window) index.labels.push_back(SummaryLabel::blank(window));
  }
  std::ranges::sort(index.labels, {}, &SummaryLabel::window);
  return std::move(index);
}

std::shared_ptr<const PageIndex> SummaryFiles::index(FamilyPage key) {
  const std::uint64_t serial = head(key).value_or(PageHead{}).serial;
  if (serial == 0) return std::make_shared<const PageIndex>();
  std::unique_lock lock(mutex_);
  for (const auto& [cached, index] : indexes_) {
    if (cached == key && index->head.serial == serial) return index;
  }
  lock.unlock();
  std::shared_ptr<const PageIndex> index;
  try {
    index = std::make_shared<const PageIndex>(load_index(key));
  } catch (const DiskError&) {
    note_unreadable(key);
    throw;
  }
  if (index->head.serial != serial) suspect(key);
  lock.lock();
  if (indexes_.size() == summary_indexes_kept) indexes_.pop_front();
  return indexes_.emplace_back(key, std::move(index)).second;
}

void SummaryFiles::read(const archive::ReadSummaries& request, WindowSpan span,
                        const std::function<void(archive::SummaryParts::Part)>& visit) {
  const FamilyPage key{request.family, archive::page_start(span.from)};
  const PageHead known = head(key).value_or(PageHead{});
  std::shared_ptr<const PageIndex> loaded;
  const auto index_of_page = [&]() -> const PageIndex& {
    if (!loaded) loaded = index(key);
    return *loaded;
  };
  use_tables(key, known.generation, [&](File& file) {
    PageReader reader(file, known.widest, index_of_page, request.subjects, rate_);
    for (Window from = span.from, until = 0; from < span.until; from = until) {
      until = std::min(span.until, from + request.step - (from - request.origin) % request.step);
      for (const auto& [subject, summary] : reader.sheet_of({from, until}))
        visit({from, subject, archive::encode_summary(subject, summary)});
    }
  });
}

Bytes SummaryFiles::table_of(FamilyPage key, const PageIndex& index, const SummaryLabel& label) {
  Bytes table;
  if (label.table.buckets == 0) return table;
  use_tables(key, index.head.generation, [&](File& file) { table = read_table(file, label.table); });
  return table;
}

archive::Sheet SummaryFiles::sheet_of(FamilyPage key, const PageIndex& index, const SummaryLabel& label) {
  archive::Sheet sheet;
  if (label.table.buckets == 0) return sheet;
  use_tables(key, index.head.generation, [&](File& file) {
    const TableRows rows = read_rows(file, label.table, std::nullopt);
    for (const auto& [subject, bytes] : rows.columns.front())
      sheet[subject] = archive::decode_summary(subject, bytes);
  });
  return sheet;
}

std::optional<std::string> SummaryFiles::damaged_file(FamilyPage key) {
  const auto [index_name, tables_name] = names_of(key);
  PageIndex stored = load_index(key);
  if (stored.labels.empty()) return index_name;
  try {
    for (const TablePlace* place : stored.tables())
      use_tables(key, stored.head.generation, [&](File& file) { read_table(file, *place); });
  } catch (const Error&) {
    return tables_name;
  }
  return std::nullopt;
}

void SummaryFiles::note_comparison(Family family, const PageHead& head, bool may_be_saved) {
  const std::scoped_lock lock(mutex_);
  const auto known = heads_.find({family, head.state.page});
  if (known == heads_.end() || known->second.serial != head.serial) return;
  known->second = head;
  unsaved_heads_.insert(known->first);
  unsavable_heads_.erase(known->first);
  if (!may_be_saved) unsavable_heads_.insert(known->first);
}

void SummaryFiles::open() {
  std::map<FamilyPage, PageHead> heads;
  std::uint64_t bytes = 0;
  const bool has_any = std::ranges::count(disk_.list(), summaries_folder) > 0;
  for (const std::string& folder : has_any ? disk_.list(summaries_folder) : std::vector<std::string>{}) {
    FamilyPage key{{}, leading_number<Window>(folder)};
    if (!folder_of(key).ends_with("/" + folder)) continue;
    for (const std::string& name : disk_.list(folder_of(key))) {
      key.family = {leading_number<std::uint32_t>(name)};
      if (!file_of(key, "index").ends_with("/" + name)) continue;
      std::optional<PageHead> head;
      try {
        head = archive::read_record_file<PageHead>(disk_, file_of(key, "head"), summaries_format).content;
        if (!head) head = load_index(key).head;
      } catch (const DiskError& error) {
        log::warn("{}", error.what());
        note_unreadable(key);
      }
      if (!head || head->serial == 0) continue;
      bytes += head->table_bytes + head->index_bytes;
      heads[key] = *std::move(head);
    }
  }
  const std::scoped_lock lock(mutex_);
  heads_ = std::move(heads);
  bytes_ = bytes;
  is_open_ = true;
}

void SummaryFiles::publish(FamilyPage key, PageIndex index) {
  const std::scoped_lock lock(mutex_);
  const auto before = heads_.extract(key);
  if (before) bytes_ -= before.mapped().table_bytes + before.mapped().index_bytes;
  std::erase_if(indexes_, [&](const auto& cached) { return cached.first == key; });
  changed_pages_.insert(key.page);
  if (index.labels.empty()) return;
  bytes_ += index.head.table_bytes + index.head.index_bytes;
  PageHead& head = heads_[key] = index.head;
  if (before && before.mapped().state.print == head.state.print) {
    head.state = before.mapped().state;
    head.compared_with = before.mapped().compared_with;
    unsaved_heads_.insert(key);
  }
  if (indexes_.size() == summary_indexes_kept) indexes_.pop_front();
  indexes_.emplace_back(key, std::make_shared<const PageIndex>(std::move(index)));
}

void SummaryFiles::change(FamilyPage key, const Edit& edit) {
  if (is_unreadable(key)) check_whole(key, Unreadable::throws);
  try {
    write_page(key, *index(key), edit);
  } catch (const DiskFull&) {
    throw;
  } catch (const DiskError&) {
    suspect(key);
    throw;
  }
}

void SummaryFiles::write_page(FamilyPage key, PageIndex next, const Edit& edit) {
  if (next.labels.empty()) {
    for (const std::string& folder : {std::string(summaries_folder), folder_of(key)})
      disk_.make_folder(folder);
    disk_.sync_names(summaries_folder);
  }
  std::shared_ptr<File> file;
  try {
    file = disk_.open(tables_of(key, next.head.generation));
  } catch (const DiskError&) {
    if (!next.tables().empty()) throw;
  }
  if (!file) file = disk_.create(tables_of(key, ++next.head.generation));
  if (tail_ == Tail::kept) next.head.table_bytes = std::max(next.head.table_bytes, file->size());
  edit(next, *file);
  file->sync();
  compact(key, next, *file);
  next.head.state = state_of(key.page, next.labels);
  next.head.has_all_tables = std::ranges::none_of(next.labels, &SummaryLabel::lacks_table);
  next.head.compared_with = 0;
  StoredIndex stored = without_blanks(next);
  const Bytes content = encode(stored);
  next.head.index_bytes = content.size();
  next.head.serial = checksum(content) | 1;
  stored.index.head = next.head;

  unless_unusable([&] { disk_.remove(file_of(key, "head")); });
  if (!next.labels.empty())
    archive::write_record_file(disk_, file_of(key, "index"), summaries_format, stored);
  disk_.sync_names(folder_of(key));
  std::set<std::string> in_use;
  if (!next.labels.empty()) in_use = {file_of(key, "index"), tables_of(key, next.head.generation)};
  publish(key, std::move(next));
  remove_files_but(disk_, key, in_use);
}

// Once a third of the file is out of use. A damaged table is left for the scrubber to find.
void SummaryFiles::compact(FamilyPage key, PageIndex& index, File& tables) {
  std::uint64_t bytes_in_use = 0;
  for (const TablePlace* place : index.tables()) bytes_in_use += place->size;
  if (bytes_in_use == 0 || 2 * index.head.table_bytes < 3 * bytes_in_use ||
      disk_.free_bytes() < 2 * bytes_in_use)
    return;
  const std::shared_ptr<File> file = disk_.create(tables_of(key, ++index.head.generation));
  index.head.table_bytes = 0;
  for (TablePlace* place : index.tables())
    *place = append_table(index.head, *file, *place, sound_table(&tables, *place).value_or(Bytes(1)));
  file->sync();
}

void SummaryFiles::put(FamilyPage key, std::span<const LabelledTable> summaries) {
  if (summaries.empty()) return;
  change(key, [&](PageIndex& index, File& file) {
    for (const auto& [label, table] : summaries) {
      auto place = std::ranges::lower_bound(index.labels, label.window, {}, &SummaryLabel::window);
      if (index.find(label.window) == nullptr) place = index.labels.emplace(place);
      if (label.edition <= place->edition) continue;
      *place = label;
      place->table = append_table(index.head, file, label.table, table);
      index.forget_sums_of(label.window);
      const std::scoped_lock lock(mutex_);
      on_three_[key.family].remove({label.window, label.window + 1});
    }
  });
}

void SummaryFiles::remove(FamilyPage key, const WindowSet& windows) {
  change(key, [&](PageIndex& index, File& /*file*/) {
    std::erase_if(index.labels, [&](const SummaryLabel& label) {
      if (windows.contains(label.window)) index.forget_sums_of(label.window);
      return windows.contains(label.window);
    });
  });
}

void SummaryFiles::add_up(FamilyPage key, const WindowSet& changing) {
  const std::optional<PageHead> known = head(key);
  if (!known || known->widest.size > 0) return;
  const auto make = [&](WindowSpan span, const auto& place_in) {
    if (changing.overlaps(span) || !WindowSet(span).without(WindowSet(known->state.made)).empty() ||
        place_in(*index(key)).size > 0)
      return;
    const auto has_content = [&](const SummaryLabel& label) {
      return span.from <= label.window && label.window < span.until && label.table.size > 0;
    };
    if (std::ranges::none_of(index(key)->labels, has_content)) return;
    change(key, [&](PageIndex& index, File& file) {
      PageReader reader(file, {}, [&]() -> const PageIndex& { return index; }, std::nullopt, rate_);
      std::vector<archive::Sheet> columns;
      const Window width = (span.until - span.from) / archive::summary_fanout;
      for (Window from = span.from; from < span.until; from += width)
        columns.push_back(reader.sheet_of({from, from + width}));
      const Table table = encode_table(columns);
      place_in(index) = append_table(index.head, file, table.place, table.bytes);
    });
  };
  try {
    for (Window part = 0; part < archive::summary_fanout; ++part) {
      make({key.page + part * eighth_of_page, key.page + (part + 1) * eighth_of_page},
           [part](auto& index) -> auto& { return index.wider.at(part); });
    }
    make(key.span(), [](auto& index) -> auto& { return index.head.widest; });
  } catch (const Error&) {
    suspect(key);
    throw;
  }
}

// It isn't synced, as a start that finds it damaged reads the index. A change removes it first.
void SummaryFiles::save_head(FamilyPage key) {
  std::unique_lock lock(mutex_);
  if (unsaved_heads_.erase(key) == 0 || !heads_.contains(key) || unsavable_heads_.contains(key)) return;
  const Bytes content = archive::record_file_of(summaries_format, encode(heads_.at(key)));
  lock.unlock();
  unless_unusable([&] { disk_.create(file_of(key, "head"))->write_at(0, content); });
}

bool SummaryFiles::stays_unreadable(FamilyPage key) {
  try {
    if (is_unreadable(key)) check_whole(key, Unreadable::throws);
    return false;
  } catch (const DiskError&) {
    return true;
  }
}

void SummaryFiles::give_up_unreadable(FamilyPage key) { check_whole(key, Unreadable::is_damaged); }

void SummaryFiles::check_whole(FamilyPage key, Unreadable unreadable) {
  std::size_t next_table = 0;
  check(key, next_table, UINT64_MAX, unreadable);
  const std::scoped_lock lock(mutex_);
  unreadable_.erase(key);
}

void SummaryFiles::note_unreadable(FamilyPage key) {
  const std::scoped_lock lock(mutex_);
  if (unreadable_.insert(key).second) changed_pages_.insert(key.page);  // So that a round comes to it.
}

WindowSet SummaryFiles::unreadable_pages(Family family) const {
  const std::scoped_lock lock(mutex_);
  WindowSet windows;
  for (const FamilyPage key : unreadable_) {
    if (key.family == family) windows.add(key.span());
  }
  return windows;
}

bool SummaryFiles::is_unreadable(FamilyPage key) const {
  const std::scoped_lock lock(mutex_);
  return unreadable_.contains(key);
}

std::uint64_t SummaryFiles::scrub(std::uint64_t random) {
  std::unique_lock lock(mutex_);
  if (heads_.empty()) return 0;
  const bool is_suspect = !suspects_.empty();
  if (is_suspect) {
    scrubbing_ = suspects_.extract(suspects_.begin()).value();
    tables_scrubbed_ = 0;
  } else if (!scrubbing_) {  // Anywhere, so that restarts favour no part.
    scrubbing_ = std::next(heads_.begin(), static_cast<std::ptrdiff_t>(random % heads_.size()))->first;
  } else if (tables_scrubbed_ == 0) {
    const auto next = heads_.upper_bound(*scrubbing_);
    scrubbing_ = (next == heads_.end() ? heads_.begin() : next)->first;
  }
  const FamilyPage key = *scrubbing_;
  lock.unlock();

  return check(key, tables_scrubbed_, is_suspect ? UINT64_MAX : summary_bytes_scrubbed_at_once,
               Unreadable::throws);
}

std::uint64_t SummaryFiles::check(FamilyPage key, std::size_t& next_table, std::uint64_t cost_max,
                                  Unreadable unreadable) {
  const auto attempt = [&](const auto& read) -> decltype(read()) {
    try {
      return read();
    } catch (const DiskError&) {
      if (unreadable == Unreadable::is_damaged) return {};
      note_unreadable(key);
      next_table = 0;
      throw;
    }
  };
  PageIndex stored = attempt([&] { return load_index(key); });
  if (stored.head.serial != head(key).value_or(PageHead{}).serial) {
    unless_unusable([&] { disk_.remove(file_of(key, "head")); });
    publish(key, stored);
  }
  if (stored.labels.empty()) {
    if (unreadable == Unreadable::is_damaged) remove_files_but(disk_, key, {});
    next_table = 0;
    return 0;
  }
  const auto file = attempt([&] { return disk_.open(tables_of(key, stored.head.generation)); });
  const std::vector<TablePlace*> places = stored.tables();
  std::set<std::uint64_t> damaged;
  std::uint64_t cost = 0;
  for (; next_table < places.size() && cost < cost_max; ++next_table) {
    const TablePlace& place = *places[next_table];
    if (!attempt([&] { return sound_table(file.get(), place); })) damaged.insert(place.offset);
    cost += std::max<std::uint64_t>(place.size, table_cost_bytes);
  }
  if (next_table >= places.size()) next_table = 0;
  if (damaged.empty()) return cost;
  std::erase_if(stored.labels, [&](const SummaryLabel& label) {
    return label.table.size > 0 && damaged.contains(label.table.offset);
  });
  for (TablePlace* place : stored.tables()) {
    if (damaged.contains(place->offset)) *place = {};
  }
  write_page(key, std::move(stored), [](PageIndex&, File&) {});
  return cost;
}

}  // namespace meridian::store
