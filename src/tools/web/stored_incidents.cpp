// The form in which a gateway's incidents outlast it.

#include "web/incidents.hpp"

namespace meridian::web {
namespace {

struct StoredMember {
  Incidents::Kind kind{};
  StationId station = 0;
  std::string other;
  std::optional<std::int32_t> area;
  std::optional<Instant> began;
  Instant last_seen;
  MERIDIAN_FIELDS(kind, station, other, area, began, last_seen)
};

struct StoredReason {
  estimation::Reason reason{};
  std::uint64_t count = 0;
  MERIDIAN_FIELDS(reason, count)
};

struct StoredIncident {
  Incidents::Kind kind{};
  Instant start, last_grown, last_seen;
  bool attack = false;
  std::vector<StoredMember> members;
  std::vector<StoredReason> reasons;
  MERIDIAN_FIELDS(kind, start, last_grown, last_seen, attack, members, reasons)
};

struct Envelope {
  static constexpr std::uint8_t current_format = 1;

  std::uint8_t format = current_format;
  Digest checksum{};
  ByteView incidents;
  MERIDIAN_FIELDS(format, checksum, incidents)
};

StoredIncident stored_form_of(const auto& incident) {
  StoredIncident stored{incident.kind, incident.start, incident.last_grown, incident.last_seen,
                        incident.attack};
  for (const auto& [trouble, member] : incident.troubles) {
    stored.members.push_back(
        {trouble.kind, trouble.station, trouble.other, member.area, member.began, member.last_seen});
  }
  for (const auto& [reason, mentions] : incident.reasons) stored.reasons.push_back({reason, mentions.count});
  return stored;
}

Bytes sealed(const std::vector<StoredIncident>& incidents) {
  const Bytes content = encode(incidents);
  return encode(Envelope{.checksum = sha256(content), .incidents = content});
}

}  // namespace

Bytes Incidents::stored() const {
  std::vector<StoredIncident> all;
  all.reserve(incidents_.size());
  for (const Incident& one : incidents_) all.push_back(stored_form_of(one));
  return sealed(all);
}

std::vector<Incidents::Part> Incidents::stored_parts() const {
  constexpr std::size_t members_max = 4000;  // They fit in an entry of the logbook, even with long names.
  std::vector<Part> parts;
  std::map<std::pair<Kind, Instant>, int> counts;  // Two incidents may share a start, too.
  for (const Incident& one : incidents_) {
    StoredIncident part = stored_form_of(one);
    const std::vector<StoredMember> members = std::exchange(part.members, {});
    for (std::span rest(members); !rest.empty(); rest = rest.subspan(part.members.size())) {
      const std::span some = rest.first(std::min(rest.size(), members_max));
      part.members.assign(some.begin(), some.end());
      parts.push_back({fmt::format("{} {} {}", format_time(one.start), static_cast<int>(one.kind),
                                   ++counts[{one.kind, one.start}]),
                       one.last_seen, sealed({part})});
    }
  }
  return parts;
}

void Incidents::restore(ByteView bytes) {
  if (meridian::kind_of(bytes) != Envelope::current_format) throw Malformed("its format is unknown");
  const auto envelope = decode<Envelope>(bytes);
  if (sha256(envelope.incidents) != envelope.checksum) throw Malformed("it is damaged");
  for (const StoredIncident& stored : decode<std::vector<StoredIncident>>(envelope.incidents)) {
    Incident& one = incidents_.emplace_back(Incident{.kind = stored.kind,
                                                     .start = stored.start,
                                                     .last_grown = stored.last_grown,
                                                     .last_seen = stored.last_seen,
                                                     .attack = stored.attack,
                                                     .open = false});
    for (const StoredMember& member : stored.members) {
      one.troubles[{member.kind, member.station, member.other}] = {member.area, member.began,
                                                                   member.last_seen};
      if (member.area) one.areas.insert(*member.area);
    }
    for (const auto& [reason, count] : stored.reasons) one.reasons[reason] = {count, stored.last_seen};
  }
}

}  // namespace meridian::web
