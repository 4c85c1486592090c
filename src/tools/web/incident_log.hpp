#pragma once

#include "base/disk.hpp"
#include "logbook/mirror.hpp"
#include "web/incidents.hpp"

namespace meridian::web {

// Keeps a gateway's incidents in the logbook, and takes from there those that it has missed: its earlier
// lives', and the other gateways'. The archive could tell of those that have ended only if all of it were
// read.
class IncidentLog {
 public:
  // A relay only reads.
  IncidentLog(net::Loop& loop, Incidents& incidents, const site::SitePtr& site, const site::NodeSpec& self,
              net::TlsPtr tls);

  void set_site(site::SitePtr site) { mirror_.set_site(std::move(site)); }
  void note_missed() { missed_at_ = net::steady_clock(); }               // An estimate, or a cell of one.
  [[nodiscard]] bool has_read() const { return tried_at_.has_value(); }  // Whatever the stores could give.

 private:
  void poll();
  void read();
  void write();
  void import_old_file();
  void remove_old_file();

  Incidents& incidents_;
  std::string self_;
  bool writes_;
  logbook::Mirror mirror_;
  Instant watched_since_;
  // These four are on the steady clock.
  Duration missed_at_ = net::steady_clock(), written_at_{};
  std::optional<Duration> tried_at_, read_whole_at_;
  std::uint64_t known_through_ = 0;  // A place in the mirror's book, before which it has missed nothing.
  std::uint64_t written_revision_ = 0;

  // Releases up to 0.5 kept them in a file of the gateway's too. It goes once the stores have what it held.
  std::unique_ptr<Disk> old_disk_;  // Null once it has gone.
  bool has_imported_ = false;
  std::optional<std::uint64_t> imported_in_;  // A put of the mirror's.

  net::Timer timer_;
};

}  // namespace meridian::web
