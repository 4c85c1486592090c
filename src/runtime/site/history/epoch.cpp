#include "site/history/epoch.hpp"

#include <algorithm>

#include "site/history/history.hpp"

namespace meridian::site {
namespace {

template <class List>
void add_to_lists(std::uint64_t print, std::vector<Action>& actions) {
  const auto* last = std::get_if<List>(&actions.back());
  if (last == nullptr || last->prints.size() == List::prints_max) actions.emplace_back(List{});
  std::get<List>(actions.back()).prints.push_back(print);
}

template <class List>
std::set<std::uint64_t> listed_in(const Change& epoch) {
  std::set<std::uint64_t> prints;
  for (const List& list : epoch.all<List>()) prints.insert(list.prints.begin(), list.prints.end());
  return prints;
}

}  // namespace

ChangePtr begin_epoch(const Site& site, Instant backed_up, const SerialsAtBackup& serials, Instant now,
                      const trust::Holder& administrator) {
  std::vector<Action> actions{BeginEpoch{backed_up}};
  for (const ChangePtr& change : site.history->changes)
    add_to_lists<KeepChanges>(print_of(change->id), actions);
  for (const std::string& serial : serials.in_force)
    add_to_lists<KeepCertificates>(print_of_serial(serial), actions);
  actions.emplace_back(SuspendCertificates{});
  for (const std::string& serial : serials.suspended)
    add_to_lists<SuspendCertificates>(print_of_serial(serial), actions);
  for (const Identity& holder : serials.revoked) actions.emplace_back(RevokeCertificate{holder});
  const std::uint64_t next = site.history->next_sequence();
  const auto epoch =
      std::max<std::uint64_t>((next >> 32U) + 1, std::max(now, backed_up).time_since_epoch() / 1s);
  const Identity user = administrator.facts().identity;
  return make_change({epoch << 32U | static_cast<std::uint32_t>(next), now, user, user.name, user.role, ""},
                     actions, &administrator);
}

bool has_only_new_nodes(const History& history) {
  return history.epoch && history.epoch->has_any<RevokeCertificate>();
}

std::vector<ChangePtr> remove_foreign(const Change& epoch, std::vector<ChangePtr>& in_order) {
  const std::set<std::uint64_t> kept = listed_in<KeepChanges>(epoch);
  const auto is_foreign = [&](const ChangePtr& change) {
    return change->by.sequence <= epoch.by.sequence && change->id != epoch.id &&
           !kept.contains(print_of(change->id));
  };
  std::vector<ChangePtr> revocations;
  if (!epoch.has_any<SuspendCertificates>()) {
    std::ranges::copy_if(in_order, std::back_inserter(revocations), [&](const ChangePtr& change) {
      return is_foreign(change) && only_revokes(*change);
    });
  }
  std::erase_if(in_order, is_foreign);
  return revocations;
}

std::vector<std::string> still_revoked_by(const Change& lost, const Change& epoch) {
  std::vector<std::string> serials;
  const bool is_removal = lost.has_any<RemoveHolder>();
  for (const auto& [holder] : lost.all<RevokeCertificate>()) {
    if (is_user(holder.role) ? holder.serial != epoch.by.signer.serial
                             : holder.role == Role::station && is_removal)
      serials.push_back(holder.serial);
  }
  return serials;
}

std::shared_ptr<const std::set<std::uint64_t>> certificates_on_record(const History& history) {
  std::set<std::uint64_t> prints = listed_in<KeepCertificates>(*history.epoch);
  prints.merge(listed_in<SuspendCertificates>(*history.epoch));
  if (prints.empty()) return nullptr;
  for (const NoteCertificate& one : history.certificates) prints.insert(print_of_serial(one.holder.serial));
  for (const std::uint64_t print : history.suspended_certificates) prints.erase(print);
  return std::make_shared<const std::set<std::uint64_t>>(std::move(prints));
}

}  // namespace meridian::site
