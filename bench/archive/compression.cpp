#include <zstd.h>

#include "archive/block_codec.hpp"
#include "archive/local_site.hpp"
#include "grid/base_values.hpp"

namespace meridian::bench {
namespace {

double zstd_bytes(const Bytes& bytes, int level) {
  Bytes out(ZSTD_compressBound(bytes.size()));
  return static_cast<double>(ZSTD_compress(out.data(), out.size(), bytes.data(), bytes.size(), level));
}

// What no lossless code can beat: the entropy of white Gaussian noise, in units of the value's last place.
double entropy_bytes(float value, double sigma) {
  const double last_place = std::nextafter(std::abs(value), INFINITY) - std::abs(value);
  return sigma > last_place
             ? std::log2(sigma / last_place * std::sqrt(2 * std::numbers::pi * std::numbers::e)) / 8
             : 0;
}

// Fourth differences remove a smooth signal, and multiply the noise's variance by 70.
double sigma_of(const std::vector<float>& series) {
  std::vector<double> differences;
  for (std::size_t i = 4; i < series.size(); ++i) {
    differences.push_back(std::abs(double{series[i]} - 4.0 * series[i - 1] + 6.0 * series[i - 2] -
                                   4.0 * series[i - 3] + series[i - 4]));
  }
  if (differences.empty()) return 0;
  std::ranges::sort(differences);
  constexpr double median_of_absolute_normal = 0.6745;
  return differences[differences.size() / 2] / median_of_absolute_normal / std::sqrt(70.0);
}

// In a simulated frame: each channel's real and imaginary part, then the frequency and its rate of change.
std::vector<float> column_of(const archive::Block& block, std::size_t column) {
  constexpr std::size_t first_float = 16;
  std::vector<float> series;
  series.reserve(block.size());
  for (std::size_t index = 0; index < block.size(); ++index) {
    series.push_back(std::bit_cast<float>(__builtin_bswap32(
        Reader(block[index].body.subspan(first_float + 4 * column)).read<std::uint32_t>())));
  }
  return series;
}

// In bytes, found in two independent ways.
struct Noise {
  double phasors_as_stated = 0;  // From the sigmas of channels.csv.
  double phasors = 0;            // This and the next from the data alone.
  double frequencies = 0;

  void add(const grid::Model& model, const archive::Block& block) {
    const grid::Station& station = model.stations[model.find_station(block.frame(0).station)];
    for (int column = 0; column < 2 * station.channel_count + 2; ++column) {
      const std::vector<float> series = column_of(block, column);
      const bool of_phasor = column < 2 * station.channel_count;
      const double sigma = sigma_of(series);
      for (const float value : series) (of_phasor ? phasors : frequencies) += entropy_bytes(value, sigma);
      if (!of_phasor) continue;
      const grid::Channel& channel = model.channels[station.first_channel + column / 2];
      const double absolute = channel.sigma_pu * grid::base_value_of(model.network, channel);
      const std::vector<float> other_part = column_of(block, column ^ 1);
      for (std::size_t row = 0; row < series.size(); ++row) {
        const double relative = channel.sigma_rel * std::hypot(series[row], other_part[row]);
        phasors_as_stated += entropy_bytes(series[row], std::hypot(absolute, relative) / std::numbers::sqrt2);
      }
    }
  }
};

}  // namespace

void measure_compression(const grid::Model& model, std::span<const archive::Block> blocks) {
  double frames = 0, raw = 0, fast = 0, best = 0, transposed = 0, ours = 0, signatures = 0;
  Noise noise;
  double encode_ms = 0, decode_ms = 0;
  for (std::size_t at = 0; at < blocks.size(); at += 1 + blocks.size() / 200) {
    const archive::Block& block = blocks[at];
    Bytes rows;
    for (std::size_t index = 0; index < block.size(); ++index) {
      Writer(rows).raw(block[index].body);
      Writer(rows).raw(block[index].proof);
      constexpr double signature_bytes = 63;  // A point of 252 bits, and a number of as many.
      signatures += block[index].proof.empty() ? 0 : signature_bytes;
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
    noise.add(model, block);
  }
  fmt::print(
      "bytes a frame: raw {:.1f}; zstd -3 {:.1f}; zstd -19 {:.1f}; byte columns and zstd -3 {:.1f}; "
      "stored, with path, delay and configuration, {:.1f}\n",
      raw / frames, fast / frames, best / frames, transposed / frames, ours / frames);
  fmt::print(
      "  of which the phasors' noise {:.1f} ({:.1f} by their stated sigmas), the frequencies' {:.1f} and "
      "signatures {:.1f}; "
      "encodes at {:.0f} MB/s, decodes at {:.0f} MB/s\n",
      noise.phasors / frames, noise.phasors_as_stated / frames, noise.frequencies / frames,
      signatures / frames, raw / encode_ms / 1e3, raw / decode_ms / 1e3);
}

}  // namespace meridian::bench
