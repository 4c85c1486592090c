#pragma once

#include <deque>
#include <map>
#include <memory_resource>

#include "frames/proof.hpp"

namespace meridian::output {

// Sorts the copies of chosen stations' frames by slot, and lets each slot go once all that is expected has
// come, or its wait is over. It has no clock or socket of its own.
class Aligner {
 public:
  struct Frame {
    frames::ConfigurationPtr configuration;  // Null if the station has no frame that can be passed on.
    ByteView bytes;
    bool wrong_clock = false;
    bool is_unvouched = false;  // Its MAC can't be checked here, and only one concentrator has given it.

    // Its status word. No stream has room for its header, so what that or its concentrator says against its
    // clock is added. One that is unvouched is marked invalid.
    [[nodiscard]] std::uint16_t status() const;
  };
  struct Row {
    Slot slot = 0;
    std::vector<Frame> frames;                                    // In the order of the stations.
    std::unique_ptr<std::pmr::monotonic_buffer_resource> memory;  // Has their bytes.
  };

  // Every `every`th slot is taken. Throws Error for a station that the site lacks.
  Aligner(const site::SitePtr& site, const std::vector<StationId>& stations, Slot every, Duration wait);

  void set_site(const site::SitePtr& site);
  void prefetch(const wire::FrameRecord& record) const;  // What `add` will read.
  void add(Instant now, NodeId via, const frames::ConfigurationPtr& configuration,
           const wire::FrameRecord& record);
  // Whether a frame waits that names a newer key than the site has. A later site may still prove it in time.
  [[nodiscard]] bool awaits_a_key() const { return !keyless_.empty(); }
  // The next slot, if it is ready. None is left out unless the clock jumps.
  std::optional<Row> take(Instant now);
  [[nodiscard]] Instant next_deadline() const { return rate_.time_of(next_) + wait_; }

  struct Dropped {
    std::uint64_t late = 0, forged = 0, disputed = 0;
  };
  Dropped take_dropped() { return std::exchange(dropped_, {}); }

 private:
  struct Station {
    StationId id = 0;
    frames::ConfigurationPtr configuration;  // Its latest.
    Instant last_heard;
    // What the model that holds from that slot says of it. No paths if it lacks the station.
    std::optional<Slot> model_from;
    int paths = 0;
    bool is_signed = false;
  };
  struct Copies {
    NodeId first_via = 0;
    bool settled = false;  // No other copy need be waited for.
    bool proved = false;
    bool awaits_its_check = false;
    bool disputed = false;
  };
  struct OpenRow {
    OpenRow(Slot slot, std::size_t stations);
    void keep(std::size_t place, Frame frame);  // With a copy of its bytes.

    Row row;
    std::vector<Copies> copies;
  };

  struct Keyless {
    Instant came;
    NodeId via = 0;
    frames::ConfigurationPtr configuration;
    Slot slot = 0;
    Bytes record;
  };

  struct Unchecked {
    OpenRow* open = nullptr;
    std::size_t place = 0;
    Frame frame;
    Bytes bytes;  // Not in the row's memory, which forgeries could then fill.
  };

  void begin_check(OpenRow& open, std::size_t place, const frames::ConfigurationPtr& configuration,
                   const wire::FrameRecord& record);
  void finish_checks();
  [[nodiscard]] bool is_complete(Instant now, const std::vector<Copies>& row);

  SlotRate rate_;
  Slot every_;
  Duration wait_;
  site::SitePtr site_;
  std::optional<frames::Verifier> verifier_;
  std::vector<Station> stations_;
  std::vector<std::int32_t> places_;  // By id.
  std::size_t awaited_ = 0;           // The place that last kept a row from being complete.
  std::map<Slot, OpenRow> open_;
  std::deque<Keyless> keyless_;
  // Signatures are several times cheaper together. None waits past the end of its row, or of the verifier.
  std::vector<trust::VerifyingKey::Check> checks_;
  std::vector<Unchecked> unchecked_;
  Slot next_ = 0;
  Dropped dropped_;
};

}  // namespace meridian::output
