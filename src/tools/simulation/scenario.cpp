#include "simulation/scenario.hpp"

#include <fmt/format.h>
#include <toml++/toml.h>

#include <algorithm>
#include <charconv>

#include "base/disk.hpp"

namespace meridian::simulation {
namespace {

using Words = std::vector<std::string_view>;

constexpr std::size_t scenario_bytes_max = 1 << 20;

struct Kind {
  std::string_view name;
  bool selects_stations = true;
  Words keys;
};

// In the order of What.
const std::vector<Kind>& kinds() {
  static const std::vector<Kind> all{
      {"silence", true, {}},
      {"delay", true, {"delay_ms", "path"}},
      {"outage", true, {"path"}},
      {"flap", true, {"period_s", "down_s", "path"}},
      {"line-trip", true, {"bus", "to_bus", "circuit", "branches", "reported"}},
      {"generator-trip", false, {"bus"}},
      {"fault", false, {"bus", "percent"}},
      {"island", false, {"bus", "buses", "hz"}},
      {"bus-split", false, {"bus", "splits", "reported"}},
      {"tap-move", true, {"bus", "to_bus", "circuit", "branches", "percent"}},
      {"wrong-impedances", false, {"percent"}},
      {"loads", false, {"least_percent", "most_percent"}},
      {"swing", false, {"degrees", "hz"}},
      {"switching", false, {"changes_per_s"}},
      {"wrong-scada", false, {"switches", "splits"}},
      {"bias", true, {"percent", "channels"}},
      {"reverse", true, {"channels"}},
      {"freeze", true, {"channels"}},
      {"clock-drift", true, {"shift_us", "drift_us_per_s"}},
      {"replay", true, {"age_s", "fresh_stamps"}},
      {"shift-clock", true, {"shift_us", "drift_us_per_s"}},
      {"scramble", true, {"percent", "channels"}},
      {"bend", true, {"degrees", "ramp_s", "consistent_with", "within_limits"}},
      {"blame", true, {"degrees", "ramp_s"}},
      {"forge-breakers", true, {}},
      {"bad-signatures", true, {"how", "copies", "genuine_follows", "degrees"}},
      {"own-concentrator", false, {"region", "does", "degrees", "ramp_s", "consistent_with"}},
  };
  return all;
}

bool has(const Words& words, std::string_view word) { return std::ranges::count(words, word) > 0; }

// Words match whatever their letter case, and whether they are joined by blanks, hyphens or underscores.
std::string plain(std::string_view word, char joiner) {
  std::string result(word);
  for (char& c : result) {
    c = c == ' ' || c == '-' || c == '_' ? joiner
                                         : static_cast<char>(std::tolower(static_cast<unsigned char>(c)));
  }
  return result;
}

// One value of the file, which knows where it stands.
class Value {
 public:
  Value(const std::string& file, std::string_view key, const toml::node& node)
      : file_(file), key_(key), node_(node) {}

  [[nodiscard]] std::string origin() const { return fmt::format("{}:{}", file_, node_.source().begin.line); }
  [[noreturn]] void refuse(std::string_view cause) const { throw Error("{}: {} {}", origin(), key_, cause); }

  [[nodiscard]] bool is_text() const { return node_.is_string(); }
  [[nodiscard]] bool is_list() const { return node_.is_array(); }

  [[nodiscard]] double number(double least, double most) const {
    const std::optional<double> value = node_.is_number() ? node_.value<double>() : std::nullopt;
    if (!value || !(*value >= least && *value <= most)) {
      refuse(fmt::format("must be a number from {} to {}", least, most));
    }
    return *value;
  }
  [[nodiscard]] int whole(int least, int most) const {
    const double value = number(least, most);
    if (value != std::floor(value)) refuse("must be a whole number");
    return static_cast<int>(value);
  }
  [[nodiscard]] bool flag() const {
    if (!node_.is_boolean()) refuse("must be true or false");
    return node_.as_boolean()->get();
  }
  [[nodiscard]] std::string text() const {
    if (!is_text()) refuse("must be text in quotes");
    return node_.as_string()->get();
  }
  [[nodiscard]] std::size_t one_of(const Words& words) const {
    const auto found = std::ranges::find(words, plain(text(), '-'));
    if (found == words.end()) refuse(fmt::format("must be one of: {}", fmt::join(words, ", ")));
    return found - words.begin();
  }
  // 0 for "any".
  [[nodiscard]] int bus() const {
    return is_text() ? static_cast<int>(one_of({"any"})) : whole(1, std::numeric_limits<int>::max());
  }
  [[nodiscard]] std::vector<Value> items() const {
    if (!is_list()) return {*this};
    std::vector<Value> values;
    for (const toml::node& item : *node_.as_array()) values.emplace_back(file_, key_, item);
    if (values.empty()) refuse("is an empty list");
    return values;
  }
  // Each key in plain spelling, with its value.
  [[nodiscard]] std::vector<std::pair<std::string, Value>> entries() const {
    if (!node_.is_table()) refuse("must be written as [[event]], followed by its settings");
    std::vector<std::pair<std::string, Value>> result;
    for (const auto& [key, node] : *node_.as_table()) {
      result.emplace_back(plain(key.str(), '_'), Value(file_, key.str(), node));
    }
    return result;
  }

