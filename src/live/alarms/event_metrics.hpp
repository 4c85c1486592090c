#pragma once

#include <map>

#include "analytics/event.hpp"
#include "node/metrics.hpp"

namespace meridian::alarms {

class EventMetrics {
 public:
  explicit EventMetrics(node::Metrics& metrics) : metrics_(metrics) {
    count_of({.severity = analytics::Severity::alarm});  // So that a calm grid has the series too.
  }
  EventMetrics(const EventMetrics&) = delete;
  EventMetrics& operator=(const EventMetrics&) = delete;
  // The series outlast it, and its successor counts the open events afresh.
  ~EventMetrics() {
    for (const auto& [id, count] : counted_in_) *count -= 1;
  }

  node::Metric& gauge(const std::string& name, const std::string& help, const std::string& labels = "") {
    return metrics_.series(node::MetricType::gauge, "meridian_events_" + name, help, labels);
  }

  void note(const analytics::Event& event) {
    const std::string kind = fmt::format(R"(kind="{}")", to_string(event.kind));
    node::Metric& raised = gauge("last_raised_seconds", "When an event was last raised, since 1970", kind);
    raised = std::max(raised.load(), to_seconds(event.raised.time_since_epoch()));
    node::Metric& count = count_of(event);
    if (const auto old = counted_in_.extract(event.id)) *old.mapped() -= 1;
    if (!event.ended) *(counted_in_[event.id] = &count) += 1;
  }

 private:
  node::Metric& count_of(const analytics::Event& event) {
    return gauge("open", "Events that haven't ended",
                 fmt::format(R"(kind="{}",severity="{}",status="{}")", to_string(event.kind),
                             to_string(event.severity), to_string(event.evidence)));
  }

  node::Metrics& metrics_;
  std::map<std::string, node::Metric*> counted_in_;
};

}  // namespace meridian::alarms
