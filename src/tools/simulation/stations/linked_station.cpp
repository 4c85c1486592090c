#include "simulation/stations/linked_station.hpp"

#include <utility>

#include "base/log.hpp"
#include "frames/proof.hpp"
#include "simulation/stations/framer.hpp"

namespace meridian::simulation {
namespace {

constexpr Duration spool_span = 150s;
constexpr Duration key_check_period = 5s;
// Acknowledgements are timed for one slot in so many: a number that shares no factor with the cluster's
// rhythms.
constexpr Slot timing_period = 7;

station::ClockReading read_steady_clock() { return {.boot = 1, .time = net::steady_clock()}; }

// Only resent frames tell their ages. A live one's delay is played by its link, and is to count as lateness.
class BirthNotingSpool final : public station::MemorySpool {
 public:
  using MemorySpool::MemorySpool;

  void append(Slot slot, wire::ConfigTag config, ByteView frame, ByteView proof,
              const std::optional<station::Birth>& /*birth*/) override {
    MemorySpool::append(slot, config, frame, proof, station::Birth{born});
  }

  station::ClockReading born;  // The next frame.
};

// Stands between the product's own Sender and its sockets, and plays the wide-area links: it holds each
// message back by its path's delay, and cuts connections during an outage.
class LinkedStation final : public Device, private station::Links {
 public:
  LinkedStation(Crew& crew, grid::StationIndex index, const station::SenderOptions& sending)
      : crew_(crew),
        index_(index),
        id_(crew.world().model().stations[index].id),
        rate_(crew.world().rate()),
        framer_(crew.world(), index),
        route_(station::route_of(crew.site(), id_, wall_clock())),
        sockets_(crew.hub(),
                 std::make_shared<net::Tls>(crew.site().credential_of(fmt::format("station-{}", id_)))),
        spool_(rate_.slots_in(spool_span)),
        sender_(route_, *this, spool_,
                {std::bind_front(&LinkedStation::on_saved, this),
                 std::bind_front(&LinkedStation::on_outcome, this)},
                {sending.datagrams, id_, read_steady_clock}) {
    if (crew.world().model().stations[index].is_signed())
      prover_ = std::make_unique<frames::Prover>(site::station_secret(crew.site(), id_));
    sender_.set_configuration(framer_.configuration());
    sockets_.drive(sender_);
  }

  void on_slot(Instant now, const Moment& moment) override {
    slot_ = moment.slot;
    cut_dead_links(now);
    if ((slot_ + id_) % rate_.per_second == 0) on_site(now, crew_.site());
    if (prover_ && (slot_ + id_) % rate_.slots_in(key_check_period) == 0) reload_key();
    switched_on_ = switched_on_ || !sender_.live_paths().empty();
    if (!switched_on_ || !crew_.measuring() || !crew_.world().reports(index_, slot_)) return;

    Report& report = crew_.scratch_report();
    crew_.world().report(moment, index_, report);
    const ByteView frame = framer_.frame(report);
    if (!prover_) {
      submit(now, report, frame, {});
      return;
    }
    Bytes proof = prover_->prove_next(framer_.configuration(), frame, last_link_);
    if (const Plot* plot = crew_.world().find(What::bad_signatures, index_, slot_)) {
      send_forgeries(now, plot->event, report, proof);
      if (plot->event.genuine_follows) submit(now, report, framer_.frame(report), proof);
    } else {
      submit(now, report, frame, proof);
    }
    last_proof_ = std::move(proof);
  }

  void prefetch(station::Depth depth) const override {
    if (depth == station::Depth::object) prefetch_bytes(links_.data(), links_.size() * sizeof(Link));
    framer_.prefetch(depth);
    sockets_.prefetch(depth);
    spool_.prefetch(depth);
    sender_.prefetch(depth);
  }

  void on_site(Instant now, const site::Site& site) override {
    if (station::Route route = station::route_of(site, id_, now); route != route_) {
      route_ = std::move(route);
      sender_.set_route(now, route_);
    }
  }

  [[nodiscard]] bool heard() const override { return heard_; }
  [[nodiscard]] std::size_t unsettled() const override { return sender_.unsettled(); }

