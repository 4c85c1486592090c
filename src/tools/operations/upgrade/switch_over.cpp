#include "operations/upgrade/switch_over.hpp"

#include <thread>

#include "base/version.hpp"
#include "devices/address.hpp"
#include "node/link_messages.hpp"
#include "node/session.hpp"
#include "node/status_links.hpp"
#include "operations/upgrade/second_readers.hpp"
#include "operations/upgrade/upgrade.hpp"
#include "operations/upgrade/waves.hpp"
#include "wire/model_preparation.hpp"

namespace meridian::operations {
namespace {

using nlohmann::json;

constexpr Duration return_patience = 2min;
// For the last estimates that a gateway passed on to reach the stores.
constexpr Duration after_last_delivery = 300ms;
// A device that is still unread by then has failed by itself, and the others' readers are cut off meanwhile.
constexpr Duration device_patience = 5s;
// A reader that has lost a device to another still lists it for a second.
constexpr Duration second_reader_lasts = 1500ms;

bool is_upgraded(const json& answer) { return !answer.contains("error") && !runs_earlier_release(answer); }

class SwitchOver {
 public:
  SwitchOver(changes::ChangeClient& change_client, const std::vector<site::NodeSpec>& old,
             const Progress& progress)
      : change_client_(change_client),
        first_site_(change_client.site()),
        site_(*first_site_),
        progress_(progress),
        is_all_old_(old.size() == site_.nodes.size()) {
    for (const site::NodeSpec& node : old) by_role_[node.role].push_back(node);
  }

  void run() {
    for (const Role role : {Role::store, Role::estimator}) {
      for (const site::NodeSpec& node : by_role_[role]) give_successor(node);
    }
    try {
      if (is_all_old_) await_second_readers();
    } catch (const Error& error) {
      progress_(fmt::format("no station gets a second reader: {}", error.what()));
    }
    if (const std::set<StationId> once = read_once(plain_readers()); !once.empty()) {
      progress_(fmt::format(
          "these stations have one reader, and will lose the frames that come while it restarts: {}",
          fmt::join(once, " ")));
    }
    try_one_store();
    const PlainReaders readers = plain_readers();
    for (const auto& [role, nodes] : by_role_) {
      for (const site::NodeSpec& node : nodes) connect(node);
    }
    progress_("restarting all nodes");
    tell(by_role_[Role::gateway], changes::RestartRequest{});
    std::this_thread::sleep_for(after_last_delivery);
    tell(by_role_[Role::estimator], changes::RetireRequest{});
    tell(by_role_[Role::store], changes::RetireRequest{});
    for (const std::vector<std::string>& wave : restart_waves(readers)) restart_wave(wave, readers);
    for (const auto& [role, nodes] : by_role_) await_upgraded(nodes);
  }

 private:
  // See succession.hpp. One node restarts at a time, which the site bears with no gap.
  void give_successor(const site::NodeSpec& node) {
    const json before = ask(change_client_, node);
    if (before.value("older_up", false)) return;
    tell({node}, changes::RestartRequest{});
    json after;
    wait_until_no(
        [&]() -> site::Fault {
          after = ask(change_client_, node);
          const auto has_regained = [&](const char* key) {
            return after.value(key, false) || !before.value(key, false);
          };
          if (after.contains("started") && after["started"] != before.value("started", "") &&
              (is_upgraded(after) || (has_regained("ready") && has_regained("caught_up"))))
            return {};
          return fmt::format("{} is not back at work, and no other node was touched since", node.name);
        },
        return_patience);
    if (is_upgraded(after)) {
      throw Error(
          "{} isn't run by the earlier release's `meridian up`, so nothing would start it after a stop. Stop "
          "every node, start them all again, and then run this once more",
          node.name);
    }
    if (!after.value("older_up", false))
      throw Error("nothing was changed: install {} on {}, and run this again", version(), node.machine);
    progress_(fmt::format("{} is prepared", node.name));
  }

  // Only a try shows whether a device takes two clients.
  void await_second_readers() {
    const auto [given, from] = give_second_paths(change_client_, read_once(plain_readers()));
    if (given.empty()) return;
    progress_(fmt::format("giving {} stations a second reader for now", given.size()));
    std::this_thread::sleep_for(from - wall_clock());
    const grid::ModelPtr model = site_.model_at(site_.slot_at(wall_clock()));
    const Duration began = net::steady_clock();
    for (Duration lacked_at = began; net::steady_clock() - lacked_at < second_reader_lasts;) {
      for (const StationId station : read_once(plain_readers())) {
        const bool is_publisher =
            devices::publisher_at(model->stations[model->find_station(station)].address).has_value();
        const Duration patience = is_publisher ? wire::PrepareModel::patience : device_patience;
        if (given.contains(station) && net::steady_clock() - began < patience)
          lacked_at = net::steady_clock();
      }
      std::this_thread::sleep_for(250ms);
    }
  }

