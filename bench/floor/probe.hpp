#pragma once

// The live path's hops and bytes, with no computing and no encryption: the least age that the machines and
// their network allow.

#include <list>
#include <map>

#include "net/stream.hpp"
#include "site/site.hpp"

namespace meridian::bench {

struct ProbeOptions {
  Slot from = 0, until = 0;
  int subscribers = 150;
  int taking_everything = 20;
  int port_offset = 1000;  // From each node's own, so that a site can be up meanwhile.
};

// Every message is one of these, and then as many zeros as the real one has bytes.
struct Note {
  enum class Kind : std::uint8_t { frames, last_frames, prepare, promise, proposal, vote, value, hello };
  Kind kind{};
  Slot slot = 0;
  CellId cell = 1;
  std::int32_t number = 0;  // A round, or a subscriber.
  std::int32_t seat = 0;    // The proposer's.
  MERIDIAN_FIELDS(kind, slot, cell, number, seat)
};

// One node's part, or some subscribers', on a thread of its own.
class Player {
 public:
  Player(site::SitePtr site, const ProbeOptions& options);
  virtual ~Player() = default;
  void stop() { thread_.join(); }

  // How many bytes of a cell's estimate a subscriber takes at a slot.
  [[nodiscard]] std::size_t bytes_for(int subscriber, CellId cell, Slot slot) const;
  [[nodiscard]] CellId cell_count() const { return static_cast<CellId>(replicas_.size()); }

 protected:
  virtual void on_note(net::Stream& from, const Note& note) = 0;

  // These are for the player's thread.
  void listen(const site::NodeSpec& self);
  net::Stream* dial(const site::NodeSpec& node, const std::optional<Note>& greeting = {});
  void send(net::Stream* to, const Note& note, std::size_t bytes = 64);
  void at(Instant time, std::function<void()> action);

  [[nodiscard]] Instant time_of(Slot slot) const { return site_->settings.rate.time_of(slot); }
  [[nodiscard]] std::size_t estimate_bytes() const;
  // Of its group, if that has gateways.
  [[nodiscard]] const site::NodeSpec& gateway_for(CellId cell, int turn) const;

  site::SitePtr site_;
  ProbeOptions options_;
  std::vector<std::vector<const site::NodeSpec*>> replicas_;  // By cell, from 1, and seat.
  std::vector<const site::NodeSpec*> gateways_;
  net::LoopThread thread_{"floor", Precedence::delivering};

 private:
  net::Stream::Handlers handlers_for(std::optional<net::Stream>& stream);
  void run_due();

  std::optional<net::Listener> listener_;
  std::list<std::optional<net::Stream>> streams_;
  std::multimap<Instant, std::function<void()>> actions_;
  std::optional<net::Timer> timer_;
  Bytes message_;
};

// Null for a store.
std::unique_ptr<Player> play_node(const site::SitePtr& site, const ProbeOptions& options,
                                  const site::NodeSpec& node);

class Listeners final : public Player {
 public:
  Listeners(site::SitePtr site, const ProbeOptions& options, const std::vector<int>& subscribers);

  struct Arrival {
    int cells = 0;
    Duration age{};  // Of the last.
  };
  std::map<int, std::vector<Arrival>> arrivals;  // By subscriber and slot. To be read after stop().

 private:
  void on_note(net::Stream& from, const Note& note) override;
};

}  // namespace meridian::bench
