#pragma once

// All that a reader of plain devices needs from its machine. A process has sockets behind it, and the seeded
// simulation has simulated devices.

#include "devices/address.hpp"
#include "devices/pause_watch.hpp"

namespace meridian::devices {

// What one reader leaves to the next, which may be of another program. A device can't resend, and the kernel
// keeps what it sends meanwhile. Either may be no socket.
struct DeviceSockets {
  net::Socket stream, datagrams;
  std::optional<Duration> unread_since;  // On the steady clock.
  std::string host;                      // The device's, as a number. The name server may be silent by now.
  std::optional<PauseWatch::Frame> last_frame;
};

// One attempt to reach a device, over whichever transports its address names. Destroying it hangs up.
class Line {
 public:
  // None is called from one of its methods. Only the last two may destroy it.
  struct Handlers {
    std::function<void()> on_open;
    std::function<void(ByteView)> on_bytes, on_datagram;
    std::function<void(const std::string& cause)> on_hang_up;  // By the device, or it refused the connection.
    std::function<void(const std::string& cause)> on_failure;  // On this side.
  };

  virtual ~Line() = default;

  virtual void send(ByteView command) = 0;
  [[nodiscard]] virtual bool has_found_its_host() const { return true; }
  // Whether data come as datagrams that no other reader of this machine gets.
  [[nodiscard]] virtual bool has_datagrams_alone() const { return false; }
  // A group's membership ends with its interface, which may since have been made again. Throws Error.
  virtual void join_group_again() {}
  // It may be dead, so other readers that share it should dial afresh too.
  virtual void distrust() {}
  // Of its open TCP connection, or -1. A signal's handler may ask.
  [[nodiscard]] virtual int descriptor() const { return -1; }
  virtual void copy_sockets_to(DeviceSockets& /*sockets*/) const {}
};

// It may be destroyed from its own callback.
class Alarm {
 public:
  virtual ~Alarm() = default;
  virtual void start_in(Duration delay) = 0;  // Fires once, replacing any earlier request.
  virtual void stop() = 0;
};

// Outlives its lines and alarms.
class Network {
 public:
  virtual ~Network() = default;
  [[nodiscard]] virtual Duration now() const = 0;  // It never steps.
  virtual std::unique_ptr<Alarm> make_alarm(std::function<void()> callback) = 0;
  // The address has a stream id, and for push:// a data port. The line takes its sockets from `inherited` if
  // that has any, and notes the host's number there. That must outlast it.
  virtual std::unique_ptr<Line> open(const DeviceAddress& address, Line::Handlers handlers,
                                     DeviceSockets& inherited) = 0;
};

}  // namespace meridian::devices
