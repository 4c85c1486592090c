#pragma once

#include "store/segments/segment_store.hpp"

namespace meridian::bench {

// Writes segments into the stores' folders before they start. `blocks_of(window)` gives one window's blocks.
void shelve_past(const site::Site& site, archive::Window until, Duration span,
                 const std::function<std::vector<store::Addition>(archive::Window)>& blocks_of);

// Each phasor is 1 pu and noise, and turns by a thousandth of a radian a slot. Within `dip` it is half that.
store::Addition frames_of(const site::Site& site, StationId station, archive::Window window, Slot every = 1,
                          archive::SlotRange dip = {});

struct FillOptions {
  std::filesystem::path site;
  double hours = 720;
  std::vector<StationId> stations;  // None means all.
  archive::Window window_every = 1;
  Slot frame_every = 1, estimate_every = 1;
};
// A past that ends now, with a dip of 100 ms in its middle.
void fill_archive(const FillOptions& options);

}  // namespace meridian::bench
