#include "grid/coverage.hpp"
#include "grid/equipment/equipment.hpp"
#include "grid/geography.hpp"
#include "operations/status.hpp"
#include "site/history/orders.hpp"
#include "trust/hex.hpp"
#include "web/queries.hpp"
#include "wire/estimate_record.hpp"

namespace meridian::web {
namespace {

// {"number": [...], "name": [...]}: a fifth of the size of a list of objects.
template <class Row, class Describe>
Json as_columns(const std::vector<Row>& rows, Describe describe) {
  Json columns = Json::object();
  for (const Row& row : rows) {
    describe(row, [&](const char* name, Json value) { columns[name].push_back(std::move(value)); });
  }
  return columns;
}

std::vector<bool> covered_buses(const grid::Model& model) {
  grid::Coverage coverage(model.network);
  for (const grid::BusSet& sight : grid::sights_of_stations(model)) coverage.add(sight);
  std::vector<bool> covered(model.network.buses.size());
  for (grid::BusIndex bus = 0; bus < std::ssize(model.network.buses); ++bus)
    covered[bus] = coverage.known(bus);
  return covered;
}

std::string describe_model(const grid::Model& model, const Digest& hash) {
  const grid::Network& network = model.network;
  const std::vector<grid::MapPoint> positions = grid::map_positions(network);
  const std::vector<bool> covered = covered_buses(model);
  const auto rounded = [](double value) { return std::round(value * 1000) / 1000; };
  return to_text(
      {{"hash", to_hex(hash)},
       {"base_mva", network.base_mva},
       {"nominal_hz", network.nominal_hz},
       {"covered_buses", std::ranges::count(covered, true)},
       {"buses", as_columns(network.buses,
                            [&](const grid::Bus& bus, auto put) {
                              const grid::MapPoint position = positions[&bus - network.buses.data()];
                              put("number", bus.number);
                              put("name", bus.name);
                              put("kv", bus.base_kv);
                              if (network.equipment)
                                put("mrid",
                                    network.equipment->nodes[&bus - network.buses.data()].lasting_id());
                              put("area", bus.area);
                              put("cell", bus.cell);
                              put("covered", static_cast<bool>(covered[&bus - network.buses.data()]));
                              put("zero_injection", bus.zero_injection);
                              put("x", rounded(position.real()));
                              put("y", rounded(position.imag()));
                            })},
       {"branches", as_columns(network.branches,
                               [&](const grid::Branch& branch, auto put) {
                                 put("from", branch.from);
                                 put("to", branch.to);
                                 put("circuit", branch.circuit);
                                 if (network.equipment) {
                                   const grid::Label& label =
                                       network.equipment->branches[&branch - network.branches.data()].label;
                                   put("name", label.name);
                                   put("mrid", label.id);
                                 }
                                 put("transformer", branch.transformer);
                                 put("ratio", branch.tap);
                                 put("shift", rounded(to_degrees(branch.shift_rad)));
                                 put("in_service", branch.in_service);
                                 put("rating_mva", rounded(branch.rating_mva));
                               })},
       {"stations", as_columns(model.stations,
                               [](const grid::Station& station, auto put) {
                                 put("id", station.id);
                                 put("name", station.name);
                                 put("signed", station.is_signed());
                                 put("concentrators", station.concentrators);
                               })},
       {"channels", as_columns(model.channels, [](const grid::Channel& channel, auto put) {
          put("station", channel.station);
          put("name", channel.name);
          put("bus", channel.bus);
          put("branch", channel.branch);
        })}});
}

// A thorough search builds thousands of models, so it is made only for one that an estimate names.
grid::ModelPtr find_archived_model(const site::Site& site, archive::ArchiveReader& archive,
                                   const Digest& hash, Slot slot) {
  std::optional<Digest> lineage;
  const archive::Completeness read =
      archive.read_estimates({slot, slot + 1}, [&](Slot, std::uint32_t, ByteView record) {
        const wire::EstimateRecord head = wire::decode_without_buses(record);
        if (head.model == hash) lineage = head.lineage;
      });
  if (lineage) return site.find_model(hash, slot, *lineage, site::Search::thorough);
  if (!read.complete()) throw HttpError(503, "the archive can't tell yet: " + *read.doubts.begin());
  return nullptr;
}

// Holds the last text made, so that a roomful of consoles costs what one does.
class Memo {
 public:
  net::SharedText get(const std::string& key, const std::function<std::string()>& make) {
    const std::scoped_lock lock(mutex_);
    if (key != key_) text_ = net::share(make() + "\n");
    key_ = key;
    return text_;
  }

