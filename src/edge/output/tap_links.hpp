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
  using OnFrame = std::function<void(NodeId via, const frames::ConfigurationPtr&, const wire::FrameRecord&)>;

  TapLinks(net::Loop& loop, net::TlsPtr tls, std::vector<StationId> stations, OnFrame on_frame)
      : loop_(loop), tls_(std::move(tls)), stations_(std::move(stations)), on_frame_(std::move(on_frame)) {}

  // Makes and drops links to match the site. Call it a few times a second.
  void tend(const site::Site& site);
  [[nodiscard]] std::vector<NodeId> reached() const;

 private:
  struct Link {
    std::string name;
    std::set<StationId> stations;  // The only ones that it is heard for.
    tsl::robin_map<StationId, frames::ConfigurationPtr> configurations;  // Of those.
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
  OnFrame on_frame_;
  // The last that any link gave. Two paths share it, which halves what each frame touches in memory.
  std::map<StationId, frames::ConfigurationPtr> configurations_;
  std::map<NodeId, Link> links_;
  // A link asks only once. One with an outdated list or credential goes on until its successor is served, as
  // a change can outdate all of a station's links at once.
  std::map<NodeId, Link> outdated_;
};

}  // namespace meridian::output
