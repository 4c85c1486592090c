#include "grid/finder.hpp"

#include <fmt/format.h>

#include <charconv>

#include "tables/text.hpp"

namespace meridian::grid {

Finder::Finder(const Model& model)
    : model_(model), topology_(model.network), captions_(model.network), directory_(model.network) {
  for (StationIndex index = 0; index < std::ssize(model.stations); ++index) {
    if (!model.stations[index].name.empty()) stations_.emplace(plain_name(model.stations[index].name), index);
  }
}

std::vector<Finder::Match> Finder::buses(std::string_view word) const {
  const Network& network = model_.network;
  std::vector<BusIndex> buses;
  if (const auto number = as_number(word)) {
    if (topology_.find_bus(*number) >= 0) buses.push_back(topology_.find_bus(*number));
  } else {
    for (const NodeIndex node : directory_.find_nodes(word))
      buses.push_back(network.equipment ? network.equipment->nodes[node].bus : node);
  }
  std::vector<Match> matches;
  matches.reserve(buses.size());
  for (const BusIndex bus : buses)
    matches.push_back({network.buses[bus].number, captions_.bus(network.buses[bus].number)});
  return matches;
}

std::vector<Finder::Match> Finder::stations(std::string_view word) const {
  std::vector<Match> matches;
  const auto take = [&](StationIndex index) {
    if (index >= 0) matches.push_back({model_.stations[index].id, caption_of(model_.stations[index])});
  };
  if (const auto id = as_number(word)) {
    if (*id <= station_id_max) take(model_.find_station(*id));
  } else {
    for (auto [next, end] = stations_.equal_range(plain_name(word)); next != end; ++next) take(next->second);
  }
  return matches;
}

std::vector<Finder::Match> Finder::branches(std::string_view word) const {
  if (const auto end = captions_.find_end(tables::trim(word)))
    return {{end->branch, captions_.branch(end->branch)}};
  std::vector<Match> matches;
  for (const EquipmentRef& ref : directory_.find_all(word, {EquipmentKind::branch})) {
    matches.push_back({ref.index, fmt::format("{} with the mRID {}", captions_.branch(ref.index),
                                              model_.network.equipment->branches[ref.index].label.id)});
  }
  return matches;
}

std::optional<std::int32_t> as_number(std::string_view word) {
  std::string digits(tables::trim(word));
  if (digits.ends_with(".0")) digits.resize(digits.size() - 2);  // As pandas writes a column with gaps.
  std::int32_t number = 0;
  const auto [end, error] = std::from_chars(digits.data(), digits.data() + digits.size(), number);
  if (error != std::errc{} || end != digits.data() + digits.size() || digits.starts_with('-'))
    return std::nullopt;
  return number;
}

std::int32_t only_match(std::vector<Finder::Match> matches, std::string_view noun, std::string_view word) {
  constexpr std::size_t listed_max = 10;
  std::ranges::sort(matches);
  matches.erase(std::ranges::unique(matches, {}, &Finder::Match::number).begin(), matches.end());
  if (matches.size() == 1) return matches.front().number;
  if (matches.empty())
    throw Error("the model has no {} {}", noun, as_number(word) ? std::string(word) : tables::excerpt(word));
  std::vector<std::string> choices;
  for (const auto& [number, caption] : std::span(matches).first(std::min(matches.size(), listed_max))) {
    const bool shows_key = noun == "branch" || caption.starts_with(fmt::format("{} (", number));
    choices.push_back(shows_key ? caption : fmt::format("{} with the number {}", caption, number));
  }
  if (matches.size() > listed_max) choices.push_back(fmt::format("and {} more", matches.size() - listed_max));
  throw Error("{} can mean more than one {}: {}", tables::excerpt(word), noun,
              tables::printable(fmt::format("{}", fmt::join(choices, "; "))));
}

}  // namespace meridian::grid
