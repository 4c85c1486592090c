#pragma once

// A command's new keys and certificates must be in the site's folder if its change stands, and not otherwise,
// wherever the command stops. So they are first written to a file of their own, credentials/pending-CHANGE,
// and take their places once the change is known to be in force: at once, or with a later command.

#include <cstdio>

#include "site/history/history.hpp"
#include "site/secrets.hpp"

namespace meridian::changes {

// It keeps other commands off its file while it lives. All calls throw Error.
class PendingSecrets {
 public:
  // Durable on return. Without secrets it has no file, and does nothing.
  PendingSecrets(const std::filesystem::path& folder, const Digest& change, const site::SecretFiles& secrets);

  // Returns a file that it left alone, if any, because another command has replaced it since.
  std::optional<std::filesystem::path> put_in_place();
  void discard();

  // Puts in place what commands that have ended left for the site's changes. Returns those changes.
  static std::vector<Digest> finish_left(const site::Site& site);

 private:
  explicit PendingSecrets(std::filesystem::path file) : file_(std::move(file)) {}
  bool try_lock();

  std::filesystem::path file_;
  std::unique_ptr<std::FILE, int (*)(std::FILE*)> lock_{nullptr, std::fclose};
};

}  // namespace meridian::changes
