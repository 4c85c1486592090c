#include "web/incident_log.hpp"

#include "base/log.hpp"

namespace meridian::web {
namespace {

constexpr Duration poll_interval = 100ms, interval_min = 1s;
// By then the other gateways have seen the end of what this one missed, and have saved it.
constexpr Duration others_saved_within = Incidents::quiet_span + Incidents::save_interval_max + 1s;
constexpr const char* old_file_name = "incidents";
// Its entry has no incident, and its `updated` is the frontier. No gateway's name has a space.
constexpr const char* frontier_name = " frontier";

std::string_view gateway_of(const logbook::Entry& entry) {
  return std::string_view(entry.name).substr(0, entry.name.find(' '));
}

logbook::Entry incident_entry(std::string name, Instant updated, ByteView body) {
  return {.topic = logbook::Topic::incident,
          .name = std::move(name),
          .from = logbook::incidents_span.from,
          .until = logbook::incidents_span.from,
          .updated = updated,
          .body = std::string(as_text(body))};
}

}  // namespace

IncidentLog::IncidentLog(net::Loop& loop, Incidents& incidents, const site::SitePtr& site,
                         const site::NodeSpec& self, net::TlsPtr tls)
    : incidents_(incidents),
      site_(site),
      self_(self.name),
      writes_(!self.relay),
      mirror_(loop, site, std::move(tls), logbook::incidents_span),
      unseen_(loop, incidents, site->credential_of(self.name)),
      old_disk_(open_disk(site->data_folder(self))),
      timer_(loop, [this] { poll(); }) {
  import_old_file();
  timer_.start_in(poll_interval);
}

void IncidentLog::poll() {
  timer_.start_in(poll_interval);
  if (std::exchange(watched_since_, incidents_.watched_since()) != watched_since_) note_missed();
  const Duration now = net::steady_clock();
  if (!mirror_.is_settled() || (tried_at_ && now - *tried_at_ < interval_min)) return;
  tried_at_ = now;
  if (read_whole_at_ > missed_at_ + others_saved_within) {
    known_through_ = mirror_.book().last_place();
  } else {
    read();
    if (mirror_.is_whole()) read_whole_at_ = now;
  }
  if (old_disk_ && imported_in_ && mirror_.has_saved_through(*imported_in_)) remove_old_file();
  // Before it has read what its earlier lives wrote, it could replace that with less.
  if (!writes_ || !read_whole_at_) return;
  const Instant reached = mirror_.is_whole() ? unseen_.advance(site_, frontier()) : Instant{};
  move_frontier();
  if (incidents_.revision() == written_revision_ && now - written_at_ < Incidents::save_interval_max) return;
  if (old_disk_ && !has_imported_) import_old_file();
  written_at_ = now;
  written_revision_ = incidents_.revision();
  write();
  if (!next_frontier_ && reached != Instant{}) next_frontier_.emplace(mirror_.last_put(), reached);
  move_frontier();
  if (has_imported_ && !imported_in_) imported_in_ = mirror_.last_put();
}

std::optional<Instant> IncidentLog::frontier() const {
  const logbook::Entry* entry = mirror_.book().find({logbook::Topic::incident, frontier_name});
  return entry != nullptr ? std::optional(entry->updated) : std::nullopt;
}

void IncidentLog::move_frontier() {
  if (!next_frontier_ || !mirror_.has_saved_through(next_frontier_->first)) return;
  const Instant time = std::exchange(next_frontier_, std::nullopt)->second;
  if (time > frontier()) mirror_.put(incident_entry(frontier_name, time, Incidents().stored()));
}

void IncidentLog::import_old_file() {
  try {
    const std::optional<Bytes> bytes = old_disk_->read_whole(old_file_name);
    if (!bytes) return old_disk_.reset();
    incidents_.adopt(*bytes);
    has_imported_ = true;
  } catch (const DiskError& error) {
    log::warn("can't read the incidents that an earlier release kept: {}", error.what());
  } catch (const Error& error) {
    log::warn("leaves the file '{}' of an earlier release as it is: {}", old_file_name, error.what());
    old_disk_.reset();
  }
}

void IncidentLog::remove_old_file() {
  try {
    std::exchange(old_disk_, nullptr)->remove(old_file_name);
  } catch (const DiskError& error) {
    log::warn("can't remove the incidents that the stores now have: {}", error.what());
  }
}

void IncidentLog::read() {
  std::vector<const logbook::Entry*> entries;
  const auto& all = mirror_.book().by_place();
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
    logbook::Entry entry = incident_entry(self_ + " " + part.name, part.last_seen, part.bytes);
    if (const logbook::Entry* old = mirror_.book().find(entry.key())) {
      if (old->body == entry.body) continue;
      entry.updated = std::max(entry.updated, old->updated + 1us);
    }
    entries.push_back(std::move(entry));
  }
  mirror_.put_all(std::move(entries));
}

}  // namespace meridian::web
