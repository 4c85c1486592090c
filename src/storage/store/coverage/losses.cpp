#include "store/coverage/losses.hpp"

namespace meridian::store {
namespace {

constexpr std::size_t losses_max = 100'000;  // 1.7 MB in a message: ten days in which every window has one.

}  // namespace

void Losses::add(const archive::Loss& loss) {
  const std::scoped_lock lock(mutex_);
  const std::pair key(loss.window, loss.id);
  if (made_good_.size() == losses_max && !made_good_.contains(key)) return;
  const auto [known, is_new] = made_good_.emplace(key, loss.made_good);
  if (is_new || (loss.made_good && !std::exchange(known->second, true))) ++changes_;
}

std::vector<archive::Loss> Losses::all() const {
  const std::scoped_lock lock(mutex_);
  std::vector<archive::Loss> losses;
  losses.reserve(made_good_.size());
  for (const auto& [key, made_good] : made_good_) losses.push_back({key.second, key.first, made_good});
  return losses;
}

std::vector<archive::Window> Losses::windows(archive::Window from, archive::Window until) const {
  const std::scoped_lock lock(mutex_);
  std::vector<archive::Window> found;
  for (auto at = made_good_.lower_bound({from, 0}); at != made_good_.end() && at->first.first < until; ++at) {
    if (!at->second && (found.empty() || found.back() != at->first.first)) found.push_back(at->first.first);
  }
  return found;
}

}  // namespace meridian::store
