#include "operations/models/late_models.hpp"

#include "site/history/history.hpp"
#include "site/without_model.hpp"

namespace meridian::operations {

using nlohmann::json;

namespace {

// By cell and the model's name.
std::map<std::pair<CellId, std::string>, Instant> list_last_uses(const site::Site& site, const json& nodes,
                                                                 Instant now) {
  constexpr Duration told_for = 1h;
  std::map<std::pair<CellId, std::string>, Instant> last_uses;
  for (const json& node : nodes) {
    const json used = node.value("/detail/models_used_until"_json_pointer, json::object());
    for (const auto& [model, time] : used.items()) {
      Instant& last = last_uses[{site.find_node(node.value("name", ""))->cell, model}];
      last = std::max(last, parse_time(time.get<std::string>()).value_or(last));
    }
  }
  std::erase_if(last_uses, [&](const auto& entry) { return entry.second < now - told_for; });
  return last_uses;
}

}  // namespace

bool all_use_the_model_due(const site::Site& site, const json& nodes, const json& due, Instant now) {
  Slot first = due.value("slot", Slot{0}), last = first;
  for (const auto& [use, time] : list_last_uses(site, nodes, now)) {
    if (use.second != due.value("name", "")) return false;
    first = std::min(first, site.settings.rate.nearest(time));
    last = std::max(last, site.settings.rate.nearest(time));
  }
  const auto falls_between = [&](const site::Action& action) {
    return site::effective_slot(action) > first && site::effective_slot(action) <= last;
  };
  return std::ranges::none_of(site.history->changes, [&](const site::ChangePtr& change) {
    return std::ranges::any_of(change->actions, falls_between);
  });
}

json late_models(const site::Site& site, const json& nodes, Instant now) {
  json late = json::array();
  for (const auto& [use, time] : list_last_uses(site, nodes, now)) {
    const grid::ModelPtr model = site.model_at(site.settings.rate.nearest(time));
    const Digest due = model->hash;
    if (site::name_of_model_due(site, *model, site.settings.rate.nearest(time)) == use.second) continue;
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
