#pragma once

#include <deque>
#include <functional>

#include "agent/spool_writer.hpp"
#include "frames/station_configuration.hpp"
#include "station/spool.hpp"

namespace meridian::agent {

// A spool that outlasts its process. docs/reference/acknowledged-link.md gives the files' format.
//
// A frame is written as soon as the disk takes it, so a crash loses next to nothing, and a power cut loses
// what came since the last sync. Files go only when all their frames are released, so a restart resends a few
// that were saved; the archive keeps one copy. A disk that fails costs the frames that then leave memory
// unsettled, and never the live ones.
class DiskSpool final : public station::Spool {
 public:
  static constexpr std::size_t segment_frames = 1024;

  // For a frame whose configuration is lost, since its proof covered that.
  using Prove = std::function<Bytes(const frames::StationConfiguration&, ByteView frame)>;

  // Throws Error if the folder holds a spool of another station or format.
  DiskSpool(
      Disk& disk, StationId station, std::uint64_t bytes_max, Prove prove,
      SpoolWriter::Run run = [](const std::function<void()>& job) { job(); });

  [[nodiscard]] wire::Sequence first() const override { return first_; }
  [[nodiscard]] wire::Sequence end() const override { return end_; }
  void append(Slot slot, wire::ConfigTag config, ByteView frame, ByteView proof,
              const std::optional<station::Birth>& birth) override;
  const station::SpooledFrame* read(wire::Sequence sequence) override;
  [[nodiscard]] bool is_out_of_reach(wire::Sequence sequence) const override;
  void release(wire::Sequence sequence) override;
  [[nodiscard]] wire::Sequence next_kept(wire::Sequence sequence) const override;
  void release_before(wire::Sequence sequence) override;
  [[nodiscard]] wire::Sequence first_that_fits() const override;
  [[nodiscard]] bool is_over_half_full() const override { return bytes_ > bytes_max_ / 2; }
  void add_configuration(wire::ConfigTag tag, ByteView frame) override;
  [[nodiscard]] ByteView configuration(wire::ConfigTag tag) const override { return configurations_.at(tag); }

  // Makes all that has been written durable. It blocks, and may be on any thread.
  void sync() { writer_.sync(); }

  [[nodiscard]] std::uint64_t bytes() const { return bytes_; }

 private:
  using Frames = std::vector<std::optional<station::SpooledFrame>>;
  struct Segment {
    std::uint64_t bytes = 0;
    std::size_t released = 0;   // Frames.
    bool is_empty = false;      // All its frames are released. It may stand for any number of them.
    bool out_of_reach = false;  // The last try to read it failed.
    std::chrono::steady_clock::time_point retry_at;
  };
  using Segments = std::map<wire::Sequence, Segment>;  // By their first frame.

  [[nodiscard]] wire::Sequence empty_span(Segments::const_iterator segment) const;
  void empty_if_released(Segments::iterator segment);
  std::optional<Frames> load_segment(wire::Sequence first);
  bool look_for_configurations(wire::Sequence first, Frames& frames);
  void guess_configurations(wire::Sequence first, Frames& frames);
  void begin_segment();
  void write(const station::SpooledFrame& frame);

  Disk& disk_;
  StationId station_;
  std::uint64_t bytes_max_;
  Prove prove_;
  wire::Sequence first_ = 0;
  wire::Sequence end_ = 0;
  Segments segments_;
  std::uint64_t bytes_ = 0;
  wire::Sequence emptied_ = 0;  // The frames that empty segments stand for.
  std::map<wire::ConfigTag, Bytes> configurations_;
  std::optional<wire::ConfigTag> devices_configuration_;  // Once it has been heard.
  std::deque<std::pair<wire::Sequence, Frames>> loaded_;  // A few older segments, the latest loaded first.

  Frames open_frames_;  // Of the last segment, if this process began it.
  std::vector<wire::ConfigTag> open_configurations_;
  SpoolWriter writer_;
};

}  // namespace meridian::agent
