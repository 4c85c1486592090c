#pragma once

// A first look at a plain device, for whoever commissions it.

#include <filesystem>

#include "c37118/data.hpp"
#include "grid/network.hpp"

namespace meridian::agent {

struct ProbeResult {
  static constexpr std::size_t frames_max = 1'000'000;

  void add(ByteView frame, bool is_live);  // It fits the configuration.

  std::string address;  // As it should stand in stations.csv.
  c37118::Configuration configuration;
  bool is_rate_stated = true;  // If not, the configuration has the rate that the stamps show.
  c37118::DataFrame latest;
  std::vector<bool> idle;  // For each PMU: it seems not to be wired up.
  std::vector<Instant> stamps;
  std::vector<Duration> delays;  // From each stamp to the frame's arrival, by this machine's clock.
};

// Listens for `span` from the first data frame on. Throws Error, with the cause, if none comes within
// `patience`.
ProbeResult probe(const std::string& address, Duration span, std::optional<Duration> patience);

struct PublisherProbe {
  std::vector<ProbeResult> devices;
  std::vector<std::string> silent;  // Acronyms.
  std::string trouble;
};
// The same for an STTP publisher. The site's folder is needed only for a partner's certificate.
PublisherProbe probe_publisher(const std::string& address, const std::filesystem::path& site_folder,
                               Duration span, std::optional<Duration> patience);

std::string describe(const ProbeResult& result);
std::string describe(const PublisherProbe& result);

struct DraftTables {
  std::string stations, channels;  // CSV.
};
// With no network, the channels' places are left for the engineer to fill in.
DraftTables draft_tables(std::span<const ProbeResult> results, const grid::Network* network = nullptr);

}  // namespace meridian::agent
