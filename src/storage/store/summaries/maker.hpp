#pragma once

#include "archive/summaries/currency.hpp"
#include "store/summaries/errands.hpp"
#include "store/summaries/holdings.hpp"

namespace meridian::store {

// Makes one family's summaries, within an errand's task. It notes what each store holds, and only then reads
// them all. So a summary has at least what it says it was made from.
class SummaryMaker {
 public:
  enum class Purpose : std::uint8_t {
    usual,
    // Full stores must delete these windows' blocks. Estimates that are still to be saved wait for that room,
    // so the summary doesn't wait for them, and is doubted.
    making_room,
  };

  // Windows from `sealed_until` on may still get live frames. Those that are `unverified` are read afresh.
  SummaryMaker(const SummarySite& site, Family family, const archive::Currency& currency, Errands& errands,
               NodeId self, SummaryFiles& files, Window sealed_until, WindowSet unverified);

  // Makes the first few of the span that can be made now and would be news. It lies within a page. False if
  // there were none.
  bool make_some(WindowSpan span, Window count_max, Purpose purpose);

 private:
  // What the stores hold between them.
  struct Held {
    std::vector<std::uint64_t> blocks, sightings;
    std::vector<std::vector<std::uint64_t>> blocks_by_store;
    std::map<StationId, std::uint64_t> stations;
  };
  struct Read {
    std::map<Window, archive::Sheet> sheets;
    archive::Completeness completeness;
  };

  std::map<Window, Held> ask_holdings(WindowSpan span, bool with_stations);
  [[nodiscard]] bool is_judged_alike(const SummaryLabel* label, const Held& held) const;
  [[nodiscard]] bool is_final(const SummaryLabel& label) const;
  [[nodiscard]] bool awaits_vouchers(const SummaryLabel* label, const Held& held) const;
  bool make(WindowSpan span, Purpose purpose);
  Read read(WindowSpan span, const std::map<Window, Held>& holdings,
            std::map<Window, archive::Sheet>& before);
  [[nodiscard]] LabelledTable label(Window window, const archive::Sheet& sheet, const Held& held,
                                    bool is_doubted) const;

  const SummarySite& site_;
  Family family_;
  const archive::Currency& currency_;
  Errands& errands_;
  SummaryFiles& files_;
  Window sealed_until_;
  WindowSet unverified_;
  std::set<NodeId> stores_;
  archive::ArchiveReader reader_;
  std::uint64_t failures_at_start_;
  std::shared_ptr<const PageIndex> index_;
};

}  // namespace meridian::store
