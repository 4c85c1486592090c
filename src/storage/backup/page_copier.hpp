#pragma once

#include "backup/backup.hpp"
#include "backup/sources.hpp"
#include "backup/window_copy.hpp"

namespace meridian::backup {

// Each page's or window's fingerprints, at any store and in any shard.
void add_prints(std::span<const archive::WindowSummary> summaries, std::map<Window, Prints>& prints);

// Brings a backup's pages up to date. It looks only into those whose fingerprints at the stores are new to
// it, and likewise their windows, so a run costs what has changed.
class PageCopier {
 public:
  // It also visits the windows whose receipts are new. The stores can't vouch for the `doubted`.
  PageCopier(BackupFolder& folder, Sources& sources, const site::Site& site, const BackupOptions& options,
             WindowSet with_new_receipts, WindowSet doubted, const Deleted& deleted, const Deleted& pruned)
      : folder_(folder),
        sources_(sources),
        site_(site),
        options_(options),
        with_new_receipts_(std::move(with_new_receipts)),
        doubted_(std::move(doubted)),
        deleted_(deleted.blocks),
        pruned_(pruned.blocks) {}

  // A page that the manifest lacks has run 0. Returns what the next manifest is to have.
  PageEntry copy(PageEntry page, const Prints& prints);

  // The backup may lack their latest receipts.
  [[nodiscard]] const WindowSet& unsettled() const { return unsettled_; }
  // The stores couldn't give all of these, so the next run tries again.
  [[nodiscard]] const WindowSet& unfinished() const { return unfinished_; }
  // The backup has damage in these, and the stores may not have all that it hides.
  [[nodiscard]] const WindowSet& unmended() const { return unmended_; }

 private:
  [[nodiscard]] bool prunes(WindowSpan span) const {
    return pruned_.frames.overlaps(span) || pruned_.estimates.overlaps(span);
  }
  bool may_give_up_index(WindowSpan page);
  WindowEntry copy_window(const WindowEntry& before, const Prints& prints);
  bool copy_receipt(Window window, WindowCopy& copy);
  std::optional<bool> copy_blocks(Window window, WindowCopy& copy);
  bool meets_receipt(Window window, WindowCopy& copy);
  bool is_all_at_stores(Window window);

  BackupFolder& folder_;
  Sources& sources_;
  const site::Site& site_;
  const BackupOptions& options_;
  WindowSet with_new_receipts_;
  WindowSet doubted_;
  store::ByKind<WindowSet> deleted_;  // When it last asked.
  store::ByKind<WindowSet> pruned_;
  WindowSet unsettled_;
  WindowSet unfinished_;
  WindowSet unmended_;
};

}  // namespace meridian::backup
