#include "output/sttp/publisher.hpp"

#include <nlohmann/json.hpp>

#include "base/log.hpp"
#include "devices/sttp/partner_tls.hpp"
#include "net/stream.hpp"
#include "sttp/publisher_session.hpp"

namespace meridian::output {
namespace {

constexpr Duration review_interval = 1s;  // Also the least time between two changes of metadata.
constexpr Duration greeting_patience = 10s;
constexpr Duration reading_patience = 15s;
// What may wait while a subscriber's thread writes its metadata: 720 MB, or seven seconds of 3,200 stations.
constexpr std::size_t waiting_values_max = 30'000'000;
constexpr std::size_t batch_values_least = 15'000;

using SharedValues = std::shared_ptr<const std::vector<sttp::Value>>;

}  // namespace

class Publisher::Subscriber {
 public:
  Subscriber(const net::ConnectionPtr& connection, net::TlsPtr tls, const sttp::MetadataPtr& metadata)
      : address(net::address_of(connection->socket.remote()).text()),
        tls_(std::move(tls)),
        metadata_(metadata),
        session_(metadata, since, [this](ByteView bytes) {
          if (is_overrun_) throw Error("it asks for more than can be sent in time");
          stream_->write(bytes);
        }) {
    thread_.loop().post([this, connection] {
      stream_.emplace(thread_.loop(), connection,
                      net::Stream::Handlers{
                          .on_bytes = [this](ByteView bytes) { serve([&] { session_.receive(bytes); }); },
                          .on_close = [this](const std::string& cause) { end(cause); }},
                      net::Stream::Limits{.queued_bytes = sttp::response_bytes_max});
      timer_.start_in(review_interval);
    });
  }

  ~Subscriber() {
    is_overrun_ = true;
    thread_.join();
  }

  void publish(const sttp::MetadataPtr& metadata, const SharedValues& values) {
    const std::size_t weight = std::max(values->size(), batch_values_least);
    waiting_values_ += weight;
    if (waiting_values_ > waiting_values_max) is_overrun_ = true;
    if (is_overrun_) return;
    thread_.loop().post([this, metadata, values, weight] {
      waiting_values_ -= weight;
      serve([&] {
        if (metadata != metadata_ && std::exchange(may_change_metadata_, false))
          session_.set_metadata(metadata_ = metadata, wall_clock());
        session_.publish(*values);
      });
    });
  }

  // Nothing while it is connected.
  [[nodiscard]] std::optional<std::string> end_cause() const {
    return has_ended_ ? std::optional(end_cause_) : std::nullopt;
  }

  const std::string address;
  const Instant since = wall_clock();
  std::atomic<std::uint64_t> signals = 0, values_sent = 0;

 private:
  // These three run on its own thread.
  void serve(const std::function<void()>& step) {
    if (!stream_) return;
    try {
      step();
    } catch (const Error& error) {
      stream_->flush();
      return end(error.what());
    }
    if (const std::string refusal = session_.take_refusal();
        !refusal.empty() && std::exchange(may_log_, false))
      log::warn("subscriber {}: {}", address, refusal);
    signals = session_.signal_count();
    values_sent = session_.values_sent();
  }

  void review() {
    timer_.start_in(review_interval);
    may_change_metadata_ = may_log_ = true;
    const Duration now = net::steady_clock();
    stream_->flush();
    if (!stream_->is_open()) return;
    if (stream_->queued_bytes() == 0 && session_.is_greeted()) abreast_at_ = now;
    if (!session_.is_greeted() && now - abreast_at_ > greeting_patience) throw Error("it says nothing");
    if (now - abreast_at_ > reading_patience || stream_->socket().is_unanswered_for(reading_patience))
      throw Error("it reads too slowly");
    if (tls_) partner_.review(now, *tls_, stream_->session());
    session_.keep_alive();
  }

  void end(const std::string& cause) {
    end_cause_ = cause;
    stream_.reset();
    has_ended_ = true;
  }

  net::LoopThread thread_{"subscriber"};
  std::atomic<std::size_t> waiting_values_ = 0;
  // Its thread gives up at the next thing that it sends, even in the middle of a long run of requests.
  std::atomic<bool> is_overrun_ = false;
  std::atomic<bool> has_ended_ = false;
  std::string end_cause_;  // Written once, before that is set.

  net::TlsPtr tls_;
  devices::PartnerWatch partner_;
  sttp::MetadataPtr metadata_;
  sttp::PublisherSession session_;
  std::optional<net::Stream> stream_;
  Duration abreast_at_ = net::steady_clock();  // When it last had nothing waiting for it.
  bool may_change_metadata_ = true, may_log_ = true;
  net::Timer timer_{thread_.loop(), [this] { serve([this] { review(); }); }};
};

Publisher::Publisher(net::Loop& loop, Door door, sttp::MetadataPtr metadata)
    : door_(std::move(door)),
      metadata_(std::move(metadata)),
      listener_(loop, door_.address, door_.tls,
                [this](const net::ConnectionPtr& connection) { admit(connection); }) {}

Publisher::~Publisher() = default;

void Publisher::admit(const net::ConnectionPtr& connection) {
  if (!door_.tls && !door_.peers.contains(connection->socket.remote())) return;
  forget_those_gone();
  if (subscribers_.size() < subscribers_max) {
    subscribers_.emplace_back(connection, door_.tls, metadata_);
  } else {
    last_trouble_ = fmt::format("a subscriber was turned away, as there were {} already", subscribers_max);
  }
}

void Publisher::forget_those_gone() {
  subscribers_.remove_if([this](const Subscriber& subscriber) {
    const std::optional<std::string> cause = subscriber.end_cause();
    if (!cause) return false;
    last_trouble_ = fmt::format("subscriber {} is gone: {}", subscriber.address, *cause);
    log::warn("{}", last_trouble_);
    return true;
  });
}

void Publisher::publish(const sttp::MetadataPtr& metadata, std::vector<sttp::Value> values) {
  metadata_ = metadata;
  if (const Duration now = net::steady_clock(); now - logged_at_ > review_interval) {
    logged_at_ = now;
    const std::string before = std::exchange(logged_failure_, listener_.last_failure());
    if (logged_failure_ != before) log::warn("TLS failed with {}", logged_failure_);
  }
  forget_those_gone();
  const auto shared = std::make_shared<const std::vector<sttp::Value>>(std::move(values));
  for (Subscriber& subscriber : subscribers_) subscriber.publish(metadata, shared);
}

nlohmann::json Publisher::health() const {
  nlohmann::json list = nlohmann::json::array();
  for (const Subscriber& subscriber : subscribers_) {
    list.push_back({{"address", subscriber.address},
                    {"since", format_time(subscriber.since)},
                    {"signals", subscriber.signals.load()},
                    {"values_sent", subscriber.values_sent.load()}});
  }
  return {{"subscribers", list},
          {"last_trouble", last_trouble_},
          {"last_failed_handshake", listener_.last_failure()}};
}

}  // namespace meridian::output
