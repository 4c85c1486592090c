#pragma once

#include <set>

#include "agent/spool_writer.hpp"
#include "concentrator/frame_age.hpp"
#include "frames/station_configuration.hpp"
#include "node/node.hpp"

namespace meridian::concentrator {

// Keeps on disk the plain devices' frames that wait for a clock. They can't be resent, and may wait for
// longer than all their concentrators take to restart. A failure of the disk is logged, and no more.
class WaitingLog {
 public:
  // The name of a file, which stays for as long as anyone has this.
  using Page = std::shared_ptr<const std::string>;

  struct Frame {
    frames::ConfigurationPtr configuration;
    Bytes frame;
    FrameAge age;
    Duration since{};  // On the steady clock, which `age` is as of.
    // In place of that, for one from before this boot: when it was read, by the cluster's time.
    std::optional<Instant> read_at;
    Page page;
  };

  // `boot` tells whose steady clock the host has.
  WaitingLog(node::Host& host, std::uint32_t boot);

  // What earlier processes left, some of which they may have saved. Before the first `append`. It blocks.
  std::vector<Frame> recover();
  Page append(Instant now, const Frame& frame);
  void tick();
  void sync() { writer_.sync(); }  // It blocks.

 private:
  node::Host& host_;
  std::uint32_t boot_;
  node::Worker &writing_, &syncing_;  // A write mustn't wait for a sync.
  agent::SpoolWriter writer_;
  std::vector<Page> pages_;
  Page open_;
  std::set<wire::ConfigTag> configurations_;  // In the open page.
  Duration opened_at_{}, synced_at_{};
  bool is_syncing_ = false;
};

}  // namespace meridian::concentrator
