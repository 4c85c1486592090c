#pragma once

#include "archive/summaries/basis.hpp"
#include "store/segments/segment_store.hpp"
#include "store/summaries/summary_files.hpp"

namespace meridian::store {

inline Kind kind_of_family(Family family) {
  return family.is_of_estimates() ? Kind::estimates : Kind::frames;
}

// A site, and what one store's summaries need of it.
struct SummarySite {
  SummarySite(site::SitePtr its_site, NodeId store, WindowSet its_wiped);

  // A store that holds nothing of a window vouches for any summary. So once three disks have been lost
  // together, each is made again, which shows whether its items are still there.
  [[nodiscard]] bool predates_a_wipe(const SummaryLabel& label) const;
  [[nodiscard]] std::uint64_t print_of_wipe() const;

  // What a summary of that window must have been made from, besides blocks.
  [[nodiscard]] std::vector<std::uint64_t> prints_for(Family family, Window window, bool has_refusals) const;
  // A summary names the bans that it was made under, and whether it left out or marked no frame.
  [[nodiscard]] std::vector<std::uint64_t> prints_of_bans(Family family, bool no_ban_matters) const;
  [[nodiscard]] bool judges_alike(Family family, const SummaryLabel& label) const;  // By both.
  // Whether a key or model of its time has changed since it was made. If its frames are deleted, that is a
  // doubt.
  [[nodiscard]] bool judges_otherwise(Family family, const SummaryLabel& label) const {
    return label.table.buckets > 0 && !label.was_made_from(prints_for(family, label.window, false));
  }

  WindowSet wiped;  // The windows from before such a loss.
  site::SitePtr site;
  std::map<Family, archive::FamilyHome> homes;  // Of the families whose blocks it may hold.
  std::set<Family> usually_held;                // It is among the first three stores of one of their shards.
  archive::Basis basis;
  Window sightings_before, sightings_after;  // How far off a sighting can bear on a window's frames.
};
using SummarySitePtr = std::shared_ptr<const SummarySite>;

// Compares a store's sealed blocks with what its summaries were made from. Any thread may call. Calls block
// on the disk, unless the page is as it was when last compared.
class Holdings {
 public:
  Holdings(SegmentStore& segment_store, SummaryFiles& files) : segment_store_(segment_store), files_(files) {}

  static constexpr Window unlimited = archive::window_end;

  // A new disk has no record of what was deleted from windows that keep their other kind.
  void on_deleted_elsewhere(Kind kind, const WindowSet& windows);
  // Enters those of which it holds nothing in its own record, so that they outlast the other stores' disks.
  void inherit_deletions(Kind kind, const WindowSet& windows);

  // For each window.
  std::vector<archive::SummarySources> sources(const SummarySite& site, Family family, WindowSpan span,
                                               bool with_stations);
  // It reads at most so many windows' indexes, and counts them off. Pages that would take more are outdated.
  std::vector<archive::PageState> states(const SummarySite& site, Family family, WindowSpan span,
                                         Window& reads_left);
  // As of those comparisons: where an undoubted summary counts items of which it should hold some, and holds
  // none.
  WindowSet emptied(Family family);

 private:
  struct Prints {
    std::map<std::size_t, std::uint64_t> blocks;  // By shard.
    std::uint64_t sightings = 0;
  };
  struct OfWindow {
    ShardPrints summary;  // The catalogue's.
    std::map<Family, Prints> families;
  };

  WindowSet deleted_anywhere(Kind kind);
  // These give nothing once `reads_left` is used up.
  std::optional<Prints> prints_of(const site::Site& site, Family family, Window window, Window& reads_left);
  std::vector<archive::SummarySources> sources_of(const SummarySite& site, Family family, WindowSpan span,
                                                  Window& reads_left);
  std::optional<WindowSet> outdated_in(const SummarySite& site, Family family, const PageIndex& index,
                                       const WindowSet& expired, Window& reads_left);
  std::uint64_t print_of_page(const SummarySite& site, FamilyPage key, const WindowSet& expired);

  SegmentStore& segment_store_;
  SummaryFiles& files_;
  std::mutex mutex_;
  ByKind<WindowSet> deleted_elsewhere_;
  std::map<Family, WindowSet> emptied_;
  std::map<Window, OfWindow> known_;
  std::deque<Window> known_order_;
};

// The print of a set of blocks is the sum of these.
inline std::uint64_t print_of_block(const archive::BlockInfo& block) {
  return block.fingerprint.high * (2 * std::uint64_t{block.stream} + 1);
}

}  // namespace meridian::store
