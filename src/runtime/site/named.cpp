#include "site/named.hpp"

#include "grid/finder.hpp"

namespace meridian::site {
namespace {

using Search = std::vector<grid::Finder::Match> (grid::Finder::*)(std::string_view) const;

// An EMS's model takes a tenth of a second to index, which a gateway mustn't spend on each request.
const grid::Finder& finder_of(const grid::ModelPtr& model) {
  thread_local grid::ModelPtr indexed;
  thread_local std::optional<grid::Finder> finder;
  if (!finder || indexed->hash != model->hash) {
    finder.reset();
    finder.emplace(*(indexed = model));
  }
  return *finder;
}

std::vector<std::int32_t> numbers_of(const Named& named, std::span<const std::string> words, Search search,
                                     std::string_view noun) {
  std::map<std::string_view, std::vector<grid::Finder::Match>> matches;
  for (const std::string& word : words) {
    if (!grid::as_number(word)) matches.try_emplace(word);
  }
  const auto look_in = [&](const grid::Finder& finder, bool only_unmatched) {
    for (auto& [word, found] : matches) {
      if (!only_unmatched || found.empty())
        std::ranges::copy((finder.*search)(word), std::back_inserter(found));
    }
  };
  const auto look_at_next = [&, seen = std::set<Digest>()](const grid::Model& model) mutable {
    const auto built = std::ranges::find(named.site.models, &model,
                                         [](const ModelVersion& version) { return version.model.get(); });
    // Orders make many models of one set of names.
    Bytes names;
    Writer out(names);
    for (const grid::Bus& bus : model.network.buses) out(bus.number, bus.name);
    for (const grid::Station& station : model.stations) out(station.id, station.name);
    if (!seen.insert(sha256(names)).second) return false;
    built != named.site.models.end() ? look_in(finder_of(built->model), false)
                                     : look_in(grid::Finder(model), false);
    return false;
  };
  if (!matches.empty()) std::ignore = named.site.any_model_between(named.first, named.last, look_at_next);
  for (const ModelVersion& version : named.site.models.from(named.site.slot_at(wall_clock()))) {
    if (std::ranges::any_of(matches, [](const auto& entry) { return entry.second.empty(); }))
      look_in(finder_of(version.model), true);
  }

  std::vector<std::int32_t> numbers;
  numbers.reserve(words.size());
  for (const std::string& word : words) {
    const auto number = grid::as_number(word);
    numbers.push_back(number ? *number : grid::only_match(matches.at(word), noun, word));
  }
  return numbers;
}

}  // namespace

std::vector<std::int32_t> Named::buses(std::span<const std::string> words) const {
  return numbers_of(*this, words, &grid::Finder::buses, "bus");
}

std::vector<StationId> Named::stations(std::span<const std::string> words) const {
  std::vector<StationId> ids;
  for (const std::int32_t id : numbers_of(*this, words, &grid::Finder::stations, "station")) {
    if (id < 1 || id > grid::station_id_max)
      throw Error("stations have ids from 1 to {}, and not {}", grid::station_id_max, id);
    ids.push_back(id);
  }
  return ids;
}

std::string describe(const Action& action, const Site& site) {
  const BranchName* branch = std::visit(
      []<class Kind>(const Kind& one) -> const BranchName* {
        if constexpr (std::is_base_of_v<SetSwitch, Kind> || std::is_base_of_v<SetTap, Kind>)
          return &one.branch;
        return nullptr;
      },
      action);
  std::string text = describe(action, site.settings.rate);
  // Such numbers mean the same in every model. A case's own may have passed to other buses since.
  if (branch == nullptr || branch->bus < grid::made_up_number_least) return text;
  const grid::Captions& captions =
      finder_of(site.models.from(site.slot_at(wall_clock())).front().model).captions();
  const auto end = captions.find_end(fmt::format("{}-{}/{}", branch->bus, branch->to_bus, branch->circuit));
  const std::string numbers = fmt::format("{}-{}{}", branch->bus, branch->to_bus,
                                          branch->circuit.empty() ? "" : " circuit " + branch->circuit);
  const std::size_t place = text.find(numbers);
  return end && place != std::string::npos ? text.replace(place, numbers.size(), captions.branch(end->branch))
                                           : text;
}

BranchName Named::branch(std::string_view word) const {
  const grid::ModelPtr model = site.model_at(first);
  const grid::Network& network = model->network;
  const grid::Branch& found =
      network.branches[grid::only_match(finder_of(model).branches(word), "branch", word)];
  return {network.buses[found.from].number, network.buses[found.to].number, found.circuit};
}

}  // namespace meridian::site
