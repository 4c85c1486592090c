#pragma once

#include <deque>

#include "frames/proof.hpp"
#include "node/node.hpp"
#include "replica/gather/feed.hpp"

namespace meridian::estimator {

// A signed station's frame, copied out of its batch to await its proof and its pair.
struct SignedFrame {
  SignedFrame(std::uint64_t slot_opening, const Route& route, const wire::FrameRecord& its_record,
              std::uint64_t its_fingerprint, NodeId concentrator, Slot for_slot);

  [[nodiscard]] wire::FrameRecord record() const;  // With the slot of its own stamp.
  [[nodiscard]] const Digest& configuration_hash() const { return decoder->configuration().hash; }

  std::uint64_t opening;  // The OpenSlot::number that asked.
  Slot slot;              // And its slot.
  bool is_predecessor = false;
  grid::StationIndex station;
  DecoderPtr decoder;
  std::uint64_t fingerprint;
  NodeId via;
  Bytes encoded;
  std::optional<estimation::Reason> refusal;
};

// Verifies Ed25519 signatures many at a time, on a worker or on the caller's thread.
class ProofChecker {
 public:
  using OnChecked = std::function<void(Instant now, std::span<SignedFrame>)>;

  ProofChecker(node::Worker& worker, int threads, OnChecked on_checked)
      : worker_(worker), threads_(threads), on_checked_(std::move(on_checked)) {}

  void set_verifier(std::shared_ptr<const frames::Verifier> verifier) { verifier_ = std::move(verifier); }

  // False, and nothing kept, if the queue is full.
  [[nodiscard]] bool add(SignedFrame frame);
  // Starts jobs on idle threads: only full ones, unless a slot is waiting.
  void dispatch(bool hurry);
  [[nodiscard]] bool has_full_job() const;
  // Likewise, but it checks them now, and returns them.
  [[nodiscard]] std::vector<SignedFrame> check_here(bool hurry);
  [[nodiscard]] std::size_t queued() const { return queue_.size(); }
  [[nodiscard]] std::size_t ever_taken() const { return taken_; }

 private:
  std::vector<SignedFrame> take(std::size_t count);

  node::Worker& worker_;
  int threads_;
  OnChecked on_checked_;
  std::shared_ptr<const frames::Verifier> verifier_;
  std::deque<SignedFrame> queue_;
  std::size_t queued_bytes_ = 0, taken_ = 0;
  int jobs_ = 0;
  bool hurried_ = false;  // Until the queue is empty.
};

}  // namespace meridian::estimator
