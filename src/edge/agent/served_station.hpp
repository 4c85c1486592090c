#pragma once

#include "agent/disk_spool.hpp"
#include "devices/source.hpp"
#include "frames/proof.hpp"
#include "station/net_links.hpp"

namespace meridian::agent {

// This machine's clock may be ahead. Only the site's last change is surely past, with any notice that a
// command gave by itself.
Slot surely_reached(const site::Site& site);

// It signs if it has a key, or any of the models wants that. A proof does no harm to a frame that needs none,
// and this machine's clock may be wrong about which model holds.
// Throws Error if the station is none for an agent.
frames::Prover prover_for(const site::Site& site, StationId id, Instant now);

// For the stations whose time with an agent is over by this machine's clock alone. If it has no others, their
// concentrators are asked before the device is touched, which may by now be another's to read. That blocks.
// Unless one answers, those stations are served, as by an agent that had never stopped.
station::ToldTime time_to_start_by(const site::SitePtr& site,
                                   std::span<const devices::WantedStation> stations);

// What an agent keeps for one station: its key, its spool and its links.
class ServedStation {
 public:
  // What shows that the site wants an agent for it. Throws Error if it doesn't.
  struct Warrant {
    Warrant(const site::Site& site, StationId station, const station::ToldTime& time);
    [[nodiscard]] Instant own_time() const;

    StationId id;
    std::optional<station::ToldTime> start_time;  // In place of this machine's clock.
    frames::Prover prover;
  };

  struct Options {
    std::filesystem::path folder;
    std::uint64_t spool_bytes_max = 0;
    bool datagrams = true;
    std::string log_prefix;
  };

  // Throws Error.
  ServedStation(station::Hub& hub, site::SitePtr site, const Warrant& warrant, Options options,
                SpoolWriter::Run run_writes);

  [[nodiscard]] StationId id() const { return warrant_.id; }
  [[nodiscard]] Disk& disk() const { return *disk_; }
  // By which a model is chosen. Any one of the machine, the device and the concentrator may be wrong.
  [[nodiscard]] Instant present() const;

  void submit_data(const frames::StationConfiguration& configuration, ByteView frame,
                   const devices::Arrival& arrival);
  void submit_sighting(const frames::StationConfiguration& configuration, ByteView frame,
                       const devices::Arrival& arrival);
  // Without a `prover` it keeps its key.
  void set_site(site::SitePtr site, const std::optional<frames::Prover>& prover);
  // Returns whether its paths have changed since the last call.
  bool follow_route();
  // What makes all so far durable. It blocks, and may run on another thread.
  std::function<void()> take_sync();
  void report(std::size_t frames_held) const;

 private:
  void submit(const frames::StationConfiguration& configuration, Slot slot, ByteView frame, ByteView proof,
              const devices::Arrival& arrival);
  [[nodiscard]] std::optional<Bytes> prove_anew(const station::SpooledFrame& spooled) const;
  void on_outcome(const station::SpooledFrame& spooled, station::Outcome outcome);

  site::SitePtr site_;
  Warrant warrant_;
  Options options_;
  std::optional<Instant> devices_epoch_;  // Its last stamp, less the steady clock then.
  frames::ChainLink last_link_{};
  std::unique_ptr<Disk> disk_;
  net::Socket lock_;
  DiskSpool spool_;
  Instant last_told_;
  station::NetLinks links_;
  station::Route route_;
  station::Sender sender_;
  std::optional<wire::ConfigTag> config_;
  std::array<std::uint64_t, 3> outcomes_{};  // By station::Outcome.
  std::vector<NodeId> paths_;
  std::map<NodeId, std::string> failures_;
};

}  // namespace meridian::agent
