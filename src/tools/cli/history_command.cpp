#include "cli/archive_options.hpp"
#include "cli/bus_option.hpp"
#include "cli/scan_output.hpp"
#include "client/json.hpp"
#include "gateway/retelling.hpp"
#include "tables/csv_writer.hpp"

namespace meridian::cli::history_command {
namespace {

Command::Run define(CLI::App& app) {
  struct Options : ArchiveOptions {
    std::vector<std::string> buses{"all"};
    bool scans = false;
  };
  auto options = std::make_shared<Options>();
  options->add_site(app);
  options->add_span(app);
  app.add_option("--buses", options->buses, "all, none, or numbers and names (default: all)")
      ->delimiter(',')
      ->allow_extra_args(false);
  app.add_flag("--scans", options->scans, "A scan state for every 4 s, in place of estimates");

  return [options] {
    const archive::SlotRange range = options->query().range;
    wire::Filter filter;
    choose_buses(options->named(range), options->buses, filter);
    if (options->scans) {
      const SlotRate rate = options->reader().site()->settings.rate;
      return print_past_scans(options->reader(), rate.time_of(range.from), rate.time_of(range.until), filter);
    }
    const auto print = tables::CsvWriter::standard_output();
    const site::SitePtr site = options->reader().site();
    // A bus that was added or removed within the span is only left out where the model lacks it.
    std::set<std::int32_t> unknown(filter.buses.begin(), filter.buses.end());
    std::ignore = site->any_model_between(range.from, range.until, [&](const grid::Model& model) {
      for (const grid::Bus& bus : model.network.buses) unknown.erase(bus.number);
      return unknown.empty();
    });
    Digest selected_for{};
    gateway::Selection selection;
    client::ModelNames names;
    const auto visit = [&](const client::Estimate& estimate, const grid::ModelPtr& model) {
      if (std::exchange(selected_for, model->hash) != model->hash)
        selection = gateway::select_buses(filter, *model);
      if (!unknown.empty() && !selection.unknown.empty())
        throw Error("the model has no bus {}", *unknown.begin());
      print(client::to_json(gateway::narrow(estimate, selection, *model), names.of(model)) + "\n");
    };
    gateway::Retelling retelling(*site, {}, visit);
    const auto completeness =
        options->reader().read_estimates(range, [&](Slot slot, std::uint32_t /*version*/, ByteView bytes) {
          if (retelling.add(bytes)) return;
          throw Error("the estimate of {} names a model that this site doesn't know",
                      format_time(site->settings.rate.time_of(slot)));
        });
    retelling.finish();
    return report(completeness);
  };
}

const Command command("history", "Every version of past estimates, as the JSON records of `watch`", define);

}  // namespace
}  // namespace meridian::cli::history_command
