#include "site/config_file.hpp"

#include <fmt/format.h>
#include <toml++/toml.h>

#include <algorithm>
#include <sstream>
#include <variant>

#include "base/error.hpp"
#include "site/retention.hpp"
#include "site/rules.hpp"

namespace meridian::site {
namespace {

// Release 0.1 wrote format 1, and reads no other. Format 2 adds an estimator's cell, and format 4 groups.
// Each also says that the site never had a node of an earlier release.
constexpr int first_format = static_cast<int>(Release::v0_1);
constexpr int config_format = static_cast<int>(Release::current);

// The number in the file, times `unit`, is the field's value: microseconds, bytes, or a plain number.
struct SettingKey {
  std::string_view name;
  std::variant<int*, double*, std::uint64_t*, Duration*> field;
  double least;
  double most;
  double unit;
  std::string_view meaning;
};

std::vector<SettingKey> keys_of(Settings& settings) {
  return {
      {"rate", &settings.rate.per_second, 1, 240, 1,
       "Frames a second. Never change it once frames are saved."},
      {"wait_ms", &settings.wait, 0, 180, 1e3,
       "W: how late a frame may be, and still be in the first version."},
      {"hop_ms", &settings.hop, 0, 60, 1e3, "Allowance for the way from a concentrator to an estimator."},
      {"deadline_ms", &settings.deadline, 50, 10'000, 1e3,
       "A timestamp with no estimate by then is skipped."},
      {"model_error", &settings.model_error, 0, 0.5, 1,
       "Share of each branch flow that the model may be off."},
      {"solver_threads", &settings.solver_threads, 0, 64, 1, "For each estimator. 0: chosen from its cores."},
      {"retention_s", &settings.retention, 0, to_seconds(retention_max), 1e6,
       "Stores delete what is older. 0: never. Once the site runs, `meridian retention` sets it."},
      {"disk_cap_mb", &settings.disk_cap_bytes, 0, 1e10, 1e6, "For each store. 0: the whole disk."},
      {"seed", &settings.seed, 0, 9e15, 1, "Of the simulated world; no node reads it."},
  };
}

template <class... Args>
[[noreturn]] void fail(const toml::source_region& where, fmt::format_string<Args...> cause, Args&&... args) {
  throw Error("{}:{}: {}", where.path ? *where.path : "meridian.toml", std::max(where.begin.line, 1U),
              fmt::format(cause, std::forward<Args>(args)...));
}

toml::table parse_toml(std::string_view text, const std::string& source) {
  try {
    return toml::parse(text, source);
  } catch (const toml::parse_error& error) {
    fail(error.source(), "{}", error.description());
  }
}

double number_in(const toml::node& value, std::string_view name, double least, double most, bool whole) {
  const auto number = value.is_number() ? value.value<double>() : std::nullopt;
  if (!number || !(*number >= least && *number <= most) || (whole && *number != std::floor(*number))) {
    fail(value.source(), "{} must be a {}number from {} to {}", name, whole ? "whole " : "", least, most);
  }
  return *number;
}

// A table whose keys must all be known.
class Section {
 public:
  Section(const toml::node& node, std::string_view title, const std::vector<std::string_view>& known)
      : table_(node.as_table()), title_(title) {
    if (table_ == nullptr) fail(node.source(), "{} must be a table", title);
    for (const auto& [key, value] : *table_) {
      if (std::find(known.begin(), known.end(), key.str()) != known.end()) continue;
      fail(key.source(), "unknown key '{}' in {}; the keys are {}", key.str(), title, fmt::join(known, ", "));
    }
  }

  [[nodiscard]] const toml::node* find(std::string_view key) const { return table_->get(key); }

