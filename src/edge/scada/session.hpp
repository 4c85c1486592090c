#pragma once

#include "iec104/link.hpp"
#include "scada/point_states.hpp"
#include "switching/feeders.hpp"

namespace meridian::scada {

struct SessionOptions {
  iec104::LinkOptions link;
  Duration scan_interval = 10min;
  Duration stale_after = switching::usual_stale_after;
};

// One connection to a server. It interrogates each station at the start, after the station restarts, and at
// intervals, and one whenever the server has been silent for a while, and passes all that it hears to
// `states`. It does no I/O. Its calls throw as the link's do.
class Session {
 public:
  struct Clocks {
    Duration steady;
    Instant wall;
  };

  Session(PointStates& states, SessionOptions options, Clocks now);

  void receive(Clocks now, ByteView bytes);
  void tick(Clocks now);
  Bytes take_output() { return link_.take_output(); }

  // Whether the last scan of some station brought points, and the server has lately sent more than a test
  // frame. A link that it has muted still answers those, and would bring no change.
  [[nodiscard]] bool is_current() const;
  // Whether every station has been scanned, and none has given a point, as with a server on standby.
  [[nodiscard]] bool is_refused() const;

 private:
  struct Scan {
    std::ptrdiff_t points = 0;
    Duration due_at{}, began_at{};
    std::optional<Duration> heard_at{};  // While it is under way.
    bool has_points = false;             // The one under way.
    bool is_current = false;
    std::string outcome{};  // As last logged. Empty until the first has ended.
  };

  void take(Clocks now, const iec104::Asdu& asdu);
  void begin(Duration now, iec104::CommonAddress station);
  void ask_if_silent();
  void finish(Clocks now, iec104::CommonAddress station, std::string_view how);

  PointStates& states_;
  SessionOptions options_;
  iec104::Link link_;
  std::map<iec104::CommonAddress, Scan> scans_;
  int under_way_ = 0;
  Duration now_, answered_at_;
  std::optional<Duration> asked_at_;  // For its silence, and not yet answered.
};

}  // namespace meridian::scada
