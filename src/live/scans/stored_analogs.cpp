#include "scans/stored_analogs.hpp"

namespace meridian::scans {
namespace {

constexpr std::size_t analogs_an_item = 40'000;  // A user's message may have 1 MB.

// An item's body.
struct StoredAnalogs {
  static constexpr std::uint8_t current_format = 1;
  std::uint8_t format = current_format;
  Digest model{};
  std::vector<std::uint8_t> kinds;  // The quantity, plus 4 for a branch's to end.
  std::vector<std::int32_t> buses, branches, ages_ms;
  std::vector<float> values, sigmas;
  MERIDIAN_FIELDS(format, model, kinds, buses, branches, ages_ms, values, sigmas)
};

}  // namespace

Bytes encode_analogs(const Digest& model, Instant filed_at, std::span<const scan::Analog> analogs) {
  constexpr double age_max_ms = 2e9, size_max = 1e30;
  StoredAnalogs stored{.model = model};
  for (const scan::Analog& analog : analogs) {
    stored.kinds.push_back(static_cast<int>(analog.quantity) + 4 * static_cast<int>(analog.end));
    stored.buses.push_back(analog.bus);
    stored.branches.push_back(analog.branch);
    stored.ages_ms.push_back(static_cast<std::int32_t>(
        std::clamp(std::ceil(to_milliseconds(filed_at - analog.time)), -age_max_ms, age_max_ms)));
    stored.values.push_back(static_cast<float>(std::clamp(analog.value, -size_max, size_max)));
    stored.sigmas.push_back(static_cast<float>(std::min(analog.sigma, size_max)));
  }
  return encode(stored);
}

AnalogBatch decode_analogs(ByteView body, Instant filed_at) {
  if (body.empty() || body.front() != StoredAnalogs::current_format)
    throw Malformed("analogs are in an unknown format");
  const auto stored = decode<StoredAnalogs>(body);
  for (const std::size_t size : {stored.buses.size(), stored.branches.size(), stored.ages_ms.size(),
                                 stored.values.size(), stored.sigmas.size()}) {
    if (size != stored.kinds.size()) throw Malformed("the columns of analogs differ in length");
  }
  AnalogBatch batch{stored.model};
  for (std::size_t row = 0; row < stored.kinds.size(); ++row) {
    const int kind = stored.kinds[row];
    if (kind >= 8 || kind % 4 > static_cast<int>(scan::Quantity::kv))
      throw Malformed("an analog is of an unknown kind");
    batch.analogs.push_back({filed_at - stored.ages_ms[row] * 1ms, static_cast<scan::Quantity>(kind % 4),
                             stored.buses[row], stored.branches[row], static_cast<grid::End>(kind / 4),
                             stored.values[row], stored.sigmas[row]});
  }
  return batch;
}

bool fits(const scan::Analog& analog, const grid::Network& network) {
  return analog.bus >= 0 && analog.bus < std::ssize(network.buses) && analog.branch >= -1 &&
         analog.branch < std::ssize(network.branches) && std::isfinite(analog.sigma);
}

archive::AnalogsFate save_analogs(archive::ArchiveReader& stores, const grid::Model& model,
                                  const std::function<Instant()>& clock,
                                  std::span<const scan::Analog> analogs) {
  using enum archive::AnalogsFate;
  constexpr int tries_max = 2;  // The first may have spent its second on making links.
  for (std::size_t first = 0; first < analogs.size(); first += analogs_an_item) {
    const auto part = analogs.subspan(first, std::min(analogs_an_item, analogs.size() - first));
    archive::AnalogsFate fate = too_late;
    for (int tries = 0; fate == too_late && tries < tries_max; ++tries) {
      const Instant filed_at = std::chrono::floor<std::chrono::seconds>(clock());
      fate = archive::save_analog_item(stores, filed_at, encode_analogs(model.hash, filed_at, part));
    }
    if (fate != saved) return fate;
  }
  return saved;
}

}  // namespace meridian::scans
