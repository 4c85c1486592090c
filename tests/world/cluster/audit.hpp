#pragma once

#include <bitset>
#include <map>
#include <set>

#include "agreement/messages.hpp"
#include "wire/subscription.hpp"
#include "world/machines/world.hpp"

namespace meridian::world {

// What stations were promised and subscribers were told, and every way in which that broke a promise.
class Audit {
 public:
  struct Estimate {
    Digest digest{};
    Digest model{};
    std::set<StationId> absent;
    std::string estimator;
    Duration age{};               // When a subscriber first had it.
    bool names_a_branch = false;  // Other than for its tap.
    bool is_model_unconfirmed = false;
  };
  using FrameKey = std::pair<StationId, Slot>;

  Audit(const World& world, site::SitePtr site) : world_(world), site_(std::move(site)) {}

  template <class... Args>
  void violation(fmt::format_string<Args...> format, Args&&... args) {
    if (violations.size() == 10) return;
    violations.push_back(fmt::format("at {:.3f} s: {}", to_seconds(world_.now() - World::beginning),
                                     fmt::format(format, std::forward<Args>(args)...)));
  }
  [[nodiscard]] std::string name_of(Slot slot) const;

  void on_delivery(const wire::Delivery& delivery);
  // One cell's record, as the archive has it.
  void on_archived_cell(ByteView bytes);
  // Counts votes on the wire, so that a second decision is seen even if no subscriber is there to see it.
  void on_send(const SimulatedHost& from, ByteView message);

  std::vector<std::string> violations;
  std::map<agreement::Key, Estimate> estimates;
  std::map<std::pair<CellId, agreement::Key>, Digest> decided;
  std::map<FrameKey, Bytes> sent;
  std::set<FrameKey> acknowledged;

 private:
  void count_vote(const SimulatedHost& from, agreement::Key key, agreement::Round round,
                  const Digest& digest);

  const World& world_;
  site::SitePtr site_;
  std::map<std::tuple<CellId, agreement::Key, agreement::Round, Digest>, std::set<NodeId>> votes_;
  std::map<std::pair<CellId, agreement::Key>, std::set<StationId>> archived_absent_;
  std::map<std::pair<NodeId, Slot>, std::pair<const SimulatedHost*, int>> life_that_voted_;
};

}  // namespace meridian::world
