#include <thread>

#include "alarms/entries.hpp"
#include "archive/reader/reader.hpp"
#include "cli/change_options.hpp"
#include "cli/model_folder.hpp"
#include "grid/equipment/equipment.hpp"
#include "operations/models/model_changes.hpp"
#include "operations/models/model_difference.hpp"
#include "operations/models/shadow.hpp"
#include "site/folder.hpp"
#include "site/history/orders.hpp"
#include "site/history/signals.hpp"
#include "site/named.hpp"
#include "tables/text.hpp"

namespace meridian::cli::model_command {
namespace {

namespace fs = std::filesystem;

struct Options : ChangeOptions {
  fs::path files;
  std::string model;
  std::string at;
  double seconds = 5;
  bool force = false;
  grid::TableFiles tables;
  std::vector<std::string> stations;
};

grid::ModelPtr model_named(const site::Site& site, const std::string& folder_or_name) {
  if (fs::is_directory(folder_or_name)) return operations::read_candidate(site, folder_or_name);
  return site.history->models->staged_model(operations::find_staged(site, folder_or_name).hash);
}

void print_difference(const site::Site& site, const grid::Model& model, std::size_t lines_max) {
  const auto lines = operations::model_difference(*operations::active_model(site), model);
  for (const std::string& line : std::span(lines).first(std::min(lines.size(), lines_max))) print_line(line);
  fmt::print("The model {} is valid, and has {} differences from the active one.\n",
             site::abbreviate(model.hash), lines.size());
}

void print_aside(const std::string& line) { fmt::print(stderr, "{}\n", line); }

void print_effect(const changes::ChangeClient& change_client, Slot from_slot) {
  const site::Site& site = *change_client.site();
  fmt::print("Saved: estimates use the model {} from {}.\n", site::abbreviate(site.model_at(from_slot)->hash),
             format_time(site.settings.rate.time_of(from_slot)));
  std::ranges::for_each(operations::describe_waiting_models(site, from_slot), print_aside);
}

void export_model(const Options& options) {
  const site::SitePtr site = changes::open_current_site(options.folder);
  if (fs::exists(options.files) && !fs::is_empty(options.files))
    throw Error("{} is not empty", options.files.string());
  const grid::ModelPtr model =
      options.model.empty() ? operations::active_model(*site) : model_named(*site, options.model);
  write_model_folder(options.files, *model);
  fmt::print("Wrote the model {} to {}.\n", site::abbreviate(model->hash), options.files.string());
}

void list_models(const Options& options) {
  const site::SitePtr site = changes::open_current_site(options.folder);
  const SlotRate rate = site->settings.rate;
  const auto activations = site->history->models->activations_from(0);
  for (const site::StageModel& staged : site->history->models->staged()) {
    std::string state = "staged";
    for (std::size_t i = 0; i < activations.size(); ++i) {
      if (activations[i].hash != staged.hash) continue;
      const bool last = i + 1 == activations.size();
      state = last ? "active" + (i == 0 ? "" : " from " + format_time(rate.time_of(activations[i].from_slot)))
                   : "active until " + format_time(rate.time_of(activations[i + 1].from_slot));
    }
    fmt::print("{}  {:<28} {}\n", site::abbreviate(staged.hash), staged.name, state);
  }
  const Slot present = site::slot_for_commands(*site, wall_clock());
  std::vector<std::string> printed;
  const site::ModelHistory& models = *site->history->models;
  std::set<Slot> slots;
  for (const site::ModelVersion& version : site->models.from(present))
    slots.insert(std::max(present, version.from_slot));
  for (const Slot slot : models.order_slots(present, std::numeric_limits<Slot>::max())) slots.insert(slot);
  for (const Slot slot : slots) {
    const grid::ModelPtr model = site->model_at(slot);
    auto settings =
        operations::model_difference(*operations::staged_at(*site, slot), *model_as_ordered(*site, slot));
    std::ranges::move(models.idle_settings(slot), std::back_inserter(settings));
    for (const grid::Position& order : models.orders_at(slot, *model)) {
      if (order.device != grid::Device::switch_) continue;
      const grid::Label& label = model->network.equipment->switches[order.index].label;
      settings.push_back(
          fmt::format("~ switch {} ({}): {}", label.name, label.id, order.is_closed() ? "closed" : "open"));
    }
    if (std::exchange(printed, settings) == settings) continue;
    if (slot > present) fmt::print("From {}: ", format_time(rate.time_of(slot)));
    fmt::print("With {} switches and taps it is {}{}\n", settings.empty() ? "no" : "these",
               site::abbreviate(model->hash), settings.empty() ? "." : ":");
    for (const std::string& line : settings) print_line(line);
  }
}

// What to say of the limits that have their equipment in the active model, and would lose it in this one.
std::optional<std::string> note_on_orphans(const site::Site& site, const grid::Model& model) {
  const std::optional<alarms::StoredLimits> limits = alarms::limits_in(site);
  if (!limits) return std::nullopt;
  analytics::AlarmTable table = limits->read();
  std::set<std::string> orphans = table.find_names_in(model.network);
  for (const std::string& name : table.find_names_in(operations::active_model(site)->network))
    orphans.erase(name);
  if (orphans.empty()) return std::nullopt;
  return fmt::format(
      "that model lacks the equipment of the alarm limit {}{}, or has its name on other equipment",
      tables::excerpt(*orphans.begin()),
      orphans.size() > 1 ? fmt::format(" and of {} more", orphans.size() - 1) : "");
}

// The same for signals.
std::optional<std::string> note_on_orphaned_signals(const site::Site& site, const grid::Model& model) {
  const std::vector<grid::Signal> signals = site::signals_of(site);
  if (signals.empty()) return std::nullopt;
  for (const grid::Signal& signal : signals) {
    if (signal.kind != grid::SignalKind::interchange) continue;
    if (const auto area =
            grid::renumbered_area(signal.area, operations::active_model(site)->network, model.network))
      return fmt::format(
          "that model has most buses of area {} in area {}, and the signal {} goes by the number",
          signal.area, *area, tables::excerpt(signal.name));
  }
  std::set<std::string> orphans = site::orphaned_signals(site, model.network);
  for (const std::string& name : site::orphaned_signals(site, operations::active_model(site)->network))
    orphans.erase(name);
  if (orphans.empty()) return std::nullopt;
  return fmt::format("that model lacks the equipment of the signal {}{}", tables::excerpt(*orphans.begin()),
                     orphans.size() > 1 ? fmt::format(" and of {} more", orphans.size() - 1) : "");
}

void require_no_orphans(const site::Site& site, const grid::Model& model) {
  if (const auto note = note_on_orphaned_signals(site, model))
    throw Error("nothing was changed: {}. First change or remove it with `meridian signals`", *note);
  if (const auto note = note_on_orphans(site, model))
    throw Error(
        "nothing was changed: {}. First name it as both models do, or remove it, with `meridian alarms`",
        *note);
}

void stage(const Options& options) {
  changes::ChangeClient change_client = changes::open_change_client(options.folder);
  const grid::ModelPtr model = operations::read_candidate(*change_client.site(), options.files);
  print_difference(*change_client.site(), *model, 20);
  require_no_orphans(*change_client.site(), *model);
  operations::stage_model(change_client, *model, options.model, options.note);
  fmt::print("Staged as {}. Next: `meridian model shadow`, then `meridian model activate`.\n", options.model);
}

void shadow(const Options& options) {
  const site::SitePtr site = changes::open_change_client(options.folder).site();
  const grid::ModelPtr model = model_named(*site, options.model);
  const Instant from = optional_time(options.at).value_or(wall_clock());
  const Instant until = from + from_seconds(options.seconds);
  std::this_thread::sleep_until(until + site->settings.deadline);
  const auto report =
      operations::try_in_shadow(site, model, archive::slots_between(site->settings.rate, from, until));
  print_line(operations::format_report(report));
  if (report.fits_worse()) throw Error("the frames fit the candidate worse than the active model");
  print_line("The frames fit the candidate at least as well as the active model.");
}

std::optional<Instant> time_of_model(const site::Site& site, const Options& options) {
  const std::optional<Instant> at = optional_time(options.at);
  if (const auto due = at ? std::nullopt : site::scheduled_before_commands(site, wall_clock())) {
    throw Error(
        "nothing was changed, as this would overrule the model that comes at {}; run it again after that, or "
        "give --at",
        format_time(site.settings.rate.time_of(*due)));
  }
  return at;
}

void activate(const Options& options) {
  changes::ChangeClient change_client = changes::open_change_client(options.folder);
  const Digest hash = operations::find_staged(*change_client.site(), options.model).hash;
  require_no_orphans(*change_client.site(), *change_client.site()->history->models->staged_model(hash));
  print_effect(change_client,
               operations::activate_model(change_client, hash, time_of_model(*change_client.site(), options),
                                          options.note, options.force));
}

void roll_back(const Options& options) {
  changes::ChangeClient change_client = changes::open_change_client(options.folder);
  std::optional<Digest> hash;
  if (!options.model.empty()) hash = operations::find_staged(*change_client.site(), options.model).hash;
  const site::SitePtr before = change_client.site();
  const Slot from_slot = operations::roll_back(change_client, hash, time_of_model(*before, options),
                                               options.note, print_aside, options.force);
  print_effect(change_client, from_slot);
  // Nothing may hold up a rollback.
  if (const auto note = note_on_orphans(*before, *operations::staged_at(*change_client.site(), from_slot)))
    print_aside(fmt::format("Note: {}. Set the limits again with `meridian alarms`.", *note));
  if (const auto note =
          note_on_orphaned_signals(*before, *operations::staged_at(*change_client.site(), from_slot)))
    print_aside(
        fmt::format("Note: {}. It has no value until it is set again with `meridian signals`.", *note));
}

const Command model("model", "Check, compare, stage, try, activate and roll back models", [](CLI::App& app) {
  const auto options = std::make_shared<Options>();
  Verbs verbs(app);
  options->add_site(verbs.add("list", "Staged models, and the switches and taps set on the active one",
                              [options] { list_models(*options); }));

  CLI::App& exporting =
      verbs.add("export", "Write the active model's files, to edit", [options] { export_model(*options); });
  options->add_site(exporting);
  exporting.add_option("FOLDER", options->files, "A new folder")->required();
  exporting.add_option("--model", options->model, "Another staged model");

  CLI::App& diff =
      verbs.add("diff", "Validate a model, and show how it differs from the active one", [options] {
        const site::SitePtr site = changes::open_current_site(options->folder);
        print_difference(*site, *model_named(*site, options->model), std::numeric_limits<std::size_t>::max());
      });
  options->add_site(diff);
  diff.add_option("MODEL", options->model, "A folder of model files, or a staged model")->required();

  CLI::App& staging = verbs.add("stage", "Validate a model and hand it to every node, without using it",
                                [options] { stage(*options); });
  options->add_site_and_note(staging);
  staging
      .add_option("FOLDER", options->files,
                  "grid.m (or grid.zip or grid.raw), stations.csv, channels.csv and perhaps breakers.csv, "
                  "limits.csv and ranges.csv")
      ->required();
  staging.add_option("NAME", options->model, "What it will be known by")->required();

  CLI::App& trying = verbs.add("shadow", "Try a model beside the active one on live frames",
                               [options] { shadow(*options); });
  options->add_site(trying);
  trying.add_option("MODEL", options->model, "A folder of model files, or a staged model")->required();
  trying.add_option("--seconds", options->seconds, "For how long (5)")->check(CLI::Range(0.1, 600.0));
  trying.add_option("--from", options->at, "An archived time to start at, in place of now");

  options->add_site_and_note(
      verbs.add("recut", "Cut the grid anew, into as many cells as there are estimators for", [options] {
        changes::ChangeClient change_client = changes::open_change_client(options->folder);
        print_effect(change_client, operations::recut(change_client, options->note));
      }));

  CLI::App& activating =
      verbs.add("activate", "Use a staged model from a timestamp on", [options] { activate(*options); });
  CLI::App& rollback = verbs.add("rollback", "Undo the last activation, change of stations or recut",
                                 [options] { roll_back(*options); });
  for (CLI::App* verb : {&activating, &rollback}) {
    options->add_site_and_note(*verb);
    verb->add_option("--at", options->at, "The time from which it holds (three seconds from now)");
    verb->add_flag("--force", options->force,
                   "Without waiting for STTP publishers to answer their new readers");
  }
  activating.add_option("NAME", options->model, "Its name or hash")->required();
  rollback.add_option("NAME", options->model, "The model to undo or call off, if it isn't the last");
  return verbs.chosen();
});

// It means the same on any model, and a removal revokes credentials, so it starts again if a rival came
// first.
void edit_stations(const Options& options, const std::function<Slot(changes::ChangeClient&)>& edit) {
  constexpr int tries_max = 10;
  for (int tries = 1;; ++tries) {
    changes::ChangeClient change_client = changes::open_change_client(options.folder);
    try {
      return print_effect(change_client, edit(change_client));
    } catch (const changes::Overtaken&) {
      if (tries == tries_max) throw;
    }
  }
}

const Command station("station", "Add or remove stations", [](CLI::App& app) {
  const auto options = std::make_shared<Options>();
  Verbs verbs(app);
  CLI::App& adding = verbs.add("add", "Add stations to the model, and make their credentials", [options] {
    edit_stations(*options, [&](changes::ChangeClient& change_client) {
      return operations::add_stations(change_client, options->tables, options->note);
    });
  });
  options->add_site_and_note(adding);
  adding.add_option("--stations", options->tables.stations, "stations.csv, with only the new ones")
      ->required();
  adding.add_option("--channels", options->tables.channels, "Their channels.csv")->required();
  adding.add_option("--breakers", options->tables.breakers, "Their breakers.csv");

  CLI::App& removing =
      verbs.add("remove", "Take stations out of the model, and revoke their credentials", [options] {
        edit_stations(*options, [&](changes::ChangeClient& change_client) {
          return operations::remove_stations(
              change_client, site::named_now(*change_client.site()).stations(options->stations),
              options->note);
        });
      });
  options->add_site_and_note(removing);
  removing.add_option("STATIONS", options->stations, "Their ids or names")->required()->delimiter(',');
  return verbs.chosen();
});

}  // namespace
}  // namespace meridian::cli::model_command
