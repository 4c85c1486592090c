#pragma once

#include <map>

#include "agreement/peers.hpp"
#include "frames/device_failover.hpp"
#include "replica/gather/feed.hpp"
#include "replica/gather/slot_readings.hpp"
#include "replica/gather/time_witness.hpp"

namespace meridian::estimator {

// All the concentrators, as one replica sees them: what it asks of them, and what they say is still to come.
class Feeds {
 public:
  Feeds(node::Host& host, site::SitePtr site, const agreement::Stopwatch& watch,
        const agreement::Peers& peers);

  void on_site(site::SitePtr site);
  void on_link_up(NodeId concentrator);
  void on_link_down(NodeId concentrator);
  void on_stations(NodeId concentrator, wire::FeedStations stations);
  // Background chores, a little at a time.
  void on_tick(Slot present);
  // Makes a few more of the decoders for a model that is to come. True once there are all.
  bool get_ready_for(const grid::ModelPtr& model);

  // Null for a concentrator that is banned or unknown.
  Feed* find(NodeId concentrator);
  void ask_for(const Order::Needs& needs, Order::Window window, wire::Pressure pressure);
  [[nodiscard]] bool has_asked_for(Slot slot) const { return order_.wanted().wants(slot); }
  // Whether a slot of its turn has been lately. A concentrator that hasn't yet heard otherwise counts what it
  // sends as delivered, so that must be kept in case the turn comes back.
  [[nodiscard]] bool is_wanted(Slot slot) const;

  // Zero after a cut, until they are back and have settled.
  [[nodiscard]] int count_heard() const;
  // A slot is thin at its latest close. Replicas that hear more concentrators are then left the turns.
  void note_thin_slot();
  void note_whole_slot();
  // It has had a thin slot, and another replica has heard more concentrators ever since. That ends once its
  // slots are whole again, as when the stations have moved.
  [[nodiscard]] bool lacks_stations() const { return lacks_stations_; }
  void count_frames(Slot slot, int count) {
    witness_.count_frames(watch_.clock() - site_->settings.rate.time_of(slot), count);
  }
  // All but the silent ones.
  [[nodiscard]] bool have_finished(Slot slot) const;
  [[nodiscard]] int count_unfinished(Slot slot, NodeId except = 0) const;  // Of those that are heard.
  [[nodiscard]] Duration unread_for() const { return host_.unread_for(); }
  // Whether one of those may be waited for a little longer. Each may only now and then.
  bool grant_grace(Slot slot, NodeId except);
  // How far most of those that are heard are behind. No minority can raise it.
  [[nodiscard]] Duration lag() const { return lag_; }
  // At least two are a slot behind, so no lone liar is the cause.
  [[nodiscard]] bool are_several_behind() const;
  // Whether enough is missing to spoil the estimate, of what concentrators that have yet to finish the slot
  // may have. That happens when they or this replica have stalled, when it is cut off from some, or has only
  // just asked for the slot.
  [[nodiscard]] bool is_thin(Slot slot, const SlotReadings& readings) const;
  void explain_absences(SlotReadings& readings) const;
  // Those that fell silent before they had finished the slot.
  [[nodiscard]] std::vector<NodeId> silent_for(Slot slot) const;
  // Asks those that are heard again for their frames of the slot, and strikes them off. False if none is.
  bool recall(Slot slot, std::vector<NodeId>& concentrators);

  [[nodiscard]] bool hears_no_station() const { return witness_.hears_no_station(); }

 private:
  [[nodiscard]] bool is_live(const Feed& feed) const;
  [[nodiscard]] bool is_silent(const Feed& feed) const;
  [[nodiscard]] bool is_gone(const Feed& feed) const;
  [[nodiscard]] bool hears_fewer() const;
  [[nodiscard]] Duration silence_max(const Feed& feed) const;
  void count_live();
  void measure_lag();
  void judge_the_time();
  void arrange_cover();
  void tell_phasors();
  void forget_cover(NodeId concentrator);

  node::Host& host_;
  site::SitePtr site_;
  Slot present_ = 0;  // As of the last tick.
  const agreement::Stopwatch& watch_;
  const agreement::Peers& peers_;
  std::map<NodeId, Feed> feeds_;
  std::map<NodeId, int> stations_listed_;
  Order order_;
  Duration told_all_at_{};
  Duration counted_at_{};
  Duration lag_{};
  int live_ = 0;
  int usually_live_ = 0;  // It follows a fall only after a while.
  Duration usual_at_{};   // It last heard that many, or none.
  bool relinking_ = true;
  Duration majority_heard_at_{};
  Duration kept_up_at_{};     // It last heard about as many concentrators as two others.
  Duration unsettled_at_{};   // It was last cut off from the majority, or from concentrators that it needs.
  Duration heard_most_at_{};  // It last heard as many concentrators as any other.
  Duration thin_at_{};
  bool lacks_stations_ = false;
  bool others_hear_more_ = false;  // Or may.
  std::array<Duration, wire::feed_turns> last_wanted_at_{};
  int repeat_phase_ = 0;
  frames::DeviceFailover failover_;
  Duration covered_at_{};  // Stand-ins were last arranged.
  TimeWitness witness_;
  Duration judged_at_{};
};

}  // namespace meridian::estimator
