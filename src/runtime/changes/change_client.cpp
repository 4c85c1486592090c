#include "changes/change_client.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <thread>

#include "changes/cut_off.hpp"
#include "changes/exchange.hpp"
#include "changes/pending_secrets.hpp"
#include "changes/quorum.hpp"
#include "node/session.hpp"
#include "site/folder.hpp"
#include "site/gateway_list.hpp"
#include "site/history/change_file.hpp"
#include "site/history/rivals.hpp"
#include "site/without_model.hpp"

namespace meridian::changes {
namespace {

constexpr Duration short_timeout = 700ms;  // So that a frozen node costs little.
constexpr Duration long_timeout = 3s;
constexpr std::size_t patient_tries = 4;
constexpr Duration ban_patience = 2s;
constexpr Duration ban_retry_interval = 50ms;
constexpr Duration outcome_timeout = 20s;
constexpr Duration commit_patience = 30s;
constexpr int overrulings_max = 8;
constexpr std::size_t requests_at_once = 32;

// Appends the rest of a change, whose first piece this is.
site::ChangePtr finish_fetch(node::Session& session, const Bytes& first_message) {
  Bytes record;
  for (Bytes message = first_message;; message = session.receive()) {
    const auto piece = decode<Piece>(message);
    Writer(record).raw(piece.bytes);
    if (piece.last || record.size() > site::change_bytes_max)
      return std::make_shared<site::Change>(std::move(record));
    session.send(PieceRequest{piece.id, static_cast<std::uint32_t>(record.size())});
  }
}

void warn_if_late(const site::Change& change, SlotRate rate) {
  const Instant now = wall_clock();
  const auto has_passed = [&](const site::Action& action) {
    const auto slot = site::effective_slot(action);
    return slot && rate.time_of(*slot) < now;
  };
  if (std::ranges::none_of(change.actions, has_passed)) return;
  fmt::print(stderr,
             "Note: it was saved only at {}, after the time that it names. Estimates until then may have "
             "been made without it, and stay as they were published.\n",
             format_time(now));
}

[[noreturn]] void refuse_other_copy(const site::Site& site, const std::string& node) {
  throw OtherCopy(
      "this folder is of the site as it was restored at {}, and {} is of another copy. Finish that restore; "
      "or, to go on with the copy that runs, restore the folder again or take a new bundle",
      format_time(site.history->epoch->by.issued), node);
}

}  // namespace

ChangeClient::ChangeClient(site::SitePtr site, const Credential& credential)
    : site_(std::move(site)),
      tls_(std::make_shared<net::Tls>(credential)),
      holder_file_(credential.holder_file),
      authority_(site::read_authorities(site_->folder)),
      identity_(read_holder().facts().identity) {}

// Links show the certificate that is in the file now, and a node takes a change only from its signer.
trust::Holder ChangeClient::read_holder() const { return {read_file(holder_file_), holder_file_}; }

// Stores first: a large change then spreads from a node that is off the estimate's path.
std::vector<site::NodeSpec> ChangeClient::nodes_to_try() const {
  const bool one_cell = site_->cell_count() == 1;  // Otherwise an estimator hears too few of the others.
  std::vector<site::NodeSpec> nodes;
  std::ranges::copy_if(site_->nodes, std::back_inserter(nodes), [&](const auto& node) {
    return is_source(node.role) && (one_cell || node.role != Role::estimator);
  });
  std::ranges::stable_sort(nodes, {}, [&](const auto& node) {
    return std::tuple{node.id != last_helpful_, node.role, !can_take_the_floor(*site_, node)};
  });
  return nodes;
}

bool ChangeClient::refresh_from(const site::NodeSpec& node, Duration timeout) {
  node::Session session(*site_, node, tls_);
  session.send(ListRequest{}, timeout);
  auto holdings = decode<Holdings>(session.receive(timeout));
  std::set<Digest> held(holdings.saved.begin(), holdings.saved.end());
  held.insert(holdings.unsaved.begin(), holdings.unsaved.end());
  std::set<Digest> lacking = held;
  for (const site::ChangePtr& change : site_->history->lost_revocations) lacking.erase(change->id);
  for (const site::ChangePtr& change : site_->history->changes) lacking.erase(change->id);
  std::vector<site::ChangePtr> fetched;
  while (!lacking.empty()) {
    std::vector<Bytes> first_pieces(std::min(lacking.size(), requests_at_once));
    for (std::size_t i = 0; i < first_pieces.size(); ++i)
      session.send(PieceRequest{lacking.extract(lacking.begin()).value(), 0});
    for (Bytes& piece : first_pieces) piece = session.receive();
    for (const Bytes& piece : first_pieces) {
      fetched.push_back(finish_fetch(session, piece));
      if (site::is_authentic(*fetched.back(), authority_)) continue;
      authority_ = site::read_authorities(site_->folder);  // It may have gained one.
      if (!site::is_authentic(*fetched.back(), authority_))
        throw Error("{}: it gave a forged change", node.name);
    }
  }
  if (!fetched.empty()) site_ = site::apply_changes(site_, fetched, wall_clock());
  if (holdings.current && site_->history->epoch && is_source(node.role)) {
    if (!held.contains(site_->history->epoch->id)) refuse_other_copy(*site_, node.name);
    set_aside_revocations_unknown_to(held);
  }
  file(fetched);
  return holdings.current;
}

// They aren't in force just because this folder has them.
void ChangeClient::set_aside_revocations_unknown_to(const std::set<Digest>& held) {
  std::vector<site::ChangePtr> known = site_->history->lost_revocations;
  if (std::erase_if(known, [&](const site::ChangePtr& lost) { return !held.contains(lost->id); }) == 0)
    return;
  std::ranges::copy(site_->history->changes, std::back_inserter(known));
  site_ = site::apply_changes(site_->history->origin, known, wall_clock());
}

void ChangeClient::refresh() {
  std::string first_cause;
  std::set<std::string> out_of_touch, silent, unrestored;
  for (const Duration timeout : {short_timeout, long_timeout}) {
    std::vector<site::NodeSpec> nodes = nodes_to_try();
    if (timeout == long_timeout) nodes.resize(std::min(nodes.size(), patient_tries));
    for (const site::NodeSpec& node : nodes) {
      try {
        if (refresh_from(node, timeout)) return void(last_helpful_ = node.id);
        out_of_touch.insert(node.name);
      } catch (const OtherCopy&) {
        throw;
      } catch (const node::FromBeforeRestore& error) {
        // One such node must not stop the command, as it may be in the wrong hands.
        first_cause = error.what();
        silent.insert(*unrestored.insert(node.name).first);
      } catch (const Error& error) {
        if (first_cause.empty()) first_cause = error.what();
        silent.insert(node.name);
      }
    }
  }
  if (!out_of_touch.empty()) {
    throw Error(
        "each node that answers is in touch with too few nodes. These answer: {}. These don't: {} ({})",
        fmt::join(out_of_touch, " "), fmt::join(silent, " "), silent.empty() ? "none" : first_cause);
  }
  if (!unrestored.empty()) refuse_other_copy(*site_, *unrestored.begin());
  throw Error("the cluster is down or out of reach, or it refuses the credential of {} ({})", identity_.name,
              first_cause);
}

void ChangeClient::load_model() { site_ = site::with_model(site_); }

bool ChangeClient::try_refresh() {
  try {
    refresh();
    return true;
  } catch (const Error&) {
    return false;
  }
}

bool ChangeClient::try_refresh_from(const site::NodeSpec& node) {
  try {
    return refresh_from(node, short_timeout);
  } catch (const Error&) {
    return false;
  }
}

bool ChangeClient::has(const site::ChangePtr& change) const {
  return std::ranges::count(site_->history->changes, change->id, &site::Change::id) > 0;
}

void ChangeClient::file(const std::vector<site::ChangePtr>& changes) const {
  if (changes.empty() || !is_user(identity_.role)) return;
  try {
    const auto disk = open_disk(site_->folder / site::changes_name);
    for (const site::ChangePtr& change : changes) site::write_change(*disk, *change);
    site::replace_file(site_->folder / site::gateways_name, site::format_gateway_list(*site_));
  } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch)
    // The folder may be read-only. The nodes have the changes, and the next command asks them again.
  }
}

