#include "alarms/standby.hpp"

namespace meridian::alarms {
namespace {

constexpr Duration lead_in = 4s;  // A step needs the second before it, and is told a second after it.

}  // namespace

void Standby::set_rank(int rank) {
  patience_ = 3s + rank * 2s;
  kept_for_ = std::max(kept_for_, patience_ + lead_in);
  notes_.clear();
}

void Standby::keep(const client::Estimate& estimate) {
  const Instant oldest = estimate.time - kept_for_;
  kept_.push_back(estimate);
  while (kept_.front().time < oldest) kept_.pop_front();
  std::erase_if(notes_, [&](const auto& note) { return note.second.until < oldest; });
}

bool Standby::is_needed() const {
  const auto is_overdue = [&](const client::Estimate& one) {
    const auto covers = [&](const auto& note) {
      return note.second.from <= one.time && one.time <= note.second.until;
    };
    return kept_.back().time - one.time > patience_ && std::ranges::none_of(notes_, covers);
  };
  return std::ranges::any_of(kept_, is_overdue);
}

bool Standby::is_relieved(Instant now) const {
  return std::ranges::any_of(notes_, [&](const auto& note) {
    return note.second.until - note.second.from > patience_ + lead_in && now - note.second.until < patience_;
  });
}

}  // namespace meridian::alarms
