#include "site/history/change.hpp"

#include <algorithm>
#include <functional>
#include <set>

#include "base/log.hpp"
#include "base/time_limits.hpp"
#include "site/folder.hpp"
#include "site/history/change_file.hpp"

namespace meridian::site {
namespace {

constexpr std::uint8_t change_format = 1;
constexpr std::string_view file_prefix = "change-";

struct Body {
  std::uint8_t format = change_format;
  Authorship by;
  std::vector<ByteView> actions;
  MERIDIAN_FIELDS(format, by, actions)
};

struct Envelope {
  ByteView body;
  ByteView certificate;
  ByteView signature;
  MERIDIAN_FIELDS(body, certificate, signature)
};

struct ChangeFile {
  Digest checksum{};
  Bytes record;
  MERIDIAN_FIELDS(checksum, record)
};

// The same key signs TLS handshakes, which never start with these words.
std::string statement_for(const Digest& id) { return "meridian change " + to_hex(id); }

bool names_a_change(const std::string& name) {
  return name.starts_with(file_prefix) && name.size() == file_prefix.size() + 2 * sizeof(Digest);
}

std::vector<ChangePtr> read_change_files(const std::vector<std::string>& names,
                                         const std::function<Bytes(const std::string&)>& read) {
  std::vector<ChangePtr> changes;
  for (const std::string& name : names) {
    if (!names_a_change(name)) continue;
    try {
      changes.push_back(decode_change_file(read(name)));
    } catch (const Error& error) {
      log::warn("passing over {}: {}", name, error.what());
    }
  }
  return changes;
}

}  // namespace

Change::Change(Bytes bytes) : record(std::move(bytes)) {
  if (record.size() > change_bytes_max)
    throw Malformed("a change is larger than {} MB", change_bytes_max >> 20);
  const auto envelope = decode<Envelope>(record);
  if (kind_of(envelope.body) != change_format) throw Malformed("a change is of an unknown format");
  const auto body = decode<Body>(envelope.body);
  id = sha256(envelope.body);
  by = body.by;
  if (std::max(by.signer.role, by.user_role) > Role::administrator || !is_plausible(by.issued) ||
      by.user.size() > 256) {
    throw Malformed("a change has a time, role or name out of range");
  }
  if (by.note.size() > note_bytes_max) throw Malformed("a note is longer than {} bytes", note_bytes_max);
  for (const ByteView stored : body.actions) {
    Action action = decode_action(stored, by.signer.role);
    const auto joins_the_last = [&]<class T>(const T& part) {
      if constexpr (std::derived_from<T, LongAction>) {
        if (auto* whole = actions.empty() ? nullptr : std::get_if<T>(&actions.back())) {
          whole->table += part.table;
          return true;
        }
      }
      return false;
    };
    if (!std::visit(joins_the_last, action)) actions.push_back(std::move(action));
  }
  certificate = envelope.certificate;
  signature = envelope.signature;
}

bool only_revokes(const Change& change) {
  return std::ranges::all_of(change.actions, [](const Action& action) {
    return std::holds_alternative<RevokeCertificate>(action) || std::holds_alternative<RevokeToken>(action) ||
           std::holds_alternative<RemoveHolder>(action);
  });
}

ChangePtr make_change(const Authorship& by, const std::vector<Action>& actions, const trust::Holder* holder) {
  std::vector<Bytes> encoded;
  for (const Action& action : actions) {
    const auto add_parts = [&]<class T>(const T& whole) {
      if constexpr (std::derived_from<T, LongAction>) {
        for (std::size_t at = 0; at < whole.table.size(); at += T::part_bytes)
          encoded.push_back(encode_action(T{{whole.table.substr(at, T::part_bytes)}}));
      } else {
        encoded.push_back(encode_action(action));
      }
    };
    std::visit(add_parts, action);
  }
  const Bytes body = encode(Body{.by = by, .actions = {encoded.begin(), encoded.end()}});
  const Bytes certificate = holder != nullptr ? holder->certificate_der() : Bytes{};
  const Bytes signature = holder != nullptr ? holder->sign(as_bytes(statement_for(sha256(body)))) : Bytes{};
  return std::make_shared<Change>(encode(Envelope{body, certificate, signature}));
}

bool is_authentic(const Change& change, const trust::Verifier& authority) {
  const auto facts =
      authority.signer_of(as_bytes(statement_for(change.id)), change.certificate, change.signature);
  const Identity& claimed = change.by.signer;
  return facts && facts->identity.role == claimed.role && facts->identity.name == claimed.name &&
         facts->identity.serial == claimed.serial;
}

trust::Verifier read_authorities(const std::filesystem::path& folder) {
  const std::filesystem::path former = folder / former_authorities_name;
  return {(std::filesystem::exists(former) ? read_file(former) : "") + read_file(folder / authority_name),
          folder / authority_name};
}

Fault fault_in_permission(const Authorship& by, const std::vector<Action>& actions) {
  const bool for_self =
      is_user(by.signer.role) && by.signer.role == by.user_role && by.signer.name == by.user;
  const bool through_gateway = by.signer.role == Role::gateway && is_user(by.user_role);
  if (!for_self && !through_gateway) return fmt::format("{} may not sign for {}", by.signer.name, by.user);
  if (actions.empty()) return "the change does nothing";
  for (const Action& action : actions) {
    const Role needed = role_needed(action);
    if (by.user_role < needed) {
      return fmt::format("{} has the role {}, and this takes an {}", by.user, to_string(by.user_role),
                         to_string(needed));
    }
    if (through_gateway && needed > Role::operator_)
      return "an administrator's change can't go through a gateway";
  }
  return {};
}

Fault fault_in_release(const Change& change, const Site& site) {
  for (const Action& action : change.actions) {
    if (!site.allows(release_needed(action))) return "this takes `meridian upgrade` first";
  }
  return {};
}

std::string file_name_of(const Change& change) { return std::string(file_prefix) + to_hex(change.id); }

ChangePtr decode_change_file(ByteView bytes) {
  auto file = decode<ChangeFile>(bytes);
  if (sha256(file.record) != file.checksum) throw Malformed("its checksum is wrong");
  return std::make_shared<Change>(std::move(file.record));
}

std::vector<ChangePtr> read_changes(Disk& disk, std::map<std::string, std::string>& failures) {
  return read_change_files(disk.list(), [&](const std::string& name) {
    try {
      return disk.read_whole(name).value_or(Bytes{});
    } catch (const DiskError& error) {
      failures[name] = error.what();
      throw;
    }
  });
}

std::vector<ChangePtr> read_changes(Disk& disk) {
  std::map<std::string, std::string> failures;
  return read_changes(disk, failures);
}

std::vector<ChangePtr> read_changes(const std::filesystem::path& folder) {
  if (!std::filesystem::exists(folder)) return {};
  std::vector<std::string> names;
  for (const auto& entry : std::filesystem::directory_iterator(folder))
    names.push_back(entry.path().filename());
  return read_change_files(names, [&](const std::string& name) {
    const std::string content = read_file(folder / name);
    return Bytes(content.begin(), content.end());
  });
}

void require_readable_changes(const std::filesystem::path& folder, const std::vector<ChangePtr>& known) {
  if (!std::filesystem::exists(folder)) return;
  std::set<std::string> names;
  for (const auto& entry : std::filesystem::directory_iterator(folder)) names.insert(entry.path().filename());
  for (const ChangePtr& change : known) names.erase(file_name_of(*change));
  for (const std::string& name : names) {
    try {
      if (names_a_change(name)) decode_change_file(as_bytes(read_file(folder / name)));
    } catch (const Error& error) {
      throw Error(
          "one of the site's changes, {}, can't be read ({}): run this where a node answers, or copy that "
          "file from another bundle",
          (folder / name).string(), error.what());
    }
  }
}

void write_change(Disk& disk, const Change& change) {
  disk.replace_whole(file_name_of(change), encode(ChangeFile{sha256(change.record), change.record}));
}

}  // namespace meridian::site
