#include "web/timeliness.hpp"

namespace meridian::web {

void Timeliness::add(const client::Estimate& estimate, Instant received) {
  const auto lost = std::ranges::find(estimate.cells, 0U, &client::CellOutcome::version);
  if (lost == estimate.cells.end()) return keep({estimate.time, received - estimate.time});
  add({estimate.slot, estimate.time, lost->by, fmt::format("cell {}: {}", lost->cell, lost->skip_reason)});
}

void Timeliness::add(const client::Skipped& skipped) {
  keep({skipped.time, std::nullopt});
  last_skip_ = skipped;
}

void Timeliness::keep(const Record& record) {
  if (!records_.empty() && record.time < records_.back().time) records_.clear();  // A clock was put right.
  records_.push_back(record);
  while (records_.front().time <= record.time - span) records_.pop_front();
}

Json Timeliness::describe(Instant now) const {
  std::vector<Duration> ages;
  for (const Record& record : records_) {
    if (record.age) ages.push_back(*record.age);
  }
  Json answer{
      {"now", format_time(now)}, {"estimates", ages.size()}, {"skips", records_.size() - ages.size()}};
  if (!ages.empty()) {
    const auto middle = ages.begin() + std::ssize(ages) / 2;
    std::ranges::nth_element(ages, middle);
    answer.update({{"age_median_ms", to_milliseconds(*middle)},
                   {"age_worst_ms", to_milliseconds(std::ranges::max(ages))}});
  }
  if (last_skip_) {
    answer["last_skip"] = {
        {"time", format_time(last_skip_->time)}, {"by", last_skip_->by}, {"reason", last_skip_->reason}};
  }
  return answer;
}

}  // namespace meridian::web
