#pragma once

#include "frames/decoder.hpp"
#include "frames/predecessor.hpp"
#include "grid/base_values.hpp"
#include "simulation/stations/framer.hpp"

namespace meridian::testing {

// Passes a world's signed readings through real frames, each beside its predecessor, as a site does.
class SignedDevices {
 public:
  // Integers have a range of 1.5 pu for voltages and 30 pu for currents.
  SignedDevices(const simulation::World& world, const std::function<bool(StationId)>& sends_integers)
      : world_(world) {
    const grid::Model& model = world.model();
    for (grid::StationIndex index = 0; index < std::ssize(model.stations); ++index) {
      const grid::Station& station = model.stations[index];
      if (!station.is_signed()) continue;
      simulation::Framer framer(world, index);
      c37118::Configuration sent = framer.configuration().parsed;
      c37118::Pmu& pmu = sent.pmus.front();
      pmu.format.float_phasors = !sends_integers(station.id);
      for (int at = 0; at < station.channel_count && !pmu.format.float_phasors; ++at) {
        pmu.phasors[at].scale = (pmu.phasors[at].is_current ? 30 : 1.5) / 32767 *
                                base_value_of(model.network, model.channels[station.first_channel + at]);
      }
      devices_.push_back({index,
                          std::move(framer),
                          {frames::parse_configuration(station.id, c37118::encode_configuration(sent)), model,
                           world.rate()}});
    }
  }

  // For each slot in its order.
  void pass(Slot slot, estimation::Readings& readings) {
    for (Device& device : devices_) {
      if (readings.stations[device.index].unusable) continue;
      const grid::Station& station = world_.model().stations[device.index];
      const auto values_pu =
          std::span(readings.values_pu).subspan(station.first_channel, station.channel_count);
      const frames::StationConfiguration& configuration = device.decoder.configuration();
      Bytes frame = frame_of(device, slot, values_pu);
      device.decoder.decode({station.id, slot, configuration.tag, 0, frame}, values_pu);
      if (frames::slot_after(configuration.shape, device.last, world_.rate()) != slot) device.last.clear();
      device.decoder.leave_out_repeats(frame, device.last, world_.model(), readings);
      device.last = std::move(frame);
    }
  }

 private:
  struct Device {
    grid::StationIndex index;
    simulation::Framer framer;
    frames::Decoder decoder;
    Bytes last{};
  };

  [[nodiscard]] Bytes frame_of(const Device& device, Slot slot, std::span<const Complex> values_pu) const {
    simulation::Report report;
    report.stamp = slot;
    report.hz = world_.model().network.nominal_hz;
    report.values_pu.assign(values_pu.begin(), values_pu.end());
    report.closed.resize(world_.breakers_of(device.index).size());
    const c37118::DataFrame data =
        c37118::decode_data(device.framer.configuration().parsed, device.framer.frame(report));
    Bytes frame;
    c37118::encode_data(frame, device.decoder.configuration().parsed, data.stamp, data.pmus);
    return frame;
  }

  const simulation::World& world_;
  std::vector<Device> devices_;
};

}  // namespace meridian::testing
