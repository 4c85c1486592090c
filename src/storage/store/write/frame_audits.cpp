#include "store/write/frame_audits.hpp"

#include "base/log.hpp"
#include "store/jobs.hpp"
#include "trust/certificates.hpp"

namespace meridian::store {
namespace {

constexpr std::size_t unfinished_audits_per_writer_max = 1024;
constexpr Duration between_credential_readings = 5s;

}  // namespace

std::set<BlockKey> FrameAudit::blocks_to_search() const {
  std::set<BlockKey> keys;
  for (std::size_t at = 0; at < found.size(); ++at) {
    const Slot slot = request.audit.base_slot + request.audit.entries[at].offset;
    if (found[at] || slot < 0) continue;
    for (const Stream stream : {Stream{request.station}, archive::sighting_stream(request.station)})
      keys.insert({archive::window_of(slot), stream});
  }
  return keys;
}

std::size_t FrameAudit::search(const archive::Block& block, Slot from) {
  std::size_t bytes = 0;
  for (std::size_t at = 0; at < found.size(); ++at) {
    const auto [offset, fingerprint] = request.audit.entries[at];
    const Slot slot = request.audit.base_slot + offset;
    if (found[at] || slot < from || archive::window_of(slot) != block.key().window) continue;
    for (std::size_t index = block.lower_bound(slot);
         !found[at] && index < block.size() && block.slot_at(index) == slot; ++index) {
      const wire::FrameRecord record = block.frame(index);
      bytes += wire::record_head_bytes + record.frame.size() + record.proof.size();
      if (request.audit.fingerprint_of(record) == fingerprint) found[at] = wire::digest_to_vouch_for(record);
    }
  }
  return bytes;
}

FrameAudits::FrameAudits(node::Host& host, SegmentStore& segment_store, SignVoucher sign)
    : host_(host),
      segment_store_(segment_store),
      sign_(std::move(sign)),
      worker_(host.make_worker("vouch", 1, node::Priority::normal)) {}

void FrameAudits::finish(node::Peer concentrator, FrameAudit audit) {
  if (waiting_[concentrator] >= unfinished_audits_per_writer_max) return;
  ++waiting_[concentrator];
  run_job(
      worker_,
      [this, audit = std::move(audit)]() mutable {
        for (const BlockKey key : audit.sealed_to_search) audit.search(segment_store_.load(key));
        wire::StoreAudited answer{audit.request.station, audit.request.audit.salt};
        std::vector<Digest> digests;
        for (const std::optional<Digest>& digest : audit.found) {
          answer.voucher.held.push_back(digest ? 1 : 0);
          if (digest) digests.push_back(*digest);
        }
        if (audit.request.is_signed && !digests.empty())
          sign_(wire::vouched_statement(answer.station, answer.salt, digests), answer.voucher);
        return answer;
      },
      [this, concentrator](Instant, const Result<wire::StoreAudited>& result) {
        --waiting_[concentrator];
        if (result.value) host_.send(concentrator, *result.value);
      });
}

SignVoucher sign_with_credential(const node::Host& host, const site::Site& site) {
  const site::NodeSpec* self = site.find_node(host.self());
  return [&host, file = site.credential_of(self != nullptr ? self->name : "").holder_file,
          holder = std::optional<trust::Holder>(), certificate = Bytes(),
          next_reading = Duration::min()](ByteView statement, wire::Voucher& voucher) mutable {
    if (host.steady_time() >= next_reading) {
      next_reading = host.steady_time() + between_credential_readings;
      try {
        holder = trust::Holder(read_file(file), file);
        certificate = holder->certificate_der();
      } catch (const Error& error) {
        if (!holder) log::warn("can't vouch for frames: {}", error.what());
      }
    }
    if (!holder) return;
    voucher.certificate = certificate;
    voucher.signature = holder->sign(statement);
  };
}

}  // namespace meridian::store
