#pragma once

#include "grid/captions.hpp"

namespace meridian::client {

// The names that go beside a record's numbers. With no model yet, every name is empty.
class ModelNames {
 public:
  // A null model leaves the last one's names.
  const ModelNames& of(const grid::ModelPtr& model) {
    if (!model || is_of(model->hash)) return *this;
    captions_.emplace(model->network);
    model_ = model;
    return *this;
  }
  [[nodiscard]] bool is_of(const Digest& hash) const { return model_ && model_->hash == hash; }

  [[nodiscard]] std::string caption(std::int32_t bus) const {
    return model_ ? captions_->bus(bus) : std::to_string(bus);
  }
  [[nodiscard]] std::string_view bus(std::int32_t number) const {
    return model_ ? captions_->bus_name(number) : "";
  }
  [[nodiscard]] std::string branch(std::string_view key) const {
    return model_ ? captions_->branch_name(key) : "";
  }
  [[nodiscard]] std::string_view station(StationId id) const {
    const grid::StationIndex index = model_ ? model_->find_station(id) : -1;
    return index < 0 ? std::string_view() : model_->stations[index].name;
  }

 private:
  grid::ModelPtr model_;
  std::optional<grid::Captions> captions_;
};

}  // namespace meridian::client
