#pragma once

#include "logbook/messages.hpp"
#include "node/node.hpp"
#include "switching/planner.hpp"

namespace meridian::switching {

// An estimator's part: it reads SCADA's reports from its shard's stores, and keeps the settings of the next
// moments worked out, away from the node's thread. See logbook/report_timeline.hpp.
//
// It hands back what all stores have lost with their disks. Otherwise a replica that restarted would be sure
// of another state than those that ran on.
class Follower {
 public:
  // `site` is the replica's own, which it keeps up to date.
  Follower(node::Host& host, const site::SitePtr& site);

  void forget(node::Peer peer);                        // When its link comes or goes.
  bool on_message(node::Peer from, ByteView message);  // False if it is no concern of this.
  void on_seal(node::Peer from, const node::ReportsSeal& seal);
  void on_tick(Instant now, const std::vector<grid::ModelPtr>& models);

  // By their first slots. None until they have been worked out for that model.
  [[nodiscard]] std::span<const SettingPtr> settings_of(const grid::Model& model) const;
  // Whether no store can still change the reports that hold in any of those slots, and the settings have
  // them.
  [[nodiscard]] bool is_sure_of(Slot first, Slot last) const;
  [[nodiscard]] bool vouches_for(const Setting& setting, Slot slot) const;
  [[nodiscard]] bool has_seen_reports() const { return has_seen_reports_; }
  [[nodiscard]] nlohmann::json status(Instant now) const;  // Null if there is no feeder.

 private:
  struct Store {
    logbook::Cursor cursor;
    bool is_asked = false;
    bool is_compared = false;  // It has begun a new life, and has yet to show all that it has.
    logbook::Span sealed{{}, {}};
    std::optional<node::ReportsSeal> unread_seal;  // It covers versions that are still to come.
    // The earliest time from which a version holds that is waiting, and that is with the worker.
    Instant waiting_from = Instant::max(), planning_from = Instant::max();
  };
  struct News {
    NodeId store = 0;
    std::vector<logbook::Entry> entries;
    bool begins_life = false, ends_comparison = false;
  };
  using Settings = std::map<Digest, std::vector<SettingPtr>>;  // By model.
  struct Job {
    site::SitePtr site;
    Slot first = 0;
    std::vector<grid::ModelPtr> models;
    std::vector<News> pages;
    std::vector<NodeId> stores;
    bool must_plan = false;
    // Its results.
    std::optional<Settings> settings{};  // If they have changed.
    std::set<SavedReports::Holders> holders{};
    FeedState feed{};
    std::map<NodeId, std::vector<logbook::Entry>> lost{};  // By the store that has lost them.
  };

  [[nodiscard]] const std::vector<NodeId>& own_stores() const;
  void ask_stores();
  static void take_seal(Store& store);
  [[nodiscard]] bool is_decided_at(Instant time) const;
  void note_sure_slots(Instant now);
  void work(Job& job);
  void finish(Job& job);

  node::Host& host_;
  const site::SitePtr& site_;
  node::Worker& worker_;
  std::map<NodeId, Store> stores_;
  std::vector<News> pages_;  // At most one of each store.
  bool has_seen_reports_ = false, is_busy_ = false;
  Bytes planned_for_;  // All but the reports that the plans depend on.
  Slot planned_from_ = 0;

  // From the last job.
  Settings settings_;
  std::vector<NodeId> planned_stores_;
  std::set<SavedReports::Holders> holders_;
  FeedState feed_;

  std::map<Digest, std::map<Slot, Digest>> states_;  // As planned, by model and first slot. Past ones too.
  std::map<Slot, Slot> sure_;                        // The first and last slot of each run.
  node::Metric& silence_ = host_.metric(node::MetricType::gauge, "meridian_estimator_scada_silence_seconds",
                                        "Time since the quietest feeder of SCADA was heard, or 0 with none");
  node::Metric& is_stale_ = host_.metric(node::MetricType::gauge, "meridian_estimator_scada_stale",
                                         "1 while a feeder of SCADA has been silent for longer than it said");

  // Only on the worker.
  SavedReports saved_;
  std::map<Digest, Planner> planners_;
};

}  // namespace meridian::switching
