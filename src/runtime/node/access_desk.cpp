#include "node/access_desk.hpp"

#include <syslog.h>

namespace meridian::node {
namespace {

constexpr Duration gathering = 200ms;
// A syslog daemon that hangs blocks its callers. The stores still get every line.
constexpr std::size_t uncopied_max = 10'000;

}  // namespace

AccessDesk::AccessDesk(std::string node_name, TakeLines take_lines)
    : node_name_(std::move(node_name)), take_lines_(std::move(take_lines)) {}

void AccessDesk::note(Access access) {
  thread_.loop().post([this, time = now(), access = std::move(access)] {
    if (!tally_.has_untaken()) timer_.start_in(gathering);
    tally_.note(time, access);
  });
}

void AccessDesk::pass_on() {
  std::vector<AccessLine> lines = tally_.take_due(now());
  if (tally_.has_untaken()) timer_.start_in(gathering);
  for (const AccessLine& line : lines) copy_to_syslog(line);
  if (!lines.empty()) take_lines_(std::move(lines));
}

void AccessDesk::copy_to_syslog(const AccessLine& line) {
  if (uncopied_ >= uncopied_max) return;
  ++uncopied_;
  const int priority = LOG_AUTHPRIV | (line.access.kind == Access::Kind::refusal ? LOG_WARNING : LOG_INFO);
  syslog_.submit(
      [priority, text = node_name_ + ": " + describe(line)] { syslog(priority, "%s", text.c_str()); },
      [this](Instant) { --uncopied_; });
}

}  // namespace meridian::node
