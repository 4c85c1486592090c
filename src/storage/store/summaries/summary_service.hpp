#pragma once

#include "store/receipts/inventory.hpp"
#include "store/summaries/summaries.hpp"

namespace meridian::store {

// Answers requests about summaries, and errands. It passes every other read on to the ReadService.
class SummaryService {
 public:
  // What is remembered of one link.
  struct Askers {
    ReadService::Asker own, of_errands;
  };

  SummaryService(node::Host& host, Summaries& summaries, const SegmentStore& segment_store,
                 const OpenBlocks& open, ReadService& reads, const Coverage& coverage,
                 const Inventory& inventory, const Standing& standing);

  // As ReadService::serve.
  void serve(Instant now, Askers& askers, ByteView request, ReadService::Reply reply);

 private:
  using Job = std::function<Bytes()>;
  Job states(const archive::AskSummaryStates& request, bool is_errand);
  Job editions(const archive::AskEditions& request);
  Job read(const archive::ReadSummaries& request);
  Job fetch(const FetchSummaries& request);

  Summaries& summaries_;
  SummaryFiles& files_;
  Holdings& holdings_;
  const SegmentStore& segment_store_;
  const OpenBlocks& open_;
  ReadService& reads_;
  const Coverage& coverage_;
  const Inventory& inventory_;
  const Standing& standing_;
  node::Worker& worker_;
  node::Worker& bulk_worker_;
};

}  // namespace meridian::store
