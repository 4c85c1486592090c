#pragma once

#include "c37118/splitter.hpp"
#include "devices/address.hpp"
#include "devices/data_ports.hpp"
#include "devices/pause_watch.hpp"
#include "devices/second_client.hpp"
#include "devices/session.hpp"
#include "devices/source.hpp"
#include "net/lookup.hpp"

namespace meridian::devices {

// What one reader leaves to the next, which may be of another program. A device can't resend, and the kernel
// keeps what it sends meanwhile. Either may be no socket.
struct DeviceSockets {
  net::Socket stream, datagrams;
  std::optional<Duration> unread_since;  // On the steady clock.
  std::string host;                      // The device's, as a number. The name server may be silent by now.
  std::optional<PauseWatch::Frame> last_frame;
};

// Reads one plain C37.118 device, over any transport.
class DeviceReader final : public Source {
 public:
  // None of them may destroy the reader.
  struct Handlers {
    std::function<void(const c37118::Configuration&)> on_configuration;
    // Only frames that fit the last configuration, unless it `takes_misfits`.
    OnData on_data;
    // In words. Not repeated while the cause stays the same.
    std::function<void(const std::string& cause)> on_trouble;
    // May be empty. The arrival is that of its configuration.
    std::function<void(const StreamSighting&, const Arrival&)> on_sighting;
    bool takes_misfits = false;
  };

  // The address has a stream id, and for push:// a data port.
  DeviceReader(net::Loop& loop, DataPorts& ports, DeviceAddress address, Handlers handlers,
               DeviceSockets inherited = {});
  ~DeviceReader() override;

  // For a device that takes few clients, one of which may be about to let go: it is dialled without
  // backing off for so long.
  void keep_trying_for(Duration span) { eager_until_ = net::steady_clock() + span; }
  // For one whose only client lets go for a moment now and then: it is dialled every 0.4 s at least.
  void dial_often(bool often) { dials_often_ = often; }
  // Hangs up, so that another reader can have the device, and dials again after that span.
  void stay_away(Duration span);
  // Of a device that it has reached over TCP. If that drops this reader for it, it counts as no eviction.
  [[nodiscard]] std::unique_ptr<SecondClient> try_a_second_client();

  // As it goes. Otherwise a stream is left on if the device itself is set where to send it: it may have more
  // receivers than this one, and one switch for all.
  void stop_any_stream_it_starts() { stops_any_stream_ = true; }

  [[nodiscard]] bool is_connected() const override { return in_session_ && session_.is_configured(); }
  // How many connections in a row the device has served and then soon closed, as one does that drops its
  // client for a newer one.
  [[nodiscard]] int evictions() const { return evictions_; }
  [[nodiscard]] std::string trouble() const override;

  // For a reader of a later process, which recalls it before its loop runs. That throws Malformed.
  [[nodiscard]] Session::Memory memory(std::uint64_t skipped = 0) const { return session_.memory(skipped); }
  void recall(const Session::Memory& memory, bool unbroken) { session_.recall(memory, unbroken); }
  [[nodiscard]] bool has_inherited_a_port() const { return inherited_.datagrams.descriptor() >= 0; }
  [[nodiscard]] bool needs_pmu_ids() const { return session_.needs_pmu_ids(); }
  [[nodiscard]] std::size_t frames_held() const override { return session_.frames_held(); }
  [[nodiscard]] std::uint64_t frames_ever_held() const { return session_.frames_ever_held(); }

  void confirm() override {
    if (in_session_) session_.confirm(net::steady_clock());
    send_due_command();
  }
  void give_up_held() override { session_.give_up_held(); }
  [[nodiscard]] bool awaits_an_answer() const override { return in_session_ && session_.awaits_an_answer(); }

  // Of its open TCP connection, or -1. A signal's handler may ask.
  [[nodiscard]] int descriptor() const {
    return stream_ && stream_->stream().is_open() ? stream_->stream().socket().descriptor() : -1;
  }
  // Whether no frame is half read, and no sighting untold.
  [[nodiscard]] bool is_at_rest() const;
  // Stops reading for good, unknown to the device. Not from a handler.
  DeviceSockets hand_over();

 private:
  void connect();
  void on_resolved(const net::Endpoint& device);
  Session::Handlers session_handlers();
  void start_session();
  void send(ByteView command);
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

  net::Loop& loop_;
  DataPorts& ports_;
  DeviceAddress address_;
  Handlers handlers_;
  DeviceSockets inherited_;  // For the first connection.
  net::Timer timer_, command_timer_;
  net::Timer pulse_;  // Shows `pauses_` that the process runs.

  std::optional<net::Lookup> attempt_;  // Nothing between connections.
  std::optional<SharedStream> stream_;
  std::optional<DataPorts::Subscription> datagrams_;
  std::optional<DataPorts::Subscription>
      answers_;      // A socket that is bound to a group hears no answer to itself.
  Session session_;  // Outlasts connections, with the frames that it holds.
  bool in_session_ = false;
  bool stops_any_stream_ = false;
  c37118::Splitter stream_splitter_, datagram_splitter_;
  Duration attempt_began_{}, eager_until_{};
  PauseWatch pauses_{inherited_.unread_since.value_or(net::steady_clock())};
  int failures_ = 0;  // In a row.
  int evictions_ = 0;
  Duration own_eviction_until_{};  // Until then, its own second client may be what ends this connection.
  int slow_hang_ups_ = 0;
  bool dials_often_ = false;
  std::string trouble_;
  Duration trouble_at_{};
};

// As a process ends, after `confirm`: runs the loop until its readers `have_answers`, or for half a second.
void await_last_answers(net::Loop& loop, const std::function<bool()>& have_answers);

}  // namespace meridian::devices
