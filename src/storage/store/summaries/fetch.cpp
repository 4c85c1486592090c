#include "store/summaries/fetch.hpp"

#include "store/summaries/peer_messages.hpp"

namespace meridian::store {

SummaryFetch fetch_later_editions(const AskStores& ask, const std::set<NodeId>& stores, FamilyPage key,
                                  bool with_tables, const WindowSet& unwanted, SummaryFiles& files) {
  std::map<NodeId, Bytes> requests;
  for (const NodeId store : stores) requests[store] = encode(archive::AskEditions{0, key.family, key.span()});
  const std::map<NodeId, Bytes> offers = ask(requests);
  SummaryFetch fetch{.heard_all = offers.size() == stores.size()};
  for (const auto& [store, offer] : offers) {
    const std::vector<archive::Edition> editions = decode<archive::Editions>(offer).editions;
    FetchSummaries request{0, key.family, with_tables};
    const auto index = files.index(key);
    for (Window at = 0; at < std::min(std::ssize(editions), archive::page_windows); ++at) {
      const SummaryLabel* own = index->find(key.page + at);
      if (editions[at] > (own != nullptr ? own->edition : archive::Edition{}) &&
          !unwanted.contains(key.page + at))
        request.windows.push_back(key.page + at);
    }
    while (!request.windows.empty()) {
      const std::map<NodeId, Bytes> replies = ask({{store, encode(request)}});
      fetch.heard_all &= !replies.empty();
      if (replies.empty()) break;
      const std::vector<LabelledTable> summaries = decode<FetchedSummaries>(replies.at(store)).summaries;
      if (summaries.empty()) break;
      for (const LabelledTable& summary : summaries) {
        if (std::erase(request.windows, summary.label.window) == 0 || summary.label.edition.number == 0)
          throw Malformed("a store sent another summary than the one asked for");
      }
      files.put(key, summaries);
      fetch.took_any = true;
    }
  }
  return fetch;
}

}  // namespace meridian::store
