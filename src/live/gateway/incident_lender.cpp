#include "gateway/incident_lender.hpp"

#include "base/log.hpp"
#include "wire/incidents.hpp"

namespace meridian::gateway {

void IncidentLender::on_request(node::Peer from) {
  const bool is_reading = !waiting_.empty();
  waiting_.insert(from);
  if (is_reading) return;
  if (reader_ == nullptr) reader_ = &host_.make_worker("lender", 1, node::Priority::background);
  const auto reply = std::make_shared<Bytes>();
  reader_->submit(
      [reply, &disk = host_.disk()] {
        Bytes file;
        try {
          file = disk.read_whole(wire::incidents_file).value_or(Bytes{});
        } catch (const DiskError& error) {
          log::warn("can't read the incidents for another gateway: {}", error.what());
        }
        *reply = encode(wire::IncidentsReply{file});
      },
      [this, reply](Instant) {
        for (const node::Peer peer : std::exchange(waiting_, {})) host_.send_shared(peer, reply);
      });
}

}  // namespace meridian::gateway
