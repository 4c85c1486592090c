#pragma once

#include <map>
#include <set>

#include "archive/gaps.hpp"
#include "archive/reader/reader.hpp"

namespace meridian::archive {

// Works out, over one read of estimates, where something that was published may be missing from it.
class UnknownSpans {
 public:
  // No cells means all of them.
  UnknownSpans(site::SitePtr site, SlotRange range, std::set<CellId> cells)
      : site_(std::move(site)), range_(range), cells_(std::move(cells)) {}

  // What all the stores that answered said with one listing. It comes before the estimates that it lists.
  void on_listing(std::span<const CellGaps> answers);
  // In order of slot and then cell.
  void on_estimate(CellId cell, Slot slot, std::uint32_t version);

  void tell(Completeness& completeness) const;

 private:
  enum class Cause : std::uint8_t { recorded, overdue, no_account, presumed };

  static const char* words_for(Cause cause);
  void add(Cause cause, CellId cell, const Gap& gap);

  site::SitePtr site_;
  SlotRange range_;
  std::set<CellId> cells_;
  std::set<std::tuple<Cause, Slot, Slot>> spans_;
  std::map<std::tuple<Slot, CellId, std::uint32_t>, Cause> awaited_;  // Single versions.
  std::set<std::tuple<Slot, CellId, std::uint32_t>> withdrawn_;
  // A window may be listed again, so these say which of its versions have come already.
  std::set<std::tuple<Slot, CellId, std::uint32_t>> seen_;
  Window seen_in_ = 0;
};

}  // namespace meridian::archive
