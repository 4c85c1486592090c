#include "archive/receipts/trail_keeper.hpp"

#include "archive/record_file.hpp"
#include "base/log.hpp"

namespace meridian::archive {
namespace {

const char* const trails_file = "trails";
constexpr std::uint8_t trails_format = 1;
// A power cut forgets what came since the last saving. A store's new run is saved at once.
constexpr Duration between_mark_savings = 1s;
constexpr Duration between_late_write_savings = 200ms;
constexpr Duration between_trail_loadings = 5s;

}  // namespace

TrailKeeper::TrailKeeper(node::Host& host)
    : host_(host), worker_(host.make_worker("trails", 1, node::Priority::normal)) {
  load();
}

void TrailKeeper::load() {
  is_busy_ = true;
  const auto loaded = std::make_shared<std::optional<Trails>>();
  worker_.submit(
      [loaded, &disk = host_.disk()] {
        try {
          const Stored<Trails> stored = read_record_file<Trails>(disk, trails_file, trails_format);
          if (stored.read_failure.empty()) *loaded = stored.content.value_or(Trails{});
        } catch (const Error& error) {
          log::warn("can't vouch for the stores' disks: {}", error.what());
        }
      },
      [this, loaded](Instant now) {
        is_busy_ = false;
        next_loading_ = host_.steady_time() + between_trail_loadings;
        is_loaded_ = loaded->has_value();
        trails_.add(loaded->value_or(Trails{}));
        answer();
        on_wake(now);
      });
}

void TrailKeeper::on_trails(Instant now, NodeId store, const Trails& trails) {
  const bool has_new_run = std::ranges::any_of(trails.of(store).runs, [&](Mark mark) {
    return std::ranges::count(trails_.of(store).runs, mark.run, &Mark::run) == 0;
  });
  has_late_write_ |= !trails.news_for(trails_).empty();
  const Duration due = has_new_run       ? Duration{}
                       : has_late_write_ ? late_writes_wait_until_
                                         : marks_wait_until_;
  next_saving_ = std::min(due, next_saving_.value_or(due));
  trails_.add(trails);
  is_answered_.try_emplace(store, false);
  answer();
  on_wake(now);
}

void TrailKeeper::answer() {
  for (auto& [store, is_answered] : is_answered_) {
    if (is_loaded_ && !std::exchange(is_answered, true)) host_.send({Role::store, store}, trails_);
  }
}

void TrailKeeper::on_wake(Instant now) {
  if (is_busy_) return;
  if (const Duration wait = next_loading_ - host_.steady_time(); !is_loaded_)
    return wait > Duration{0} ? host_.wake_by(now + wait) : load();
  if (!next_saving_) return;
  if (const Duration wait = *next_saving_ - host_.steady_time(); wait > Duration{0})
    return host_.wake_by(now + wait);
  is_busy_ = true;
  marks_wait_until_ = host_.steady_time() + between_mark_savings;
  if (std::exchange(has_late_write_, false))
    late_writes_wait_until_ = host_.steady_time() + between_late_write_savings;
  next_saving_.reset();
  worker_.submit(
      [&disk = host_.disk(), trails = trails_] {
        try {
          write_record_file(disk, trails_file, trails_format, trails);
        } catch (const DiskError& error) {
          log::warn("{}", error.what());
        }
      },
      [this](Instant when) {
        is_busy_ = false;
        on_wake(when);
      });
}

}  // namespace meridian::archive
