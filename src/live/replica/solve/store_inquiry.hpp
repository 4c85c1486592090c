#pragma once

#include <map>

#include "agreement/member.hpp"
#include "replica/solve/recollection.hpp"
#include "site/site.hpp"
#include "wire/estimate_record.hpp"

namespace meridian::estimator {

// Gets a Recollection from the stores what it can't know by itself. At a start that is the cell's last
// estimates, as its file may be missing or old. When a model gives the cell more branches, it is the other
// cells' last estimates before that.
class StoreInquiry {
 public:
  // `site` and `recollection` must outlive it.
  StoreInquiry(node::Host& host, const site::SitePtr& site, Recollection& recollection);

  void on_link_up(node::Peer peer);
  void on_link_down(node::Peer peer);
  // False if the message is not for it.
  bool on_message(node::Peer from, ByteView message);
  void on_tick(const agreement::Member& member);

 private:
  // For one cell's last estimates.
  struct Question {
    CellId cell = 1;
    std::map<node::Peer, int> due;  // Stores that are to be asked, and in how many ticks.
    std::set<node::Peer> answered;
  };
  // Questions that are asked together, and read once all are answered.
  struct Round {
    std::optional<Slot> gain;  // Nothing at a start.
    Slot begun = 0;
    std::map<std::uint64_t, Question> open;  // By request id.
    std::map<CellId, Slot> newest;           // Of each cell's records; 0 if it has none.
    std::vector<wire::EstimateRecord> records;
  };

  void begin(std::optional<Slot> gain, const std::vector<CellId>& cells);
  void ask(Round& round);
  void conclude(Round& answered);
  void finish(const Round& round);
  void survey(Slot after);
  void tell_recollection();

  node::Host& host_;
  const site::SitePtr& site_;
  Recollection& recollection_;
  node::Worker& worker_;
  const CellId cell_;
  std::set<node::Peer> stores_;
  Slot present_ = 0;
  std::uint64_t next_id_ = 0;
  std::optional<Round> round_;
  Slot next_round_at_ = 0;
  bool is_busy_ = false;         // The worker has a job.
  std::optional<Slot> settled_;  // No gain up to here needs a round. Nothing until the start's has ended.
  std::map<Slot, std::vector<CellId>> gains_;    // Those after it, as gains_of_cell gives them.
  std::optional<std::size_t> surveyed_changes_;  // How many the site had when `gains_` was made.
  std::vector<Digest> surveyed_activations_;
};

}  // namespace meridian::estimator
