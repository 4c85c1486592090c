#pragma once

#include <tsl/robin_map.h>

#include <map>

#include "frames/station_configuration.hpp"
#include "net/stream.hpp"
#include "site/site.hpp"

namespace meridian::output {

// Keeps a link to every concentrator that any of the stations lists, and takes those stations' frames from
// it.
class TapLinks {
 public:
  struct Tapped {
    NodeId via = 0;
    const frames::ConfigurationPtr* configuration = nullptr;
    wire::FrameRecord record;
  };
  // A few dozen at once. A station's state has left the cache by its next frame, and so the misses overlap.
  using OnFrames = std::function<void(std::span<const Tapped>)>;

  // Frames are of use for `wait`, so a link may stall for that much longer before it is given up.
  TapLinks(net::Loop& loop, net::TlsPtr tls, std::vector<StationId> stations, Duration wait,
           OnFrames on_frames)
      : loop_(loop),
        tls_(std::move(tls)),
        stations_(std::move(stations)),
        wait_(wait),
        on_frames_(std::move(on_frames)) {}

  // Hands on what has been read, which it otherwise does later in the loop's turn.
  void hand_on();
  // Makes and drops links to match the site. Call it a few times a second.
  void tend(const site::Site& site);
  [[nodiscard]] std::vector<NodeId> reached() const;

 private:
  struct Link {
    std::string name;
    std::set<StationId> stations;  // The only ones that it is heard for.
    tsl::robin_map<StationId, frames::ConfigurationPtr> configurations;  // Of those that it has sent.
    std::optional<net::Stream> stream;
    net::Tls::Version credential;
    Duration last_heard{};
    bool is_served = false;
    std::string trouble;
  };

  void dial(const site::Site& site, const site::NodeSpec& node, Link& link);
  void on_message(NodeId via, Link& link, ByteView message);
  static void hang_up(Link& link, const std::string& cause);

  net::Loop& loop_;
  net::TlsPtr tls_;
  std::vector<StationId> stations_;
  Duration wait_;
  OnFrames on_frames_;
  std::vector<Tapped> batch_;  // It points into the links, so it goes on before they change.
  std::vector<Link*> batch_links_;
  Bytes batch_records_;
  net::Timer batch_timer_{loop_, [this] { hand_on(); }};
  // The last that any link gave. Two paths share it, which halves what each frame touches in memory.
  std::map<StationId, frames::ConfigurationPtr> configurations_;
  std::map<NodeId, Link> links_;
  // A link asks only once. One with an outdated list or credential goes on until its successor is served, as
  // a change can outdate all of a station's links at once.
  std::map<NodeId, Link> outdated_;
};

}  // namespace meridian::output
