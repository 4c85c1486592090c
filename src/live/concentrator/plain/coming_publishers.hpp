#pragma once

#include <map>

#include "devices/sttp/sttp_reader.hpp"
#include "node/node.hpp"
#include "wire/model_preparation.hpp"

namespace meridian::concentrator {

// How many working concentrators come before this one on the station's list.
int rank_on_list(const site::Site& site, NodeId self, const grid::Station& station);

// Subscriptions for a model that is about to be activated, as a publisher may take longer over one than the
// model's notice. Their frames go nowhere until that model has come and they are taken over.
class ComingPublishers {
 public:
  // A stream's reader under the models that are in force.
  struct Present {
    const devices::Source* reader = nullptr;
    bool stays = false;  // It doesn't only stand in.
  };
  using FindPresent = std::function<Present(const std::string& stream)>;

  // The host has a loop.
  ComingPublishers(node::Host& host, FindPresent find_present)
      : host_(host), find_present_(std::move(find_present)) {}

  // See wire::PrepareModel. One model is prepared at a time.
  // It leaves `delivered` empty.
  wire::ModelPrepared prepare(const site::SitePtr& site, const std::string& name);
  // Null if there is none for that stream.
  std::unique_ptr<devices::SttpReader> take(const std::string& stream);

 private:
  void subscribe(const site::Site& site, const std::vector<grid::Station>& stations);

  node::Host& host_;
  FindPresent find_present_;
  node::Worker& unpacking_ = host_.make_worker("model", 1, node::Priority::normal);
  bool is_unpacking_ = false;
  std::optional<Digest> model_;
  std::map<std::string, std::unique_ptr<devices::SttpReader>> readers_;
  std::map<std::string, std::vector<devices::WantedStation>> listed_;  // All of that model's, by stream.
  net::Timer expiry_{*host_.loop(), [this] {
                       model_.reset();
                       readers_.clear();
                     }};
};

}  // namespace meridian::concentrator
