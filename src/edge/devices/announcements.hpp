#pragma once

#include "c37118/configuration.hpp"

namespace meridian::devices {

// Where each PMU's block begins in a data frame.
std::vector<std::size_t> block_offsets_of(const c37118::Configuration& configuration);
bool announces(ByteView frame, std::size_t block_offset);

// Follows status bit 10 of each of a stream's PMUs, whose changes may overlap.
class Announcements {
 public:
  struct Edges {
    bool rise = false, fall = false;
    bool is_explained = false;  // The new configuration of a PMU whose bit fell has come while it was up.
  };

  // For each configuration that comes, before it is adopted.
  void note(const c37118::Configuration& old, const c37118::Configuration& next);
  void adopt(const c37118::Configuration& configuration);
  // It wants a frame of the adopted configuration's size.
  Edges take(ByteView frame);

  [[nodiscard]] std::size_t count() const;  // In the last frame.
  void clear();

 private:
  enum class Bit : std::uint8_t { down, up, explained };

  std::vector<std::size_t> offsets_;
  std::vector<Bit> bits_;
};

}  // namespace meridian::devices
