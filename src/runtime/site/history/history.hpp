#pragma once

#include "site/history/change.hpp"
#include "site/history/model_history.hpp"

namespace meridian::site {

constexpr Duration models_kept_for = 30s;  // In Site::models, once replaced. Longer than corrections go on.

constexpr std::chrono::days token_life{90};

struct Token : GrantToken {
  // `token_life` after its last grant, or after the site's upgrade to 0.4 if that is later. Until then never,
  // as older gateways would take it all the same.
  Instant expires = Instant::max();
  bool is_suspended = false;
};

// What the changes add up to, beyond the fields of Site.
struct History {
  SitePtr origin;                  // As the folder's files give it.
  std::vector<ChangePtr> changes;  // By sequence, then time, then id.
  ChangePtr epoch;                 // The last of them that a restore began with, if any: see epoch.hpp.
  std::vector<ChangePtr> lost_revocations;  // Foreign to an epoch of release 0.5, and honoured all the same.
  bool is_suspended = false;                // It has been restored, and nobody has been readmitted.
  std::set<std::uint64_t> suspended_certificates;  // Their prints.
  std::map<Digest, std::string>
      void_changes;  // With the reason: each clashed with one made at the same time.
  std::set<std::string, std::less<>> overruled;   // Ids in hexadecimal, also of changes that it lacks.
  std::map<std::string, Token> tokens;            // By name. Expired ones too.
  std::set<Digest> reporting_tokens;              // See AllowReports.
  std::map<std::string, std::uint32_t> removals;  // How many RemoveHolder each name has had.
  std::map<std::string, ChangePtr> acknowledged_incidents;
  ChangePtr limits;                           // The last with a SetLimits, if there is one.
  std::vector<ChangePtr> signal_edits;        // Those with an EditSignals, in order.
  std::vector<NoteCertificate> certificates;  // Issued since `init`, oldest first.
  std::optional<std::size_t> certificates_before_new_authority;  // While older ones are still trusted.
  std::vector<std::string> revoked_gateway_serials;
  NodeId last_node_id = 0;                      // Removed nodes too.
  std::map<NodeId, std::string> removed_nodes;  // Their names.
  std::vector<NodeId> removed_while_banned;
  std::optional<ModelHistory> models;

  [[nodiscard]] std::uint64_t next_sequence() const {
    return changes.empty() ? 1 : changes.back()->by.sequence + 1;
  }
};

// `site` with these changes too. `now` decides only which models are built at once.
SitePtr apply_changes(const SitePtr& site, const std::vector<ChangePtr>& more, Instant now);

// The same for a change that no node has yet: throws Error, with the reason, if it must be refused.
// The site must have a history, as every result of load_site and apply_changes does.
SitePtr admit_change(const SitePtr& site, const ChangePtr& change, Instant now);

// When the site's upgrade to that release was finished: 0 if it never ran an earlier one, and the last slot
// that there is if the upgrade is still to come.
Slot first_slot_under(const Site& site, Release release);

// Those whose word against a frame counts for nothing. A removal lifts no ban.
std::vector<NodeId> banned_nodes(const Site& site);

// A node that has been removed keeps its name, since the archive knows it by its id.
std::string name_of_node(const Site& site, NodeId id);

// Whose token this is. Nothing if it is unknown, revoked or suspended. It may have expired.
std::optional<Identity> authenticate_token(const Site& site, std::string_view token);

// Of the token by which a user was authenticated. Nothing for a certificate, or if it has been revoked.
std::optional<Instant> token_expiry(const Site& site, const Identity& user);

// Whether the certificate or token by which a user was once authenticated has not been revoked or replaced,
// and a token has not expired.
bool is_in_force(const Site& site, const Identity& user, Instant now);

// For good. Site::revoked_serials also has those that a restore has only suspended.
bool is_revoked(const Site& site, const std::string& serial);

// These actions, and a NoteRemovals for each holder that they give a credential to after its removal.
std::vector<Action> with_removals_noted(const Site& site, std::vector<Action> actions);

// The stores confirm an estimator's model for this far ahead: see changes/confirmation.hpp.
constexpr Duration confirmation_life = 1500ms;
// So a change of the model needs that much notice, and the time to be saved.
constexpr Duration notice_least = confirmation_life + 500ms;
constexpr Duration lateness_max = 1s;  // Of a model change, past the time that it names.

// When a model change takes effect unless its author says otherwise: every estimator has then had the time
// to prepare.
inline Slot default_effective_slot(const Site& site, Instant now) {
  return site.settings.rate.at_or_after(now + 3s);
}

// The slot of a model change that is asked for at `time`. It is put off if that gives too little notice,
// unless the time is so long past that it must be refused.
inline Slot slot_with_notice(const Site& site, Instant time, Instant now) {
  return site.settings.rate.at_or_after(time < now - lateness_max ? time
                                                                  : std::max(time, now + notice_least));
}

// The longest notice that a command gives a model by itself.
constexpr Duration own_notice_max = 10s;

// The slot that a command takes for the present. A model that an earlier command put in force with its own
// notice counts as in force, so that commands take effect in their order. One scheduled for later doesn't.
Slot slot_for_commands(const Site& site, Instant now);

// The time of a scheduled model that isn't in force yet, but will be by that slot.
std::optional<Slot> scheduled_before_commands(const Site& site, Instant now);

// Whether the user may report where switches stand, as SCADA does.
bool may_report(const Site& site, const Identity& user);

}  // namespace meridian::site
