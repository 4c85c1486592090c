#pragma once

#include <string>
#include <vector>

#include "base/codec.hpp"
#include "base/units.hpp"

namespace meridian::analytics {

using BusNumber = std::int32_t;

// The numbers of these four enums are stored: append only.
enum class Kind : std::uint8_t { generation_loss, load_loss, line_trip, fault, island, limit, oscillation };
// What signed data says of it. Whoever forges unsigned readings can raise an event, but can't confirm one.
enum class Evidence : std::uint8_t { unconfirmed, confirmed, contradicted };
enum class Severity : std::uint8_t { info, warning, alarm };
enum class Input : std::uint8_t { good, contested, dark };

std::string_view to_string(Kind kind);
std::string_view to_string(Evidence evidence);
std::string_view to_string(Severity severity);
std::string_view to_string(Input input);

struct Source {
  BusNumber bus = 0;
  float share = 0;          // Of the energy that all sources put into the oscillation.
  bool has_rivals = false;  // No station tells it from some buses near it.
  MERIDIAN_FIELDS(bus, share, has_rivals)
};

struct Swing {
  BusNumber bus = 0;
  float amplitude_deg = 0;  // Of its voltage's angle.
  float phase_deg = 0;      // Ahead of the bus that swings most.
  MERIDIAN_FIELDS(bus, amplitude_deg, phase_deg)
};

// A line trip that an island's event speaks for. These are the fields of its own event, should it need one.
struct HeldTrip {
  Instant began;
  Evidence evidence{};
  BusNumber bus = 0;
  std::string branch;
  double mw = no_value;
  std::vector<BusNumber> buses;
  std::string text;
  MERIDIAN_FIELDS(began, evidence, bus, branch, mw, buses, text)
};

// Something that the grid did. It names equipment as users do, so it outlasts any model. All its times are
// timestamps of estimates, so the same estimates give the same event anywhere. docs/use/events.md has the
// fields.
struct Event {
  Kind kind{};
  Instant began, raised, updated;
  std::optional<Instant> ended;
  Severity severity = Severity::warning;
  Evidence evidence{};
  Input input{};
  std::optional<BusNumber> bus;
  std::string branch;
  std::string limit;  // Its name in alarms.csv.
  double mw = no_value, hz = no_value, damping = no_value;
  double value = no_value;       // A fault's lowest voltage, or a limit's worst value.
  std::vector<BusNumber> buses;  // Ascending.
  std::vector<Source> sources;
  std::vector<Swing> shape;
  std::string text;
  std::string id;
  bool is_duplicate = false;           // It has ended only because it goes on under another id.
  std::vector<std::string> other_ids;  // Under which it was told too. They share acknowledgements.
  std::vector<HeldTrip> held_trips;
  MERIDIAN_FIELDS(id, kind, began, raised, updated, ended, severity, evidence, input, bus, branch, limit, mw,
                  hz, damping, value, buses, sources, shape, text, is_duplicate, other_ids, held_trips)

  // What a limit's next watcher must know. It is stored after the rest, where release 0.4 passes over it.
  struct Progress {
    std::vector<BusNumber> back;  // Those of `buses` that no longer keep it open. Ascending.
    std::uint64_t edition = 0;    // Of the AlarmTable that it was told under.
    MERIDIAN_FIELDS(back, edition)
  } progress;

  // These are stored after that.
  struct Addenda {
    double mw_error = no_value;  // How far a loss's size may be off.
    bool seems_closed = false;   // The estimates have the tripped branch in service, and don't doubt it.
    struct Section {
      BusNumber bus = 0, number = 0;
      MERIDIAN_FIELDS(bus, number)
      bool operator==(const Section&) const = default;
    };
    std::vector<Section> sections;  // Where it is a section of a bus that keeps a limit's event open.
    MERIDIAN_FIELDS(mw_error, seems_closed, sections)
  } addenda;

  // How much earlier than `updated` its entry in the logbook is dated. Only an amended end has any.
  Duration backdated{};
};

constexpr double one_oscillation_within_hz = 0.03;

// Whether they tell of one thing. Two gateways that missed different estimates may date or place it apart.
bool is_same(const Event& one, const Event& other);

// What the detectors have to tell after one estimate: new events, and new versions of earlier ones.
class Bulletin {
 public:
  explicit Bulletin(Instant now) : now_(now) {}

  // The first time, this gives the event its id.
  void tell(Event& event);
  std::vector<Event> take() { return std::move(events_); }

 private:
  Instant now_;
  std::vector<Event> events_;
};

}  // namespace meridian::analytics
