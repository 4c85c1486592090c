#pragma once

#include "archive/bus_picker.hpp"
#include "store/keeper.hpp"
#include "store/read/estimate_gaps.hpp"
#include "store/read/mac_judge.hpp"
#include "store/receipts/receipt_service.hpp"

namespace meridian::store {

using Standing = std::vector<archive::ShardStanding>;  // By shard.

Fingerprint fingerprint_of_shards(const site::Site& site);

// Answers requests to read. Each is a small job on threads of its own, and the asker sends the next when it
// is ready, so a slow reader holds nothing and a huge export takes turns with everyone else. Small
// requests never queue behind bulk: repair's copies have threads of their own, and so have exports, in the
// background.
class ReadService {
 public:
  using Reply = std::function<void(Instant now, const Bytes& reply)>;

  // What is remembered of one link.
  struct Asker {
    std::uint64_t drops_at_listing = 0;
    bool is_urgent = false;  // Its bulk doesn't wait for idle time.
  };

  ReadService(node::Host& host, const site::SitePtr& site, SegmentStore& segment_store, OpenBlocks& open,
              Keeper& keeper, Coverage& coverage, const Standing& standing);

  // Throws Malformed. `reply` is called once, and never from inside this call.
  void serve(Instant now, Asker& asker, ByteView request, Reply reply);
  void on_tick(Instant now);
  // Where a loss is on record, which listings give as damage.
  [[nodiscard]] WindowSet lost_windows() const;
  // The reply is Unable if the work throws Error.
  static void run_on(node::Worker& worker, std::uint64_t id, std::function<Bytes()> work, Reply reply);

 private:
  void receipts(const archive::AskReceipts& request, Reply reply);
  void run(node::Worker& worker, std::uint64_t id, ReceiptService::Job job, Reply reply);
  void list(Instant now, const archive::ListBlocks& request, bool with_gaps, Asker& asker, Reply reply);
  void fetch(const archive::FetchBlocks& request, std::optional<archive::Picks> picks, Asker asker,
             Reply reply);
  void outline(const archive::AskOutline& request, Reply reply);
  void check(const archive::CheckBlocks& request, Reply reply);
  void survey(Instant now, const archive::Survey& request, Reply reply);
  void run(std::uint64_t id, std::function<Bytes()> work, Reply reply) {
    run_on(worker_, id, std::move(work), std::move(reply));
  }
  void refuse(std::uint64_t id, std::string_view reason, Reply reply);

  Disk& disk_;
  const site::SitePtr& site_;
  SegmentStore& segment_store_;
  OpenBlocks& open_;
  Keeper& keeper_;
  Coverage& coverage_;
  const Standing& standing_;
  ReceiptService receipts_;
  MacJudge mac_judge_;
  node::Worker& worker_;
  node::Worker& counter_;
  node::Worker& copier_;
  node::Worker& exporter_;
  std::vector<std::pair<archive::AskReceipts, Reply>> awaiting_judgement_;
  archive::Deadline judgement_awaited_;
};

}  // namespace meridian::store
