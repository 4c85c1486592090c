#include "estimator/feed.hpp"

#include <algorithm>

namespace meridian::estimator {
namespace {

// A concentrator may hear of a new station before we do, so strangers' configurations are kept, up to here.
constexpr std::size_t unlisted_bytes_max = 1 << 20;
// The model in use, one that corrections still need, and the next.
constexpr std::size_t bindings_max = 3;

const DecoderPtr no_decoder;

bool is_feed_trouble(estimation::Reason reason) {
  using enum estimation::Reason;
  return reason == stamp_far_from_now || reason == stamp_off_grid || reason == undecodable_frame ||
         reason == unknown_configuration;
}

}  // namespace

void Feed::on_link_down() {
  linked_ = false;
  complete_through_ = {};
  configurations_.clear();
  unlisted_bytes_ = 0;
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
  frames::ConfigurationPtr parsed = frames::parse_configuration(message.station, message.frame);
  std::vector<Configuration>& known = configurations_[message.station];
  std::erase_if(known, [&](const Configuration& old) { return old.parsed->tag == parsed->tag; });
  if (known.size() == wire::feed_configurations_kept) known.pop_back();
  bind(*known.insert(known.begin(), {std::move(parsed), {}}), model);
}

void Feed::on_stations(wire::FeedStations message) {
  std::ranges::sort(message.stations, {}, &wire::FeedStation::station);
  if (std::ranges::adjacent_find(message.stations, {}, &wire::FeedStation::station) != message.stations.end()) {
    throw Malformed("a concentrator listed a station twice");
  }
  stations_ = std::move(message.stations);
  troubled_.clear();
  std::ranges::copy_if(stations_, std::back_inserter(troubled_), is_feed_trouble, &wire::FeedStation::trouble);
}

void Feed::on_batch(const wire::FeedBatch& batch, Duration steady) {
  linked_ = true;
  heard_at_ = steady;
  for (int turn = 0; turn < wire::feed_turns; ++turn) {
    if (wire::FeedWanted{batch.turns}.wants(turn)) complete_through_[turn] = batch.complete_through;
  }
}

const DecoderPtr& Feed::bind(Configuration& configuration, const grid::ModelPtr& model) {
  std::vector<Binding>& bindings = configuration.bindings;
  const auto found = std::ranges::find(bindings, model->hash, &Binding::model);
  if (found != bindings.end()) return found->decoder;

  DecoderPtr decoder;
  const grid::StationIndex station = model->find_station(configuration.parsed->station);
  if (station >= 0 && is_listed_by(model->stations[station])) {
    decoder = std::make_shared<const frames::Decoder>(configuration.parsed, *model, rate_);
  }
  if (bindings.size() == bindings_max) bindings.pop_back();
  return bindings.insert(bindings.begin(), {model->hash, std::move(decoder)})->decoder;
}

const DecoderPtr& Feed::decoder(StationId station, wire::ConfigTag tag, const grid::ModelPtr& model) {
  const auto known = configurations_.find(station);
  if (known == configurations_.end()) return no_decoder;
  for (Configuration& configuration : known->second) {
    if (configuration.parsed->tag == tag) return bind(configuration, model);
  }
  return no_decoder;
}

bool Feed::make_decoders(const grid::ModelPtr& model, int count) {
  if (decoders_made_for_ == model->hash) return false;
  for (auto& [station, known] : configurations_) {
    const std::vector<Binding>& bindings = known.front().bindings;
    if (std::ranges::find(bindings, model->hash, &Binding::model) != bindings.end()) continue;
    if (count-- == 0) return true;
    bind(known.front(), model);
  }
  decoders_made_for_ = model->hash;
  return true;
}

}  // namespace meridian::estimator
