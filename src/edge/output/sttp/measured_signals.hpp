#pragma once

#include "c37118/data.hpp"
#include "output/aligner.hpp"
#include "output/digital_words.hpp"
#include "output/sttp/signal_list.hpp"

namespace meridian::output {

// Stations as STTP devices, with every signal of their frames. Phasors are in volts or amperes, and degrees.
class MeasuredSignals {
 public:
  // The site has these stations. Each joins `list` with its first frame.
  MeasuredSignals(const site::Site& site, std::span<const StationId> stations, int frames_per_second,
                  SignalList& list);

  [[nodiscard]] bool has_heard_all() const;
  // A station that has no frame in the row has no values.
  std::vector<sttp::Value> values_of(const Aligner::Row& row);

 private:
  struct Station {
    StationId id = 0;
    std::string name;
    frames::ConfigurationPtr configuration;
    c37118::BlockLayout layout{c37118::Pmu{}};
    std::vector<std::uint32_t> handles;  // In the order of the frame.
    std::vector<Complex> factors;        // Of its phasors.
    DigitalWords words;
  };

  void adopt(Station& station, const frames::ConfigurationPtr& configuration);

  SlotRate rate_;
  int frames_per_second_;
  SignalList& list_;
  std::vector<Station> stations_;
  std::size_t values_most_ = 0;  // In a row so far.
};

}  // namespace meridian::output
