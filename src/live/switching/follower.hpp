#pragma once

#include "logbook/messages.hpp"
#include "node/node.hpp"
#include "switching/planner.hpp"

namespace meridian::switching {

// An estimator's part: it reads SCADA's reports from its shard's stores, and keeps the settings of the next
// moments worked out, away from the node's thread.
class Follower {
 public:
  // `site` is the replica's own, which it keeps up to date.
  Follower(node::Host& host, const site::SitePtr& site);

  void forget(node::Peer peer);                        // When its link comes or goes.
  bool on_message(node::Peer from, ByteView message);  // False if it is no concern of this.
  // While there is no news, this is what shows that none was missed: see node::Node::on_reports_mark.
  void on_mark(node::Peer from, std::uint64_t mark, Duration asked_at);
  void on_tick(Instant now, const std::vector<grid::ModelPtr>& models);

  // By their first slots. None until they have been worked out for that model.
  [[nodiscard]] std::span<const SettingPtr> settings_of(const grid::Model& model) const;
  [[nodiscard]] Progress progress() const { return plans_.progress; }  // Of those settings.
  // A setting with that progress has every report that was saved before this steady time.
  [[nodiscard]] Duration whole_until(Progress progress) const;
  [[nodiscard]] bool has_seen_reports() const { return has_seen_reports_; }
  // For a moment after a start, while stores that are linked have yet to tell what they hold.
  [[nodiscard]] bool is_worth_waiting_for() const;
  [[nodiscard]] nlohmann::json status(Instant now) const;  // Null if no feed was ever heard.

 private:
  static constexpr Duration never = Duration::min();

  struct Store {
    logbook::Cursor cursor;
    Duration read_until = never;               // It has shown all that it had synced by then.
    Duration settled_until = Duration::max();  // All that it has shown of that time is in the plans.
    bool is_asked = false, is_read = false, is_caught_up = false;
  };
  struct News {
    NodeId store = 0;
    Duration since{};
    std::vector<logbook::Entry> entries;
  };
  struct Plans {
    std::map<Digest, std::vector<SettingPtr>> settings;  // By model.
    std::optional<Report> heartbeat;
    Progress progress = 0;
  };
  struct Job {
    site::SitePtr site;
    Slot present = 0;
    std::vector<grid::ModelPtr> models;
    std::vector<News> pages;
    std::vector<NodeId> stores;
    bool is_whole = false, must_plan = false;
    std::optional<Plans> plans{};  // Its result, if there is any news.
    std::map<NodeId, Duration> unsettled{};
  };

  [[nodiscard]] const std::vector<NodeId>& own_stores() const;
  void ask_stores();
  void work(Job& job);
  void finish(Job& job);
  [[nodiscard]] bool expects_reports() const;
  void vouch();

  node::Host& host_;
  const site::SitePtr& site_;
  node::Worker& worker_;
  Duration started_at_;
  Duration last_unread_at_ = started_at_;  // When fewer than three stores had been read.
  std::map<NodeId, Store> stores_;
  std::vector<News> pages_;  // At most one of each store.
  bool has_seen_reports_ = false, is_whole_ = false, is_busy_ = false;
  Bytes planned_for_;  // All but the reports that the plans depend on.
  Plans plans_;
  std::map<Progress, Duration> whole_until_;
  node::Metric& silence_ = host_.metric(node::MetricType::gauge, "meridian_estimator_scada_silence_seconds",
                                        "Time since SCADA was last heard, or 0 if it never was");
  node::Metric& is_stale_ = host_.metric(node::MetricType::gauge, "meridian_estimator_scada_stale",
                                         "1 while SCADA has been silent for longer than it said it would be");

  // Only on the worker.
  SavedReports saved_;
  std::map<Digest, Planner> planners_;
};

}  // namespace meridian::switching
