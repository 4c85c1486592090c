#pragma once

#include <map>
#include <mutex>

#include "archive/reader/reader.hpp"
#include "frames/confirmation.hpp"
#include "frames/proof.hpp"

namespace meridian::archive {

// Fetches the sightings around the frames of one read, as they are needed. A read whose stations have none
// costs nothing here. Safe on any thread. It keeps only what lies near the latest window that was asked for.
class Confirmations {
 public:
  // No stations means all of them.
  explicit Confirmations(ArchiveReader& reader, std::vector<StationId> stations = {},
                         Role checks_as = Role::estimator);

  frames::Brackets around(Window window, const frames::StationConfiguration& configuration);

 private:
  // One station's sightings in a run of windows. They are decoded and verified at their first use.
  struct Batch {
    std::vector<FetchedBlock> blocks;
    std::once_flag decoded;
    std::vector<frames::Seen> seen;
  };
  using Run = std::map<StationId, std::shared_ptr<Batch>>;

  std::vector<std::shared_ptr<Batch>> batches_of(StationId station, Instant from, Instant until);
  [[nodiscard]] std::int64_t run_at(Instant time) const;
  void decode(Batch& batch) const;
  [[nodiscard]] bool is_genuine(const frames::StationConfiguration& configuration,
                                const wire::FrameRecord& record) const;

  ArchiveReader& reader_;
  site::SitePtr site_;
  std::vector<StationId> stations_;
  Window windows_a_run_;
  Instant began_ = reader_.now();
  frames::Verifier verifier_;

  std::mutex mutex_;
  std::map<std::int64_t, Run> runs_;
};

}  // namespace meridian::archive
