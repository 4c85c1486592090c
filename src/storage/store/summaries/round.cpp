#include "store/summaries/round.hpp"

#include <ranges>

#include "archive/gaps.hpp"
#include "site/history/history.hpp"
#include "store/summaries/fetch.hpp"
#include "store/summaries/peer_messages.hpp"

namespace meridian::store {
namespace {

constexpr auto ample = archive::ArchiveReader::Patience::ample;
constexpr Duration frames_sealed_within = 4s;
constexpr std::size_t old_pages_per_round = 256;
constexpr int pages_worked_on_per_round = 4;

}  // namespace

Window sealed_before(const site::Site& site, Family family, Instant now) {
  const Duration wait = family.is_of_estimates() ? archive::versions_made_within : frames_sealed_within;
  return archive::window_of(site.slot_at(std::max(Instant{}, now - wait)));
}

SummaryRound::SummaryRound(const Setting& setting, Family family, FamilyProgress& progress, Errands& errands,
                           SummaryFiles& files, Holdings& holdings, const node::Host& host)
    : setting_(setting),
      site_(*setting.site->site),
      family_(family),
      home_(family, site_),
      progress_(progress),
      errands_(errands),
      files_(files),
      holdings_(holdings),
      host_(host),
      reader_(errands.reader(setting.site->site, setting.stores)),
      unkept_(setting.retention.without_summaries),
      sealed_until_(sealed_before(site_, family, setting.now)) {}

void SummaryRound::run() {
  drop_expired();
  const Window recent = archive::page_start(sealed_until_ - 2 * setting_.site->sightings_after);
  const std::set<Window>& open = progress_.open_pages;
  const std::vector newest(open.lower_bound(recent), open.upper_bound(sealed_until_));
  std::vector<Window> others;
  if (open.lower_bound(progress_.next_page) == open.end()) progress_.next_page = 0;
  for (auto page = open.lower_bound(progress_.next_page);
       others.size() < std::min(old_pages_per_round, open.size() - newest.size()); ++page) {
    if (page == open.end()) page = open.begin();
    if (!std::ranges::binary_search(newest, *page)) others.push_back(*page);
  }
  WindowSet windows;
  for (const auto* pages : {&newest, &std::as_const(others)}) {
    for (const Window page : *pages) windows.add(FamilyPage{family_, page}.span());
  }
  if (windows.empty() && progress_.has_all) return;
  currency_ = archive::judge_summaries(reader_, setting_.site->basis, family_, windows, ample);
  if (!currency_.states.contains(setting_.self)) return;
  holdings_.on_deleted_elsewhere(kind_of_family(family_), currency_.expired);
  progress_.is_maker = is_maker();
  progress_.needs_room =
      std::ranges::any_of(currency_.states | std::views::values, &archive::SummaryStates::needs_room);

  for (const Window page : newest) tend(page);
  const std::size_t open_before = open.size();
  int worked_on = 0;
  for (auto page = others.begin(); page != others.end() && worked_on < pages_worked_on_per_round; ++page) {
    if (worked_on == 0) progress_.next_page = *page + 1;  // Also if it throws.
    if (tend(*page) && ++worked_on == 1) progress_.next_page = *page;
  }
  has_more |= (has_advanced_ && worked_on > 0) || (open.size() < open_before && open.size() > newest.size());

  progress_.has_all |= progress_.unfetched_pages.empty() &&
                       archive::include_all_saved_summaries(currency_.states, site_.shards[home_.own_shard]);
}

void SummaryRound::drop_expired() {
  for (const WindowSpan span : unkept_.spans()) {
    for (const PageHead& head : files_.heads(family_, span)) {
      const FamilyPage key{family_, head.state.page};
      const WindowSet made(head.state.made);
      if (!made.overlaps(span)) continue;
      const bool is_unreadable = files_.stays_unreadable(key);
      if (host_.steady_time() >= setting_.retention.leave_until) return;
      if (!is_unreadable) files_.remove(key, unkept_);
      if (is_unreadable && made.without(unkept_).empty()) files_.give_up_unreadable(key);
    }
  }
}

// The windows of that store's page, if it has just read them all. That it lists one is no proof, as the same
// fault may have struck every store.
std::optional<WindowSet> SummaryRound::read_whole_at(NodeId store, FamilyPage key) {
  const auto states = currency_.states.find(store);
  if (states == currency_.states.end() ||
      WindowSet(key.span()).without(WindowSet(states->second.unsettled)).empty())
    return std::nullopt;
  const archive::PageState* state = archive::find_page(states->second, key.page);
  WindowSet made = state != nullptr ? WindowSet(state->made) : WindowSet{};
  FetchSummaries request{0, family_, progress_.is_keeper};
  for (const auto [from, until] : made.without(unkept_).spans()) {
    for (Window window = from; window < until; ++window) request.windows.push_back(window);
  }
  while (const std::size_t left = request.windows.size()) {
    for (const auto& [from, reply] : reader_.ask({{store, encode(request)}}, ample)) {
      for (const LabelledTable& summary : decode<FetchedSummaries>(reply).summaries)
        std::erase(request.windows, summary.label.window);
    }
    if (request.windows.size() == left) return std::nullopt;
  }
  return made;
}

// A saved edition is on three of the five keepers, and so on one of any three others.
bool SummaryRound::can_replace(FamilyPage key) {
  WindowSet served;
  std::size_t readers = 0;
  for (const NodeId keeper : home_.keepers) {
    if (keeper == setting_.self) continue;
    if (const std::optional<WindowSet> windows = read_whole_at(keeper, key)) {
      served.add(*windows);
      ++readers;
    }
  }
  WindowSet needed(files_.head(key).value_or(PageHead{}).state.made);
  if (needed.empty() && served.empty()) needed = WindowSet(key.span());  // Nobody knows what it holds.
  return readers >= archive::copies && needed.without(unkept_).without(served).empty();
}

std::uint64_t SummaryRound::print_at(NodeId store, Window page) const {
  const archive::PageState* state = archive::find_page(currency_.states.at(store), page);
  return state != nullptr ? state->print : 0;
}

bool SummaryRound::tend(Window page) {
  const FamilyPage key{family_, page};
  const auto has_the_same = [&](NodeId store) {
    return currency_.states.contains(store) && print_at(store, page) == print_at(setting_.self, page);
  };
  // One store may have deleted before a shard of which it held nothing had its summary. Three include a
  // holder.
  std::vector<WindowSet> deleted;
  deleted.reserve(currency_.states.size());
  for (const auto& [store, states] : currency_.states)
    deleted.push_back(WindowSet(key.span()).shared_with(WindowSet(states.expired)));
  holdings_.inherit_deletions(kind_of_family(family_), WindowSet::in_at_least(archive::copies, deleted));
  if (files_.stays_unreadable(key)) {
    if (!can_replace(key)) return false;
    files_.give_up_unreadable(key);
    return has_more = true;
  }
  // A store that has become a keeper has only labels.
  if (const auto heads = files_.heads(family_, key.span());
      progress_.is_keeper && !heads.empty() && !heads.front().has_all_tables) {
    WindowSet bare;
    for (const auto index = files_.index(key); const SummaryLabel& label : index->labels) {
      if (label.lacks_table()) bare.add(WindowSet::of(label.window));
    }
    files_.remove(key, bare);
    return true;
  }
  archive::MachineCount machines(site_);
  for (const NodeId keeper : home_.keepers) {
    if (has_the_same(keeper)) machines.add(keeper);
  }
  note_summarized(key, machines.enough());
  const WindowSet unverified = find_unverified(key);
  WindowSet wanted = wanted_in(page);
  wanted.add(unverified);
  progress_.wanting_pages.erase(page);
  if (wanted.overlaps({0, sealed_until_ - setting_.site->sightings_after - 2}))
    progress_.wanting_pages.insert(page);
  if (progress_.is_keeper) files_.add_up(key, wanted);

  const bool all_have_the_same =
      std::ranges::all_of(currency_.states, [&](const auto& one) { return has_the_same(one.first); });
  if (!all_have_the_same && fetch(page)) return true;
  progress_.unfetched_pages.erase(page);
  if (!wanted.empty() && progress_.is_maker && make(wanted, unverified)) return true;
  // So that no query has to. A store that is catching up would only have to do it again.
  if (std::ranges::count(currency_.states.at(setting_.self).vouches, 1) == 0) return false;
  Window reads_left = Holdings::unlimited;
  holdings_.states(*setting_.site, family_, key.span(), reads_left);
  files_.save_head(key);
  if (wanted.empty() && machines.enough() && key.span().until <= sealed_until_)
    progress_.open_pages.erase(page);
  const bool was_work = Holdings::unlimited - reads_left > archive::page_windows / 2;
  has_advanced_ |= was_work;
  return was_work;
}

void SummaryRound::note_summarized(FamilyPage key, bool is_on_three) {
  const std::uint64_t print = print_at(setting_.self, key.page);
  if (is_on_three) {
    files_.note_on_three(key, print, WindowSet(key.span()));
  } else if (currency_.states.size() < archive::copies) {
    std::set<NodeId> others;
    for (const auto& [store, states] : currency_.states) {
      if (store != setting_.self && print_at(store, key.page) == print) others.insert(store);
    }
    const AskSavedSummaries request{0, family_, key.page, print};
    for (const auto& [store, saved] : reader_.ask_all<SavedSummaries>(others, request, ample))
      files_.note_on_three(key, print, WindowSet(saved.windows));
  }
  progress_.summarized.remove(key.span());
  progress_.summarized.add(WindowSet(key.span()).shared_with(files_.on_three(family_)));
  for (const auto& [store, states] : currency_.states) {
    const archive::PageState* state = archive::find_page(states, key.page);
    if (state == nullptr || std::ranges::count(states.vouches, 1) == 0) continue;
    for (const WindowSpan span : state->outdated) progress_.summarized.remove(span);
  }
}

bool SummaryRound::fetch(Window page) {
  const FamilyPage key{family_, page};
  std::set<NodeId> others;
  for (const auto& [store, states] : currency_.states) {
    if (print_at(store, page) != print_at(setting_.self, page) && print_at(store, page) != 0)
      others.insert(store);
  }
  const SummaryFetch fetched =
      fetch_later_editions([&](const auto& requests) { return reader_.ask(requests, ample); }, others, key,
                           progress_.is_keeper, unkept_, files_);
  has_advanced_ |= fetched.took_any;
  return fetched.took_any || !fetched.heard_all;
}

WindowSet SummaryRound::wanted_in(Window page) const {
  WindowSet wanted(WindowSpan{std::max(page, home_.windows.from),
                              std::min({page + archive::page_windows, home_.windows.until, sealed_until_})});
  if (const auto judged = currency_.pages.find(page); judged != currency_.pages.end())
    wanted = wanted.without(judged->second.current);
  // A store deletes only what a summary names, even where three others show that it adds nothing.
  WindowSet outdated;
  for (const auto& [store, states] : currency_.states) {
    if (const archive::PageState* state = archive::find_page(states, page))
      outdated.add(WindowSet(state->outdated));
  }
  if (!outdated.empty())
    wanted.add(outdated.shared_with(setting_.retention.past_time[kind_of_family(family_)]));
  return wanted.empty() ? wanted : wanted.without(unkept_);
}

// A store of release 0.4 that lacked the secret took such frames for good. Only the tables show that.
WindowSet SummaryRound::find_unverified(FamilyPage key) {
  if (!progress_.is_maker || family_.is_of_estimates() || progress_.searched_pages.contains(key.page))
    return {};
  WindowSet made = WindowSet(files_.head(key).value_or(PageHead{}).state.made).without(currency_.expired);
  made.remove({archive::window_of(site::first_slot_under(site_, site::Release::v0_5)), archive::window_end});
  const auto search = [&](WindowSpan span, Window step) {
    WindowSet found;
    files_.read({.family = family_, .origin = key.page, .step = step}, span,
                [&](const archive::SummaryParts::Part& part) {
                  if (archive::decode_summary(part.subject, part.summary).arrivals.unverified > 0)
                    found.add(WindowSet::of(part.first));
                });
    return found;
  };
  WindowSet unverified;
  // One that is doubted may keep its old figures, however often it is made.
  for (const WindowSpan span : made.without(currency_.doubted).spans()) {
    if (!search(span, archive::page_windows).empty()) unverified.add(search(span, 1));
  }
  if (unverified.empty() && progress_.has_all) progress_.searched_pages.insert(key.page);
  return unverified;
}

// Elsewhere a summary would be outdated at once, or nobody could rely on it.
WindowSet SummaryRound::settled() const {
  const WindowSet all(WindowSpan{0, archive::window_end});
  WindowSet settled = all;
  for (const std::size_t shard : home_.shards) {
    std::vector<WindowSet> by_store;
    for (const auto& [store, states] : currency_.states) {
      if (states.vouches[shard] != 0) by_store.push_back(all.without(WindowSet(states.unsettled)));
    }
    settled = settled.shared_with(WindowSet::in_at_least(archive::copies, by_store));
  }
  return settled;
}

// Two at once would only waste work.
bool SummaryRound::is_maker() const {
  const auto first = std::ranges::find_if(home_.keepers, [&](NodeId keeper) {
    const auto states = currency_.states.find(keeper);
    return states != currency_.states.end() && states->second.can_make &&
           states->second.vouches[home_.own_shard] != 0;
  });
  return first != home_.keepers.end() && *first == setting_.self;
}

bool SummaryRound::make(const WindowSet& wanted, const WindowSet& unverified) {
  SummaryMaker maker(*setting_.site, family_, currency_, errands_, setting_.self, files_, sealed_until_,
                     unverified);
  WindowSet possible = wanted.shared_with(settled());
  if (setting_.makes_only_overdue)
    possible = possible.shared_with(setting_.retention.past_time[kind_of_family(family_)]);
  const bool made = std::ranges::any_of(
      possible.spans(), [&](WindowSpan span) { return maker.make_some(span, setting_.made_at_once); });
  has_made |= made;
  has_more |= made && possible.overlaps({0, sealed_until_ - 1});
  return made;
}

}  // namespace meridian::store
