#pragma once

#include <functional>
#include <memory>

#include "agreement/given_up.hpp"
#include "node/node.hpp"

namespace meridian::agreement {

struct Decision {
  Slot slot = 0;
  std::uint32_t version = 1;
  Digest digest{};
  SharedBytes record;  // An encoded wire::EstimateRecord whose SHA-256 is `digest`.
};

constexpr bool is_agreement_kind(std::uint8_t kind) { return kind >= 0x60 && kind <= 0x7F; }

// Finds out what the estimators have decided, for a gateway. It counts their votes, and asks for any
// value or decision of the last few seconds that it missed. Its memory is bounded.
class Learner {
 public:
  // Called at most once for each (slot, version), as soon as it is known: so in no particular order.
  using OnDecision = std::function<void(Instant now, const Decision&)>;
  // For a version that was decided, and whose value is no longer to be had. It may be called more than once.
  // Version 0 says that versions of this slot or earlier ones may have been decided, and nobody can tell.
  using OnLoss = std::function<void(Instant now, Slot, std::uint32_t version)>;

  // `on_proposal` gets first versions that come before their decision, and may never be decided.
  Learner(node::Host& host, site::SitePtr site, OnDecision on_decision, OnDecision on_proposal = {},
          OnLoss on_loss = {});
  ~Learner();

  // Pass on every link event and wake; those that don't concern it are ignored.
  void on_link_up(Instant now, node::Peer peer);
  void on_link_down(Instant now, node::Peer peer);
  void on_wake(Instant now);
  // For every message of an agreement kind. Throws Malformed, also if it isn't from an estimator.
  void on_message(Instant now, node::Peer from, ByteView message);

  // While they aren't wanted, later versions are neither sent nor fetched. Once they are again, each of those
  // is fetched, or reported as lost.
  void want_corrections(Instant now, bool wanted);

  // Whether, as far as can be heard from here, three estimators are up and able to vote.
  [[nodiscard]] bool majority_reachable(Instant now) const;
  // Where none is: a majority is heard, and would vote if disks had synced its horizons.
  [[nodiscard]] bool lacks_only_disks() const;
  // Three say that they have no time to spare.
  [[nodiscard]] bool most_are_strained() const;
  // No estimate of these is to be waited for.
  [[nodiscard]] const GivenUp& given_up() const;

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace meridian::agreement