site::ChangePtr ChangeClient::sign(const Draft& draft) const {
  const trust::Holder holder = read_holder();
  const Identity signer = holder.facts().identity;
  const Identity& user = draft.on_behalf_of ? *draft.on_behalf_of : signer;
  return site::make_change(
      {site_->history->next_sequence(), wall_clock(), signer, user.name, user.role, draft.note},
      site::with_removals_noted(*site_, draft.actions), &holder);
}

Outcome ChangeClient::submit(const Draft& draft) {
  const site::ChangePtr change = sign(draft);
  Outcome outcome = deliver(change, site::basis_of(*site_, *change), draft.on_behalf_of);
  if (has(change)) file({change});
  return outcome;
}

Outcome ChangeClient::deliver(const site::ChangePtr& change, const std::vector<Digest>& basis,
                              const std::optional<Identity>& on_behalf_of) {
  bool may_be_taken = false;
  for (int round = 0; round < overrulings_max; ++round) {
    Outcome outcome = offer(change, basis, on_behalf_of, may_be_taken);
    if (outcome.result != Result::in_doubt) return outcome;
    // It may be refused because the stranded change has turned up, so only the next offer can tell.
    const site::ChangePtr overruling =
        sign({.actions = {site::overruling(outcome.reason)}, .on_behalf_of = on_behalf_of});
    bool ignored = false;
    offer(overruling, {}, on_behalf_of, ignored);
    if (has(overruling)) file({overruling});
    if (!try_refresh() || has(change)) may_be_taken = true;
  }
  return {change->id, may_be_taken ? Result::unconfirmed : Result::unavailable,
          "an earlier change was left with a lost node, and couldn't be overruled"};
}

