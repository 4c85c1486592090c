#include "logbook/access_entries.hpp"

#include <fmt/ranges.h>

#include "base/time_limits.hpp"

namespace meridian::logbook {
namespace {

constexpr std::size_t access_bytes_max = 1500;  // An honest line is well under that.

std::chrono::sys_days day_of(const Entry& entry) { return std::chrono::floor<std::chrono::days>(entry.from); }

}  // namespace

Entry entry_of(const RecordedAccess& recorded) {
  const node::AccessLine& line = recorded.line;
  const node::Access& access = line.access;
  Bytes fixed, body;
  Writer{fixed}(line.first, access.kind, access.user, access.address, access.what, access.occasion);
  Writer{body}(recorded);
  const Digest digest = sha256(fixed);
  return {.topic = Topic::access,
          .name = fmt::format("{}/{:02x}", recorded.node, fmt::join(std::span(digest).first(16), "")),
          .from = line.first,
          .until = line.last,
          .updated = Instant{1us * static_cast<std::int64_t>(line.revision)},
          .body = std::string(as_text(body))};
}

RecordedAccess access_in(const Entry& entry) {
  auto recorded = Reader(as_bytes(entry.body)).read<RecordedAccess>();
  const node::Access& access = recorded.line.access;
  check_plausible(recorded.line.first, recorded.line.last);
  if (access.data_from < access.data_until) check_plausible(access.data_from, access.data_until);
  if (access.kind > node::Access::Kind::read || recorded.line.last < recorded.line.first)
    throw Malformed("that is no line of the record of access");
  return recorded;
}

void AccessRules::take(Instant now, const Entry& entry, const Identity& writer, Book& book) {
  const auto note_lack = [&](Instant claimed) {
    const Instant until = std::min(claimed, now);  // No line of the future can have been lost.
    book.merge({.topic = Topic::dropped, .name = writer.name, .until = until, .updated = until});
  };
  if (entry.topic == Topic::dropped) {  // The stores were away until the writer's memory was full.
    check_plausible(entry.until);
    return note_lack(entry.until);
  }
  const RecordedAccess recorded = access_in(entry);
  if (recorded.node != writer.name || entry.bytes() > access_bytes_max)
    throw Malformed("that line of the record of access isn't its writer's");
  const Entry sound = entry_of(recorded);
  if (book.find(sound.key()) == nullptr && ++lines_[writer.name] > concentrators_lines_max &&
      writer.role == Role::concentrator)
    return note_lack(sound.until);
  book.merge(sound);
}

void AccessRules::expire(Instant now, Book& book) {
  std::set<std::chrono::sys_days, std::greater<>> days;
  for (const auto& [place, entry] : book.by_place()) {
    if (entry.topic == Topic::access) days.insert(day_of(entry));
  }
  if (std::ssize(days) > access_kept_for.count()) {
    const Instant limit =
        std::min<Instant>(now - access_kept_for, *std::next(days.begin(), access_kept_for.count()));
    book.forget_if([&](const Entry& entry) { return entry.until < limit; });
  }
  lines_.clear();
  for (const auto& [place, entry] : book.by_place()) ++lines_[entry.name.substr(0, entry.name.rfind('/'))];
}

}  // namespace meridian::logbook