 private:
  std::mutex mutex_;
  std::string key_;
  net::SharedText text_;
};

}  // namespace

bool may_search_for_model(const Request& request) {
  return request.has("hash") && std::ranges::none_of(request.site->models, [&](const auto& version) {
           return to_hex(version.model->hash) == request.text("hash");
         });
}

void get_model(const Request& request, Answer& answer) {
  request.allow_only({"time", "hash", "orders"});
  const Slot slot =
      request.site->settings.rate.nearest(request.has("time") ? request.time("time") : request.now());
  grid::ModelPtr model = request.site->model_at(slot);
  if (request.has("hash") && request.text("hash") != to_hex(model->hash) &&
      request.text("hash") != to_hex(model->older_hash)) {
    const auto hash = trust::parse_key(request.text("hash"));
    if (!hash) throw Error("hash takes 64 hexadecimal digits");
    model = request.site->find_model(*hash, slot);
    if (!model) model = find_archived_model(*request.site, answer.archive(), *hash, slot);
    if (!model) throw HttpError(404, "no model with that hash was in use at that time");
  }
  static Memo memo;
  const Digest orders = request.flag("orders", true) && !request.has("hash")
                            ? lineage_of_orders(*request.site, slot)
                            : Digest{};
  answer.give("application/json", memo.get(to_hex(model->hash) + to_hex(orders), [&] {
    return describe_model(orders == Digest{} ? *model : *model_as_ordered(*request.site, slot), model->hash);
  }));
}

void get_names(const Request& request, Answer& answer) {
  request.allow_only({"buses", "stations", "time", "from", "to"});
  const site::Named named = request.named();
  const bool wants_all = !request.has("buses") && !request.has("stations");
  // The span's last model has the last word.
  std::map<std::int32_t, Json> buses, stations;
  std::vector<std::int32_t> numbers = request.buses();
  std::vector<StationId> ids = request.stations();
  const std::set<std::int32_t> wanted_buses(numbers.begin(), numbers.end()),
      wanted_ids(ids.begin(), ids.end());
  const auto take = [&](const grid::Model& model) {
    const grid::Network& network = model.network;
    for (grid::BusIndex index = 0; index < std::ssize(network.buses); ++index) {
      const grid::Bus& bus = network.buses[index];
      if (!wants_all && !wanted_buses.contains(bus.number)) continue;
      Json& entry = buses[bus.number] = {{"bus", bus.number}, {"name", bus.name}, {"kv", bus.base_kv}};
      if (network.equipment) entry["mrid"] = network.equipment->nodes[index].lasting_id();
    }
    for (const grid::Station& station : model.stations) {
      if (wants_all || wanted_ids.contains(station.id))
        stations[station.id] = {{"station", station.id}, {"name", station.name}};
    }
    return false;
  };
  if (!wants_all) take(*request.site->model_at(request.site->slot_at(request.now())));
  std::ignore = request.site->any_model_between(named.first, named.last, take);
  const auto list_of = [&](const std::map<std::int32_t, Json>& found, const auto& asked, const char* noun) {
    Json list = Json::array();
    for (auto entry = found.begin(); wants_all && entry != found.end(); ++entry)
      list.push_back(entry->second);
    for (const std::int32_t number : asked) {
      if (!found.contains(number)) throw Error("the model has no {} {}", noun, number);
      list.push_back(found.at(number));
    }
    return list;
  };
  answer.write({{"buses", list_of(buses, numbers, "bus")}, {"stations", list_of(stations, ids, "station")}});
}

void get_status(const Request& request, Answer& answer) {
  request.allow_only({});
  static Memo memo;
  thread_local node::StatusLinks links(std::make_shared<net::Tls>(answer.credential()));
  const auto period = net::steady_clock() / 3s;
  answer.give("application/json", memo.get(std::to_string(period), [&] {
    return to_text(operations::gather_status(*request.site, links));
  }));
}

}  // namespace meridian::web
