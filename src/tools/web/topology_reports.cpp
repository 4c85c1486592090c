#include <fmt/format.h>

#include "base/time_limits.hpp"
#include "site/history/history.hpp"
#include "tables/text.hpp"
#include "web/topology_queries.hpp"

namespace meridian::web {
namespace {

using switching::Kind;

constexpr std::size_t unknown_listed_max = 20;
constexpr Duration saving_patience = 2s;
constexpr Duration reading_patience = 100ms;  // It waits only while its links to the stores are new.

void require_only(const Json& object, std::initializer_list<std::string_view> names) {
  if (!object.is_object()) throw Error("it must be a JSON object");
  for (const auto& [name, value] : object.items()) {
    if (std::ranges::find(names, name) == names.end())
      throw Error("{} is not one of {}", tables::excerpt(name), fmt::join(names, ", "));
  }
}

Instant source_time(const Json& object, Instant otherwise) {
  if (!object.contains("time")) return otherwise;
  const auto time = object["time"].is_string() ? parse_time(object["time"].get<std::string>()) : std::nullopt;
  if (!time || !is_plausible(*time)) throw Error("time takes a time like 2027-01-05T12:00:00Z");
  return *time;
}

// One entry of `points`, before the model is asked what it names.
struct PostedPoint {
  Kind kind{};
  switching::Report report;
  std::optional<std::string> id;
  site::BranchName branch;
};

PostedPoint read_entry(const Json& json, Instant usual_time) {
  require_only(json, {"id", "bus", "to_bus", "circuit", "closed", "position", "ratio", "quality", "time"});
  PostedPoint entry{.report = {.time = source_time(json, usual_time)}};
  if (json.contains("id") ? json.contains("bus") || !json["id"].is_string()
                          : !json.contains("bus") || !json.contains("to_bus"))
    throw Error("give either an id, as text, or bus and to_bus");
  if (json.contains("id")) {
    entry.id = json["id"].get<std::string>();
  } else {
    const Json circuit = json.value("circuit", Json(""));
    entry.branch = {bus_number(json, "bus"), bus_number(json, "to_bus"),
                    circuit.is_string() ? circuit.get<std::string>() : circuit.dump()};
  }

  constexpr std::array qualities{"good", "doubtful", "invalid"};
  const auto* quality = std::ranges::find_if(
      qualities, [given = json.value("quality", Json("good"))](const char* name) { return given == name; });
  if (quality == qualities.end()) throw Error("quality takes good, doubtful or invalid");
  entry.report.quality = static_cast<grid::Quality>(quality - qualities.begin());

  if (json.count("closed") + json.count("position") + json.count("ratio") != 1)
    throw Error("give one of closed, position and ratio");
  if (json.contains("closed")) {
    const Json& closed = json["closed"];
    if (!closed.is_boolean() && !closed.is_null())
      throw Error("closed takes true, false, or null if it is unknown");
    entry.kind = Kind::branch;
    entry.report.value = closed == true ? 1 : 0;
    if (closed.is_null()) entry.report.quality = grid::Quality::invalid;
  } else if (json.contains("position")) {
    const Json& position = json["position"];
    if (!entry.id || !position.is_number_integer() || std::abs(position.get<double>()) > 10'000)
      throw Error("position takes a whole number, and the id of a tap changer or shunt");
    entry.kind = Kind::tap;
    entry.report.value = position;
  } else {
    const Json& ratio = json["ratio"];
    if (entry.id || !ratio.is_number() || ratio < 0.5 || ratio > 2)
      throw Error("ratio takes a number from 0.5 to 2, and a transformer's bus and to_bus");
    entry.kind = Kind::ratio;
    entry.report.value = ratio;
  }
  return entry;
}

// Deep nesting would take gigabytes to parse, and the parser's own hook takes quadratic time on a long list.
void require_shallow(std::string_view text) {
  int depth = 0;
  bool is_quoted = false, is_escaped = false;
  for (const char letter : text) {
    if (std::exchange(is_escaped, !is_escaped && letter == '\\')) continue;
    is_quoted ^= letter == '"';
    if (is_quoted) continue;
    if (letter == ']' || letter == '}') --depth;
    if ((letter == '[' || letter == '{') && ++depth > 3)
      throw Error("a point must be an object of plain values");
  }
}

// What a request says of its sender.
struct FeederWord {
  switching::PointId heartbeat = 0;
  Duration stale_after{};
  bool ends_scan = false, ends_feed = false;
};

FeederWord read_feeder_word(const Request& request, const Json& body) {
  const auto flag = [&](const char* name) {
    const Json value = body.value(name, Json(false));
    if (!value.is_boolean()) throw Error("{} is true or false", name);
    return value.get<bool>();
  };
  const Json label = body.value("feeder", Json(""));
  if (!label.is_string()) throw Error("feeder takes text");
  const Json stale_after_s = body.value("stale_after_s", Json(to_seconds(switching::usual_stale_after)));
  if (!stale_after_s.is_number() || (stale_after_s < 1 && stale_after_s != 0) || stale_after_s > 86'400)
    throw Error("stale_after_s is from 1 to 86400, or 0");
  const bool has_token = site::token_expiry(*request.site, request.user).has_value();
  return {switching::heartbeat_id(has_token ? request.user.name : "", label.get<std::string>()),
          from_seconds(stale_after_s.get<double>()), flag("ends_scan"), flag("ends_feed")};
}

// Its feeder has neither reported a point nor vouched for any.
bool has_had_no_source(const switching::Report& heartbeat) {
  return heartbeat.quality == grid::Quality::invalid;
}

// As far as the stores have told by now.
std::vector<switching::Report> heartbeats_of_user(switching::Feed& stores, switching::PointId heartbeat) {
  std::vector<switching::Report> held = stores.read_beside({{switching::Report{heartbeat}}}, 0s);
  std::erase_if(
      held, [&](const switching::Report& one) { return !switching::are_of_one_user(one.point, heartbeat); });
  return held;
}

// For reports whose handling depends on those that the stores hold.
void require_reading(switching::Feed& stores) {
  if (!stores.await_first_reading(saving_patience))
    throw HttpError(503, "nothing was saved, as this gateway has yet to read three stores: send it again");
}

}  // namespace

void TopologyQueries::set_site(const site::SitePtr& site) {
  const std::scoped_lock lock(feed_mutex_);
  site_ = site;
  if (feed_) feed_->set_site(site);
}

switching::Feed& TopologyQueries::feed() {
  const std::scoped_lock lock(feed_mutex_);
  return feed_ ? *feed_ : feed_.emplace(site_, tls_);
}

std::shared_ptr<const switching::Points> TopologyQueries::points_of(const grid::ModelPtr& model) {
  const std::scoped_lock lock(points_mutex_);
  if (!points_ || points_->model().hash != model->hash)
    points_ = std::make_shared<const switching::Points>(model);
  return points_;
}

switching::ReportLineage& TopologyQueries::lineage_of(const grid::ModelPtr& model) {
  if (!lineages_.contains(model->hash)) lineages_.clear();
  return lineages_.try_emplace(model->hash, model).first->second;
}

void TopologyQueries::carry_over(const site::Site& site, const grid::ModelPtr& model, Slot slot,
                                 std::vector<switching::Report>& arriving) {
  if (arriving.empty() || switching::activations_until(site, slot).size() < 2) return;
  require_reading(feed());
  const std::vector<switching::Report> beside = feed().read_beside(arriving, reading_patience);
  const std::scoped_lock lock(lineage_mutex_);
  switching::ReportLineage& lineage = lineage_of(model);
  if (auto points = lineage.entangled(site, slot, beside, arriving); !points.empty())
    lineage.carry_over(site, slot, std::move(points), feed().read(0s), arriving);
}

void TopologyQueries::post(const Request& request, Answer& answer) {
  request.allow_only({});
  const Instant now = request.asked_at.value_or(wall_clock());
  require_shallow(request.body);
  const Json body = Json::parse(request.body);
  require_only(body, {"time", "feeder", "stale_after_s", "ends_scan", "ends_feed", "points"});
  const FeederWord word = read_feeder_word(request, body);
  if (!body.contains("points") || !body["points"].is_array())
    throw Error("points takes a list, which may be empty");
  const Instant usual_time = source_time(body, now);

  const grid::ModelPtr model = request.site->ready_model_at(now);
  const auto points = points_of(model);
  std::vector<switching::Report> reports;
  std::unordered_map<switching::PointId, Instant> last_times;
  Json unknown = Json::array();
  std::vector<std::size_t> numbers;  // Of the reports, in the request's list.
  std::size_t number = 0;
  bool is_dated_by_arrival = false;
  for (const Json& json : body["points"]) {
    ++number;
    PostedPoint entry;
    try {
      entry = read_entry(json, usual_time);
    } catch (const Error& error) {
      throw Error("nothing was saved. Point {}: {}", number, error.what());
    }
    // SCADA has points that a model lacks, and one of those must not cost the whole scan.
    try {
      const auto& [bus, to_bus, circuit] = entry.branch;
      entry.report.point =
          (entry.id ? points->find(*entry.id, entry.kind) : points->find(bus, to_bus, circuit, entry.kind))
              .id;
    } catch (const Error& error) {
      if (unknown.size() < unknown_listed_max)
        unknown.push_back({{"point", number}, {"reason", error.what()}});
      continue;
    }
    // With no times of their own, a point's reports go by their order in the list.
    if (!json.contains("time"))
      entry.report.time = last_times.try_emplace(entry.report.point, usual_time - 1us).first->second += 1us;
    is_dated_by_arrival |= !json.contains("time") && !body.contains("time");
    reports.push_back(entry.report);
    numbers.push_back(number);
  }
  if (reports.empty() && !unknown.empty())
    throw Error("nothing was saved, as the model has none of the points. Point 1: {}",
                unknown[0]["reason"].get<std::string>());

  switching::Feed& stores = feed();
  const auto held = [&] { return stores.read(reading_patience); };
  Json outcome{{"saved", reports.size()},
               {"ahead_of_clock", date_no_later_than(now, reports, held)},
               {"model", to_hex(points->model().hash)},
               {"unknown_count", number - reports.size()},
               {"unknown", std::move(unknown)},
               {"overruled", Json::array()}};
  // Its sender may have given up on it meanwhile, and have reported a later position elsewhere.
  if (request.may_have_waited && (is_dated_by_arrival || outcome["ahead_of_clock"] != 0))
    throw HttpError(503,
                    "nothing was saved, as this gateway stood still and can't date the reports: send the "
                    "present positions again");
  // A report that is dated ahead outranks all that really follow it, and one that is dated back is lost.
  if (!request.is_time_backed && (is_dated_by_arrival || outcome["ahead_of_clock"] != 0 || word.ends_feed))
    throw HttpError(
        503,
        "nothing was saved, as this gateway can't date reports until the estimators and a station "
        "have borne out its time: send the present positions again");
  const site::ChangePtr restore = request.site->history ? request.site->history->epoch : nullptr;
  if (restore || word.ends_feed) require_reading(stores);
  const bool vouches = word.stale_after > 0s && !request.may_have_waited && request.is_time_backed;
  const bool is_a_feeder = request.is_time_backed && (word.stale_after > 0s || body.contains("feeder"));
  const bool has_read = stores.await_first_reading(is_a_feeder && !vouches ? saving_patience : 0s);
  const std::vector<switching::Report> heartbeats = heartbeats_of_user(stores, word.heartbeat);
  const auto own = std::ranges::find(heartbeats, word.heartbeat, &switching::Report::point);
  const bool is_known = own != heartbeats.end() && !switching::has_ended(*own);
  if (own == heartbeats.end() && !word.ends_feed && heartbeats.size() >= switching::feeders_of_a_user_max)
    throw Error("nothing was saved, as this user has had {} feeders: add another user", heartbeats.size());
  // Only the feeder can know that a point of the backup is none of its own, and will never be renewed.
  const bool needs_scan = restore && !word.ends_scan && !(is_known && own->quality == grid::Quality::good) &&
                          switching::needs_scan(points->all(), held(), reports, restore->by.issued);
  if (needs_scan) outcome["needs_scan"] = true;
  carry_over(*request.site, model, request.site->settings.rate.at_or_before(now), reports);
  const bool has_source = word.stale_after > 0s || !numbers.empty();
  const bool begins = is_a_feeder && has_read && (!is_known || (has_source && has_had_no_source(*own)));
  // One that never reached its source was most likely this one with a mistyped address. If it is another, and
  // still runs, it comes back with its next request.
  for (const switching::Report& beat : heartbeats) {
    if (word.ends_feed || (begins && has_source && has_had_no_source(beat) && beat.point != word.heartbeat))
      reports.push_back(switching::heartbeat(beat.point, now, 0s));
  }
  if (!word.ends_feed && vouches && !needs_scan) {
    reports.push_back(switching::heartbeat(word.heartbeat, now, word.stale_after));
  } else if (!word.ends_feed && begins) {
    // It is a feeder from now on, and stale until it vouches for its points.
    reports.emplace_back(switching::heartbeat(word.heartbeat, now)).quality =
        has_source ? grid::Quality::doubtful : grid::Quality::invalid;
  }
  if (!stores.save(reports, saving_patience, request.machine_lead))
    throw HttpError(504,
                    "three stores have not saved these reports yet. They may still take effect, and it is "
                    "safe to send them again");
  for (const std::size_t place : stores.overruled(std::span(reports).first(numbers.size())))
    outcome["overruled"].push_back(numbers[place]);
  answer.write(outcome);
}

}  // namespace meridian::web
