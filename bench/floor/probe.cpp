#include "floor/probe.hpp"

#include <ranges>

#include "agreement/line.hpp"
#include "base/team.hpp"
#include "site/groups.hpp"

namespace meridian::bench {
namespace {

using agreement::in_line;
using agreement::majority;
using agreement::replica_count;
using enum Note::Kind;

constexpr Duration solve_time = 3ms;
constexpr std::size_t frame_bytes = 138;  // With its header.
constexpr int as_a_relay = -1;            // In place of a subscriber's number.

// In one slot, by concentrator and cell.
std::map<std::string, std::map<CellId, std::size_t>> frame_bytes_of(const site::Site& site) {
  std::map<std::string, std::map<CellId, std::size_t>> bytes;
  for (const grid::Station& station : site.models.front().model->stations) {
    for (const std::string& name : station.concentrators | std::views::take(station.paths)) {
      for (const CellId cell : station.cells) bytes[name][cell] += frame_bytes;
      if (station.cells.empty()) bytes[name][1] += frame_bytes;
    }
  }
  return bytes;
}

// Sends a slot's frames in three batches. The last leaves 1 ms before t + W, as on the slowest link.
class Feeder final : public Player {
 public:
  Feeder(site::SitePtr site, const ProbeOptions& options, const site::NodeSpec& self)
      : Player(std::move(site), options), bytes_(frame_bytes_of(*site_)[self.name]) {
    thread_.loop().post([this] {
      for (const auto& [cell, bytes] : bytes_) {
        for (int seat = 0; seat < replica_count; ++seat)
          links_[cell].push_back(dial(*replicas_[cell - 1][seat]));
      }
      plan(options_.from);
    });
  }

 private:
  void on_note(net::Stream& /*from*/, const Note& /*note*/) override {}

  void plan(Slot slot) {
    const Duration wait = site_->settings.wait;
    at(time_of(slot) + wait / 2, [=, this] { send_batch({frames, slot}, 8); });
    at(time_of(slot) + wait * 3 / 4, [=, this] { send_batch({frames, slot}, 5); });
    at(time_of(slot) + wait - 1ms, [=, this] { send_batch({last_frames, slot}, 3); });
    if (slot + 1 < options_.until) at(time_of(slot), [=, this] { plan(slot + 1); });
  }

  void send_batch(const Note& note, std::size_t sixteenths) {
    for (const auto& [cell, links] : links_) {
      for (const int place : {0, 1})
        send(links[in_line(agreement::seat_of(note.slot), place)], note, bytes_[cell] * sixteenths / 16);
    }
  }

  std::map<CellId, std::size_t> bytes_;  // For one slot.
  std::map<CellId, std::vector<net::Stream*>> links_;
};

class Replica final : public Player {
 public:
  Replica(site::SitePtr site, const ProbeOptions& options, const site::NodeSpec& self)
      : Player(std::move(site), options), cell_(self.cell), rounds_(options.until - options.from) {
    const auto& seats = replicas_[cell_ - 1];
    seat_ = static_cast<int>(std::ranges::find(seats, &self) - seats.begin());
    for (const auto& [name, bytes] : frame_bytes_of(*site_)) feeders_ += bytes.count(cell_);
    const bool one_zone = std::ranges::count(seats, self.zone, &site::NodeSpec::zone) == replica_count;
    patience_ = one_zone ? 5ms : 3ms + 2 * site_->settings.hop;
    thread_.loop().post([this, &self, &seats] {
      listen(self);
      for (int seat = 0; seat < replica_count; ++seat) {
        if (seat != seat_) peers_[seat] = {dial(*seats[seat]), dial(*seats[seat])};
      }
      for (const site::NodeSpec* gateway : gateways_) {
        if (gateway->relay || !site::serves(*site_, *gateway, cell_)) continue;
        const int copies = gateway->group == gateway_for(cell_, 0).group ? 2 : 1;
        const auto preference = [&](int seat) {
          return std::pair(seats[seat]->zone != gateway->zone, (seat + 2 * gateway->id) % replica_count);
        };
        int preferred = 0;
        for (int seat = 0; seat < replica_count; ++seat) preferred += preference(seat) < preference(seat_);
        learners_.push_back({preferred < copies ? dial(*gateway) : nullptr, dial(*gateway)});
      }
    });
  }

 private:
  struct Links {
    net::Stream *bulk = nullptr, *control = nullptr;
  };
  struct Round {
    std::size_t feeds = 0;
    int promises = 1;
    bool closed = false, promised = false, accepted = false;
  };

