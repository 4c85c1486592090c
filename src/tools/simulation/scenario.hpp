#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/identity.hpp"
#include "base/time.hpp"

namespace meridian::simulation {

enum class Links { lab, field };

enum class What {
  // Links.
  silence,
  delay,
  outage,
  flap,
  // The grid.
  line_trip,
  generator_trip,
  fault,
  island,
  bus_split,
  tap_move,
  wrong_impedances,
  loads,
  swing,
  // SCADA.
  switching,
  wrong_scada,
  // Sensors.
  bias,
  reverse,
  freeze,
  clock_drift,
  // Forgeries.
  replay,
  shift_clock,
  scramble,
  bend,
  blame,
  forge_breakers,
  bad_signatures,
  own_concentrator,
};

constexpr bool touches_links(What what) { return what <= What::flap; }
constexpr bool changes_grid(What what) { return what >= What::line_trip && what <= What::swing; }
constexpr bool is_of_scada(What what) { return what == What::switching || what == What::wrong_scada; }
constexpr bool spoils_sensor(What what) { return what >= What::bias && what <= What::clock_drift; }
constexpr bool is_attack(What what) { return what >= What::replay; }

std::string_view to_string(What what);  // As a scenario file spells it.

enum class Among { any, signed_only, unsigned_only };

// Which stations an event touches. Each part that is given narrows the choice.
struct Selection {
  std::vector<StationId> ids;
  std::optional<int> count;
  std::optional<double> share;  // Of all stations.
  std::string region;           // A concentrator's name, or "any".
  std::optional<int> near;      // A bus number, or 0 for any: the nearest stations are taken first.
  Among among = Among::any;
};

// Whose honest readings a bend takes care not to contradict.
enum class Heed { everyone, unsigned_only, nobody };

enum class SignatureTrick { strip, swap, spoil };

// What a compromised concentrator does.
struct Treachery {
  bool bend = true;
  bool equivocate = false;
  bool withhold_signed = false;
  bool acknowledge_unsaved = false;
};

// docs/develop/scenarios.md says which of these each kind of event reads.
struct Event {
  What what{};
  std::string origin;      // "file:line", for messages.
  std::uint64_t salt = 0;  // Makes its random choices differ from other events'.
  double at_s = 0;
  double for_s = 1e6;
  Selection selection;

  int bus = 0;  // A number, or 0 for any.
  int to_bus = 0;
  std::string circuit;
  int branches = 1;
  int buses = 40;
  int channels = 0;  // At each station; 0 for all.
  int path = 0;      // From 1; 0 for all.
  int copies = 1;
  int splits = 1;
  int switches = 10;
  double changes_per_s = 10;
  double delay_ms = 50;
  double period_s = 2;
  double down_s = 0.5;
  double percent = 2;
  double least_percent = 30;
  double most_percent = 150;
  double degrees = 3;
  double hz = 0.4;
  double ramp_s = 0;
  double age_s = 2;
  double shift_us = 0;
  double drift_us_per_s = 0;
  bool reported = true;
  bool fresh_stamps = true;
  bool genuine_follows = true;
  bool within_limits = false;
  Heed heed = Heed::everyone;
  SignatureTrick trick = SignatureTrick::spoil;
  Treachery treachery;
};

struct Scenario {
  std::string about;
  std::optional<Links> links;
  std::vector<Event> events;
};

constexpr std::size_t scenario_events_max = 200;

// Both throw Error, naming the file, line and cause.
Scenario parse_scenario(std::string_view text, const std::string& name);
Scenario read_scenario(const std::filesystem::path& path);

}  // namespace meridian::simulation
