#include "alarms/outbox_file.hpp"

#include "base/log.hpp"
#include "logbook/book_file.hpp"

namespace meridian::alarms {
namespace {

constexpr Duration outbox_poll_interval = 250ms;
constexpr Duration between_outbox_readings = 5s;

}  // namespace

std::vector<logbook::Entry> read_outbox(Disk& disk) {
  try {
    return logbook::read_book(disk).entries;
  } catch (const Error& error) {
    log::warn("can't read the events that waited for the stores: {}", error.what());
    return {};
  }
}

OutboxFile::OutboxFile(net::Loop& loop, Disk& disk, logbook::Mirror& mirror,
                       std::span<const logbook::Entry> left)
    : disk_(disk),
      mirror_(mirror),
      written_(0, left.size()),
      worker_(std::in_place, loop, wall_clock, "outbox", 1, Precedence::low),
      timer_(loop, [this] { poll(); }) {
  for (const logbook::Entry& entry : left) mirror_.put(entry);
  if (left.empty()) read_at_.emplace();
  timer_.start_in(outbox_poll_interval);
}

OutboxFile::~OutboxFile() {
  worker_.reset();
  if (has_read_file() && (mirror_.unsaved() > 0 || written_.second > 0)) write(mirror_.unsaved_entries(), {});
}

bool OutboxFile::has_read_file() {
  if (!read_at_ || net::steady_clock() < *read_at_) return !read_at_;
  try {
    const std::vector<logbook::Entry> left = logbook::read_book(disk_).entries;
    for (const logbook::Entry& entry : left) mirror_.put(entry);
    written_ = {0, left.size()};
    read_at_.reset();
  } catch (const Error& error) {
    log::warn("can't keep the events that wait for the stores: {}", error.what());
    read_at_ = net::steady_clock() + between_outbox_readings;
  }
  return !read_at_;
}

void OutboxFile::poll() {
  timer_.start_in(outbox_poll_interval);
  if (!has_read_file()) return;
  const bool are_stores_late =
      !mirror_.has_saved_through(std::exchange(put_at_last_poll_, mirror_.last_put()));
  const Version version(mirror_.last_put(), mirror_.unsaved());
  if (is_writing_ || version == written_ || (!are_stores_late && written_.second == 0)) return;
  is_writing_ = true;
  worker_->submit([this, entries = mirror_.unsaved_entries(), version] { write(entries, version); },
                  [this](Instant) { is_writing_ = false; });
}

void OutboxFile::write(std::span<const logbook::Entry> entries, Version version) {
  try {
    logbook::replace_book(disk_, entries);
    written_ = version;
    has_failed_ = false;
  } catch (const DiskError& error) {
    if (!std::exchange(has_failed_, true))
      log::warn("can't keep the events that wait for the stores: {}", error.what());
  }
}

}  // namespace meridian::alarms
