#pragma once

// What a Replicator keeps of the items that it has taken and not yet saved.

#include <tsl/robin_map.h>

#include "archive/deadline.hpp"
#include "archive/messages.hpp"
#include "wire/packed_records.hpp"

namespace meridian::archive {

// Those of one shard's stations. Parcels and links share them, so the usual frame touches none.
using Configurations = tsl::robin_map<StationId, Configuration, IdHash>;
using SharedConfigurations = std::shared_ptr<const Configurations>;

constexpr std::size_t index_of(Urgency urgency) { return static_cast<std::size_t>(urgency); }

struct Attempt {
  NodeId store = 0;
  std::optional<std::vector<Refusal>> synced_but_for;  // Nothing until the store has answered.
  bool wanted = false;                                 // It lacks the estimate, and hasn't been sent it yet.
  bool only_asked = false;                             // It was sent a query for frames.
  std::vector<std::uint8_t> had;                       // As in a Holding, once checked. Empty: none.

  [[nodiscard]] bool already_had(std::size_t index) const { return !had.empty() && had[index] != 0; }
};

struct PendingParcel {
  Content content = Content::frames;
  std::size_t shard = 0;
  Urgency urgency{};
  Deadline held_back;
  Deadline fresh;
  Deadline prompt;             // An answer after this is a late one.
  BlockKey block;              // Of an estimate or a gap.
  Bytes items;                 // Frames are here only if it asks.
  std::size_t item_bytes = 0;  // In that form, either way.
  bool asks = false;           // The stores probably have these frames from their other path.
  bool asks_again = false;     // A late answer has said that they were lacking.
  Bytes packed;                // Frames travel so.
  FrameQuery frames;           // Their names.
  Bytes query;                 // Sent in place of `items` until a store says that it wants them.
  std::vector<Ticket> tickets;
  SharedConfigurations configurations;  // Set when it stops filling.
  std::vector<Attempt> attempts;
  std::optional<Digest> digest;    // As in a Holding, over all its frames.
  std::uint64_t round_needed = 0;  // An answer counts only if its store has echoed this round.
  std::vector<NodeId> dissenters;  // They refused items that others took, so they are now asked last.

  [[nodiscard]] std::size_t cost_bytes() const { return item_bytes + tickets.size() * sizeof(Ticket); }

  [[nodiscard]] Urgency urgency_at(Instant now) const {
    return fresh.passed(now) ? Urgency::backfill : urgency;
  }

  // What held the answer up has probably held up the other path's frames too. To send them for that would
  // double the stores' load just when they are late.
  [[nodiscard]] bool deserves_a_second_query(Instant now) const { return !asks_again && prompt.passed(now); }

  void forget_attempt(NodeId store) {
    std::erase_if(attempts, [&](const Attempt& attempt) { return attempt.store == store; });
  }

  void add_frame(const wire::FrameRecord& record, wire::PackedPlaces& places);
  // They last until this thread's next call.
  [[nodiscard]] std::vector<wire::FrameRecord> records() const;
  // `holding` may be null. Throws Malformed.
  void record_answer(NodeId store, const ParcelAnswer& answer, const Holding* holding);

  [[nodiscard]] Digest digest_of(const std::vector<std::uint8_t>& chosen);
};

// A shard fills one parcel for each.
enum class Lane : std::uint8_t { live, backfill, asking, asking_again };

struct ShardQueue {
  std::array<PendingParcel*, 4> filling{};   // By lane: not yet sent anywhere.
  std::array<wire::PackedPlaces, 4> places;  // Of those.
  std::size_t last_frame_count = 0;          // A guess at the next parcel's size.
  std::size_t last_bytes = 0;
  Configurations latest;
  SharedConfigurations snapshot;  // Of `latest`; null if that has changed since.

  [[nodiscard]] bool is_filling(const PendingParcel& parcel) const {
    return std::ranges::count(filling, &parcel) > 0;
  }

  void stop_filling(PendingParcel* parcel) {
    const auto lane = std::ranges::find(filling, parcel);
    if (parcel == nullptr || lane == filling.end()) return;
    *lane = nullptr;
    if (!snapshot) snapshot = std::make_shared<const Configurations>(latest);
    parcel->configurations = snapshot;
    last_frame_count = std::max(parcel->tickets.size(), last_frame_count * 7 / 8);
    last_bytes = std::max(parcel->item_bytes, last_bytes * 7 / 8);
  }

  PendingParcel*& filling_in(Lane lane) { return filling[static_cast<std::size_t>(lane)]; }
};

}  // namespace meridian::archive
