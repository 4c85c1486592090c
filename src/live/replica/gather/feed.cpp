#include "replica/gather/feed.hpp"

#include <algorithm>

#include "frames/trimming.hpp"

namespace meridian::estimator {
namespace {

// A concentrator may hear of a new station before we do, so strangers' configurations are kept, up to here.
constexpr std::size_t unlisted_bytes_max = 1 << 20;
// The wiring in use, one that corrections still need, and the next.
constexpr std::size_t tables_max = 3;

constexpr double records_per_second_least = 20'000;
// A new link brings every station's configuration, which costs the same however slow the site's rate is.
constexpr int charged_rate_least = 60;
// What building a decoder costs, in records.
constexpr double decoder_cost = 20;
constexpr double decoder_bytes_per_record = 32;

bool is_feed_trouble(estimation::Reason reason) {
  using enum estimation::Reason;
  return reason == stamp_far_from_now || reason == stamp_off_grid || reason == undecodable_frame ||
         reason == unknown_configuration;
}

}  // namespace

// What its own stations have is kept. Building hundreds of links' decoders again takes so long that they
// would all be dropped again.
void Feed::on_link_up(const grid::Model& model) {
  const auto is_stranger = [&](const auto& entry) {
    const grid::StationIndex station = model.find_station(entry.first);
    return station < 0 || !is_listed_by(model.stations[station]);
  };
  if (std::erase_if(configurations_, is_stranger) > 0) tables_.clear();
  unlisted_bytes_ = 0;
}

void Feed::on_link_down() {
  linked_ = false;
  stations_lead = 0us;
  acted_on_.reset();
}

bool Feed::is_listed_by(const grid::Station& station) const {
  return std::ranges::find(station.concentrators, name_) != station.concentrators.end();
}

void Feed::on_configuration(const wire::FeedConfiguration& message, const grid::ModelPtr& model) {
  const grid::StationIndex station = model->find_station(message.station);
  if (station < 0 || !is_listed_by(model->stations[station])) {
    unlisted_bytes_ += message.frame.size();
    if (unlisted_bytes_ > unlisted_bytes_max) return;
  }
  if (const auto found = configurations_.find(message.station); found != configurations_.end()) {
    std::vector<Configuration>& known = found->second;
    const auto same = std::ranges::find_if(known, [&](const Configuration& old) {
      return std::ranges::equal(old.parsed->frame, message.frame);
    });
    if (same != known.end()) {
      to_tell_.try_emplace(message.station);  // The concentrator may have started again.
      return void(std::rotate(known.begin(), same, same + 1));
    }
  }
  frames::ConfigurationPtr parsed = frames::parse_configuration(message.station, message.frame);
  std::vector<Configuration>& known = configurations_[message.station];
  std::erase_if(known, [&](const auto& old) { return old.parsed->tag == parsed->tag; });
  if (known.size() == wire::feed_configurations_kept) known.pop_back();
  make_route(table_for(*model), *known.insert(known.begin(), {std::move(parsed), {}}), *model);
}

const std::vector<Feed::Listed>& Feed::listed_stations(const grid::Model& model) const {
  if (listed_for_ == model.wiring) return listed_;
  listed_for_ = model.wiring;
  listed_.clear();
  for (const wire::FeedStation& entry : stations_) {
    const grid::StationIndex index = model.find_station(entry.station);
    if (index >= 0 && is_listed_by(model.stations[index])) listed_.push_back({index, entry.awaited});
  }
  return listed_;
}

void Feed::on_stations(wire::FeedStations message) {
  listed_for_.reset();
  std::ranges::sort(message.stations, {}, &wire::FeedStation::station);
  if (std::ranges::adjacent_find(message.stations, {}, &wire::FeedStation::station) !=
      message.stations.end()) {
    throw Malformed("a concentrator listed a station twice");
  }
  stations_ = std::move(message.stations);
  troubled_.clear();
  std::ranges::copy_if(stations_, std::back_inserter(troubled_), is_feed_trouble,
                       &wire::FeedStation::trouble);
}

bool Feed::on_batch(const wire::FeedBatch& batch, Duration steady) {
  const bool is_news = acted_on_ != batch.acted_on || told_complete_ != batch.complete_through;
  linked_ = true;
  heard_at_ = steady;
  told_complete_ = batch.complete_through;
  acted_on_ = batch.acted_on;
  return is_news;
}

Feed::Table& Feed::table_for(const grid::Model& model) {
  const auto found = std::ranges::find(tables_, model.wiring, &Table::wiring);
  if (found != tables_.end()) return *found;
  if (tables_.size() == tables_max) tables_.pop_back();
  return *tables_.insert(tables_.begin(), {model.wiring, std::vector<std::uint16_t>(model.by_id.size())});
}

const DecoderPtr& Feed::decoder_for(Configuration& configuration, const grid::Model& model) {
  const frames::StationConfiguration& parsed = *configuration.parsed;
  auto& decoders = configuration.decoders;
  auto decoder = std::ranges::find(decoders, model.wiring, &std::pair<Digest, DecoderPtr>::first);
  if (decoder == decoders.end()) {
    if (decoders.size() == tables_max) decoders.erase(decoders.begin());
    decoder = decoders.emplace(decoders.end(), model.wiring,
                               std::make_shared<const frames::Decoder>(configuration.parsed, model, rate_));
    work_.spend(decoder_cost + static_cast<double>(parsed.frame.size()) / decoder_bytes_per_record);
    to_tell_.try_emplace(parsed.station);
  }
  return decoder->second;
}

const Route* Feed::make_route(Table& table, Configuration& configuration, const grid::Model& model) {
  const frames::StationConfiguration& parsed = *configuration.parsed;
  const grid::StationIndex station = model.find_station(parsed.station);
  if (station < 0 || !is_listed_by(model.stations[station])) return nullptr;

  const DecoderPtr& decoder = decoder_for(configuration, model);
  Route* route = table.find(parsed.station);
  if (!route) {
    route = &table.routes.emplace_back();
    table.place_by_id[parsed.station] = static_cast<std::uint16_t>(table.routes.size());
  }
  *route = {parsed.tag,
            Reader(ByteView(parsed.hash).subspan(8)).read<std::uint64_t>(),
            decoder,
            station,
            model.stations[station].signing,
            parsed.shape.bytes};
  return route;
}

wire::FeedPhasors Feed::tell_phasors(std::span<const site::ModelVersion> models, int count) {
  wire::FeedPhasors told;
  for (; count > 0 && !to_tell_.empty(); --count) {
    const auto [id, has_lacked] = *to_tell_.begin();
    if (const auto known = configurations_.find(id); known != configurations_.end()) {
      for (Configuration& configuration : known->second) {
        const std::size_t phasors = configuration.parsed->pmu().phasors.size();
        frames::PhasorSet used = frames::no_phasors_of(phasors);
        for (const site::ModelVersion& version : models) {
          const grid::StationIndex station = version.model->find_station(id);
          if (station >= 0) decoder_for(configuration, *version.model)->add_phasors_used(used);
        }
        // A former model may come back, and then needs no new decoder.
        for (const auto& [wiring, decoder] : configuration.decoders) decoder->add_phasors_used(used);
        // Once it has been told of fewer, it must hear that all are needed too.
        configuration.has_spare_phasors |= has_lacked || frames::count_phasors(used) < phasors;
        if (configuration.has_spare_phasors)
          told.uses.push_back({id, configuration.parsed->tag, std::move(used)});
      }
    }
    to_tell_.erase(id);
  }
  return told;
}

void Feed::charge(double records, Duration steady) {
  const int rate = std::max<int>(rate_.per_second, charged_rate_least);
  if (!work_.has_some(steady, records_per_second_least + 4.0 * stations_listed * rate)) {
    throw Malformed("{} sends far more than its stations could", name_);
  }
  work_.spend(records);
}

const Route* Feed::route(StationId station, wire::ConfigTag tag, const grid::ModelPtr& model) {
  Table& table = table_for(*model);
  if (const Route* route = table.find(station); route && route->tag == tag) return route;
  const auto known = configurations_.find(station);
  if (known == configurations_.end()) return nullptr;
  const auto found = std::ranges::find(known->second, tag, [](const auto& kept) { return kept.parsed->tag; });
  return found == known->second.end() ? nullptr : make_route(table, *found, *model);
}

bool Feed::make_routes(const grid::ModelPtr& model, int count) {
  Table& table = table_for(*model);
  if (table.made_ahead) return false;
  for (auto& [station, known] : configurations_) {
    if (!table.find(station) && make_route(table, known.front(), *model) && --count == 0) return true;
  }
  table.made_ahead = true;
  return true;
}

}  // namespace meridian::estimator