 private:
  const std::string& file_;
  std::string_view key_;
  const toml::node& node_;
};

void read_stations(const Value& value, Selection& selection) {
  constexpr int id_max = 65'534;
  if (value.is_list()) {
    for (const Value& id : value.items()) selection.ids.push_back(id.whole(1, id_max));
  } else if (!value.is_text()) {
    selection.count = value.whole(1, id_max);
  } else if (const std::string text = plain(value.text(), ' '); text == "all") {
    selection.share = 1;
  } else {
    double percent = 0;
    const char* end = text.data() + text.size();
    const std::string_view unit(std::from_chars(text.data(), end, percent).ptr, end);
    if ((unit != "%" && unit != " %") || !(percent > 0 && percent <= 100)) {
      value.refuse(R"(must be a count, a list of ids, "all", or a share such as "5%")");
    }
    selection.share = percent / 100;
  }
}

Treachery read_treachery(const Value& value) {
  Treachery treachery{.bend = false};
  const std::array acts{&treachery.bend, &treachery.equivocate, &treachery.withhold_signed,
                        &treachery.acknowledge_unsaved};
  for (const Value& act : value.items()) {
    *acts.at(act.one_of({"bend", "equivocate", "withhold-signed", "acknowledge-unsaved"})) = true;
  }
  return treachery;
}

void read_setting(const std::string& key, const Value& value, Event& event) {
  if (key == "at_s") event.at_s = value.number(0, 1e6);
  if (key == "for_s") event.for_s = value.number(0.001, 1e6);
  if (key == "stations") read_stations(value, event.selection);
  if (key == "region") event.selection.region = value.text();
  if (key == "near") event.selection.near = value.bus();
  if (key == "among") event.selection.among = static_cast<Among>(value.one_of({"any", "signed", "unsigned"}));
  if (key == "bus") event.bus = value.bus();
  if (key == "to_bus") event.to_bus = value.bus();
  if (key == "circuit") event.circuit = value.is_text() ? value.text() : std::to_string(value.whole(0, 99));
  if (key == "branches") event.branches = value.whole(1, 100);
  if (key == "buses") event.buses = value.whole(1, 100'000);
  if (key == "channels") event.channels = value.whole(1, 1000);
  if (key == "path") event.path = value.whole(1, 2);
  if (key == "copies") event.copies = value.whole(1, 100);
  if (key == "splits") event.splits = value.whole(event.what == What::bus_split ? 1 : 0, 1000);
  if (key == "switches") event.switches = value.whole(0, 1'000'000);
  if (key == "changes_per_s") event.changes_per_s = value.number(0.01, 1000);
  if (key == "delay_ms") event.delay_ms = value.number(0, 60'000);
  if (key == "period_s") event.period_s = value.number(0.05, 3600);
  if (key == "down_s") event.down_s = value.number(0.01, 3600);
  if (key == "percent") event.percent = value.number(-90, 100);
  if (key == "least_percent") event.least_percent = value.number(0, 1000);
  if (key == "most_percent") event.most_percent = value.number(0, 1000);
  if (key == "degrees") event.degrees = value.number(-180, 180);
  if (key == "hz") event.hz = value.number(-5, 5);
  if (key == "ramp_s") event.ramp_s = value.number(0, 1e6);
  if (key == "age_s") event.age_s = value.number(0.01, 86'400);
  if (key == "shift_us") event.shift_us = value.number(-1e6, 1e6);
  if (key == "drift_us_per_s") event.drift_us_per_s = value.number(-1e4, 1e4);
  if (key == "reported") event.reported = value.flag();
  if (key == "fresh_stamps") event.fresh_stamps = value.flag();
  if (key == "genuine_follows") event.genuine_follows = value.flag();
  if (key == "within_limits") event.within_limits = value.flag();
  if (key == "consistent_with")
    event.heed = static_cast<Heed>(value.one_of({"everyone", "unsigned", "nobody"}));
  if (key == "how") event.trick = static_cast<SignatureTrick>(value.one_of({"strip", "swap", "spoil"}));
  if (key == "does") event.treachery = read_treachery(value);
}

// An attacker holds no signing key, so each forgery has only one kind of station to work on.
void restrict_attack(const Value& table, Event& event) {
  if (!is_attack(event.what)) return;
  const bool on_signed = event.what == What::bad_signatures;
  if (event.what == What::blame) return;  // Its selection is the victims.
  const Among possible = on_signed ? Among::signed_only : Among::unsigned_only;
  if (event.selection.among != Among::any && event.selection.among != possible) {
    table.refuse(fmt::format("{} works only on {} stations", to_string(event.what),
                             on_signed ? "signed" : "unsigned"));
  }
  event.selection.among = possible;
}

Event read_event(const Value& table) {
  const auto entries = table.entries();
  const auto what = std::ranges::find_if(entries, [](const auto& entry) { return entry.first == "what"; });
  if (what == entries.end()) table.refuse(R"(needs a line such as: what = "line-trip")");
  Words names;
  for (const Kind& kind : kinds()) names.push_back(kind.name);
  const std::size_t index = what->second.one_of(names);
  const Kind& kind = kinds()[index];

  Words keys{"what", "at_s", "for_s"};
  if (kind.selects_stations) keys.insert(keys.end(), {"stations", "region", "near", "among"});
  keys.insert(keys.end(), kind.keys.begin(), kind.keys.end());

  Event event{.what = static_cast<What>(index), .origin = table.origin()};
  if (event.what == What::own_concentrator) event.selection.region = "any";
  for (const auto& [key, value] : entries) {
    if (!has(keys, key)) {
      value.refuse(fmt::format("is not a setting of {}, which has: {}", kind.name, fmt::join(keys, ", ")));
    }
    read_setting(key, value, event);
  }

  const Selection& selection = event.selection;
  if (!changes_grid(event.what) && !is_of_scada(event.what) && selection.ids.empty() && !selection.count &&
      !selection.share && selection.region.empty()) {
    table.refuse("needs stations or region");
  }
  if (has(keys, "shift_us") && event.shift_us == 0 && event.drift_us_per_s == 0) {
    table.refuse("needs shift_us or drift_us_per_s");
  }
  if (has(keys, "to_bus") && (event.bus == 0) != (event.to_bus == 0)) {
    table.refuse("needs both bus and to_bus, or neither");
  }
  if (event.what == What::flap && event.down_s >= event.period_s) table.refuse("needs down_s below period_s");
  if (event.least_percent > event.most_percent)
    table.refuse("needs least_percent no higher than most_percent");
  if (event.within_limits && event.heed == Heed::nobody)
    table.refuse(R"(can't be within_limits and consistent with "nobody")");
  restrict_attack(table, event);
  return event;
}

}  // namespace

std::string_view to_string(What what) { return kinds().at(static_cast<std::size_t>(what)).name; }

Scenario parse_scenario(std::string_view text, const std::string& name) {
  if (text.size() > scenario_bytes_max) throw Error("{}: a scenario may have at most 1 MiB", name);
  toml::table root;
  try {
    root = toml::parse(text);
  } catch (const toml::parse_error& error) {
    throw Error("{}:{}: {}", name, error.source().begin.line, error.description());
  }
  Scenario scenario;
  for (const auto& [key, value] : Value(name, "", root).entries()) {
    if (key == "about") {
      scenario.about = value.text();
    } else if (key == "links") {
      scenario.links = static_cast<Links>(value.one_of({"lab", "field"}));
    } else if (key == "event") {
      for (const Value& table : value.items()) {
        if (scenario.events.size() == scenario_events_max) {
          table.refuse(fmt::format("is one too many: the limit is {}", scenario_events_max));
        }
        scenario.events.push_back(read_event(table));
        scenario.events.back().salt = scenario.events.size();
      }
    } else {
      value.refuse("is not a setting of a scenario, which has: about, links, [[event]]");
    }
  }
  if (scenario.events.empty() && !scenario.links) throw Error("{}:1: it has no [[event]]", name);
  return scenario;
}

Scenario read_scenario(const std::filesystem::path& path) { return parse_scenario(read_file(path), path); }

}  // namespace meridian::simulation