  void on_note(net::Stream& /*from*/, const Note& note) override {
    Round& round = rounds_.at(note.slot - options_.from);
    if (note.kind == last_frames && ++round.feeds + 1 >= feeders_) {
      // With two paths, one concentrator may be missing at t + W + hop.
      const Instant latest = time_of(note.slot) + site_->settings.wait + site_->settings.hop;
      at(round.feeds == feeders_ ? wall_clock() : latest, [=, this, &round] { close(note.slot, round); });
    } else if (note.kind == prepare) {
      round.promised = true;
      const Links& to = peers_[note.seat];
      round.accepted ? send(to.bulk, {promise, note.slot}, estimate_bytes())
                     : send(to.control, {promise, note.slot});
    } else if (note.kind == promise && ++round.promises == majority) {
      propose(note.slot, 1, round);
    } else if (note.kind == proposal && (note.number > 0 || !round.promised)) {
      accept(note, round);
    }
  }

  void close(Slot slot, Round& round) {
    if (std::exchange(round.closed, true)) return;
    const bool ours = agreement::seat_of(slot) == seat_;
    at(wall_clock() + solve_time + (ours ? 0us : patience_), [=, this, &round] {
      if (round.promised || round.accepted) return;
      if (ours) return propose(slot, 0, round);
      round.promised = true;
      for (const Links& to : peers_) send(to.control, {prepare, slot, cell_, 1, seat_});
    });
  }

  void propose(Slot slot, int number, Round& round) {
    const Note note{proposal, slot, cell_, number, seat_};
    for (const Links& to : peers_) send(to.bulk, note, estimate_bytes());
    accept(note, round);
  }

  void accept(const Note& note, Round& round) {
    round.accepted = true;
    for (const Links& to : learners_) {
      send(to.control, {vote, note.slot, cell_, note.number});
      send(to.bulk, {value, note.slot, cell_}, estimate_bytes());
    }
  }

  CellId cell_;
  int seat_ = 0;
  std::size_t feeders_ = 0;
  Duration patience_{};
  std::vector<Round> rounds_;
  agreement::BySeat<Links> peers_;
  std::vector<Links> learners_;
};

class Gateway final : public Player {
 public:
  Gateway(site::SitePtr site, const ProbeOptions& options, const site::NodeSpec& self)
      : Player(std::move(site), options), polls_((options.until - options.from) * cell_count()) {
    thread_.loop().post([this, &self] {
      senders_.emplace(std::min(4U, std::thread::hardware_concurrency()));
      thread_.loop().in_parallel = [this](int count, const auto& task) { senders_->run(count, task); };
      listen(self);
      for (CellId cell = 1; self.relay && cell <= cell_count(); ++cell)
        dial(gateway_for(cell, self.id + cell), Note{hello, 0, cell, as_a_relay});
    });
  }

 private:
  struct Poll {
    std::array<int, 2> votes{};
    bool held = false, released = false;
  };

  void on_note(net::Stream& from, const Note& note) override {
    if (note.kind == hello && note.number == as_a_relay) return relays_[note.cell].push_back(&from);
    if (note.kind == hello) return void(subscribers_.emplace(note.number, &from));
    Poll& poll = polls_.at((note.slot - options_.from) * cell_count() + note.cell - 1);
    if (note.number == as_a_relay) poll.votes[0] = majority;
    note.kind == vote ? void(++poll.votes.at(note.number)) : void(poll.held = true);
    if (!poll.held || std::ranges::max(poll.votes) < majority || std::exchange(poll.released, true)) return;
    for (net::Stream* relay : relays_[note.cell])
      send(relay, {value, note.slot, note.cell, as_a_relay}, estimate_bytes());
    for (const auto& [number, link] : subscribers_) {
      if (const std::size_t bytes = bytes_for(number, note.cell, note.slot))
        send(link, {value, note.slot, note.cell, number}, bytes);
    }
    thread_.loop().flush();
  }

