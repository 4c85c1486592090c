#include "operations/models/prepare_readers.hpp"

#include <fmt/ranges.h>

#include <list>
#include <ranges>
#include <thread>

#include "base/log.hpp"
#include "devices/address.hpp"
#include "node/session.hpp"
#include "operations/models/model_changes.hpp"
#include "wire/model_preparation.hpp"

namespace meridian::operations {
namespace {

constexpr Duration wait_told_after = 5s;

// An STTP station whose address or readers a model changes.
struct Move {
  const grid::Station* from = nullptr;  // Null for a new one.
  const grid::Station* to = nullptr;
};

grid::ModelPtr model_in_force(const site::Site& site) {
  return site.model_at(site::slot_for_commands(site, wall_clock()));
}

std::vector<Move> moves_between(const grid::Model& today, const grid::Model& model) {
  const auto path_of = [](const grid::Station& one) {
    return std::tie(one.address, one.concentrators, one.paths);
  };
  std::vector<Move> moves;
  for (const grid::Station& station : model.stations) {
    const grid::StationIndex index = today.find_station(station.id);
    const grid::Station* from = index < 0 ? nullptr : &today.stations[index];
    if ((from == nullptr || path_of(*from) != path_of(station)) && devices::publisher_at(station.address))
      moves.push_back({from, &station});
  }
  return moves;
}

// Asks the old and the new concentrators of some moves again and again.
class Readiness {
 public:
  Readiness(const changes::ChangeClient& change_client, const std::vector<Move>& moves) {
    const site::Site& site = *change_client.site();
    std::set<std::string> names;
    for (const auto& [from, to] : moves) {
      unready_.insert(to->id);
      names.insert(to->concentrators.begin(), to->concentrators.end());
      if (from != nullptr) names.insert(from->concentrators.begin(), from->concentrators.end());
    }
    for (const std::string& name : names) {
      if (const site::NodeSpec* node = site.find_node(name))
        sessions_.emplace_back(site, *node, change_client.tls());
    }
  }

  // Returns whether every concentrator that is up has had an answer or a failure from each publisher.
  bool ask(const std::string& model) {
    bool is_done = true;
    sessions_.remove_if([&](node::Session& session) {
      try {
        session.send(wire::PrepareModel{model});
        const auto answer = decode<wire::ModelPrepared>(session.receive());
        is_done &= answer.is_done;
        delivered_.insert(answer.delivered.begin(), answer.delivered.end());
        for (const StationId station : answer.ready) unready_.erase(station);
        return false;
      } catch (const Error&) {
        return true;
      }
    });
    return is_done;
  }

  // One that nobody delivers has nothing to lose.
  [[nodiscard]] std::vector<StationId> stations_at_risk() const {
    std::vector<StationId> stations;
    std::ranges::set_intersection(unready_, delivered_, std::back_inserter(stations));
    return stations;
  }

 private:
  std::list<node::Session> sessions_;
  std::set<StationId> unready_, delivered_;
};

// A model that is scheduled must still come after this one, or be overruled by it.
std::optional<Instant> time_of_next_model(const site::Site& site, Slot from_slot) {
  const auto coming = site.history->models->activations_from(
      std::max(from_slot - 1, site::slot_for_commands(site, wall_clock())));
  return coming.size() > 1 ? std::optional(site.settings.rate.time_of(coming[1].from_slot)) : std::nullopt;
}

}  // namespace

bool must_prepare_readers(const site::Site& site, const grid::Model& model, Slot from_slot) {
  const Duration notice = site.settings.rate.time_of(from_slot) - wall_clock();
  return notice > 0s && notice < wire::PrepareModel::patience &&
         !moves_between(*model_in_force(site), model).empty();
}

// One that stays on the list reads on until a better one delivers the station.
bool replaces_all_readers(const site::Site& site, const grid::Model& model) {
  return std::ranges::any_of(moves_between(*model_in_force(site), model), [](const Move& move) {
    if (move.from == nullptr) return false;
    const auto stays = [&](const std::string& name) {
      return std::ranges::count(move.to->concentrators, name) > 0;
    };
    return move.from->address != move.to->address ||
           std::ranges::none_of(move.from->concentrators | std::views::take(move.from->paths), stays);
  });
}

void prepare_readers(const changes::ChangeClient& change_client, const grid::Model& model, Slot from_slot) {
  const site::Site& site = *change_client.site();
  Readiness readiness(change_client, moves_between(*model_in_force(site), model));
  const std::optional<Instant> next_model = time_of_next_model(site, from_slot);
  const Duration patience =
      std::min(wire::PrepareModel::patience,
               next_model ? *next_model - site::own_notice_max - wall_clock() : Duration::max());
  const std::string staged_as = find_staged(site, to_hex(model.hash)).name;
  const Duration start = net::steady_clock();
  bool has_told = false;
  while ((!readiness.ask(staged_as) || !readiness.stations_at_risk().empty()) &&
         net::steady_clock() - start < patience) {
    if (net::steady_clock() - start > wait_told_after && !std::exchange(has_told, true))
      log::info("waiting for STTP publishers to answer their new readers, for up to {} s", patience / 1s);
    std::this_thread::sleep_for(100ms);
  }
  const std::vector<StationId> stations = readiness.stations_at_risk();
  if (stations.empty()) return;
  throw Error(
      "nothing was changed, as the STTP publisher of station {} has answered no new reader {}, and its "
      "frames "
      "would be lost. Try again, or use --force",
      fmt::join(stations, ", "),
      patience < wire::PrepareModel::patience
          ? fmt::format("in time for the model that waits for {}", format_time(next_model.value()))
          : fmt::format("in {} s", patience / 1s));
}

}  // namespace meridian::operations
