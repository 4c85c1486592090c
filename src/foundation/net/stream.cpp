#include "net/stream.hpp"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <cstring>

#include "base/codec.hpp"
#include "base/log.hpp"
#include "net/backlog.hpp"
#include "net/lookup.hpp"

namespace meridian::net {
namespace {

constexpr std::size_t read_bytes_max = Loop::buffer_bytes;
constexpr std::size_t tls_record_bytes = 16 << 10;
constexpr std::size_t length_bytes = sizeof(std::uint32_t);
constexpr std::size_t idle_capacity_bytes_max = 4 << 20;

// OpenSSL reads from and writes to memory, so that a whole message costs one system call and not one for
// each 16 KB record.
struct Ciphertext {
  ByteView in;
  Bytes out;

  static const BIO_METHOD* method() {
    static BIO_METHOD* const instance = [] {
      BIO_METHOD* made = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "stream");
      BIO_meth_set_read(made, [](BIO* bio, char* into, int size) {
        ByteView& in = static_cast<Ciphertext*>(BIO_get_data(bio))->in;
        BIO_clear_retry_flags(bio);
        if (in.empty()) {
          BIO_set_retry_read(bio);
          return -1;
        }
        const std::size_t count = std::min<std::size_t>(size, in.size());
        std::memcpy(into, in.data(), count);
        in = in.subspan(count);
        return static_cast<int>(count);
      });
      BIO_meth_set_write(made, [](BIO* bio, const char* from, int size) {
        Writer(static_cast<Ciphertext*>(BIO_get_data(bio))->out).raw(as_bytes({from, std::size_t(size)}));
        return size;
      });
      BIO_meth_set_ctrl(made,
                        [](BIO*, int command, long, void*) -> long { return command == BIO_CTRL_FLUSH; });
      return made;
    }();
    return instance;
  }
};

std::array<std::uint8_t, length_bytes> length_of(ByteView message) {
  return std::bit_cast<std::array<std::uint8_t, length_bytes>>(std::uint32_t(message.size()));
}

void empty_out(Bytes& buffer) {
  buffer.clear();
  if (buffer.capacity() > idle_capacity_bytes_max) buffer.shrink_to_fit();
}

}  // namespace

// Outlives its Stream while a callback or a deferred task is using it.
class Stream::State final : public Loop::Output, public std::enable_shared_from_this<State> {
 public:
  State(Loop& loop, Handlers handlers, Limits limits)
      : loop_(loop), handlers_(std::move(handlers)), limits_(limits) {}

  void open(const ConnectionPtr& connection) {
    connection_ = std::move(*connection);
    if (connection_.session) {
      BIO* bio = BIO_new(Ciphertext::method());
      BIO_set_data(bio, &wire_);
      BIO_set_init(bio, 1);
      SSL_set_bio(connection_.session.get(), bio, bio);
    }
    const int descriptor = connection_.socket.descriptor();
    readable_.emplace(loop_, Event::On::readable, descriptor, [this] { shared_from_this()->read(); });
    writable_.emplace(loop_, Event::On::writable, descriptor, [this] {
      blocked_ = false;
      flush();
    });
    readable_->start();
  }

  void begin_dialling(const Address& address, TlsPtr tls) {
    const auto finish = [weak = weak_from_this()](const ConnectionPtr& connection,
                                                  const std::string& failure) {
      if (const auto state = weak.lock()) state->finish_dialling(connection, failure);
    };
    lookup_ =
        std::make_unique<Lookup>(loop_, address,
                                 [this, tls = std::move(tls), finish](const std::optional<Endpoint>& endpoint,
                                                                      const std::string& failure) {
                                   lookup_.reset();
                                   endpoint ? dial(loop_, *endpoint, tls, finish) : finish(nullptr, failure);
                                 });
  }

  void finish_dialling(const ConnectionPtr& connection, const std::string& failure) {
    if (abandoned_) return;
    if (!connection) return fail(failure);
    open(connection);
    if (handlers_.on_open) handlers_.on_open();
  }

  void abandon() {
    abandoned_ = true;
    lookup_.reset();
    flush();
    close();
  }

  [[nodiscard]] bool is_open() const { return readable_.has_value(); }
  [[nodiscard]] const Connection& connection() const { return connection_; }
  [[nodiscard]] std::size_t queued_bytes() const { return unsent_bytes() + wire_.out.size() - transmitted_; }