 private:
  struct Link {
    NodeId concentrator = 0;
    bool wanted = false;  // The Sender has dialled, and not hung up.
    int path = 0;
    Slot live_since = std::numeric_limits<Slot>::max();  // Its first live frame on this connection.
    std::uint32_t dials = 0;                             // Messages for an earlier connection are lost.
    Instant last_due;                                    // Messages keep their order.
  };

  struct Departure {
    NodeId concentrator = 0;
    Slot slot = 0;
    Instant time;
  };

  // The reference lasts until a new concentrator is dialled.
  Link& link_to(NodeId concentrator) {
    const auto found = std::ranges::find(links_, concentrator, &Link::concentrator);
    return found != links_.end() ? *found : links_.emplace_back(Link{concentrator});
  }

  Departure& departure_of(const Link& link, Slot slot) {
    return departures_[(slot / timing_period * 2 + link.path) % departures_.size()];
  }

  void submit(Instant now, const Report& report, ByteView frame, ByteView proof) {
    submitting_ = crew_.tell_made(now, id_, report, frame, proof);
    // It is made ahead of its time, at which a device would have made it.
    spool_.born = read_steady_clock();
    spool_.born.time += rate_.time_of(slot_) - wall_clock();
    sender_.submit(now, report.stamp, frame, proof);
    submitting_.reset();
  }

  // The forger sits between the device and its link, so it has the link's credential but not the key.
  void send_forgeries(Instant now, const Event& event, Report forgery, const Bytes& genuine_proof) {
    Bytes proof = event.trick == SignatureTrick::swap ? last_proof_ : genuine_proof;
    if (event.trick == SignatureTrick::strip) proof.clear();
    forgery.forged = true;
    for (int copy = 1; copy <= event.copies; ++copy) {
      for (Complex& value : forgery.values_pu) value *= std::polar(1.0, to_radians(event.degrees));
      if (event.trick == SignatureTrick::spoil)
        proof[proof.size() / 2] = genuine_proof[proof.size() / 2] ^ copy;
      submit(now, forgery, framer_.frame(forgery), proof);
    }
  }

  void reload_key() {
    try {
      *prover_ = frames::Prover(site::station_secret(crew_.site(), id_));
    } catch (const Error& error) {
      log::warn("station {} keeps its old key: {}", id_, error.what());
    }
  }

  void cut_dead_links(Instant now) {
    // By position, because the Sender may dial from on_disconnected.
    for (std::size_t i = 0; i < links_.size(); ++i) {
      const Link link = links_[i];
      if (!link.wanted || crew_.world().link_up(index_, link.path, slot_)) continue;
      hang_up(link.concentrator);
      sender_.on_disconnected(now, link.concentrator);
    }
  }

  void dial(NodeId concentrator) override {
    Link& link = link_to(concentrator);
    link.path = static_cast<int>(std::ranges::find(route_.concentrators, concentrator) -
                                 route_.concentrators.begin());
    link.wanted = true;
    link.live_since = std::numeric_limits<Slot>::max();
    ++link.dials;
    if (crew_.world().link_up(index_, link.path, slot_)) {
      sockets_.dial(concentrator);
    } else {
      crew_.schedule(wall_clock(), [this, concentrator, dials = link.dials](Instant now) {
        if (link_to(concentrator).dials != dials) return;
        hang_up(concentrator);
        sender_.on_disconnected(now, concentrator);
      });
    }
  }

  void hang_up(NodeId concentrator) override {
    Link& link = link_to(concentrator);
    link.wanted = false;
    ++link.dials;
    sockets_.hang_up(concentrator);
  }

  void send(NodeId concentrator, ByteView message) override {
    Link& link = link_to(concentrator);
    const Instant due = take_place_in_line(link, message);
    crew_.schedule(
        due, [this, concentrator, dials = link.dials, due, sighting = note_departure(link, due, message),
              bytes = Bytes(message.begin(), message.end())](Instant now) {
          if (link_to(concentrator).dials != dials) return;
          sockets_.send(concentrator, bytes);
          if (sighting) crew_.tell_sent(now, due, *sighting);
        });
  }

  void send_datagram(NodeId concentrator, ByteView message) override {
    Link& link = link_to(concentrator);
    const Instant due = take_place_in_line(link, message);
    crew_.hold_datagram(due, note_departure(link, due, message),
                        [&] { sockets_.send_datagram(concentrator, message); });
  }

