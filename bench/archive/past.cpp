#include "archive/past.hpp"

#include <random>

#include "archive/block_codec.hpp"
#include "archive/reader/parallel.hpp"
#include "archive/sample_frames.hpp"
#include "wire/estimate_record.hpp"

namespace meridian::bench {
namespace {

using archive::Window;

Complex phasor_at(Slot slot, archive::SlotRange dip) {
  return std::polar(dip.contains(slot) ? 0.5 : 1.0, 1e-3 * static_cast<double>(slot % 100'000));
}

Complex noise_from(std::mt19937_64& random) {
  const std::uint64_t bits = random();
  return Complex(static_cast<std::int32_t>(bits), static_cast<std::int32_t>(bits >> 32)) * (0.003 / 0x1p31);
}

store::Addition addition_of(const archive::Block& block) {
  return {block.key().stream, nullptr, block.fingerprint(), archive::encode_block(block)};
}

}  // namespace

void shelve_past(const site::Site& site, Window until, Duration span,
                 const std::function<std::vector<store::Addition>(Window)>& blocks_of) {
  const auto count = static_cast<std::size_t>(site.settings.rate.slots_in(span) / archive::window_slots);
  archive::for_each_index(count, 8, [&](std::size_t index, int /*thread*/) {
    const Window window = until - 1 - static_cast<Window>(index);
    std::map<NodeId, std::vector<store::Addition>> additions;
    for (const store::Addition& block : blocks_of(window)) {
      const site::Shard& shard = site.shards[archive::shard_of({window, block.stream}, site)];
      for (const NodeId id : std::span(shard.stores).first(3)) additions[id].push_back(block);
    }
    for (auto& [id, blocks] : additions) {
      const auto disk = open_disk(site.data_folder(*site.find_node(id)));
      store::SegmentStore(*disk, site.shard_map()).add(window, std::move(blocks));
    }
  });
}

store::Addition frames_of(const site::Site& site, StationId station, Window window, Slot every,
                          archive::SlotRange dip) {
  const grid::Model& model = *site.models.front().model;
  const testing::SampleStation source(site, station);
  std::mt19937_64 random(window << 16 | station);
  archive::Block block({window, station});
  frames::ChainLink last{};
  for (Slot slot = archive::first_slot_of(window); slot < archive::first_slot_of(window + 1); ++slot) {
    if (slot % every != 0 && !dip.contains(slot)) continue;
    std::vector values(model.stations[model.find_station(station)].channel_count, phasor_at(slot, dip));
    for (Complex& value : values) value += noise_from(random);
    testing::SampleFrame frame = source.chained(source.frame_of(slot, values), last);
    frame.delay_ms = static_cast<std::uint16_t>(5 + random() % 16);
    block.add_configuration({frame.tag, frame.configuration});
    block.insert(frame.item());
  }
  return addition_of(block);
}

void fill_archive(const FillOptions& options) {
  const site::SitePtr site = site::load_site(options.site);
  const grid::ModelPtr model = site->model_at(0);
  const wire::EstimateEncoder encoder(model);
  const Duration span = from_seconds(3600 * options.hours);
  const Slot middle = site->slot_at(wall_clock() - span / 2) / archive::window_slots * archive::window_slots;
  const archive::SlotRange dip{middle, middle + site->settings.rate.slots_in(100ms)};
  shelve_past(*site, archive::window_of(site->slot_at(wall_clock())), span, [&](Window window) {
    std::vector<store::Addition> blocks;
    if ((window - archive::window_of(middle)) % options.window_every != 0) return blocks;
    for (const grid::Station& station : model->stations) {
      if (options.stations.empty() || std::ranges::count(options.stations, station.id) > 0)
        blocks.push_back(frames_of(*site, station.id, window, options.frame_every, dip));
    }
    Team alone(1);
    std::mt19937_64 random(window);
    for (Slot slot = archive::first_slot_of(window); slot < archive::first_slot_of(window + 1); ++slot) {
      if ((slot - 1) % options.estimate_every != 0 && !dip.contains(slot)) continue;
      estimation::State state;
      state.buses.resize(model->network.buses.size(),
                         {estimation::BusStatus::checked, false, phasor_at(slot, dip), 1e-3});
      for (estimation::BusState& bus : state.buses) bus.voltage_pu += noise_from(random);
      archive::Block block({window, archive::estimate_stream(slot)});
      block.insert(
          {slot, 1, encoder.encode({.slot = slot}, state, alone, [] { return wire::Frequencies{}; })});
      blocks.push_back(addition_of(block));
    }
    return blocks;
  });
}

}  // namespace meridian::bench
