#pragma once

#include "iec104/link.hpp"
#include "scada/point_states.hpp"

namespace meridian::scada {

struct SessionOptions {
  iec104::LinkOptions link;
  Duration scan_interval = 10min;
};

// One connection to a server. It interrogates each station at the start, after the station restarts, and at
// intervals, and passes all that it hears to `states`. It does no I/O. Its calls throw as the link's do.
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

  // Whether the last scan of some station brought points, so that silence means no change.
  [[nodiscard]] bool is_current() const;
  // Whether every station has been scanned, and none has given a point, as with a server on standby.
  [[nodiscard]] bool is_refused() const;

 private:
  struct Scan {
    Duration due_at{}, began_at{};
    std::optional<Duration> heard_at;  // While it is under way.
    bool has_points = false;           // The one under way.
    bool is_current = false;
    std::string outcome;  // As last logged. Empty until the first has ended.
  };

  void take(Clocks now, const iec104::Asdu& asdu);
  void finish(Clocks now, iec104::CommonAddress station, std::string_view how);

  PointStates& states_;
  Duration scan_interval_;
  iec104::Link link_;
  std::map<iec104::CommonAddress, Scan> scans_;
  int under_way_ = 0;
};

}  // namespace meridian::scada
