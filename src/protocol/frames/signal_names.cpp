#include "frames/signal_names.hpp"

#include <fmt/core.h>
#include <strings.h>

#include <algorithm>
#include <map>

#include "tables/text.hpp"

namespace meridian::frames {

SignalNames SignalNames::of_phasors(const c37118::Pmu& pmu) {
  SignalNames names;
  for (const c37118::PhasorChannel& phasor : pmu.phasors) names.add(phasor.name);
  names.number_repeats();
  return names;
}

SignalNames SignalNames::of_analogs(const c37118::Pmu& pmu) {
  SignalNames names;
  for (const c37118::AnalogChannel& analog : pmu.analogs) names.add(analog.name);
  names.number_repeats();
  return names;
}

SignalNames SignalNames::of_bits(const c37118::Pmu& pmu) {
  SignalNames names;
  for (const c37118::DigitalWord& word : pmu.digitals) {
    for (const std::string& label : word.names) names.add(label);
  }
  names.number_repeats();
  return names;
}

void SignalNames::add(std::string_view label) { names_.emplace_back(tables::trim(tables::printable(label))); }

void SignalNames::number_repeats() {
  struct Count {
    int all = 0, numbered = 0;
  };
  std::map<std::string, Count> counts;
  for (const std::string& name : names_) ++counts[name].all;
  for (std::string& name : names_) {
    Count& count = counts[name];
    if (count.all > 1 || name.empty()) name += fmt::format("#{}", ++count.numbered);
  }
}

int SignalNames::find(std::string_view name) const {
  for (const auto compare : {std::strncmp, strncasecmp}) {
    const auto matches = [&](const std::string& own) {
      return own.size() == name.size() && compare(own.data(), name.data(), name.size()) == 0;
    };
    if (std::ranges::count_if(names_, matches) == 1)
      return static_cast<int>(std::ranges::find_if(names_, matches) - names_.begin());
  }
  return name.ends_with("#1") && name.find(phase_separator) != std::string_view::npos
             ? find(name.substr(0, name.size() - 2))
             : -1;
}

std::optional<std::array<int, 3>> SignalNames::find_phases(std::string_view name) const {
  std::array<int, 3> phases{};
  for (int& phase : phases) {
    const std::string_view part =
        &phase == &phases.back() ? name : name.substr(0, name.find(phase_separator));
    name.remove_prefix(std::min(name.size(), part.size() + phase_separator.size()));
    phase = find(tables::trim(part));
    if (phase < 0) return std::nullopt;
  }
  const auto [a, b, c] = phases;
  return a != b && b != c && c != a ? std::optional(phases) : std::nullopt;
}

bool names_no_positive_sequence(const c37118::Pmu& pmu, const SignalNames& phasors, std::string_view name) {
  const int index = phasors.find(name);
  if (index < 0) return false;
  const c37118::Component component = pmu.phasors[index].component;
  if (component != c37118::Component::unknown) return component != c37118::Component::positive;
  constexpr std::string_view letters = "abc";
  const std::string label = tables::lower_case(name);
  for (auto place = label.find_first_of(letters); place != std::string::npos;
       place = label.find_first_of(letters, place + 1)) {
    const auto is_sent = [&](char letter) {
      return phasors.find(std::string(label).replace(place, 1, 1, letter)) >= 0;
    };
    if (std::ranges::all_of(letters, is_sent)) return true;
  }
  return false;
}

}  // namespace meridian::frames
