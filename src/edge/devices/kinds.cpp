#include "devices/kinds.hpp"

#include <algorithm>
#include <utility>

namespace meridian::devices {
namespace {

using c37118::FrameType;

constexpr Duration hang_up_within = 2s;  // Of the request that caused it.
// One hang-up may have another cause. So may two, so the kind is tried again, ever more rarely.
constexpr int hang_ups_to_shun = 2;
constexpr Duration shun_time_least = 1min;
constexpr Duration shun_time_max = 24h;
constexpr int shun_growth = 8;

constexpr Duration copies_within = 1s;
constexpr Duration kind_gone_after = 130s;

}  // namespace

Kinds::Kinds(FrameType preferred) : kinds_{preferred} {
  // CFG-1 comes last, as it tells what a device could send, which need not be what it does.
  for (const FrameType kind : {FrameType::cfg2, FrameType::cfg3, FrameType::cfg1}) {
    if (kind != preferred) kinds_.push_back(kind);
  }
}

std::size_t Kinds::rank_of(FrameType kind) const { return std::ranges::find(kinds_, kind) - kinds_.begin(); }

// Each gets two tries, so that one lost datagram doesn't give two concentrators different configurations.
FrameType Kinds::to_try(std::size_t unanswered) const {
  return kinds_[(opening_ + unanswered / 2) % kinds_.size()];
}

std::vector<FrameType> Kinds::take_better(Duration now, FrameType than) {
  std::vector<FrameType> better;
  for (const FrameType kind : std::span(kinds_).first(rank_of(than))) {
    if (now < records_[kind].shunned_until) continue;
    records_[kind].asked_at = now;
    better.push_back(kind);
  }
  return better;
}

void Kinds::on_answer(FrameType kind) {
  records_.erase(kind);
  opening_ = std::min(opening_, rank_of(kind));
}

void Kinds::on_hang_up(Duration now, bool has_answered) {
  // That tells nothing against any kind, as a device also turns away a client too many.
  if (!has_answered) opening_ = (opening_ + 1) % kinds_.size();
  // The first request is blamed. If the device passed over that one and hung up at the next, it lacks both.
  bool blames = has_answered;
  for (const FrameType kind : kinds_) {
    Record& record = records_[kind];
    const std::optional<Duration> asked_at = std::exchange(record.asked_at, {});
    if (!asked_at || now - *asked_at > hang_up_within || !std::exchange(blames, false)) continue;
    if (++record.hang_ups < hang_ups_to_shun) continue;
    record.shunned_for = std::clamp(shun_growth * record.shunned_for, shun_time_least, shun_time_max);
    record.shunned_until = now + record.shunned_for;
  }
}

LesserKinds::Verdict LesserKinds::take(Duration now, const c37118::Configuration& lesser,
                                       const c37118::Configuration& in_use, Duration in_use_at) {
  Unused& unused = unused_.try_emplace(lesser.type, in_use).first->second;
  const bool differs = !c37118::read_alike(std::exchange(unused.configuration, lesser), lesser);
  // A CFG-1 needn't tell what the device does.
  const bool is_news = differs && lesser.type != FrameType::cfg1 && now - in_use_at > copies_within;
  unused.is_news |= is_news;
  if (!unused.counted_at || now - *unused.counted_at > copies_within) {
    unused.counted_at = now;
    if (++unused.in_a_row >= 2 && (unused.is_news || now - in_use_at > kind_gone_after))
      return Verdict::takes_over;
  }
  return is_news ? Verdict::news : Verdict::nothing_new;
}

void LesserKinds::on_kind_in_use() {
  for (auto& [kind, unused] : unused_) unused = {std::move(unused.configuration)};
}

}  // namespace meridian::devices
