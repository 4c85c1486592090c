#pragma once

#include <unordered_map>

#include "frames/decoder.hpp"
#include "wire/frame_feed.hpp"

namespace meridian::estimator {

using DecoderPtr = std::shared_ptr<const frames::Decoder>;

// What one concentrator has told this replica, apart from frames. Nothing here is believed for any other
// concentrator's frames.
class Feed {
 public:
  Feed(std::string name, SlotRate rate) : name_(std::move(name)), rate_(rate) {}

  // Forgets what the next link will say again, but not which stations it awaited.
  void on_link_down();
  void on_configuration(const wire::FeedConfiguration& message, const grid::ModelPtr& model);
  void on_stations(wire::FeedStations message);
  void on_batch(const wire::FeedBatch& batch, Duration steady);

  // Null if the configuration is unknown, or if the station doesn't list this concentrator in `model`.
  const DecoderPtr& decoder(StationId station, wire::ConfigTag tag, const grid::ModelPtr& model);
  // Makes up to `count` decoders for a model that will soon be needed. False once all are made.
  bool make_decoders(const grid::ModelPtr& model, int count);

  [[nodiscard]] bool is_listed_by(const grid::Station& station) const;
  [[nodiscard]] bool is_complete(Slot slot) const { return complete_through_[slot % wire::feed_turns] >= slot; }
  [[nodiscard]] bool linked() const { return linked_; }
  [[nodiscard]] Duration heard_at() const { return heard_at_; }
  [[nodiscard]] const std::vector<wire::FeedStation>& stations() const { return stations_; }
  [[nodiscard]] const std::vector<wire::FeedStation>& troubled_stations() const { return troubled_; }

 private:
  struct Binding {
    Digest model{};
    DecoderPtr decoder;
  };
  struct Configuration {
    frames::ConfigurationPtr parsed;
    std::vector<Binding> bindings;  // Newest first.
  };

  const DecoderPtr& bind(Configuration& configuration, const grid::ModelPtr& model);

  std::string name_;
  SlotRate rate_;
  bool linked_ = false;
  Duration heard_at_{};
  std::array<Slot, wire::feed_turns> complete_through_{};
  std::vector<wire::FeedStation> stations_;
  std::vector<wire::FeedStation> troubled_;
  std::unordered_map<StationId, std::vector<Configuration>> configurations_;  // Newest first.
  std::size_t unlisted_bytes_ = 0;
  Digest decoders_made_for_{};
};

}  // namespace meridian::estimator
