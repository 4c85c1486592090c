#pragma once

// A change is an immutable, signed record of who did what to a site. A site is its folder's first layout
// plus the set of all changes, whatever the order in which they came.

#include "base/disk.hpp"
#include "site/history/actions.hpp"
#include "site/rules.hpp"
#include "trust/certificates.hpp"

namespace meridian::site {

constexpr std::size_t change_bytes_max = 24 << 20;
constexpr std::size_t note_bytes_max = 2'000;
constexpr std::size_t changes_max = 200'000;

struct Authorship {
  std::uint64_t sequence = 0;  // Above that of every change that its author knew, so clocks don't order them.
  Instant issued;
  Identity signer;
  std::string user;  // The signer, or whom a gateway signed for.
  Role user_role{};
  std::string note;
  MERIDIAN_FIELDS(sequence, issued, signer.role, signer.name, signer.serial, user, user_role, note)
};

class Change {
 public:
  // Throws Malformed. It doesn't check the signature.
  explicit Change(Bytes bytes);
  Change(const Change&) = delete;
  Change& operator=(const Change&) = delete;

  template <class... Kinds>
  [[nodiscard]] bool has_any() const {
    return std::ranges::any_of(
        actions, [](const Action& action) { return (std::holds_alternative<Kinds>(action) || ...); });
  }
  template <class Kind>
  [[nodiscard]] std::vector<Kind> all() const {
    std::vector<Kind> found;
    for (const Action& action : actions) {
      if (const auto* one = std::get_if<Kind>(&action)) found.push_back(*one);
    }
    return found;
  }

  Bytes record;
  Digest id{};  // Of everything but the certificate and signature.
  Authorship by;
  std::vector<Action> actions;  // They take effect together or not at all.
  ByteView certificate;
  ByteView signature;
};

using ChangePtr = std::shared_ptr<const Change>;

// Whether all its actions end certificates or tokens.
bool only_revokes(const Change& change);

// Without a holder the change is unsigned, which only a site in memory accepts.
ChangePtr make_change(const Authorship& by, const std::vector<Action>& actions, const trust::Holder* holder);

// Whether the signer's certificate is the authority's, and made this signature.
bool is_authentic(const Change& change, const trust::Verifier& authority);

// What changes are checked against: the authorities that the folder trusts, and its former ones.
trust::Verifier read_authorities(const std::filesystem::path& folder);

// Users sign for themselves, as far as their role goes. A gateway signs for a user whom it has
// authenticated, and no further than an operator could.
Fault fault_in_permission(const Authorship& by, const std::vector<Action>& actions);
inline Fault fault_in_permission(const Change& change) {
  return fault_in_permission(change.by, change.actions);
}

// The author must check this too, since a node of an older release would call the change saved.
Fault fault_in_release(const Change& change, const Site& site);

// Each change is a file of its own, among whatever else the disk holds. A damaged one is passed over.
std::vector<ChangePtr> read_changes(Disk& disk);
// Needs no right to write: a service sees its bundle read-only.
std::vector<ChangePtr> read_changes(const std::filesystem::path& folder);
void write_change(Disk& disk, const Change& change);

}  // namespace meridian::site
