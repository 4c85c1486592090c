#pragma once

// Protocol 1, between a gateway and a subscriber. See docs/reference/binary-feed.md. One more message
// is site::GatewayList.

#include "wire/estimate_record.hpp"

namespace meridian::wire {

struct Filter {
  static constexpr std::size_t entries_max = 100'000;

  bool all_buses = true;  // Otherwise the listed buses, and all those of the listed areas.
  std::vector<std::int32_t> buses;
  std::vector<std::int32_t> areas;
  std::uint32_t every = 1;  // Only slots that are a multiple of this.
  bool findings = true;
  bool corrections = false;
  MERIDIAN_FIELDS(all_buses, buses, areas, every, findings, corrections)

  bool operator==(const Filter&) const = default;
};

// The wait for frames, three crossings, and room for the solve and for a backup's proposal.
constexpr Duration expected_age(Duration wait, Duration hop) { return wait + 3 * hop + 24ms; }

// From the gateway, once it is ready to serve; a subscriber says nothing before.
struct Welcome {
  static constexpr std::uint8_t kind = 0x80;
  static constexpr std::uint32_t current_protocol = 1;
  std::uint32_t protocol = current_protocol;
  std::uint32_t frames_per_second = 0;
  Duration expected_age{};  // An estimate older than this is overdue.
  Duration deadline{};
  Instant now;
  std::vector<std::string> reasons;  // The words for each reason code.
  MERIDIAN_FIELDS(protocol, frames_per_second, expected_age, deadline, now, reasons)
};

// Starts the feed, or replaces the one before.
struct Subscribe {
  static constexpr std::uint8_t kind = 0x81;
  Filter filter;
  Slot from_slot = 0;  // 0: the next one published.
  MERIDIAN_FIELDS(filter, from_slot)
};

// A Subscribe from one who takes corrections and has had a feed before, here or elsewhere. It says what the
// subscriber holds, so that no correction is left out or sent again.
struct Resume : Subscribe {
  static constexpr std::uint8_t kind = 0x8A;
  // The newest version of each subscribed slot just before from_slot, oldest first; 0 after a skip. Earlier
  // slots get no corrections.
  std::vector<std::uint32_t> versions;

  auto fields() { return std::tuple_cat(Subscribe::fields(), std::tie(versions)); }
  [[nodiscard]] auto fields() const { return std::tuple_cat(Subscribe::fields(), std::tie(versions)); }
};

// Stops the feed and keeps the link, as a standby.
struct Unsubscribe {
  static constexpr std::uint8_t kind = 0x82;
  MERIDIAN_FIELDS()
};

// Four times a second.
struct GatewayTime {
  static constexpr std::uint8_t kind = 0x83;
  Instant now;
  MERIDIAN_FIELDS(now)
};

// Just after the welcome, if no station has borne out that time. Its skips may be of the future.
struct TimeUnproven {
  static constexpr std::uint8_t kind = 0xEE;
  Instant now;
  MERIDIAN_FIELDS(now)
};

// The bus of each row in the deliveries that follow.
struct BusList {
  static constexpr std::uint8_t kind = 0x84;
  std::vector<std::int32_t> numbers;
  MERIDIAN_FIELDS(numbers)
};

struct NamedFinding {
  estimation::Subject subject{};
  estimation::Verdict verdict{};
  estimation::Reason reason{};
  StationId station = 0;  // 0 if the subject belongs to none.
  std::string name;       // Empty for a whole station.
  CellId cell = 0;  // On a site of several: the one whose verdict it is. Protocol 1 has no place for it.
  MERIDIAN_FIELDS(subject, verdict, reason, station, name)
};

enum class Mark : std::uint8_t {
  first,       // The timestamp's one first record.
  correction,  // A later version.
  late,        // Version 1, after a skip.
};

// The part of a delivery that no filter changes.
struct Summary {
  Mark mark = Mark::first;
  Slot slot = 0;
  std::uint32_t version = 1;
  Digest digest{};  // Like the counts, of the whole estimate.
  std::string estimator;
  Digest model{};
  std::array<std::uint32_t, 5> counts{};
  std::vector<AreaFrequency> frequencies;
  std::vector<IslandFrequency> islands;  // Protocol 1 has no place for them,
  std::uint32_t epoch = 0;  // nor for this. Two copies of a site differ in it, and may publish one version.
  MERIDIAN_FIELDS(mark, slot, version, digest, estimator, model, counts[0], counts[1], counts[2], counts[3],
                  counts[4], frequencies)

  // That of the bus's island if its area is split, or else of its area. Null if none was measured.
  [[nodiscard]] const AreaFrequency* frequency_at(std::int32_t bus, std::int32_t area) const {
    const auto whole = std::ranges::find(frequencies, area, &AreaFrequency::area);
    const AreaFrequency* found = whole != frequencies.end() ? &*whole : nullptr;
    for (const IslandFrequency& part : islands) {
      if (part.area == area && std::ranges::find(part.buses, bus) != part.buses.end()) return &part;
      if (part.area == area && part.buses.empty()) found = &part;
    }
    return found;
  }
};

struct Delivery : Summary {
  static constexpr std::uint8_t kind = 0x85;
  std::vector<NamedFinding> findings;
  BusColumns buses;
  Taps taps;  // Of the transformers between these buses. Protocol 1 has `tap_moved` findings in their place.
  std::vector<LoneCopiesRecord> lone_copies;  // Protocol 1 lacks these two.
  Switched switched;

  auto fields() { return std::tuple_cat(Summary::fields(), std::tie(findings, buses)); }
  [[nodiscard]] auto fields() const { return std::tuple_cat(Summary::fields(), std::tie(findings, buses)); }
};

// The first record of each subscribed slot from `slot` up to but not including `until_slot`.
struct Skip {
  static constexpr std::uint8_t kind = 0x86;
  Slot slot = 0;
  Slot until_slot = 0;
  std::string by;
  std::string reason;
  MERIDIAN_FIELDS(slot, until_slot, by, reason)
};

// The subscription can't be served, here or at any other gateway.
struct Refusal {
  static constexpr std::uint8_t kind = 0x87;
  std::string reason;
  MERIDIAN_FIELDS(reason)
};

// The newest versions of at least this many timestamps were not sent: the subscriber read too slowly or
// resumed when they were gone, or the gateway missed them itself.
struct MissedCorrections {
  static constexpr std::uint8_t kind = 0x88;
  std::uint64_t count = 0;
  MERIDIAN_FIELDS(count)
};

}  // namespace meridian::wire
