#pragma once

// What replicas agree on, stores keep and gateways deliver. Its digest is the SHA-256 of its bytes.
// docs/estimate-format.md is the reference.

#include <array>
#include <functional>

#include "base/identity.hpp"
#include "base/team.hpp"
#include "wire/layout.hpp"

namespace meridian::wire {

struct FindingRecord : estimation::Finding {
  MERIDIAN_FIELDS(subject, index, verdict, reason)
};

// The median over the area's stations that were used.
struct AreaFrequency {
  std::int32_t area = 0;
  estimation::BusStatus status{};  // The worst status among those stations' buses.
  float hz = 0;
  float hz_per_s = 0;
  MERIDIAN_FIELDS(area, status, hz, hz_per_s)
};

// By more than two honest measurements in one island would.
bool disagree(const AreaFrequency& one, const AreaFrequency& other);

constexpr std::uint8_t plain_format = 1;  // Release 0.1 knows no other.
constexpr std::uint8_t compact_format = 2;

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
  MERIDIAN_FIELDS(format, slot, version, estimator, model, counts[0], counts[1], counts[2], counts[3],
                  counts[4], findings, frequencies, buses)
};

// Fills in the counts, findings and buses.
EstimateRecord pack_state(const estimation::State& state, Team& team);
EstimateRecord pack_state(const estimation::State& state);

// Encodes a state that was solved on `model`, which may be a cell's.
class EstimateEncoder {
 public:
  explicit EstimateEncoder(grid::ModelPtr model);  // Takes milliseconds.

  // `label` gives the format, slot, version and estimator. `frequencies` runs on the team beside the rest.
  // A cell's estimate is always compact.
  [[nodiscard]] Bytes encode(EstimateRecord label, const estimation::State& state, Team& team,
                             const std::function<std::vector<AreaFrequency>()>& frequencies) const;

 private:
  grid::ModelPtr model_;
  std::shared_ptr<const Layout> layout_;
  std::vector<std::int32_t> own_rows_;
};

// A compact record is a head and then sections: the findings, and each chunk of buses.
struct CompactRecord {
  struct Section {
    std::uint32_t size = 0;
    std::uint64_t hash = 0;  // The start of its SHA-256.
    MERIDIAN_FIELDS(size, hash)

    static Section of(ByteView bytes);
    bool operator==(const Section&) const = default;
  };

  // Reads only the head, and keeps views of `bytes`. Throws Malformed.
  explicit CompactRecord(ByteView bytes);
  // Of a record that has them all. Throws Malformed.
  [[nodiscard]] std::vector<ByteView> split() const;

  EstimateRecord summary;  // Without findings or buses.
  std::vector<Section> sections;
  ByteView head, rest;
};

// These read every format, and throw Malformed for an unknown one or for bytes that don't fit the model.
// The first leaves out the buses, which need the whole model that the record names.
EstimateRecord decode_without_buses(ByteView bytes);
EstimateRecord decode_estimate(ByteView bytes, const grid::Model& model);

// For each bus of a record: the most that its format moves a voltage of up to 1 pu.
std::vector<double> rounding_errors_pu(const EstimateRecord& record, const grid::Model& model);

}  // namespace meridian::wire
