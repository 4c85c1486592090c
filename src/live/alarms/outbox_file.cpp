#include "alarms/outbox_file.hpp"

#include "base/log.hpp"
#include "logbook/book_file.hpp"

namespace meridian::alarms {
namespace {

constexpr Duration outbox_retry_interval = 5s;

}  // namespace

std::optional<OutboxFile::Entries> OutboxFile::read(Disk& disk) {
  try {
    Entries entries = logbook::read_book(disk).entries;
    std::erase_if(entries, [](const logbook::Entry& entry) { return entry.topic == logbook::Topic::duty; });
    return entries;
  } catch (const Error& error) {
    log::warn("can't read the events that waited for the stores: {}", error.what());
    return std::nullopt;
  }
}

OutboxFile::OutboxFile(net::Loop& loop, Disk& disk, bool is_read, std::function<void(Entries)> on_read)
    : disk_(disk),
      is_read_(is_read),
      on_read_(std::move(on_read)),
      timer_(loop,
             [this] {
               is_busy_ = false;
               begin_job();
             }),
      worker_(loop, wall_clock, "outbox", 1, Precedence::low) {
  begin_job();
}

OutboxFile::~OutboxFile() {
  worker_.stop();
  if (is_read_ && unwritten_) std::ignore = write(*unwritten_);
}

void OutboxFile::keep(Entries entries) {
  unwritten_ = std::make_shared<const Entries>(std::move(entries));
  begin_job();
}

void OutboxFile::begin_job() {
  if (is_busy_ || (is_read_ && !unwritten_)) return;
  is_busy_ = true;
  if (!is_read_) {
    const auto left = std::make_shared<std::optional<Entries>>();
    return worker_.submit([this, left] { *left = read(disk_); },
                          [this, left](Instant) {
                            is_read_ = left->has_value();
                            if (is_read_) on_read_(std::move(**left));
                            timer_.start_in(is_read_ ? 0ms : outbox_retry_interval);
                          });
  }
  const auto is_written = std::make_shared<bool>();
  worker_.submit([this, is_written, entries = unwritten_] { *is_written = write(*entries); },
                 [this, is_written, entries = unwritten_](Instant) {
                   if (*is_written && unwritten_ == entries) unwritten_.reset();
                   timer_.start_in(*is_written ? 100ms : outbox_retry_interval);
                 });
}

bool OutboxFile::write(const Entries& entries) const {
  const char* name = logbook::file_name_of(logbook::Volume::events);
  try {
    if (!entries.empty()) {
      logbook::replace_book(disk_, entries);
    } else if (disk_.open(name)) {
      disk_.remove(name);
    }
    return true;
  } catch (const DiskError& error) {
    log::warn("can't keep the events that wait for the stores: {}", error.what());
    return false;
  }
}

}  // namespace meridian::alarms
