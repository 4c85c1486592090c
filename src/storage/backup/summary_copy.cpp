#include "backup/summary_copy.hpp"

#include "archive/summaries/currency.hpp"
#include "site/retention.hpp"
#include "store/summaries/fetch.hpp"
#include "store/unusable_files.hpp"

namespace meridian::backup {

using store::FamilyPage;
using store::PageHead;

namespace {

// A bad sector leaves zeros, and so costs only the tables that it is in.
void copy_what_can_be_read(Disk& from, const std::string& name, Disk& to) {
  constexpr std::uint64_t part_bytes = 64 << 10;
  const std::shared_ptr<File> source = store::unless_unusable([&] { return from.open(name); });
  if (!source) return;
  const std::shared_ptr<File> copy = to.create(name);
  const std::uint64_t size = store::unless_unusable([&] { return source->size(); });
  for (std::uint64_t offset = 0; offset < size; offset += part_bytes) {
    Bytes part(std::min(part_bytes, size - offset));
    store::unless_unusable([&] { source->read_at(offset, part); });
    copy->write_at(offset, part);
  }
}

}  // namespace

SummaryCopy::SummaryCopy(const BackupFolder& folder, SlotRate rate)
    : folder_(folder), files_(folder.disk(), rate, store::SummaryFiles::Tail::kept) {
  files_.open();
  for (const StoreCopy& store : folder.manifest().stores) {
    if (store.name != StoreCopy::spare_indexes) continue;
    for (const FileCopy& file : store.side_files) spares_[file.source.name] = file;
  }
}

WindowSet SummaryCopy::update(Sources& sources, const site::Site& site, const BackupOptions& options,
                              const Deleted& deleted, const Deleted& pruned) {
  std::map<FamilyPage, Offer> offers = ask_for_offers(sources, site);
  const std::set<FamilyPage> had(folder_.manifest().summaries.begin(), folder_.manifest().summaries.end());
  for (const FamilyPage key : had) offers.try_emplace(key);
  WindowSet unmended;
  for (const auto& [key, offer] : offers) {
    const std::optional<PageHead> head = files_.head(key);
    bool differs = offer.prints.size() > offer.prints.count(head.value_or(PageHead{}).state.print);
    if (had.contains(key) && (options.mends || differs || !head) && !is_sound(key, options.on_damage) &&
        !mend_index(key)) {
      if (!replaces(offer, key, deleted.summaries, pruned.summaries)) {
        unmended_.insert(key);
        unmended.add(key.span());
        continue;
      }
      files_.give_up_unreadable(key);
      differs = true;
    }
    if (differs) fetch(sources, key, offer, options.on_damage);
  }
  return unmended;
}

std::map<FamilyPage, SummaryCopy::Offer> SummaryCopy::ask_for_offers(Sources& sources,
                                                                     const site::Site& site) {
  std::map<FamilyPage, Offer> offers;
  for (const archive::Family family : archive::Family::all_of(site)) {
    const archive::FamilyHome home(family, site);
    std::map<NodeId, Bytes> requests;
    for (const NodeId keeper : archive::possible_holders(site.shards[home.own_shard]))
      requests[keeper] = encode(archive::AskSummaryStates{0, family, {home.windows}});
    const auto replies = sources.ask<archive::SummaryStates>(requests);
    if (site::RetentionTimes(site.settings).summaries_outlast_any() &&
        !archive::include_all_saved_summaries(replies, site.shards[home.own_shard]))
      throw Error(
          "fewer than three stores that have all the summaries answer, so the backup stays as it was");
    for (const auto& [keeper, states] : replies) {
      for (const archive::PageState& state : states.pages) {
        Offer& offer = offers[{family, state.page}];
        offer.keepers.insert(keeper);
        offer.prints.insert(state.print);
        offer.made.add(WindowSet(state.made));
        offer.undoubted.add(WindowSet(state.made).without(WindowSet(state.doubted)));
      }
    }
  }
  return offers;
}

bool SummaryCopy::replaces(const Offer& offer, FamilyPage key, const WindowSet& deleted,
                           const WindowSet& pruned) const {
  // Without its head, the page may have had any summary that the stores ever made.
  WindowSet made = deleted.shared_with(WindowSet(key.span())), doubted;
  made.add(offer.made);
  if (const std::optional<PageHead> head = files_.head(key)) {
    made = WindowSet(head->state.made);
    doubted = WindowSet(head->state.doubted);
  } else if (made.empty()) {
    return false;
  }
  made = made.without(pruned);
  return made.without(offer.made).empty() && made.without(doubted).without(offer.undoubted).empty();
}

void SummaryCopy::fetch(Sources& sources, FamilyPage key, const Offer& offer, const OnDamage& on_damage) {
  store::fetch_later_editions(std::bind_front(&Sources::exchange, &sources), offer.keepers, key, true, {},
                              files_);
  try {
    files_.add_up(key, {});  // Or five restored stores would have to, before they had caught up.
  } catch (const Malformed&) {
    is_sound(key, on_damage);
  }
  if (const std::optional<PageHead> head = files_.head(key)) files_.note_comparison(key.family, *head, true);
  files_.save_head(key);
}

std::vector<FamilyPage> SummaryCopy::pages_outside(const WindowSet& unkept) const {
  std::vector<FamilyPage> pages = files_.pages();
  std::erase_if(pages, [&](FamilyPage key) {
    return WindowSet(files_.head(key).value_or(PageHead{}).state.made).without(unkept).empty();
  });
  for (const FamilyPage key : unmended_) {
    if (!files_.head(key)) pages.push_back(key);
  }
  return pages;
}

void SummaryCopy::prune(const WindowSet& unkept) {
  for (const FamilyPage key : files_.pages()) {
    if (unmended_.contains(key)) continue;
    if (!WindowSet(files_.head(key).value_or(PageHead{}).state.made).shared_with(unkept).empty())
      files_.remove(key, unkept);
  }
}

StoreCopy SummaryCopy::keep_spare_indexes(BackupFolder& folder, const BackupOptions& options) {
  StoreCopy kept{StoreCopy::spare_indexes};
  std::set<FamilyPage> pages = unmended_;
  std::ranges::copy(files_.pages(), std::inserter(pages, pages.end()));
  for (const FamilyPage key : pages) {
    const std::string name = files_.names_of(key).front();
    const std::uint64_t serial = files_.head(key).value_or(PageHead{}).serial;
    if ((options.mends || !spares_.contains(name) || spares_.at(name).source.identity != serial) &&
        has_sound_index(key)) {
      spares_[name] = folder.put_file(name, as_bytes(read_file(folder.path() / name)));
      spares_[name].source.identity = serial;
    }
    if (spares_.contains(name)) kept.side_files.push_back(spares_.at(name));
  }
  return kept;
}

bool SummaryCopy::has_sound_index(FamilyPage key) {
  return store::unless_unusable([&] { return !files_.load_index(key).labels.empty(); });
}

std::optional<std::string> SummaryCopy::read_spare_index(FamilyPage key) const {
  const auto spare = spares_.find(files_.names_of(key).front());
  std::string content;
  if (spare == spares_.end() || !folder_.read_file(
                                    spare->second, Copies::one, "", [](const std::string&) {},
                                    [&](ByteView piece) { content += as_text(piece); }))
    return std::nullopt;
  return content;
}

// A run that was cut short may have changed the page since the spare was made. The spare then replaces no
// file.
bool SummaryCopy::mend_index(FamilyPage key) {
  const std::string name = files_.names_of(key).front();
  const std::optional<std::string> spare = has_sound_index(key) ? std::nullopt : read_spare_index(key);
  if (!spare || (std::filesystem::exists(folder_.path() / name) &&
                 spares_.at(name).source.identity != files_.head(key).value_or(PageHead{}).serial))
    return false;
  std::filesystem::create_directories((folder_.path() / name).parent_path());
  folder_.disk().replace_whole(name, as_bytes(*spare));
  files_.open();
  return is_sound(key, [](const std::string&) {});
}

bool SummaryCopy::is_sound(FamilyPage key, const OnDamage& on_damage) {
  std::optional<std::string> file = files_.names_of(key).front();
  store::unless_unusable([&] { file = files_.damaged_file(key); });
  if (file) {
    on_damage(fmt::format("{} is damaged or missing. It holds summaries {}.", *file,
                          folder_.manifest().times_of(key.span())));
  }
  return !file;
}

std::uint64_t SummaryCopy::verify(const OnDamage& on_damage) {
  for (const FamilyPage key : folder_.manifest().summaries) is_sound(key, on_damage);
  return files_.bytes();
}

// The store finds any damage as it would its own. One that keeps only the labels fetches those when it
// starts.
void SummaryCopy::restore(const site::Site& site, NodeId store, const std::filesystem::path& folder) {
  std::set<archive::Family> kept;
  for (const archive::Family family : archive::Family::all_of(site)) {
    if (std::ranges::count(archive::FamilyHome(family, site).keepers, store) > 0) kept.insert(family);
  }
  for (const FamilyPage key : folder_.manifest().summaries) {
    if (!kept.contains(key.family)) continue;
    // Only the index tells which file has the tables.
    const std::filesystem::path index = files_.names_of(key).front(), page = folder / index.parent_path();
    std::filesystem::create_directories(page);
    std::error_code missing;
    for (const std::filesystem::path& file :
         std::filesystem::directory_iterator(folder_.path() / index.parent_path(), missing)) {
      if (file.extension() != ".tables" || file.stem().stem() != index.stem()) continue;
      copy_what_can_be_read(folder_.disk(), index.parent_path() / file.filename(), *open_disk(folder));
    }
    if (const auto content = has_sound_index(key) ? read_file(folder_.path() / index) : read_spare_index(key))
      write_file(folder / index, *content);
  }
}

}  // namespace meridian::backup
