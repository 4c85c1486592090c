#pragma once

#include "frames/decoder.hpp"
#include "replica/gather/fingerprinter.hpp"
#include "switching/setting.hpp"

namespace meridian::estimator {

struct StationFrequency {
  float hz = no_value;
  float hz_per_s = no_value;
};

// Everything that one estimate is made from.
struct SlotInput {
  grid::ModelPtr model;
  estimation::Readings readings;
  std::vector<StationFrequency> frequencies;  // By station.
  switching::SettingPtr setting{};            // Only at a replica.
};

// Turns the frames of one slot into Readings, as they come. Frames are decoded at once and not kept, so its
// size depends on the model alone, whatever a concentrator sends.
class SlotReadings {
 public:
  SlotReadings(grid::ModelPtr model, Slot slot, SlotRate rate);
  void set(switching::SettingPtr setting);  // It must be of this model.

  // The decoder must be for this model. The caller has verified a signed station's frame; the first such
  // frame stands. An unsigned station's differing frames become rivals. `via` is 0 if paths don't count.
  // A trimmed record must have enough for the decoder.
  // Given a `predecessor`, only what differs from that is used. An empty one stands for a gap.
  void add(grid::StationIndex station, const frames::Decoder& decoder, const wire::FrameRecord& record,
           std::uint64_t fingerprint, NodeId via, std::optional<ByteView> predecessor = {});
  // A frame failed its proof. That is named whether or not the genuine one comes too.
  void refuse(grid::StationIndex station, estimation::Reason reason);
  // Says why a station has no frame, unless it has one or a reason already.
  void explain_absence(grid::StationIndex station, estimation::Reason reason);

  // They start to fetch what add() will touch: for any frame, and then for a station's first.
  void prefetch_station(grid::StationIndex station) const {
    prefetch_object(copies_[station]);
    prefetch_object(input_->readings.stations[station]);
  }
  void prefetch_values(grid::StationIndex station) const {
    const Copies& spec = copies_[station];
    prefetch_bytes(input_->readings.values_pu.data() + spec.first_channel,
                   spec.channel_count * sizeof(Complex));
    prefetch_object(input_->frequencies[station]);
  }

  [[nodiscard]] bool has_frame(grid::StationIndex station) const { return copies_[station].present; }
  [[nodiscard]] bool has_usable_frame(grid::StationIndex station) const {
    return !input_->readings.stations[station].unusable;
  }
  [[nodiscard]] bool holds(grid::StationIndex station, std::uint64_t fingerprint) const {
    return has_frame(station) && copies_[station].fingerprint == fingerprint;
  }
  [[nodiscard]] bool is_due(grid::StationIndex station) const { return copies_[station].due; }
  [[nodiscard]] int stations_absent() const { return stations_absent_; }  // Of those that are due.
  [[nodiscard]] int signed_absent() const { return signed_absent_; }
  [[nodiscard]] int stations_refused() const { return stations_refused_; }  // With only bad frames so far.
  [[nodiscard]] bool has_rivals() const { return !rivals_.empty(); }
  [[nodiscard]] int stations_due() const { return stations_due_; }
  // Grows with every frame that could change the estimate's values or verdicts.
  [[nodiscard]] int revision() const { return revision_; }
  [[nodiscard]] const estimation::Readings& so_far() const { return input_->readings; }
  [[nodiscard]] const grid::Model& model() const { return *input_->model; }

  // Never changes afterwards, so any thread may read it. Costs a copy only if more frames follow.
  std::shared_ptr<const SlotInput> snapshot();

 private:
  struct Copies {
    std::uint64_t fingerprint = 0;
    std::int32_t last_rival = -1;
    grid::ChannelIndex first_channel = 0;  // These four repeat the model, to spare a cache miss a frame.
    std::int32_t channel_count = 0;
    std::uint16_t checksum = 0;  // The frame's own.
    bool is_signed = false;
    bool due = false;
    bool present = false;
    bool is_of_cfg3 = false;  // The main values are.
    bool may_be_outdated = false;
    std::optional<estimation::Reason> refusal;
  };
  struct Rival {  // In step with Readings::rivals.
    std::uint64_t fingerprint;
    std::int32_t previous;
    std::uint16_t checksum;
  };

  SlotInput& writable();
  void remark_on_refusal(grid::StationIndex station);
  void decode_as_main(grid::StationIndex station, const frames::Decoder& decoder,
                      const wire::FrameRecord& record, NodeId via);
  void flag_if_outdated(grid::StationIndex station, const frames::Decoder& decoder);
  bool merge_into_main(grid::StationIndex station, const frames::Decoder& decoder,
                       const wire::FrameRecord& record);
  void add_rival(grid::StationIndex station, const frames::Decoder& decoder, const wire::FrameRecord& record,
                 std::uint64_t fingerprint, NodeId via);

  std::shared_ptr<SlotInput> input_;
  bool shared_ = false;
  std::vector<Copies> copies_;  // By station.
  std::vector<Rival> rivals_;
  int stations_due_ = 0;
  int stations_absent_ = 0;
  int signed_absent_ = 0;
  int stations_refused_ = 0;
  int revision_ = 0;
};

}  // namespace meridian::estimator
