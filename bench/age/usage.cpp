#include "age/usage.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "net/traffic.hpp"

namespace meridian::bench {
namespace {

namespace fs = std::filesystem;

// Numbered from 0, so one less than in proc(5). No name of ours has a blank in it.
std::vector<std::string> words_of(const fs::path& file) {
  std::ifstream in(file);
  return {std::istream_iterator<std::string>(in), {}};
}

double seconds_of(const std::vector<std::string>& words, std::initializer_list<std::size_t> places) {
  double ticks = 0;
  for (const std::size_t place : places) ticks += place < words.size() ? std::stod(words[place]) : 0;
  return ticks / static_cast<double>(sysconf(_SC_CLK_TCK));
}

double cpu_s_of(const std::vector<std::string>& stat) { return seconds_of(stat, {13, 14}); }

// Each node as it was and as it is, unless it was started again in between.
std::vector<std::pair<Usage::Process, Usage::Process>> lasting_nodes(const Usage& before,
                                                                     const Usage& after) {
  std::vector<std::pair<Usage::Process, Usage::Process>> nodes;
  for (const auto& [name, last] : after.nodes) {
    const auto first = before.nodes.find(name);
    if (first != before.nodes.end() && first->second.pid == last.pid) nodes.emplace_back(first->second, last);
  }
  return nodes;
}

}  // namespace

Usage take_usage(const site::Site& site, node::StatusLinks& links) {
  const auto answers = links.ask(site, site.nodes, 2s);
  Usage usage{.taken = net::steady_clock(),
              .machine_cpu_s = seconds_of(words_of("/proc/stat"), {1, 2, 3, 6, 7, 8}),
              .own_sends = static_cast<double>(net::traffic_out.transfers())};
  for (std::size_t i = 0; i < answers.size(); ++i) {
    if (answers[i].contains("error")) continue;
    Usage::Process& node = usage.nodes[site.nodes[i].name];
    node = {.role = std::string(to_string(site.nodes[i].role)),
            .pid = answers[i]["pid"],
            .received_mb = answers[i].value("bytes_received", 0.0) / 1e6,
            .sent_mb = answers[i].value("bytes_sent", 0.0) / 1e6,
            .sends = answers[i].value("sends", 0.0)};
    if (!site.trial) continue;
    const std::vector<std::string> stat = words_of(fmt::format("/proc/{}/stat", node.pid));
    constexpr std::size_t resident_pages = 23;
    node.cpu_s = cpu_s_of(stat);
    if (stat.size() > resident_pages) node.memory_mb = std::stod(stat[resident_pages]) * getpagesize() / 1e6;
  }
  for (const fs::directory_entry& thread : fs::directory_iterator("/proc/self/task")) {
    const std::vector<std::string> stat = words_of(thread.path() / "stat");
    if (stat.size() > 1) usage.own_cpu_s[stat[1].substr(1, stat[1].size() - 2)] += cpu_s_of(stat);
  }
  return usage;
}

double node_cores(const Usage& before, const Usage& after) {
  double cpu_s = 0;
  for (const auto& [first, last] : lasting_nodes(before, after)) cpu_s += last.cpu_s - first.cpu_s;
  return cpu_s / to_seconds(after.taken - before.taken);
}

std::map<std::string, double> sends_per_second(const Usage& before, const Usage& after) {
  const double span_s = to_seconds(after.taken - before.taken);
  std::map<std::string, double> sends{{"station", (after.own_sends - before.own_sends) / span_s}};
  for (const auto& [first, last] : lasting_nodes(before, after))
    sends[last.role] += (last.sends - first.sends) / span_s;
  return sends;
}

std::string print_usage(const Usage& before, const Usage& after) {
  struct Row {
    int nodes = 0;
    double cores = 0, busiest = 0, first_mb = 0, last_mb = 0, in_mbit_s = 0, out_mbit_s = 0;
  };
  const double span_s = to_seconds(after.taken - before.taken);
  std::map<std::string, Row> rows;
  for (const auto& [first, last] : lasting_nodes(before, after)) {
    Row& row = rows[last.role];
    ++row.nodes;
    row.cores += (last.cpu_s - first.cpu_s) / span_s;
    row.busiest = std::max(row.busiest, (last.cpu_s - first.cpu_s) / span_s);
    row.first_mb = std::max(row.first_mb, first.memory_mb);
    row.last_mb = std::max(row.last_mb, last.memory_mb);
    row.in_mbit_s += (last.received_mb - first.received_mb) * 8 / span_s;
    row.out_mbit_s += (last.sent_mb - first.sent_mb) * 8 / span_s;
  }
  fmt::print("role          nodes   cores  busiest  largest MB: start    end  Mbit/s: in     out\n");
  std::vector<std::string> by_role;
  for (const auto& [role, row] : rows) {
    fmt::print("{:<13} {:5} {:7.2f} {:8.2f} {:18.0f} {:6.0f} {:11.0f} {:7.0f}\n", role, row.nodes, row.cores,
               row.busiest, row.first_mb, row.last_mb, row.in_mbit_s, row.out_mbit_s);
    by_role.push_back(fmt::format("{}s {:.2f}", role, row.cores));
  }
  const auto own_cores = [&](const std::string& threads) {
    const bool known = before.own_cpu_s.contains(threads) && after.own_cpu_s.contains(threads);
    return known ? (after.own_cpu_s.at(threads) - before.own_cpu_s.at(threads)) / span_s : 0;
  };
  return fmt::format(
      "node cores: {:.2f} ({})\n"
      "own cores: stations {:.2f}, subscribers {:.2f}, checking {:.2f}; this machine: {:.1f} of {}\n"
      "an estimator's memory: {:.0f} MB\n",
      node_cores(before, after), fmt::join(by_role, ", "), own_cores("stations"), own_cores("subscribers"),
      own_cores("judge"), (after.machine_cpu_s - before.machine_cpu_s) / span_s,
      std::thread::hardware_concurrency(), rows[std::string(to_string(Role::estimator))].last_mb);
}

}  // namespace meridian::bench
