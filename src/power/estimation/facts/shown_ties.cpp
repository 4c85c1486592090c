#include "estimation/facts/shown_ties.hpp"

#include "estimation/topology/branch_states.hpp"

namespace meridian::estimation {

ShownTies::ShownTies(const Layout& layout) : layout_(layout), ways_(layout.bus_count) {
  for (const BranchModel& branch : layout.branches) transformers_.push_back(branch.transformer ? 1 : 0);
}

void ShownTies::update(const Selection& selection, std::span<const Complex> values_pu,
                       std::span<const ChannelIndex> small_currents) {
  prefetch_entries(small_currents, values_pu, layout_.idle_models);
  selection.mark_in_use(telling_);
  idle_.clear();
  for (const ChannelIndex channel : small_currents) {
    if (!selection.in_use(channel) || flow_at(layout_, selection, values_pu, channel) == Flow::flowing)
      continue;
    telling_[channel] = 0;
    idle_.push_back(layout_.places[channel]);
  }
  mark_places(layout_, telling_, shown_);

  const std::span<std::uint8_t> shown = shown_;
  const std::span<std::uint8_t> ways = ways_;
  std::ranges::transform(shown.subspan(transformers_.size()), ways.begin(),
                         [](int is_read) { return 2 * is_read; });
  for (BranchIndex branch = 0; branch < std::ssize(transformers_); ++branch) {
    shown[branch] &= selection.closed(branch) ? 1 : 0;
    const int added = shown[branch] << transformers_[branch];
    const auto [from, to] = layout_.rows->ends_of(branch);
    ways[from] = std::min(ways[from] + added, 2);
    ways[to] = std::min(ways[to] + added, 2);
  }
  std::erase_if(idle_, [&](BranchIndex branch) { return !selection.closed(branch) || carries_flow(branch); });
  std::ranges::sort(idle_);
  idle_.erase(std::unique(idle_.begin(), idle_.end()), idle_.end());
}

}  // namespace meridian::estimation
