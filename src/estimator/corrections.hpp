#pragma once

#include "agreement/member.hpp"
#include "estimator/open_slot.hpp"
#include "wire/estimate_record.hpp"

namespace meridian::estimator {

constexpr Duration correction_span = 10s;

// Decides which slot gets a new version next. Version v + 1 is built by the author of v, which has all of
// v's frames; the slot's other holder steps in only if it can show from v's findings that it has them too.
class Corrections {
 public:
  Corrections(const site::Settings& settings, const agreement::Member& member, OpenSlots& slots)
      : settings_(settings), member_(member), slots_(slots) {}

  void on_decided(OpenSlot& open, const wire::EstimateRecord& record, agreement::Seat author) const;

  // The one correction that is to be delivered by the slot's deadline.
  std::optional<agreement::Key> next_prompt();
  // Later ones, and first versions that missed their deadline.
  std::optional<agreement::Key> next_late();

 private:
  [[nodiscard]] bool has_more(Slot slot, OpenSlot& open) const;
  [[nodiscard]] bool author_is_away(Slot slot, const DecidedVersion& decided) const;

  site::Settings settings_;
  const agreement::Member& member_;
  OpenSlots& slots_;
};

}  // namespace meridian::estimator
