#include "calibration/report.hpp"

#include <fmt/format.h>

#include "grid/captions.hpp"
#include "tables/csv_writer.hpp"

namespace meridian::calibration {
namespace {

using tables::Fixed;

// From 1, as the column `branch` of channels.csv has it.
std::ptrdiff_t row_in_case(const grid::Network& network, BranchIndex branch) {
  return branch + 1 + (std::ranges::upper_bound(network.loops_before, branch) - network.loops_before.begin());
}

bool is_corrected(const Calibration& calibration, const grid::Model& model, std::size_t channel) {
  return calibration.table[channel].correction != model.channels[channel].correction;
}

std::string describe_line(const Calibration& calibration, const grid::Model& model, BranchIndex branch) {
  const LineResult& fitted = *std::ranges::lower_bound(calibration.lines, branch, {}, &LineResult::branch);
  const grid::Branch& line = model.network.branches[branch];
  std::vector<std::string> parts;
  const auto add = [&](std::string_view name, double value, double models, double sigma) {
    if (models != 0)
      parts.push_back(
          fmt::format("{} {:+.1f}% (sigma {:.1f}%)", name, 100 * (value / models - 1), 100 * sigma));
  };
  add("X", fitted.impedance_pu.imag(), line.impedance_pu.imag(), fitted.reactance_sigma);
  add("R", fitted.impedance_pu.real(), line.impedance_pu.real(), fitted.resistance_sigma);
  add("B", fitted.charging_pu, line.charging_pu, fitted.charging_sigma);
  return fmt::format("differs from the case by {}", fmt::join(parts, ", "));
}

std::string describe_channel(const Calibration& calibration, const grid::Model& model, ChannelIndex channel) {
  const ChannelResult& fitted = calibration.channels[channel];
  const bool is_signed = model.stations[model.channels[channel].station].is_signed();
  return fmt::format(
      "reads {:+.2f}% and {:+.2f} degrees off (sigma {:.2f}%); {}", 100 * (1 / std::abs(fitted.factor) - 1),
      -to_degrees(std::arg(fitted.factor)), 100 * fitted.sigma,
      !is_corrected(calibration, model, channel) ? "not corrected, as signed data doesn't show it"
      : is_signed                                ? "corrected as far as signed data shows it"
                                                 : "corrected");
}

std::string remark_on(const Finding& finding, const Calibration& calibration, const grid::Model& model) {
  switch (finding.kind) {
    case Finding::Kind::channel:
      return describe_channel(calibration, model, *finding.channels.begin());
    case Finding::Kind::line:
      return describe_line(calibration, model, *finding.lines.begin());
    case Finding::Kind::ambiguous:
      return "one of these is off, and the readings can't tell which";
    case Finding::Kind::gross:
      break;
  }
  return "this misfits by more than calibration explains; run `meridian commission`";
}

std::string name_channel(const grid::Model& model, ChannelIndex index) {
  const grid::Channel& channel = model.channels[index];
  return fmt::format("station {}, {}", grid::caption_of(model.stations[channel.station]), channel.name);
}

}  // namespace

std::string format_report(const Calibration& calibration, const grid::Model& model) {
  const grid::Captions captions(model.network);
  std::string text;
  for (const Finding& finding : calibration.findings) {
    std::vector<std::string> names;
    names.reserve(finding.channels.size() + finding.lines.size());
    for (const ChannelIndex channel : finding.channels) names.push_back(name_channel(model, channel));
    for (const BranchIndex line : finding.lines) names.push_back("line " + captions.branch(line));
    text += fmt::format("{}: {}\n", fmt::join(names, "; or "), remark_on(finding, calibration, model));
  }
  int corrected = 0;
  for (std::size_t at = 0; at < model.channels.size(); ++at)
    corrected += is_corrected(calibration, model, at) ? 1 : 0;
  text += fmt::format("Findings: {}. Channels: {}, of which {} fitted and {} corrected. Lines fitted: {}.\n",
                      calibration.findings.size(), model.channels.size(),
                      std::ranges::count_if(calibration.channels, &ChannelResult::is_fitted), corrected,
                      calibration.lines.size());
  if (calibration.unvaried > 0) {
    text += fmt::format(
        "The load varied too little in {} of the {} comparisons, so their sigmas are wide. A span with light "
        "and heavy load tells more.\n",
        calibration.unvaried, calibration.relations);
  }
  return text;
}

void write_report(const Calibration& calibration, const grid::Model& model,
                  const std::filesystem::path& folder) {
  const grid::Network& network = model.network;
  const grid::Captions captions(network);
  tables::CsvWriter findings(folder / "findings.csv",
                             {"finding", "kind", "station", "channel", "branch", "name", "remark"});
  int rank = 0;
  for (const Finding& finding : calibration.findings) {
    const std::string remark = remark_on(finding, calibration, model);
    ++rank;
    for (const ChannelIndex index : finding.channels) {
      const grid::Channel& channel = model.channels[index];
      const std::string_view own = channel.kind == grid::ChannelKind::voltage ? "V" : "I";
      findings.row(rank, finding.kind == Finding::Kind::channel ? own : "ambiguous",
                   model.stations[channel.station].id, channel.name, "", name_channel(model, index), remark);
    }
    for (const BranchIndex line : finding.lines) {
      findings.row(rank, finding.kind == Finding::Kind::line ? "line" : "ambiguous", "", "",
                   row_in_case(network, line), captions.branch(line), remark);
    }
  }
  findings.finish();

  tables::CsvWriter lines(folder / "lines.csv", {"branch", "name", "r", "x", "b", "r_sigma", "x_sigma",
                                                 "b_sigma", "case_r", "case_x", "case_b"});
  for (const LineResult& fitted : calibration.lines) {
    const grid::Branch& line = network.branches[fitted.branch];
    lines.cell(row_in_case(network, fitted.branch));
    lines.cell(captions.branch(fitted.branch));
    const double r = fitted.impedance_pu.real();
    const double x = fitted.impedance_pu.imag();
    for (const double value_pu :
         {r, x, fitted.charging_pu, std::abs(r) * fitted.resistance_sigma,
          std::abs(x) * fitted.reactance_sigma, std::abs(fitted.charging_pu) * fitted.charging_sigma,
          line.impedance_pu.real(), line.impedance_pu.imag(), line.charging_pu})
      lines.cell(Fixed{value_pu, 8});
    lines.end_row();
  }
  lines.finish();
}

}  // namespace meridian::calibration
