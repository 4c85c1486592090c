#pragma once

#include "changes/messages.hpp"
#include "net/tls.hpp"
#include "site/history/history.hpp"
#include "site/secrets.hpp"

namespace meridian::changes {

struct Draft {
  std::vector<site::Action> actions;
  std::string note;
  // For a gateway: the user whom it has authenticated, by certificate or by site::authenticate_token.
  std::optional<Identity> on_behalf_of;
  // For ChangeClient::commit: files of the site's credentials that are written if, and only if, the change is
  // taken.
  site::SecretFiles secrets;
  std::function<void()> before_secrets;  // Called once the change is saved.
};

// A change was refused because a rival came first. The command has changed nothing, and may start again.
struct Overtaken : Error {
  using Error::Error;
};

// The folder has been restored from a backup, and the nodes that answer have not.
struct OtherCopy : Error {
  using Error::Error;
};

// Where a command, or a gateway's HTTP interface, reads and submits changes. Its calls block for up to
// several seconds. One thread at a time.
class ChangeClient {
 public:
  // With a user's credential, it also files every change that it sees in the site's folder if it can, so
  // that later commands and bundles start from them. Throws Error.
  ChangeClient(site::SitePtr site, const Credential& credential);

  [[nodiscard]] const site::SitePtr& site() const { return site_; }
  [[nodiscard]] const net::TlsPtr& tls() const { return tls_; }
  [[nodiscard]] const std::filesystem::path& holder_file() const { return holder_file_; }
  [[nodiscard]] const Identity& identity() const { return identity_; }

  // Brings site() up to date. Throws Error if no node that is itself up to date answers.
  void refresh();
  // The same for a command that can go on with the changes that it has.
  bool try_refresh();
  void load_model();  // If the site was opened without.
  // From that node alone, which may be a concentrator. One can withhold changes, but not forge them.
  bool try_refresh_from(const site::NodeSpec& node);

  // If the change was taken, site() has it afterwards.
  Outcome submit(const Draft& draft);

  // The same, but it waits longer for slow disks, and throws Error unless the change is saved. Returns its
  // id.
  Digest commit(const Draft& draft);

 private:
  [[nodiscard]] trust::Holder read_holder() const;
  [[nodiscard]] site::ChangePtr sign(const Draft& draft) const;
  // Overrules whatever stranded changes are in its way, and so never answers in_doubt.
  Outcome deliver(const site::ChangePtr& change, const std::vector<Digest>& basis,
                  const std::optional<Identity>& on_behalf_of);
  Outcome offer(const site::ChangePtr& change, const std::vector<Digest>& basis,
                const std::optional<Identity>& on_behalf_of, bool& may_be_taken);
  [[nodiscard]] std::vector<site::NodeSpec> nodes_to_try() const;
  bool refresh_from(const site::NodeSpec& node, Duration timeout);
  void set_aside_revocations_unknown_to(const std::set<Digest>& held);
  void tell_banned(const site::Change& change) const;
  void tell_of_own_ban(const site::Change& change) const;
  void file(const std::vector<site::ChangePtr>& changes) const;
  [[nodiscard]] bool has(const site::ChangePtr& change) const;

  site::SitePtr site_;
  net::TlsPtr tls_;
  std::filesystem::path holder_file_;
  trust::Verifier authority_;
  Identity identity_;
  NodeId last_helpful_ = 0;
  bool has_committed_ = false;
};

// Puts in place the secrets of any change whose command was interrupted. It only warns if it can't.
void finish_interrupted(const site::Site& site);

// The same, but first brought up to date as its default user if the cluster answers.
site::SitePtr open_current_site(const std::filesystem::path& folder);
site::SitePtr brought_up_to_date(const site::SitePtr& site);  // Its second step.

// The same for a command that must have the cluster: throws Error if it doesn't answer. It also
// finishes what was interrupted.
ChangeClient open_change_client(const std::filesystem::path& folder);

}  // namespace meridian::changes
