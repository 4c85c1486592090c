#pragma once

#include "node/node.hpp"
#include "store/segments/segment_store.hpp"
#include "store/store.hpp"

namespace meridian::store {

// An audit, with the frames that have been found so far.
struct FrameAudit {
  explicit FrameAudit(wire::StoreAudit asked)
      : request(std::move(asked)), found(request.audit.entries.size()) {}

  // The blocks that could have a frame which is yet to be found.
  [[nodiscard]] std::set<BlockKey> blocks_to_search() const;
  std::size_t search(const archive::Block& block, Slot from = 0);  // Returns the bytes that it has hashed.

  wire::StoreAudit request;
  std::vector<std::optional<Digest>> found;  // By entry, as wire::digest_to_vouch_for.
  std::vector<BlockKey> sealed_to_search;
};

// Finishes audits away from the node's thread: it searches the segments, signs, and answers.
class FrameAudits {
 public:
  FrameAudits(node::Host& host, SegmentStore& segment_store, SignVoucher sign);

  // All that it has found must be synced. One too many gets no answer, and the station sends those frames
  // again.
  void finish(node::Peer concentrator, FrameAudit audit);

 private:
  node::Host& host_;
  SegmentStore& segment_store_;
  SignVoucher sign_;  // Only the worker calls it.
  node::Worker& worker_;
  std::map<node::Peer, std::size_t> waiting_;
};

// With the store's own credential, which it reads again every few seconds.
SignVoucher sign_with_credential(const node::Host& host, const site::Site& site);

}  // namespace meridian::store
