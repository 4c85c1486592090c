#include <zstd.h>

#include "archive/block_codec.hpp"
#include "archive/local_site.hpp"
#include "c37118/data.hpp"
#include "frames/station_configuration.hpp"

namespace meridian::bench {
namespace {

double zstd_bytes(const Bytes& bytes, int level) {
  Bytes out(ZSTD_compressBound(bytes.size()));
  return static_cast<double>(ZSTD_compress(out.data(), out.size(), bytes.data(), bytes.size(), level));
}

// What no lossless code can beat: the entropy of a float series' white Gaussian noise, in units of each
// value's last place. Fourth differences remove a smooth signal, and multiply the noise's variance by 70.
double noise_bytes(const std::vector<float>& series) {
  std::vector<double> differences;
  for (std::size_t i = 4; i < series.size(); ++i) {
    differences.push_back(std::abs(double{series[i]} - 4.0 * series[i - 1] + 6.0 * series[i - 2] -
                                   4.0 * series[i - 3] + series[i - 4]));
  }
  if (differences.empty()) return 0;
  std::ranges::sort(differences);
  constexpr double median_of_absolute_normal = 0.6745;
  const double sigma = differences[differences.size() / 2] / median_of_absolute_normal / std::sqrt(70.0);
  double bits = 0;
  for (const float value : series) {
    const double last_place = std::nextafter(std::abs(value), INFINITY) - std::abs(value);
    if (sigma > last_place)
      bits += std::log2(sigma / last_place * std::sqrt(2 * std::numbers::pi * std::numbers::e));
  }
  return bits / 8;
}

double noise_bytes(const archive::Block& block) {
  constexpr std::size_t first_float = 16;
  const auto configuration =
      frames::parse_configuration(block.frame(0).station, *block.configurations().front().bytes);
  double bytes = 0;
  for (std::size_t column = 0; column < 2 * configuration->pmu().phasors.size() + 2; ++column) {
    std::vector<float> series;
    series.reserve(block.size());
    for (std::size_t index = 0; index < block.size(); ++index) {
      series.push_back(std::bit_cast<float>(__builtin_bswap32(
          Reader(block[index].body.subspan(first_float + 4 * column)).read<std::uint32_t>())));
    }
    bytes += noise_bytes(series);
  }
  return bytes;
}

}  // namespace

void measure_compression(std::span<const archive::Block> blocks) {
  double frames = 0, raw = 0, fast = 0, best = 0, transposed = 0, ours = 0, noise = 0, signatures = 0;
  double encode_ms = 0, decode_ms = 0;
  for (std::size_t at = 0; at < blocks.size(); at += 1 + blocks.size() / 200) {
    const archive::Block& block = blocks[at];
    Bytes rows;
    for (std::size_t index = 0; index < block.size(); ++index) {
      Writer(rows).raw(block[index].body);
      Writer(rows).raw(block[index].proof);
      signatures += static_cast<double>(block[index].proof.empty() ? 0 : block[index].proof.size() - 2);
    }
    Bytes columns;
    const std::size_t width = rows.size() / block.size();
    for (std::size_t column = 0; column < width; ++column) {
      for (std::size_t row = 0; row < block.size(); ++row) columns.push_back(rows[row * width + column]);
    }
    Bytes encoded;
    encode_ms += milliseconds_of([&] { encoded = archive::encode_block(block); });
    archive::Block decoded;
    decode_ms += milliseconds_of([&] { decoded = archive::decode_block(encoded); });
    if (decoded.fingerprint() != block.fingerprint()) throw Error("a block came back changed");
    frames += static_cast<double>(block.size());
    raw += static_cast<double>(rows.size());
    fast += zstd_bytes(rows, 3);
    best += zstd_bytes(rows, 19);
    transposed += zstd_bytes(columns, 3);
    ours += static_cast<double>(encoded.size());
    noise += noise_bytes(block);
  }
  fmt::print(
      "bytes a frame: raw {:.1f}; zstd -3 {:.1f}; zstd -19 {:.1f}; byte columns and zstd -3 {:.1f}; "
      "stored, with path, delay and configuration, {:.1f}\n",
      raw / frames, fast / frames, best / frames, transposed / frames, ours / frames);
  fmt::print(
      "  of which noise {:.1f} and signatures {:.1f}; encodes at {:.0f} MB/s, decodes at {:.0f} MB/s\n",
      noise / frames, signatures / frames, raw / encode_ms / 1e3, raw / decode_ms / 1e3);
}

}  // namespace meridian::bench
