#pragma once

// What a publisher offers: devices, with their phasors and signals.

#include "base/bytes.hpp"
#include "sttp/value.hpp"

namespace meridian::sttp {

using Guid = std::array<std::uint8_t, 16>;  // In the order of its text.

Guid guid_named(std::string_view name);  // Always the same for one name.
std::string to_string(const Guid& id);
std::optional<Guid> parse_guid(std::string_view text);

// A signal also has a key, such as MERIDIAN:17. Ours follow from the ids, so that none passes to another
// signal.
constexpr std::string_view key_source = "MERIDIAN";
std::uint64_t key_number(const Guid& id);

enum class Kind : std::uint8_t { status, magnitude, angle, frequency, rocof, analog, digital, calculated };
// By Kind, as a signal's reference has them: SHELBY-PM1 is the magnitude of that device's first phasor.
constexpr std::array<std::string_view, 8> kind_codes{"SF", "PM", "PA", "FQ", "DF", "AV", "DV", "CV"};

struct Signal {
  Kind kind{};
  int position = 0;  // Which of its device's phasors, analog values and so on, from 1. Otherwise 0.
  std::string tag;
  std::string description;
  Guid id{};
  std::uint32_t handle = 0;  // A publisher's own number for it, which no peer sees.

  bool operator==(const Signal&) const = default;
};

// By c37118::Component.
constexpr std::array<std::string_view, 7> phase_names{"0", "+", "-", "", "A", "B", "C"};

struct Phasor {
  int position = 0;
  std::string label;
  bool is_current = false;
  std::string phase;

  bool operator==(const Phasor&) const = default;
};

struct Device {
  std::string acronym;
  std::string name;
  int access_id = 0;  // Its C37.118 id.
  int frames_per_second = 0;
  Guid id{};
  std::vector<Phasor> phasors;
  std::vector<Signal> signals;
  // openPDC's signal QF, which has the time quality from the headers of the device's frames. Zeros if none.
  Guid time_quality{};
  bool has_c37118_status = true;  // False if the publisher reads it by a protocol with another status word.

  [[nodiscard]] const Phasor* phasor_of(const Signal& signal) const;  // Null if it is part of none.
  bool operator==(const Device&) const = default;
};

// A new version shares the devices that haven't changed.
using Metadata = std::vector<std::shared_ptr<const Device>>;
using MetadataPtr = std::shared_ptr<const Metadata>;

// Of a publisher's XML. It leaves out statistics, alarms, and whatever is disabled,
// has no id, or belongs to no one device. Throws Malformed.
Metadata read_metadata(Bytes xml);

}  // namespace meridian::sttp
