#include "agent/channel_places.hpp"

#include <fmt/format.h>

#include <functional>
#include <set>

#include "grid/base_values.hpp"
#include "grid/equipment/equipment.hpp"
#include "grid/power_flow.hpp"
#include "tables/text.hpp"

namespace meridian::agent {
namespace {

using Words = std::vector<std::string>;

constexpr std::size_t shortened_letters_least = 4;
constexpr double level_tolerance = 0.2;  // Of a bus's base voltage. Neighbouring levels differ by more.
constexpr double flow_noise_mva = 10;

bool is_digit(unsigned char letter) { return std::isdigit(letter) != 0; }

// Without those that only say what kind of phasor it is, or that any substation's labels may have.
Words words_of(std::string_view text) {
  static const std::set<std::string> empty_words{"v",  "i",  "u",  "a",   "b",   "c",    "va", "vb",
                                                 "vc", "ia", "ib", "ic",  "v1",  "i1",   "u1", "vp",
                                                 "ip", "kv", "to", "pos", "bus", "line", "pmu"};
  Words words{""};
  for (const unsigned char letter : tables::lower_case(text)) {
    if (std::isalnum(letter) != 0 || letter >= 0x80)
      words.back() += static_cast<char>(letter);
    else
      words.emplace_back();
  }
  std::erase_if(words, [](const std::string& word) { return word.empty() || empty_words.contains(word); });
  for (std::string& word : words) {
    if (word.ends_with("kv") && is_digit(word.front())) word.resize(word.size() - 2);
    if (word.size() > 3 && (word[0] == 'v' || word[0] == 'i') &&
        std::all_of(word.begin() + 1, word.end(), is_digit))
      word.erase(0, 1);
  }
  std::ranges::sort(words);
  words.erase(std::ranges::unique(words).begin(), words.end());
  return words;
}

// A configuration frame has 16 letters for a label, so names are cut short. FL12 is no short form of FL123.
bool stands_for(const std::string& given, const std::string& word) {
  return given == word ||
         (given.size() >= shortened_letters_least && !is_digit(given.back()) && word.starts_with(given));
}

// A short number may be a circuit's, a phase's or a bay's, so it proves nothing.
bool is_telling(const std::string& word) {
  return word.size() >= 3 || (word.size() == 2 && !is_digit(word[0]));
}

Words telling_of(Words words) {
  std::erase_if(words, std::not_fn(is_telling));
  return words;
}

bool has_word(std::span<const std::string> words, const std::string& given) {
  return std::ranges::any_of(words, [&](const std::string& word) { return stands_for(given, word); });
}

// The label has a telling word of the one that the other lacks, and none the other way round.
bool prefers(const Words& label, const Words& one, const Words& other) {
  const auto sets_apart = [&](const Words& has, const Words& lacks) {
    return std::ranges::any_of(label, [&](const std::string& given) {
      return is_telling(given) && has_word(has, given) && !has_word(lacks, given);
    });
  };
  return sets_apart(one, other) && !sets_apart(other, one);
}

}  // namespace

ChannelPlacer::ChannelPlacer(const grid::Network& network)
    : network_(network), yards_(grid::buses_by_substation(network).size()) {
  const grid::PowerFlowResult solved = grid::PowerFlow().solve(network);
  for (std::size_t bus = 0; bus < network.buses.size(); ++bus)
    voltages_pu_.push_back(solved.converged ? solved.voltages_pu[bus] : network.buses[bus].voltage_pu);
  add_spots();
  for (const Yard& yard : yards_) {
    std::set<std::string> all(yard.words.begin(), yard.words.end());
    for (const Spot& spot : yard.spots) all.insert(spot.words.begin(), spot.words.end());
    for (const std::string& word : all) ++yards_with_[word];
  }
}

void ChannelPlacer::add(Spot spot, std::initializer_list<std::string_view> names) {
  const grid::Bus& bus = network_.buses[spot.bus];
  if (bus.is_star()) return;
  spot.words = words_of(fmt::format("{} {:g}", fmt::join(names, " "), bus.base_kv));
  const grid::BaseValues base = grid::base_values_of(network_, spot.bus);
  spot.expected *= std::polar(spot.is_current ? base.amperes : base.volts, -std::arg(voltages_pu_[spot.bus]));
  yards_[bus.substation].spots.push_back(std::move(spot));
}

void ChannelPlacer::add_spots() {
  const grid::Captions captions(network_);
  const grid::Equipment* equipment = network_.equipment.get();
  const auto number_of = [&](grid::BusIndex bus) { return std::to_string(network_.buses[bus].number); };
  for (grid::BusIndex bus = 0; bus < std::ssize(network_.buses); ++bus) {
    const grid::Bus& one = network_.buses[bus];
    add({bus,
         false,
         voltages_pu_[bus],
         {},
         {.bus = number_of(bus), .caption = "bus " + captions.bus(one.number)}},
        {one.name, number_of(bus)});
    std::ranges::copy(words_of(one.name + " " + number_of(bus)),
                      std::back_inserter(yards_[one.substation].words));
  }
  for (grid::BranchIndex index = 0; index < std::ssize(network_.branches); ++index) {
    const grid::Branch& branch = network_.branches[index];
    for (const grid::End end : {grid::End::from, grid::End::to}) {
      const grid::BusIndex bus = grid::bus_at(branch, end), far = grid::bus_at(branch, grid::opposite(end));
      const grid::Label label = equipment != nullptr ? equipment->branches[index].label : grid::Label{};
      ChannelPlace place{
          .bus = number_of(bus),
          .equipment = label.id,
          .caption = fmt::format("{} at {:g} kV", captions.branch(index), network_.buses[bus].base_kv)};
      if (equipment != nullptr)
        place.end = end == grid::End::from ? "1" : "2";
      else
        std::tie(place.to_bus, place.circuit) = std::pair(number_of(far), branch.circuit);
      // Within a substation the far end has the station's own name, which any label there may start with.
      const bool leaves = network_.buses[far].substation != network_.buses[bus].substation;
      const std::string far_name =
          !leaves ? ""
          : equipment == nullptr
              ? network_.buses[far].name
              : equipment
                    ->substations[equipment->nodes[equipment->branches[index].at(grid::opposite(end))]
                                      .substation]
                    .name;
      add({bus, true, grid::current_into(branch, end, voltages_pu_), {}, std::move(place)},
          {label.name, far_name, leaves ? number_of(far) : "", branch.circuit});
    }
  }
  if (equipment == nullptr) return;
  const auto add_feeder = [&](const char* noun, const grid::Label& label, grid::NodeIndex node,
                              Complex drawn_pu) {
    const grid::BusIndex bus = equipment->nodes[node].bus;
    const Complex current_pu = std::abs(voltages_pu_[bus]) > 0 ? std::conj(drawn_pu / voltages_pu_[bus]) : 0;
    add({bus,
         true,
         current_pu,
         {},
         {.equipment = label.id, .caption = fmt::format("{} {}", noun, label.name)}},
        {label.name});
  };
  for (const grid::Load& load : equipment->loads) add_feeder("load", load.label, load.node, load.power_pu);
  for (std::size_t index = 0; index < equipment->generators.size(); ++index) {
    const grid::GeneratorNode& one = equipment->generators[index];
    if (!one.label.id.ends_with(grid::generation_id_suffix))
      add_feeder("generator", one.label, one.node, -network_.generators[index].power_pu);
  }
}

// A word counts for more the fewer substations have it.
double ChannelPlacer::likeness(std::span<const std::string> label, std::span<const std::string> words) const {
  double sum = 0;
  for (const std::string& given : label) {
    double best = 0;
    // HUNT is no short form of HUNTINGTON in a grid that has both.
    const bool is_whole = yards_with_.contains(given);
    for (const std::string& word : words) {
      if (is_whole ? given == word : stands_for(given, word))
        best = std::max(best, std::log1p(static_cast<double>(yards_.size()) / yards_with_.at(word)));
    }
    sum += is_telling(given) ? best : best / 10;
  }
  return sum;
}

bool ChannelPlacer::has_level_of(const Spot& spot, const DraftChannel& channel) const {
  if (spot.is_current != channel.is_current) return false;
  const double size_pu = std::abs(channel.value) / grid::base_values_of(network_, spot.bus).volts;
  return spot.is_current || !(std::abs(channel.value) > 0) || std::abs(size_pu - 1) < level_tolerance;
}

std::pair<const ChannelPlacer::Yard*, bool> ChannelPlacer::find_yard(
    std::string_view device, std::span<const DraftChannel> channels) const {
  constexpr double lead_least = 1.5;
  const Words name = words_of(device);
  std::vector<Words> labels;
  for (const DraftChannel& channel : channels) labels.push_back(words_of(channel.name));
  const Yard* likeliest = nullptr;
  // By the device's name first, as a line's name fits its far end too.
  std::pair<double, double> best, second;
  for (const Yard& yard : yards_) {
    std::pair rank(likeness(telling_of(name), yard.words), 0.0);
    if (rank.first < best.first) continue;
    for (std::size_t row = 0; row < channels.size(); ++row) {
      double own = 0;
      for (const Spot& spot : yard.spots) {
        if (has_level_of(spot, channels[row])) own = std::max(own, likeness(labels[row], spot.words));
      }
      rank.second += own;
    }
    second = std::max(second, std::min(rank, best));
    if (rank > best) std::tie(best, likeliest) = std::pair(rank, &yard);
  }
  return {likeliest,
          best.first > 0 && (best.first > second.first || best.second > lead_least * second.second)};
}

std::vector<ChannelPlace> ChannelPlacer::place(std::string_view device,
                                               std::span<const DraftChannel> channels) const {
  std::vector<ChannelPlace> places(channels.size(), {.doubt = "nothing in the case fits"});
  const auto [yard, is_yard_sure] = find_yard(device, channels);
  if (yard == nullptr) return places;

  // How far the reading is from the case's, as a share of both. Transformers turn angles, so a current goes
  // by a voltage of its own level, or else by its size alone.
  const auto misfit_of = [&](const Spot& spot, const DraftChannel& channel, double sign) {
    const auto reference = std::ranges::find_if(channels, [&](const DraftChannel& other) {
      return std::abs(other.value) > 0 && has_level_of({spot.bus}, other);
    });
    const Complex read = spot.is_current && reference != channels.end()
                             ? sign * channel.value * std::polar(1.0, -std::arg(reference->value))
                             : std::polar(std::abs(channel.value), std::arg(spot.expected));
    const double noise =
        flow_noise_mva / network_.base_mva * grid::base_values_of(network_, spot.bus).amperes;
    const double misfit = std::abs(read - spot.expected) / (std::abs(read) + std::abs(spot.expected) + noise);
    return std::isnan(misfit) ? 1 : misfit;
  };
  struct Pairing {
    bool has_rival = false;
    double likeness = 0, misfit = 0;
    std::size_t row = 0;
    const Spot* spot = nullptr;
  };
  std::vector<Pairing> pairings;
  const Words name = words_of(device);
  for (std::size_t row = 0; row < channels.size(); ++row) {
    Words label = words_of(channels[row].name);
    // A neighbour may share a word of the device's name, which any label here may have.
    std::erase_if(label,
                  [&](const std::string& given) { return is_telling(given) && has_word(name, given); });
    std::vector<const Spot*> spots;
    for (const Spot& spot : yard->spots) {
      if (has_level_of(spot, channels[row])) spots.push_back(&spot);
    }
    for (const Spot* spot : spots) {
      const double told = likeness(telling_of(label), spot->words);
      const double hint = likeness(label, spot->words) > told ? 0.05 : 0;
      const bool has_rival =
          (spot->is_current && told == 0) || std::ranges::any_of(spots, [&](const Spot* other) {
            return other != spot && !prefers(label, spot->words, other->words);
          });
      pairings.push_back({has_rival, told, misfit_of(*spot, channels[row], 1) - hint, row, spot});
    }
  }
  std::ranges::stable_sort(
      pairings, {}, [](const Pairing& one) { return std::tuple(one.has_rival, -one.likeness, one.misfit); });

  std::set<std::size_t> placed;
  std::set<const Spot*> taken;
  for (const auto& [has_rival, likeness, misfit, row, spot] : pairings) {
    // Several VTs often read one bus.
    if (placed.contains(row) || (spot->is_current && !taken.insert(spot).second)) continue;
    placed.insert(row);
    constexpr double reversed_misfit_most = 0.25;
    const bool is_reversed =
        misfit > 2 * reversed_misfit_most && misfit_of(*spot, channels[row], -1) < reversed_misfit_most;
    places[row] = spot->place;
    places[row].doubt = !is_yard_sure ? "the device's name doesn't settle the substation"
                        : has_rival   ? "its label doesn't settle it, and its reading comes closest to this"
                        : is_reversed ? "it flows opposite to the case's, so check its polarity"
                                      : "";
  }
  return places;
}

}  // namespace meridian::agent
