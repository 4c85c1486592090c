#pragma once

#include <atomic>
#include <mutex>

#include "archive/summaries/messages.hpp"
#include "store/summaries/table.hpp"

namespace meridian::store {

using archive::Family;
using archive::Window;
using archive::WindowSet;
using archive::WindowSpan;

// One window's summary. Only these travel between stores: each adds up the wider ones for itself.
struct SummaryLabel {
  Window window = 0;
  archive::Edition edition;
  bool is_doubted = false;
  bool has_refusals = false;           // Frames that another key might prove.
  std::vector<std::uint64_t> sources;  // Prints of all that it was made from, increasing.
  TablePlace table;
  MERIDIAN_FIELDS(window, edition, is_doubted, has_refusals, sources, table)

  // Of a window in which no store had anything. It takes no room.
  static SummaryLabel blank(Window window);
  [[nodiscard]] bool lacks_table() const { return table.buckets > 0 && table.size == 0; }
  [[nodiscard]] bool was_made_from(std::span<const std::uint64_t> prints) const {
    return std::ranges::all_of(prints,
                               [&](auto print) { return std::ranges::binary_search(sources, print); });
  }
};

struct LabelledTable {
  SummaryLabel label;
  Bytes table;  // Empty at a store that keeps only labels.
  MERIDIAN_FIELDS(label, table)
};

struct FamilyPage {
  Family family;
  Window page = 0;
  MERIDIAN_FIELDS(family, page)
  auto operator<=>(const FamilyPage&) const = default;

  [[nodiscard]] WindowSpan span() const { return {page, page + archive::page_windows}; }
};

// All that a long query needs of a page, and all that stays in memory.
struct PageHead {
  std::uint64_t serial = 0;      // It tells its index from any other.
  std::uint32_t generation = 0;  // Of its file of tables.
  std::uint64_t table_bytes = 0, index_bytes = 0;
  bool has_all_tables = true;
  TablePlace widest;
  archive::PageState state;
  std::uint64_t compared_with = 0;  // A print of the holdings for which `state.outdated` is right.
  MERIDIAN_FIELDS(serial, generation, table_bytes, index_bytes, has_all_tables, widest, state, compared_with)
};

struct PageIndex {
  PageHead head;
  std::vector<SummaryLabel> labels;                                                  // By window.
  std::vector<TablePlace> wider = std::vector<TablePlace>(archive::summary_fanout);  // By eighth of the page.
  MERIDIAN_FIELDS(head, labels, wider)

  [[nodiscard]] const SummaryLabel* find(Window window) const;
  std::vector<TablePlace*> tables();
  void forget_sums_of(Window window);
};

// A store's summaries. Each family has, for each page, a file that tables are appended to, and an index that
// is replaced once they are synced. Calls block on the disk and may throw Error, but no lock is held
// meanwhile. Any number of threads may read, and one may change.
class SummaryFiles {
 public:
  // What lies past the tables that an index names. In a store, a failed write has left it. In a backup, it
  // may be the tables of a later copy that has the file by a hard link.
  enum class Tail : std::uint8_t { reused, kept };

  SummaryFiles(Disk& disk, SlotRate rate, Tail tail = Tail::reused) : disk_(disk), rate_(rate), tail_(tail) {}

  // These don't block.
  [[nodiscard]] bool is_open() const { return is_open_; }
  [[nodiscard]] std::uint64_t bytes() const { return bytes_; }
  [[nodiscard]] std::vector<PageHead> heads(Family family, WindowSpan span) const;
  [[nodiscard]] std::optional<PageHead> head(FamilyPage key) const;
  [[nodiscard]] std::vector<FamilyPage> pages() const;
  [[nodiscard]] std::array<std::string, 2> names_of(FamilyPage key) const;  // Its index, and its tables.
  [[nodiscard]] WindowSet unreadable_pages(Family family) const;
  std::set<Window> take_changed_pages();
  // Three machines have the page's editions with that print.
  void note_on_three(FamilyPage key, std::uint64_t print, const WindowSet& windows);
  WindowSet on_three(FamilyPage key, std::uint64_t print);
  [[nodiscard]] WindowSet on_three(Family family);

  std::shared_ptr<const PageIndex> index(FamilyPage key);
  PageIndex load_index(FamilyPage key);  // From the disk. Empty if it is missing or damaged.
  // It throws unless it has every window.
  void read(const archive::ReadSummaries& request, WindowSpan span,
            const std::function<void(archive::SummaryParts::Part)>& visit);
  Bytes table_of(FamilyPage key, const PageIndex& index, const SummaryLabel& label);
  archive::Sheet sheet_of(FamilyPage key, const PageIndex& index, const SummaryLabel& label);
  std::optional<std::string> damaged_file(FamilyPage key);  // It reads the whole page.
  // Keeps `outdated` and `compared_with`, unless the page has changed.
  void note_comparison(Family family, const PageHead& head, bool may_be_saved);

  // Changing.
  void open();
  void put(FamilyPage key, std::span<const LabelledTable> summaries);  // Durable on return.
  void remove(FamilyPage key, const WindowSet& windows);
  // Makes the wider summaries that are missing, but for those that are about to change.
  void add_up(FamilyPage key, const WindowSet& changing);
  void save_head(FamilyPage key);  // It spares the next start the index, and the comparison.
  // Checks some tables, each call the next, and drops the damaged. Returns the cost in bytes.
  std::uint64_t scrub(std::uint64_t random);
  // Tries the whole page again, if it couldn't be read. Nothing of such a page is dropped or overwritten.
  bool stays_unreadable(FamilyPage key);
  void give_up_unreadable(FamilyPage key);  // Once it is known that others can replace it.

 private:
  class PageReader;
  enum class Unreadable : std::uint8_t { throws, is_damaged };
  using Edit = std::function<void(PageIndex&, File&)>;

  // A page that fails is the next to be scrubbed.
  void use_tables(FamilyPage key, std::uint32_t generation, const std::function<void(File&)>& use);
  void change(FamilyPage key, const Edit& edit);
  void write_page(FamilyPage key, PageIndex next, const Edit& edit);
  // Goes on from `next_table`, which is 0 again after the last. Returns the cost.
  std::uint64_t check(FamilyPage key, std::size_t& next_table, std::uint64_t cost_max, Unreadable unreadable);
  void check_whole(FamilyPage key, Unreadable unreadable);
  void note_unreadable(FamilyPage key);
  [[nodiscard]] bool is_unreadable(FamilyPage key) const;
  void compact(FamilyPage key, PageIndex& index, File& tables);
  void publish(FamilyPage key, PageIndex index);
  void suspect(FamilyPage key);

  Disk& disk_;
  SlotRate rate_;
  Tail tail_;
  std::atomic<bool> is_open_{false};
  std::atomic<std::uint64_t> bytes_{0};
  std::optional<FamilyPage> scrubbing_;
  std::size_t tables_scrubbed_ = 0;

  mutable std::mutex mutex_;
  std::map<FamilyPage, PageHead> heads_;
  std::deque<std::pair<FamilyPage, std::shared_ptr<const PageIndex>>> indexes_;  // The last used.
  std::set<Window> changed_pages_;
  std::map<Family, WindowSet> on_three_;
  std::set<FamilyPage> unsaved_heads_, unsavable_heads_, suspects_, unreadable_;
};

}  // namespace meridian::store
