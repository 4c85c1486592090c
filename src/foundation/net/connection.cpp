#include "net/connection.hpp"

#include <netinet/tcp.h>
#include <openssl/err.h>
#include <openssl/ssl.h>

#include <algorithm>
#include <list>

#include "base/error.hpp"

namespace meridian::net {
namespace {

// A fresh attempt gets through a healed network sooner than TCP's backed-off retries do.
constexpr Duration connect_timeout = 1500ms;
// Long, because thousands of stations may shake hands at once.
constexpr Duration handshake_timeout = 10s;
constexpr int listener_threads_max = 4;
constexpr int ration_divisor = 10;
constexpr Duration ration_pause_max = 200ms;

}  // namespace

// Takes a socket to a Connection. It may be destroyed from its callback.
class Handshake {
 public:
  enum class Side { dialer, listener };
  using Done = std::function<void(ConnectionPtr, const std::string& failure)>;

  Handshake(Loop& loop, Socket socket, TlsPtr tls, Side side, Done done)
      : connection_(std::make_shared<Connection>(Connection{std::move(socket)})),
        tls_(std::move(tls)),
        side_(side),
        done_(std::move(done)),
        readable_(loop, Event::On::readable, connection_->socket.descriptor(), [this] { advance(); }),
        writable_(loop, Event::On::writable, connection_->socket.descriptor(), [this] { advance(); }),
        timeout_(loop, [this] { finish("timed out"); }) {
    connection_->socket.set_option(IPPROTO_TCP, TCP_NODELAY, 1);
    // A listener spends no TLS state on a connection until it says something.
    (side == Side::listener && tls_ ? readable_ : writable_).start();
    timeout_.start_in(side == Side::dialer ? connect_timeout : handshake_timeout);
  }

  [[nodiscard]] bool is_under_way(Duration grace) const { return begun_ && steady_clock() - *begun_ < grace; }

 private:
  void advance() {
    readable_.stop();
    writable_.stop();
    if (!connection_->session) {
      int failure = 0;
      socklen_t size = sizeof failure;
      getsockopt(connection_->socket.descriptor(), SOL_SOCKET, SO_ERROR, &failure, &size);
      if (failure != 0) return finish(describe_errno(failure));
      if (!tls_) return finish("");
      begin_tls();
    }
    SSL* session = connection_->session.get();
    ERR_clear_error();
    const int outcome = SSL_get_error(session, SSL_do_handshake(session));
    if (outcome == SSL_ERROR_WANT_READ) return readable_.start();
    if (outcome == SSL_ERROR_WANT_WRITE) return writable_.start();
    if (outcome != SSL_ERROR_NONE) return finish(explain_failure(session));
    if (tls_->peers() == Tls::Peers::pinned) return finish("");
    const auto peer = peer_identity(session);
    if (!peer) return finish("its certificate has no role");
    connection_->peer = *peer;
    finish("");
  }

  // A partner's certificate is swapped by hand, so its faults are spelt out.
  std::string explain_failure(const SSL* session) const {
    std::string cause = take_tls_error();
    if (tls_->peers() != Tls::Peers::pinned) return cause;
    if (const long verdict = SSL_get_verify_result(session); verdict != X509_V_OK)
      cause = verdict == X509_V_ERR_CERT_REJECTED ? "its certificate is not the partner's"
                                                  : X509_verify_cert_error_string(verdict);
    return side_ == Side::dialer ? cause : fmt::format("{}: {}", peer_host_, cause);
  }

  // Without read-ahead OpenSSL reads nothing past the handshake, so a Stream can take over the socket.
  void begin_tls() {
    connection_->session = tls_->new_session();
    SSL* session = connection_->session.get();
    SSL_set_fd(session, connection_->socket.descriptor());
    side_ == Side::dialer ? SSL_set_connect_state(session) : SSL_set_accept_state(session);
    timeout_.start_in(handshake_timeout);
    begun_ = steady_clock();
    if (tls_->peers() == Tls::Peers::pinned) peer_host_ = address_of(connection_->socket.remote()).host;
  }

  void finish(const std::string& failure) {
    timeout_.stop();
    readable_.stop();
    writable_.stop();
    std::exchange(done_, nullptr)(failure.empty() ? connection_ : nullptr, failure);
  }

