#include "operations/roster/salvage.hpp"

#include <ranges>

#include "base/disk.hpp"
#include "concentrator/plain/left_frames.hpp"
#include "frames/sighting.hpp"
#include "node/session.hpp"
#include "wire/salvaged_frames.hpp"

namespace meridian::operations {
namespace {

constexpr Duration salvage_patience = 5min;

// A removal doesn't lift a ban, but a replacement does.
bool was_left_banned(const site::Site& site, const std::string& name) {
  bool is_banned = false;
  for (const site::ChangePtr& change : site.history->changes) {
    for (const site::SetBanned& ban : change->all<site::SetBanned>()) {
      if (ban.concentrator == name) is_banned = ban.banned;
    }
    for (const site::PutNode& put : change->all<site::PutNode>()) is_banned &= put.node.name != name;
  }
  return is_banned;
}

struct Refusals {
  std::size_t too_old = 0, over_a_limit = 0;  // Frames.
};

// The running concentrators that take the frames to the stores.
class Carriers {
 public:
  explicit Carriers(const changes::ChangeClient& change_client)
      : change_client_(change_client), site_(change_client.site()) {}

  // Stores take a station's frames only from a concentrator that it lists. Null if none of those answers.
  const site::NodeSpec* find_for(StationId station) {
    if (const auto known = by_station_.find(station); known != by_station_.end()) return known->second;
    for (const std::string& name : last_listed_by(station)) {
      const site::NodeSpec* node = site_->find_node(name);
      if (node == nullptr || node->banned) continue;
      if (!first_status_.contains(node)) first_status_[node] = ask(change_client_, *node);
      if (first_status_[node].contains("started")) return by_station_[station] = node;
    }
    return by_station_[station] = nullptr;
  }

  void hand_to(const site::NodeSpec& node, Bytes records) {
    const wire::SalvagedFrames message{concentrator::spool_format, std::move(records)};
    wait_until_no(
        [&]() -> site::Fault {
          node::Session session(*site_, node, change_client_.tls());
          session.send(message, 30s);
          if (decode<wire::SalvageAnswer>(session.receive(30s)).is_taken) return {};
          return fmt::format("{} has no room for more frames: run this again later", node.name);
        },
        salvage_patience);
    laden_.insert(&node);
    // Their spools' room is for their own devices, which can't resend.
    constexpr std::size_t unsaved_bytes_max = 4 << 20;
    unsaved_bytes_ += message.records.size();
    if (unsaved_bytes_ >= unsaved_bytes_max) wait_for_answers();
  }

  void wait_for_answers() {
    for (const site::NodeSpec* node : std::exchange(laden_, {})) {
      wait_until_no(
          [&]() -> site::Fault {
            const nlohmann::json& status = last_status_[node] = ask(change_client_, *node);
            if (status.contains("started") && status["started"] != first_status_[node]["started"])
              throw Error("{} has restarted, and may have lost some of them: run this again", node->name);
            if (!status.value("spooling", true)) return {};
            return fmt::format("{} has frames that the stores have yet to take: run this again later",
                               node->name);
          },
          salvage_patience);
    }
    unsaved_bytes_ = 0;
  }

  // Of the frames that the stores have answered for. A carrier's own waiting frames of those stations count
  // too.
  [[nodiscard]] Refusals refusals() const {
    Refusals sum;
    for (const auto& [node, status] : last_status_) {
      const Refusals before = refusals_in(first_status_.at(node), node), after = refusals_in(status, node);
      sum.too_old += after.too_old - before.too_old;
      sum.over_a_limit += after.over_a_limit - before.over_a_limit;
    }
    return sum;
  }

 private:
  [[nodiscard]] Refusals refusals_in(const nlohmann::json& status, const site::NodeSpec* node) const {
    Refusals sum;
    for (const nlohmann::json& loss : status.at("spool_losses")) {
      const auto carried = by_station_.find(loss.at("station").get<StationId>());
      if (carried == by_station_.end() || carried->second != node) continue;
      (loss.at("too_old").get<bool>() ? sum.too_old : sum.over_a_limit) +=
          loss.at("frames").get<std::size_t>();
    }
    return sum;
  }

  [[nodiscard]] std::vector<std::string> last_listed_by(StationId id) const {
    if (const grid::Station* station = site_->models.station_from(id, site_->slot_at(wall_clock())))
      return station->concentrators;
    const std::vector<site::ActivateModel> activations = site_->history->models->activations_from(0);
    for (const site::ActivateModel& activation : activations | std::views::reverse) {
      const grid::ModelPtr model = site_->history->models->staged_model(activation.hash);
      if (const grid::StationIndex index = model ? model->find_station(id) : -1; index >= 0)
        return model->stations[index].concentrators;
    }
    return {};
  }

