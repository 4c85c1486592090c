#include "store/summaries/maker.hpp"

#include <numeric>

#include "archive/summaries/summarize.hpp"
#include "site/history/signals.hpp"

namespace meridian::store {
namespace {

using archive::Completeness;

// The rest pass once stores or estimators are back.
bool is_lasting(const std::string& doubt) {
  return std::ranges::any_of(
      std::array{Completeness::deleted, Completeness::past_repair, Completeness::missing,
                 Completeness::unknown_frames, Completeness::unknown, archive::model_unknown_doubt},
      [&](const char* lasting) { return doubt.starts_with(lasting); });
}

std::set<NodeId> stores_heard(const archive::Currency& currency) {
  std::set<NodeId> stores;
  for (const auto& [store, states] : currency.states) stores.insert(store);
  return stores;
}

}  // namespace

SummaryMaker::SummaryMaker(const SummarySite& site, Family family, const archive::Currency& currency,
                           Errands& errands, NodeId self, SummaryFiles& files, Window sealed_until,
                           WindowSet unverified)
    : site_(site),
      family_(family),
      currency_(currency),
      errands_(errands),
      files_(files),
      sealed_until_(sealed_until),
      unverified_(std::move(unverified)),
      stores_(stores_heard(currency)),
      reader_(errands.reader(site.site, stores_)),
      failures_at_start_(errands.failures()) {
  reader_.prefer(self);
}

std::map<Window, SummaryMaker::Held> SummaryMaker::ask_holdings(WindowSpan span, bool with_stations) {
  auto replies =
      reader_.ask_all<archive::Editions>(stores_, archive::AskEditions{0, family_, span, true, with_stations},
                                         archive::ArchiveReader::Patience::ample);
  std::map<Window, Held> holdings;
  for (Window window = span.from; window < span.until; ++window) {
    Held& held = holdings[window];
    std::set<std::uint64_t> blocks;
    for (auto& [store, reply] : replies) {
      if (std::ssize(reply.sources) != span.until - span.from)
        throw Malformed("a store's holdings make no sense");
      const archive::SummarySources& sources = reply.sources[window - span.from];
      std::ranges::copy(sources.blocks, std::back_inserter(held.blocks));
      held.blocks_by_store.push_back(sources.blocks);
      for (const std::uint64_t print : {sources.earlier_sightings, sources.later_sightings}) {
        if (print != 0) held.sightings.push_back(print);
      }
      for (const archive::BlockInfo& block : sources.stations) {
        if (blocks.insert(print_of_block(block)).second)
          held.stations[archive::station_of(block.stream)] += print_of_block(block);
      }
    }
  }
  return holdings;
}

bool SummaryMaker::is_judged_alike(const SummaryLabel* label, const Held& held) const {
  return label != nullptr && !unverified_.contains(label->window) && !site_.predates_a_wipe(*label) &&
         label->was_made_from(held.sightings) && (held.blocks.empty() || site_.judges_alike(family_, *label));
}

// Whether the summary of a deleted window has all that was ever saved, whatever a store may hold now. Three
// stores can vouch for that. A complete read of estimates had all that were published, so any that an
// estimator offers later are repeats.
bool SummaryMaker::is_final(const SummaryLabel& label) const {
  const auto page = currency_.pages.find(archive::page_start(label.window));
  return (family_.is_of_estimates() && !label.is_doubted) ||
         (page != currency_.pages.end() && page->second.current.contains(label.window));
}

// A summary that is made from a deleted window is doubted for good. While fewer than three stores hold more
// than the present one has, the rest may yet vouch for that.
bool SummaryMaker::awaits_vouchers(const SummaryLabel* label, const Held& held) const {
  const auto is_more = [&](const auto& blocks) { return !label->was_made_from(blocks); };
  return label != nullptr && !label->is_doubted && currency_.expired.contains(label->window) &&
         !is_final(*label) &&
         std::cmp_less(std::ranges::count_if(held.blocks_by_store, is_more), archive::copies);
}

bool SummaryMaker::make_some(WindowSpan span, Window count_max, Purpose purpose) {
  index_ = files_.index({family_, archive::page_start(span.from)});
  WindowSet news;
  for (const auto& [window, held] : ask_holdings(span, false)) {
    const SummaryLabel* before = index_->find(window);
    const bool awaits_sightings = !held.sightings.empty() && window + site_.sightings_after >= sealed_until_;
    if (awaits_sightings || awaits_vouchers(before, held)) continue;
    if (purpose == Purpose::making_room && held.blocks.empty()) continue;
    if (!is_judged_alike(before, held) || !before->was_made_from(held.blocks)) news.add({window, window + 1});
  }
  return std::ranges::any_of(news.spans(), [&](WindowSpan some) {
    return make({some.from, std::min(some.until, some.from + count_max)}, purpose);
  });
}

bool SummaryMaker::make(WindowSpan span, Purpose purpose) {
  const std::map<Window, Held> holdings = ask_holdings(span, !family_.is_of_estimates());
  std::map<Window, archive::Sheet> before;
  const FamilyPage key{family_, archive::page_start(span.from)};
  for (const auto& [window, held] : holdings) {
    if (const SummaryLabel* earlier = index_->find(window))
      before[window] = files_.sheet_of(key, *index_, *earlier);
  }
  auto [sheets, completeness] = read(span, holdings, before);
  if (errands_.failures() != failures_at_start_) return false;
  const bool are_lasting = std::ranges::all_of(completeness.doubts, [&](const std::string& doubt) {
    return is_lasting(doubt) || (purpose == Purpose::making_room && doubt.starts_with(Completeness::overdue));
  });
  if (!completeness.complete() &&
      span.until - span.from > 1) {  // A doubt mustn't mark the others, or hold up earlier ones.
    const Window middle = std::midpoint(span.from, span.until);
    const bool has_made_any = make({span.from, middle}, purpose);
    return (are_lasting && make({middle, span.until}, purpose)) || has_made_any;
  }
  if (!are_lasting) return false;

  std::vector<LabelledTable> made;
  for (const auto& [window, held] : holdings) {
    const SummaryLabel* earlier = index_->find(window);
    const bool is_expired = currency_.expired.contains(window);
    // It was deleted during this round, so the next must ask who vouches.
    if (!is_expired && earlier != nullptr && completeness.doubts.contains(Completeness::deleted))
      return false;
    const bool is_misjudged = is_expired && earlier != nullptr && site_.judges_otherwise(family_, *earlier);
    // Once it names what is left of the window, that may go too.
    if (is_expired && earlier != nullptr && is_final(*earlier)) {
      made.push_back(label(window, before[window], held, earlier->is_doubted || is_misjudged));
      continue;
    }
    archive::Sheet& sheet = sheets[window];
    for (const auto& [station, print] : held.stations) {
      if (const auto found = sheet.find(archive::arrivals_of(station)); found != sheet.end())
        found->second.arrivals.blocks_print = print;
    }
    // What has since been lost or deleted stays in the summary.
    for (auto& [subject, summary] : before[window]) {
      // A signal that has been removed meanwhile would keep its doubted figures under a label with no doubt.
      if (subject >= archive::first_named && earlier->is_doubted && !is_expired && completeness.complete())
        continue;
      const auto [found, is_unread] = sheet.try_emplace(subject);
      if (!is_unread && !is_expired && completeness.complete()) continue;
      const std::uint64_t unverified =
          summary.arrivals.unverified;  // The figures that stay may rest on these.
      if (is_unread || summary.items() > found->second.items()) found->second = std::move(summary);
      found->second.arrivals.unverified = std::max(found->second.arrivals.unverified, unverified);
    }
    made.push_back(label(window, sheet, held, !completeness.complete() || is_misjudged));
  }
  files_.put(key, made);
  return true;
}

SummaryMaker::Read SummaryMaker::read(WindowSpan span, const std::map<Window, Held>& holdings,
                                      std::map<Window, archive::Sheet>& before) {
  Read read;
  const site::Site& site = *site_.site;
  const archive::SlotRange range{archive::first_slot_of(span.from), archive::first_slot_of(span.until)};
  const auto visit = [&](Window window, archive::Subject subject, const archive::Summary& part) {
    read.sheets[window][subject].append(part, site.settings.rate);
  };
  if (family_.is_of_estimates()) {
    // What was deleted before a cell was added was none of its own.
    const auto has_cell = [&](const grid::Model& model) { return family_.cell() <= model.cells.count(); };
    if (std::ranges::all_of(holdings, [](const auto& one) { return one.second.blocks.empty(); }) &&
        !site.any_model_between(range.from, range.until, has_cell))
      return read;
    read.completeness =
        archive::summarize_estimates(reader_, range, family_.cell(), {}, {}, visit, site::signals_of(site));
    return read;
  }

  // After backfill, only the stations whose blocks have changed are read again.
  std::set<StationId> stations;
  bool reads_all = false;
  for (const auto& [window, held] : holdings) {
    const SummaryLabel* earlier = index_->find(window);
    const bool is_reusable = is_judged_alike(earlier, held) && !earlier->is_doubted;
    reads_all |= !is_reusable;
    for (const auto& [station, print] : held.stations) {
      const auto known = before[window].find(archive::arrivals_of(station));
      if (!is_reusable || known == before[window].end() || known->second.arrivals.blocks_print != print)
        stations.insert(station);
    }
  }
  // Those without blocks too, as receipts may list some.
  std::ignore =
      reads_all && site.any_model_between(range.from, range.until - 1, [&](const grid::Model& model) {
        for (const grid::Station& station : model.stations) {
          if (Family::of_shard(site.shard_of(station.id)) == family_) stations.insert(station.id);
        }
        return false;
      });
  if (stations.empty()) return read;
  const archive::Query query{
      .range = range, .stations = {stations.begin(), stations.end()}, .checks_as = Role::store};
  const archive::QueryResult result =
      archive::summarize_frames(reader_, query, archive::Detail::signals_too, {}, visit);
  read.completeness = result.completeness;
  if (result.tally.provisional_from != Instant::max())
    read.completeness.doubts.insert("frames are provisional");
  if (result.tally.unverified > 0) read.completeness.doubts.insert(Completeness::unchecked);
  return read;
}

LabelledTable SummaryMaker::label(Window window, const archive::Sheet& sheet, const Held& held,
                                  bool is_doubted) const {
  const SummaryLabel* earlier = index_->find(window);
  if (earlier == nullptr && !is_doubted && sheet.empty() && held.blocks.empty() && held.sightings.empty())
    return {SummaryLabel::blank(window)};
  Table table = sheet.empty() ? Table{} : encode_table({&sheet, 1});
  SummaryLabel label{.window = window, .is_doubted = is_doubted, .table = table.place};
  bool no_ban_matters = true;
  for (const auto& [subject, summary] : sheet) {
    no_ban_matters &=
        summary.arrivals.unusable == 0 && summary.arrivals.conflicts == 0 &&
        std::ranges::all_of(summary.signals, [](const auto& signal) { return signal.sums.marked[0] == 0; });
    // A stalled maker that knows more signals must not pass for one that has read more.
    if (subject < archive::first_named) label.edition.items += summary.items();
    label.has_refusals |= summary.arrivals.bad_signatures > 0;
  }
  std::set<std::uint64_t> sources;
  for (const auto& prints :
       {held.blocks, held.sightings, site_.prints_for(family_, window, label.has_refusals),
        site_.prints_of_bans(family_, no_ban_matters)})
    sources.insert(prints.begin(), prints.end());
  if (site_.wiped.contains(window)) sources.insert(site_.print_of_wipe());
  label.sources.assign(sources.begin(), sources.end());
  const archive::Edition last = earlier != nullptr ? earlier->edition : archive::Edition{};
  label.edition = {std::max(label.edition.items, last.items), last.number + 1};
  label.edition.print = archive::print_of(label);
  return {std::move(label), std::move(table.bytes)};
}

}  // namespace meridian::store
