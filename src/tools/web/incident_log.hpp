#pragma once

#include "base/disk.hpp"
#include "logbook/mirror.hpp"
#include "web/unseen_incidents.hpp"

namespace meridian::web {

// Keeps a gateway's incidents in the logbook, and takes from there those that it has missed: its earlier
// lives', and the other gateways'. Those that no gateway saw come from the archive.
class IncidentLog {
 public:
  // A relay only reads.
  IncidentLog(net::Loop& loop, Incidents& incidents, const site::SitePtr& site, const site::NodeSpec& self,
              net::TlsPtr tls);

  void set_site(site::SitePtr site) { mirror_.set_site(site_ = std::move(site)); }
  void note_seen(Instant time) { unseen_.note_seen(time, site_->settings.rate); }
  void note_missed() { missed_at_ = net::steady_clock(); }               // An estimate, or a cell of one.
  [[nodiscard]] bool has_read() const { return tried_at_.has_value(); }  // Whatever the stores could give.

 private:
  void poll();
  void read();
  void write();
  [[nodiscard]] std::optional<Instant> frontier() const;
  void move_frontier();
  void import_old_file();
  void remove_old_file();

  Incidents& incidents_;
  site::SitePtr site_;
  std::string self_;
  bool writes_;
  logbook::Mirror mirror_;
  Instant watched_since_;
  // These four are on the steady clock.
  Duration missed_at_ = net::steady_clock(), written_at_{};
  std::optional<Duration> tried_at_, read_whole_at_;
  std::uint64_t known_through_ = 0;  // A place in the mirror's book, before which it has missed nothing.
  std::uint64_t written_revision_ = 0;
  UnseenIncidents unseen_;
  std::optional<std::pair<std::uint64_t, Instant>> next_frontier_;  // Once that put of the mirror's is saved.

  // Releases up to 0.5 kept them in a file of the gateway's too. It goes once the stores have what it held.
  std::unique_ptr<Disk> old_disk_;  // Null once it has gone.
  bool has_imported_ = false;
  std::optional<std::uint64_t> imported_in_;  // A put of the mirror's.

  net::Timer timer_;
};

}  // namespace meridian::web
