#pragma once

#include <boost/container/static_vector.hpp>

#include "estimation/screening/views.hpp"

namespace meridian::estimation {

// Who alone could forge a row: a station, a concentrator (numbered after the stations), or one of these.
using Speaker = std::int32_t;
constexpr Speaker the_model = -1;
constexpr Speaker unusable = -2;
constexpr Speaker nobody = -3;

template <class T, std::size_t Capacity>
using Few = boost::container::static_vector<T, Capacity>;

struct Summand {
  RowIndex row;
  std::complex<float> factor;
};

// Works out a bus's voltage through the zero injections near it, without one suspect's rows.
class WitnessSearch {
 public:
  // What a search asked of one row or branch: twice its number, plus 1 if it could be used. Branches are
  // numbered after the rows.
  using Premise = std::int32_t;

  // `views` and `variances` are only for the sizes of errors.
  WitnessSearch(const Layout& layout, const Stream<Speaker>& speakers, const Flags& branch_open,
                const Stream<View>& views, const Stream<double>& variances)
      : layout_(layout),
        speakers_(speakers),
        branch_open_(branch_open),
        views_(views),
        variances_(variances) {}

  // The voltage as a sum over rows, which lasts until the next call; empty if none is found. The sum is
  // right whatever the rows' values and variances. Those only steer it towards a small error.
  std::span<const Summand> derive(BusIndex target, Speaker suspect);
  // Of the last call. While they hold, it gives the same sum for that target, unless the variances change.
  [[nodiscard]] const std::vector<Premise>& premises() const { return asked_; }
  [[nodiscard]] bool holds(std::span<const Premise> premises, Speaker suspect) const;

 private:
  static constexpr std::size_t equations_max = 8;
  static constexpr std::size_t unknowns_max = 8;
  static constexpr std::size_t terms_max = 64;
  static constexpr std::size_t equation_terms_max = 16;

  struct Part {
    std::int32_t index;  // A row or a bus.
    Complex factor;
  };
  // A short sparse sum. Once it overflows it is of no use, and says so.
  template <std::size_t Capacity>
  struct Sum {
    Few<Part, Capacity> terms;
    bool overflowed = false;

    void add(std::int32_t index, Complex factor) {
      for (Part& term : terms) {
        if (term.index != index) continue;
        term.factor += factor;
        return;
      }
      overflowed = overflowed || terms.size() == Capacity;
      if (!overflowed) terms.push_back({index, factor});
    }
  };

  // Σ buses·V = Σ rows·z, but for the errors of the rows.
  struct Equation {
    Sum<equation_terms_max> buses;
    Sum<equation_terms_max> rows;
  };

  [[nodiscard]] bool is_usable(std::int32_t row_or_branch, Speaker suspect) const {
    const BranchIndex branch = row_or_branch - layout_.rows->size();
    return branch >= 0 ? branch_open_[branch] == 0
                       : speakers_[row_or_branch] != unusable && speakers_[row_or_branch] != suspect;
  }
  bool ask(std::int32_t row_or_branch) {
    const bool answer = is_usable(row_or_branch, suspect_);
    asked_.push_back(2 * row_or_branch + (answer ? 1 : 0));
    return answer;
  }
  bool allowed(RowIndex row) { return variances_[row] != solver::absent && ask(row); }
  ChannelIndex best_viewer(BusIndex bus);
  void add_balance(BusIndex bus);
  bool gather_equations(BusIndex target);
  void add_view(ChannelIndex viewer, Complex factor, Sum<terms_max>& sum);

  const Layout& layout_;
  const Stream<Speaker>& speakers_;
  const Flags& branch_open_;
  const Stream<View>& views_;
  const Stream<double>& variances_;

  Speaker suspect_ = nobody;
  Few<Equation, equations_max> equations_;
  Few<BusIndex, equations_max> balanced_;
  Few<BusIndex, unknowns_max> unknowns_;  // The target first.
  Sum<terms_max> sum_;
  Few<Summand, terms_max> result_;
  std::vector<Premise> asked_;
  Few<std::pair<BusIndex, ChannelIndex>, equations_max * equation_terms_max> best_viewers_;
};

}  // namespace meridian::estimation