Outcome ChangeClient::offer(const site::ChangePtr& change, const std::vector<Digest>& basis,
                            const std::optional<Identity>& on_behalf_of, bool& may_be_taken) {
  if (const auto fault = site::fault_in_permission(*change)) return {change->id, Result::refused, *fault};
  if (const auto fault = site::fault_in_release(*change, *site_))
    return {change->id, Result::refused, *fault};
  std::string first_cause, delay;
  // Sending one change to several nodes does no harm: it has one id.
  for (const site::NodeSpec& node : nodes_to_try()) {
    bool sent = false;
    try {
      node::Session session(*site_, node, tls_);
      session.send(ListRequest{}, long_timeout);
      if (!decode<Holdings>(session.receive()).current)
        throw Error("{}: it is in touch with too few nodes", node.name);
      sent = true;
      session.send(SubmitInFull{change->record, on_behalf_of ? on_behalf_of->serial : "", basis},
                   outcome_timeout);
      auto outcome = decode<Outcome>(session.receive(outcome_timeout));
      sent = false;
      if (outcome.result == Result::unavailable) {
        delay = fmt::format("{}: {}", node.name, outcome.reason);
        throw Error("{}", delay);
      }
      // The wait there may be all that is wrong with it.
      if (outcome.result == Result::refused && !delay.empty())
        outcome.reason += " (before that, " + delay + ")";
      if (outcome.result == Result::in_doubt) return outcome;
      const bool is_refused = outcome.result == Result::refused || outcome.result == Result::overtaken;
      if (!is_refused) site_ = site::apply_changes(site_, {change}, wall_clock());
      if (is_refused && may_be_taken) break;
      return outcome;
    } catch (const Error& error) {
      may_be_taken = may_be_taken || sent;
      if (first_cause.empty()) first_cause = error.what();
    }
  }
  return {change->id, may_be_taken ? Result::unconfirmed : Result::unavailable, first_cause};
}

// No node talks to a banned concentrator, so it would go on admitting a user who has been removed.
void ChangeClient::tell_banned(const site::Change& change) const {
  const auto revokes_a_user = [](const site::Action& action) {
    const auto* revocation = std::get_if<site::RevokeCertificate>(&action);
    return revocation != nullptr && is_user(revocation->holder.role);
  };
  if (std::ranges::none_of(change.actions, revokes_a_user)) return;
  for (const site::NodeSpec& node : site_->nodes) {
    if (!node.banned) continue;
    try {
      node::Session session(*site_, node, tls_);
      session.send(Submit{change.record}, long_timeout);
      session.receive(long_timeout);
    } catch (const Error& error) {
      fmt::print(stderr, "Note: {} is banned, and learns of this only when that is lifted: {}\n", node.name,
                 error.what());
    }
  }
}

// Its peers drop it before it hears of its ban, and it would keep a device that takes one client for ever.
void ChangeClient::tell_of_own_ban(const site::Change& change) const {
  for (const site::NodeSpec& node : site_->nodes) {
    if (!is_user(identity_.role) || !node.banned || !only_bans(change, node.name)) continue;
    const Duration limit = net::steady_clock() + ban_patience;
    try {
      while (true) {
        node::Session session(*site_, node, tls_);
        session.send(Submit{change.record}, long_timeout);
        try {
          session.receive(long_timeout);
          break;
        } catch (const Error&) {  // It hangs up until it has lost its peers.
          if (net::steady_clock() > limit) throw;
        }
        std::this_thread::sleep_for(ban_retry_interval);
      }
    } catch (const Error& error) {
      fmt::print(stderr,
                 "Note: {} may not know of its ban. If it runs, stop it, or it may keep a device: {}\n",
                 node.name, error.what());
    }
  }
}

