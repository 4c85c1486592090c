#pragma once

#include <set>

#include "estimation/finding_names.hpp"
#include "wire/subscription.hpp"

namespace meridian::web {

// The findings that say only what the operator or SCADA has reported, and so are no trouble.
class ExpectedFindings {
 public:
  void follow(const wire::Switched& switched, const grid::Model& model) {
    if (std::exchange(model_, model.hash) == model.hash && switched.code == code_) return;
    code_ = switched.code;
    reported_.clear();
    const grid::ArrangementPtr arrangement = switched.arrangement_of(model);
    if (!arrangement) return;
    using enum estimation::Reason;
    for (const auto& [branch, report] : arrangement->reported) {
      for (const estimation::Reason reason : {branch_open, branch_closed, branch_in_doubt}) {
        const estimation::Finding finding{estimation::Subject::branch, branch, {}, reason};
        if (wire::follows_from(*arrangement, finding))
          reported_.emplace(name_of(model, finding).channel, reason);
      }
    }
  }

  [[nodiscard]] bool has(const wire::NamedFinding& finding) const {
    return estimation::restates_switching({finding.subject, 0, finding.verdict}) ||
           (finding.subject == estimation::Subject::branch &&
            reported_.contains({finding.name, finding.reason}));
  }

 private:
  Digest model_{};
  Bytes code_;
  std::set<std::pair<std::string, estimation::Reason>> reported_;
};

}  // namespace meridian::web
