#include "store/read/users_reads.hpp"

#include "archive/bus_picker.hpp"
#include "archive/summaries/messages.hpp"
#include "store/read/side_files.hpp"
#include "store/summaries/peer_messages.hpp"

namespace meridian::store {

std::optional<node::Access> read_asked_by(ByteView request, const site::Site& site) {
  node::Access read{.kind = node::Access::Kind::read};
  // The request may name any windows, and every time in the record must be one that can be written out.
  const auto add = [&](archive::Window from, archive::Window until) {
    const archive::Window last = archive::window_of(site.slot_at(std::chrono::sys_days{2100y / 1 / 1}));
    const auto start_of = [&](archive::Window window) {
      return site.settings.rate.time_of(archive::first_slot_of(std::clamp<archive::Window>(window, 0, last)));
    };
    read.data_from = std::min(read.data_from, start_of(from));
    read.data_until = std::max(read.data_until, start_of(until));
  };
  const auto add_blocks = [&](const archive::FetchBlocks& fetch) {
    bool has_frames = false, has_analogs = false;
    for (const archive::BlockKey& key : fetch.keys) {
      add(key.window, std::min(key.window, archive::window_end - 1) + 1);
      has_frames |= key.stream < archive::estimate_streams || archive::holds_sightings(key.stream);
      has_analogs |= archive::holds_analogs(key.stream);
    }
    read.what = has_frames ? "frames" : has_analogs ? "analogs" : "estimates";
  };
  switch (kind_of(request)) {
    case archive::FetchBlocks::kind:
      add_blocks(decode<archive::FetchBlocks>(request));
      return read;
    case archive::FetchPicks::kind:
      add_blocks(decode<archive::FetchPicks>(request).blocks);
      return read;
    case archive::ReadSummaries::kind:
      for (const auto& span : decode<archive::ReadSummaries>(request).spans) add(span.from, span.until);
      read.what = "summaries";
      return read;
    case FetchSummaries::kind:
    case ReadSideFile::kind:
      read.what = "files for a backup";
      return read;
    default:
      return std::nullopt;
  }
}

}  // namespace meridian::store