  ConnectionPtr connection_;
  TlsPtr tls_;
  Side side_;
  Done done_;
  std::optional<Duration> begun_;
  std::string peer_host_;  // A socket that has been reset no longer tells.
  Event readable_, writable_;
  Timer timeout_;
};

void dial(Loop& loop, const Endpoint& endpoint, TlsPtr tls, Handshake::Done done) {
  Loop& helper = loop.next_dialler();
  helper.post([&loop, &helper, endpoint, tls = std::move(tls), done = std::move(done)] {
    // Destroyed as the helper's thread ends, which is before its loop goes.
    thread_local std::list<std::unique_ptr<Handshake>> handshakes;
    const auto entry = handshakes.emplace(handshakes.end());
    const auto report = [&loop, entry, done](const ConnectionPtr& connection, const std::string& failure) {
      handshakes.erase(entry);  // First: its events must be gone before another thread has the socket.
      loop.post([done, connection, failure] { done(connection, failure); });
    };
    try {
      *entry = std::make_unique<Handshake>(helper, Socket::start_connecting(endpoint), tls,
                                           Handshake::Side::dialer, report);
    } catch (const Error& error) {
      report(nullptr, error.what());
    }
  });
}

// One of the threads, with the handshakes that it has taken. Whichever is free accepts the next.
class Listener::Doorman {
 public:
  explicit Doorman(Listener& owner)
      : owner_(owner),
        thread_("listener", Precedence::connecting),
        readable_(thread_.loop(), Event::On::readable, owner.socket_.descriptor(), [this] { accept_one(); }),
        pause_(thread_.loop(), [this] { readable_.start(); }) {
    thread_.loop().post([this] { readable_.start(); });
  }

  ~Doorman() { thread_.join(); }

 private:
  using Handshakes = std::list<std::unique_ptr<Handshake>>;

  // The socket stays readable, and would spin.
  void pause(Duration span = 20ms) {
    readable_.stop();
    pause_.start_in(span);
  }

  void drop(Handshakes::iterator entry) {
    handshakes_.erase(entry);
    --owner_.handshake_count_;
  }

  void accept_one() {
    const Duration now = steady_clock();
    const Duration worked = thread_cpu_time() - cpu_counted_;
    cpu_counted_ += worked;
    if (now < owner_.rationed_until_.load() && !std::exchange(has_paid_, false)) {
      has_paid_ = true;
      return pause(std::min(worked * ration_divisor * owner_.threads_, ration_pause_max));
    }
    if (owner_.handshake_count_ >= handshakes_max) {
      const auto idle = std::ranges::find_if(
          handshakes_, [](const auto& one) { return !one->is_under_way(handshake_grace); });
      // Those that came last have had no time to begin.
      if (std::distance(handshakes_.begin(), idle) >= std::ssize(handshakes_) / 2) return pause();
      drop(idle);
    }
    Socket socket(accept4(owner_.socket_.descriptor(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (socket.descriptor() < 0) {
      if (errno == EMFILE || errno == ENFILE) pause();
      return;
    }
    ++owner_.handshake_count_;
    const auto entry = handshakes_.emplace(handshakes_.end());
    const auto done = [this, entry](const ConnectionPtr& connection, const std::string& failure) {
      drop(entry);
      if (connection) return owner_.hand_over(connection);
      const std::scoped_lock lock(owner_.failure_mutex_);
      owner_.last_failure_ = failure;
    };
    *entry = std::make_unique<Handshake>(thread_.loop(), std::move(socket), owner_.tls_,
                                         Handshake::Side::listener, done);
  }

  Listener& owner_;
  LoopThread thread_;
  Event readable_;
  Timer pause_;
  Handshakes handshakes_;
  Duration cpu_counted_{};
  bool has_paid_ = false;  // By a pause, for the work since it last accepted one.
};

Listener::Listener(Loop& loop, const Address& address, TlsPtr tls,
                   std::function<void(ConnectionPtr)> accepted)
    : loop_(loop),
      tls_(std::move(tls)),
      accepted_(std::make_shared<std::function<void(ConnectionPtr)>>(std::move(accepted))),
      socket_(Socket::listen_tcp(address)),
      // Half the cores are left to those who are being served already.
      threads_(std::clamp(usable_cores() / 2, 1, listener_threads_max)) {
  while (std::ssize(doormen_) < threads_) doormen_.push_back(std::make_unique<Doorman>(*this));
}

Listener::~Listener() = default;

std::string Listener::last_failure() const {
  const std::scoped_lock lock(failure_mutex_);
  return last_failure_;
}

void Listener::hand_over(const ConnectionPtr& connection) {
  loop_.post([listener = std::weak_ptr(accepted_), connection] {
    if (const auto accepted = listener.lock()) (*accepted)(connection);
  });
}

}  // namespace meridian::net
