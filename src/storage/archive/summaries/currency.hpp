#pragma once

// Which summaries may stand in for their windows.
//
// A summary names, by their prints, the holdings of the stores that it was made from. A store that has caught
// up vouches for it if what the store holds now is among those, or is nothing. Every saved item is on three
// of its shard's five stores, so a summary that three vouch for has taken in every item saved before they
// were asked. Once the blocks are deleted, any summary would pass. But they are deleted only when three
// stores have the current one, so then only stores that have fetched the others' summaries count.

#include "archive/reader/reader.hpp"
#include "archive/summaries/basis.hpp"
#include "archive/summaries/messages.hpp"

namespace meridian::archive {

struct Currency {
  struct Page {
    NodeId keeper = 0;  // It has the current editions.
    WindowSet current;
  };

  std::map<NodeId, SummaryStates> states;  // Of the stores that answered.
  std::map<Window, Page> pages;
  WindowSet doubted, expired, restored;  // By any store's word.
  Slot unbroken_from = 0;                // Likewise.
};

const PageState* find_page(const SummaryStates& states, Window page);  // Null if it has nothing of it.

// Whether the keepers that gave these answers have every saved summary between them.
bool include_all_saved_summaries(const std::map<NodeId, SummaryStates>& answers, const site::Shard& keepers);

// A store that judges frames by another site than the asker's vouches for nothing.
std::uint64_t basis_print(const Basis& basis, const AskSummaryStates& request);

Currency judge_summaries(ArchiveReader& reader, const Basis& basis, Family family, const WindowSet& windows,
                         ArchiveReader::Patience patience);

}  // namespace meridian::archive
