#pragma once

#include <map>

#include "sttp/metadata.hpp"

namespace meridian::output {

// The devices and signals that one STTP stream offers, as they come and change.
class SignalList {
 public:
  // `site_name` keeps the ids of two sites apart.
  explicit SignalList(std::string site_name) : site_name_(std::move(site_name)) {}

  // Adds the device, or replaces the one with its acronym. The signals' tags are given without that acronym.
  // Returns their handles. A tag always has the same id, and in one process the same handle.
  // It returns none, and changes nothing, if the stream would have had more than sttp::signals_max.
  std::vector<std::uint32_t> set(sttp::Device device);

  // The same pointer until something changes.
  const sttp::MetadataPtr& metadata();

 private:
  std::string site_name_;
  sttp::Metadata devices_;
  std::map<std::string, std::size_t> places_;  // By acronym.
  std::map<sttp::Guid, std::uint32_t> handles_;
  sttp::MetadataPtr published_;
};

}  // namespace meridian::output
