#include "store/coverage/origins.hpp"

#include <ranges>

#include "archive/quorum.hpp"
#include "archive/record_file.hpp"
#include "base/log.hpp"
#include "site/groups.hpp"
#include "store/coverage/markers.hpp"
#include "store/jobs.hpp"
#include "store/unusable_files.hpp"

namespace meridian::store {
namespace {

const char* const origin_file = "origin";
constexpr Duration between_counts = 2s;  // A backup that is younger than this may go unnoticed.
// By so many counts, what the other stores have on their disks can trail what an estimator has heard.
constexpr std::uint64_t sightings_trail_by = 2;
constexpr std::uint64_t any_count = std::numeric_limits<std::uint64_t>::max();
constexpr Duration others_awaited_for = 3s;
constexpr Duration origin_retry_after = 1s;
constexpr std::size_t wipes_max = 10'000;
constexpr std::size_t stepping_runs_max = 1000;  // A sighting of an earlier one makes the disk look old.

// A log doesn't count: it can reach the disk before this file does.
bool is_of_the_archive(const std::string& name) {
  return name.ends_with(".segment") || name.ends_with(".page") || name == "expired";
}

bool is_ahead_of(const archive::Sighting& sighting, const Origin& origin) {
  if (sighting.run == origin.run || sighting.count < origin.count_at_start) return false;
  const auto includes_it = [&](const archive::Sighting& last) {
    return last.run == sighting.run && last.steps >= sighting.steps;
  };
  return sighting.count > origin.count_at_start ||
         (sighting.steps > 0 && std::ranges::none_of(origin.steps, includes_it));
}

archive::Sighting take_step(NodeId store, Origin& origin) {
  std::vector<archive::Sighting>& steps = origin.steps;
  const std::uint64_t taken = steps.empty() ? 0 : steps.back().steps;
  if (!steps.empty() && steps.back().run == origin.run) steps.pop_back();
  if (steps.size() == stepping_runs_max) steps.erase(steps.begin());
  return steps.emplace_back(store, origin.run, origin.count, taken + 1);
}

}  // namespace

const Voucher* Wipe::voucher_of(NodeId store) const {
  const auto found = std::ranges::find(vouchers, store, &Voucher::store);
  return found != vouchers.end() ? &*found : nullptr;
}

// A saved item had three copies, so it is gone only if three of these stores held it and none has brought it
// back. Each of the three has then no voucher, or was given the item after its backup.
archive::Window Wipe::lost_from(std::size_t shards) const {
  archive::Window from = until;
  for (const Voucher& voucher : vouchers) from = std::min(from, voucher.whole_until);
  for (std::size_t shard = 0; shard < shards; ++shard) {
    std::vector<archive::Window> lack_from;
    for (const NodeId store : stores) {
      const Voucher* voucher = voucher_of(store);
      lack_from.push_back(
          voucher != nullptr && shard < voucher->gained_from.size() ? voucher->gained_from[shard] : 0);
    }
    std::ranges::sort(lack_from);
    from = std::min(from, lack_from.at(archive::copies - 1));
  }
  return std::max<archive::Window>(from, 0);
}

Origins::Origins(node::Host& host, const site::SitePtr& site)
    : host_(host),
      site_(site),
      worker_(host.make_worker("origin", 1, node::Priority::normal)),
      started_(host.steady_time()) {}

void Origins::load() {
  run_job(
      worker_,
      [&disk = host_.disk(), site = site_, self = host_.self(), fresh = Origin{host_.random()}]() mutable {
        auto [kept, is_damaged, read_failure] =
            archive::read_record_file<Origin>(disk, origin_file, Origin::file_format);
        if (kept) return *kept;
        const std::vector<std::string> names = disk.list();
        fresh.is_new = std::ranges::none_of(names, is_of_the_archive);
        // With its record damaged, it mustn't pass for a disk of an earlier release, which has none.
        if (is_damaged) fresh.began_with = {fresh.disk};
        fresh.started_behind = fresh.is_new && !is_damaged && has_run(*site, self, KeptRecord::origin);
        return fresh;
      },
      [this](Instant now, Result<Origin>& result) {
        is_busy_ = false;
        start_failure_ = result.error;
        if (!result.value) return log::warn("can't read the store's folder: {}", result.error);
        own_ = *std::move(result.value);
        own_.run = host_.random();
        own_.count_at_start = own_.count;
        own_.has_caught_up = own_.was_behind_earlier = own_.caught_up_unheard = false;
        heard_count_at_start_ = own_.heard_count;
        own_.whole_until = own_.heard_whole_until = 0;  // So release 0.3 vouches for nothing by this disk.
        std::erase_if(own_.steps, [&](const archive::Sighting& step) { return step.count != own_.count; });
        is_loaded_ = true;
        is_saved_ = false;
        next_try_at_ = {};
        for (const archive::Sighting& sighting : std::exchange(heard_of_self_, {})) heed_estimator(sighting);
        for (const auto& [store, origin] : others_) take_news(store, origin);
        judge(now);
        tell();
        host_.wake_by(now);
      });
}

void Origins::on_tick(Instant now, bool is_caught_up) {
  if (is_loaded_ && is_retired()) return;
  if (is_caught_up && !own_.has_caught_up) {
    judge(now);
    caught_up_at_ = now;
    caught_up_beside_.insert(own_.run);
    for (const auto& [store, origin] : others_) {
      if (!origin.has_caught_up) caught_up_beside_.insert(origin.run);
      if (own_.is_new) own_.began_with.push_back(origin.disk);
    }
    own_.has_caught_up = true;
    own_.is_new = false;
    on_news();
  }
  tell();
  if (host_.steady_time() >= next_count_at_) is_saved_ = false;
  if (is_busy_ || (is_loaded_ && is_saved_) || host_.steady_time() < next_try_at_) return;
  is_busy_ = is_saved_ = true;
  next_try_at_ = host_.steady_time() + origin_retry_after;
  is_loaded_ ? save() : load();
}

void Origins::save() {
  const bool counts = own_.has_caught_up;
  Origin next = own_;
  if (counts) {
    next.count = std::max(own_.count, highest_heard_) + 1;
    next.started_behind = false;
  }
  const archive::Sighting reached =
      counts ? archive::Sighting{host_.self(), next.run, next.count} : take_step(host_.self(), next);
  const bool is_heard = own_.started_behind ? counts : has_estimator_linked_;
  if (is_heard) next.heard_count = next.count;
  next_count_at_ = host_.steady_time() + between_counts;
  run_job(
      worker_,
      [&disk = host_.disk(), next, site = site_, self = host_.self(),
       marks = counts && !has_saved_catch_up_] {
        return unless_unusable([&] {
          archive::write_record_file(disk, origin_file, Origin::file_format, next);
          if (marks) mark_as_run(*site, self, KeptRecord::origin);
          return true;
        });
      },
      [this, next, reached, is_heard](Instant, const Result<bool>& written) {
        has_saved_catch_up_ |= next.has_caught_up;
        is_busy_ = false;
        is_saved_ &= written.value.has_value();
        if (written.value) next_try_at_ = {};
        if (!written.value.value_or(false)) return;
        own_.count = next.count;
        own_.steps = next.steps;
        own_.heard_count = next.heard_count;
        for (auto& [store, told] : told_) told = false;
        tell();
        if (!is_heard) return;
        for (const NodeId estimator : site_->nodes_with(Role::estimator))
          host_.send({Role::estimator, estimator}, reached);
      });
}

void Origins::on_link_up(NodeId store) {
  told_[store] = false;
  tell();
}

void Origins::on_link_down(NodeId store) {
  told_.erase(store);
  others_.erase(store);
}

void Origins::on_message(Instant now, NodeId store, Origin origin) {
  for (const Wipe& wipe : origin.wipes) {
    if (wipe.until < 0 || wipe.until > archive::window_end || wipe.stores.size() < archive::copies)
      throw Malformed("a loss makes no sense");
  }
  if (is_loaded_) take_news(store, origin);
  if (!others_.contains(store)) told_[store] = false;
  others_[store] = std::move(origin);
  if (is_loaded_) judge(now);
  tell();
}

void Origins::take_news(NodeId store, const Origin& origin) {
  // Nobody here follows what a disk of release 0.3 gains, so its backups are told that they may lack
  // anything.
  if (std::ranges::none_of(own_.gains, [&](const archive::Gain& gain) {
        return gain.disk == origin.disk && gain.count == any_count;
      }))
    own_.gains.push_back({origin.disk, any_count, 0});
  for (const Wipe& wipe : origin.wipes) add(wipe);
  for (const archive::Sighting& sighting : origin.sightings) {
    heed(sighting);
    if (sighting.store != host_.self() || !is_ahead_of(sighting, own_)) continue;
    is_behind_by_stores_ = true;
    if (std::exchange(own_.was_behind_earlier, false)) on_news();
  }
  if (origin.count > 0) note(own_.sightings, {store, origin.run, origin.count});
  if (!origin.steps.empty()) note(own_.sightings, origin.steps.back());
}

void Origins::on_sighting(Instant now, const archive::Sighting& sighting) {
  if (is_retired()) return;
  if (!is_loaded_) {
    if (sighting.store == host_.self()) note(heard_of_self_, sighting);
    return;
  }
  heed_estimator(sighting);
  judge(now);
  tell();
}

void Origins::heed(const archive::Sighting& sighting) {
  if (sighting.store != host_.self()) return;
  highest_heard_ = std::max(highest_heard_, sighting.count);
  if (is_ahead_of(sighting, own_)) note_behind();
}

void Origins::heed_estimator(const archive::Sighting& sighting) {
  heed(sighting);
  if (sighting.store != host_.self() || sighting.run == own_.run ||
      sighting.count <= heard_count_at_start_ + sightings_trail_by ||
      heard_count_at_start_ == own_.count_at_start || is_behind_by_stores_ ||
      std::exchange(own_.was_behind_earlier, true))
    return;
  note_behind();
  on_news();
}

void Origins::note_behind() {
  if (std::exchange(own_.started_behind, true)) return;
  log::warn("its disk is empty, or older than when it last ran");
  on_news();
}

// The store itself may not have heard yet what this one has. Others' sightings won't do: they may be of a
// later run than the one that this store last heard.
bool Origins::started_behind(NodeId store, const Origin& origin) const {
  return origin.started_behind || std::ranges::any_of(own_.sightings, [&](const archive::Sighting& sighting) {
           return sighting.store == store && is_ahead_of(sighting, origin);
         });
}

const Origin* Origins::origin_of(NodeId store) const {
  return store == host_.self() ? &own_ : others_.contains(store) ? &others_.at(store) : nullptr;
}

void Origins::judge(Instant now) {
  if (is_retired()) return;
  std::set<NodeId> behind;
  for (const NodeId store : site_->nodes_with(Role::store)) {
    if (const Origin* origin = origin_of(store); origin != nullptr && started_behind(store, *origin))
      behind.insert(store);
  }
  const auto is_new = [](const auto& other) { return other.second.is_new; };
  if (own_.empty_until != Instant{}) judge_upgrade();
  if (behind.empty() && !own_.is_new && std::ranges::none_of(others_, is_new)) return;
  for (const site::Shard& shard : site_->shards) {
    // A newcomer that has never caught up is empty by right while the store before it is there.
    std::vector<NodeId> holders = archive::possible_holders(shard);
    if (shard.handover && site_->find_node(shard.handover->from) != nullptr &&
        !behind.contains(shard.handover->to))
      std::erase(holders, shard.handover->to);
    std::ranges::sort(holders);
    const auto is_still_behind = [&](NodeId store, const Origin& origin) {
      return behind.contains(store) && !origin.has_caught_up;
    };
    wipe_if_three(now, holders, is_still_behind);
    wipe_if_three(now, holders, [](NodeId, const Origin& origin) { return origin.was_behind_earlier; });
    wipe_if_three(caught_up_at_, holders, [&](NodeId store, const Origin& origin) {
      return behind.contains(store) && caught_up_beside_.contains(origin.run);
    });
    for (const NodeId member : holders) {
      const Origin* witness = origin_of(member);
      if (witness == nullptr || witness->is_new) continue;
      wipe_if_three(now, holders, [&](NodeId store, const Origin& origin) {
        return is_still_behind(store, origin) ||
               (origin.is_new && std::ranges::count(witness->began_with, origin.disk) == 0);
      });
    }
  }
}

// Empty disks catch up only once all their peers are there, so of those that were lost together, each was
// still empty when the first had caught up. On a new site all were.
void Origins::judge_upgrade() {
  const Instant time = own_.empty_until;
  const auto was_empty = [&](NodeId, const Origin& origin) {
    return origin.empty_from <= time && time <= origin.empty_until;
  };
  const auto was_older = [&](NodeId store) {
    const Origin* origin = origin_of(store);
    // One that began beside others' disks did so after the upgrade.
    return origin != nullptr && !origin->is_new && origin->began_with.empty() &&
           origin->empty_until < own_.empty_from;
  };
  for (const site::Shard& shard : site_->shards) {
    std::vector<NodeId> members = shard.stores;
    std::ranges::sort(members);
    if (std::ranges::any_of(members, was_older)) wipe_if_three(time, members, was_empty, &Origin::disk);
  }
}

std::set<NodeId> Origins::still_behind() const {
  std::set<NodeId> stores;
  for (const auto& [store, origin] : others_) {
    if (started_behind(store, origin) && !origin.has_caught_up) stores.insert(store);
  }
  return stores;
}

// Frames come a little ahead of their time.
archive::Window Origins::end_of_loss_at(Instant time) const {
  return archive::window_of(site_->settings.rate.nearest(time + 1s)) + 1;
}

void Origins::wipe_if_three(Instant now, const std::vector<NodeId>& holders,
                            const std::function<bool(NodeId, const Origin&)>& has_lost,
                            std::uint64_t Origin::* named_by) {
  Wipe wipe{end_of_loss_at(now)};
  archive::MachineCount machines(*site_);  // A newcomer can be beside the store that it took over from.
  for (const NodeId store : holders) {
    const Origin* origin = origin_of(store);
    if (origin == nullptr || !has_lost(store, *origin)) continue;
    wipe.stores.push_back(store);
    machines.add(store);
    wipe.id ^= origin->*named_by;
  }
  if (!machines.enough()) return;
  if (std::ranges::count(own_.wipes, wipe.id, &Wipe::id) > 0) return;
  log::warn("{} stores of a shard have empty or old disks at once: saved frames may be lost",
            wipe.stores.size());
  add(wipe);
}

void Origins::add(const Wipe& wipe) {
  const auto known = std::ranges::find(own_.wipes, wipe.id, &Wipe::id);
  if (known == own_.wipes.end()) {
    if (own_.wipes.size() == wipes_max) return;
    own_.wipes.push_back(wipe);
    return on_news();
  }
  bool is_news = wipe.until > known->until;
  known->until = std::max(known->until, wipe.until);
  for (const Voucher& voucher : wipe.vouchers) {
    if (known->voucher_of(voucher.store) != nullptr) continue;
    known->vouchers.push_back(voucher);
    is_news = true;
  }
  if (is_news) on_news();
}

void Origins::on_news() {
  is_saved_ = false;
  for (auto& [store, told] : told_) told = false;
}

void Origins::tell() {
  if (!is_loaded_ || is_retired()) return;
  own_.heard_runs.clear();
  for (const auto& [store, origin] : others_) own_.heard_runs.push_back(origin.run);
  for (auto& [store, told] : told_) {
    if (!std::exchange(told, true)) host_.send({Role::store, store}, own_);
  }
}

// One that has heard this run has judged it, and told of any loss in the same message.
bool Origins::awaits_others() const {
  const auto has_heard = [&](const Origin& other) {
    return std::ranges::count(other.heard_runs, own_.run) > 0;
  };
  return !is_retired() && !own_.has_caught_up && host_.steady_time() < started_ + others_awaited_for &&
         std::ranges::count_if(std::views::values(others_), has_heard) + 1 <
             std::ssize(site::fellows_of(*site_, host_.self(), Role::store));
}

WindowSet Origins::wiped(const std::optional<WindowSet>& doubted) const {
  WindowSet windows;
  for (const Wipe& wipe : own_.wipes) {
    const archive::WindowSpan span{wipe.lost_from(site_->shards.size()), wipe.until};
    if (span.from < span.until && (!doubted || doubted->overlaps(span))) windows.add(span);
  }
  return windows;
}

}  // namespace meridian::store
