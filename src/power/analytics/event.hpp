#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/codec.hpp"
#include "base/units.hpp"

namespace meridian::grid {
class Captions;
}

namespace meridian::analytics {

using BusNumber = std::int32_t;

// The numbers of these four enums are stored: append only.
enum class Kind : std::uint8_t {
  generation_loss,
  load_loss,
  line_trip,
  fault,
  island,
  limit,
  oscillation,
  disturbance
};
constexpr int kind_count = static_cast<int>(Kind::disturbance) + 1;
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
// timestamps of estimates, so the same estimates give the same event anywhere. docs/reference/events.md has
// the fields.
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
  // Only releases 0.4 and 0.5 set these two, when they told one event under several ids. Those share
  // acknowledgements.
  bool is_duplicate = false;
  std::vector<std::string> other_ids;
  std::vector<HeldTrip> held_trips;
  MERIDIAN_FIELDS(id, kind, began, raised, updated, ended, severity, evidence, input, bus, branch, limit, mw,
                  hz, damping, value, buses, sources, shape, text, is_duplicate, other_ids, held_trips)

  // These four are stored after the rest, in this order. An earlier release's events may lack them.
  struct Progress {
    std::vector<BusNumber> back;  // Those of `buses` that no longer keep it open. Ascending.
    std::uint64_t unused = 0;
    MERIDIAN_FIELDS(back, unused)
  } progress;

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

  struct Caveats {
    // If nothing was seen for a while: it began between this and `began`, or ended between that and `ended`.
    std::optional<Instant> began_earliest, ended_earliest;
    std::optional<Instant> rejoined;  // An island that is no longer seen apart, and will end if that lasts.
    bool is_provisional = false;      // It was told while the stores couldn't save the watcher's progress.
    bool is_withdrawn = false;        // It was provisional, and the saved run didn't tell it.
    MERIDIAN_FIELDS(began_earliest, ended_earliest, rejoined, is_provisional, is_withdrawn)
  } caveats;

  // Of `bus` and `branch`, in the model of its time.
  struct Names {
    std::string bus, branch;
    MERIDIAN_FIELDS(bus, branch)
  } names;
};

constexpr double one_oscillation_within_hz = 0.03;

// A time with no estimates.
struct Gap {
  static constexpr Duration length_least = 2s;
  Instant from, until;
  MERIDIAN_FIELDS(from, until)
};

// What the detectors have to tell after one estimate: new events, and new versions of earlier ones.
class Bulletin {
 public:
  Bulletin(Instant now, Gap gap, std::shared_ptr<const grid::Captions> captions = nullptr)
      : now_(now), gap_(gap), captions_(std::move(captions)) {}

  // The first time, this gives the event its id.
  void tell(Event& event);
  // It went on until shortly before `ended`, for all that the estimates show: by `unseen_for` at most. If
  // they were missing then, it may have ended at any time in their gap.
  void end(Event& event, Instant ended, Duration unseen_for = {});
  [[nodiscard]] const std::vector<Event>& told() const { return events_; }
  void pass_on(Bulletin& other) { std::ranges::move(other.take(), std::back_inserter(events_)); }
  std::vector<Event> take() { return std::move(events_); }

 private:
  Instant now_;
  Gap gap_;
  std::shared_ptr<const grid::Captions> captions_;
  std::vector<Event> events_;
};

}  // namespace meridian::analytics
