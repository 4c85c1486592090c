#include "site/history/actions.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "base/time_limits.hpp"
#include "site/history/rivals.hpp"
#include "site/history/signals.hpp"
#include "trust/hex.hpp"

namespace meridian::site {
namespace {

constexpr std::string_view wrapping_prefix = "action ";

template <class T, class... Choices>
constexpr bool is_one_of = (std::is_same_v<T, Choices> || ...);

template <std::size_t Index = 0>
Action decode_by_kind(ByteView bytes) {
  if constexpr (Index == std::variant_size_v<Action>) {
    throw Malformed("a change has an action of the unknown kind {}", kind_of(bytes));
  } else {
    using Candidate = std::variant_alternative_t<Index, Action>;
    if (kind_of(bytes) == Candidate::kind) return decode<Candidate>(bytes);
    return decode_by_kind<Index + 1>(bytes);
  }
}

template <class T>
bool in_range(const T& action) {
  bool good = true;
  const auto check = [&]<class Field>(const Field& field) {
    if constexpr (is_one_of<Field, Slot, Instant>) good = good && is_plausible(field);
    if constexpr (std::is_same_v<Field, Role>) good = good && field <= Role::administrator;
    if constexpr (std::is_same_v<Field, std::string>) good = good && field.size() <= 256;
  };
  std::apply([&](const auto&... fields) { (check(fields), ...); }, action.fields());
  return good;
}

bool is_in_range(const Action& action) {
  return std::visit([](const auto& chosen) { return in_range(chosen); }, action);
}

// An incident's name is a user's text, which a gateway or an older node takes as it comes. So it stays an
// acknowledgement unless it is such an action, and the signer is a user who may make that one. An order
// or an edit of the signals may also come through a gateway, as whoever may acknowledge there may make those.
Action unwrap(Action action, Role signer) {
  const auto* wrapper = std::get_if<AcknowledgeIncident>(&action);
  if (wrapper == nullptr || !wrapper->incident.starts_with(wrapping_prefix)) return action;
  const auto bytes = trust::parse_hex(std::string_view(wrapper->incident).substr(wrapping_prefix.size()));
  try {
    if (!bytes || kind_of(*bytes) < first_wrapped_kind) return action;
    Action wrapped = decode_by_kind(*bytes);
    const bool is_offered = effective_slot(wrapped) || std::holds_alternative<EditSignals>(wrapped);
    const bool may = signer >= role_needed(wrapped) || (is_offered && signer == Role::gateway);
    return may && is_in_range(wrapped) ? wrapped : action;
  } catch (const Malformed&) {
    return action;
  }
}

struct Describer {
  SlotRate rate;

  [[nodiscard]] std::string time(Slot slot) const { return format_time(rate.time_of(slot)); }
  static std::string name(const BranchName& branch) {
    return fmt::format("{}-{}{}", branch.bus, branch.to_bus,
                       branch.circuit.empty() ? "" : " circuit " + branch.circuit);
  }
  static std::string name(const Identity& holder) {
    return fmt::format("certificate {} of {} {}", holder.serial, to_string(holder.role), holder.name);
  }

