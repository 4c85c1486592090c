#include "rig/sendings.hpp"

#include <sodium.h>

#include <algorithm>
#include <list>
#include <ranges>

#include "base/codec.hpp"
#include "simulation/stations/record_file.hpp"
#include "tables/text.hpp"

namespace meridian::bench {
namespace {

constexpr Slot timed_every = 7;

// Two frames share one by chance once in 2^64 pairs.
std::uint64_t frame_identity(StationId station, Slot slot, std::uint64_t content) {
  return content ^ ((static_cast<std::uint64_t>(slot) << 16 | station) * 0x9E3779B97F4A7C15);
}

void split_row(std::string_view row, std::vector<std::string_view>& cells) {
  cells.clear();
  for (const auto cell : std::views::split(row, ',')) cells.emplace_back(cell.begin(), cell.end());
}

// As the simulator's record has it.
std::uint64_t content_of(const std::string& hex) {
  Bytes bytes(hex.size() / 2);
  if (sodium_hex2bin(bytes.data(), bytes.size(), hex.data(), hex.size(), nullptr, nullptr, nullptr) != 0)
    throw Error("the export has a frame that is not in hexadecimal");
  return Reader(sha256(bytes)).read<std::uint64_t>();
}

}  // namespace

void deal(const site::Site& site, const std::filesystem::path& record, const Transits& transits, Slot from,
          Slot until, const std::vector<std::filesystem::path>& shares) {
  std::list<simulation::RecordFile> files;
  std::vector<std::unique_ptr<simulation::Witness>> clerks;
  clerks.reserve(shares.size());
  for (const std::filesystem::path& share : shares)
    clerks.push_back(files.emplace_back(share, site.settings.rate, true).make_witness());
  simulation::read_record(record, [&](simulation::Sighting one) {
    if (!one.is_departure() || one.slot < from || one.slot >= until) return;
    one.time = transits.arrival(one.concentrator, one.time);
    if (one.time <= site.settings.rate.time_of(one.slot) + site.settings.wait)
      clerks[one.slot % clerks.size()]->see(one);
  });
  clerks.clear();
  for (simulation::RecordFile& file : files) file.close();
}

void Sendings::add(const simulation::Sighting& sighting) {
  using enum simulation::Happening;
  if (sighting.slot < from_ || sighting.slot >= until_ || liars_.contains(sighting.concentrator)) return;
  const std::uint64_t identity = frame_identity(sighting.station, sighting.slot, sighting.content);
  if (sighting.what == saved) acknowledged_.push_back(identity);
  if (sighting.slot % timed_every != 0) return;
  if (sighting.what == sent) left_.try_emplace(identity + sighting.concentrator, sighting.time);
  if (sighting.what != saved) return;
  if (const auto left = left_.extract(identity + sighting.concentrator))
    ++delays_ms_[std::chrono::ceil<std::chrono::milliseconds>(sighting.time - left.mapped()).count()];
}

Sendings::Comparison Sendings::compare(std::istream& exported) {
  std::string row;
  std::vector<std::string_view> cells;
  std::getline(exported, row);
  split_row(row, cells);
  const std::size_t width = cells.size();
  const auto column = [&](std::string_view name) {
    const std::size_t found = std::ranges::find(cells, name) - cells.begin();
    if (found == width) throw Error("the export has no column {}", name);
    return found;
  };
  const std::size_t time = column("time"), station = column("station"), frame = column("frame"),
                    proof = column("proof");
  std::vector<std::uint64_t> archived;
  while (std::getline(exported, row)) {
    split_row(row, cells);
    const auto stamp = cells.size() >= width ? parse_time(cells[time]) : std::nullopt;
    const auto id = stamp ? tables::parse_number(cells[station]) : std::nullopt;
    if (!stamp || !id) throw Error("the export has a broken row");
    archived.push_back(frame_identity(static_cast<StationId>(*id), rate_.nearest(*stamp),
                                      content_of(std::string(cells[frame]).append(cells[proof]))));
  }
  const auto drop_repeats = [](std::vector<std::uint64_t>& all) {
    std::ranges::sort(all);
    const auto repeats = std::ranges::unique(all);
    const std::size_t count = repeats.size();
    all.erase(repeats.begin(), all.end());
    return count;
  };
  drop_repeats(acknowledged_);
  const std::size_t doubled = drop_repeats(archived);
  std::vector<std::uint64_t> lost;
  std::ranges::set_difference(acknowledged_, archived, std::back_inserter(lost));
  return {acknowledged_.size(), archived.size(), lost.size(), doubled};
}

}  // namespace meridian::bench
