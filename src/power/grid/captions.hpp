#pragma once

#include "grid/model.hpp"
#include "grid/topology.hpp"

namespace meridian::grid {

// "7-9/1", which is how records refer to a branch.
std::string key_of(const Network& network, BranchIndex branch);

// "3 (Ashbank)"
std::string caption_of(const Station& station);

// How texts speak of a network's equipment. A number that the case gave stays, as its users know it. One that
// was made from an mRID means nothing to them, and gives way to the name. The network must outlive this.
class Captions {
 public:
  explicit Captions(const Network& network) : network_(network), topology_(network) {}

  // Both are empty if the network lacks it, or has no name for it. A bus's number may be a section's.
  [[nodiscard]] std::string_view bus_name(std::int32_t number) const;
  [[nodiscard]] std::string branch_name(std::string_view key) const;
  [[nodiscard]] std::string branch_name(BranchIndex branch) const;

  // "7 (Ashbank 1, 345 kV)" or "ASHBANK/A400 (400 kV)". With no name, it is just the number.
  [[nodiscard]] std::string bus(std::int32_t number) const;
  // "7-9/1 (Ashbank 1 to Forks 1, 345 kV)" or "FL3 (ASHBANK to FORKS, 400 kV)". With none, just the key.
  [[nodiscard]] std::string branch(std::string_view key) const;
  [[nodiscard]] std::string branch(BranchIndex branch) const {
    return caption(branch, key_of(network_, branch));
  }

  // By a key, which may have the ends either way round, and needs no circuit for a lone branch.
  [[nodiscard]] std::optional<BranchEnd> find_end(std::string_view key) const;

 private:
  [[nodiscard]] std::pair<BusIndex, std::string_view> find_named(std::int32_t number) const;
  [[nodiscard]] std::string route_of(BranchIndex branch) const;
  [[nodiscard]] std::string caption(BranchIndex branch, std::string_view key) const;

  const Network& network_;
  Topology topology_;
};

}  // namespace meridian::grid
