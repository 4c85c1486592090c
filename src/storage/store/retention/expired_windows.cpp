#include "store/retention/expired_windows.hpp"

#include "archive/record_file.hpp"
#include "store/unusable_files.hpp"

namespace meridian::store {
namespace {

using archive::Window;
using archive::WindowSpan;

constexpr std::uint8_t hearsay_format = 1;
constexpr std::uint8_t expired_format = 2;

}  // namespace

bool ExpiredWindows::load(Disk& disk) {
  const auto spare = archive::read_record_file<std::vector<WindowSpan>>(disk, spare_name_, expired_format);
  uses_spare_ = spare.content || spare.is_damaged;
  const std::string& name = uses_spare_ ? spare_name_ : name_;
  for (const std::uint8_t format : {expired_format, hearsay_format}) {
    const auto [spans, is_damaged, read_failure] =
        archive::read_record_file<std::vector<WindowSpan>>(disk, name, format);
    read_failure_ = read_failure;
    if (is_damaged) return false;
    if (!spans) continue;
    const std::scoped_lock lock(mutex_);
    windows_.add(WindowSet(*spans));
    break;
  }
  return true;
}

void ExpiredWindows::save(Disk& disk) {
  std::unique_lock lock(mutex_);
  const std::uint64_t changes = changes_;
  if (changes == changes_saved_) return;
  const std::vector<WindowSpan> spans = windows_.spans();
  lock.unlock();
  uses_spare_ = uses_spare_ || !unless_unusable([&] {
                  archive::write_record_file(disk, name_, expired_format, spans);
                  return true;
                });
  if (uses_spare_) archive::write_record_file(disk, spare_name_, expired_format, spans);
  changes_saved_ = changes;
}

void ExpiredWindows::add(const WindowSet& windows) {
  const std::scoped_lock lock(mutex_);
  for (const WindowSpan span : windows.spans()) changes_ += windows_.add(span) ? 1 : 0;
}

void ExpiredWindows::extend(WindowSpan span, Window unheld_from) {
  const std::scoped_lock lock(mutex_);
  if (const auto earlier = windows_.before(span.from); earlier && earlier->until >= unheld_from)
    span.from = earlier->from;
  if (windows_.add(span)) ++changes_;
}

void ExpiredWindows::strike_off(const WindowSet& windows) {
  const std::scoped_lock lock(mutex_);
  for (const WindowSpan span : windows.spans()) changes_ += windows_.remove(span) ? 1 : 0;
}

bool ExpiredWindows::overlaps(WindowSpan span) const {
  const std::scoped_lock lock(mutex_);
  return windows_.overlaps(span);
}

WindowSet ExpiredWindows::windows() const {
  const std::scoped_lock lock(mutex_);
  return windows_;
}

}  // namespace meridian::store
