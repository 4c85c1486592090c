#include "store/write/former_routes.hpp"

#include "base/log.hpp"
#include "site/history/history.hpp"
#include "store/jobs.hpp"

namespace meridian::store {

void FormerRouteReader::read(const site::SitePtr& site, Slot oldest) {
  if (!site->history) return;
  const std::vector<site::ActivateModel> activations = site->history->models->activations_from(oldest);
  Models models;
  for (std::size_t next = 1; next < activations.size(); ++next)
    models.emplace_back(activations[next - 1].hash, activations[next].from_slot);
  if (std::exchange(models_, models) == models) return;
  run_job(
      worker_,
      [history = site->history, models] {
        FormerRoutes routes;
        for (const auto& [hash, until] : models) {
          const grid::ModelPtr model = history->models->staged_model(hash);
          for (const grid::Station& station : model->stations) {
            for (const std::string& name : station.concentrators)
              routes[{name, station.id}] = FormerRoute{station, until};
          }
        }
        return routes;
      },
      [this](Instant, Result<FormerRoutes>& routes) {
        if (!routes.value) return log::warn("frames of earlier models must wait: {}", routes.error);
        on_read_(std::move(*routes.value));
      });
}

}  // namespace meridian::store
