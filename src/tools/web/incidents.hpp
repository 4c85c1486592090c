#pragma once

#include <list>
#include <map>
#include <set>

#include "client/record.hpp"
#include "site/history/change.hpp"
#include "web/expected_findings.hpp"
#include "web/request.hpp"

namespace meridian::web {

// Groups what estimates name into a few incidents. Trouble of one kind with one subject (a station, branch,
// zero injection or concentrator) counts once it has lasted a moment. It joins an incident of that kind that
// began at about the same time, or one that is still spreading in its area. Doubts about a station whose
// concentrator stands accused join that one's incident.
class Incidents {
 public:
  static constexpr Duration debounce = 250ms;
  static constexpr Duration joining_span = 2s;
  static constexpr Duration spreading_span = 10s;
  static constexpr Duration quiet_span = 5s;  // After this long without evidence an incident has ended.
  // With no other news, only the times at which open incidents were last seen go stale.
  static constexpr Duration save_interval_max = 5s;
  static constexpr std::size_t kept_max = 200;

  enum class Kind : std::uint8_t { suspect, clock, link, model, concentrator };

  struct Trouble {
    Kind kind{};
    StationId station = 0;
    std::string other;  // In place of a station.

    auto operator<=>(const Trouble&) const = default;
    [[nodiscard]] std::string key() const;
  };
  using Troubles = std::set<Trouble>;
  using Onsets = std::map<Trouble, Instant>;

  // Troubles that showed as the estimates began to come, and so may be older.
  struct Undated {
    Instant watched_since;
    Troubles troubles;
  };

  static std::optional<Trouble> trouble_of(const wire::NamedFinding& finding);

  // `findings` are added to the estimate's.
  void observe(const client::Estimate& estimate, const grid::ModelPtr& model,
               std::vector<wire::NamedFinding> findings = {});

  [[nodiscard]] Undated undated() const;
  // Groups those that have an onset anew, as if they had been watched all along.
  void date(const Undated& asked, const Onsets& onsets);

  // For a later life of this gateway. It lists them as ended, until `date` finds that one is going on.
  [[nodiscard]] Bytes stored() const;
  void restore(ByteView bytes);  // Throws Malformed.
  // The same for what another gateway has stored, of which it takes what this one has missed. It has missed
  // all that it lacks of what began before `missed_until`.
  void adopt(ByteView bytes, Instant missed_until = {});
  // The same two for the logbook, which has each incident by itself, and a large one in several parts.
  struct Part {
    std::string name;
    Instant last_seen;
    Bytes bytes;
  };
  [[nodiscard]] std::vector<Part> stored_parts() const;
  void adopt_parts(std::span<const ByteView> parts);
  // Since when estimates have come with no pause that would end an incident.
  [[nodiscard]] Instant watched_since() const { return watched_since_; }
  // Rises when an incident begins, grows, ends, turns into an attack or is dated.
  [[nodiscard]] std::uint64_t revision() const { return revision_; }

  // Newest first. Acknowledgements are site changes. Gateways group on their own, so one is matched by kind
  // and time, and by start or by a subject that it then had. It lapses when the incident spreads or turns out
  // to be an attack.
  [[nodiscard]] Json describe(const site::Site& site) const;

 private:
  // What an incident's id says: "sensor:12:#MARKS:GROWN since START attack".
  struct Acknowledgement {
    std::string key;
    std::string marks;             // See marks_of(). Release 0.3 left them out.
    std::optional<Instant> start;  // Release 0.1 left it out.
    bool attack = false;
    const site::Authorship* by = nullptr;
  };
  using Acknowledgements = std::multimap<Instant, Acknowledgement>;  // By when the incident had last grown.

  struct Mentions {
    std::uint64_t count = 0;  // Over subjects and samples.
    Instant last;
  };

  // One trouble's part in an incident.
  struct Member {
    std::optional<std::int32_t> area;
    std::optional<Instant> began;  // Nothing while it is undated.
    Instant last_seen;
  };

  struct Incident {
    Kind kind{};
    Instant start, last_grown, last_seen;
    std::map<Trouble, Member> troubles;  // All that it ever had.
    std::set<std::int32_t> areas;
    std::map<estimation::Reason, Mentions> reasons;
    std::vector<grid::StationIndex> contradicted;  // As a whole, at the latest sample.
    bool attack = false;
    bool open = true;
  };

  struct Track {
    Instant unbroken_since, last_seen;
    std::uint64_t last_sample = 0;
    std::uint64_t contradicted_at_sample = 0;
    std::set<estimation::Reason> reasons;  // Not yet passed on to the incident.
    Incident* incident = nullptr;
    estimation::Reason last_reason{};
    CellId cell = 0;  // Which named it last, on a site of several.
    Instant began;    // Once it has an incident.
    bool undated = false;
  };

  static std::optional<Kind> kind_of(const wire::NamedFinding& finding);
  [[nodiscard]] bool looks_like_attack(const Incident& incident) const;
  static std::string marks_of(const Incident& incident);
  void read_acknowledgements(const site::Site& site) const;
  [[nodiscard]] const Acknowledgement* acknowledgement_of(const Incident& incident,
                                                          std::string_view marks) const;
  [[nodiscard]] Json describe(const Incident& incident, std::string_view marks) const;
  void learn_areas(const grid::ModelPtr& model);
  [[nodiscard]] std::optional<std::int32_t> area_of(const Trouble& trouble) const;
  [[nodiscard]] bool explains(const Incident& incident, const Trouble& trouble) const;
  Incident& incident_for(const Trouble& trouble, Instant start, Instant now);
  Incident* home_of(const Trouble& trouble, const Member& theirs);  // Null if this gateway missed it.
  void adopt(const Incident& theirs, Instant missed_until);
  void adopt_all(const std::list<Incident>& theirs, Instant missed_until);
  void settle(Instant now);
  static void note_seen(const Trouble& trouble, const Track& track);
  void look_for_attacks();

  grid::ModelPtr model_;
  std::vector<int> readers_;  // For UnheardDoubts.
  std::map<std::int32_t, std::int32_t> area_of_bus_;
  std::uint64_t samples_ = 0;
  std::uint64_t revision_ = 0;
  Instant watched_since_, last_sample_;
  std::map<Trouble, Track> tracks_;
  std::list<Incident> incidents_;                         // Newest first.
  mutable std::shared_ptr<const site::History> history_;  // Which `acknowledgements_` were read from.
  mutable Acknowledgements acknowledgements_;
  ExpectedFindings expected_;
};

}  // namespace meridian::web
