// The commands that each make one small change.

#include <nlohmann/json.hpp>

#include "changes/change_client.hpp"
#include "cli/change_options.hpp"
#include "operations/access/bundles.hpp"
#include "operations/holds.hpp"
#include "site/folder.hpp"
#include "site/history/orders.hpp"
#include "site/named.hpp"
#include "site/retention.hpp"
#include "switching/unmet_orders.hpp"
#include "tables/text.hpp"

namespace meridian::cli::operator_commands {
namespace {

struct Options : ChangeOptions {
  std::string circuit;
  std::string at;
  std::vector<std::string> words;
  std::optional<double> ratio;
  std::optional<double> shift_deg;
  std::string name;
  std::string id;
  std::string from;
  std::string to;
  bool undo = false;
  bool json = false;

  void add_branch(CLI::App& app) {
    add_site_and_note(app);
    app.add_option("BRANCH", words, "Its mRID or name, or its two buses' numbers or names")
        ->required()
        ->expected(1, 2);
    add_circuit_and_time(app);
  }
  void add_circuit_and_time(CLI::App& app) {
    app.add_option("--circuit", circuit, "Which of several parallel branches");
    app.add_option("--at", at, "The time from which it holds (three seconds from now)");
  }
  [[nodiscard]] site::BranchName between_buses(const site::Site& site) const {
    const site::Named named{site, effective_slot(site)};
    return {named.bus(words[0]), named.bus(words[1]), circuit};
  }
  [[nodiscard]] Slot effective_slot(const site::Site& site) const {
    const auto time = optional_time(at);
    return time ? site::slot_with_notice(site, *time, wall_clock())
                : site::default_effective_slot(site, wall_clock());
  }
};

Command::Run committing(const std::shared_ptr<Options>& options,
                        site::Action (*make)(const Options&, const site::Site&)) {
  return [options, make] {
    changes::ChangeClient change_client = changes::open_change_client(options->folder);
    const site::Action action = make(*options, *change_client.site());
    change_client.commit({{action}, options->note});
    fmt::print("Saved: {}.\n", site::describe(action, *change_client.site()));
    if (std::holds_alternative<site::OrderSwitch>(action) ||
        std::holds_alternative<site::OrderDevice>(action)) {
      const auto open =
          switching::switches_against_orders(change_client.site(), site::effective_slot(action).value_or(0));
      if (!open.empty())
        fmt::print(
            stderr,
            "Note: a branch that is ordered closed stays cut off, as SCADA has these switches open: {}. "
            "Order them closed too if that is wrong.\n",
            tables::printable(fmt::format("{}", fmt::join(open, ", "))));
    }
    // Agents learn from their bundles which concentrators to leave out.
    if (std::holds_alternative<site::SetBanned>(action) || std::holds_alternative<site::SetDraining>(action))
      operations::refresh_bundles(*change_client.site());
    if (std::holds_alternative<site::SetBanned>(action) &&
        !std::filesystem::exists(change_client.site()->folder / site::authority_key_name))
      fmt::print(
          stderr,
          "Note: for agents to follow, run `meridian bundle` in the site's folder, and copy theirs.\n");
    return 0;
  };
}

const Command switch_branch("switch", "Enter that a branch or a switch is open or closed", [](CLI::App& app) {
  const auto options = std::make_shared<Options>();
  options->add_site_and_note(app);
  app.add_option(
         "WORDS", options->words,
         "A branch's two buses, or a switch's or branch's mRID or name. Then open, closed, or release to "
         "leave it to SCADA and the model again.")
      ->required()
      ->expected(2, 3);
  options->add_circuit_and_time(app);
  return committing(options, [](const Options& given, const site::Site& site) -> site::Action {
    const std::string state = tables::lower_case(given.words.back());
    if (state != "open" && state != "close" && state != "closed" && state != "release")
      throw Error("STATE is open, closed or release, and not {}", tables::excerpt(state));
    const auto closed = state == "release" ? std::nullopt : std::optional(state != "open");
    if (given.words.size() == 2) return order_for(site, given.effective_slot(site), given.words[0], closed);
    site::BranchName branch;
    try {
      branch = given.between_buses(site);
    } catch (const Error& error) {
      throw Error("{}. A branch goes by two buses; put a switch's name in quotes if it has a space",
                  error.what());
    }
    return as_order(site, site::SetSwitch{given.effective_slot(site), branch, closed});
  });
});

const Command tap("tap", "Enter a transformer's tap or phase shift", [](CLI::App& app) {
  const auto options = std::make_shared<Options>();
  options->add_branch(app);
  auto* ratio = app.add_option("--ratio", options->ratio, "Per unit, on the model's from side");
  auto* shift = app.add_option("--shift", options->shift_deg, "Degrees");
  app.add_flag("--release", options->undo, "Leave both to the model again")->excludes(ratio)->excludes(shift);
  return committing(options, [](const Options& given, const site::Site& site) -> site::Action {
    if (!given.ratio && !given.shift_deg && !given.undo) throw Error("give --ratio, --shift or --release");
    const auto shift_rad = given.shift_deg ? std::optional(to_radians(*given.shift_deg)) : std::nullopt;
    const Slot slot = given.effective_slot(site);
    const site::BranchName branch =
        given.words.size() == 1 ? site::Named{site, slot}.branch(given.words[0]) : given.between_buses(site);
    return as_order(site, site::SetTap{slot, branch, given.ratio, shift_rad});
  });
});

template <class Flagging>
Command::Run define_flagging(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  options->add_site_and_note(app);
  app.add_option("CONCENTRATOR", options->name, "Its name")->required();
  app.add_flag("--undo", options->undo, "Put it back to work");
  return committing(options, [](const Options& given, const site::Site&) -> site::Action {
    return Flagging{given.name, !given.undo};
  });
}

const Command drain("drain", "Have a concentrator send its stations elsewhere",
                    define_flagging<site::SetDraining>);
const Command ban("ban", "Stop every node from listening to a concentrator",
                  define_flagging<site::SetBanned>);

const Command hold(
    "hold", "Keep a span of the archive past the retention time", [](CLI::App& app) -> Command::Run {
      const auto options = std::make_shared<Options>();
      options->add_site_and_note(app);
      app.add_option("NAME", options->name, "What the span is known by")->required();
      auto* from = app.add_option("--from", options->from, "Its start");
      app.add_option("--to", options->to, "Its end, which it doesn't include");
      auto* release = app.add_flag("--release", options->undo, "Let it be deleted")->excludes(from);
      const auto all = std::make_shared<bool>();
      app.add_flag("--all", *all, "Even if several spans have that name")->needs(release);
      app.add_option("--id", options->id, "Which of several spans of that name")->needs(release);
      return [options, all] {
        changes::ChangeClient change_client = changes::open_change_client(options->folder);
        const SlotRate rate = change_client.site()->settings.rate;
        site::Action action = site::ReleaseHold{options->name};
        if (options->undo) {
          operations::release_hold(change_client, options->name, options->id, *all, options->note);
        } else {
          if (options->from.empty() || options->to.empty()) throw Error("give --from and --to, or --release");
          // A device faster than the site has its frames kept with the slot before them.
          const site::Hold span{options->name, rate.at_or_before(*optional_time(options->from)),
                                rate.at_or_after(*optional_time(options->to))};
          operations::set_hold(change_client, span, options->note);
          action = site::SetHold{span};
        }
        fmt::print("Saved: {}.\n", site::describe(action, rate));
        return 0;
      };
    });

std::string describe_retention(const site::Settings& settings) {
  const site::RetentionTimes times(settings);
  if (!times.summaries_outlast_any()) return site::describe(site::SetRetention{times.frames}, settings.rate);
  const auto words = [](Duration time) {
    return time == 0s ? "ever" : fmt::format("{} s", to_seconds(time));
  };
  return fmt::format("keep frames for {}, estimates for {} and summaries for {}", words(times.frames),
                     words(times.estimates), words(times.summaries));
}

const Command retention(
    "retention", "Show or set how long the stores keep data", [](CLI::App& app) -> Command::Run {
      struct RetentionOptions : Options {
        std::optional<std::uint32_t> seconds;
        std::string estimates, summaries;
      };
      const auto options = std::make_shared<RetentionOptions>();
      const CLI::Range in_range(std::int64_t{0}, site::retention_max / 1s);
      options->add_site_and_note(app);
      app.add_option("SECONDS", options->seconds, "Stores delete what is older. With 0 they delete nothing.")
          ->check(in_range);
      for (const auto& [name, words] :
           {std::pair("--estimates", &options->estimates), std::pair("--summaries", &options->summaries)}) {
        app.add_option(name, *words, "A time of their own: seconds, 0 for ever, or 'same' for that of frames")
            ->check(in_range | CLI::IsMember({"same"}));
      }
      return [options] {
        changes::ChangeClient change_client = changes::open_change_client(options->folder);
        std::vector<site::Action> actions;
        if (options->seconds)
          actions.emplace_back(site::SetRetention{1s * *options->seconds,
                                                  change_client.site()->history->origin->settings.retention});
        for (const std::string* words : {&options->estimates, &options->summaries}) {
          site::SetKindRetention action{words == &options->summaries};
          if (std::int64_t seconds = 0; CLI::detail::lexical_cast(*words, seconds))
            action.retention = 1s * seconds;
          // "Delete nothing" makes a kind's own time endless. To drop it would let the frames' next time
          // shorten it.
          const site::Settings& settings = change_client.site()->settings;
          const bool is_ended =
              options->seconds == 0U &&
              (action.is_of_summaries ? settings.summary_retention : settings.estimate_retention) > 0s;
          if (words->empty() && is_ended) action.retention = 0s;
          if (!words->empty() || is_ended) actions.emplace_back(action);
        }
        if (!actions.empty()) operations::set_retention(change_client, actions, options->note);
        fmt::print("{} stores {}.\n", actions.empty() ? "The" : "Saved: the",
                   describe_retention(change_client.site()->settings));
        return 0;
      };
    });

}  // namespace
}  // namespace meridian::cli::operator_commands
