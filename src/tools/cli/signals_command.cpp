#include "alarms/entries.hpp"
#include "changes/change_client.hpp"
#include "cli/command.hpp"
#include "client/signal_meter.hpp"
#include "site/history/signals.hpp"
#include "tables/text.hpp"

namespace meridian::cli::signals_command {
namespace {

int show_signals(const std::string& folder) {
  const site::SitePtr site = changes::open_current_site(folder);
  const grid::ModelPtr model = site->model_at(site::slot_for_commands(*site, wall_clock()));
  fmt::print("{}", grid::write_signals(site::signals_of(*site), model->network));
  for (const std::string& name : site::orphaned_signals(*site, model->network))
    fmt::print(stderr, "The model lacks the equipment of {}, so it has no value.\n", tables::excerpt(name));
  return 0;
}

int set_signals(const std::string& folder, const std::filesystem::path& file) {
  changes::ChangeClient change_client = changes::open_change_client(folder);
  const site::SitePtr site = change_client.site();
  if (change_client.identity().role == Role::viewer) throw Error("a viewer can't change anything");
  const Slot present = site::slot_for_commands(*site, wall_clock());
  const grid::ModelPtr model = site->model_at(present);
  const std::vector<grid::Signal> wanted = grid::read_signals(read_file(file), file.string(), model->network);
  const site::SignalEdit edit = site::edit_towards(*site, wanted, model->network);
  alarms::require_no_limit_on(edit.removed, *site);
  if (!edit.put.empty() || !edit.removed.empty()) change_client.commit({{edit.action()}});
  fmt::print("Saved: the site has {} signals, of which {} are new or changed.\n", wanted.size(),
             edit.put.size());
  for (const std::string& name : edit.removed) fmt::print("Removed: {}\n", name);

  const auto plans = client::plan_signals(wanted, *model);
  for (std::size_t at = 0; at < plans.size(); ++at) {
    if (const auto& plan = plans[at]; plan && plan->cells.size() > 1)
      fmt::print(stderr, "Note: {} spans cells, so it has no summaries, and only short trends.\n",
                 tables::excerpt(wanted[at].name));
  }
  for (const site::ModelVersion& waiting : site->models.from(present).subspan(1)) {
    for (const std::string& name : site::orphaned_signals(*change_client.site(), waiting.model->network))
      fmt::print(stderr, "Note: {} loses its equipment with the model of {}.\n", tables::excerpt(name),
                 format_time(site->settings.rate.time_of(waiting.from_slot)));
  }
  return 0;
}

const Command command("signals", "Show or set the named angles, interfaces, injections and interchanges",
                      [](CLI::App& app) -> Command::Run {
                        const auto site = std::make_shared<std::string>();
                        const auto file = std::make_shared<std::filesystem::path>();
                        app.add_option("site", *site, "A site, or a user's bundle")->required();
                        app.add_option("file", *file, "signals.csv, in place of the table before");
                        return [site, file] {
                          return file->empty() ? show_signals(*site) : set_signals(*site, *file);
                        };
                      });

}  // namespace
}  // namespace meridian::cli::signals_command
