#include "web/incident_log.hpp"

#include "base/log.hpp"
#include "web/incident_file.hpp"

namespace meridian::web {
namespace {

constexpr Duration interval_min = 1s;

std::string_view gateway_of(const logbook::Entry& entry) {
  return std::string_view(entry.name).substr(0, entry.name.find(' '));
}

}  // namespace

void IncidentLog::poll(const site::SitePtr& site, Duration lacks_until) {
  const site::NodeSpec* self = site->find_node(self_);
  if (self == nullptr || self->relay) return;
  if (!mirror_) mirror_.emplace(loop_, site, tls_, logbook::incidents_span);
  mirror_->set_site(site);
  const Duration now = net::steady_clock();
  if (!mirror_->is_settled() || now - tried_at_ < interval_min) return;
  tried_at_ = now;
  if (read_whole_at_ > lacks_until) {
    known_through_ = mirror_->book().last_place();
  } else {
    read();
    if (mirror_->is_whole()) read_whole_at_ = now;
  }
  // Before it has read what its earlier lives wrote, it could replace that with less.
  if (!read_whole_at_ ||
      (incidents_.revision() == written_revision_ && now - written_at_ < IncidentFile::save_interval_max))
    return;
  written_at_ = now;
  written_revision_ = incidents_.revision();
  write();
}

void IncidentLog::read() {
  std::vector<const logbook::Entry*> entries;
  const auto& all = mirror_->book().by_place();
  for (auto next = all.upper_bound(known_through_); next != all.end(); ++next) {
    const logbook::Entry& entry = next->second;
    if (entry.topic == logbook::Topic::incident && !(read_whole_at_ && gateway_of(entry) == self_))
      entries.push_back(&entry);
  }
  // Newest first, as an incident that was grouped anew leaves its old entry behind.
  std::ranges::stable_sort(entries, std::greater(), &logbook::Entry::updated);
  std::map<std::string_view, std::size_t> counts;
  std::vector<ByteView> parts;
  for (const logbook::Entry* entry : entries) {
    if (++counts[gateway_of(*entry)] <= 2 * Incidents::kept_max) parts.push_back(as_bytes(entry->body));
  }
  try {
    if (!parts.empty()) incidents_.adopt_parts(parts);
  } catch (const Malformed& error) {
    log::warn("can't read the logbook's incidents: {}", error.what());
  }
}

void IncidentLog::write() {
  std::vector<logbook::Entry> entries;
  for (const Incidents::Part& part : incidents_.stored_parts()) {
    logbook::Entry entry{.topic = logbook::Topic::incident,
                         .name = self_ + " " + part.name,
                         .from = logbook::incidents_span.from,
                         .until = logbook::incidents_span.from,
                         .updated = part.last_seen,
                         .body = std::string(as_text(part.bytes))};
    if (const logbook::Entry* old = mirror_->book().find(entry.key())) {
      if (old->body == entry.body) continue;
      entry.updated = std::max(entry.updated, old->updated + 1us);
    }
    entries.push_back(std::move(entry));
  }
  mirror_->put_all(std::move(entries));
}

}  // namespace meridian::web
