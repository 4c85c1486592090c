// Stands in for a site's concentrators and their stations, so that replicas and gateways can be put under the
// full load for a fraction of the cores. Frames are the simulator's, signatures and link delays included, and
// go up through the concentrator's own feed and pacing. Nothing is saved. docs/scale.md is the reference.

#include <nlohmann/json.hpp>

#include "cli/world_options.hpp"
#include "concentrator/forward/feed.hpp"
#include "concentrator/forward/pacer.hpp"
#include "frames/proof.hpp"
#include "scale/stand_ins.hpp"
#include "simulation/stations/framer.hpp"

namespace meridian::bench {
namespace {

constexpr Duration making_lead = 10ms;
constexpr Duration catch_up_max = 200ms;  // Frames that would be later than this are never made.

class StandIn final : public node::Node {
 public:
  StandIn(node::Host& host, const site::Site& site, const simulation::World& world)
      : host_(host), world_(world), wait_(site.settings.wait), feed_(host, site.settings), pacer_(wait_) {
    std::vector<wire::FeedStation> heard;
    for (grid::StationIndex index = 0; index < std::ssize(world.model().stations); ++index) {
      const grid::Station& spec = world.model().stations[index];
      const auto listed = std::ranges::find(spec.concentrators, site.find_node(host.self())->name);
      const int path = static_cast<int>(listed - spec.concentrators.begin());
      if (path >= spec.paths) continue;
      Station& station = stations_.emplace_back(Station{index, path, simulation::Framer(world, index)});
      if (spec.is_signed()) station.prover.emplace(site::station_secret(site, spec.id));
      feed_.announce(frames::parse_configuration(spec.id, station.framer.configuration().frame));
      heard.push_back({spec.id, true});
    }
    feed_.set_stations(std::move(heard));
  }

  void on_start(Instant now) override { on_wake(now); }
  void on_link_up(Instant /*now*/, node::Peer peer) override {
    if (peer.role == Role::estimator) feed_.on_link_up(peer.id);
  }
  void on_link_down(Instant /*now*/, node::Peer peer) override { feed_.on_link_down(peer.id); }
  void on_message(Instant now, node::Peer from, ByteView message) override {
    if (kind_of(message) == wire::FeedWanted::kind)
      feed_.on_wanted(now, from.id, decode<wire::FeedWanted>(message));
  }
  void on_site(Instant /*now*/, site::SitePtr /*site*/) override {}
  [[nodiscard]] nlohmann::json status(Instant /*now*/) const override { return {{"ready", true}}; }

  void on_wake(Instant now) override {
    const SlotRate rate = world_.rate();
    made_through_ = std::max(made_through_, rate.at_or_before(now - catch_up_max));
    while (rate.time_of(made_through_ + 1) <= now + making_lead) make_frames(++made_through_);
    const Slot before = std::exchange(complete_through_, pass_on_arrivals(now));
    const bool completed = complete_through_ > before;
    if (completed) pacer_.note_completion(now - rate.time_of(complete_through_));
    const Instant next_slot_time = rate.time_of(complete_through_ + 1);
    feed_.send_due(now, complete_through_,
                   completed ? concentrator::Flush::none : pacer_.flush_at(now, next_slot_time));
    host_.wake_by(std::min(pacer_.next_look(now, next_slot_time), now + making_lead));
  }

 private:
  struct Station {
    grid::StationIndex index = 0;
    int path = 0;
    simulation::Framer framer;
    std::optional<frames::Prover> prover;
  };

  struct Travelling {
    Slot slot = 0;
    Instant arrival;
    Bytes record;
  };

  void make_frames(Slot slot) {
    const simulation::Moment moment = world_.at(slot);
    for (Station& station : stations_) {
      world_.report(moment, station.index, report_);
      const frames::StationConfiguration& configuration = station.framer.configuration();
      const ByteView frame = station.framer.frame(report_);
      // A station's two paths are played by two processes, and must carry the same proof, or replicas check
      // both. So no frame is linked to the one before.
      frames::ChainLink link{};
      const Bytes proof = station.prover ? station.prover->prove_next(configuration, frame, link) : Bytes{};
      const Instant arrival = world_.rate().time_of(slot) + world_.delay(station.index, station.path, slot);
      wire::append(travelling_.emplace_back(Travelling{slot, arrival}).record,
                   {configuration.station, slot, configuration.tag, 0, frame, proof});
    }
  }

  // Returns the slot through which nothing more is awaited.
  Slot pass_on_arrivals(Instant now) {
    Slot complete = made_through_;
    std::erase_if(travelling_, [&](const Travelling& frame) {
      if (frame.arrival > now) {
        complete = std::min(complete, frame.slot - 1);
        return false;
      }
      Reader reader(frame.record);
      feed_.add(now, wire::read_frame_record(reader), true);
      return true;
    });
    return std::max(complete, world_.rate().at_or_before(now - wait_));
  }

  node::Host& host_;
  const simulation::World& world_;
  Duration wait_;
  concentrator::Feed feed_;
  concentrator::Pacer pacer_;
  std::vector<Station> stations_;
  std::vector<Travelling> travelling_;
  simulation::Report report_;
  Slot made_through_ = 0, complete_through_ = 0;
};

void run(const site::SitePtr& site, const simulation::WorldChoice& choice, const std::string& machine) {
  const simulation::WorldPtr world = choice.script_for(*site, wall_clock()).world();
  const auto make_node = [&](node::Host& host, const site::SitePtr& /*the same*/) {
    return std::make_unique<StandIn>(host, *site, *world);
  };
  run_stand_ins(site, Role::concentrator, machine, {make_node});
}

}  // namespace
}  // namespace meridian::bench

int main(int argc, char** argv) {
  using namespace meridian;
  CLI::App app("Feeds a site's replicas as its concentrators and stations would.");
  std::string folder, machine;
  simulation::WorldChoice world;
  app.add_option("SITE", folder, "With the concentrators' credentials and the stations' keys")->required();
  app.add_option("--machine", machine, "Only this machine's concentrators");
  cli::add_world_options(app, world);
  CLI11_PARSE(app, argc, argv);
  try {
    bench::run(site::load_site(folder), world, machine);
  } catch (const Error& error) {
    fmt::print(stderr, "{}: {}\n", argv[0], error.what());
    return 2;
  }
}
