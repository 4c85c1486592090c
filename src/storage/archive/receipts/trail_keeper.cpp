#include "archive/receipts/trail_keeper.hpp"

#include "archive/record_file.hpp"
#include "base/log.hpp"

namespace meridian::archive {
namespace {

const char* const trails_file = "trails";
constexpr std::uint8_t trails_format = 1;
constexpr Duration between_trail_savings = 1500ms;  // A little less than between a store's marks.

}  // namespace

TrailKeeper::TrailKeeper(node::Host& host)
    : host_(host), worker_(host.make_worker("trails", 1, node::Priority::normal)) {
  const auto loaded = std::make_shared<std::optional<Trails>>();
  worker_.submit(
      [loaded, &disk = host.disk()] {
        try {
          *loaded = read_record_file<Trails>(disk, trails_file, trails_format).content.value_or(Trails{});
        } catch (const Error& error) {
          log::warn("can't vouch for the stores' disks: {}", error.what());
        }
      },
      [this, loaded](Instant) {
        is_loaded_ = loaded->has_value();
        trails_.add(loaded->value_or(Trails{}));
        answer();
        if (has_new_run_) save_if_due();
      });
}

void TrailKeeper::on_trails(NodeId store, const Trails& trails) {
  for (const Mark mark : trails.of(store).runs)
    has_new_run_ |= std::ranges::count(trails_.of(store).runs, mark.run, &Mark::run) == 0;
  trails_.add(trails);
  is_answered_.try_emplace(store, false);
  answer();
  save_if_due();
}

void TrailKeeper::answer() {
  for (auto& [store, is_answered] : is_answered_) {
    if (is_loaded_ && !std::exchange(is_answered, true)) host_.send({Role::store, store}, trails_);
  }
}

void TrailKeeper::save_if_due() {
  if (!is_loaded_ || is_saving_ || (!has_new_run_ && host_.steady_time() < next_saving_)) return;
  is_saving_ = true;
  has_new_run_ = false;
  next_saving_ = host_.steady_time() + between_trail_savings;
  worker_.submit(
      [&disk = host_.disk(), trails = trails_] {
        try {
          write_record_file(disk, trails_file, trails_format, trails);
        } catch (const DiskError& error) {
          log::warn("{}", error.what());
        }
      },
      [this](Instant) {
        is_saving_ = false;
        if (has_new_run_) save_if_due();
      });
}

}  // namespace meridian::archive
