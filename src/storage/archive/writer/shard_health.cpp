#include "archive/writer/shard_health.hpp"

#include <bit>

#include "archive/quorum.hpp"

namespace meridian::archive {
namespace {

constexpr double strained_stand_in_share = 0.05;  // Of the live parcels.
// Stores that are behind still get a write this often. To wait for their answer would add a whole sync of a
// slow disk to each acknowledgement. All writers take the same moments, so that no query comes long before
// the frames that it asks for.
constexpr Duration write_gap_max = 200ms;

}  // namespace

template <class Condition>
bool ShardHealth::on_three_machines(const Condition& condition) const {
  unsigned machines = 0;
  for (const Member& member : members_) machines |= condition(*member.link) ? member.machine : 0;
  return std::cmp_greater_equal(std::popcount(machines), copies);
}

void ShardHealth::set_members(const site::Site& site, const site::Shard& shard,
                              std::map<NodeId, WriterLink>& links) {
  members_.clear();
  std::vector<std::string_view> machines;
  for (const NodeId store : shard.stores) {
    const site::NodeSpec* spec = site.find_node(store);
    const auto link = links.find(store);
    if (spec == nullptr || link == links.end()) continue;
    machines.push_back(spec->machine);
    members_.push_back(
        {&link->second, 1U << (std::ranges::find(machines, spec->machine) - machines.begin())});
  }
  is_writable_ = on_three_machines([](const WriterLink& link) { return link.state.accepting; });
}

void ShardHealth::judge(Instant now) {
  const auto three = [&](const auto& condition) {
    return on_three_machines([&](const WriterLink& link) { return link.is_working(now) && condition(link); });
  };
  is_strained_ = !three([&](const WriterLink& link) { return link.has_been_prompt(now); });
  three_keep_up_ = three([&](const WriterLink& link) { return link.has_kept_up(now); });
  for (const Urgency urgency : {Urgency::live, Urgency::backfill})
    stand_ins_help_[index_of(urgency)] =
        three([&](const WriterLink& link) { return !link.is_slow(now, urgency); });
}

void ShardHealth::note_copy(std::size_t copies_before) {
  const double change = copies_before == 0                        ? strained_stand_in_share
                        : copies_before >= copies && is_strained_ ? -1
                                                                  : 0;
  stand_ins_left_ = std::clamp(stand_ins_left_ + change, 0.0, stand_ins_burst);
}

// One stand-in's part of a block costs the others nothing more. Where two have parts, the first three stores
// must each decode the whole block to compare them, so under strain a second one is only for a failure.
bool ShardHealth::passes_over(Instant now, const WriterLink& link, Urgency urgency, int passed) const {
  const bool affords = !is_strained_ || urgency == Urgency::backfill || (passed == 0 && stand_ins_left_ >= 1);
  return link.is_stuck(now) ||
         (affords && link.is_slow(now, urgency) && stand_ins_help_[index_of(urgency)]) ||
         (urgency == Urgency::live && link.is_far_behind() && three_keep_up_);
}

bool ShardHealth::takes_a_write(Instant now) {
  const bool takes = next_write_.passed(now) || on_three_machines([&](const WriterLink& link) {
                       return link.is_working(now) && !link.is_behind();
                     });
  if (takes) next_write_ = {now, write_gap_max - now.time_since_epoch() % write_gap_max};
  return takes && is_writable_;
}

}  // namespace meridian::archive
