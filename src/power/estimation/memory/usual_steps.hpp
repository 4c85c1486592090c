#pragma once

#include "base/time.hpp"
#include "estimation/memory/learnt_steps.hpp"
#include "estimation/selection.hpp"

namespace meridian::estimation {

// How the voltage usually changes from one end of a branch to the other: at first as in the case, and then as
// over the last minute. The grid's turning cancels in that, and so does nearly all of a swing. It only weighs
// one reading against another, and never enters a solve.
class UsualSteps {
 public:
  struct Step {
    std::complex<float> ratio;    // V_to / V_from, or over the inner voltage at a tap changer.
    float variance = 0;           // Of an honest timestamp's ratio about that.
    float tap_variance = 0;       // What a tap changer adds, from its bus to its inner voltage,
    float tap_turn_variance = 0;  // and how much of that is in the angle too.
  };

  // The layout may be of `unsplit` restructured.
  UsualSteps(const Layout& layout, const grid::Network& unsplit);
  explicit UsualSteps(const Layout& layout) : UsualSteps(layout, layout.model->network) {}

  // Until a timestamp is remembered: scales the case's steps to these readings' level of load. Each call
  // undoes the last.
  void scale_case_to(std::span<const Complex> values_pu, const Selection& delivered);

  [[nodiscard]] const Step& across(BranchIndex branch) const { return steps_[branch]; }
  // It has been seen, so it is not just the case's.
  [[nodiscard]] bool is_remembered(BranchIndex branch) const { return memories_[branch].watched_s > 0; }
  // It carried a flow a moment ago, so its opening would move the buses round it.
  [[nodiscard]] bool lately_carried_flow(BranchIndex branch) const;
  // By branch: as modelled when the steps were last learnt.
  [[nodiscard]] const Flags& open() const { return open_; }
  // The steps near any branch that differs from that are learnt anew. remember() does this too.
  void follow_switching(const Flags& open);
  // A timestamp that is not later than all before it is passed over. `disturbed` goes by bus: a real event
  // has changed the steps there, and they are learnt anew. `sigmas_pu` leave out the buses' recent moves.
  void remember(Instant time, const State& state, std::span<const float> sigmas_pu, const Flags& disturbed,
                const Selection& selection);

  [[nodiscard]] LearntSteps learnt() const;
  // Goes on from another solver's, as if this one had paused since then. It does so, and returns true, only
  // if they are well ahead of its own and still hold at `now`. Where the models differ, it keeps its own.
  bool adopt(const LearntSteps& learnt, Instant now);
  void take_over_from(const UsualSteps& other);

 private:
  struct Memory {
    BusIndex from, to;
    std::complex<float> idle_ratio;  // With no flow.
    float flow_floor_variance;
    float variance_min;
    float variance_unseen;
    float scatter = 0;  // The mean square of the ratio about its mean.
    float watched_s = 0;
    float unseen_s = 0;
  };

  [[nodiscard]] std::complex<float> mark_of(BranchIndex branch) const;

  const Layout& layout_;
  const grid::Network& unsplit_;
  Flags open_;
  std::vector<std::complex<float>> case_ratios_;
  Stream<Step> steps_;
  Stream<Memory> memories_;
  Instant last_ = Instant::min();
};

}  // namespace meridian::estimation