  const changes::ChangeClient& change_client_;
  site::SitePtr site_;
  std::map<StationId, const site::NodeSpec*> by_station_;
  std::map<const site::NodeSpec*, nlohmann::json> first_status_, last_status_;
  std::set<const site::NodeSpec*> laden_;
  std::size_t unsaved_bytes_ = 0;
};

void visit_spool_files(const std::filesystem::path& folder,
                       const std::function<void(const std::string&, const concentrator::SpoolFile&)>& visit) {
  for (const auto& entry : std::filesystem::directory_iterator(folder)) {
    const std::string name = entry.path().filename();
    if (const std::optional<int> format = concentrator::spool_format_of(name))
      visit(name, concentrator::read_spool_file(as_bytes(read_file(entry.path())), *format));
  }
}

// As it was when it last had that name. Null if no node ever had.
const site::NodeSpec* last_node_named(const site::Site& site, const std::string& name) {
  const site::NodeSpec* node = site.history->origin->find_node(name);
  for (const site::ChangePtr& change : site.history->changes) {
    for (const site::Action& action : change->actions) {
      const auto* put = std::get_if<site::PutNode>(&action);
      if (put != nullptr && put->node.name == name) node = &put->node;
    }
  }
  return node;
}

// Gathers records by their carriers.
class Loads {
 public:
  Loads(Carriers& carriers, Salvaged& salvaged) : carriers_(carriers), salvaged_(salvaged) {}

  void add(const concentrator::SpoolRecord& record) {
    constexpr std::size_t load_bytes_max = 1 << 20;
    const site::NodeSpec* carrier = carriers_.find_for(record.configuration->station);
    if (carrier == nullptr) {
      salvaged_.left.insert(fmt::format("the frames of station {}, as none of its concentrators answers",
                                        record.configuration->station));
      return;
    }
    auto& [records, configurations] = loads_[carrier];
    concentrator::write_spool_record(records, record, configurations);
    salvaged_.frames += frames::is_sighting(record.frame) ? 0 : 1;
    if (records.size() >= load_bytes_max) hand_over();
  }

  void hand_over() {
    for (auto& [carrier, load] : std::exchange(loads_, {}))
      carriers_.hand_to(*carrier, std::move(load.first));
  }

 private:
  Carriers& carriers_;
  Salvaged& salvaged_;
  std::map<const site::NodeSpec*, std::pair<Bytes, concentrator::SpoolConfigurations>> loads_;
};

}  // namespace

Salvaged salvage_frames(const changes::ChangeClient& change_client, const std::string& name,
                        const std::filesystem::path& folder) {
  const site::Site& site = *change_client.site();
  if (change_client.identity().role != Role::administrator)
    throw Error("only an administrator can vouch for those frames");
  const site::NodeSpec* node = last_node_named(site, name);
  if (node == nullptr) throw Error("the site has never had a node named {}", name);
  if (was_left_banned(site, name)) throw Error("{} is banned, so its frames may be forged", name);
  if (!std::filesystem::is_directory(folder)) throw Error("{} is not a folder", folder.string());

  // A damaged file may lack one that another has.
  concentrator::SpoolConfigurations configurations;
  // No boot's clock is known here, so only their stamps say when held frames were read.
  const concentrator::Leavings leavings = concentrator::read_leavings(*open_disk(folder), {});
  bool has_files = !leavings.files.empty() || !leavings.damage.empty();
  visit_spool_files(folder, [&](const std::string&, const concentrator::SpoolFile& file) {
    has_files = true;
    for (const auto& [key, configuration] : file.configurations) {
      if (!configurations[key].parsed) configurations[key] = configuration;
    }
  });
  if (!has_files)
    throw Error("no frames wait in {}: it has no file named waiting-*, and no held frames", folder.string());

  Salvaged salvaged{.left = {leavings.damage.begin(), leavings.damage.end()}};
  Carriers carriers(change_client);
  Loads loads(carriers, salvaged);
  visit_spool_files(folder, [&](const std::string& file_name, const concentrator::SpoolFile& file) {
    if (file.bytes_lost > 0)
      salvaged.left.insert(fmt::format("{} damaged bytes of {}", file.bytes_lost, file_name));
    configurations.insert(file.configurations.begin(), file.configurations.end());  // Its node may still run.
    const int format = concentrator::spool_format_of(file_name).value();
    for (ByteView rest = file.content; !rest.empty();) {
      const concentrator::SpoolRecord record = concentrator::take_spool_record(rest, format, configurations);
      if (concentrator::is_readable(record)) {
        loads.add(record);
      } else {
        salvaged.left.insert(fmt::format("frames of {} whose configuration is damaged", file_name));
      }
    }
  });
  for (const std::string& stream : concentrator::file_leavings(
           leavings, {site, *node, true, {.time = wall_clock()}}, std::bind_front(&Loads::add, &loads)))
    salvaged.left.insert(fmt::format("the held frames of {}, as no model says whose they are", stream));
  loads.hand_over();
  carriers.wait_for_answers();
  const auto [too_old, over_a_limit] = carriers.refusals();
  salvaged.frames -= std::min(salvaged.frames, too_old + over_a_limit);
  if (too_old > 0) {
    salvaged.left.insert(fmt::format(
        "{} frames that are too old for the stores, which take none that is past the retention time unless a "
        "hold covers it, and none that is older than 30 days",
        too_old));
  }
  if (over_a_limit > 0) {
    salvaged.left.insert(fmt::format(
        "{} frames that are over a limit on a station's frames or on the room for them", over_a_limit));
  }
  return salvaged;
}

}  // namespace meridian::operations
