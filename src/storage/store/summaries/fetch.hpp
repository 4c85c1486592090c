#pragma once

#include "store/summaries/summary_files.hpp"

namespace meridian::store {

// One request for each store, and the replies of those that gave one. It blocks.
using AskStores = std::function<std::map<NodeId, Bytes>(const std::map<NodeId, Bytes>& requests)>;

struct SummaryFetch {
  bool took_any = false;
  bool heard_all = true;
};

// Takes each summary of the page of which one of these stores has a later edition, apart from the `unwanted`.
SummaryFetch fetch_later_editions(const AskStores& ask, const std::set<NodeId>& stores, FamilyPage key,
                                  bool with_tables, const WindowSet& unwanted, SummaryFiles& files);

}  // namespace meridian::store
