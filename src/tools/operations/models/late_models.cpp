#include "operations/models/late_models.hpp"

#include "site/history/orders.hpp"

namespace meridian::operations {

using nlohmann::json;

json late_models(const site::Site& site, const json& nodes, Instant now) {
  constexpr Duration told_for = 1h;
  std::map<std::pair<CellId, std::string>, Instant> last_uses;
  for (const json& node : nodes) {
    const json used = node.value("/detail/models_used_until"_json_pointer, json::object());
    for (const auto& [model, time] : used.items()) {
      Instant& last = last_uses[{site.find_node(node.value("name", ""))->cell, model}];
      last = std::max(last, parse_time(time.get<std::string>()).value_or(last));
    }
  }
  json late = json::array();
  for (const auto& [use, time] : last_uses) {
    if (time < now - told_for) continue;
    const Digest due = site.model_at(site.settings.rate.nearest(time))->hash;
    const Digest orders = lineage_of_orders(site, site.settings.rate.nearest(time));
    if (to_hex(due) + (orders == Digest{} ? "" : to_hex(orders)) == use.second) continue;
    late.push_back({{"cell", use.first},
                    {"model", use.second.substr(0, site::abbreviate(due).size())},
                    {"until", format_time(time)},
                    {"replaced_by", site::abbreviate(due)}});
  }
  return late;
}

std::string describe_late_models(const json& late) {
  std::string text;
  for (const json& one : late) {
    text +=
        fmt::format("A change of model is late in cell {}: estimates up to {} used {}, when {} was due.\n",
                    one.value("cell", 1), one.value("until", ""), one.value("model", ""),
                    one["replaced_by"] == one["model"] ? "a switch or tap" : one.value("replaced_by", ""));
  }
  return text;
}

}  // namespace meridian::operations
