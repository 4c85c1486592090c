#include "web/incident_file.hpp"

#include "base/log.hpp"
#include "wire/incidents.hpp"

namespace meridian::web {
namespace {

constexpr Duration save_interval_min = 1s;

}  // namespace

IncidentFile::IncidentFile(net::Loop& loop, Incidents& incidents, const std::filesystem::path& folder)
    : incidents_(incidents),
      disk_(open_disk(folder)),
      worker_(std::in_place, loop, wall_clock, "incidents", 1, Precedence::background) {
  read(&Incidents::restore);
}

void IncidentFile::read(void (Incidents::*take)(ByteView)) {
  try {
    if (const auto bytes = disk_->read_whole(wire::incidents_file)) (incidents_.*take)(*bytes);
  } catch (const DiskError& error) {
    return log::warn("can't read or save the incidents: {}", error.what());
  } catch (const Error& error) {
    log::warn("can't read the file '{}', so incidents that have ended aren't listed here: {}",
              wire::incidents_file, error.what());
  }
  is_read_ = true;
}

IncidentFile::~IncidentFile() {
  worker_.reset();
  if (is_read_ && incidents_.revision() != 0) write(incidents_.stored());
}

void IncidentFile::poll() {
  const Duration interval = incidents_.revision() != saved_revision_ ? save_interval_min : save_interval_max;
  if (saving_ || net::steady_clock() - saved_at_ < interval) return;
  saved_at_ = net::steady_clock();
  if (!is_read_) return read(&Incidents::adopt);
  saving_ = true;
  saved_revision_ = incidents_.revision();
  worker_->submit([this, bytes = incidents_.stored()] { write(bytes); },
                  [this](Instant) { saving_ = false; });
}

void IncidentFile::write(const Bytes& bytes) {
  if (bytes == written_) return;
  try {
    disk_->replace_whole(wire::incidents_file, bytes);
    written_ = bytes;
  } catch (const DiskError& error) {
    log::warn("can't save the incidents: {}", error.what());
  }
}

}  // namespace meridian::web
