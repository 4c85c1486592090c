// One lying concentrator loses no frame of a station with one path, whatever the length of its list.

#include <gtest/gtest.h>

#include <random>

#include "frames/sample_site.hpp"
#include "station/sender.hpp"
#include "support/vouchers.hpp"

namespace meridian::station {
namespace {

using namespace meridian::testing;

// A station, and concentrators of which the first may lie. The stores hold whatever has been passed to them.
class AuditedStation final : public Links {
 public:
  enum class Lie : std::uint8_t {
    none,
    silence,
    bare_word,
    two_stores,
    one_store_thrice,
    forged_signatures,
    replay,
    twin_frames,
    refusal
  };

  AuditedStation(std::uint64_t seed, std::size_t listed)
      : random_(seed), sender_(route_of_length(listed), *this, spool) {
    sender_.set_configuration(*configuration_);
  }

  void run(Duration span, bool measuring = true) {
    for (const Instant end = now_ + span; now_ < end; now_ += Sender::tick_interval) {
      sender_.on_tick(now_);
      for (const NodeId concentrator : std::exchange(dialled_, {})) {
        connected.insert(concentrator);
        sender_.on_connected(now_, concentrator);
      }
      for (const auto& [concentrator, answer] : std::exchange(answers_, {}))
        sender_.on_message(now_, concentrator, answer);
      for (const NodeId concentrator : std::set(connected)) {
        wire::LinkReceipt receipt = std::exchange(receipts_[concentrator], {});
        receipt.resend_credit = 20;
        sender_.on_message(now_, concentrator, encode(receipt));
      }
      if (measuring) sender_.submit(now_, slot_of(spool.end()), frame_of(spool.end()), {});
    }
  }
  void restart_the_first() {
    if (connected.erase(1) > 0) sender_.on_disconnected(now_, 1);
  }

  Lie lie = Lie::none;
  MemorySpool spool{100'000};
  std::set<Sequence> stored;
  std::set<NodeId> connected;
  std::size_t frames_sent = 0;

 private:
  static constexpr StationId id = 7;
  static Route route_of_length(std::size_t listed) {
    Route route{{1, 2, 3}, 1, id};
    route.concentrators.resize(listed);
    return route;
  }
  static Slot slot_of(Sequence sequence) { return 1000 + static_cast<Slot>(sequence); }
  static Bytes frame_of(Sequence sequence) { return encode(sequence); }

  void dial(NodeId concentrator) override { dialled_.insert(concentrator); }
  void hang_up(NodeId concentrator) override { connected.erase(concentrator); }
  void send(NodeId concentrator, ByteView message) override {
    const Lie told = concentrator == 1 ? lie : Lie::none;
    if (kind_of(message) == wire::LinkAudit::kind)
      answer(concentrator, told, decode<wire::LinkAudit>(message));
    if (kind_of(message) != wire::LinkFrame::kind) return;
    ++frames_sent;
    const Sequence sequence = decode<wire::LinkFrame>(message).sequence;
    const bool saves = told == Lie::none || random_() % 2 == 0;
    if (saves) stored.insert(sequence);
    wire::LinkReceipt& receipt = receipts_[concentrator];
    (told == Lie::refusal && !saves ? receipt.refused : receipt.saved).push_back({sequence, sequence + 1});
  }
  std::optional<std::string> store_that_signed(ByteView statement, const wire::Voucher& voucher) override {
    return simulated_store_that_signed(statement, voucher);
  }

  // With some lies, the frames that it has withheld are on too few stores, or are replaced by forgeries.
  wire::Voucher voucher_of(NodeId store, Lie told, const wire::LinkAudit& audit) const {
    wire::Voucher voucher;
    std::vector<Digest> digests;
    for (const auto [offset, fingerprint] : audit.entries) {
      const Slot slot = audit.base_slot + offset;
      const auto sequence = static_cast<Sequence>(slot - slot_of(0));
      const bool is_twin = told == Lie::twin_frames && !stored.contains(sequence);
      const bool is_held = stored.contains(sequence) || is_twin || (told == Lie::two_stores && store < 3) ||
                           told == Lie::one_store_thrice;
      voucher.held.push_back(is_held ? 1 : 0);
      const Bytes frame = frame_of(is_twin ? ~sequence : sequence);
      if (is_held)
        digests.push_back(
            wire::digest_to_vouch_for({.slot = slot, .config = configuration_->tag, .frame = frame}));
    }
    sign_as_store(told == Lie::one_store_thrice ? 1 : store, wire::vouched_statement(id, audit.salt, digests),
                  voucher);
    if (told == Lie::forged_signatures) std::ranges::fill(voucher.held, 1);
    return voucher;
  }

  void answer(NodeId concentrator, Lie told, const wire::LinkAudit& audit) {
    if (told == Lie::silence) return;
    if (told == Lie::bare_word)
      return answers_.push_back(
          {concentrator, encode(wire::LinkAudited{audit.salt, Bytes(audit.entries.size(), 1)})});
    if (told != Lie::replay)
      last_vouchers_ = {voucher_of(1, told, audit), voucher_of(2, told, audit), voucher_of(3, told, audit)};
    answers_.emplace_back(concentrator, encode(wire::LinkVouched{audit.salt, last_vouchers_}));
  }

  std::mt19937_64 random_;
  Instant now_ = noon;
  frames::ConfigurationPtr configuration_ = configuration_of(sample_stream(id));
  std::set<NodeId> dialled_;
  std::map<NodeId, wire::LinkReceipt> receipts_;
  std::vector<std::pair<NodeId, Bytes>> answers_;
  std::vector<wire::Voucher> last_vouchers_;
  Sender sender_;
};

TEST(Audits, LoseNoFrameToOneLyingConcentrator) {
  for (std::uint64_t seed = 1; seed <= 60; ++seed) {
    std::mt19937_64 random(seed);
    AuditedStation station(seed, 1 + seed % 3);
    for (int round = 0; round < 6; ++round) {
      station.lie = static_cast<AuditedStation::Lie>(random() % 9);
      station.run(50ms * (1 + random() % 300));
      if (random() % 4 == 0) station.restart_the_first();
    }
    // A station that lists no other can only wait until the liar is replaced.
    if (seed % 3 == 0) {
      station.lie = AuditedStation::Lie::none;
      station.restart_the_first();
    }
    station.run(40s, false);
    EXPECT_EQ(station.stored.size(), station.spool.end()) << "seed " << seed;
    EXPECT_LE(station.spool.end() - station.spool.first(), 120U) << "seed " << seed << " lets go of too few";
  }
}

TEST(Audits, OfAnHonestConcentratorTakeNoSecondConnectionAndNoResend) {
  AuditedStation station(1, 3);
  station.run(60s);
  EXPECT_EQ(station.connected, std::set<NodeId>{1});
  EXPECT_EQ(station.frames_sent, station.spool.end());
  EXPECT_LE(station.spool.end() - station.spool.first(), 125U);
}

TEST(Audits, ThatNeverPassMultiplyTheTrafficOnlyAFewTimes) {
  AuditedStation station(1, 1);
  station.lie = AuditedStation::Lie::bare_word;
  station.run(10s);
  station.run(2h, false);
  EXPECT_EQ(station.spool.first(), 0U);
  EXPECT_EQ(station.frames_sent, 6 * station.spool.end());
}

}  // namespace
}  // namespace meridian::station
