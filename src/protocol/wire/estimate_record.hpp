#pragma once

// What replicas agree on, stores keep and gateways deliver. Its digest is the SHA-256 of its bytes.
// docs/reference/estimate-format.md is the reference.

#include <array>
#include <functional>

#include "base/identity.hpp"
#include "base/team.hpp"
#include "estimation/revision.hpp"
#include "wire/layout.hpp"
#include "wire/switched.hpp"
#include "wire/tap_code.hpp"

namespace meridian::wire {

struct FindingRecord : estimation::Finding {
  MERIDIAN_FIELDS(subject, index, verdict, reason)
};

struct LoneCopiesRecord : estimation::LoneCopies {
  CellId cell = 1;  // The record's, so it isn't stored.
  MERIDIAN_FIELDS(via, stations)
};

// The median over the area's stations that were used.
struct AreaFrequency {
  std::int32_t area = 0;
  estimation::BusStatus status{};  // The worst status among those stations' buses.
  float hz = 0;
  float hz_per_s = 0;
  MERIDIAN_FIELDS(area, status, hz, hz_per_s)

  void hold_against(const AreaFrequency& other);  // It is at best contested if the two disagree.
};

// By more than two honest measurements in one island would.
bool disagree(const AreaFrequency& one, const AreaFrequency& other);

// One part of an area that is split, with the frequency of its island's own stations.
struct IslandFrequency : AreaFrequency {
  std::vector<std::int32_t> buses;  // Their numbers. None stands for the rest of the area.
  MERIDIAN_FIELDS(area, status, hz, hz_per_s, buses)
};

// An area whose parts disagree is contested in the first list.
struct Frequencies {
  std::vector<AreaFrequency> areas;
  std::vector<IslandFrequency> islands;
};

// The section of format 3 that every subscriber gets.
struct IslandSection {
  std::vector<IslandFrequency> islands;
  std::vector<LoneCopiesRecord> lone_copies;
  Switched switched;
  MERIDIAN_FIELDS(islands, lone_copies, switched)
};

constexpr std::uint8_t plain_format = 1;  // Release 0.1 knows no other.
constexpr std::uint8_t compact_format = 2;
// Format 2 with more sections, which its subscribers pass over. So its first byte is 2 as well.
constexpr std::uint8_t extended_format = 3;

// Its fields, as listed here, are format 1.
struct EstimateRecord {
  std::uint8_t format = plain_format;
  Slot slot = 0;
  std::uint32_t version = 1;
  CellId cell = 1;
  std::string estimator;                  // The replica that solved it.
  Digest model{};                         // The whole model, by whose tables the findings count.
  Digest lineage{};                       // The model's; zeros in format 1.
  std::array<std::uint32_t, 5> counts{};  // Of the cell's own buses, by BusStatus.
  std::vector<FindingRecord> findings;
  std::vector<AreaFrequency> frequencies;
  BusColumns buses;  // Those of CellMap::buses_of.
  // The rest is stored only in format 3.
  estimation::Revision revision = estimation::Revision::v0_3;
  std::vector<IslandFrequency> islands;
  std::vector<LoneCopiesRecord> lone_copies;
  Taps taps;
  Switched switched;
  std::uint32_t epoch = 0;  // Of its site: see site/history/epoch.hpp. 0 if that was never restored.
  MERIDIAN_FIELDS(format, slot, version, estimator, model, counts[0], counts[1], counts[2], counts[3],
                  counts[4], findings, frequencies, buses)
};

IslandSection decode_island_section(ByteView body, const EstimateRecord& head);  // Throws Malformed.

// Fills in the counts, findings and buses.
EstimateRecord pack_state(const estimation::State& state);

// Encodes a state that was solved on `model`, which may be a cell's.
class EstimateEncoder {
 public:
  explicit EstimateEncoder(grid::ModelPtr model);  // Takes milliseconds.

  // In format 3, as of the current revision. `label` gives the slot, version, estimator, epoch and
  // `switched`. `frequencies` runs on the team beside the rest.
  [[nodiscard]] Bytes encode(EstimateRecord label, const estimation::State& state, Team& team,
                             const std::function<Frequencies()>& frequencies) const;

 private:
  grid::ModelPtr model_;
  std::shared_ptr<const Layout> layout_;
  std::vector<std::int32_t> own_rows_;
  TapEncoder taps_;
};

// A compact record is a head and then sections: the findings, and each chunk of buses. Format 3 goes on
// with five empty ones, whose hashes in the head hold more fields, then the islands, and any taps.
struct CompactRecord {
  struct Section {
    std::uint32_t size = 0;
    std::uint64_t hash = 0;  // The start of its SHA-256.
    MERIDIAN_FIELDS(size, hash)

    static Section of(ByteView bytes);
    bool operator==(const Section&) const = default;
  };

  static constexpr std::size_t empty_sections = 5;

  // Reads only the head, and keeps views of `bytes`. Throws Malformed.
  explicit CompactRecord(ByteView bytes);
  // Of a record that has them all. Throws Malformed.
  [[nodiscard]] std::vector<ByteView> split() const;
  [[nodiscard]] bool is_extended() const { return summary.format == extended_format; }
  [[nodiscard]] bool has_taps() const { return sections.size() > tap_section(0); }
  [[nodiscard]] std::size_t island_section() const { return 1 + chunk_count + empty_sections; }
  [[nodiscard]] std::size_t tap_section(std::size_t number) const { return island_section() + 1 + number; }
  // Throws Malformed unless it has a section for each of these, or for each chunk and no taps.
  void check_fit(const Layout& layout, const CellTaps& taps) const;

  EstimateRecord summary;  // Without what the sections hold.
  Digest planned_model{};  // Model::older_hash, by which the feed's plans go.
  std::size_t chunk_count = 0;
  std::vector<Section> sections;
  ByteView head, rest;
};

// These read every format, and throw Malformed for an unknown one or for bytes that don't fit the model.
// The first leaves out the buses and taps, which need the whole model that the record names.
EstimateRecord decode_without_buses(ByteView bytes);
EstimateRecord decode_estimate(ByteView bytes, const grid::Model& model);

// For each bus of a record: the most that its format moves a voltage of up to 1 pu.
std::vector<double> rounding_errors_pu(const EstimateRecord& record, const grid::Model& model);

}  // namespace meridian::wire
