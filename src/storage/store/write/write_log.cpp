#include "store/write/write_log.hpp"

#include <algorithm>
#include <charconv>

#include "archive/write_at_once.hpp"
#include "base/log.hpp"
#include "store/checksum.hpp"

namespace meridian::store {
namespace {

// A group is this mark, the checksum of the rest, the size of its entries, and the entries.
constexpr std::array<std::uint8_t, 4> group_mark{'M', 'L', 'G', '1'};  // The digit is the format.
constexpr std::size_t checked_from = group_mark.size() + sizeof(std::uint64_t);
constexpr std::size_t header_bytes = checked_from + sizeof(std::uint32_t);
constexpr Duration file_span = 1s;
constexpr Duration hung_after = 10s;
constexpr LogNumber spare_number = 0;
constexpr Duration spare_for = 12s;  // Files come free a window at a time.

enum class EntryType : std::uint8_t { item, configuration, item_with_standing };

std::optional<LogFile> parse_name(const std::string& name) {
  const std::size_t dash = name.find('-');
  if (dash == std::string_view::npos) return std::nullopt;
  LogFile file;
  std::from_chars(name.data(), name.data() + dash, file.number);
  std::from_chars(name.data() + dash + 1, name.data() + name.size(), file.salt, 16);
  return file.name() == name ? std::optional(file) : std::nullopt;
}

std::optional<ByteView> entries_of_group(ByteView rest, std::uint64_t salt) {
  if (rest.size() < header_bytes) return std::nullopt;
  Reader reader(rest.subspan(group_mark.size()));
  const auto expected = reader.read<std::uint64_t>();
  const std::size_t size = reader.read<std::uint32_t>();
  if (size > reader.rest().size()) return std::nullopt;
  if (checksum(rest.subspan(checked_from, header_bytes - checked_from + size), salt) != expected)
    return std::nullopt;
  return reader.raw(size);
}

void replay(ByteView entries, LogNumber log, RecoveredLog& recovered) {
  const auto block_at = [&](BlockKey key) -> archive::Block& {
    LogNumber& last = recovered.last_log[key.window];
    last = std::max(last, log);
    return recovered.blocks.try_emplace(key, key).first->second;
  };
  for (Reader reader(entries); !reader.done();) {
    const auto type = reader.read<EntryType>();
    if (type == EntryType::configuration) {
      const auto key = reader.read<BlockKey>();
      const auto tag = reader.read<wire::ConfigTag>();
      block_at(key).add_configuration({tag, std::make_shared<const Bytes>(reader.read<Bytes>())});
      continue;
    }
    const auto stream = reader.read<Stream>();
    auto item = reader.read<archive::Item>();
    if (type == EntryType::item_with_standing) reader(item.standing);
    if (item.slot < 0 || item.proof.size() > 255) throw Malformed("the log holds an impossible item");
    archive::Block& block = block_at({archive::window_of(item.slot), stream});
    // Without its configuration, a frame is either sealed already or came after damage.
    if (archive::holds_estimates(stream) || block.find_configuration(item.tag) != nullptr) block.insert(item);
  }
}

std::optional<Bytes> read_log(Disk& disk, const std::string& name, std::string& failure) {
  try {
    return disk.read_whole(name);
  } catch (const FileUnusable& error) {
    failure = error.what();
  } catch (const NoPermission& error) {
    failure = error.what();
  }
  return std::nullopt;
}

}  // namespace

std::string LogFile::name() const { return fmt::format("{:012}-{:016x}.log", number, salt); }

RecoveredLog recover_log(Disk& disk) {
  RecoveredLog recovered;
  for (const std::string& name : disk.list()) {
    auto file = parse_name(name);
    if (!file) continue;
    const std::optional<Bytes> found =
        file->number == spare_number ? Bytes{} : read_log(disk, name, recovered.failure);
    if (!found) continue;  // It is left where it is, for a later start to try.
    const Bytes& content = *found;
    file->bytes = content.size();
    recovered.files.push_back(*file);
    for (auto at = content.begin();
         (at = std::search(at, content.end(), group_mark.begin(), group_mark.end())) != content.end();) {
      const auto entries = entries_of_group({at, content.end()}, file->salt);
      if (entries) replay(*entries, file->number, recovered);
      at += entries ? static_cast<std::ptrdiff_t>(header_bytes + entries->size()) : 1;
    }
  }
  std::erase_if(recovered.blocks, [](const auto& entry) { return entry.second.size() == 0; });
  return recovered;
}

WindowSet RecoveredLog::windows_before(std::uint64_t salt) const {
  WindowSet windows;
  const auto file = std::ranges::find(files, salt, &LogFile::salt);
  for (const auto& [window, log] : last_log) {
    if (file != files.end() && log < file->number) windows.add({window, window + 1});
  }
  return windows;
}

struct WriteLog::Appender {
  std::shared_ptr<File> file;
  Bytes group;
  bool synced = false;

