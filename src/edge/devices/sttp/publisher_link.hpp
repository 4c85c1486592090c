#pragma once

#include "devices/address.hpp"
#include "devices/pause_watch.hpp"
#include "devices/sttp/partner_tls.hpp"
#include "devices/sttp/station_frames.hpp"
#include "net/lookup.hpp"
#include "net/stream.hpp"

namespace meridian::devices {

// Keeps a subscription to chosen stations at one STTP publisher. It dials again after any failure, and
// follows changes of the metadata.
class PublisherLink {
 public:
  struct Settings {
    DeviceAddress address;
    std::filesystem::path site_folder;  // For a partner's certificate.
  };
  struct Handlers {
    std::function<void(const sttp::Metadata&)> on_metadata;  // May be empty. An Error ends the connection.
    std::function<void(StationFrames::Frame)> on_frame;
    std::function<void(StationFrames::Frame)> on_sighting;  // May be empty.
    // After each read, and several times a second. The trouble is as Source has it.
    std::function<void(bool is_connected, const std::string& trouble)> on_state;
    // Asked before each packet. Without room, the connection ends.
    std::function<bool()> has_room = [] { return true; };
  };

  PublisherLink(net::Loop& loop, Settings settings, Handlers handlers);

  void want(std::vector<WantedStation> stations);
  void set_nominal_hz(int nominal_hz) { frames_.set_nominal_hz(nominal_hz); }  // STTP states none.
  void sight_last_frames();                                                    // And tells the state.

 private:
  void tick();
  [[nodiscard]] bool is_overdue(Duration now) const;
  void dial(const net::Endpoint& publisher);
  void ask_aside();
  void start_session();
  void on_bytes(ByteView bytes);
  void hand_on(const std::function<void(StationFrames::Frame)>& handler, StationFrames::Frame frame);
  void disconnect(const std::string& cause);
  void tell_state();

  net::Loop& loop_;
  Settings settings_;
  Handlers handlers_;
  std::vector<WantedStation> wanted_;
  net::TlsPtr tls_;
  net::Timer timer_;

  // These last for one connection.
  std::optional<net::Lookup> attempt_;
  std::optional<net::Stream> stream_, aside_;
  PartnerWatch partner_;
  std::optional<sttp::SubscriberSession> session_, aside_session_;
  std::optional<sttp::Metadata> metadata_;
  StationFrames frames_{c37118::Pmu{}.nominal_hz,
                        std::bind_front(&PublisherLink::hand_on, this, handlers_.on_frame),
                        std::bind_front(&PublisherLink::hand_on, this, handlers_.on_sighting)};
  Duration dialled_at_{}, heard_at_{}, values_at_{};

  PauseWatch pauses_{net::steady_clock()};
  Duration redial_at_{}, repeat_at_{}, aside_at_{};
  int failures_ = 0;  // In a row.
  bool awaits_slow_metadata_ = false;
  std::string failure_;
};

}  // namespace meridian::devices
