#pragma once

// The two ends of the cluster: stations and subscribers.

#include "frames/proof.hpp"
#include "station/sender.hpp"
#include "support/vouchers.hpp"
#include "world/cluster/audit.hpp"
#include "world/cluster/tiny_grid.hpp"

namespace meridian::world {

class Client : public node::Node {
 public:
  void on_start(Instant now) override { on_wake(now); }
  void on_site(Instant /*now*/, site::SitePtr /*site*/) override {}
  [[nodiscard]] nlohmann::json status(Instant now) const override;
};

// Sends exact readings through the real station::Sender.
class SimulatedStation final : public Client, station::Links {
 public:
  SimulatedStation(SimulatedHost& host, site::SitePtr site, Audit& audit);

  void on_link_up(Instant now, node::Peer peer) override;
  void on_link_down(Instant now, node::Peer peer) override;
  void on_message(Instant now, node::Peer from, ByteView message) override;
  void on_wake(Instant now) override;

  void open_branch(grid::BranchIndex branch) { device_.open_branch = branch; }
  [[nodiscard]] std::vector<NodeId> live_paths() const { return sender_.live_paths(); }

  bool forges_first = false;  // A frame with other values and the genuine proof goes before each genuine one.
  enum class Chain : std::uint8_t { right, wrong, none } chain = Chain::right;  // Between its signatures.
  std::optional<Slot> frozen_at;

 private:
  void dial(NodeId concentrator) override;
  void hang_up(NodeId concentrator) override;
  void send(NodeId concentrator, ByteView message) override;
  void send_datagram(NodeId concentrator, ByteView message) override;
  std::optional<std::string> store_that_signed(ByteView statement, const wire::Voucher& voucher) override {
    return testing::simulated_store_that_signed(statement, voucher);
  }

  SimulatedHost& host_;
  site::SitePtr site_;
  Audit& audit_;
  grid::ModelPtr model_;
  const grid::Station& station_;
  RingStation device_;
  frames::Prover prover_;
  frames::ChainLink last_link_{};
  station::MemorySpool spool_{100'000};
  station::Sender sender_;

  // The Sender is to hear nothing more of a link once it has hung up.
  struct Path {
    bool wanted = false;
    bool busy = false;       // The host has a dial or a link.
    bool abandoned = false;  // And that one is no longer wanted.
  };
  std::map<NodeId, Path> paths_;
  Slot next_slot_ = 0;
  Instant next_tick_;
};

// Subscribes to everything at one gateway, and resumes there after a break.
class Watcher final : public Client {
 public:
  struct FirstRecord {
    Duration age{};
    std::optional<std::string> skip_reason;
  };

  Watcher(SimulatedHost& host, site::SitePtr site, NodeId gateway, Audit& audit,
          std::vector<std::int32_t> buses = {})
      : host_(host),
        site_(std::move(site)),
        gateway_{Role::gateway, gateway},
        audit_(audit),
        buses_(std::move(buses)) {}

  void on_link_up(Instant /*now*/, node::Peer /*peer*/) override {}
  void on_link_down(Instant now, node::Peer peer) override;
  void on_message(Instant now, node::Peer from, ByteView message) override;
  void on_wake(Instant now) override;

  std::map<Slot, FirstRecord> first_records;
  std::uint64_t missed_corrections = 0;

 private:
  void note_first(Instant now, Slot slot, std::optional<std::string> skip_reason);

  SimulatedHost& host_;
  site::SitePtr site_;
  node::Peer gateway_;
  Audit& audit_;
  std::vector<std::int32_t> buses_;  // None: all.
  bool dialled_ = false;
  Slot next_slot_ = 0;
};

}  // namespace meridian::world
