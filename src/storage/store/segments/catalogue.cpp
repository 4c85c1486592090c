#include "store/segments/catalogue.hpp"

#include <ranges>

#include "base/log.hpp"
#include "store/checksum.hpp"
#include "store/unusable_files.hpp"

namespace meridian::store {
namespace {

using archive::page_start;

constexpr std::uint8_t catalogue_format = 1;
constexpr std::size_t head_bytes_max = 64;  // With its checksum and size, but without the summary.

// Enough for a start, which reads no further.
struct Head {
  std::uint8_t format = catalogue_format;
  std::uint32_t shard_count = 0;
  std::uint64_t names_checksum = 0;
  std::uint64_t bytes = 0;
  ShardPrints summary;
  std::uint64_t windows_checksum = 0;
  MERIDIAN_FIELDS(format, shard_count, names_checksum, bytes, summary, windows_checksum)
};

std::uint64_t checksum_of(const std::vector<SegmentId>& names) { return checksum(encode(names)); }

bool has_damage(const std::map<Window, Shelved>& windows) {
  return std::ranges::any_of(windows, [](const auto& window) { return !window.second.damage.empty(); });
}

}  // namespace

struct Catalogue::PageFile {
  std::uint64_t checksum = 0;
  Head head;
  Windows windows;
};

bool Shelved::is_damaged() const { return std::ranges::any_of(damage, &Damage::standing); }

bool Shelved::hides(std::uint32_t generation, std::optional<Stream> stream) const {
  return std::ranges::any_of(damage, [&](const Damage& known) {
    return known.generation == generation && (!known.block || known.block->stream == stream);
  });
}

void Catalogue::open() {
  pages_.clear();
  in_memory_.clear();
  bytes_ = 0;
  for (const Window page : folders_.open()) pages_.try_emplace(page);
}

std::optional<Window> Catalogue::measure(Window from) {
  const auto found = pages_.lower_bound(from);
  if (found == pages_.end()) return std::nullopt;
  const Window number = found->first;
  Page& page = found->second;
  if (page.bytes) return number;
  if (auto file = read_file(number, false);
      file && file->head.names_checksum == checksum_of(folders_.list(number))) {
    set_bytes(page, file->head.bytes);
    page.summary = std::move(file->head.summary);
    page.file_checksum = file->checksum;
  } else if (use_page(number).empty()) {
    remove_page(number);
  }
  return number;
}

void Catalogue::set_bytes(Page& page, std::uint64_t bytes) {
  bytes_ += bytes - page.bytes.value_or(0);
  page.bytes = bytes;
}

Shelved* Catalogue::find(Window window) {
  if (!pages_.contains(page_start(window))) return nullptr;
  Windows& windows = use_page(page_start(window));
  const auto found = windows.find(window);
  return found != windows.end() ? &found->second : nullptr;
}

Shelved& Catalogue::find_or_add(Window window) {
  const Window page = page_start(window);
  if (pages_.try_emplace(page, Page{.bytes = 0, .changed = ++changes_, .may_have_file = false}).second) {
    emptied_.erase(page);
    in_memory_.try_emplace(page);
    make_room(page);
  }
  return use_page(page)[window];
}

std::shared_ptr<File> Catalogue::open_segment(SegmentId id) {
  try {
    return unless_unusable([&] { return disk_.open(folders_.path_of(id)); });
  } catch (const NoPermission& error) {
    log::warn("{}", error.what());  // As damage it is tried again, and kept until it has been made good.
    return nullptr;
  }
}

void Catalogue::add_segment(SegmentId id, std::uint64_t bytes) {
  find_or_add(id.window).segment_bytes[id.generation] = bytes;
  folders_.note_written(id);
  Page& page = pages_.at(page_start(id.window));
  set_bytes(page, page.bytes.value_or(0) + bytes);
  note_change(id.window);
}

void Catalogue::remove_segment(SegmentId id) {
  auto& segment_bytes = find_or_add(id.window).segment_bytes;
  remove_file(page_start(id.window));
  Page& page = pages_.at(page_start(id.window));
  set_bytes(page, page.bytes.value_or(0) - segment_bytes.at(id.generation));
  segment_bytes.erase(id.generation);
  note_change(id.window);
  folders_.remove(id);
}

void Catalogue::note_change(Window window) {
  find_or_add(window).summary.clear();
  Page& page = pages_.at(page_start(window));
  page.summary.clear();
  page.changed = ++changes_;
}

void Catalogue::erase(Window window) {
  Windows& windows = use_page(page_start(window));
  windows.erase(window);
  if (windows.empty()) remove_page(page_start(window));
}

void Catalogue::remove_page(Window page) {
  remove_file(page);
  in_memory_.erase(page);
  pages_.erase(page);
  emptied_[page] = ++changes_;
  folders_.remove_folder(page);
}

std::vector<Window> Catalogue::windows(Window from, Window until, std::size_t count_max) {
  std::vector<Window> found;
  for (auto page = pages_.lower_bound(page_start(from));
       page != pages_.end() && page->first < until && found.size() < count_max; ++page) {
    const Windows& windows = use_page(page->first);
    for (auto at = windows.lower_bound(from);
         at != windows.end() && at->first < until && found.size() < count_max; ++at)
      found.push_back(at->first);
  }
  return found;
}

std::vector<Window> Catalogue::latest(std::size_t count_max) {
  std::vector<Window> found;
  for (auto page = pages_.rbegin(); page != pages_.rend() && found.size() < count_max; ++page) {
    const Windows& windows = use_page(page->first);
    for (auto at = windows.rbegin(); at != windows.rend() && found.size() < count_max; ++at)
      found.push_back(at->first);
  }
  return found;
}

std::vector<Window> Catalogue::pages_changed(std::uint64_t since) const {
  std::vector<Window> found;
  for (const auto& [number, page] : pages_) {
    if (page.changed > since) found.push_back(number);
  }
  for (const auto& [number, changed] : emptied_) {
    if (since > 0 && changed > since) found.push_back(number);
  }
  return found;
}

ShardPrints Catalogue::page_summary(Window page) const {
  const auto found = pages_.find(page);
  return found == pages_.end() ? ShardPrints(shard_count_) : found->second.summary;
}

void Catalogue::set_page_summary(Window page, ShardPrints summary, std::uint64_t as_of) {
  const auto found = pages_.find(page);
  if (found != pages_.end() && found->second.changed <= as_of) found->second.summary = std::move(summary);
}

void Catalogue::save() {
  for (const auto& [number, page] : in_memory_) {
    if (!has_damage(page.windows)) write_file(number, page.windows);
  }
}

std::size_t Catalogue::windows_in_memory() const {
  std::size_t count = 0;
  for (const auto& [number, page] : in_memory_) count += page.windows.size();
  return count;
}

Catalogue::Windows& Catalogue::use_page(Window page) {
  auto loaded = in_memory_.find(page);
  if (loaded == in_memory_.end()) {
    loaded = in_memory_.emplace(page, LoadedPage{read_page(page)}).first;
    make_room(page);
  }
  loaded->second.used = ++uses_;
  return loaded->second.windows;
}

void Catalogue::make_room(Window page_in_use) {
  while (windows_in_memory() > windows_kept_) {
    auto idlest = in_memory_.end();
    for (auto page = in_memory_.begin(); page != in_memory_.end(); ++page) {
      // A page's file doesn't tell of damage, so it must stay.
      const bool stays = page->first == page_in_use || has_damage(page->second.windows);
      if (!stays && (idlest == in_memory_.end() || page->second.used < idlest->second.used)) idlest = page;
    }
    if (idlest == in_memory_.end() || !write_file(idlest->first, idlest->second.windows)) return;
    in_memory_.erase(idlest);
  }
}

Catalogue::Windows Catalogue::read_page(Window number) {
  Page& page = pages_.at(number);
  PageFile file = read_file(number, true).value_or(PageFile{});
  // A segment that has vanished since is found as damage.
  if (page.file_checksum == file.checksum) return std::move(file.windows);

  const std::vector<SegmentId> names = folders_.list(number);
  Windows windows;
  for (const SegmentId id : names) {
    windows[id.window].segment_bytes[id.generation] = 0;
    windows[id.window].last_generation = id.generation;
  }
  std::uint64_t bytes = 0;
  for (auto& [window, shelved] : windows) {
    const auto listed = file.windows.find(window);
    if (listed != file.windows.end() && std::ranges::equal(std::views::keys(listed->second.segment_bytes),
                                                           std::views::keys(shelved.segment_bytes))) {
      shelved = std::move(listed->second);
    } else {
      for (auto& [generation, size] : shelved.segment_bytes) {
        if (const auto segment = open_segment({window, generation})) size = segment->size();
      }
    }
    for (const auto& [generation, size] : shelved.segment_bytes) bytes += size;
  }
  const bool is_right = file.head.names_checksum == checksum_of(names);
  if (!is_right) remove_file(number);
  page.file_checksum = is_right ? std::optional(file.checksum) : std::nullopt;
  page.summary = is_right ? std::move(file.head.summary) : ShardPrints{};
  page.changed = ++changes_;
  set_bytes(page, bytes);
  return windows;
}

std::optional<Catalogue::PageFile> Catalogue::read_file(Window page, bool with_windows) {
  try {
    const auto stored = disk_.open(folders_.catalogue_path(page));
    if (!stored) return std::nullopt;
    Bytes content(with_windows ? stored->size() : head_bytes_max + shard_count_ * sizeof(Fingerprint));
    content.resize(stored->read_at(0, content));
    Reader reader(content);
    PageFile file{reader.read<std::uint64_t>()};
    const auto head = reader.read<ByteView>();
    if (checksum(head) != file.checksum || kind_of(head) != catalogue_format) return std::nullopt;
    file.head = decode<Head>(head);
    if (file.head.shard_count != shard_count_) return std::nullopt;
    if (!with_windows) return file;
    if (checksum(reader.rest()) != file.head.windows_checksum) return std::nullopt;
    while (!reader.done()) {
      Shelved& shelved = file.windows[reader.read<Window>()];
      reader(shelved.last_generation, shelved.summary);
      for (auto left = reader.read<std::uint32_t>(); left > 0; --left)
        reader(shelved.segment_bytes[reader.read<std::uint32_t>()]);
    }
    return file;
  } catch (const Error& error) {
    log::warn("{} is made afresh: {}", folders_.catalogue_path(page), error.what());
    return std::nullopt;
  }
}

// False on a full disk, where the archive can't grow either.
bool Catalogue::write_file(Window number, const Windows& windows) {
  Page& page = pages_.at(number);
  Bytes body;
  Writer writer(body);
  std::vector<SegmentId> names;
  for (const auto& [window, shelved] : windows) {
    writer(window, shelved.last_generation, shelved.summary,
           static_cast<std::uint32_t>(shelved.segment_bytes.size()));
    for (const auto& [generation, bytes] : shelved.segment_bytes) {
      writer(generation, bytes);
      names.push_back({window, generation});
    }
  }
  const Bytes head = encode(Head{catalogue_format, static_cast<std::uint32_t>(shard_count_),
                                 checksum_of(names), page.bytes.value_or(0), page.summary, checksum(body)});
  if (page.file_checksum == checksum(head)) return true;
  Bytes content;
  Writer{content}(checksum(head), head);
  Writer(content).raw(body);
  try {
    page.file_checksum.reset();
    page.may_have_file = true;
    disk_.create(folders_.catalogue_path(number))->write_at(0, content);
    page.file_checksum = checksum(head);
    return true;
  } catch (const DiskError&) {
    return false;
  }
}

void Catalogue::remove_file(Window number) {
  Page& page = pages_.at(number);
  page.file_checksum.reset();
  if (page.may_have_file) folders_.remove_catalogue(number);
  page.may_have_file = false;
}

}  // namespace meridian::store
