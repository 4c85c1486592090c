#pragma once

#include <list>
#include <map>
#include <set>

#include "client/record.hpp"
#include "web/request.hpp"

namespace meridian::web {

// Groups what estimates name into a few incidents. Trouble of one kind in one area counts once it has lasted
// a moment, and joins any incident of that kind that began at about the same time.
class Incidents {
 public:
  static constexpr Duration debounce = 250ms;
  static constexpr Duration joining_span = 2s;
  static constexpr Duration quiet_span = 5s;  // After this long without evidence an incident has ended.
  static constexpr std::size_t kept_max = 200;

  void observe(const client::Estimate& estimate, const grid::ModelPtr& model);

  // Newest first. Gateways group on their own, so an acknowledgement is matched by kind, place and time.
  [[nodiscard]] Json describe(const site::Site& site) const;

 private:
  enum class Kind : std::uint8_t { suspect, clock, link, model, concentrator };

  struct Place {
    Kind kind{};
    std::int32_t area = 0;
    std::string concentrator;  // In place of an area.

    auto operator<=>(const Place&) const = default;
    [[nodiscard]] std::string key() const;
  };

  struct Evidence {
    std::set<StationId> stations;
    std::set<std::string> others;  // Branches, zero injections, concentrators.
    std::set<estimation::Reason> reasons;

    void add(const wire::NamedFinding& finding);
    void merge(Evidence& more);
  };

  struct Incident {
    std::string id;
    Kind kind{};
    Instant start, last_seen;
    std::set<Place> places;
    Evidence evidence;
    bool open = true;
  };

  struct Track {
    Instant first_seen, last_seen;
    Evidence evidence;
    Incident* incident = nullptr;
  };

  static std::optional<Kind> kind_of(const wire::NamedFinding& finding);
  static std::string label_of(const Incident& incident);
  void learn_areas(const grid::ModelPtr& model);
  [[nodiscard]] Place place_of(const wire::NamedFinding& finding, Kind kind) const;
  Incident& incident_for(const Place& place, Instant start);
  void settle(Instant time);

  grid::ModelPtr model_;
  std::map<std::int32_t, std::int32_t> area_of_bus_;
  std::map<Place, Track> tracks_;
  std::list<Incident> incidents_;  // Newest first.
};

}  // namespace meridian::web
