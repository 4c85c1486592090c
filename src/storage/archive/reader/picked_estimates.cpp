#include "archive/reader/picked_estimates.hpp"

#include "site/history/history.hpp"

namespace meridian::archive {

Completeness read_picks(ArchiveReader& reader, SlotRange range, const Picks& picks, Versions versions,
                        const OnPicked& visit) {
  const site::Site& site = *reader.site();
  std::set<CellId> cells;
  std::ignore = site.any_model_between(range.from, range.until, [&](const grid::Model& model) {
    cells.merge(cells_of(picks, model));
    return false;
  });
  if (cells.empty()) return {};

  BusPicker picker(picks);
  bool lacks_a_model = false;
  const Slot early_cells_before = site::first_slot_under(site, site::Release::v0_3);
  const auto visit_one = [&](const Block& block) {
    const CellId cell = cell_of(block.key().stream);
    const Item item = block[versions == Versions::first ? 0 : block.size() - 1];
    if (versions == Versions::first && item.tag != 1) return;
    // In release 0.2 a new cell saved estimates from before its model held, which no subscriber got.
    if (cell > 1 && item.slot < early_cells_before && cell > site.model_at(item.slot)->cells.count()) return;
    const auto [estimate, plan] = picker.read(site, cell, item, site::Search::thorough);
    plan ? visit(item.slot, static_cast<std::uint32_t>(item.tag), estimate, plan)
         : void(lacks_a_model = true);
  };
  Completeness completeness = reader.read_estimate_blocks(range, visit_one, cells, &picks);
  if (lacks_a_model) completeness.doubts.insert("the site's history lacks the model of some estimates");
  return completeness;
}

}  // namespace meridian::archive
