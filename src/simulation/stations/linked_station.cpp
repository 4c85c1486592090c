#include "simulation/stations/linked_station.hpp"

#include <utility>

#include "base/log.hpp"
#include "frames/proof.hpp"
#include "simulation/stations/framer.hpp"

namespace meridian::simulation {
namespace {

constexpr Duration spool_span = 150s;
constexpr Duration key_check_period = 5s;

// Stands between the product's own Sender and its sockets, and plays the wide-area links: it holds each
// message back by its path's delay, and cuts connections during an outage.
class LinkedStation final : public Device, private station::Links {
 public:
  LinkedStation(Crew& crew, grid::StationIndex index, station::SenderOptions sending)
      : crew_(crew),
        index_(index),
        id_(crew.world().model().stations[index].id),
        rate_(crew.world().rate()),
        framer_(crew.world(), index),
        route_(station::route_of(crew.site(), id_)),
        sockets_(crew.hub(),
                 std::make_shared<net::Tls>(crew.site().credential_of(fmt::format("station-{}", id_)))),
        spool_(rate_.slots_in(spool_span)),
        sender_(route_, *this, spool_,
                {std::bind_front(&LinkedStation::on_saved, this),
                 std::bind_front(&LinkedStation::on_outcome, this)},
                {sending.datagrams, id_}) {
    if (crew.world().model().stations[index].is_signed())
      prover_.emplace(site::station_secret(crew.site(), id_));
    sender_.set_configuration(framer_.configuration());
    sockets_.drive(sender_);
  }

  void on_slot(Instant now, const Moment& moment) override {
    slot_ = moment.slot;
    cut_dead_links(now);
    if (prover_ && (slot_ + id_) % rate_.slots_in(key_check_period) == 0) reload_key();
    switched_on_ = switched_on_ || !sender_.live_paths().empty();
    if (!switched_on_ || !crew_.measuring() || !crew_.world().reports(index_, slot_)) return;

    crew_.world().report(moment, index_, report_);
    const ByteView frame = framer_.frame(report_);
    const Bytes proof = prover_ ? prover_->prove(framer_.configuration(), frame) : Bytes{};
    if (const Plot* plot = crew_.world().find(What::bad_signatures, index_, slot_)) {
      send_forgeries(now, plot->event, proof);
      if (plot->event.genuine_follows) submit(now, report_, framer_.frame(report_), proof);
    } else {
      submit(now, report_, frame, proof);
    }
    last_proof_ = proof;
  }

  void on_site(Instant now, const site::Site& site) override {
    if (station::Route route = station::route_of(site, id_); route != route_) {
      route_ = std::move(route);
      sender_.set_route(now, route_);
    }
  }

  [[nodiscard]] bool heard() const override { return heard_; }
  [[nodiscard]] std::size_t unsettled() const override { return sender_.unsettled(); }

 private:
  struct Link {
    int path = 0;
    bool wanted = false;                                    // The Sender has dialled, and not hung up.
    std::uint32_t dials = 0;                                // Messages for an earlier connection are lost.
    Instant last_due;                                       // Messages keep their order.
    std::array<std::pair<Slot, Instant>, 64> first_sent{};  // By slot, modulo its size.

    auto& sending_of(Slot slot) { return first_sent[slot % first_sent.size()]; }
  };

  void submit(Instant now, const Report& report, ByteView frame, ByteView proof) {
    crew_.tell_made(now, id_, report, frame, proof);
    submitting_ = true;
    sender_.submit(now, report.stamp, frame, proof);
    submitting_ = false;
  }

  // The forger sits between the device and its link, so it has the link's credential but not the key.
  void send_forgeries(Instant now, const Event& event, const Bytes& genuine_proof) {
    Bytes proof = event.trick == SignatureTrick::swap ? last_proof_ : genuine_proof;
    if (event.trick == SignatureTrick::strip) proof.clear();
    Report forgery = report_;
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
      prover_ = frames::Prover(site::station_secret(crew_.site(), id_));
    } catch (const Error& error) {
      log::warn("station {} keeps its old key: {}", id_, error.what());
    }
  }

  void cut_dead_links(Instant now) {
    // The Sender may dial from on_disconnected. A std::map keeps its iterators through that.
    for (auto& [concentrator, link] : links_) {
      if (!link.wanted || crew_.world().link_up(index_, link.path, slot_)) continue;
      hang_up(concentrator);
      sender_.on_disconnected(now, concentrator);
    }
  }

