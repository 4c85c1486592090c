#pragma once

#include "archive/reader/reader.hpp"
#include "operations/local/children.hpp"

namespace meridian::bench {

// A temporary trial site, and the `meridian` commands that run on it. Make it before any thread.
class LocalSite {
 public:
  explicit LocalSite(std::vector<std::string> init_arguments);
  ~LocalSite();

  // `meridian COMMAND SITE ARGUMENTS`
  void start(const std::string& command, std::vector<std::string> arguments = {});
  void wait(Duration span);  // Throws Error if told to stop.
  [[nodiscard]] archive::ArchiveReader reader(int threads) const;
  [[nodiscard]] std::vector<site::NodeSpec> stores() const;

  site::SitePtr site;

 private:
  std::filesystem::path folder_;
  operations::Children children_;
  int started_ = 0;
};

void measure_store_rate(const std::vector<int>& frames_per_second, Duration span);

struct QueryOptions {
  std::vector<std::string> init_arguments;
  int threads = 16;
  double repair_minutes = 0;
};
void measure_queries(const QueryOptions& options);

// Gives a site that has never run a past: all frames of these stations, and all estimates. Prints its end.
void fill_past(const site::Site& site, Duration span, const std::vector<StationId>& stations);

// Of one window of all stations.
void measure_compression(const grid::Model& model, std::span<const archive::Block> blocks);

template <class Work>
double milliseconds_of(const Work& work) {
  const auto start = std::chrono::steady_clock::now();
  work();
  return std::chrono::duration<double, std::milli>(std::chrono::steady_clock::now() - start).count();
}

}  // namespace meridian::bench
