#pragma once

#include "client/model_names.hpp"
#include "client/record.hpp"
#include "client/signal_meter.hpp"
#include "gateway/delivery.hpp"
#include "web/request.hpp"

namespace meridian::web {

// In a binary answer, follows the delivery that it was derived from.
struct Flows {
  static constexpr std::uint8_t kind = 0x90;
  client::FlowColumns columns;
  MERIDIAN_FIELDS(columns)
};

// In a binary answer, precedes the delivery whose rows it is for.
struct LooseBounds {
  static constexpr std::uint8_t kind = 0x96;
  std::vector<std::uint16_t> loose_bound_pu;
  MERIDIAN_FIELDS(loose_bound_pu)
};

// In a binary answer, precedes a delivery that has an area split.
struct SplitAreas {
  static constexpr std::uint8_t kind = 0x9C;
  std::vector<wire::IslandFrequency> islands;
  MERIDIAN_FIELDS(islands)
};

// In a binary answer, precedes flows of which some have an end elsewhere than in the model.
struct MovedBranches {
  static constexpr std::uint8_t kind = 0xBE;
  std::vector<grid::BranchIndex> branches;
  std::vector<grid::BusIndex> from, to;  // As in FlowColumns::ends.
  MERIDIAN_FIELDS(branches, from, to)
};

// In a binary answer, precedes flows while switches join some of the model's buses.
struct ClosedCouplers {
  struct Entry {
    grid::BusIndex first = 0, second = 0;
    bool is_only_reported = false;  // By SCADA.
    MERIDIAN_FIELDS(first, second, is_only_reported)
  };

  static constexpr std::uint8_t kind = 0xB7;
  std::vector<Entry> entries;
  MERIDIAN_FIELDS(entries)
};

// In a binary answer, precedes a delivery that has tap settings.
struct TapColumns {
  static constexpr std::uint8_t kind = 0x9D;
  std::vector<grid::BranchIndex> branches;
  std::vector<float> ratios, shifts_deg;
  MERIDIAN_FIELDS(branches, ratios, shifts_deg)
};

// Follows those if any transformer's impedance changes with its step, and gives where such taps really stand.
struct TrueTapColumns : TapColumns {
  static constexpr std::uint8_t kind = 0x9E;
  std::vector<std::vector<std::int32_t>> steps;
  MERIDIAN_FIELDS(branches, ratios, shifts_deg, steps)
};

// In a binary answer on a site of several cells, precedes each delivery.
struct Cells {
  struct Entry {
    CellId cell = 1;
    std::uint32_t version = 0;  // 0 if it was skipped.
    Digest digest{};
    std::string by, skip_reason;
    MERIDIAN_FIELDS(cell, version, digest, by, skip_reason)
  };

  static constexpr std::uint8_t kind = 0x95;
  std::vector<Entry> entries;
  MERIDIAN_FIELDS(entries)
};

// Writes whole estimates as one request asked for them: filtered, with derived values, and as lines of JSON
// or as the binary feed's messages. One thread at a time.
class Rendering {
 public:
  // From the filter's parameters, `cells`, `format`, `flows`, `angles` and `signals`. Throws Error.
  explicit Rendering(const Request& request);

  [[nodiscard]] const wire::Filter& filter() const { return filter_; }
  // Those that it needs estimates of, under the model that it last used or under another; none if that is
  // all.
  [[nodiscard]] std::vector<CellId> cells() const;
  std::vector<CellId> cells_under(const grid::ModelPtr& model) {
    adopt(model);
    return cells();
  }
  [[nodiscard]] std::string content_type() const {
    return binary_ ? "application/octet-stream" : "application/x-ndjson";
  }

  // What an answer starts with.
  [[nodiscard]] std::string preamble(const site::Settings& settings) const;
  // What must come before records of this model, whenever the model changes.
  std::string bus_list(const grid::ModelPtr& model);
  std::string render(const client::Estimate& whole, const grid::ModelPtr& model);
  // A first record in JSON is marked as overdue if its end leaves the gateway's machine after its deadline.
  net::Chunk render_live(const client::Estimate& whole, const grid::ModelPtr& model);
  [[nodiscard]] std::string render(const client::Skipped& skipped, Slot until_slot) const;
  [[nodiscard]] std::string render(wire::MissedCorrections missed) const;

 private:
  void adopt(const grid::ModelPtr& model);
  [[nodiscard]] std::string render_binary(const client::Estimate& whole, client::Estimate part) const;
  [[nodiscard]] Json describe_flows(const client::Estimate& whole) const;
  [[nodiscard]] Json describe_angles(const client::Estimate& whole) const;

  wire::Filter filter_;
  std::vector<CellId> cells_;
  bool binary_;
  bool with_flows_;
  std::vector<std::int32_t> angle_buses_;  // The first is the reference.
  SlotRate rate_;
  client::SignalMeter meter_;
  std::set<CellId> signals_cells_;  // Under `model_`.

  grid::ModelPtr model_;
  client::ModelNames names_;
  gateway::Selection selection_;
  std::vector<grid::BusIndex> angle_rows_;  // -1 for a bus that this model lacks.
  std::optional<client::FlowCalculator> calculator_;
  ClosedCouplers couplers_;
  std::tuple<Digest, Bytes> couplers_of_;  // A model and a switching code.
};

}  // namespace meridian::web
