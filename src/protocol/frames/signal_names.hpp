#pragma once

// How the rows of channels.csv and breakers.csv name what is in a station's frames.

#include "c37118/configuration.hpp"

namespace meridian::frames {

// "VA + VB + VC" names the positive sequence of three phases, each of which lags the one before.
constexpr std::string_view phase_separator = " + ";

// A name of its own for each of a station's signals of one sort: its label as a table can hold it, and where
// that is empty or not the only one, with its count among its like, as in "LINE#2".
class SignalNames {
 public:
  static SignalNames of_phasors(const c37118::Pmu& pmu);
  static SignalNames of_analogs(const c37118::Pmu& pmu);
  static SignalNames of_bits(const c37118::Pmu& pmu);  // Across the digital words.

  const std::string& operator[](std::size_t index) const { return names_[index]; }
  // -1 unless exactly one matches. The exact spelling wins over another letter case. A label that looks like
  // a sum may have #1 after it, to say that it is none.
  [[nodiscard]] int find(std::string_view name) const;
  // Nothing unless the name is of three different signals with phase_separator between them.
  [[nodiscard]] std::optional<std::array<int, 3>> find_phases(std::string_view name) const;

 private:
  void add(std::string_view label);
  void number_repeats();

  std::vector<std::string> names_;
};

// Whether a row with this name would give the estimate one phase, or another sequence than the positive. A
// device that doesn't say which phasor is what is judged by labels such as VA, VB and VC.
bool names_no_positive_sequence(const c37118::Pmu& pmu, const SignalNames& phasors, std::string_view name);

}  // namespace meridian::frames
