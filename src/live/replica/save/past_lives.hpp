#pragma once

#include <map>

#include "agreement/member.hpp"
#include "archive/gaps.hpp"
#include "replica/save/covers_file.hpp"

namespace meridian::estimator {

// To the other replicas, from one that has started.
struct AskPast {
  static constexpr std::uint8_t kind = 0x7C;
  std::uint64_t boot = 0;
  std::vector<archive::SlotSpan> lacked;  // Before its floor, and not covered.
  MERIDIAN_FIELDS(boot, lacked)
};

struct ToldPast {
  static constexpr std::uint8_t kind = 0x7D;
  std::uint64_t boot = 0;            // As in the question.
  std::vector<std::uint64_t> boots;  // By seat: the life that the sender last heard.
  agreement::Life before;          // The asker's life before this. Its id is 0 unless this process heard it.
  std::optional<Slot> own_stop{};  // The horizon at which the sender stopped in good order. 0 on a new disk.
  archive::Cover::Spans cover{};
  std::vector<agreement::Key> unsaved{};      // Of the lacked slots.
  std::vector<archive::SlotSpan> unlisted{};  // These may have more.
  MERIDIAN_FIELDS(boot, boots, before, own_stop, cover, unsaved, unlisted)
};

// The slots for which this seat answers: whatever it has helped to decide there, in any life, is saved or is
// known to the saver. Each part needs positive evidence, so a disk that is old or empty just covers less.
//
// - This life covers the slots that the fence gave it, and the file `covers` those of earlier lives.
// - The stores say where three seats have answered already.
// - It inherits what three of the other four cover, along with all that any of them has yet to save. A vote
// of
//   an earlier life decided nothing without two others, and one of those is among the three. None of them is
//   still to be cast: a proposer votes first, so it either names the version too, or is a life that all four
//   know to have ended.
// - After a stop in good order, it covers the time until this life if there was no life in between. A life is
//   registered with three of the other four, so two that ran throughout can show that. If fewer did, it is
//   presumed, unless any estimator or store has heard of such a life.
class PastLives {
 public:
  // What the saver holds.
  struct Unsaved {
    std::vector<agreement::Key> versions;
    archive::SlotSet unlisted;  // It can't name the versions of these.
  };

  PastLives(node::Host& host, const agreement::Member& member) : host_(host), member_(member) {}

  // Once the fence knows its past. The other calls do nothing until then.
  void begin(CoversFound found, const site::Site& site);
  [[nodiscard]] bool has_begun() const { return has_begun_; }

  void review();  // Call it a few times a second.
  void answer(node::Peer from, const AskPast& question, const Unsaved& unsaved);
  // Returns the versions that the saver must answer for from now on.
  std::vector<agreement::Key> on_answer(node::Peer from, ToldPast answer);
  void on_accounted(node::Peer store, const archive::Accounted& accounted);
  // The spool has lost some of these.
  void on_lost(archive::SlotSpan span) { lost_.add(span); }

  [[nodiscard]] archive::Cover cover() const;
  // For the next life, if this one ends at any moment. The spool adds its sheets.
  [[nodiscard]] CoversFile file(const archive::SlotSet& unsynced) const;
  // The same, if it ends now and the spool has all.
  CoversFile file_at_stop(agreement::LastVotes votes);

  // Whether no earlier life voted for it. Nothing if that may yet be shown.
  [[nodiscard]] std::optional<bool> denies(agreement::Key key) const;

 private:
  enum class Outage : std::uint8_t { undecided, unknown, presumed_idle, shown_idle };

  void follow_fence();
  void ask(agreement::Seat seat);
  [[nodiscard]] std::vector<std::uint64_t> boots_heard() const;
  [[nodiscard]] Outage judge_outage() const;
  void decide_outage();
  void add_outage(archive::Cover& cover) const;
  std::vector<agreement::Key> inherit();
  [[nodiscard]] std::vector<Slot> horizons_heard() const;

  node::Host& host_;
  const agreement::Member& member_;
  bool has_begun_ = false;
  SlotRate rate_;

  // From the disk.
  archive::Cover::Spans stored_cover_;
  std::optional<OrderlyStop> stop_;
  std::vector<Slot> stored_horizons_;

  archive::Cover own_;
  archive::Cover accounted_;
  archive::SlotSet lost_;
  bool has_settled_ = false;

  // These are of one boot id.
  std::uint64_t boot_ = 0;
  Outage outage_ = Outage::undecided;
  bool has_inherited_ = false;
  archive::SlotSet lacked_;
  std::map<agreement::Seat, ToldPast> answers_;
  std::map<node::Peer, Slot> horizons_at_stores_;  // Of the life before this one.
};

}  // namespace meridian::estimator
