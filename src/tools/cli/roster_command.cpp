#include <fmt/ranges.h>

#include "cli/change_options.hpp"
#include "operations/roster/handover.hpp"
#include "operations/roster/regroup.hpp"
#include "operations/roster/roster_changes.hpp"
#include "operations/roster/salvage.hpp"
#include "operations/setup/machines.hpp"

namespace meridian::cli::roster_command {
namespace {

struct Options : ChangeOptions {
  std::string role;
  std::string name;
  std::string data_folder;
  operations::Place place;
  bool force = false;
  std::optional<int> groups;
  bool drops_old_paths = false;
  std::vector<std::string> names;
  double pause_s = 2;

  void add_place(CLI::App& app) {
    app.add_option("--host", place.host, "The machine's name or address");
    app.add_option("--zone", place.zone, "Its data centre");
    app.add_option("--first-port", place.first_port, "The first of the ports to use")
        ->check(CLI::Range(1024, 65000));
  }
};

void say_how_to_start(const site::Site& site, const site::NodeSpec& node) {
  if (site.trial) {
    fmt::print("Saved: {} is on port {}, and a running `meridian up` starts it.\n", node.name,
               node.link_port);
  } else {
    fmt::print(
        "Saved: {0} is at {1}:{2}. Copy {3}/bundles/machines/{4} there, and start it if none of its nodes "
        "runs yet.\n",
        node.name, node.host, node.link_port, site.folder.string(), node.machine);
  }
}

void warn_of_zones(const site::Site& site) {
  for (const std::string& warning : operations::layout_warnings(site)) fmt::print("Warning: {}.\n", warning);
}

const Command roster("roster", "Add and remove nodes, and replace machines", [](CLI::App& app) {
  const auto options = std::make_shared<Options>();
  Verbs verbs(app);
  CLI::App& adding = verbs.add("add", "Add a node, and give it its share of the work", [options] {
    changes::ChangeClient change_client = changes::open_change_client(options->folder);
    const site::NodeSpec node =
        operations::add_node(change_client, *parse_role(options->role), options->place, options->note);
    say_how_to_start(*change_client.site(), node);
    warn_of_zones(*change_client.site());
  });
  options->add_site_and_note(adding);
  adding.add_option("ROLE", options->role)
      ->required()
      ->transform(CLI::IsMember({"concentrator", "store", "gateway"}, CLI::ignore_case));
  adding.add_option("--machine", options->place.machine, "One of the site's, or a new one");
  options->add_place(adding);
  adding.add_option("--group", options->place.group, "The group of cells that a store or gateway is for")
      ->check(CLI::Range(1, grid::cells_max));

  CLI::App& growing =
      verbs.add("add-cell", "Add five estimators, for `meridian model recut` to use", [options] {
        changes::ChangeClient change_client = changes::open_change_client(options->folder);
        for (const auto& node : operations::add_cell(change_client, options->names, options->note))
          say_how_to_start(*change_client.site(), node);
      });
  options->add_site_and_note(growing);
  growing
      .add_option("--machines", options->names,
                  "Five of the site's, or NAME=HOST or NAME=HOST=ZONE for a new one")
      ->delimiter(',');

  CLI::App& removing =
      verbs.add("remove", "Move a node's work to the others, and revoke its credential", [options] {
        changes::ChangeClient change_client = changes::open_change_client(options->folder);
        operations::remove_node(change_client, options->name, options->force, options->note, print_line);
        fmt::print("Removed {}.\n", options->name);
        warn_of_zones(*change_client.site());
      });
  options->add_site_and_note(removing);
  removing.add_option("NODE", options->name, "Its name")->required();
  removing.add_flag("--force", options->force,
                    "Without waiting for STTP publishers to answer their next readers");

  CLI::App& salvaging = verbs.add(
      "salvage", "Save the frames that wait on a removed or replaced concentrator's disk", [options] {
        const auto [frames, left] = operations::salvage_frames(changes::open_change_client(options->folder),
                                                               options->name, options->data_folder);
        fmt::print("The stores have saved {} frames.\n", frames);
        if (!left.empty()) throw Error("keep the folder, as these were not saved: {}", fmt::join(left, "; "));
      });
  options->add_site(salvaging);
  salvaging.add_option("NODE", options->name, "Its name")->required();
  salvaging.add_option("FOLDER", options->data_folder, "Its data folder, or a copy of that")->required();

  options->add_site_and_note(verbs.add("mend", "Spread each shard's stores over the zones again", [options] {
    changes::ChangeClient change_client = changes::open_change_client(options->folder);
    operations::spread_shards(change_client, options->note, print_line);
    fmt::print("Every shard is spread as well as the stores allow.\n");
    warn_of_zones(*change_client.site());
  }));

  CLI::App& regrouping = verbs.add(
      "regroup", "Give each cell its own concentrators, and each group of cells its own stores", [options] {
        changes::ChangeClient change_client = changes::open_change_client(options->folder);
        if (options->drops_old_paths)
          return operations::drop_old_paths(change_client, options->note, print_line);
        operations::regroup(change_client, options->groups, options->note, print_line);
        fmt::print(
            "Saved. Copy the machines' and the agents' bundles over, and then run this with "
            "--drop-old-paths.\n");
      });
  options->add_site_and_note(regrouping);
  regrouping.add_option("--groups", options->groups, "One for about three cells, as far as the stores allow")
      ->check(CLI::Range(1, grid::cells_max));
  regrouping.add_flag("--drop-old-paths", options->drops_old_paths,
                      "The last step, for the stations that have moved");

  CLI::App& replacing = verbs.add("replace", "Put a dead machine's nodes on a new one", [options] {
    changes::ChangeClient change_client = changes::open_change_client(options->folder);
    for (const auto& node :
         operations::replace_machine(change_client, options->place, options->force, options->note)) {
      say_how_to_start(*change_client.site(), node);
    }
    warn_of_zones(*change_client.site());
  });
  options->add_site_and_note(replacing);
  replacing.add_option("MACHINE", options->place.machine, "Its name, which the new one takes over")
      ->required();
  options->add_place(replacing);
  replacing.add_flag("--force", options->force, "Even though its nodes still answer");
  return verbs.chosen();
});

const Command restart("restart", "Restart nodes one at a time, without a gap in the estimates",
                      [](CLI::App& app) -> Command::Run {
                        const auto options = std::make_shared<Options>();
                        options->add_site_and_note(app);
                        app.add_option("NODES", options->names, "Their names; every node if none is named");
                        app.add_option("--pause", options->pause_s, "Seconds to rest after each (2)")
                            ->check(CLI::Range(0.0, 3600.0));
                        return [options] {
                          changes::ChangeClient change_client = changes::open_change_client(options->folder);
                          operations::restart_nodes(change_client, options->names,
                                                    from_seconds(options->pause_s), options->note,
                                                    print_line);
                          return 0;
                        };
                      });

}  // namespace
}  // namespace meridian::cli::roster_command
