#include <fmt/ranges.h>

#include "backup/backup.hpp"
#include "backup/make_room.hpp"
#include "cli/archive_options.hpp"
#include "operations/restoration.hpp"
#include "operations/roster/cluster_watch.hpp"
#include "operations/site_files.hpp"
#include "site/folder.hpp"
#include "site/secrets.hpp"

namespace meridian::cli::backup_command {
namespace {

using backup::BackupFolder;

struct Options {
  std::filesystem::path site, backup;
  backup::BackupOptions copying;
  std::string machine, from;
  std::vector<std::string> hosts;
};

backup::OnDamage printing_and_counting(std::size_t& count) {
  return [&count](const std::string& what) {
    ++count;
    fmt::print(stderr, "{}\n", what);
  };
}

double megabytes(std::uint64_t bytes) { return static_cast<double>(bytes) / 1e6; }

int take(Options& options) {
  if (options.backup.empty())
    throw Error("give the site's folder and the backup's, or `verify` and a backup's");
  changes::ChangeClient change_client = changes::open_change_client(options.site);
  // A bundle has neither key, and the loss of one must not stop the archive's copy.
  const bool has_keys = std::filesystem::exists(options.site / site::authority_key_name) ||
                        std::filesystem::exists(site::mac_secrets_file(options.site, Role::estimator));
  if (!has_keys || change_client.identity().role != Role::administrator)
    throw Error(
        "a backup has the site's keys, so an administrator takes it from the folder that `init` made");
  std::size_t damaged = 0;
  options.copying.on_damage = printing_and_counting(damaged);
  options.copying.on_progress = [next = wall_clock() + 10s](Instant reached, std::uint64_t bytes) mutable {
    if (wall_clock() < next) return;
    next = wall_clock() + 60s;
    fmt::print(stderr, "Fetched {:.0f} MB, up to {}.\n", megabytes(bytes), format_time(reached));
  };
  BackupFolder folder(options.backup, BackupFolder::Use::writing, options.copying.on_damage);
  const site::SitePtr site = change_client.site();
  const auto latest_site = [&] {
    change_client.refresh();
    return change_client.site();
  };
  const auto copy_site_files = [&](archive::Completeness& completeness) {
    change_client.refresh();
    std::set<Digest> filed;  // A restored site's folder may have foreign ones too.
    for (const site::ChangePtr& change : site::read_changes(site->folder / site::changes_name))
      filed.insert(change->id);
    if (!std::ranges::all_of(change_client.site()->history->changes,
                             [&](const auto& one) { return filed.contains(one->id); }))
      throw Error("can't write the site's latest changes into {}", site->folder.string());
    return operations::copy_site_files(*site, folder, completeness);
  };
  const backup::BackupResult result = backup::back_up(
      site, archive::dial_with(site, site::user_credential(*site)),
      [&] { return operations::cluster_time(change_client); }, latest_site, copy_site_files, folder,
      options.copying);
  fmt::print("Backed up what was saved by {}. This run fetched {:.1f} MB.\n",
             format_time(folder.manifest().taken), megabytes(result.bytes_fetched));
  return report(result.completeness);
}

// The second try opens the backup afresh, as the first may have failed between its two manifests.
int take_or_make_room(Options& options) {
  try {
    return take(options);
  } catch (const DiskFull&) {
    if (!options.copying.prunes) throw;
  } catch (const std::filesystem::filesystem_error& error) {
    if (!options.copying.prunes || (error.code().value() != ENOSPC && error.code().value() != EDQUOT)) throw;
  }
  fmt::print(stderr, "The backup's disk is full, so it is pruned before anything more is fetched.\n");
  options.copying.makes_room = true;
  while (true) {
    try {
      return take(options);
    } catch (const backup::RoomFreed&) {
      fmt::print(stderr, "Even pruning lacked room, so some of what it removes was erased in place.\n");
    }
  }
}

int verify(const Options& options) {
  std::size_t damaged = 0;
  const BackupFolder folder(options.backup, BackupFolder::Use::reading, printing_and_counting(damaged));
  const backup::Contents contents = backup::verify(folder, printing_and_counting(damaged));
  fmt::print("The backup was taken at {}. It has {:.1f} MB, with {}.\n", format_time(folder.manifest().taken),
             megabytes(contents.bytes),
             contents.span.until > 0 ? "the archive " + folder.manifest().times_of(contents.span)
                                     : "an empty archive");
  if (damaged > 0)
    throw Error(
        "it is damaged, as listed above. `meridian backup --mend` fetches again what the site still has");
  const operations::FileFaults faults = operations::faults_in_site_files(folder);
  for (const auto& [name, fault] : faults) fmt::print(stderr, "In the backup, {}.\n", fault);
  if (!faults.empty())
    throw Error(
        "it was taken from a damaged folder, as listed above: mend the site's folder, and back it up again");
  fmt::print("All of it is sound.\n");
  return 0;
}

const Command backup_command(
    "backup", "Copy what a running site has saved into a folder, or verify that copy",
    [](CLI::App& app) -> Command::Run {
      const auto options = std::make_shared<Options>();
      app.add_option("SITE", options->site, "The folder that `init` made");
      app.add_option("BACKUP", options->backup, "A new folder, or an earlier backup to bring up to date");
      app.add_flag("--mend", options->copying.mends,
                   "Also read the whole backup, and fetch again what is damaged");
      app.add_flag("--prune", options->copying.prunes, "Remove from the backup what retention has deleted");
      app.add_option_function<double>(
             "--mb-per-s", [options](double rate) { options->copying.bytes_per_second_max = rate * 1e6; },
             "Fetch no faster than this")
          ->check(CLI::Range(0.01, 1e6));
      CLI::App* verifying = app.add_subcommand("verify", "Read all of a backup, and name any damage");
      verifying->add_option("BACKUP", options->backup, "The backup's folder")->required();
      return [options, verifying] {
        return verifying->parsed() ? verify(*options) : take_or_make_room(*options);
      };
    });

int restore(const Options& options) {
  std::size_t damaged = 0;
  operations::RestoreOptions restoring{.on_damage = printing_and_counting(damaged)};
  if (!options.from.empty())
    restoring.from = std::max(parse_time_option("--from", options.from, wall_clock()), Instant{});
  for (const std::string& pair : options.hosts) {
    const std::size_t equals = pair.find('=');
    if (equals == std::string::npos) throw Error("--host takes MACHINE=ADDRESS, as in m1=10.0.1.21");
    restoring.hosts[pair.substr(0, equals)] = pair.substr(equals + 1);
  }
  const BackupFolder folder(options.backup, BackupFolder::Use::reading, restoring.on_damage);
  const std::string taken = format_time(folder.manifest().taken);
  operations::RestoredSite restored;
  if (!options.machine.empty()) {
    const auto nodes = operations::restore_machine(folder, options.machine, options.site, restoring);
    nodes.empty() ? fmt::print("The nodes of {} need no data.\n", options.machine)
                  : fmt::print("Restored {} as of {}.\n", fmt::join(nodes, " and "), taken);
  } else if (restored = operations::restore_site(folder, options.site, restoring); restored.is_trial) {
    fmt::print("Restored the site as of {}. Start it with `meridian up {}`.\n", taken, options.site.string());
  } else if (restored.is_still_running) {
    fmt::print(
        "The site is still running, so only its folder was restored, as of {}.\n"
        "To restore the site itself, stop it on every machine, remove this folder, and run this again.\n",
        taken);
  } else {
    fmt::print(
        "Restored the site's folder as of {}. Before you start a machine, give it its data with\n"
        "  meridian restore {} /var/lib/meridian --machine NAME{}\n",
        taken, options.backup.string(), options.from.empty() ? "" : " --from " + format_time(restoring.from));
  }
  for (const std::string& note : restored.notes) fmt::print("{}\n", note);
  if (damaged == 0) return 0;
  return report(archive::Completeness{{"the backup is damaged, and all that is sound was restored"}});
}

const Command restore_command(
    "restore", "Make a site's folder, or a machine's data, from a backup", [](CLI::App& app) -> Command::Run {
      const auto options = std::make_shared<Options>();
      app.add_option("BACKUP", options->backup, "The backup's folder")->required();
      app.add_option("FOLDER", options->site, "The site's new folder, or with --machine where its data goes")
          ->required();
      CLI::Option* machine =
          app.add_option("--machine", options->machine, "Restore the data of this machine");
      app.add_option("--from", options->from, "Leave out the archive before this time, as in --from=-7d")
          ->type_name("TIME");
      app.add_option("--host", options->hosts, "A machine's new address, as in m1=10.0.1.21")
          ->delimiter(',')
          ->allow_extra_args(false)
          ->excludes(machine);
      return [options] { return restore(*options); };
    });

}  // namespace
}  // namespace meridian::cli::backup_command