  // Shows that the new program opens a store's disk, while the site can still do without it.
  void try_one_store() {
    std::vector<site::NodeSpec>& stores = by_role_[Role::store];
    if (stores.empty()) return;
    tell({stores.back()}, changes::RetireRequest{});
    await_upgraded({stores.back()});
    stores.pop_back();
  }

  PlainReaders plain_readers() {
    const std::vector<site::NodeSpec>& nodes = by_role_[Role::concentrator];
    const std::vector<json> answers = node::query_status(site_, nodes, change_client_.tls());
    const grid::ModelPtr model = site_.model_at(site_.slot_at(wall_clock()));
    PlainReaders readers;
    for (std::size_t i = 0; i < nodes.size(); ++i) {
      std::set<StationId>& stations = readers[nodes[i].name];
      for (const StationId station : heard_in(answers[i])) {
        const grid::StationIndex index = model->find_station(station);
        if (index >= 0 && !model->stations[index].address.empty()) stations.insert(station);
      }
    }
    return readers;
  }

  void restart_wave(const std::vector<std::string>& names, const PlainReaders& readers) {
    std::vector<site::NodeSpec> nodes;
    nodes.reserve(names.size());
    for (const std::string& name : names) nodes.push_back(node_named(site_, name));
    tell(nodes, changes::RestartRequest{});
    node::StatusLinks links(change_client_.tls());
    for (const Duration limit = net::steady_clock() + device_patience; net::steady_clock() < limit;) {
      const std::vector<json> answers = links.ask(site_, nodes, 1s);
      bool is_back = true;
      for (std::size_t i = 0; i < nodes.size(); ++i) {
        is_back = is_back && is_upgraded(answers[i]) &&
                  std::ranges::includes(heard_in(answers[i]), readers.at(nodes[i].name));
      }
      if (is_back) return;
      std::this_thread::sleep_for(50ms);
    }
  }

  static std::set<StationId> heard_in(const json& answer) {
    return answer.value("station_ids", std::set<StationId>{});
  }

  void await_upgraded(const std::vector<site::NodeSpec>& nodes) {
    wait_until_no(
        [&]() -> site::Fault {
          const std::vector<json> answers = node::query_status(site_, nodes, change_client_.tls());
          const auto behind = std::ranges::find_if_not(answers, is_upgraded);
          if (behind == answers.end()) return {};
          const site::NodeSpec& node = nodes[behind - answers.begin()];
          return fmt::format(
              "{} doesn't run {}: see its log, and that {} has that release. Then run this again", node.name,
              version(), node.machine);
        },
        return_patience);
  }

  // Beforehand, so that no handshake lengthens the pause.
  void connect(const site::NodeSpec& node) {
    sessions_.erase(node.name);
    node::Session& session =
        sessions_.try_emplace(node.name, site_, node, change_client_.tls()).first->second;
    session.send(node::StatusRequest{});
    session.receive();
    connected_.insert(node.name);
  }

  // The link stays open, so that the request isn't lost with it.
  template <Message Request>
  void tell(const std::vector<site::NodeSpec>& nodes, const Request& request) {
    for (const site::NodeSpec& node : nodes) {
      if (!connected_.contains(node.name)) connect(node);
      connected_.erase(node.name);
      sessions_.at(node.name).send(request);
    }
  }

  changes::ChangeClient& change_client_;
  site::SitePtr first_site_;  // Its nodes stay the same.
  const site::Site& site_;
  const Progress& progress_;
  bool is_all_old_;  // Otherwise the site may be unable to take a change.
  std::map<Role, std::vector<site::NodeSpec>> by_role_;
  std::map<std::string, node::Session> sessions_;
  std::set<std::string> connected_;  // Whose sessions have carried no request yet.
};

}  // namespace

void switch_over(changes::ChangeClient& change_client, const std::vector<site::NodeSpec>& old,
                 const Progress& progress) {
  SwitchOver(change_client, old, progress).run();
}

}  // namespace meridian::operations
