#include "client/nominal_frequency.hpp"

#include <ranges>

namespace meridian::client {

grid::ModelPtr NominalFrequency::fit(const grid::ModelPtr& model,
                                     std::span<const wire::AreaFrequency> areas) {
  using enum estimation::BusStatus;
  constexpr double offset_max_hz = 2;
  // Where any station signs, no unsigned one has a say.
  const auto worst = std::ranges::any_of(model->stations, &grid::Station::is_signed) ? anchored : unchecked;
  auto heard =
      areas | std::views::filter([&](const wire::AreaFrequency& area) { return area.status <= worst; });
  for (const double hz : {50, 60}) {
    const auto is_near = [&](const wire::AreaFrequency& area) {
      return std::abs(area.hz - hz) < offset_max_hz;
    };
    if (!heard.empty() && std::ranges::all_of(heard, is_near)) shown_hz_ = hz;
  }
  if (!shown_hz_ || *shown_hz_ == model->network.nominal_hz) return model;
  if (std::exchange(copied_, model->hash) != model->hash || copy_->network.nominal_hz != *shown_hz_) {
    grid::Model draft = *model;
    draft.network.nominal_hz = *shown_hz_;
    copy_ = grid::seal(std::move(draft));
  }
  return copy_;
}

}  // namespace meridian::client
