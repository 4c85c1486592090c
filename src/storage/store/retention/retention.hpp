#pragma once

#include "node/node.hpp"
#include "store/segments/segment_store.hpp"

namespace meridian::store {

WindowSet held_windows(const site::Site& site);  // Those that any hold touches.

// What a store may delete, while it has leave: blocks and summaries past their retention time that no hold
// touches. changes/leave.hpp says why that overlooks no saved hold. Blocks whose summaries are to outlast
// them also wait until those are saved, and stay if an event protects them. Any thread may call.
class Retention {
 public:
  // Windows before these are past their time.
  struct Horizons : ByKind<Window> {
    Window summaries = 0;
  };
  // Those of the windows whose summaries are current here, and on three machines. It blocks.
  using SummaryTest = std::function<WindowSet(Kind kind, const WindowSet& windows)>;

  Retention(const node::Host& host, const site::Site& site) : host_(host) { on_site(site); }

  void on_site(const site::Site& site);
  void on_leave(Duration until);
  [[nodiscard]] bool has_leave() const;
  void on_events(WindowSet protected_windows);

  // Without leave they only go back, as a hold may be unknown.
  void set_horizons(Horizons horizons);
  [[nodiscard]] Horizons horizons() const;
  [[nodiscard]] bool is_kept(Window window, Kind kind) const;
  [[nodiscard]] bool is_kept(Window window) const {
    return is_kept(window, Kind::frames) || is_kept(window, Kind::estimates);
  }
  [[nodiscard]] bool is_held(Window window) const;
  [[nodiscard]] bool is_protected(Window window) const;
  [[nodiscard]] WindowSet held() const;
  [[nodiscard]] WindowSet unkept(Kind kind) const;
  [[nodiscard]] WindowSet unkept() const { return unkept(Kind::frames).shared_with(unkept(Kind::estimates)); }
  // For idle threads, which mustn't hold a lock that the node's thread takes.
  struct Snapshot {
    Duration leave_until{};
    ByKind<WindowSet> past_time;
    WindowSet without_summaries;
  };
  [[nodiscard]] Snapshot snapshot() const;
  // The first window that is past its time and waits for its summaries or its receipt.
  [[nodiscard]] std::optional<Window> first_waiting() const;

  // Whether it holds anything that is past its time. It blocks.
  [[nodiscard]] bool has_overdue(SegmentStore& segment_store) const;

  // What other stores can't vouch for.
  void on_expired_elsewhere(WindowSet windows);
  void on_blocks_added(Window window);

  // What the deletion of blocks may have to wait for.
  struct Awaited {
    WindowSet unsealed, owed_receipts;
    SummaryTest summaries;
    ByKind<WindowSet> unsummarized{};  // Another store may hold blocks of these that no saved summary has.
  };
  // Deletes from a few windows before `until`. It blocks, and may throw Error.
  void expire(SegmentStore& segment_store, Window until, const Awaited& awaited);

 private:
  [[nodiscard]] WindowSet past_time(Kind kind) const;  // And neither held nor protected.
  [[nodiscard]] WindowSet without_summaries() const;
  [[nodiscard]] WindowSet thinned(SegmentStore& segment_store, Kind kind) const;
  void release(SegmentStore& segment_store, Kind kind, const Awaited& awaited);
  void thin(SegmentStore& segment_store, Kind kind, Window until);

  const node::Host& host_;
  mutable std::mutex mutex_;
  WindowSet held_;
  WindowSet protected_{archive::WindowSpan{0, archive::window_end}};  // Until the events are known.
  Duration leave_until_{};                                            // By steady time.
  Horizons horizons_;
  ByKind<WindowSet> released_;  // Past their time, and waiting for nothing.
  ByKind<std::optional<Window>> first_waiting_;
  WindowSet expired_elsewhere_;
  WindowSet regrown_;  // They may have got blocks of a kind that had been deleted from them.
};

}  // namespace meridian::store
