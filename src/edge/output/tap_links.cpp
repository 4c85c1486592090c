#include "output/tap_links.hpp"

#include <algorithm>

#include "base/log.hpp"
#include "base/prefetch.hpp"
#include "site/identifies.hpp"
#include "wire/frame_tap.hpp"

namespace meridian::output {
namespace {

constexpr Duration silence_max = 2s;
constexpr std::size_t batch_frames_max = 32;
constexpr std::size_t message_bytes_max = 2 * frames::configuration_bytes_max;

// In any of the site's models, so that frames flow across a change.
std::map<NodeId, std::set<StationId>> by_concentrator(const site::Site& site,
                                                      std::span<const StationId> ids) {
  std::map<NodeId, std::set<StationId>> lists;
  for (const site::ModelVersion& version : site.models) {
    for (const StationId id : ids) {
      const grid::StationIndex station = version.model->find_station(id);
      if (station < 0) continue;
      for (const std::string& name : version.model->stations[station].concentrators) {
        if (const site::NodeSpec* node = site.find_node(name); node != nullptr && !node->banned)
          lists[node->id].insert(id);
      }
    }
  }
  return lists;
}

}  // namespace

void TapLinks::tend(const site::Site& site) {
  hand_on();
  const auto wanted = by_concentrator(site, stations_);
  const net::Tls::Version credential = tls_->version();
  const auto is_unwanted = [&](const auto& entry) {
    const std::optional<net::Stream>& stream = entry.second.stream;
    return !wanted.contains(entry.first) ||
           (stream && stream->is_open() && site.revoked_serials.contains(stream->peer().serial));
  };
  std::erase_if(links_, is_unwanted);
  std::erase_if(outdated_, [&](const auto& entry) {
    const auto successor = links_.find(entry.first);
    if (is_unwanted(entry) || successor == links_.end() || successor->second.is_served) return true;
    // It may hold the place that its successor was refused. That is worth a gap only for other stations.
    const Link& old = entry.second;
    return !old.stream || net::steady_clock() - old.last_heard > silence_max ||
           (!successor->second.stream && old.stations != successor->second.stations);
  });
  for (const auto& [id, stations] : wanted) {
    if (const auto old = links_.find(id);
        old != links_.end() && (old->second.credential != credential || old->second.stations != stations))
      outdated_.insert(links_.extract(old));
    Link& link = links_[id];
    if (link.stream && net::steady_clock() - link.last_heard > silence_max + wait_)
      hang_up(link, "it is silent, or of a release that doesn't forward");
    if (link.stream) continue;
    link.stations = stations;
    link.configurations.clear();
    link.credential = credential;
    dial(site, *site.find_node(id), link);
  }
}

std::vector<NodeId> TapLinks::reached() const {
  std::vector<NodeId> ids;
  for (const auto& [id, link] : links_) {
    if (link.stream && link.stream->is_open()) ids.push_back(id);
  }
  return ids;
}

void TapLinks::dial(const site::Site& site, const site::NodeSpec& node, Link& link) {
  link.name = node.name;
  link.last_heard = net::steady_clock();
  net::Stream::Handlers handlers{
      .on_open =
          [&link, revoked = site.revoked_serials] {
            if (!site::identifies(link.stream->peer(), Role::concentrator, link.name, revoked))
              return hang_up(link, "it showed the wrong credential");
            link.stream->send(encode(wire::TapRequest{{link.stations.begin(), link.stations.end()}}));
          },
      .on_message = [this, &link, via = node.id](ByteView message) { on_message(via, link, message); },
      .on_close = [&link](const std::string& cause) { hang_up(link, cause); }};
  link.stream.emplace(loop_, net::Address{node.host, node.link_port}, tls_, std::move(handlers),
                      net::Stream::Limits{.message_bytes = message_bytes_max});
}

void TapLinks::on_message(NodeId via, Link& link, ByteView message) {
  if (kind_of(message) == wire::TapAlive::kind) {
    link.last_heard = net::steady_clock();
    if (!decode<wire::TapAlive>(message).accepted)
      return hang_up(link, "it serves as many forwarders as it may");
    link.trouble.clear();
    link.is_served = true;
  }
  if (kind_of(message) != wire::TapFrame::kind) return;
  const auto tapped = decode<wire::TapFrame>(message);
  Reader reader(tapped.record);
  const wire::FrameRecord record = wire::read_frame_record(reader);
  if (!tapped.configuration.empty()) {
    if (!link.stations.contains(record.station)) throw Malformed("it sent a station that wasn't asked for");
    hand_on();
    frames::ConfigurationPtr& known = configurations_[record.station];
    if (!known || !std::ranges::equal(known->frame, tapped.configuration))
      known = frames::parse_configuration(record.station, tapped.configuration);
    link.configurations[record.station] = known;
  }
  if (batch_.empty()) batch_timer_.start_in(0ms);
  batch_.push_back({via});
  batch_links_.push_back(&link);
  Writer(batch_records_).raw(tapped.record.first(tapped.record.size() - reader.rest().size()));
  if (batch_.size() == batch_frames_max) hand_on();
}

void TapLinks::hand_on() {
  if (batch_.empty()) return;
  for (Reader records(batch_records_); Tapped & tapped : batch_)
    tapped.record = wire::read_frame_record(records);
  for (std::size_t index = 0; Tapped & tapped : batch_) {
    Link& link = *batch_links_[index++];
    const auto found = link.configurations.find(tapped.record.station);
    if (found != link.configurations.end()) {
      tapped.configuration = &found->second;
    } else {
      hang_up(link, "it sent a frame without its configuration");
    }
  }
  std::erase_if(batch_, [](const Tapped& tapped) { return tapped.configuration == nullptr; });
  for (const Tapped& tapped : batch_) prefetch_object((*tapped.configuration)->shape);
  on_frames_(batch_);
  batch_.clear();
  batch_links_.clear();
  batch_records_.clear();
}

void TapLinks::hang_up(Link& link, const std::string& cause) {
  if (std::exchange(link.trouble, cause) != cause) log::warn("{}: {}", link.name, cause);
  link.stream.reset();
}

}  // namespace meridian::output
