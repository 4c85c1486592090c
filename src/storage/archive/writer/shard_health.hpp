#pragma once

#include "archive/writer/writer_link.hpp"

namespace meridian::archive {

// What a writer makes of one shard's stores taken together. One slow store is worked round at once. When most
// are slow, the cause is an overload or lies with this node, so they get fewer messages and no more copies.
// See journal/slow-stores.md.
class ShardHealth {
 public:
  // After any change of the site, the links or what they accept. The links must last until the next call.
  void set_members(const site::Site& site, const site::Shard& shard, std::map<NodeId, WriterLink>& links);
  // After the links have checked their lateness.
  void judge(Instant now);

  [[nodiscard]] bool is_writable() const { return is_writable_; }  // Three of its machines take writes.
  [[nodiscard]] bool is_strained() const { return is_strained_; }  // No three have been prompt of late.
  // Whether another store should get a parcel as well as this one, after `passed` others were passed over.
  [[nodiscard]] bool passes_over(Instant now, const WriterLink& link, Urgency urgency, int passed) const;
  // At a tick: whether its live parcels go now. Otherwise they go on filling.
  bool takes_a_write(Instant now);
  // A live parcel goes to one more store, after so many.
  void note_copy(std::size_t copies_before);

 private:
  // Enough until two stores that fail together are seen to be far behind.
  static constexpr double stand_ins_burst = 10;

  struct Member {
    const WriterLink* link = nullptr;
    unsigned machine = 0;  // One bit, which stores on the same machine share.
  };

  template <class Condition>
  [[nodiscard]] bool on_three_machines(const Condition& condition) const;

  std::vector<Member> members_;  // Those that are linked.
  bool is_writable_ = false, is_strained_ = false;
  bool three_keep_up_ = false;               // None of them has been far behind, though they may be slow.
  std::array<bool, 2> stand_ins_help_{};     // By urgency.
  double stand_ins_left_ = stand_ins_burst;  // For live parcels, under strain.
  Deadline next_write_;                      // If the stores are behind until then.
};

}  // namespace meridian::archive
