#pragma once

#include <atomic>
#include <deque>

#include "frames/proof.hpp"
#include "node/node.hpp"
#include "replica/gather/feed.hpp"
#include "replica/gather/record_keeper.hpp"

namespace meridian::estimator {

// A signed station's frame, copied out of its batch to await its proof and its pair.
struct SignedFrame {
  [[nodiscard]] const wire::FrameRecord& record() const { return kept.record; }
  [[nodiscard]] const Digest& configuration_hash() const { return decoder->configuration().hash; }

  std::uint64_t opening;  // The OpenSlot::number that asked.
  Slot slot;              // And its slot.
  bool is_predecessor = false;
  grid::StationIndex station;
  DecoderPtr decoder;
  std::uint64_t fingerprint;
  NodeId via;
  KeptRecord kept;  // With the slot of its own stamp.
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
  // These two check signatures now, and return them: all that are queued, or those of the last job if no
  // thread has begun that.
  [[nodiscard]] std::vector<SignedFrame> check_here();
  [[nodiscard]] std::vector<SignedFrame> take_a_job_back();
  [[nodiscard]] std::size_t queued() const { return queue_.size(); }

 private:
  struct Job {
    std::vector<SignedFrame> frames;  // They belong to the thread that claims it.
    std::atomic_flag claimed;
  };

  std::vector<SignedFrame> take(std::size_t count);

  node::Worker& worker_;
  int threads_;
  OnChecked on_checked_;
  std::shared_ptr<const frames::Verifier> verifier_;
  std::deque<SignedFrame> queue_;
  std::size_t queued_bytes_ = 0;
  int jobs_ = 0;
  std::vector<std::shared_ptr<Job>> unfinished_;  // In the order of their dispatch.
  bool hurried_ = false;                          // Until the queue is empty.
};

}  // namespace meridian::estimator