  bool is_unreachable(NodeId concentrator) override { return sockets_.is_unreachable(concentrator); }
  std::optional<std::string> store_that_signed(ByteView statement, const wire::Voucher& voucher) override {
    return sockets_.store_that_signed(statement, voucher);
  }

  // The greeting tells the Sender how slow the path is. Resent frames only keep their place in line: a delay
  // of their own would hold up the next live one.
  Instant take_place_in_line(Link& link, ByteView message) {
    const bool delayed = submitting_ || kind_of(message) == wire::LinkHello::kind;
    const Instant due = (submitting_ ? rate_.time_of(slot_) : wall_clock()) +
                        (delayed ? crew_.world().delay(index_, link.path, slot_) : 0ms);
    return link.last_due = std::max(link.last_due, due);
  }

  // Nothing unless the message is a frame.
  std::optional<Sighting> note_departure(Link& link, Instant due, ByteView message) {
    const bool is_timed = kind_of(message) == wire::LinkTimedFrame::kind;
    if (!is_timed && kind_of(message) != wire::LinkFrame::kind) return std::nullopt;
    Sighting sighting{Happening::sent, due, id_, 0, link.concentrator};
    if (submitting_) {
      sighting.slot = submitting_->slot;
      sighting.content = submitting_->content;
      link.live_since = std::min(link.live_since, slot_);
    } else {
      const auto resent =
          is_timed ? decode<wire::LinkTimedFrame>(message).frame : decode<wire::LinkFrame>(message);
      sighting.what = Happening::resent;
      sighting.slot = framer_.slot_of(resent.frame);
      sighting.content = crew_.identify(resent.frame, resent.proof);
    }
    if (submitting_ && sighting.slot % timing_period == 0) {
      departure_of(link, sighting.slot) = {link.concentrator, sighting.slot, due};
    }
    return sighting;
  }

  void on_saved(Instant now, const station::SpooledFrame& frame, NodeId concentrator) {
    heard_ = true;
    crew_.tell(
        {Happening::saved, now, id_, frame.slot, concentrator, crew_.identify(frame.frame, frame.proof)});
    if (frame.slot % timing_period != 0) return;
    // A frame that was never live on this path is backfill, which may take its time. A live one whose
    // departure has been overwritten is slow indeed, and counts from its own time.
    const Departure& departure = departure_of(link_to(concentrator), frame.slot);
    if (departure.slot == frame.slot && departure.concentrator == concentrator) {
      crew_.figures().acknowledgement_delay.add(now - departure.time);
    } else if (frame.slot >= link_to(concentrator).live_since) {
      crew_.figures().acknowledgement_delay.add(now - rate_.time_of(frame.slot));
    }
  }

  void on_outcome(Instant now, const station::SpooledFrame& frame, station::Outcome outcome) {
    FleetFigures& figures = crew_.figures();
    if (outcome == station::Outcome::acknowledged) {
      ++figures.acknowledged;
      return;
    }
    const bool refused = outcome == station::Outcome::refused;
    ++(refused ? figures.refused : figures.dropped);
    crew_.tell({refused ? Happening::refused : Happening::dropped, now, id_, frame.slot, 0,
                crew_.identify(frame.frame, frame.proof)});
  }

  // What every frame touches comes first.
  Crew& crew_;
  grid::StationIndex index_;
  StationId id_;
  bool switched_on_ = false;
  bool heard_ = false;
  SlotRate rate_;
  Slot slot_ = 0;
  std::optional<Sighting> submitting_;
  std::vector<Link> links_;
  std::unique_ptr<frames::Prover> prover_;
  frames::ChainLink last_link_{};
  Framer framer_;
  station::Route route_;
  station::NetLinks sockets_;
  BirthNotingSpool spool_;
  station::Sender sender_;
  Bytes last_proof_;
  std::array<Departure, 16> departures_{};
};

}  // namespace

std::unique_ptr<Device> make_linked_station(Crew& crew, grid::StationIndex station,
                                            const station::SenderOptions& sending) {
  return std::make_unique<LinkedStation>(crew, station, sending);
}

}  // namespace meridian::simulation
