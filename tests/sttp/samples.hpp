#pragma once

#include <bit>
#include <random>

#include "base/error.hpp"
#include "sttp/metadata.hpp"

namespace meridian::testing {

// PMU1 has the handles 0 to 3, for its status, magnitude, angle and frequency. PMU2 has the next, and so on.
inline sttp::Device sample_device(int id) {
  sttp::Device device{fmt::format("PMU{}", id), "A <name> & more", id, 60};
  device.phasors = {{1, "V", false, "+"}};
  for (std::uint32_t kind = 0; kind < 4; ++kind) {
    const std::string tag = fmt::format("{}:{}", device.acronym, sttp::kind_codes.at(kind));
    device.signals.push_back({static_cast<sttp::Kind>(kind), kind == 1 || kind == 2 ? 1 : 0, tag,
                              "It's a signal", sttp::guid_named(tag), 4 * (id - 1) + kind});
  }
  return device;
}

inline sttp::MetadataPtr sample_metadata(int devices) {
  auto metadata = std::make_shared<sttp::Metadata>();
  for (int id = 1; id <= devices; ++id)
    metadata->push_back(std::make_shared<sttp::Device>(sample_device(id)));
  return metadata;
}

// Blocks that need every one of TSSC's codes for a number, a quality and a time, and all its tables.
inline std::vector<std::vector<sttp::Value>> unruly_blocks() {
  std::mt19937_64 random(44);
  std::vector<std::vector<sttp::Value>> blocks(300);
  sttp::Ticks ticks = sttp::unix_epoch_ticks;
  for (std::uint32_t count = 0; std::vector<sttp::Value> & block : blocks) {
    block.resize(1 + random() % 200);
    for (sttp::Value& value : block) {
      const std::array<std::uint64_t, 6> dice{random(), random(), random(), random(), random(), random()};
      if (dice[0] % 8 == 0) ticks += (dice[1] % 11 - 5) * 166'667;
      value.ticks = dice[0] % 101 == 0 ? dice[1] >> 2 : ticks;
      value.signal = dice[2] % 16 == 0 ? (dice[1] % 70'000) >> (dice[3] % 16) : ++count % 16;
      value.quality = dice[3] % 40 == 0 ? dice[2] >> (32 + dice[4] % 32) : 0;
      value.number = std::bit_cast<float>(static_cast<std::uint32_t>(dice[4]) >>
                                          (31 - dice[5] % (1 + value.signal * 2 % 32)));
    }
  }
  return blocks;
}

}  // namespace meridian::testing
