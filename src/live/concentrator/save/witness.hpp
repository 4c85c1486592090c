#pragma once

#include <map>
#include <set>

#include "node/node.hpp"
#include "wire/frame_audit.hpp"

namespace meridian::concentrator {

// What a station has shown on its present link. The agent of release 0.5 asks a second concentrator.
enum class AuditHabit : std::uint8_t { none, asks_for_its_word, takes_vouchers };

// Asks the stores, for a station, whether they have the frames that it has been told are saved.
class Witness {
 public:
  explicit Witness(node::Host& host) : host_(host) {}

  void on_hello(StationId station) { habits_[station] = AuditHabit::none; }
  void on_offer(StationId station) { habits_[station] = AuditHabit::takes_vouchers; }
  [[nodiscard]] AuditHabit habit_of(StationId station) const {
    return habits_.at(station);
  }  // After its hello.

  void on_audit(const site::Site& site, StationId station,
                const wire::LinkAudit& audit);  // Throws Malformed.
  void on_answer(NodeId store, const wire::StoreAudited& audited);
  void tick();

 private:
  struct Inquiry {
    std::uint64_t salt = 0;
    Duration began{};
    std::set<NodeId> awaited;
    Bytes holders;  // How many, for each entry.
    bool is_signed = false;
    std::vector<wire::Voucher> vouchers{};
  };

  void answer(StationId station, const Inquiry& inquiry);

  node::Host& host_;
  std::map<StationId, Inquiry> inquiries_;
  std::map<StationId, AuditHabit> habits_;
};

}  // namespace meridian::concentrator
