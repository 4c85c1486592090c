#include "backup/summary_copy.hpp"

#include "archive/summaries/currency.hpp"
#include "site/retention.hpp"
#include "store/summaries/fetch.hpp"

namespace meridian::backup {

using store::FamilyPage;
using store::PageHead;

SummaryCopy::SummaryCopy(const BackupFolder& folder, SlotRate rate)
    : folder_(folder), files_(folder.disk(), rate) {
  files_.open();
}

void SummaryCopy::update(Sources& sources, const site::Site& site, const BackupOptions& options) {
  for (const FamilyPage key : folder_.manifest().summaries) {
    if ((options.mends || !files_.head(key)) && !is_sound(key, options.on_damage)) files_.drop_damage(key);
  }
  for (const archive::Family family : archive::Family::all_of(site))
    update(sources, site, family, options.on_damage);
}

void SummaryCopy::update(Sources& sources, const site::Site& site, archive::Family family,
                         const OnDamage& on_damage) {
  const archive::FamilyHome home(family, site);
  std::map<NodeId, Bytes> requests;
  for (const NodeId keeper : archive::possible_holders(site.shards[home.own_shard]))
    requests[keeper] = encode(archive::AskSummaryStates{0, family, {home.windows}});
  const auto replies = sources.ask<archive::SummaryStates>(requests);
  if (site::RetentionTimes(site.settings).summaries_outlast_any() &&
      !archive::include_all_saved_summaries(replies, site.shards[home.own_shard]))
    throw Error("fewer than three stores that have all the summaries answer, so the backup stays as it was");

  std::map<FamilyPage, std::set<NodeId>> differing;
  for (const auto& [keeper, states] : replies) {
    for (const archive::PageState& state : states.pages) {
      const FamilyPage key{family, state.page};
      if (state.print != files_.head(key).value_or(PageHead{}).state.print) differing[key].insert(keeper);
    }
  }
  for (const auto& [key, keepers] : differing) {
    store::fetch_later_editions(std::bind_front(&Sources::exchange, &sources), keepers, key, true, {},
                                files_);
    try {
      files_.add_up(key, {});  // Or five restored stores would have to, before they had caught up.
    } catch (const Malformed&) {
      is_sound(key, on_damage);
    }
    if (const std::optional<PageHead> head = files_.head(key)) files_.note_comparison(family, *head);
    files_.save_head(key);
  }
}

std::vector<FamilyPage> SummaryCopy::pages_outside(const WindowSet& unkept) const {
  std::vector<FamilyPage> pages = files_.pages();
  std::erase_if(pages, [&](FamilyPage key) {
    return WindowSet(files_.head(key).value_or(PageHead{}).state.made).without(unkept).empty();
  });
  return pages;
}

void SummaryCopy::prune(const WindowSet& unkept) {
  for (const FamilyPage key : files_.pages()) {
    if (!WindowSet(files_.head(key).value_or(PageHead{}).state.made).shared_with(unkept).empty())
      files_.remove(key, unkept);
  }
}

bool SummaryCopy::is_sound(FamilyPage key, const OnDamage& on_damage) {
  const std::optional<std::string> file = files_.damaged_file(key);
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
    for (const std::string& name : files_.names_of(key)) {
      if (!std::filesystem::exists(folder_.path() / name)) continue;
      std::filesystem::create_directories((folder / name).parent_path());
      std::filesystem::copy_file(folder_.path() / name, folder / name);
      std::filesystem::permissions(folder / name, std::filesystem::perms::owner_write,
                                   std::filesystem::perm_options::add);
    }
  }
}

}  // namespace meridian::backup
