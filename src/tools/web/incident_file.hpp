#pragma once

#include "base/disk.hpp"
#include "node/thread_worker.hpp"
#include "web/incidents.hpp"

namespace meridian::web {

// Keeps a gateway's incidents on its disk. The archive could tell of those that have ended only if all of it
// were read.
class IncidentFile {
 public:
  // With no other news, only the times at which open incidents were last seen go stale.
  static constexpr Duration save_interval_max = 5s;

  // Restores what the file holds.
  IncidentFile(net::Loop& loop, Incidents& incidents, const std::filesystem::path& folder);
  IncidentFile(const IncidentFile&) = delete;
  IncidentFile& operator=(const IncidentFile&) = delete;
  ~IncidentFile();

  // Begins to save them, if that is due.
  void poll();

 private:
  void read(void (Incidents::*take)(ByteView));
  void write(const Bytes& bytes);

  Incidents& incidents_;
  std::unique_ptr<Disk> disk_;
  std::uint64_t saved_revision_ = 0;
  Duration saved_at_{};   // On the steady clock.
  Bytes written_;         // The worker's.
  bool is_read_ = false;  // The file isn't replaced before.
  bool saving_ = false;
  std::optional<node::ThreadWorker> worker_;
};

}  // namespace meridian::web
