// The part of Repair that finds the windows in which the stores differ.

#include "store/repair/repair.hpp"

namespace meridian::store {
namespace {

constexpr Duration sealed_after = 6s;  // By then every working store has sealed a window.
constexpr Duration recent_for = 60s;
constexpr Window cut_short_by_a_stop = 2;  // How many windows to either side of the last that was sealed.

std::set<NodeId> damaged_among(const std::map<NodeId, const archive::WindowSummary*>& summaries) {
  std::set<NodeId> damaged;
  for (const auto& [store, summary] : summaries) {
    if (summary->damaged) damaged.insert(store);
  }
  return damaged;
}

}  // namespace

void Repair::outline(Instant now) {
  Pass& pass = *pass_;
  Writer circumstances(pass.progress.circumstances);
  for (const auto& [store, roll] : pass.present) {
    circumstances(store);
    for (const archive::ShardStanding& shard : roll.shards) circumstances(shard.caught_up);
  }
  for (const Duty& duty : pass.duties) circumstances(duty.keeps_copy, duty.catching_up, duty.relieves);
  const bool afresh = pass.progress.circumstances != progress_.circumstances ||
                      std::ranges::any_of(pass.duties, &Duty::catching_up);
  ask_present<archive::Outline>(
      now, [&](NodeId store) { return archive::AskOutline{0, afresh ? 0 : progress_.changes[store]}; },
      [this, afresh, unfinished = progress_.unfinished_pages](Instant when, const auto& outlines) {
        std::optional<Instant> retention_time;
        for (const auto& [store, outline] : outlines) {
          const auto makes_sense = [&](const archive::WindowSummary& page) {
            return page.shards.size() == standing_.size() && page.window >= 0 &&
                   page.window < archive::window_end;
          };
          if (!std::ranges::all_of(outline.pages, makes_sense)) return abandon_pass();
          pass_->progress.changes[store] = outline.changes;
          if (outline.retention_time)
            retention_time = std::min(*outline.retention_time, retention_time.value_or(Instant::max()));
        }
        if (retention_time) keeper_.clock().start_from(*retention_time);
        weigh_expired(outlines);
        std::set<Window> pages = pages_to_survey(outlines, afresh);
        if (afresh) {
          std::erase_if(settled_, [&](const auto& settled) {
            return !pages.contains(archive::page_start(settled.first.first));
          });
        } else {
          pages.insert(unfinished.begin(), unfinished.end());
        }
        for (const Window page : pages) pass_->to_survey.push_back({page, page + archive::page_windows});
        next_difference(when);
      });
}

// What holds of whole pages holds of each of their windows, so the same tests serve. But an outline of
// changes leaves out the stores whose page is as it was.
std::set<Window> Repair::pages_to_survey(const std::map<NodeId, archive::Outline>& outlines,
                                         bool all_are_listed) const {
  std::map<Window, Summaries> listed;
  for (const auto& [store, outline] : outlines) {
    for (const archive::WindowSummary& page : outline.pages) listed[page.window][store] = &page;
  }
  std::set<Window> pages;
  for (const auto& [page, summaries] : listed) {
    bool surveys = !all_are_listed || !damaged_among(summaries).empty();
    for (std::size_t shard = 0; shard < standing_.size() && !surveys; ++shard) {
      const Duty& duty = pass_->duties[shard];
      surveys = duty.relieves || may_have_surplus(shard, summaries) ||
                ((duty.catching_up || duty.keeps_copy) && !needs_nothing(shard, summaries, {}));
    }
    if (surveys) pages.insert(page);
  }
  return pages;
}

void Repair::survey_next(Instant now) {
  const auto [from, until] = pass_->to_survey.front();
  ask_present<archive::SurveyReply>(now, archive::Survey{0, from, until},
                                    [this](Instant when, auto& replies) {
                                      archive::WindowSpan& span = pass_->to_survey.front();
                                      Window next = span.until;
                                      std::map<Window, Summaries> windows;
                                      for (const auto& [store, reply] : replies) {
                                        next = std::min(next, reply.next);
                                        for (const archive::WindowSummary& summary : reply.windows) {
                                          if (summary.shards.size() != standing_.size())
                                            return abandon_pass();
                                          windows[summary.window][store] = &summary;
                                        }
                                      }
                                      span.from = next;
                                      if (span.from == span.until) pass_->to_survey.pop_front();
                                      for (const auto& [window, summaries] : windows) {
                                        if (window < next) compare_window(when, window, summaries);
                                      }
                                      next_difference(when);
                                    });
}

bool Repair::held_by_three(std::size_t shard, const std::vector<NodeId>& holders) const {
  archive::MachineCount machines(*site_);
  for (const NodeId store : holders) {
    if (archive::is_member(site_->shards[shard], store)) machines.add(store);
  }
  return machines.enough();
}

bool Repair::is_conclusive(std::size_t shard, const std::vector<NodeId>& holders,
                           const std::set<NodeId>& any_holders, const std::set<NodeId>& damaged) const {
  if (!held_by_three(shard, holders)) return false;
  // Releases before 0.3 let a shard catch up without a store that had left it with a last copy.
  const auto is_outsider_with_another = [&](NodeId store) {
    return !archive::is_member(site_->shards[shard], store) && std::ranges::count(holders, store) == 0;
  };
  if (std::ranges::any_of(any_holders, is_outsider_with_another)) return false;
  std::vector<NodeId> lack_the_rest;
  for (const auto& [store, roll] : pass_->present) {
    const bool sure = roll.shards[shard].caught_up && !damaged.contains(store) &&
                      !(store == host_.self() && pass_->duties[shard].rehearses);
    if (sure && (!any_holders.contains(store) || std::ranges::count(holders, store) > 0))
      lack_the_rest.push_back(store);
  }
  return held_by_three(shard, lack_the_rest);
}

bool Repair::needs_nothing(std::size_t shard, const Summaries& summaries,
                           const std::set<NodeId>& damaged) const {
  std::map<Fingerprint, std::vector<NodeId>> holders;
  std::set<NodeId> any_holders;
  for (const auto& [store, summary] : summaries) {
    if (summary->shards[shard] == Fingerprint{}) continue;
    holders[summary->shards[shard]].push_back(store);
    any_holders.insert(store);
  }
  const auto is_safe = [&](const auto& version) {
    return std::ranges::count(version.second, host_.self()) > 0 || held_by_three(shard, version.second);
  };
  const auto concludes = [&](const auto& version) {
    return is_conclusive(shard, version.second, any_holders, damaged);
  };
  return std::ranges::all_of(holders, is_safe) || std::ranges::any_of(holders, concludes);
}

bool Repair::may_have_surplus(std::size_t shard, const Summaries& summaries) const {
  const auto holds_some = [&](NodeId store) {
    const auto summary = summaries.find(store);
    return summary != summaries.end() && summary->second->shards[shard] != Fingerprint{};
  };
  return holds_some(host_.self()) && !surplus_.three_ahead(shard, holds_some).empty();
}

// What repair has copied is the same as its source. A stand-in's parts of blocks are like nobody else's, and
// aren't worth a listing.
void Repair::suspect_surplus(Window window, const Summaries& summaries) {
  Bytes holdings;
  for (std::size_t shard = 0; shard < standing_.size(); ++shard) {
    if (!may_have_surplus(shard, summaries)) continue;
    const Fingerprint own = summaries.at(host_.self())->shards[shard];
    const auto is_alike = [&](const auto& summary) { return summary.second->shards[shard] == own; };
    if (std::ranges::count_if(summaries, is_alike) == 1) continue;
    for (const auto& [store, summary] : summaries)
      Writer{holdings}(store, summary->shards[shard], summary->damaged);
  }
  if (!holdings.empty() && !surplus_.suspect(window, archive::fingerprint_of(holdings)))
    leave_unfinished(window);
}

Fingerprint Repair::holdings_of(std::size_t shard, const Summaries& summaries) const {
  Bytes holdings;
  Fingerprint own;
  for (const auto& [store, summary] : summaries) {
    if (store == host_.self()) {
      own = summary->shards[shard];
    } else if (summary->shards[shard] != Fingerprint{}) {
      Writer{holdings}(store, summary->shards[shard]);
    }
  }
  Writer{holdings}(own, archive::possible_holders(site_->shards[shard]));
  return archive::fingerprint_of(holdings);
}

bool Repair::was_rehearsed(Comparisons::Place place, Fingerprint holdings) {
  const auto rehearsed = rehearsed_.extract(place);
  if (rehearsed && rehearsed.mapped() == holdings) keeper_.comparisons().add(place, holdings);
  return keeper_.comparisons().has(place, holdings);
}

void Repair::compare_window(Instant now, Window window, const Summaries& summaries) {
  if (!keeper_.is_kept(window)) {
    // It will count as caught up without this window, which the others may not have deleted yet.
    if (std::ranges::any_of(pass_->duties, &Duty::catching_up))
      segment_store_.expired().add(WindowSet::of(window));
    return leave_unfinished(window);
  }
  const std::set<NodeId> damaged = damaged_among(summaries);
  const bool damaged_here = damaged.contains(host_.self());
  const auto window_at = [&](Instant time) { return archive::window_of(site_->settings.rate.nearest(time)); };
  // Windows far ahead are what a wrong clock left.
  const bool is_recent = window >= window_at(now - recent_for) && window <= window_at(now + recent_for);
  const bool settled_down =
      (!is_recent || window < window_at(now - sealed_after)) && !open_.has_unsealed(window);
  if (!settled_down || !damaged.empty()) leave_unfinished(window);
  if (settled_down) suspect_surplus(window, summaries);
  // Only once: backfill may keep the window unsealed for minutes, and it would be copied again and again.
  const auto is_owed = [&](std::size_t shard) {
    const Duty& duty = pass_->duties[shard];
    return window <= duty.compares_through && standing_[shard].whole_among != duty.members_present;
  };
  // The rest is no more than what live frames would have brought, and a store can't catch up without it.
  const bool is_history =
      !is_recent && !damaged_here && std::abs(window - keeper_.newest_at_start()) > cut_short_by_a_stop;
  const bool may_write_off = damaged_here && !segment_store_.losses().contains(window);
  Difference difference{window, {}, {}, is_history, may_write_off};

  for (std::size_t shard = 0; shard < standing_.size(); ++shard) {
    Duty& duty = pass_->duties[shard];
    if (!duty.member) continue;
    if (!damaged.empty()) {
      difference.writes_off_damage &= covers(shard, damaged);
      duty.catching_up &= may_catch_up(shard, damaged);
      expect_verdict(now, window, shard, damaged);
    }
    if (!(duty.catching_up || (damaged_here && (settled_down || pass_->seals_first)) ||
          (duty.keeps_copy && (settled_down || is_owed(shard)))))
      continue;
    if (!damaged_here && needs_nothing(shard, summaries, damaged)) {
      settled_.erase({window, shard});
      continue;
    }
    const Fingerprint holdings = holdings_of(shard, summaries);
    if (duty.others_caught_up && damaged.empty()) {
      const Comparisons::Place place{window, shard};
      if (was_rehearsed(place, holdings)) {
        // It needn't be compared again while one of the others is away, either.
        settle(window, shard, holdings);
        continue;
      }
      if (duty.rehearses && settled_down && keeper_.comparisons().has_room_for(place)) {
        difference.shards[shard] = holdings;
        difference.rehearsed.insert(shard);
        leave_unfinished(window);
      }
    }
    const auto settled = settled_.find({window, shard});
    // A note may be from when three others' copies sufficed.
    const bool needs_own_copy = may_write_off && !covers(shard, damaged);
    if (settled == settled_.end() || settled->second != holdings || needs_own_copy)
      difference.shards[shard] = holdings;
  }
  difference.is_widely_damaged =
      may_write_off && !difference.writes_off_damage && (settled_down || pass_->seals_first);
  pass_->could_write_off |= difference.writes_off_damage;
  difference.writes_off_damage &= pass_->seals_first;
  if (!difference.shards.empty() || difference.writes_off_damage || difference.is_widely_damaged) {
    pass_->differences.push_back(std::move(difference));
  } else if (is_history && settled_down) {
    relieve(window, summaries);
  }
}

}  // namespace meridian::store
