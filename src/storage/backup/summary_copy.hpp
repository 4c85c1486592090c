#pragma once

#include "backup/backup.hpp"
#include "backup/sources.hpp"

namespace meridian::backup {

// The backup keeps the summaries as a sixth keeper would. It takes only later editions than its own, so no
// loss or damage at the stores reaches it. Calls block, and throw Error.
class SummaryCopy {
 public:
  SummaryCopy(const BackupFolder& folder, SlotRate rate);

  void update(Sources& sources, const site::Site& site, const BackupOptions& options);
  [[nodiscard]] std::vector<store::FamilyPage> pages_outside(const WindowSet& unkept) const;
  void prune(const WindowSet& unkept);

  // These take the manifest's pages.
  std::uint64_t verify(const OnDamage& on_damage);  // Returns their size.
  void restore(const site::Site& site, NodeId store, const std::filesystem::path& folder);

 private:
  void update(Sources& sources, const site::Site& site, archive::Family family, const OnDamage& on_damage);
  bool is_sound(store::FamilyPage key, const OnDamage& on_damage);

  const BackupFolder& folder_;
  store::SummaryFiles files_;
};

}  // namespace meridian::backup