  // `owner`, if given, holds the body.
  void write(ByteView head, ByteView body, SharedBytes owner = nullptr) {
    if (!is_open()) return;
    if (queued_bytes() + body.size() > limits_.queued_bytes) return fail("too much is waiting to be sent");
    Writer writer(unsealed_);
    writer.raw(head);
    if (body.size() < tls_record_bytes) {
      writer.raw(body);
    } else if (owner && !shared_) {
      shared_ = std::move(owner);
      shared_at_ = unsealed_.size();
    } else {
      // Sealing it where it lies saves a copy.
      seal_waiting();
      seal(body);
      return flush();
    }
    if (!std::exchange(listed_, true)) loop_.add_output(shared_from_this());
  }

  void flush() {
    transmit();
    watch_socket();
  }

  [[nodiscard]] std::size_t unsent_bytes() const override {
    return unsealed_.size() + (shared_ ? shared_->size() : 0);
  }

  void transmit() override {
    seal_waiting();
    Bytes& out = wire_.out;
    if (!is_open() || blocked_ || out.empty() || !send_failure_.empty()) return;
    const ssize_t count =
        ::send(connection_.socket.descriptor(), &out[transmitted_], out.size() - transmitted_, MSG_NOSIGNAL);
    if (count < 0 && errno != EAGAIN && errno != EINTR) send_failure_ = describe_errno(errno);
    if (count > 0) {
      transmitted_ += count;
      traffic_out.add(count);
    }
    blocked_ = transmitted_ < out.size();
    if (transmitted_ < out.size() / 2) return;
    out.erase(out.begin(), out.begin() + std::exchange(transmitted_, 0));
    if (out.empty()) empty_out(out);
  }

  void settle() override {
    listed_ = false;
    watch_socket();
  }

  void fail(const std::string& cause) {
    close();
    loop_.defer([self = shared_from_this(), cause] {
      if (!std::exchange(self->abandoned_, true) && self->handlers_.on_close) self->handlers_.on_close(cause);
    });
  }

 private:
  void close() {
    readable_.reset();
    writable_.reset();
    connection_.socket = Socket();
  }

  void seal(ByteView plain) {
    if (plain.empty() || !is_open()) return;
    if (!connection_.session) return Writer(wire_.out).raw(plain);
    records_sealed_ += plain.size() / tls_record_bytes + 1;
    // A partner may speak TLS 1.2, which can't renew its keys.
    if (records_sealed_ >= limits_.records_per_key &&
        SSL_version(connection_.session.get()) > TLS1_2_VERSION) {
      records_sealed_ = 0;
      if (SSL_key_update(connection_.session.get(), SSL_KEY_UPDATE_NOT_REQUESTED) != 1)
        return void(send_failure_ = take_tls_error());
    }
    std::size_t written = 0;
    if (SSL_write_ex(connection_.session.get(), plain.data(), plain.size(), &written) != 1) {
      send_failure_ = take_tls_error();
    }
  }

  void seal_waiting() {
    seal(ByteView(unsealed_).first(shared_at_));
    if (shared_) seal(*std::exchange(shared_, nullptr));
    seal(ByteView(unsealed_).subspan(std::exchange(shared_at_, 0)));
    empty_out(unsealed_);
  }

  void watch_socket() {
    if (!is_open()) return;
    if (!send_failure_.empty()) return fail(send_failure_);
    if (std::exchange(awaiting_room_, blocked_) != blocked_)
      blocked_ ? writable_->start() : writable_->stop();
  }

  void read() {
    loop_.cipher_buffer.resize(read_bytes_max);
    const ssize_t count =
        recv(connection_.socket.descriptor(), loop_.cipher_buffer.data(), limits_.read_bytes, 0);
    if (count < 0 && (errno == EAGAIN || errno == EINTR)) return;
    if (count <= 0) return fail(count == 0 ? "closed by the other end" : describe_errno(errno));
    traffic_in.add(count);
    backlog_.note(loop_, count,
                  std::cmp_equal(count, limits_.read_bytes) ? connection_.socket.unread_bytes() : 0);
    wire_.in = ByteView(loop_.cipher_buffer).first(count);
    std::string failure;
    const ByteView plain = connection_.session ? unseal(failure) : wire_.in;
    try {
      handlers_.on_message ? split(plain) : handlers_.on_bytes(plain);
    } catch (const Malformed& error) {
      failure = error.what();
      log::warn("dropped a link to {}: {}", connection_.peer.name, failure);
    }
    if (!failure.empty() && is_open()) fail(failure);
  }

