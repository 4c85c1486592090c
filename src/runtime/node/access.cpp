#include "node/access.hpp"

#include <algorithm>
#include <nlohmann/json.hpp>

namespace meridian::node {
namespace {

std::string in_quotes(const std::string& text) {
  return nlohmann::json(text).dump(-1, ' ', true, nlohmann::json::error_handler_t::replace);
}

}  // namespace

std::string_view to_string(Access::Kind kind) {
  if (kind == Access::Kind::sign_in) return "sign-in";
  return kind == Access::Kind::refusal ? "refusal" : "read";
}

std::string describe(const AccessLine& line) {
  const Access& access = line.access;
  std::string text = fmt::format("{} {} user={} address={} what={} count={} last={}", format_time(line.first),
                                 to_string(access.kind), in_quotes(access.user), in_quotes(access.address),
                                 in_quotes(access.what), line.count, format_time(line.last));
  if (access.data_from < access.data_until)
    text += fmt::format(" data={}/{}", format_time(access.data_from), format_time(access.data_until));
  return text;
}

void AccessTally::note(Instant now, Access access) {
  if (const auto day = std::chrono::floor<std::chrono::days>(now); std::exchange(day_, day) != day) {
    for (const auto& [key, open] : std::exchange(open_, {})) close(open);
    lines_today_.clear();
  }
  for (std::string* text : {&access.user, &access.what}) text->resize(std::min(text->size(), text_bytes_max));
  const auto key_of = [](const Access& one) {
    return Key{one.kind, one.user, one.address, one.what, one.occasion};
  };
  auto found = open_.find(key_of(access));
  if (found != open_.end() && now - found->second.line.last > repeats_within) {
    close(open_.extract(found).mapped());
    found = open_.end();
  }
  const bool is_new_occasion = access.occasion == 0 || found == open_.end();
  if (found == open_.end()) {
    const std::size_t ration = access.user.empty() ? strangers_lines_a_day : users_lines_a_day;
    if (++lines_today_[{access.kind, access.user}] > ration) {
      access.address = many_addresses;
      access.what = "more than a day's lines";
      access.occasion = 0;
    }
    found = open_.try_emplace(key_of(access), Open{{access, now, now}}).first;
  }
  AccessLine& line = found->second.line;
  untaken_ += line.revision++ == found->second.taken_revision ? 1 : 0;
  line.count += is_new_occasion ? 1 : 0;
  line.last = std::max(line.last, now);
  line.access.data_from = std::min(line.access.data_from, access.data_from);
  line.access.data_until = std::max(line.access.data_until, access.data_until);
}

void AccessTally::close(const Open& open) {
  if (open.line.revision == open.taken_revision) return;
  closed_.push_back(open.line);
  --untaken_;
}

std::vector<AccessLine> AccessTally::take_due(Instant now) {
  std::vector<AccessLine> due = std::exchange(closed_, {});
  for (auto& [key, open] : open_) {
    const Duration wait = std::clamp<Duration>((open.taken_at - open.line.first) / 4, 1s, 1min);
    if (open.line.revision == open.taken_revision ||
        (open.taken_revision > 0 && abs(now - open.taken_at) < wait))
      continue;
    due.push_back(open.line);
    open.taken_revision = open.line.revision;
    open.taken_at = now;
    --untaken_;
  }
  return due;
}

}  // namespace meridian::node
