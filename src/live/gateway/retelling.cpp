#include "gateway/retelling.hpp"

#include "site/history/history.hpp"

namespace meridian::gateway {

bool Retelling::add(ByteView record) {
  const wire::EstimateRecord head = wire::decode_without_buses(record);
  if (!held_.empty() && held_.front().first.slot != head.slot) finish();
  if (head.cell > 1 && head.cell > cells_at(head.slot)) return true;
  if (!model_ || model_->hash != head.model)
    model_ = site_.find_model(head.model, head.slot, head.lineage, site::Search::thorough);
  if (!model_) {
    finish();
    return false;
  }
  if (!wants(head.cell, model_)) return true;
  held_.emplace_back(make_delivery(wire::decode_estimate(record, *model_), sha256(record), *model_, site_),
                     model_);
  if (site_.cell_count() == 1 && model_->cells.count() == 1) finish();
  return true;
}

bool Retelling::wants(CellId cell, const grid::ModelPtr& model) {
  if (!cells_under_) return true;
  const auto [cells, is_new] = wanted_.try_emplace(model->hash);
  if (is_new) cells->second = cells_under_(model);
  return cells->second.empty() || std::ranges::count(cells->second, cell) > 0;
}

// In release 0.2 a new cell saved estimates from before its model held, beside the ones that subscribers got.
CellId Retelling::cells_at(Slot slot) {
  if (!site_.history || slot >= site_.models.front().from_slot)
    return site_.ready_model_at(slot)->cells.count();
  const site::ModelHistory& models = *site_.history->models;
  const Digest hash = models.activations_from(slot).front().hash;
  const auto [count, is_new] = cell_counts_.try_emplace(hash);
  if (is_new) count->second = models.staged_model(hash)->cells.count();
  return count->second;
}

// A record of first versions accounts for every cell.
client::Estimate Retelling::join(std::vector<client::Estimate> parts, const grid::ModelPtr& model,
                                 const char* why_absent) {
  std::vector<client::CellOutcome> absent;
  for (CellId cell = 1; cell <= model->cells.count(); ++cell) {
    if (wants(cell, model) && std::ranges::count(parts, cell, &client::Estimate::first_cell) == 0)
      absent.push_back({.cell = cell, .by = "archive", .skip_reason = why_absent});
  }
  return joiner_.join(std::move(parts), std::move(absent));
}

void Retelling::finish() {
  auto held = std::exchange(held_, {});
  std::ranges::sort(held, {},
                    [](const auto& one) { return std::pair(one.first.version, one.first.first_cell()); });
  std::vector<client::Estimate> firsts;
  std::vector<decltype(held)::pointer> later;
  for (auto& one : held) {
    const bool fits = one.first.version == 1 && one.second->hash == held.front().second->hash;
    if (one.first.version == 1) firsts.push_back(fits ? std::move(one.first) : one.first);
    if (!fits) later.push_back(&one);
  }
  if (!firsts.empty()) {
    const grid::ModelPtr& model = held.front().second;
    visit_(join(std::move(firsts), model, "the archive has no estimate"), model);
  }
  for (auto* one : later) {
    auto& [estimate, model] = *one;
    if (estimate.version == 1) {
      estimate.mark = wire::Mark::late;
      estimate = join({std::move(estimate)}, model, client::model_changed);
    }
    visit_(estimate, model);
  }
}

}  // namespace meridian::gateway