  // Room for one record more than was read: OpenSSL may hold the start of it from the read before.
  ByteView unseal(std::string& failure) {
    Bytes& plain = loop_.plain_buffer;
    plain.resize(read_bytes_max + 2 * tls_record_bytes);
    SSL* session = connection_.session.get();
    std::size_t filled = 0;
    while (!wire_.in.empty()) {
      std::size_t count = 0;
      if (SSL_read_ex(session, &plain[filled], plain.size() - filled, &count) != 1) {
        if (!SSL_want_read(session) || !wire_.in.empty()) failure = take_tls_error();
        break;
      }
      filled += count;
    }
    return ByteView(plain).first(filled);
  }

  // Messages that came whole are served where they lie; only a broken-off one is copied.
  void split(ByteView bytes) {
    while (!bytes.empty() && is_open()) {
      if (partial_.empty() && bytes.size() >= framed_size(bytes)) {
        const std::size_t size = framed_size(bytes);
        handlers_.on_message(bytes.subspan(length_bytes, size - length_bytes));
        bytes = bytes.subspan(size);
        continue;
      }
      const std::size_t count = std::min(bytes.size(), framed_size(partial_) - partial_.size());
      Writer(partial_).raw(bytes.first(count));
      bytes = bytes.subspan(count);
      if (partial_.size() < framed_size(partial_)) continue;
      handlers_.on_message(ByteView(partial_).subspan(length_bytes));
      empty_out(partial_);
    }
  }

  // How many bytes the message that starts here needs, as far as they tell.
  [[nodiscard]] std::size_t framed_size(ByteView start) const {
    if (start.size() < length_bytes) return length_bytes;
    const std::size_t size = Reader(start).read<std::uint32_t>();
    if (size > limits_.message_bytes) {
      throw Malformed("a message of {} bytes is past the limit of {}", size, limits_.message_bytes);
    }
    return length_bytes + size;
  }

  Loop& loop_;
  Handlers handlers_;
  Limits limits_;
  std::unique_ptr<Lookup> lookup_;
  Ciphertext wire_;
  Connection connection_;
  std::optional<Event> readable_, writable_;
  Backlog backlog_;
  Bytes partial_;
  Bytes unsealed_;
  SharedBytes shared_;  // Unsealed too. It belongs at shared_at_ in unsealed_.
  std::size_t shared_at_ = 0;
  std::size_t transmitted_ = 0;       // Of wire_.out.
  std::uint64_t records_sealed_ = 0;  // Under the present key.
  bool blocked_ = false;
  bool awaiting_room_ = false;
  bool listed_ = false;  // Among the loop's outputs.
  std::string send_failure_;
  bool abandoned_ = false;  // No callback may run any more.
};

Stream::Stream(Loop& loop, const ConnectionPtr& connection, Handlers handlers, Limits limits)
    : state_(std::make_shared<State>(loop, std::move(handlers), limits)) {
  state_->open(connection);
}

Stream::Stream(Loop& loop, const Address& address, TlsPtr tls, Handlers handlers, Limits limits)
    : state_(std::make_shared<State>(loop, std::move(handlers), limits)) {
  state_->begin_dialling(address, std::move(tls));
}

Stream::~Stream() { state_->abandon(); }

bool Stream::is_open() const { return state_->is_open(); }
const Identity& Stream::peer() const { return state_->connection().peer; }
const SSL* Stream::session() const { return state_->connection().session.get(); }
const Socket& Stream::socket() const { return state_->connection().socket; }
Endpoint Stream::remote() const { return state_->connection().socket.remote(); }

Digest Stream::export_key(std::string_view label) const {
  Digest key{};
  MERIDIAN_CHECK(SSL_export_keying_material(state_->connection().session.get(), key.data(), key.size(),
                                            label.data(), label.size(), nullptr, 0, 0) == 1);
  return key;
}

void Stream::send(ByteView message) { state_->write(length_of(message), message); }

void Stream::send(SharedBytes message) {
  const ByteView body = *message;
  state_->write(length_of(body), body, std::move(message));
}

void Stream::write(ByteView bytes) { state_->write({}, bytes); }
void Stream::flush() { state_->flush(); }

void Stream::close(const std::string& cause) {
  state_->flush();
  state_->fail(cause);
}

std::size_t Stream::queued_bytes() const { return state_->queued_bytes(); }

}  // namespace meridian::net
