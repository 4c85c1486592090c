#pragma once

#include "station/sender.hpp"

namespace meridian::station {

// One question to the stores about frames that a lone concentrator has answered for.
class Audit {
 public:
  explicit Audit(NodeId concentrator);

  // False if the frame must wait for the next audit.
  bool add(Sequence sequence, const SpooledFrame& frame);

  [[nodiscard]] NodeId concentrator() const { return concentrator_; }
  [[nodiscard]] const wire::LinkAudit& request() const { return request_; }
  [[nodiscard]] const std::vector<Sequence>& frames() const { return frames_; }
  // For each frame, whether three stores have signed for it.
  [[nodiscard]] std::vector<bool> vouched_for(StationId station, std::span<const wire::Voucher> vouchers,
                                              Links& links) const;

 private:
  NodeId concentrator_;
  wire::LinkAudit request_;
  std::vector<Sequence> frames_;
  std::vector<Digest> digests_;
};

}  // namespace meridian::station