Digest ChangeClient::commit(const Draft& draft) {
  const site::ChangePtr change = sign(draft);
  // By the draft, as a wrapped action that is beyond its signer reads back as a harmless one.
  if (const auto fault = site::fault_in_permission(change->by, draft.actions))
    throw Error("nothing was changed: {}", *fault);
  PendingSecrets secrets(site_->folder, change->id, draft.secrets);
  const Duration limit = net::steady_clock() + commit_patience;
  const std::vector<Digest> basis = site::basis_of(*site_, *change);
  Outcome outcome = deliver(change, basis, draft.on_behalf_of);
  if (outcome.result != Result::saved && outcome.result != Result::unconfirmed) {
    secrets.discard();
    if (outcome.result == Result::overtaken && !has_committed_)
      throw Overtaken("nothing was changed: {}", outcome.reason);
    throw Error(
        "{}: {}",
        has_committed_ ? "this step changed nothing, and the earlier ones stand" : "nothing was changed",
        outcome.reason);
  }
  has_committed_ = true;
  while (outcome.result == Result::unconfirmed && net::steady_clock() < limit) {
    if (deliver(change, basis, draft.on_behalf_of).result == Result::saved) outcome.result = Result::saved;
    if (outcome.result != Result::saved) std::this_thread::sleep_for(short_timeout);
  }
  const bool saved = outcome.result == Result::saved;
  if (saved) warn_if_late(*change, site_->settings.rate);
  if (saved) tell_banned(*change);
  if (saved) tell_of_own_ban(*change);
  if (saved && draft.before_secrets) draft.before_secrets();
  // Otherwise it may yet be overruled, so its secrets wait for a command that finds it at the nodes.
  if (saved) {
    // Secrets first: on a trial site, `meridian up` starts a new node as soon as its change is filed.
    std::optional<std::filesystem::path> overtaken;
    try {
      overtaken = secrets.put_in_place();
    } catch (const std::exception& error) {
      throw Error(
          "the change {} is in force, and `meridian bundle` puts its keys in place once this is mended: {}",
          site::abbreviate(change->id), error.what());
    }
    file({change});
    if (overtaken)
      throw Error(
          "the change {} is in force, but another command replaced {} meanwhile: renew or rotate that again",
          site::abbreviate(change->id), overtaken->string());
  }
  if (saved) return change->id;
  throw Error(
      "the change {} may be in force, but is not yet safe: {}; `meridian audit` shows whether it stands{}",
      site::abbreviate(change->id), outcome.reason,
      draft.secrets.empty() ? ""
                            : ". If so, `meridian bundle` puts its keys and certificates into the bundles");
}

void finish_interrupted(const site::Site& site) {
  try {
    for (const Digest& change : PendingSecrets::finish_left(site)) {
      fmt::print(
          stderr,
          "Note: the command that made the change {} didn't finish. Its keys and certificates are now in "
          "this folder, and `meridian bundle` puts them into the bundles.\n",
          site::abbreviate(change));
    }
  } catch (const std::exception& error) {
    fmt::print(stderr, "Note: the keys of an earlier command can't be put in place: {}\n", error.what());
  }
}

site::SitePtr open_current_site(const std::filesystem::path& folder) {
  return brought_up_to_date(site::open_site_despite_damage(folder));
}

site::SitePtr brought_up_to_date(const site::SitePtr& site) {
  ChangeClient change_client(site, site::user_credential(*site));
  try {
    change_client.refresh();
  } catch (const OtherCopy&) {
    throw;
  } catch (const Error&) {
    site::require_readable_changes(site->folder / site::changes_name, change_client.site()->history->changes);
    fmt::print(stderr,
               "No node could confirm that this folder has the site's latest changes. Nodes that have "
               "lost most of the others serve an administrator only if their data folders have a file named "
               "{}.\n",
               CutOff::exemption_name);
  }
  return change_client.site();
}

ChangeClient open_change_client(const std::filesystem::path& folder) {
  const site::SitePtr site = site::open_site_despite_damage(folder);
  ChangeClient change_client(site, site::user_credential(*site));
  change_client.refresh();
  finish_interrupted(*change_client.site());
  return change_client;
}

}  // namespace meridian::changes
