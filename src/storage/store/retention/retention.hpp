#pragma once

#include "node/node.hpp"
#include "store/segments/segment_store.hpp"

namespace meridian::store {

// Which windows a store may delete: those past the retention time that no hold touches, while it has leave.
// changes/leave.hpp says why that overlooks no saved hold. Any thread may call.
class Retention {
 public:
  Retention(const node::Host& host, const site::Site& site) : host_(host) { on_site(site); }

  void on_site(const site::Site& site);
  void on_leave(Duration until);
  [[nodiscard]] bool has_leave() const;

  // Windows before this one are past the retention time. Without leave it only goes back, as a hold may be
  // unknown.
  void set_first_retained(Window window);
  [[nodiscard]] Window first_retained() const;
  [[nodiscard]] bool is_kept(Window window) const;
  [[nodiscard]] bool is_held(Window window) const;
  [[nodiscard]] WindowSet held() const;
  [[nodiscard]] WindowSet unkept() const;

  // What other stores can't vouch for.
  void on_expired_elsewhere(WindowSet windows);

  // Deletes a few windows before `until`. It blocks, and may throw Error.
  void expire(SegmentStore& segment_store, Window until);

 private:
  const node::Host& host_;
  mutable std::mutex mutex_;
  WindowSet held_;
  Duration leave_until_{};  // By steady time.
  Window first_retained_ = 0;
  WindowSet expired_elsewhere_;
};

}  // namespace meridian::store
