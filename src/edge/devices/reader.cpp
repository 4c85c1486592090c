#include "devices/reader.hpp"

#include "base/error.hpp"

namespace meridian::devices {
namespace {

constexpr Duration tick_interval = 500ms;
constexpr Duration pulse_interval = 80ms;
static_assert(pulse_interval < PauseWatch::pause_least);
constexpr Duration connect_timeout = 5s;
constexpr Duration redial_min = 100ms;
constexpr int redial_doublings_max = 4;
constexpr Duration trouble_remembered = 2s;
// A rival reader that was getting data dials again at once. One that wasn't, or whose look-ups are slow,
// takes longer, but so does a device that restarts a few times. So it takes many of those for one eviction.
constexpr Duration eviction_time_usual = 1s;
constexpr Duration eviction_time_max = 5s;
constexpr int slow_hang_ups_an_eviction = 10;

}  // namespace

DeviceReader::DeviceReader(Network& network, DeviceAddress address, Handlers handlers,
                           DeviceSockets inherited)
    : network_(network),
      address_(std::move(address)),
      handlers_(std::move(handlers)),
      inherited_(std::move(inherited)),
      timer_(network.make_alarm([this] { tick(); })),
      command_timer_(network.make_alarm([this] { send_due_command(); })),
      pulse_(network.make_alarm([this] { pulse(); })),
      session_(address_.stream_id.value(), address_.configuration, session_handlers()) {
  pauses_.go_on_from(inherited_.last_frame);
  timer_->start_in(0ms);
  pulse();
}

DeviceReader::~DeviceReader() {
  if (!in_session_) return;
  // Only datagrams would go on for ever. They may also be another reader's.
  session_.leave(network_.now(),
                 line_->has_datagrams_alone() && (stops_any_stream_ || address_.transport == Transport::udp));
}

// All of a process's readers beat together, so that it wakes once for them.
void DeviceReader::pulse() {
  const Duration now = network_.now();
  pauses_.note_running(now);
  session_.archive_held_if_due(now);
  pulse_->start_in(pulse_interval - now % pulse_interval);
}

void DeviceReader::stay_away(Duration span) {
  hang_up();
  timer_->start_in(span);
}

void DeviceReader::tick() {
  timer_->start_in(tick_interval);
  const Duration now = network_.now();
  pauses_.note_running(now);
  if (!line_) {
    connect();
  } else if (pauses_.has_just_ended(now)) {
    return;  // The silence was ours, and what the device sent meanwhile may be unread.
  } else if (in_session_ ? session_.is_stuck(now) : now - attempt_began_ > connect_timeout) {
    disconnect(explain_silence());
  } else if (in_session_) {
    session_.on_tick(now);
    send_due_command();
    try {
      if (session_.is_silent(now)) line_->join_group_again();
    } catch (const Error& error) {
      disconnect(error.what());
    }
  }
}

void DeviceReader::connect() {
  attempt_began_ = network_.now();
  stream_splitter_ = datagram_splitter_ = {};
  line_ = network_.open(address_,
                        {.on_open = [this] { start_session(); },
                         .on_bytes = [this](ByteView bytes) { on_bytes(stream_splitter_, bytes); },
                         .on_datagram = [this](ByteView datagram) { on_datagram(datagram); },
                         .on_hang_up = [this](const std::string& cause) { on_hang_up(cause); },
                         .on_failure = [this](const std::string& cause) { disconnect(cause); }},
                        inherited_);
}

bool DeviceReader::is_being_evicted() const {
  return evictions_ > 1 && network_.now() - attempt_began_ < eviction_time_max;
}

bool DeviceReader::is_at_rest() const {
  return !in_session_ || (stream_splitter_.is_between_frames() && datagram_splitter_.is_between_frames() &&
                          !session_.owes_a_sighting());
}

DeviceSockets DeviceReader::hand_over() {
  archive_held();
  DeviceSockets sockets = std::move(inherited_);
  const Duration now = network_.now();
  pauses_.note_running(now);
  sockets.unread_since = now - pauses_.wait_at(now);
  sockets.last_frame = pauses_.last_frame();
  if (line_) line_->copy_sockets_to(sockets);
  hang_up();
  timer_->stop();
  return sockets;
}

void DeviceReader::hang_up() {
  in_session_ = false;
  pauses_.on_hang_up();
  if (line_) line_->distrust();
  line_.reset();
}

void DeviceReader::on_hang_up(const std::string& cause) {
  if (in_session_) session_.on_hang_up(network_.now());
  if (in_session_ && session_.awaits_a_better_kind())
    return disconnect("it hangs up when it is asked for a kind of configuration that it lacks");
  if (in_session_ && !session_.is_configured()) {
    return disconnect(
        fmt::format("it hangs up without a word: its stream id may not be {} (then put ?id=N in its "
                    "address), or it takes "
                    "only one client and has one",
                    *address_.stream_id));
  }
  const Duration lasted = network_.now() - attempt_began_;
  if (!in_session_ || evictions_ == 0 || lasted >= eviction_time_max) {
    evictions_ = in_session_ ? 1 : 0;
    slow_hang_ups_ = 0;
  } else if (lasted < eviction_time_usual || ++slow_hang_ups_ % slow_hang_ups_an_eviction == 0) {
    ++evictions_;
  }
  disconnect(evictions_ > 1 ? "it keeps hanging up; it may serve only its newest client" : cause);
}

Session::Handlers DeviceReader::session_handlers() {
  Session::Handlers handlers{
      .on_configuration = handlers_.on_configuration,
      .on_data =
          [this](const c37118::Header& header, ByteView frame, const Arrival& arrival) {
            pauses_.note_running(network_.now());
            failures_ = 0;
            if (!trouble_.empty() && network_.now() - trouble_at_ > trouble_remembered) trouble_.clear();
            handlers_.on_data(header, frame, pauses_.date(arrival, arrival.stamp));
          },
      .on_trouble = [this](const std::string& cause) { report(cause); },
      .on_sighting =
          [this](const StreamSighting& sighting) {
            if (handlers_.on_sighting)
              handlers_.on_sighting(sighting, pauses_.date({false, sighting.at}, sighting.pmus.front().time));
          },
      .is_ours_alone = address_.group.empty()};
  if (handlers_.on_held) {
    handlers.on_held = [this](const c37118::Header& header, ByteView frame, const Arrival& arrival) {
      handlers_.on_held(header, frame, pauses_.date(arrival, arrival.stamp));
    };
  }
  if (address_.transport != Transport::push)
    handlers.send = [this](ByteView command) { line_->send(command); };
  return handlers;
}

void DeviceReader::start_session() {
  in_session_ = true;
  session_.start(network_.now());
  send_due_command();
}

void DeviceReader::send_due_command() {
  Commands& commands = session_.commands();
  if (!in_session_ || !commands.next_due()) return;
  const Duration now = network_.now();
  commands.send_due(now);
  if (const auto due = commands.next_due()) command_timer_->start_in(std::max(*due - now, 0us));
}

void DeviceReader::on_frame(const c37118::Header& header, ByteView frame) {
  session_.on_frame(network_.now(), header, frame);
  send_due_command();
}

void DeviceReader::on_datagram(ByteView datagram) {
  // A whole frame needs no splitter, where the start of one whose rest was lost would hold it up.
  if (const auto header = c37118::read_header(datagram); header && in_session_) {
    datagram_splitter_ = {};
    on_frame(*header, datagram);
  } else {
    on_bytes(datagram_splitter_, datagram);
  }
}

void DeviceReader::on_bytes(c37118::Splitter& splitter, ByteView bytes) {
  if (!in_session_) return;
  splitter.expect_data_bytes(session_.data_frame_bytes());
  splitter.feed(bytes, [this](const c37118::Header& header, ByteView frame) { on_frame(header, frame); });
}

void DeviceReader::disconnect(const std::string& cause) {
  const bool is_foreign = !stream_splitter_.foreign_protocol().empty();
  report(is_foreign ? explain_silence() : cause);
  hang_up();
  if (dials_often_ || network_.now() < eager_until_) failures_ = 0;
  timer_->start_in(redial_min * (1 << failures_));
  failures_ = std::min(failures_ + 1, redial_doublings_max);
}

void DeviceReader::report(const std::string& cause) {
  trouble_at_ = network_.now();
  if (cause == trouble_) return;
  trouble_ = cause;
  handlers_.on_trouble(trouble_);
}

std::string DeviceReader::trouble() const {
  return trouble_.empty() && in_session_ && !session_.is_configured() ? explain_silence() : trouble_;
}

std::string DeviceReader::explain_silence() const {
  for (const c37118::Splitter* splitter : {&stream_splitter_, &datagram_splitter_}) {
    const std::string_view protocol = splitter->foreign_protocol();
    if (!protocol.empty())
      return fmt::format("it speaks {}; set it to IEEE C37.118 of 2005 or 2011", protocol);
  }
  if (!in_session_ && line_ && !line_->has_found_its_host()) return "its name couldn't be looked up in time";
  if (!in_session_) return "no connection could be made in time";
  if (!trouble_.empty() && trouble_at_ > attempt_began_) return trouble_;
  if (session_.is_configured()) return "it sends no data";
  if (stream_splitter_.skipped_bytes() + datagram_splitter_.skipped_bytes() > 0)
    return "what it sends isn't C37.118";
  if (address_.transport == Transport::push)
    return "it has sent no configuration yet, which can take a minute";
  return fmt::format(
      "it doesn't answer; a device ignores commands unless they have its stream id, and ?id={} was tried",
      *address_.stream_id);
}

}  // namespace meridian::devices
