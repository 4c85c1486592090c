#pragma once

// The acknowledged link between a station and a concentrator. LinkFrame and LinkReceipt may travel as
// datagrams, so either may be lost, doubled or overtaken. docs/reference/acknowledged-link.md describes the
// exchange.

#include "wire/frame_record.hpp"

namespace meridian::wire {

constexpr std::uint16_t link_version = 1;
// A concentrator sends a LinkReceipt about this often, whether or not it has news.
constexpr Duration link_receipt_interval = 50ms;
// A concentrator remembers this many of the latest LinkConfigurations.
constexpr std::size_t link_configurations_kept = 4;
constexpr std::size_t link_ranges_max = 24;  // In each list of a receipt.
constexpr int link_wish_max = 1024;
// A wish for this many frames says that the station can tell their timing. An agent doesn't know its
// concentrators' releases, and those before 0.3 hang up on any other news. A wish for none must follow.
constexpr std::uint16_t link_offer_of_timing = 0xFFFF;
// A wish for link_wish_max frames, from a station whose spool is over half full.
constexpr std::uint16_t link_urgent_wish = 0xFFFE;
// Like the offer of timing: the station wants its audits answered with the stores' signatures.
constexpr std::uint16_t link_offer_of_vouchers = 0xFFFD;
// And likewise: the station keeps this connection only as a spare. See LinkStandby.
constexpr std::uint16_t link_wish_to_stand_by = 0xFFFC;

// A station numbers its frames. The numbers mean something only within one connection.
using Sequence = std::uint64_t;

struct SequenceRange {
  Sequence first = 0;
  Sequence end = 0;  // One past the last.
  MERIDIAN_FIELDS(first, end)

  bool operator==(const SequenceRange&) const = default;
};

// Station to concentrator: the first message. The answer is a LinkReceipt.
struct LinkHello {
  static constexpr std::uint8_t kind = 0x20;
  std::uint16_t version = link_version;
  MERIDIAN_FIELDS(version)
};

// Station to concentrator, before the first frame that needs it.
struct LinkConfiguration {
  static constexpr std::uint8_t kind = 0x21;
  ByteView frame;
  MERIDIAN_FIELDS(frame)
};

enum class FrameWay : std::uint8_t {
  live,           // Just measured. Receipts come back on the stream.
  live_datagram,  // The same, sent as a datagram. Receipts come back as datagrams.
  resent,
};

struct LinkFrame {
  static constexpr std::uint8_t kind = 0x22;
  Sequence sequence = 0;
  FrameWay way{};
  ConfigTag config = 0;
  ByteView frame;
  ByteView proof;
  MERIDIAN_FIELDS(sequence, way, config, frame, proof)
};

// In place of a doubt: the frame is from before its machine booted, so its age goes by a time of day that may
// have been wrong. Concentrators of release 0.3 take it for an ordinary doubt.
constexpr std::uint32_t link_age_by_time_of_day = 1;
// Likewise: nothing is known of its age, and no concentrator bore out the clock of the boot that read it.
constexpr std::uint32_t link_age_unchecked = 0xFFFF'FFFE;

// When a frame was made, on a clock of the station's that never steps.
struct LinkTiming {
  Duration sent{};
  std::uint32_t age_ms = 0;    // The frame was made at least this long before it was sent,
  std::uint32_t doubt_ms = 0;  // and at most this much longer.
  bool archive_only = false;   // Nothing shows that it was made under this configuration.
  MERIDIAN_FIELDS(sent, age_ms, doubt_ms, archive_only)
};

// In place of a LinkFrame, once the concentrator has sent a LinkClockWanted.
struct LinkTimedFrame {
  static constexpr std::uint8_t kind = 0x26;
  LinkTiming timing;
  LinkFrame frame;
  MERIDIAN_FIELDS(timing, frame)
};

// Concentrator to station, only in answer to link_offer_of_timing.
struct LinkClockWanted {
  static constexpr std::uint8_t kind = 0x27;
  Instant now;  // The cluster's, as far as the concentrator knows.
  MERIDIAN_FIELDS(now)
};

// The station's answer, which shows the link's delay before any frame can have waited in it.
struct LinkClock {
  static constexpr std::uint8_t kind = 0x28;
  Duration sent{};
  MERIDIAN_FIELDS(sent)
};

// A datagram from the station, which the concentrator sends back as one. Until it returns, frames keep to the
// stream.
struct LinkProbe {
  static constexpr std::uint8_t kind = 0x24;
  MERIDIAN_FIELDS()
};

// Station to concentrator: it has this many frames to resend, or more than link_wish_max. It replaces the
// last.
struct LinkWish {
  static constexpr std::uint8_t kind = 0x25;
  std::uint16_t frames = 0;
  MERIDIAN_FIELDS(frames)
};

// From best to worst.
enum class ConcentratorState : std::uint8_t {
  working,
  not_saving,      // It reaches too few stores.
  not_forwarding,  // It reaches too few estimators.
  draining,
};

// The answer to each link_wish_to_stand_by, from release 0.6. The concentrator has forgotten the hello and
// all since. Until the next hello it sends nothing unasked, and ignores all but that wish.
struct LinkStandby {
  static constexpr std::uint8_t kind = 0x7B;
  ConcentratorState state{};
  MERIDIAN_FIELDS(state)
};

// Concentrator to station. Each receipt repeats the latest ranges, so losing one costs nothing.
struct LinkReceipt {
  static constexpr std::uint8_t kind = 0x23;
  ConcentratorState state{};
  std::uint16_t resend_credit = 0;     // How many frames the station may resend in answer to this receipt.
  std::vector<SequenceRange> saved;    // Durable on three machines: the acknowledgement.
  std::vector<SequenceRange> refused;  // Will never be saved, so resending is useless.
  std::vector<SequenceRange> held;     // Received, and on their way to the stores.
  MERIDIAN_FIELDS(state, resend_credit, saved, refused, held)
};

}  // namespace meridian::wire
