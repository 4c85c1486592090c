#pragma once

#include <deque>
#include <map>
#include <set>

#include "client/record.hpp"
#include "gateway/publication.hpp"

namespace meridian::gateway {

inline constexpr const char* unreadable = "this gateway can't read the estimate";
inline constexpr const char* no_majority = "no majority of estimators reachable";
inline constexpr const char* disks_stalled = "the estimators' disks have stalled";
// The gateway can't tell whether estimators that it doesn't hear have decided the slot.
inline bool tells_of_no_majority(std::string_view reason) {
  return reason == no_majority || reason == disks_stalled;
}
using client::narrow_link;
using client::overloaded;
using client::too_slow;
inline constexpr const char* too_old = "it is older than what this gateway holds";

// Turns one cell's decisions, which come in any order or never, into one first record for each slot, in order
// and by the deadline, and into a log of corrections. Those are kept for two seconds, and these for four.
class Sequencer {
 public:
  struct FirstRecord {
    PublicationPtr estimate;  // Null for a skip.
    const char* skip_reason = "";
    bool awaits_model = false;
    Instant released;
  };

  // An entry of the log. It outlives its estimate, so that a subscriber is told exactly what it has missed.
  struct Correction {
    // As a version: some may have been missed upstream, of slots up to this one. Of any, if that is 0.
    static constexpr std::uint32_t unknown = 0;

    Slot slot = 0;
    std::uint32_t version = unknown;
    PublicationPtr estimate;  // Null if it is no longer held, or never came.
    Instant released;
    bool superseded = false;  // Another entry has this version or a newer one.
  };

  static constexpr Duration history = 2s;
  static constexpr Duration delivery_allowance = 25ms;  // A skip leaves this long before the deadline.
  // And this long in an outage, so that even a distant client hears the reason before it gives up itself.
  static constexpr Duration outage_allowance = 45ms;
  // How long a decided slot waits for an undecided one before it. Long enough for replicas to make up for
  // two deaths at once, and short enough that it is never held until its own deadline.
  static constexpr Duration hold_max = 150ms;

  // Null while the record's model isn't at hand.
  using FindCatalogue = std::function<CataloguePtr(const wire::EstimateRecord&)>;

  Sequencer(site::SitePtr site, CellId cell, FindCatalogue find_catalogue, Slot first_slot);

  [[nodiscard]] CellId cell() const { return cell_; }
  [[nodiscard]] SlotRate rate() const { return site_->settings.rate; }
  void set_site(site::SitePtr site) { site_ = std::move(site); }
  void add(Instant now, const agreement::Decision& decision);
  // This version was decided, and won't come.
  void add_loss(Slot slot, std::uint32_t version);
  // For a first version that has been proposed. Null unless it can be read, and is one of the next few.
  PublicationPtr preview(const agreement::Decision& proposal);
  void set_load(const agreement::GivenUp& given_up, bool most_are_strained, bool lacks_only_disks = false) {
    lacks_only_disks_ = lacks_only_disks;
    given_up_ = given_up;
    most_are_strained_ = most_are_strained;
  }
  // Releases and skips what is due, and says when to call again.
  Instant advance(Instant now, bool majority_reachable);

  // First records are held for the slots from oldest_slot() up to but not including next_slot().
  [[nodiscard]] Slot oldest_slot() const { return next_slot_ - std::ssize(firsts_); }
  [[nodiscard]] Slot next_slot() const { return next_slot_; }
  [[nodiscard]] const FirstRecord& first_record(Slot slot) const { return firsts_[slot - oldest_slot()]; }
  // Whether a slot is within about a deadline of the newest.
  [[nodiscard]] bool is_fresh(Slot slot) const {
    return slot >= next_slot_ - site_->settings.rate.slots_in(site_->settings.deadline);
  }

  // Corrections are numbered in the order of release, each after its slot's first record.
  [[nodiscard]] std::uint64_t oldest_correction() const { return next_correction_ - corrections_.size(); }
  [[nodiscard]] std::uint64_t next_correction() const { return next_correction_; }
  [[nodiscard]] std::uint64_t corrections_released() const {
    return corrections_released_;
  }  // Less the lost.
  [[nodiscard]] std::uint64_t first_correction_since(Slot slot) const;
  [[nodiscard]] const Correction& entry(std::uint64_t number) const {
    return corrections_[number - oldest_correction()];
  }
  [[nodiscard]] const Publication& correction(std::uint64_t number) const { return *entry(number).estimate; }
  // Whether the log has dropped any entry that was released since this slot's time.
  [[nodiscard]] bool has_dropped_since(Slot slot) const {
    return dropped_until_ >= site_->settings.rate.time_of(slot);
  }
  // The slots whose first record was an estimate that is no longer held, while they can still change.
  [[nodiscard]] const std::set<Slot>& forgotten() const { return forgotten_; }
  [[nodiscard]] bool has_corrected(Slot slot) const { return corrected_.contains(slot); }

 private:
  struct Waiting {
    agreement::Decision decision;
    Instant since;
  };
  struct Corrected {
    std::uint32_t released = 0;  // The newest version that came.
    std::uint32_t known = 0;     // That or a lost one,
    std::uint64_t entry = 0;     // and its number in the log.
  };

  [[nodiscard]] FirstRecord publish(const agreement::Decision& decision, wire::Mark mark) const;
  [[nodiscard]] Instant skip_time(bool majority_reachable) const;
  void release_first(Instant now, FirstRecord record);
  void release_corrections(Instant now);
  void release_losses(Instant now);
  void log(Correction correction);
  void trim_log(Instant now);
  void forget(const PublicationPtr& estimate);

  site::SitePtr site_;
  CellId cell_;
  FindCatalogue find_catalogue_;
  Slot next_slot_;
  bool lacks_only_disks_ = false;
  agreement::GivenUp given_up_{site_->settings.rate};
  bool most_are_strained_ = false;
  Slot skips_in_a_row_ = 0;
  std::uint64_t next_correction_ = 0;
  std::uint64_t corrections_released_ = 0;
  std::map<std::pair<Slot, std::uint32_t>, Waiting> waiting_;
  std::map<Slot, std::uint32_t> losses_;  // The newest of each slot, until its first record is out.
  std::map<Slot, Corrected> corrected_;   // For slots that can still change.
  std::set<Slot> forgotten_;
  std::deque<std::uint64_t> held_;  // The entries that have their estimate.
  Instant dropped_until_;
  std::map<Slot, PublicationPtr> previews_;
  std::deque<FirstRecord> firsts_;
  std::deque<Correction> corrections_;
};

}  // namespace meridian::gateway
