#include "store/origins.hpp"

#include "archive/quorum.hpp"
#include "base/log.hpp"
#include "store/jobs.hpp"
#include "store/record_file.hpp"

namespace meridian::store {
namespace {

const char* const file_name = "origin";
constexpr std::uint8_t current_format = 1;
constexpr Duration others_awaited_for = 3s;
constexpr Duration retry_after = 1s;
constexpr std::size_t wipes_max = 10'000;

// A log doesn't count: it can reach the disk before this file does.
bool is_of_the_archive(const std::string& name) {
  return name.ends_with(".segment") || name.ends_with(".page") || name == "expired";
}

}  // namespace

Origins::Origins(node::Host& host, const site::SitePtr& site)
    : host_(host),
      site_(site),
      worker_(host.make_worker("origin", 1, node::Priority::normal)),
      started_(host.steady_time()) {}

void Origins::load() {
  run_job(
      worker_,
      [&disk = host_.disk(), fresh = Origin{host_.random()}]() mutable {
        const std::optional<Origin> kept = read_record_file<Origin>(disk, file_name, current_format);
        if (kept) return *kept;
        fresh.is_new = std::ranges::none_of(disk.list(), is_of_the_archive);
        return fresh;
      },
      [this](Instant now, Result<Origin>& result) {
        is_busy_ = false;
        if (!result.value) return log::warn("can't read the store's folder: {}", result.error);
        own_ = *std::move(result.value);
        was_new_ = own_.is_new;
        is_loaded_ = true;
        is_saved_ = false;
        next_try_at_ = {};
        for (const auto& [store, origin] : others_)
          std::ranges::for_each(origin.wipes, [&](const Wipe& wipe) { add(wipe); });
        judge(now);
        tell();
        host_.wake_by(now);
      });
}

void Origins::on_tick(Instant now, bool is_caught_up) {
  if (own_.is_new && is_caught_up) {
    judge(now);
    own_.is_new = false;
    for (const auto& [store, origin] : others_) own_.began_with.push_back(origin.disk);
    on_news();
  }
  tell();
  if (is_busy_ || (is_loaded_ && is_saved_) || host_.steady_time() < next_try_at_) return;
  is_busy_ = is_saved_ = true;
  next_try_at_ = host_.steady_time() + retry_after;
  if (!is_loaded_) return load();
  run_job(
      worker_,
      [&disk = host_.disk(), origin = own_] {
        unless_unusable([&] { write_record_file(disk, file_name, current_format, origin); });
        return true;
      },
      [this](Instant, const Result<bool>& result) {
        is_busy_ = false;
        is_saved_ &= result.value.has_value();
        if (result.value) next_try_at_ = {};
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
    if (wipe.span.from < 0 || wipe.span.until > archive::window_end)
      throw Malformed("a loss names no windows");
    if (is_loaded_) add(wipe);
  }
  others_[store] = std::move(origin);
  if (is_loaded_) judge(now);
  tell();
}

void Origins::judge(Instant now) {
  const auto origin_of = [&](NodeId store) -> const Origin* {
    return store == host_.self() ? &own_ : others_.contains(store) ? &others_.at(store) : nullptr;
  };
  for (const site::Shard& shard : site_->shards) {
    // A newcomer is empty by right while the store before it is there.
    std::vector<NodeId> holders = archive::possible_holders(shard);
    if (shard.handover && site_->find_node(shard.handover->from) != nullptr)
      std::erase(holders, shard.handover->to);
    std::ranges::sort(holders);
    for (const NodeId member : holders) {
      const Origin* witness = origin_of(member);
      if (witness == nullptr || witness->is_new) continue;
      // Frames come a little ahead of their time.
      Wipe wipe{{0, archive::window_of(site_->settings.rate.nearest(now + 1s)) + 1}};
      for (const NodeId store : holders) {
        const Origin* origin = origin_of(store);
        if (origin == nullptr || !origin->is_new || std::ranges::count(witness->began_with, origin->disk) > 0)
          continue;
        wipe.stores.push_back(store);
        wipe.id ^= origin->disk;
      }
      if (wipe.stores.size() >= archive::copies && std::ranges::count(own_.wipes, wipe.id, &Wipe::id) == 0) {
        log::warn("{} stores of a shard have empty disks at once: saved frames may be lost",
                  wipe.stores.size());
        add(wipe);
      }
    }
  }
}

void Origins::add(const Wipe& wipe) {
  const auto known = std::ranges::find(own_.wipes, wipe.id, &Wipe::id);
  if (known == own_.wipes.end()) {
    if (own_.wipes.size() == wipes_max) return;
    own_.wipes.push_back(wipe);
    if (!was_new_ && !wipe.made_good && std::ranges::count(wipe.stores, host_.self()) > 0)
      outlasted_.push_back(wipe);
  } else if (wipe.span.until > known->span.until || (wipe.made_good && !known->made_good)) {
    known->span.until = std::max(known->span.until, wipe.span.until);
    known->made_good |= wipe.made_good;
  } else {
    return;
  }
  on_news();
}

void Origins::on_copied(archive::Window newest_at_start) {
  for (Wipe wipe : std::exchange(outlasted_, {})) {
    // This disk may be a backup, and knows nothing of what came after it.
    add({{newest_at_start, wipe.span.until}, host_.random()});
    wipe.made_good = true;
    add(wipe);
  }
}

void Origins::on_news() {
  is_saved_ = false;
  for (auto& [store, told] : told_) told = false;
}

void Origins::tell() {
  if (!is_loaded_ || !site_->allows(site::Release::v0_3)) return;
  for (auto& [store, told] : told_) {
    if (!std::exchange(told, true)) host_.send({Role::store, store}, own_);
  }
}

bool Origins::awaits_others() const {
  return own_.is_new && site_->allows(site::Release::v0_3) &&
         host_.steady_time() < started_ + others_awaited_for &&
         others_.size() + 1 < site_->nodes_with(Role::store).size();
}

WindowSet Origins::wiped() const {
  WindowSet windows;
  for (const Wipe& wipe : own_.wipes) {
    if (!wipe.made_good) windows.add(wipe.span);
  }
  return windows;
}

}  // namespace meridian::store