  void dial(NodeId concentrator) override {
    Link& link = links_[concentrator];
    link.path = static_cast<int>(std::ranges::find(route_.concentrators, concentrator) -
                                 route_.concentrators.begin());
    link.wanted = true;
    ++link.dials;
    if (crew_.world().link_up(index_, link.path, slot_)) {
      sockets_.dial(concentrator);
    } else {
      crew_.schedule(wall_clock(), [this, concentrator, dials = link.dials](Instant now) {
        if (links_[concentrator].dials != dials) return;
        hang_up(concentrator);
        sender_.on_disconnected(now, concentrator);
      });
    }
  }

  void hang_up(NodeId concentrator) override {
    Link& link = links_[concentrator];
    link.wanted = false;
    ++link.dials;
    sockets_.hang_up(concentrator);
  }

  void send(NodeId concentrator, ByteView message) override { hold_back(concentrator, message, false); }
  void send_datagram(NodeId concentrator, ByteView message) override {
    hold_back(concentrator, message, true);
  }

  void hold_back(NodeId concentrator, ByteView message, bool as_datagram) {
    Link& link = links_[concentrator];
    // The greeting tells the Sender how slow the path is. Resent frames only keep their place in line: a
    // delay of their own would hold up the next live one.
    const bool delayed = submitting_ || kind_of(message) == wire::LinkHello::kind;
    const Instant due = (submitting_ ? rate_.time_of(slot_) : wall_clock()) +
                        (delayed ? crew_.world().delay(index_, link.path, slot_) : 0ms);
    link.last_due = std::max(link.last_due, due);
    crew_.schedule(link.last_due, [this, concentrator, &link, dials = link.dials, due = link.last_due,
                                   as_datagram, bytes = Bytes(message.begin(), message.end())](Instant now) {
      if (link.dials != dials) return;
      as_datagram ? sockets_.send_datagram(concentrator, bytes) : sockets_.send(concentrator, bytes);
      if (kind_of(bytes) == wire::LinkFrame::kind) note_sent(now, due, concentrator, link, bytes);
    });
  }

  void note_sent(Instant now, Instant due, NodeId concentrator, Link& link, ByteView message) {
    const auto sent = decode<wire::LinkFrame>(message);
    const Slot slot = framer_.slot_of(sent.frame);
    const bool live = sent.way != wire::FrameWay::resent;
    if (live) crew_.figures().lateness.add(now - due);
    if (link.sending_of(slot).first != slot) link.sending_of(slot) = {slot, now};
    crew_.tell(
        {live ? Happening::sent : Happening::resent, now, id_, slot, concentrator, sent.frame, sent.proof});
  }

  void on_saved(Instant now, const station::SpooledFrame& frame, NodeId concentrator) {
    heard_ = true;
    // An answer so slow that its sending is forgotten counts from the frame's own time.
    const auto [slot, sent] = links_[concentrator].sending_of(frame.slot);
    crew_.figures().acknowledgement_delay.add(now - (slot == frame.slot ? sent : rate_.time_of(frame.slot)));
    crew_.tell({Happening::saved, now, id_, frame.slot, concentrator, frame.frame, frame.proof});
  }

  void on_outcome(Instant now, const station::SpooledFrame& frame, station::Outcome outcome) {
    FleetFigures& figures = crew_.figures();
    if (outcome == station::Outcome::acknowledged) {
      ++figures.acknowledged;
      return;
    }
    const bool refused = outcome == station::Outcome::refused;
    ++(refused ? figures.refused : figures.dropped);
    crew_.tell({refused ? Happening::refused : Happening::dropped, now, id_, frame.slot, 0, frame.frame,
                frame.proof});
  }

  Crew& crew_;
  grid::StationIndex index_;
  StationId id_;
  SlotRate rate_;
  Framer framer_;
  std::optional<frames::Prover> prover_;
  station::Route route_;
  std::map<NodeId, Link> links_;
  station::NetLinks sockets_;
  station::MemorySpool spool_;
  station::Sender sender_;

  Slot slot_ = 0;
  Report report_;
  Bytes last_proof_;
  bool switched_on_ = false;
  bool submitting_ = false;
  bool heard_ = false;
};

}  // namespace

std::unique_ptr<Device> make_linked_station(Crew& crew, grid::StationIndex station,
                                            station::SenderOptions sending) {
  return std::make_unique<LinkedStation>(crew, station, sending);
}

}  // namespace meridian::simulation