  std::vector<Poll> polls_;
  std::map<int, net::Stream*> subscribers_;
  std::map<CellId, std::vector<net::Stream*>> relays_;
  std::optional<Team> senders_;
};

}  // namespace

Player::Player(site::SitePtr site, const ProbeOptions& options) : site_(std::move(site)), options_(options) {
  for (const site::NodeSpec& node : site_->nodes) {
    if (node.role == Role::gateway) gateways_.push_back(&node);
    if (node.role != Role::estimator) continue;
    replicas_.resize(std::max<std::size_t>(replicas_.size(), node.cell));
    replicas_[node.cell - 1].push_back(&node);
  }
}

std::size_t Player::estimate_bytes() const { return cell_count() == 1 ? 39'000 : 18'000; }

// On several cells a fifth of those who filter take 50 buses, and the rest 2,000 at every sixth timestamp.
std::size_t Player::bytes_for(int subscriber, CellId cell, Slot slot) const {
  if (subscriber < options_.taking_everything) return estimate_bytes();
  if (cell_count() == 1) return 10'000;
  if (subscriber % cell_count() + 1 != cell) return 0;
  if (subscriber < options_.taking_everything + options_.subscribers / 5) return 700;
  return slot % 6 == 0 ? 8'000 : 0;
}

const site::NodeSpec& Player::gateway_for(CellId cell, int turn) const {
  std::map<site::GroupId, std::vector<const site::NodeSpec*>> by_group;
  for (const site::NodeSpec* one : gateways_) {
    if (!one->relay && site::serves(*site_, *one, cell)) by_group[one->group].push_back(one);
  }
  const auto& nearest = by_group.rbegin()->second;
  return *nearest[turn % nearest.size()];
}

net::Stream::Handlers Player::handlers_for(std::optional<net::Stream>& stream) {
  return {
      .on_message = [this, &stream](ByteView message) { on_note(*stream, Reader(message).read<Note>()); }};
}

void Player::listen(const site::NodeSpec& self) {
  const auto port = static_cast<std::uint16_t>(self.link_port + options_.port_offset);
  listener_.emplace(thread_.loop(), net::listening_address(self.host, port), nullptr,
                    [this](const net::ConnectionPtr& connection) {
                      connection->socket.resend_promptly();
                      std::optional<net::Stream>& stream = streams_.emplace_back();
                      stream.emplace(thread_.loop(), connection, handlers_for(stream), net::Stream::Limits{});
                    });
}

// Everyone listens by then. The stream exists at once, so that its address can be kept.
net::Stream* Player::dial(const site::NodeSpec& node, const std::optional<Note>& greeting) {
  constexpr Duration dialling_lead = 4s;
  std::this_thread::sleep_until(time_of(options_.from) - dialling_lead);
  std::optional<net::Stream>& stream = streams_.emplace_back();
  net::Stream::Handlers handlers = handlers_for(stream);
  handlers.on_open = [this, &stream, greeting] {
    stream->socket().resend_promptly();
    if (greeting) send(&*stream, *greeting);
  };
  const auto port = static_cast<std::uint16_t>(node.link_port + options_.port_offset);
  return &stream.emplace(thread_.loop(), net::Address{node.host, port}, nullptr, handlers,
                         net::Stream::Limits{});
}

void Player::send(net::Stream* to, const Note& note, std::size_t bytes) {
  if (to == nullptr) return;
  message_.clear();
  Writer{message_}(note);
  message_.resize(std::max(bytes, message_.size()));
  to->send(message_);
}

void Player::at(Instant time, std::function<void()> action) {
  if (!timer_) timer_.emplace(thread_.loop(), [this] { run_due(); });
  actions_.emplace(time, std::move(action));
  timer_->start_in(std::max<Duration>(actions_.begin()->first - wall_clock(), 0us));
}

void Player::run_due() {
  while (!actions_.empty() && actions_.begin()->first <= wall_clock())
    actions_.extract(actions_.begin()).mapped()();
  if (!actions_.empty()) timer_->start_in(std::max<Duration>(actions_.begin()->first - wall_clock(), 0us));
}

std::unique_ptr<Player> play_node(const site::SitePtr& site, const ProbeOptions& options,
                                  const site::NodeSpec& node) {
  if (node.role == Role::concentrator) return std::make_unique<Feeder>(site, options, node);
  if (node.role == Role::estimator) return std::make_unique<Replica>(site, options, node);
  return node.role == Role::gateway ? std::make_unique<Gateway>(site, options, node) : nullptr;
}

Listeners::Listeners(site::SitePtr site, const ProbeOptions& options, const std::vector<int>& subscribers)
    : Player(std::move(site), options) {
  for (const int number : subscribers) arrivals[number].resize(options.until - options.from);
  thread_.loop().post([this, subscribers] {
    std::vector<const site::NodeSpec*> whole = gateways_;
    std::erase_if(whole, [](const site::NodeSpec* one) { return one->group != 0; });
    for (const int number : subscribers) {
      const bool takes_everything = number < options_.taking_everything;
      std::set<const site::NodeSpec*> stripes;
      for (int cell = 1; cell <= cell_count(); ++cell) {
        if (!takes_everything && cell != number % cell_count() + 1) continue;
        const site::NodeSpec& own =
            gateway_for(static_cast<CellId>(cell), takes_everything ? number : number / cell_count());
        stripes.insert(own.group != 0 ? &own : whole[number % whole.size()]);
      }
      for (const site::NodeSpec* gateway : stripes) dial(*gateway, Note{hello, 0, 1, number});
    }
  });
}

void Listeners::on_note(net::Stream& /*from*/, const Note& note) {
  Arrival& arrival = arrivals.at(note.number).at(note.slot - options_.from);
  arrival = {arrival.cells + 1, wall_clock() - time_of(note.slot)};
}

}  // namespace meridian::bench
