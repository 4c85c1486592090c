#include "archive/summaries/currency.hpp"

namespace meridian::archive {
namespace {

Window count_windows(const WindowSet& windows) {
  Window count = 0;
  for (const auto [from, until] : windows.spans()) count += until - from;
  return count;
}

class PageJudge {
 public:
  PageJudge(const site::Site& site, const FamilyHome& home, const Currency& currency, Window page)
      : site_(site), home_(home), page_(page) {
    std::vector<WindowSet> vouched;
    for (const auto& [store, states] : currency.states) {
      const PageState* state = find_page(states, page);
      if (state == nullptr) continue;
      Word& word = words_[store] = {&states, state->print, WindowSet(state->made)};
      for (const auto* spans : {&state->outdated, &states.unsettled}) {
        for (const WindowSpan span : *spans) word.vouched.remove(span);
      }
      if (!states.has_all_summaries) word.vouched = word.vouched.without(currency.expired);
      vouched.push_back(word.vouched);
    }
    attainable_ = WindowSet::in_at_least(copies, vouched);
  }

  // Pages go to the keepers in turn, so that a long read uses all their disks.
  [[nodiscard]] Currency::Page best() const {
    Currency::Page best;
    for (std::size_t turn = 0; turn < home_.keepers.size() && falls_short(best); ++turn) {
      const NodeId keeper = home_.keepers[(page_ / page_windows + turn) % home_.keepers.size()];
      if (!words_.contains(keeper)) continue;
      if (WindowSet current = current_at(words_.at(keeper));
          count_windows(current) > count_windows(best.current))
        best = {keeper, std::move(current)};
    }
    return best;
  }

  // Those to ask, if a comparison window by window could find more. It can while summaries are on their way.
  [[nodiscard]] std::set<NodeId> worth_comparing(const Currency::Page& best) const {
    std::set<NodeId> stores;
    std::set<std::uint64_t> prints;
    for (const auto& [store, word] : words_) {
      stores.insert(store);
      prints.insert(word.print);
    }
    return prints.size() > 1 && falls_short(best) ? stores : std::set<NodeId>{};
  }

  void note(NodeId store, std::vector<Edition> editions) { words_.at(store).editions = std::move(editions); }

 private:
  struct Word {
    const SummaryStates* states = nullptr;
    std::uint64_t print = 0;
    WindowSet vouched;
    std::vector<Edition> editions{};
  };

  [[nodiscard]] bool falls_short(const Currency::Page& page) const {
    return !attainable_.without(page.current).empty();
  }

  [[nodiscard]] WindowSet agreed(const Word& keeper, const Word& witness) const {
    if (keeper.print == witness.print) return witness.vouched;
    WindowSet same;
    for (Window at = 0; at < std::min(std::ssize(keeper.editions), std::ssize(witness.editions)); ++at) {
      if (keeper.editions[at] == witness.editions[at]) same.add({page_ + at, page_ + at + 1});
    }
    return same.shared_with(witness.vouched);
  }

  [[nodiscard]] WindowSet current_at(const Word& keeper) const {
    WindowSet current(home_.windows);
    for (const std::size_t shard : home_.shards) {
      std::vector<WindowSet> vouched;
      for (const NodeId store : site_.shards[shard].stores) {
        if (const auto word = words_.find(store);
            word != words_.end() && word->second.states->vouches[shard] != 0)
          vouched.push_back(agreed(keeper, word->second));
      }
      current = current.shared_with(WindowSet::in_at_least(copies, vouched));
    }
    return current;
  }

  const site::Site& site_;
  const FamilyHome& home_;
  Window page_;
  std::map<NodeId, Word> words_;
  WindowSet attainable_;  // If all had the same editions.
};

}  // namespace

const PageState* find_page(const SummaryStates& states, Window page) {
  const auto found = std::ranges::lower_bound(states.pages, page, {}, &PageState::page);
  return found != states.pages.end() && found->page == page ? &*found : nullptr;
}

bool include_all_saved_summaries(const std::map<NodeId, SummaryStates>& answers, const site::Shard& keepers) {
  return covers_all_saved(keepers, [&](NodeId store) {
    if (!answers.contains(store)) return Witness::silent;
    return answers.at(store).has_all_summaries ? Witness::sure : Witness::unsure;
  });
}

std::uint64_t basis_print(const Basis& basis, const AskSummaryStates& request) {
  std::uint64_t print = 0;
  for (const auto [from, until] : request.spans) {
    const SlotRange range{first_slot_of(from), first_slot_of(until)};
    if (!request.family.is_of_estimates())
      print += basis.of_readings(range) + basis.of_refusals(range) + basis.of_bans();
  }
  return print;
}

Currency judge_summaries(ArchiveReader& reader, const Basis& basis, Family family, const WindowSet& windows,
                         ArchiveReader::Patience patience) {
  const site::Site& site = *reader.site();
  const FamilyHome home(family, site);
  const AskSummaryStates request{0, family, windows.spans()};
  Currency currency{reader.ask_all<SummaryStates>(home.stores, request, patience)};
  for (auto& [store, states] : currency.states) {
    if (states.basis != basis_print(basis, request)) states.vouches.clear();
    states.vouches.resize(site.shards.size());
    currency.doubted.add(WindowSet(states.doubted));
    currency.restored.add(WindowSet(states.restored));
    currency.unbroken_from = std::max(currency.unbroken_from, states.unbroken_from);
    currency.expired.add(WindowSet(states.expired));
    for (const PageState& state : states.pages) {
      if (state.page < 0 || state.page >= window_end) throw Malformed("a store's summaries make no sense");
      currency.pages.try_emplace(state.page);
      for (const WindowSpan span : state.doubted) currency.doubted.add(span);
    }
  }
  for (auto& [page, verdict] : currency.pages) {
    PageJudge judge(site, home, currency, page);
    verdict = judge.best();
    if (const std::set<NodeId> stores = judge.worth_comparing(verdict); !stores.empty()) {
      for (auto& [store, reply] :
           reader.ask_all<Editions>(stores, AskEditions{0, family, {page, page + page_windows}}, patience))
        judge.note(store, std::move(reply.editions));
      verdict = judge.best();
    }
    verdict.current = verdict.current.shared_with(windows);
  }
  return currency;
}

}  // namespace meridian::archive
