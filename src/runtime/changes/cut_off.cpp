#include "changes/cut_off.hpp"

#include "base/log.hpp"

namespace meridian::changes {
namespace {

constexpr Duration link_silence = 1s;     // Before the host drops a link.
constexpr Duration relink_patience = 1s;  // After that, for links to be made again.
constexpr Duration outdated_after = 10s;  // A restart of several machines' nodes takes less.
constexpr std::size_t kept_bytes_max = 1 << 20;
constexpr std::size_t kept_requests_max = 1024;

}  // namespace

CutOff::CutOff(node::Host& host, node::Worker& disk_worker, Serve serve)
    : host_(host),
      disk_worker_(disk_worker),
      serve_(std::move(serve)),
      from_(host.steady_time() + relink_patience + link_silence),
      outdated_from_(host.steady_time() + outdated_after) {}

void CutOff::note_in_touch(bool is_in_touch, bool hears_a_holder) {
  if (is_in_touch) from_.reset();
  if (!is_in_touch && !from_) from_ = host_.steady_time() + relink_patience;
  if (!hears_a_holder && !outdated_from_) outdated_from_ = host_.steady_time() + outdated_after;
  if (!hears_a_holder || !std::exchange(outdated_from_, {})) return;
  has_heard_a_holder_ = true;
  disk_worker_.submit(
      [&disk = host_.disk()] {
        try {
          if (disk.open(exemption_name)) disk.remove(exemption_name);
        } catch (const DiskError& error) {
          log::warn("{}", error.what());
        }
      },
      nullptr);
}

bool CutOff::has_come(Instant now, std::optional<Duration> time) {
  if (!time) return false;
  const Duration left = *time - host_.steady_time();
  if (left > 0s) host_.wake_by(now + left);
  return left <= 0s;
}

void CutOff::advance(Instant now) {
  const bool was_cut_off = std::exchange(is_cut_off_, has_come(now, from_));
  const bool was_outdated = std::exchange(is_outdated_, has_come(now, outdated_from_));
  if (was_cut_off != is_cut_off_) host_.note_cut_off(is_cut_off_);
  if (was_cut_off != is_cut_off_ || was_outdated != is_outdated_) {
    for (const node::Peer user : std::set(readers_)) {
      if (!serves(user)) host_.disconnect(user);
    }
  }
  if (is_undecided()) return;
  kept_bytes_ = 0;
  for (const auto& [user, request] : std::exchange(kept_, {})) {
    try {
      serve_(now, user, request);
    } catch (const Malformed&) {
      host_.disconnect(user);
    }
  }
}

// The look at the disk blocks, but only a node that is of no other use makes it.
bool CutOff::serves(node::Peer user) const {
  if (has_heard_a_holder_ && !is_cut_off_ && !is_outdated_) return true;
  try {
    return user.role == Role::administrator && host_.disk().open(exemption_name) != nullptr;
  } catch (const DiskError&) {
    return false;
  }
}

bool CutOff::admits(node::Peer user, ByteView request) {
  const bool is_served = serves(user);
  if (is_served) {
    readers_.insert(user);
  } else if (is_undecided() && kept_bytes_ + request.size() <= kept_bytes_max &&
             kept_.size() < kept_requests_max) {
    kept_bytes_ += request.size();
    kept_.emplace_back(user, Bytes(request.begin(), request.end()));
  } else {
    host_.disconnect(user);
  }
  return is_served;
}

void CutOff::forget(node::Peer user) {
  readers_.erase(user);
  std::erase_if(kept_, [&](const auto& kept) { return kept.first == user; });
}

}  // namespace meridian::changes
