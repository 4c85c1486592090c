#pragma once

#include <list>

#include "web/rendering.hpp"

namespace meridian::web {

// The open /live requests. Those that ask alike share one copy of each record. A client that reads slowly
// gets skips in place of what it missed.
//
// Consoles all take the same few timestamps, and 150 pictures at once are 45 MB, which the next estimates
// would wait behind. So large records of streams that leave timestamps out go to a few streams at a time, in
// the lulls between estimates.
class LiveStreams {
 public:
  static constexpr std::size_t streams_max = 1024;
  static constexpr Duration lull_delay = 2ms;    // After a first record. By then its other copies have gone.
  static constexpr Duration spread_max = 250ms;  // And at most half the time between a stream's records.
  static constexpr std::size_t lull_bytes_min = 256 << 10;  // So much isn't worth holding back.

  // It is given the estimates of these cells, or with none of all. A feed for streams that a new cut has
  // moved begins at `from_slot`, and `on_leaving` is called when some must move on.
  explicit LiveStreams(net::Loop& loop, std::vector<CellId> cells = {}, Slot from_slot = 0,
                       std::function<void()> on_leaving = {});

  [[nodiscard]] const std::vector<CellId>& cells() const { return cells_; }
  // Passes on those whose buses now lie in other cells, each to the streams that `find` gives for those cells
  // from a slot on. They have been sent nothing of that slot.
  void hand_over(const std::function<LiveStreams&(const std::vector<CellId>&, Slot)>& find);

  [[nodiscard]] std::size_t size() const;
  // It is sent nothing of the slots before `from_slot`.
  void open(const ExchangePtr& exchange, const Request& request, Slot from_slot = 0);
  // Of the next first record, or 0 if that isn't known yet.
  [[nodiscard]] Slot next_slot() const { return next_slot_; }
  // Takes over the streams of a feed that has caught up with this one. Those that take corrections stay, as
  // two feeds don't get those in step.
  void absorb(LiveStreams& other);
  // Until then, streams that have left still take its corrections of the timestamps that they had here.
  [[nodiscard]] Duration needed_until() const { return needed_until_; }
  // For when one of its cells is out of reach. True once, if those streams will so never hear what they
  // missed.
  bool gives_up_on_leavers();
  // With `former`, it is a correction from that feed, for the streams that came from there.
  void publish(const client::Estimate& whole, const grid::ModelPtr& model,
               const LiveStreams* former = nullptr);
  // With the model of its timestamp, streams also leave cells that give nothing but skips.
  void publish(const client::Skipped& skipped, const grid::ModelPtr& model = nullptr);
  void publish(const std::vector<client::Missed>& missed, const LiveStreams* former = nullptr);
  void close_if(const std::function<bool(const net::HttpExchange&)>& condition);

 private:
  struct Stream {
    ExchangePtr exchange;
    Slot from_slot = 0;
    Digest model{};                   // The one whose buses it has been told.
    std::optional<Slot> missed_from;  // While its queue is full.
    Slot missed_until = 0;
    std::vector<net::Chunk> held;
    std::optional<Slot> first_slot;
  };
  struct Audience {
    Rendering rendering;
    Slot lulls = 1;  // Over which a record is spread.
    std::list<Stream> streams;
    std::size_t bytes_per_lull = 0;
    Digest fitting_model{};  // The last under which these cells were the ones that it needs.
    std::map<const LiveStreams*, Slot> left_at;  // The feeds that it has been in. They may be gone.
  };
  using Audiences = std::multimap<net::HttpFields, Audience>;
  struct Leaver {
    Audiences::node_type audience;
    std::vector<CellId> cells;
    Slot from_slot = 0;
  };

  static bool has_room(Stream& stream, const Rendering& rendering, Slot slot, bool first_record);
  static void send_held(Audience& audience, std::size_t bytes);
  static void pace(Audience& audience);
  static void send_skip(Audience& audience, const client::Skipped& skipped);
  static void send(Audience& audience, const client::Estimate& whole, const grid::ModelPtr& model);
  bool fits(Audience& audience, const grid::ModelPtr& model) const;
  void leave(Audiences::iterator entry, Slot slot);
  void await_lull();
  [[nodiscard]] bool takes(const Audience& audience, const LiveStreams* former, Slot slot) const;
  [[nodiscard]] std::vector<Audience*> takers_of_corrections();

  std::vector<CellId> cells_;
  Slot from_slot_;
  Slot next_slot_ = from_slot_;
  std::function<void()> on_leaving_;
  Audiences audiences_;
  std::vector<Leaver> leavers_;
  Duration needed_until_{};
  bool gave_up_ = false;
  net::Timer lull_;
  bool lull_awaited_ = false;
};

}  // namespace meridian::web