  [[nodiscard]] const toml::node& at(std::string_view key) const {
    if (find(key) == nullptr) fail(table_->source(), "{} has no '{}'", title_, key);
    return *find(key);
  }
  [[nodiscard]] std::string text(std::string_view key) const {
    if (!at(key).is_string()) fail(at(key).source(), "{} must be text in quotes", key);
    return at(key).as_string()->get();
  }
  [[nodiscard]] bool flag(std::string_view key) const {
    if (!at(key).is_boolean()) fail(at(key).source(), "{} must be true or false", key);
    return at(key).as_boolean()->get();
  }
  [[nodiscard]] std::uint16_t short_number(std::string_view key, int least) const {
    return static_cast<std::uint16_t>(number_in(at(key), key, least, 65535, true));
  }
  [[nodiscard]] const toml::array& list(std::string_view key) const {
    if (!at(key).is_array()) fail(at(key).source(), "{} must be a list", key);
    return *at(key).as_array();
  }

 private:
  const toml::table* table_;
  std::string_view title_;
};

void read_settings(const toml::node& table, Settings& settings) {
  const std::vector<SettingKey> keys = keys_of(settings);
  std::vector<std::string_view> names(keys.size());
  std::ranges::transform(keys, names.begin(), &SettingKey::name);
  const Section section(table, "[settings]", names);
  for (const SettingKey& key : keys) {
    const toml::node* value = section.find(key.name);
    if (value == nullptr) continue;
    std::visit(
        [&]<class T>(T* field) {
          const bool whole = std::is_integral_v<T> && key.unit == 1;
          const double number = number_in(*value, key.name, key.least, key.most, whole) * key.unit;
          if constexpr (std::is_same_v<T, double>) {
            *field = number;
          } else {
            *field = static_cast<T>(std::llround(number));
          }
        },
        key.field);
  }
}

NodeSpec read_node(const toml::node& table) {
  const Section section(table, "[[node]]",
                        {"id", "name", "role", "machine", "zone", "host", "link_port", "http_port",
                         "c37118_port", "cell", "relay", "group"});
  const auto role = parse_role(section.text("role"));
  if (!role || !is_node(*role)) {
    fail(section.at("role").source(), "role must be concentrator, store, estimator or gateway");
  }
  return {.id = section.short_number("id", 1),
          .name = section.text("name"),
          .role = *role,
          .machine = section.text("machine"),
          .zone = section.text("zone"),
          .host = section.text("host"),
          .link_port = section.short_number("link_port", 1),
          .http_port = section.short_number("http_port", 1),
          .c37118_port = section.find("c37118_port") != nullptr ? section.short_number("c37118_port", 0)
                                                                : std::uint16_t{0},
          .cell = section.find("cell") != nullptr ? section.short_number("cell", 1) : CellId{1},
          .relay = section.find("relay") != nullptr && section.flag("relay"),
          .group = section.find("group") != nullptr ? section.short_number("group", 0) : GroupId{0}};
}

Shard read_shard(const toml::node& table, const Site& site) {
  Shard shard;
  for (const toml::node& name : Section(table, "[[shard]]", {"stores"}).list("stores")) {
    const NodeSpec* store = site.find_node(name.value_or(std::string_view{}));
    if (store == nullptr) fail(name.source(), "no node is named '{}'", name.value_or(std::string_view{}));
    shard.stores.push_back(store->id);
  }
  return shard;
}

Group read_group(const toml::node& table) {
  const Section section(table, "[[group]]", {"cells", "shards"});
  const auto numbers = [&](std::string_view key) {
    std::vector<std::uint16_t> all;
    for (const toml::node& entry : section.list(key))
      all.push_back(static_cast<std::uint16_t>(number_in(entry, key, 0, 65535, true)));
    return all;
  };
  return {numbers("cells"), numbers("shards")};
}

std::string in_quotes(const std::string& text) { return fmt::format("\"{}\"", text); }

}  // namespace

Site parse_config(std::string_view text, const std::string& source) {
  const toml::table root = parse_toml(text, source);
  const Section top(root, "the file",
                    {"format", "trial", "data_folder", "settings", "node", "shard", "group"});
  const int format = top.short_number("format", first_format);
  if (format > config_format)
    fail(top.at("format").source(), "this version of Meridian reads formats up to {}", config_format);
  Site site;
  site.release = static_cast<Release>(std::max(format, first_format));
  site.trial = top.flag("trial");
  if (top.find("data_folder") != nullptr) site.data_root = top.text("data_folder");
  if (const toml::node* settings = top.find("settings")) {
    read_settings(*settings, site.settings);
    if (const auto fault = fault_in(site.settings)) fail(settings->source(), "{}", *fault);
  }
  for (const toml::node& table : top.list("node")) {
    const NodeSpec node = read_node(table);
    if (const auto fault = fault_in(node, site)) fail(table.source(), "{}", *fault);
    site.nodes.push_back(node);
  }
  for (const toml::node& table : top.list("shard")) {
    site.shards.push_back(read_shard(table, site));
    if (const auto fault = fault_in(site.shards.back(), site)) fail(table.source(), "{}", *fault);
  }
  if (top.find("group") != nullptr)
    std::ranges::transform(top.list("group"), std::back_inserter(site.grouping.groups), read_group);
  if (const auto fault = fault_in_layout(site)) fail(top.at("node").source(), "{}", *fault);
  return site;
}

std::string format_config(const Site& site) {
  std::string text = fmt::format(
      "# A Meridian site, as it was first laid out. Nodes and models change through commands, which\n"
      "# record each change. Settings are read when a node starts; keep them alike on every machine.\n"
      "format = {}\ntrial = {}\n",
      static_cast<int>(site.release), site.trial);
  if (!site.data_root.empty()) {
    std::ostringstream line;
    line << toml::table{{"data_folder", site.data_root.string()}} << '\n';
    text += line.str();
  }
  text += "\n[settings]\n";
  Settings settings = site.settings;
  for (const SettingKey& key : keys_of(settings)) {
    const double value = std::visit(
        []<class T>(const T* field) {
          if constexpr (std::is_same_v<T, Duration>) {
            return static_cast<double>(field->count());
          } else {
            return static_cast<double>(*field);
          }
        },
        key.field);
    text += fmt::format("{:<22} # {}\n", fmt::format("{} = {}", key.name, value / key.unit), key.meaning);
  }
  const bool has_cells = site.cell_count() > 1;
  // Names and hosts hold no character that TOML would need escaped.
  for (const NodeSpec& node : site.nodes) {
    text += fmt::format(
        "\n[[node]]\nid = {}\nname = \"{}\"\nrole = \"{}\"\nmachine = \"{}\"\nzone = \"{}\"\nhost = \"{}\"\n"
        "link_port = {}\nhttp_port = {}\n",
        node.id, node.name, to_string(node.role), node.machine, node.zone, node.host, node.link_port,
        node.http_port);
    if (node.c37118_port != 0) text += fmt::format("c37118_port = {}\n", node.c37118_port);
    if (node.role == Role::estimator && has_cells) text += fmt::format("cell = {}\n", node.cell);
    if (node.relay) text += "relay = true\n";
    if (node.group != 0) text += fmt::format("group = {}\n", node.group);
  }
  for (const Shard& shard : site.shards) {
    std::vector<std::string> names;
    names.reserve(shard.stores.size());
    for (const NodeId store : shard.stores) names.push_back(in_quotes(site.find_node(store)->name));
    text += fmt::format("\n[[shard]]\nstores = [{}]\n", fmt::join(names, ", "));
  }
  for (const Group& group : site.grouping.groups) {
    text += fmt::format("\n[[group]]\ncells = [{}]\nshards = [{}]\n", fmt::join(group.cells, ", "),
                        fmt::join(group.shards, ", "));
  }
  return text;
}

// In format 1, so that nodes of release 0.1 give the same digest.
Digest digest_of(const Settings& settings) {
  return sha256(as_bytes(format_config({.settings = settings, .release = Release::v0_1})));
}

void assign_setting(Settings& settings, const std::string& assignment) {
  read_settings(parse_toml(assignment, "--set " + assignment), settings);
}

}  // namespace meridian::site
