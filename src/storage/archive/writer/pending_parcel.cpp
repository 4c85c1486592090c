#include "archive/writer/pending_parcel.hpp"

#include "base/prefetch.hpp"

namespace meridian::archive {

// A slot too far from the first is asked for wrongly, which only makes the digests differ.
void PendingParcel::add_frame(const wire::FrameRecord& record, wire::PackedPlaces& places) {
  asks ? wire::append(items, record) : wire::pack_record(record, wire::Tags::left_out, places, packed);
  prefetch_room(asks ? items : packed);
  item_bytes += wire::record_head_bytes + record.frame.size() + record.proof.size();
  if (frames.entries.empty()) frames.base_slot = record.slot;
  frames.entries.push_back({record.station, static_cast<std::int16_t>(record.slot - frames.base_slot)});
}

std::vector<wire::FrameRecord> PendingParcel::records() const {
  thread_local Bytes unpacked;
  std::vector<wire::FrameRecord> records;
  Reader reader(asks ? ByteView(items)
                     : wire::unpack_records(packed, wire::Tags::left_out, item_bytes, unpacked));
  while (!reader.done()) {
    wire::FrameRecord& record = records.emplace_back(wire::read_frame_record(reader));
    record.config = configurations->at(record.station).tag;
  }
  return records;
}

Digest PendingParcel::digest_of(const std::vector<std::uint8_t>& chosen) {
  const bool all = std::ranges::count(chosen, 0) == 0;
  if (all && digest) return *digest;
  thread_local Bytes identities;
  identities.clear();
  Reader reader(items);
  for (const std::uint8_t is_chosen : chosen) {
    const wire::FrameRecord record = wire::read_frame_record(reader);
    if (is_chosen != 0) append_identity(identities, record);
  }
  const Digest result = sha256(identities);
  if (all) digest = result;
  return result;
}

void PendingParcel::record_answer(NodeId store, const ParcelAnswer& answer, const Holding* holding) {
  const auto attempt = std::ranges::find(attempts, store, &Attempt::store);
  if (attempt == attempts.end()) return;
  for (const Refusal& refusal : answer.refusals) {
    if (refusal.index >= tickets.size() || refusal.outcome == Outcome::saved ||
        refusal.outcome > Outcome::too_old) {
      throw Malformed("a store's refusal makes no sense");
    }
  }
  if (holding != nullptr && (content != Content::frames || holding->had.size() != tickets.size()))
    throw Malformed("what a store says that it holds makes no sense");
  if (answer.answer == Answer::synced) {
    attempt->synced_but_for = answer.refusals;
    if (holding != nullptr && (!attempt->only_asked || holding->digest == digest_of(holding->had)))
      attempt->had = holding->had;
  } else if (answer.answer == Answer::wanted) {
    attempt->wanted = true;
  } else {
    attempts.erase(attempt);
    if (answer.answer == Answer::busy) fresh = {};  // Its repeats are paced.
  }
}

}  // namespace meridian::archive