  [[nodiscard]] std::string switching(const auto& action, const std::string& what) const {
    const char* verb = !action.closed ? "release the switch of" : *action.closed ? "close" : "open";
    return fmt::format("{} {} from {}", verb, what, time(action.from_slot));
  }
  std::string operator()(const SetSwitch& action) const { return switching(action, name(action.branch)); }
  std::string operator()(const OrderDevice& action) const {
    return switching(action, fmt::format("{} ({})", action.name, action.id));
  }
  std::string operator()(const AllowReports& /*action*/) const { return "let that token report switches"; }
  std::string operator()(const SetTap& action) const {
    return fmt::format("set the tap of {} to {}{} from {}", name(action.branch),
                       action.tap ? fmt::to_string(*action.tap) : "the model's",
                       action.shift_rad
                           ? fmt::format(" and its shift to {:.6g} degrees", to_degrees(*action.shift_rad))
                           : "",
                       time(action.from_slot));
  }
  std::string operator()(const StageModel& action) const {
    return fmt::format("stage the model {} as {}", abbreviate(action.hash), action.name);
  }
  std::string operator()(const ActivateModel& action) const {
    return fmt::format("activate the model {} from {}", abbreviate(action.hash), time(action.from_slot));
  }
  std::string operator()(const PutNode& action) const {
    const NodeSpec& node = action.node;
    return fmt::format("put {} on {} at {}:{}", node.name, node.machine, node.host, node.link_port);
  }
  std::string operator()(const JoinCell& action) const {
    return fmt::format("have node {} solve cell {}", action.estimator, action.cell);
  }
  std::string operator()(const FoundGroup& action) const {
    return fmt::format("give group {} the cells [{}] and the shards [{}]", action.id,
                       fmt::join(action.group.cells, ", "), fmt::join(action.group.shards, ", "));
  }
  std::string operator()(const KeepByGroup& action) const {
    return "keep each cell's estimates in its group from " + time(action.from_slot);
  }
  std::string operator()(const PartGroups& /*action*/) const { return "end the links between groups"; }
  std::string operator()(const JoinGroup& action) const {
    return fmt::format("have node {} serve group {}", action.gateway, action.group);
  }
  std::string operator()(const RemoveNode& action) const { return "remove " + action.name; }
  std::string operator()(const SetShard& action) const {
    return fmt::format("keep shard {} on the nodes {}", action.shard, fmt::join(action.stores, ", "));
  }
  std::string operator()(const SetDraining& action) const {
    return (action.draining ? "drain " : "stop draining ") + action.concentrator;
  }
  std::string operator()(const SetBanned& action) const {
    return (action.banned ? "ban " : "lift the ban on ") + action.concentrator;
  }
  std::string operator()(const AddStationKey& action) const {
    return fmt::format("add key {} of station {}", action.key.key_id, action.key.station);
  }
  std::string operator()(const EndStationKey& action) const {
    return fmt::format("end key {} of station {} at {}", action.key_id, action.station,
                       time(action.until_slot));
  }
  std::string operator()(const NoteCertificate& action) const { return "issue " + name(action.holder); }
  std::string operator()(const RevokeCertificate& action) const { return "revoke " + name(action.holder); }
  std::string operator()(const GrantToken& action) const {
    return fmt::format("grant a token to {} {}", to_string(action.role), action.name);
  }
  std::string operator()(const RevokeToken& action) const { return "revoke the token of " + action.name; }
  std::string operator()(const AcknowledgeIncident& action) const {
    return "acknowledge the incident " + action.incident;
  }
  std::string operator()(const SetLimits& action) const {
    return "set the alarm limits to the table " + abbreviate(sha256(as_bytes(action.table)));
  }
  std::string operator()(const EditSignals& action) const {
    try {
      const SignalEdit edit = SignalEdit::of(action);
      std::vector<std::string> parts;
      parts.reserve(edit.put.size() + edit.removed.size());
      for (const grid::Signal& signal : edit.put) parts.push_back("define " + signal.name);
      for (const std::string& name : edit.removed) parts.push_back("remove " + name);
      return fmt::format("edit the signals: {}", fmt::join(parts, ", "));
    } catch (const Error&) {
      return "edit the signals";
    }
  }
  std::string operator()(const SetHold& action) const {
    return fmt::format("hold {} to {} as {}", time(action.hold.from_slot), time(action.hold.until_slot),
                       action.hold.name);
  }
  std::string operator()(const ReleaseHold& action) const { return "release the hold " + action.name; }
  std::string operator()(const FinishUpgrade& action) const {
    // With no number, it only marks its change as one that older programs must pass over.
    return (action.version.ends_with('x') ? "need at least the release " : "finish the upgrade to ") +
           action.version;
  }
  std::string operator()(const EndModelChange& action) const {
    return fmt::format("undo the change {} from {}", abbreviate(action.change), time(action.from_slot));
  }
  std::string operator()(const RemoveHolder& action) const {
    return "end every credential of " + action.holder;
  }
  std::string operator()(const NoteRemovals& action) const {
    return fmt::format("let {} in again after removal {}", action.holder, action.count);
  }
  std::string operator()(const ReleaseSpan& action) const {
    return fmt::format("release the hold {} with the id {}", action.name, abbreviate(action.change));
  }
  std::string operator()(const SetRetention& action) const {
    return action.retention == 0s
               ? "delete nothing from the archive"
               : fmt::format("delete what is older than {} s", to_seconds(action.retention));
  }
  std::string operator()(const SetKindRetention& action) const {
    return fmt::format("keep {} {}", action.is_of_summaries ? "summaries" : "estimates",
                       !action.retention         ? "as long as frames"
                       : *action.retention == 0s ? "for ever"
                                                 : fmt::format("for {} s", to_seconds(*action.retention)));
  }
  std::string operator()(const BeginEpoch& action) const {
    return "restore the site from its backup of " + format_time(action.backed_up);
  }
  std::string operator()(const KeepChanges& /*action*/) const { return ""; }
  std::string operator()(const Readmit& /*action*/) const { return "readmit all that the restore suspended"; }
  std::string operator()(const NoteRestart& action) const { return "restart " + action.node; }
  std::string operator()(const NoteAuthority& action) const {
    return action.is_new ? "make a new authority" : "retire the older authorities";
  }
  std::string operator()(const NoteMacSecret& action) const {
    return fmt::format("make MAC secret {}", action.generation);
  }
};

}  // namespace

Bytes encode_action(const Action& action) {
  Bytes bytes = std::visit([](const auto& chosen) { return encode(chosen); }, action);
  if (kind_of(bytes) < first_wrapped_kind) return bytes;
  return encode(AcknowledgeIncident{std::string(wrapping_prefix) + to_hex(bytes)});
}

Action decode_action(ByteView bytes, Role signer) {
  Action action = decode_by_kind(bytes);
  if (!is_in_range(action)) throw Malformed("a change has a time, role or name out of range");
  return unwrap(std::move(action), signer);
}

Role role_needed(const Action& action) {
  return std::visit(
      []<class T>(const T&) {
        constexpr bool routine =
            is_one_of<T, SetSwitch, SetTap, OrderSwitch, OrderTap, OrderDevice, ActivateModel, SetDraining,
                      SetBanned, AcknowledgeIncident, SetHold, EndModelChange, SetLimits, EditSignals>;
        return routine ? Role::operator_ : Role::administrator;
      },
      action);
}

Release release_needed(const Action& action) {
  return std::visit(
      []<class T>(const T&) {
        if (is_one_of<T, Readmit, EditSignals>) return Release::v0_6;
        if (is_one_of<T, SetLimits>) return Release::v0_5;
        return is_one_of<T, FoundGroup, KeepByGroup, PartGroups, JoinGroup, OrderSwitch, OrderTap,
                         OrderDevice, AllowReports, RemoveHolder, ReleaseSpan, SetRetention, SetKindRetention>
                   ? Release::v0_4
                   : Release::v0_1;
      },
      action);
}

std::optional<Slot> effective_slot(const Action& action) {
  return std::visit(
      []<class T>(const T& chosen) -> std::optional<Slot> {
        if constexpr (is_one_of<T, SetSwitch, SetTap, ActivateModel, OrderSwitch, OrderTap, OrderDevice>)
          return chosen.from_slot;
        return std::nullopt;
      },
      action);
}

std::string describe(const Action& action, SlotRate rate) {
  if (const auto target = overruled_by(action))
    return fmt::format("overrule the change {}, which was never saved", target->substr(0, 12));
  return std::visit(Describer{rate}, action);
}

}  // namespace meridian::site
