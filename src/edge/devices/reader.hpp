#pragma once

#include "c37118/splitter.hpp"
#include "devices/network.hpp"
#include "devices/session.hpp"
#include "devices/source.hpp"

namespace meridian::devices {

// Reads one plain C37.118 device, over any transport.
class DeviceReader final : public Source {
 public:
  // None of them may destroy the reader.
  struct Handlers {
    std::function<void(const c37118::Configuration&)> on_configuration;
    // Only frames that fit the last configuration.
    OnData on_data;
    // In words. Not repeated while the cause stays the same.
    std::function<void(const std::string& cause)> on_trouble;
    // May be empty. The arrival is that of its configuration.
    std::function<void(const StreamSighting&, const Arrival&)> on_sighting;
    OnData on_held;  // As in Session.
  };

  // The address has a stream id, and for push:// a data port.
  DeviceReader(Network& network, DeviceAddress address, Handlers handlers, DeviceSockets inherited = {});
  ~DeviceReader() override;

  // For a device that takes few clients, one of which may be about to let go: it is dialled without
  // backing off for so long.
  void keep_trying_for(Duration span) { eager_until_ = network_.now() + span; }
  // For one whose only client lets go for a moment now and then: it is dialled without backing off.
  void dial_often(bool often) { dials_often_ = often; }
  // Hangs up, so that another reader can have the device, and dials again after that span.
  void stay_away(Duration span);

  // As it goes. Otherwise a stream is left on if the device itself is set where to send it: it may have more
  // receivers than this one, and one switch for all.
  void stop_any_stream_it_starts() { stops_any_stream_ = true; }

  [[nodiscard]] bool is_connected() const override { return in_session_ && session_.is_configured(); }
  // How many connections in a row the device has served and then soon closed, as one does that drops its
  // client for a newer one.
  [[nodiscard]] int evictions() const { return evictions_; }
  // There were several, and no connection has lasted since.
  [[nodiscard]] bool is_being_evicted() const;
  [[nodiscard]] std::string trouble() const override;

  // For a reader of a later process, which recalls it before its loop runs. That throws Malformed.
  [[nodiscard]] Session::Memory memory(std::size_t held_bytes_max) const {
    return session_.memory(held_bytes_max);
  }
  void recall(const Session::Memory& memory, bool unbroken) { session_.recall(memory, unbroken); }
  [[nodiscard]] bool has_inherited_a_port() const { return inherited_.datagrams.descriptor() >= 0; }
  [[nodiscard]] bool needs_pmu_ids() const { return session_.needs_pmu_ids(); }
  [[nodiscard]] std::size_t frames_held() const override { return session_.frames_held(); }

  void confirm() override {
    if (in_session_) session_.confirm(network_.now());
    send_due_command();
  }
  void archive_held() override { session_.archive_held(); }
  [[nodiscard]] bool awaits_an_answer() const override { return in_session_ && session_.awaits_an_answer(); }

  // Of its open TCP connection, or -1. A signal's handler may ask.
  [[nodiscard]] int descriptor() const { return line_ ? line_->descriptor() : -1; }
  // Whether no frame is half read, and no sighting untold.
  [[nodiscard]] bool is_at_rest() const;
  // Stops reading for good, unknown to the device. Not from a handler.
  DeviceSockets hand_over();

 private:
  void connect();
  Session::Handlers session_handlers();
  void start_session();
  void send_due_command();
  void on_frame(const c37118::Header& header, ByteView frame);
  void on_datagram(ByteView datagram);
  void on_bytes(c37118::Splitter& splitter, ByteView bytes);
  void on_hang_up(const std::string& cause);
  void tick();
  void pulse();
  void hang_up();
  void disconnect(const std::string& cause);
  void report(const std::string& cause);
  [[nodiscard]] std::string explain_silence() const;

  Network& network_;
  DeviceAddress address_;
  Handlers handlers_;
  DeviceSockets inherited_;  // For the first connection.
  std::unique_ptr<Alarm> timer_, command_timer_;
  std::unique_ptr<Alarm> pulse_;  // Shows `pauses_` that the process runs.

  std::unique_ptr<Line> line_;  // Null between connections.
  Session session_;             // Outlasts connections, with the frames that it holds.
  bool in_session_ = false;
  bool stops_any_stream_ = false;
  c37118::Splitter stream_splitter_, datagram_splitter_;
  Duration attempt_began_{}, eager_until_{};
  PauseWatch pauses_{inherited_.unread_since.value_or(network_.now())};
  int failures_ = 0;  // In a row.
  int evictions_ = 0;
  int slow_hang_ups_ = 0;
  bool dials_often_ = false;
  std::string trouble_;
  Duration trouble_at_{};
};

}  // namespace meridian::devices
