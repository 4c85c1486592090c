#include "changes/pending_secrets.hpp"

#include <sys/file.h>

#include "site/folder.hpp"

namespace meridian::changes {
namespace {

namespace fs = std::filesystem;

constexpr std::uint8_t current_format = 1;
constexpr std::string_view file_prefix = "pending-";

struct Replacement {
  std::string name;  // In the folder of credentials.
  Digest before{};
  std::string content;
  MERIDIAN_FIELDS(name, before, content)
};

struct PendingFile {
  std::uint8_t format = current_format;
  std::vector<Replacement> replacements;
  MERIDIAN_FIELDS(format, replacements)
};

Digest digest_of_file(const fs::path& file) {
  return fs::exists(file) ? sha256(as_bytes(read_file(file))) : Digest{};
}

fs::path pending_file(const fs::path& folder, const Digest& change) {
  return folder / site::credentials_name / (std::string(file_prefix) + to_hex(change));
}

}  // namespace

PendingSecrets::PendingSecrets(const fs::path& folder, const Digest& change,
                               const site::SecretFiles& secrets) {
  if (secrets.empty()) return;
  PendingFile pending;
  for (const auto& [file, content] : secrets)
    pending.replacements.push_back({file.filename(), digest_of_file(file), content});
  const Bytes bytes = encode(pending);
  file_ = pending_file(folder, change);
  site::write_secret(file_, std::string(bytes.begin(), bytes.end()));
  try_lock();  // No other command wants it before the change is sent.
}

bool PendingSecrets::try_lock() {
  lock_.reset(std::fopen(file_.c_str(), "r+e"));  // NFS locks a file exclusively only if it is open to write.
  return lock_ && flock(fileno(lock_.get()), LOCK_EX | LOCK_NB) == 0 && fs::exists(file_);
}

std::optional<fs::path> PendingSecrets::put_in_place() {
  std::optional<fs::path> overtaken;
  if (file_.empty()) return overtaken;
  const std::string bytes = read_file(file_);
  const auto pending = decode<PendingFile>(as_bytes(bytes));
  if (pending.format != current_format) throw Error("{}: a newer Meridian wrote it", file_.string());
  site::SecretFiles files;
  for (const auto& [name, before, content] : pending.replacements) {
    const fs::path file = file_.parent_path() / fs::path(name).filename();
    const Digest found = digest_of_file(file);
    if (found == before) {
      files[file] = content;
    } else if (found != sha256(as_bytes(content))) {
      overtaken = file;
    }
  }
  site::write_secrets(files);
  discard();
  return overtaken;
}

void PendingSecrets::discard() {
  if (!file_.empty()) fs::remove(std::exchange(file_, {}));
}

std::vector<Digest> PendingSecrets::finish_left(const site::Site& site) {
  std::set<fs::path> left;
  std::error_code unreadable;
  for (const auto& entry : fs::directory_iterator(site.folder / site::credentials_name, unreadable)) {
    if (entry.path().filename().string().starts_with(file_prefix)) left.insert(entry.path());
  }
  std::vector<Digest> finished;
  if (left.empty()) return finished;
  for (const site::ChangePtr& change : site.history->changes) {
    PendingSecrets pending(pending_file(site.folder, change->id));
    if (!left.contains(pending.file_) || site.history->void_changes.contains(change->id) ||
        !pending.try_lock())
      continue;
    pending.put_in_place();
    finished.push_back(change->id);
  }
  return finished;
}

}  // namespace meridian::changes
