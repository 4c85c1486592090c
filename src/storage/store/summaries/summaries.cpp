#include "store/summaries/summaries.hpp"

#include "base/log.hpp"
#include "site/retention.hpp"
#include "site/roster.hpp"

namespace meridian::store {
namespace {

constexpr Duration between_summary_looks = 1s;
constexpr Duration between_rounds_max = 10s;
constexpr Duration unfit_after_failure = 30s;
constexpr Window empty_pages_summarized_max = 1024;  // In a row. That is 50 days.
constexpr Duration rest_after_making_max = 3s;
constexpr Duration between_summary_scrubs_least = 2s;
constexpr double summary_scrub_bytes_per_second = 2e6;
constexpr std::uint64_t stored_bytes_summarized_at_once = 512 << 20;  // Of all families, so one reads a part.

}  // namespace

Summaries::Summaries(node::Host& host, const site::SitePtr& site, SegmentStore& segment_store, Keeper& keeper,
                     Errands::Send send)
    : host_(host),
      site_(site),
      segment_store_(segment_store),
      keeper_(keeper),
      files_(keeper.reserve().for_deleting(), site->settings.rate),
      holdings_(segment_store, files_),
      worker_(host.make_worker("summaries", 1, node::Priority::background)),
      urgent_worker_(host.make_worker("making room", 1, node::Priority::normal)),
      errands_(host, std::move(send)) {
  keeper.summary_bytes = [this] { return files_.bytes(); };
  keeper.unsummarized = [this] { return unsummarized(); };
  keeper.summary_test = [this] {
    return [this, site = summary_site()](Kind kind, const WindowSet& windows) {
      return saved_among(*site, kind, windows);
    };
  };
}

const SummarySitePtr& Summaries::summary_site() {
  if (summary_site_ && summary_site_->site == site_ && summary_site_->wiped.spans() == wiped_.spans())
    return summary_site_;
  summary_site_ = std::make_shared<const SummarySite>(site_, host_.self(), wiped_);
  const std::map<Family, bool> before = std::exchange(duties_, {});
  for (const auto& [family, home] : summary_site_->homes)
    duties_[family] = std::ranges::count(home.keepers, host_.self()) > 0;
  std::erase_if(whole_families_, [&](Family family) {
    return !duties_.contains(family) || duties_[family] != before.at(family);
  });
  return summary_site_;
}

bool Summaries::has_all() const {
  return summary_site_ && summary_site_->site == site_ && whole_families_.size() == duties_.size();
}

// Those that hear a store leave the making to it, so it must say when it reaches too few to read a shard.
bool Summaries::can_make(Family family) const {
  const auto is_in_reach = [this](NodeId store) { return store == host_.self() || heard_.contains(store); };
  return keeper_.can_write() && !unfit_.contains(family) &&
         std::ranges::all_of(archive::FamilyHome(family, *site_).shards, [&](std::size_t shard) {
           return std::cmp_greater_equal(std::ranges::count_if(site_->shards[shard].stores, is_in_reach),
                                         site::copies);
         });
}

WindowSet Summaries::saved_among(const SummarySite& site, Kind kind, WindowSet windows) {
  Window reads_left = 2 * archive::page_windows;
  for (const auto& [family, home] : site.homes) {
    if (kind_of_family(family) != kind) continue;
    const WindowSet its_own = windows.shared_with(WindowSet(home.windows));
    WindowSet saved;
    for (const WindowSpan span : its_own.spans()) {
      for (const archive::PageState& state : holdings_.states(site, family, span, reads_left))
        saved.add(WindowSet(state.made).without(WindowSet(state.outdated)));
    }
    // Last, so that it isn't of an earlier edition than the one that was compared.
    saved = saved.shared_with(files_.on_three(family));
    windows = windows.without(its_own.without(saved));
  }
  return windows;
}

ByKind<WindowSet> Summaries::unsummarized() {
  ByKind<WindowSet> windows;
  if (!site::RetentionTimes(site_->settings).summaries_outlast_any()) return windows;
  // Only once it has heard enough stores does it know in which pages none has anything.
  WindowSet named(WindowSpan{0, has_all() ? 0 : archive::window_end});
  for (const auto* pages : {&pages_ever_named_, &changed_pages_}) {
    for (const Window page : *pages) named.add({page, page + archive::page_windows});
  }
  for (const auto& [family, home] : summary_site()->homes) {
    const WindowSet own = named.shared_with(WindowSet(home.windows));
    const auto done = summarized_.find(family);
    windows[kind_of_family(family)].add(done == summarized_.end() ? own : own.without(done->second));
  }
  return windows;
}

void Summaries::on_link_down(NodeId store) {
  for (std::set<NodeId>* stores : {&untold_, &told_, &heard_}) stores->erase(store);
  errands_.on_link_down(store);
}

void Summaries::on_changes(NodeId store, const ChangedPages& changes) {
  for (const Window page : changes.pages) {
    if (page < 0 || page >= archive::window_end || page != archive::page_start(page))
      throw Malformed("a store tells of a page that there can't be");
    changed_pages_.insert(page);
  }
  std::ranges::copy_if(changes.made, std::inserter(urgent_, urgent_.end()),
                       [&](Family family) { return duties_.contains(family); });
  if (heard_.insert(store).second || !changes.made.empty()) next_look_ = {};
}

void Summaries::on_tick(Instant now, wire::Pressure pressure) {
  errands_.on_tick();
  summary_site();
  if (is_busy_ || host_.steady_time() < std::max(next_look_, resting_until_) || !keeper_.is_open()) return;
  is_busy_ = true;
  next_look_ = host_.steady_time() + between_summary_looks;
  run_job(
      worker(),
      [this, with_all_pages = !untold_.empty() || !files_.is_open(),
       random = now.time_since_epoch().count()] { return find_changes(with_all_pages, random); },
      [this, newcomers = untold_, pressure](Instant when, const Result<Changes>& result) {
        is_busy_ = false;
        if (!result.value) return log::warn("can't read the summaries: {}", result.error);
        tell(*result.value, newcomers);
        run_round(when, pressure == wire::Pressure::shedding || keeper_.has_only_its_reserve());
      });
}

Summaries::Changes Summaries::find_changes(bool with_all_pages, std::uint64_t random) {
  if (!files_.is_open()) files_.open();
  try {
    if (host_.steady_time() >= next_scrub_) {
      const auto bytes = static_cast<double>(files_.scrub(random));
      next_scrub_ = host_.steady_time() + std::max(between_summary_scrubs_least,
                                                   from_seconds(bytes / summary_scrub_bytes_per_second));
    }
  } catch (const Error& error) {
    log::warn("can't scrub the summaries: {}", error.what());
  }
  std::set<Window> pages = files_.take_changed_pages(), all_pages;
  for (const Window page : segment_store_.pages_changed(catalogue_changes_)) pages.insert(page);
  if (std::uint64_t ever = 0; with_all_pages) {
    for (const Window page : segment_store_.pages_changed(ever)) all_pages.insert(page);
    for (const FamilyPage key : files_.pages()) all_pages.insert(key.page);
  }
  return {{pages.begin(), pages.end()}, {all_pages.begin(), all_pages.end()}};
}

void Summaries::tell(const Changes& changes, const std::set<NodeId>& newcomers) {
  for (const auto* pages : {&changes.pages, &changes.all_pages})
    changed_pages_.insert(pages->begin(), pages->end());
  std::set<NodeId> concerned;
  for (const auto& [family, home] : summary_site()->homes) {
    if (std::ranges::any_of(changes.pages, std::bind_front(&archive::FamilyHome::reaches_page, &home)))
      concerned.insert(home.stores.begin(), home.stores.end());
  }
  for (const NodeId store : told_) {
    if (concerned.contains(store)) host_.send({Role::store, store}, ChangedPages{changes.pages, made_});
  }
  made_.clear();
  for (const NodeId store : newcomers) {
    if (untold_.erase(store) > 0 && host_.send({Role::store, store}, ChangedPages{changes.all_pages}))
      told_.insert(store);
  }
}

void Summaries::widen_changes(bool with_empty_pages) {
  pages_ever_named_.insert(changed_pages_.begin(), changed_pages_.end());
  // Once all around it is deleted, only a summary shows that an outage had nothing to delete.
  if (with_empty_pages && pages_ever_named_.size() != pages_when_filled_) {
    Window last = archive::window_end;
    for (const Window page : std::set(pages_ever_named_)) {
      const bool is_outage = page - last <= empty_pages_summarized_max * archive::page_windows;
      while (is_outage && (last += archive::page_windows) < page)
        changed_pages_.insert(*pages_ever_named_.insert(last).first);
      last = page;
    }
    pages_when_filled_ = pages_ever_named_.size();
  }
  for (const Window page : std::set(changed_pages_)) {  // Sightings bear on the pages beside theirs.
    for (const Window beside : {page - archive::page_windows, page + archive::page_windows}) {
      if (pages_ever_named_.contains(beside)) changed_pages_.insert(beside);
    }
  }
  const std::uint64_t basis =
      archive::basis_print(summary_site()->basis, {.spans = {{0, archive::window_end}}}) +
      (wiped_.empty() ? 0 : summary_site()->print_of_wipe());
  if (std::exchange(basis_of_rounds_, basis) != basis) changed_pages_ = pages_ever_named_;
}

void Summaries::run_round(Instant now, bool makes_only_overdue) {
  const Window at_once =
      static_cast<Window>(stored_bytes_summarized_at_once / (segment_store_.typical_window_bytes() + 1));
  SummaryRound::Setting setting{summary_site(),
                                host_.self(),
                                heard_,
                                now,
                                std::clamp<Window>(at_once, 1, archive::page_windows),
                                makes_only_overdue,
                                keeper_.retention().snapshot()};
  setting.stores.insert(host_.self());
  std::erase_if(setting.stores, [&](NodeId store) { return errands_.is_backed_up(store); });

  const bool retention_waits = site::RetentionTimes(site_->settings).summaries_outlast_any();
  widen_changes(retention_waits);
  std::erase_if(progress_, [&](const auto& known) {
    return !duties_.contains(known.first) || duties_[known.first] != known.second.is_keeper;
  });
  std::vector<Family> due;
  const Duration steady = host_.steady_time();
  for (const auto& [family, is_keeper] : duties_) {
    const std::set<Window>& pages = progress_.contains(family) ? changed_pages_ : pages_ever_named_;
    FamilyProgress& progress = progress_[family];
    progress.is_keeper = is_keeper;
    const archive::FamilyHome& home = setting.site->homes.at(family);
    for (const Window page : pages) {
      if (!home.reaches_page(page)) continue;
      progress.unfetched_pages.insert(page);
      if (progress.open_pages.insert(page).second) progress.wanting_pages.insert(page);
    }
    const Window sealed_until = std::min(sealed_before(*site_, family, now), home.windows.until);
    const bool has_new_window = std::exchange(progress.sealed_until, sealed_until) != sealed_until;
    const bool is_due = steady >= progress.next_round || urgent_.contains(family) ||
                        (has_new_window && (progress.is_maker || retention_waits));
    if (has_all_of(family) && (progress.open_pages.empty() || !is_due)) continue;
    due.push_back(family);
    progress.next_round = steady + between_rounds_max;
  }
  changed_pages_.clear();
  urgent_.clear();
  if (due.empty()) return;

  is_busy_ = true;
  const auto unfinished = std::make_shared<std::set<Family>>();
  errands_.run(
      now, worker(),
      [this, setting, due, unfinished] {
        for (const Family family : due) {
          SummaryRound round(setting, family, progress_.at(family), errands_, files_, holdings_, host_);
          try {
            round.run();
          } catch (const Error& error) {
            const Duration failed = host_.steady_time();
            if (std::exchange(progress_.at(family).unfit_until, failed + unfit_after_failure) <= failed)
              log::warn("can't look after some summaries: {}", error.what());
          }
          progress_.at(family).pages_waiting = progress_.at(family).wanting_pages.size();
          if (round.has_made) made_.push_back(family);
          if (round.has_more) unfinished->insert(family);
        }
      },
      [this, unfinished, began = steady] {
        is_busy_ = false;
        // With an old archive to go through, a store makes summaries for half of the time.
        const Duration ended = host_.steady_time();
        if (!made_.empty() && !unfinished->empty())
          resting_until_ = ended + std::min(ended - began, rest_after_making_max);
        if (!made_.empty() || !unfinished->empty()) next_look_ = {};
        urgent_.merge(*unfinished);
        pages_waiting_ = 0;
        unfit_.clear();
        does_another_need_room_ = false;
        for (const auto& [family, progress] : progress_) {
          if (ended < progress.unfit_until || !files_.unreadable_pages(family).empty()) unfit_.insert(family);
          does_another_need_room_ |= progress.needs_room;
          summarized_[family] = progress.summarized;
          pages_waiting_ = std::max(pages_waiting_, progress.pages_waiting);
          if (progress.has_all && duties_.contains(family) && duties_[family] == progress.is_keeper)
            whole_families_.insert(family);
        }
      });
}

}  // namespace meridian::store
