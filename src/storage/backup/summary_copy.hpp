#pragma once

#include "backup/backup.hpp"
#include "backup/sources.hpp"

namespace meridian::backup {

// The backup keeps the summaries as a sixth keeper would. It takes only later editions than its own, so no
// loss or damage at the stores reaches it. Calls block, and throw Error.
class SummaryCopy {
 public:
  SummaryCopy(const BackupFolder& folder, SlotRate rate);

  // It leaves a damaged page alone unless the stores can replace all of it, and returns those pages' windows.
  WindowSet update(Sources& sources, const site::Site& site, const BackupOptions& options,
                   const Deleted& deleted, const Deleted& pruned);
  [[nodiscard]] std::vector<store::FamilyPage> pages_outside(const WindowSet& unkept) const;
  void prune(const WindowSet& unkept);

  // A page's tables can't be read without its index, so the backup has that twice.
  StoreCopy keep_spare_indexes(BackupFolder& folder, const BackupOptions& options);

  // These take the manifest's pages.
  std::uint64_t verify(const OnDamage& on_damage);  // Returns their size.
  void restore(const site::Site& site, NodeId store, const std::filesystem::path& folder);

 private:
  struct Offer {
    std::set<NodeId> keepers;
    std::set<std::uint64_t> prints;
    WindowSet made, undoubted;
  };

  static std::map<store::FamilyPage, Offer> ask_for_offers(Sources& sources, const site::Site& site);
  [[nodiscard]] bool replaces(const Offer& offer, store::FamilyPage key, const WindowSet& deleted,
                              const WindowSet& pruned) const;
  void fetch(Sources& sources, store::FamilyPage key, const Offer& offer, const OnDamage& on_damage);
  [[nodiscard]] std::optional<std::string> read_spare_index(store::FamilyPage key) const;
  bool has_sound_index(store::FamilyPage key);
  bool mend_index(store::FamilyPage key);
  bool is_sound(store::FamilyPage key, const OnDamage& on_damage);

  const BackupFolder& folder_;
  store::SummaryFiles files_;
  std::map<std::string, FileCopy> spares_;  // By name, as the manifest had them.
  std::set<store::FamilyPage> unmended_;
};

}  // namespace meridian::backup
