#include "store/summaries/holdings.hpp"

#include "archive/quorum.hpp"
#include "frames/confirmation.hpp"
#include "store/checksum.hpp"

namespace meridian::store {
namespace {

constexpr std::uint64_t print_of_no_ban_mattering = 1;
constexpr std::size_t windows_known_max = 6 * archive::page_windows;
constexpr Window reads_like_a_comparison = 16;

}  // namespace

SummarySite::SummarySite(site::SitePtr its_site, NodeId store, WindowSet its_wiped)
    : wiped(std::move(its_wiped)),
      site(std::move(its_site)),
      basis(*site),
      sightings_before(archive::window_of(site->settings.rate.slots_in(frames::sightings_needed_before)) + 1),
      sightings_after(archive::window_of(site->settings.rate.slots_in(frames::sightings_needed_after)) + 1) {
  for (const Family family : Family::all_of(*site)) {
    if (archive::FamilyHome home(family, *site); home.stores.contains(store))
      homes.emplace(family, std::move(home));
  }
  const auto is_among_first = [&](std::size_t shard) {
    return std::ranges::count(std::span(site->shards[shard].stores).first(archive::copies), store) > 0;
  };
  for (const auto& [family, home] : homes) {
    if (std::ranges::any_of(home.shards, is_among_first)) usually_held.insert(family);
  }
}

std::vector<std::uint64_t> SummarySite::prints_for(Family family, Window window, bool has_refusals) const {
  if (family.is_of_estimates()) return {};
  const archive::SlotRange range{archive::first_slot_of(window), archive::first_slot_of(window + 1)};
  std::vector prints{basis.of_readings(range)};
  if (has_refusals) prints.push_back(basis.of_refusals(range));
  return prints;
}

std::vector<std::uint64_t> SummarySite::prints_of_bans(Family family, bool no_ban_matters) const {
  if (family.is_of_estimates()) return {};
  std::vector<std::uint64_t> prints = basis.prints_of_banned();
  if (no_ban_matters) prints.push_back(print_of_no_ban_mattering);
  return prints;
}

bool SummarySite::judges_alike(Family family, const SummaryLabel& label) const {
  if (family.is_of_estimates()) return true;
  const auto names = [&](std::uint64_t print) { return label.was_made_from({&print, 1}); };
  return label.was_made_from(prints_for(family, label.window, label.has_refusals)) &&
         (names(print_of_no_ban_mattering) || label.was_made_from(basis.prints_of_banned())) &&
         std::ranges::none_of(basis.prints_of_trusted(), names);
}

std::uint64_t SummarySite::print_of_wipe() const {
  return checksum(as_bytes("wipe"), wiped.spans().back().until);
}

bool SummarySite::predates_a_wipe(const SummaryLabel& label) const {
  return label.edition.items > 0 && wiped.contains(label.window) &&
         !label.was_made_from(std::array{print_of_wipe()});
}

void Holdings::on_deleted_elsewhere(Kind kind, const WindowSet& windows) {
  const std::scoped_lock lock(mutex_);
  deleted_elsewhere_[kind].add(windows);
}

void Holdings::inherit_deletions(Kind kind, const WindowSet& windows) {
  WindowSet news = windows.without(segment_store_.deleted(kind));
  const auto is_of_the_kind = [&](const archive::BlockInfo& block) {
    return kind_of_stream(block.stream) == kind;
  };
  for (const auto [from, until] : news.spans()) {
    for (const Window window : segment_store_.windows(from, until, SIZE_MAX)) {
      if (std::ranges::any_of(segment_store_.list(window).blocks, is_of_the_kind))
        news.remove({window, window + 1});
    }
  }
  segment_store_.thinned(kind).add(news);
}

WindowSet Holdings::deleted_anywhere(Kind kind) {
  WindowSet windows = segment_store_.deleted(kind);
  const std::scoped_lock lock(mutex_);
  windows.add(deleted_elsewhere_[kind]);
  return windows;
}

WindowSet Holdings::emptied(Family family) {
  const WindowSet deleted = deleted_anywhere(kind_of_family(family));
  const std::scoped_lock lock(mutex_);
  return emptied_[family] = emptied_[family].without(deleted);
}

std::optional<Holdings::Prints> Holdings::prints_of(const site::Site& site, Family family, Window window,
                                                    Window& reads_left) {
  const ShardPrints summary = segment_store_.summarize(window).shards;
  const auto shards =
      family.is_of_estimates() ? std::span(summary) : std::span(summary).subspan(family.number, 1);
  if (std::ranges::count(shards, Fingerprint{}) == std::ssize(shards)) return Prints{};
  std::unique_lock lock(mutex_);
  if (const auto known = known_.find(window); known != known_.end() && known->second.summary == summary)
    return known->second.families[family.original()];
  lock.unlock();
  if (--reads_left < 0) return std::nullopt;

  const std::vector<archive::BlockInfo> blocks = segment_store_.list(window).blocks;
  OfWindow held{segment_store_.prints_of(window, blocks)};
  for (const archive::BlockInfo& block : blocks) {
    if (archive::holds_analogs(block.stream)) continue;  // No summary is made of them.
    Prints& prints = held.families[Family::of_stream(block.stream, site)];
    (archive::holds_sightings(block.stream)
         ? prints.sightings
         : prints.blocks[archive::shard_of({window, block.stream}, site)]) += print_of_block(block);
  }
  lock.lock();
  if (!known_.contains(window)) known_order_.push_back(window);
  if (known_order_.size() > windows_known_max) {
    known_.erase(known_order_.front());
    known_order_.pop_front();
  }
  return (known_[window] = std::move(held)).families[family.original()];
}

std::vector<archive::SummarySources> Holdings::sources_of(const SummarySite& site, Family family,
                                                          WindowSpan span, Window& reads_left) {
  const Window before = family.is_of_estimates() ? 0 : site.sightings_before;
  const Window after = family.is_of_estimates() ? 0 : site.sightings_after;
  std::vector<Prints> held;
  std::vector<std::uint64_t> sightings_until{0};
  for (Window window = span.from - before; window < span.until + after; ++window) {
    std::optional<Prints> prints = window < 0 ? Prints{} : prints_of(*site.site, family, window, reads_left);
    if (!prints) return {};
    held.push_back(*std::move(prints));
    sightings_until.push_back(sightings_until.back() + held.back().sightings);
  }
  std::vector<archive::SummarySources> all(span.until - span.from);
  for (Window at = 0; at < std::ssize(all); ++at) {
    archive::SummarySources& sources = all[at];
    for (const auto& [shard, print] : held[before + at].blocks) sources.blocks.push_back(print);
    sources.earlier_sightings = sightings_until[before + at] - sightings_until[at];
    sources.later_sightings = sightings_until[before + at + after + 1] - sightings_until[before + at];
  }
  return all;
}

std::vector<archive::SummarySources> Holdings::sources(const SummarySite& site, Family family,
                                                       WindowSpan span, bool with_stations) {
  Window reads_left = unlimited;
  std::vector<archive::SummarySources> all = sources_of(site, family, span, reads_left);
  for (Window at = 0; with_stations && at < std::ssize(all); ++at) {
    archive::SummarySources& sources = all[at];
    if (sources.blocks.empty()) continue;
    std::ranges::copy_if(segment_store_.list(span.from + at).blocks, std::back_inserter(sources.stations),
                         [&](const archive::BlockInfo& block) {
                           return block.stream < archive::estimate_streams &&
                                  Family::of_stream(block.stream, *site.site) == family;
                         });
  }
  return all;
}

std::uint64_t Holdings::print_of_page(const SummarySite& site, FamilyPage key, const WindowSet& expired) {
  const auto [from, until] = key.span();
  const WindowSpan reach{std::max<Window>(from - site.sightings_before, 0), until + site.sightings_after};
  const archive::SlotRange range{archive::first_slot_of(from), archive::first_slot_of(until)};
  Bytes all;
  Writer{all}(site.basis.of_readings(range), site.basis.of_refusals(range) + site.basis.of_bans(),
              expired.overlaps(reach));
  for (Window page = archive::page_start(reach.from); page < reach.until; page += archive::page_windows)
    Writer{all}(segment_store_.summarize_page(page));
  if (site.wiped.overlaps(key.span()))
    Writer{all}(site.print_of_wipe(),
                deleted_anywhere(kind_of_family(key.family)).shared_with(WindowSet(key.span())).spans());
  return checksum(all) | 1;
}

std::optional<WindowSet> Holdings::outdated_in(const SummarySite& site, Family family, const PageIndex& index,
                                               const WindowSet& expired, Window& reads_left) {
  if (index.labels.empty()) return std::nullopt;
  const Window first = index.labels.front().window;
  const auto held = sources_of(site, family, {first, index.labels.back().window + 1}, reads_left);
  if (held.empty()) return std::nullopt;
  const WindowSet deleted = deleted_anywhere(kind_of_family(family));
  WindowSet outdated, emptied;
  for (const SummaryLabel& label : index.labels) {
    const Window window = label.window;
    const archive::SummarySources& own = held[window - first];
    // A summary that knew of sightings which are now deleted is better than any that could be made.
    const auto knew_of = [&](std::uint64_t sightings, WindowSpan reach) {
      return sightings == 0 || label.was_made_from({&sightings, 1}) || expired.overlaps(reach);
    };
    if (!label.was_made_from(own.blocks) || (site.predates_a_wipe(label) && !deleted.contains(window)) ||
        (!own.blocks.empty() && !site.judges_alike(family, label)) ||
        !knew_of(own.earlier_sightings, {window - site.sightings_before, window + 1}) ||
        !knew_of(own.later_sightings, {window, window + site.sightings_after + 1}))
      outdated.add({window, window + 1});
    if (own.blocks.empty() && label.edition.items > 0 && !label.is_doubted &&
        site.usually_held.contains(family))
      emptied.add({window, window + 1});
  }
  const std::scoped_lock lock(mutex_);
  emptied_[family].remove(FamilyPage{family, archive::page_start(first)}.span());
  emptied_[family].add(emptied);
  return outdated;
}

std::vector<archive::PageState> Holdings::states(const SummarySite& site, Family family, WindowSpan span,
                                                 Window& reads_left) {
  const WindowSet expired = segment_store_.deleted(Kind::frames);
  const std::vector<PageHead> heads = files_.heads(family, span);
  std::vector<archive::PageState> states(heads.size());
  for (std::size_t at = heads.size(); at-- > 0;) {  // The newest matter most.
    states[at] = heads[at].state;
    const FamilyPage key{family, states[at].page};
    const std::uint64_t print = print_of_page(site, key, expired);
    if (print == heads[at].compared_with) continue;
    states[at].outdated = states[at].made;
    if (reads_left <= 0) continue;
    reads_left -= reads_like_a_comparison;
    std::shared_ptr<const PageIndex> index;
    try {
      index = files_.index(key);
    } catch (const DiskError&) {
      continue;  // It vouches for none of that page, and can still answer for the others.
    }
    const std::optional<WindowSet> outdated = outdated_in(site, family, *index, expired, reads_left);
    if (!outdated) continue;
    PageHead head = index->head;
    head.state.outdated = outdated->spans();
    WindowSet doubted;
    for (const SummaryLabel& label : index->labels) {
      if (label.is_doubted || site.judges_otherwise(family, label))
        doubted.add({label.window, label.window + 1});
    }
    head.state.doubted = doubted.spans();
    head.compared_with = print;
    // A head doesn't say what is emptied, so the next start must compare such a page again.
    if (print_of_page(site, key, expired) == print)
      files_.note_comparison(family, head, !emptied(family).overlaps(key.span()));
    states[at] = std::move(head.state);
  }
  return states;
}

}  // namespace meridian::store
