#include "devices/sttp/publisher_link.hpp"

namespace meridian::devices {
namespace {

constexpr Duration link_tick_interval = 80ms;
static_assert(link_tick_interval < PauseWatch::pause_least);
constexpr Duration bytes_patience = 12s;  // A publisher with nothing to send says so every five seconds.
// Some say nothing while they prepare their metadata. Until one has said anything it may be dead, so then
// only every other connection waits this long.
constexpr Duration slow_metadata_patience = 100s;
constexpr Duration values_patience = 60s;
constexpr Duration values_missed_after = 3s;
constexpr Duration first_redial = 100ms;
constexpr Duration repeat_interval = 2s;
constexpr int link_doublings_max = 4;
// A publisher that fails soon after each start is asked for all its metadata ever less often.
constexpr Duration proven_after = 2s;
constexpr std::size_t values_at_once_max = 30'000;

}  // namespace

PublisherLink::PublisherLink(net::Loop& loop, Settings settings, Handlers handlers)
    : loop_(loop),
      settings_(std::move(settings)),
      handlers_(std::move(handlers)),
      timer_(loop, [this] { tick(); }) {
  timer_.start_in(0ms);
}

void PublisherLink::want(std::vector<WantedStation> stations) {
  wanted_ = std::move(stations);
  if (metadata_) session_->subscribe(frames_.bind(*metadata_, wanted_));
}

void PublisherLink::sight_last_frames() {
  if (session_ && !session_->awaits_metadata()) frames_.sight_last_frames();
  tell_state();
}

void PublisherLink::tick() {
  timer_.start_in(link_tick_interval);
  const Duration now = net::steady_clock();
  pauses_.note_running(now);
  if (!attempt_ && now >= redial_at_) {
    dialled_at_ = heard_at_ = values_at_ = now;
    attempt_.emplace(loop_, settings_.address.device,
                     [this](const std::optional<net::Endpoint>& publisher, const std::string& failure) {
                       publisher ? dial(*publisher) : disconnect(failure);
                     });
  } else if (attempt_ && !pauses_.has_just_ended(now) && is_overdue(now)) {
    awaits_slow_metadata_ = session_ && !metadata_ && !awaits_slow_metadata_;
    disconnect(metadata_ ? "it sends no data" : "it doesn't answer as an STTP publisher does");
  } else if (tls_ && session_ && stream_->is_open()) {
    try {
      partner_.review(now, *tls_, stream_->session());
    } catch (const Error& error) {
      disconnect(error.what());
    }
  }
  if (!session_ || !session_->awaits_metadata() || now - aside_at_ > values_patience) aside_.reset();
  if (session_ && now >= repeat_at_) {
    repeat_at_ = now + repeat_interval;
    if (session_->repeat_refused_request() && !aside_ && stream_->is_open()) ask_aside();
  }
  tell_state();
}

bool PublisherLink::is_overdue(Duration now) const {
  if (session_ && !metadata_ && (awaits_slow_metadata_ || heard_at_ > dialled_at_))
    return now - dialled_at_ > slow_metadata_patience;
  return now - heard_at_ > bytes_patience || now - values_at_ > values_patience;
}

void PublisherLink::dial(const net::Endpoint& publisher) {
  try {
    if (!tls_ && !settings_.address.partner.empty())
      tls_ = partner_tls(settings_.site_folder, settings_.address.partner);
  } catch (const Error& error) {
    return disconnect(error.what());
  }
  stream_.emplace(loop_, net::address_of(publisher), tls_,
                  net::Stream::Handlers{.on_open = [this] { start_session(); },
                                        .on_bytes = [this](ByteView bytes) { on_bytes(bytes); },
                                        .on_close = [this](const std::string& cause) { disconnect(cause); }},
                  net::Stream::Limits{});
}

// A publisher may refuse an open connection the metadata that it gives a new one.
void PublisherLink::ask_aside() {
  const sttp::SubscriberSession::Handlers asking{
      .send = [this](ByteView bytes) { aside_->write(bytes); },
      .on_metadata =
          [this](sttp::Metadata metadata) {
            if (session_ && session_->awaits_metadata()) session_->take_metadata(std::move(metadata));
          },
      .on_values = [](const sttp::SignalIndexPtr&, std::span<const sttp::Value>) {}};
  const auto receive = [this](ByteView bytes) {
    try {
      aside_session_->receive(bytes);
    } catch (const Error&) {
      aside_.reset();
    }
  };
  aside_at_ = net::steady_clock();
  aside_.emplace(loop_, net::address_of(stream_->remote()), tls_,
                 net::Stream::Handlers{.on_open = [this, asking] { aside_session_.emplace(asking); },
                                       .on_bytes = receive,
                                       .on_close = [this](const std::string&) { aside_.reset(); }},
                 net::Stream::Limits{});
}

void PublisherLink::start_session() {
  session_.emplace(sttp::SubscriberSession::Handlers{
      .send = [this](ByteView bytes) { stream_->write(bytes); },
      .on_metadata =
          [this](sttp::Metadata metadata) {
            if (!metadata_) values_at_ = net::steady_clock();
            metadata_ = std::move(metadata);
            if (handlers_.on_metadata) handlers_.on_metadata(*metadata_);
            want(wanted_);
          },
      .on_values =
          [this](const sttp::SignalIndexPtr& index, std::span<const sttp::Value> values) {
            values_at_ = heard_at_;
            frames_.note_metadata(session_->awaits_metadata());
            // A bit of a packet can be a value, and a value can finish a large frame.
            for (std::size_t start = 0; start < values.size(); start += values_at_once_max) {
              if (!handlers_.has_room()) throw Error("it sends frames faster than they can be taken in");
              frames_.add_packet(heard_at_, index,
                                 values.subspan(start, std::min(values.size() - start, values_at_once_max)));
            }
          }});
}

void PublisherLink::hand_on(const std::function<void(StationFrames::Frame)>& handler,
                            StationFrames::Frame frame) {
  frame.arrival = pauses_.date(frame.arrival, frame.stamp);
  frame.arrival.stamp = frame.stamp;
  if (handler) handler(std::move(frame));
}

void PublisherLink::on_bytes(ByteView bytes) {
  heard_at_ = net::steady_clock();
  pauses_.note_running(heard_at_);
  try {
    session_->receive(bytes);
  } catch (const Error& error) {
    disconnect(error.what());
  }
  if (session_ && values_at_ - dialled_at_ > proven_after) {
    failures_ = 0;
    failure_.clear();
  }
  tell_state();
}

void PublisherLink::disconnect(const std::string& cause) {
  failure_ = cause;
  // In TLS 1.3 our end is done before the other has judged it.
  if (tls_ && session_ && heard_at_ == dialled_at_)
    failure_ += "; it may not accept the certificate in own.pem";
  frames_.bind({}, {});
  metadata_.reset();
  session_.reset();
  partner_ = {};
  stream_.reset();
  aside_.reset();
  attempt_.reset();
  pauses_.on_hang_up();
  redial_at_ = net::steady_clock() + first_redial * (1 << failures_);
  failures_ = std::min(failures_ + 1, link_doublings_max);
}

void PublisherLink::tell_state() {
  const bool lacks_values = metadata_ && net::steady_clock() - values_at_ > values_missed_after;
  handlers_.on_state(metadata_.has_value(), !frames_.trouble().empty() ? frames_.trouble()
                                            : lacks_values             ? "it sends no data"
                                                                       : failure_);
}

}  // namespace meridian::devices