  void append(Disk& disk, const LogFile& log, std::uint64_t offset, const std::string& reused_name) {
    synced = false;
    const auto size = static_cast<std::uint32_t>(group.size() - header_bytes);
    std::ranges::copy(group_mark, group.begin());
    std::memcpy(&group[checked_from], &size, sizeof size);
    const std::uint64_t sum = checksum(ByteView(group).subspan(checked_from), log.salt);
    std::memcpy(&group[group_mark.size()], &sum, sizeof sum);
    try {
      if (offset == 0) file = reused_name.empty() ? nullptr : disk.open(reused_name);
      if (offset == 0 && file) disk.rename(reused_name, log.name());
      if (!file) file = disk.create(log.name());
      file->write_at(offset, group);
      file->sync();
      if (offset == 0) disk.sync_names();
      synced = true;
    } catch (const DiskError& error) {
      log::warn("writes are stopped: {}", error.what());
    }
  }
};

WriteLog::WriteLog(node::Host& host)
    : host_(host),
      worker_(host.make_worker("log", 1, node::Priority::live)),
      appender_(std::make_shared<Appender>()) {}

void WriteLog::adopt(const std::vector<LogFile>& files) {
  finished_.assign(files.begin(), files.end());
  current_ = {files.empty() ? 1 : files.back().number + 1, host_.random()};
}

Writer WriteLog::begin_entry() {
  if (group_.empty()) group_.resize(header_bytes);
  return Writer(group_);
}

void WriteLog::append(Stream stream, const archive::Item& item) {
  const bool is_prompt = item.standing == wire::Standing::prompt;
  Writer entry = begin_entry();
  const EntryType type = is_prompt ? EntryType::item : EntryType::item_with_standing;
  std::apply([&](const auto&... fields) { archive::write_at_once(group_, type, stream, fields...); },
             item.fields());
  if (!is_prompt) entry(item.standing);
}

void WriteLog::append(BlockKey key, const archive::Configuration& configuration) {
  begin_entry()(EntryType::configuration, key, configuration.tag, *configuration.bytes);
}

void WriteLog::commit(Instant now, OnCommitted done) {
  MERIDIAN_CHECK(!committing_ && !group_.empty());
  std::string reused_name;
  if (current_end_ == 0) {
    current_until_ = {now, file_span};
    if (!spare_.empty()) {
      reused_name = spare_.front().first.name();
      current_.bytes = spare_.front().first.bytes;
      spare_.pop_front();
    }
  }
  // The two buffers take turns, so neither is allocated again.
  std::swap(group_, appender_->group);
  group_.clear();
  const std::uint64_t offset = std::exchange(current_end_, current_end_ + appender_->group.size());
  current_.bytes = std::max(current_.bytes, current_end_);
  current_.reusable = true;
  committing_ = current_.number;
  commit_due_ = {now, hung_after};
  worker_.submit([appender = appender_, &disk = host_.disk(), target = current_, offset,
                  reused_name] { appender->append(disk, target, offset, reused_name); },
                 [this, done = std::move(done)](Instant when) {
                   committing_.reset();
                   if (!appender_->synced) {
                     start_next_file();
                     finished_.back().reusable = false;
                   }
                   done(when, appender_->synced);
                 });
}

void WriteLog::start_next_file() {
  if (std::exchange(current_end_, 0) == 0) return;
  finished_.push_back(current_);
  current_ = {current_.number + 1, host_.random()};
}

// A start would otherwise replay it, and compare all of it with the segments. If the new name is lost, that
// is all that happens.
LogFile WriteLog::make_spare(const LogFile& file) {
  const LogFile spare{spare_number, file.salt, file.bytes};
  worker_.submit(
      [&disk = host_.disk(), from = file.name(), to = spare.name()] {
        try {
          disk.rename(from, to);
        } catch (const DiskError& error) {
          log::warn("can't put a log aside: {}", error.what());
        }
      },
      nullptr);
  return spare;
}

std::vector<std::string> WriteLog::release(Instant now, LogNumber oldest_needed, bool keep_spares) {
  if (current_until_.passed(now)) start_next_file();
  std::vector<std::string> names;
  while (!finished_.empty() &&
         finished_.front().number < std::min(oldest_needed, committing_.value_or(no_log))) {
    if (finished_.front().reusable && keep_spares) {
      spare_.emplace_back(make_spare(finished_.front()), archive::Deadline{now, spare_for});
    } else {
      names.push_back(finished_.front().name());
    }
    finished_.pop_front();
  }
  for (; !spare_.empty() && (!keep_spares || spare_.front().second.passed(now)); spare_.pop_front()) {
    names.push_back(spare_.front().first.name());
  }
  return names;
}

std::uint64_t WriteLog::bytes() const {
  std::uint64_t total = current_.bytes;
  for (const LogFile& file : finished_) total += file.bytes;
  for (const auto& [file, kept] : spare_) total += file.bytes;
  return total;
}

}  // namespace meridian::store
