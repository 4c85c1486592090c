#pragma once

// A restore forks a site. What the lost site made after its backup bears the same authority's signature, and
// lives on in bundles. So the restored site's first change begins an epoch, and lists all the changes and
// certificates that the backup had. Any other from before the epoch is foreign, and counts for nothing.
//
// The lost site may also have removed anyone. So the epoch suspends all users but the one who restores it,
// and no estimate is made, until an administrator has repeated those removals and readmits the rest. It
// revokes every node's certificate, as each machine needs a bundle from the restored folder anyway.
//
// An epoch's number is the upper half of its changes' sequence numbers, so they sort after all that the lost
// site can have made. It is the restore's time in seconds, so a second restore of one backup outranks the
// first.

#include "site/history/change.hpp"

namespace meridian::site {

struct History;

inline std::uint32_t epoch_of(const Change& change) { return change.by.sequence >> 32U; }

struct SerialsAtBackup {
  std::vector<std::string> in_force, suspended;
  std::vector<Identity> revoked;
};

// The first change of a site that has just been read from its backup.
ChangePtr begin_epoch(const Site& site, Instant backed_up, const SerialsAtBackup& serials, Instant now,
                      const trust::Holder& administrator);

// Whether the site's last restore left no node its certificate. That of release 0.5 did, and so does one that
// lacks the authority's key.
bool has_only_new_nodes(const History& history);

// Takes the foreign changes out of `in_order`. An epoch of release 0.5 suspended nobody, and honoured those
// that only revoke credentials. They must go on holding there, so it returns them.
std::vector<ChangePtr> remove_foreign(const Change& epoch, std::vector<ChangePtr>& in_order);

// Which certificates such a change still ends. A renewal's new certificate is foreign, so the old one must
// stand wherever the site can't run without it: at nodes, at stations, and with whoever restored it.
std::vector<std::string> still_revoked_by(const Change& lost, const Change& epoch);

// For RevokedSerials. Null if the epoch lists none, as in an agents' bundle.
std::shared_ptr<const std::set<std::uint64_t>> certificates_on_record(const History& history);

}  // namespace meridian::site
