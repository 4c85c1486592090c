#include "net/http_server.hpp"

#include <event2/buffer.h>
#include <event2/bufferevent.h>
#include <event2/bufferevent_ssl.h>
#include <event2/event.h>
#include <event2/http.h>
#include <event2/http_struct.h>
#include <event2/keyvalq_struct.h>
#include <linux/sockios.h>
#include <netinet/tcp.h>
#include <openssl/err.h>
#include <openssl/ssl.h>
#include <poll.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <regex>

#include "base/log.hpp"

namespace meridian::net {
namespace {

constexpr int idle_timeout_s = 30;
constexpr int unsent_before_alert_bytes = 16 << 10;  // So that the socket has room for TLS's closure alert.

HttpFields fields_of(const evkeyvalq& list, bool lower_case) {
  HttpFields fields;
  for (const evkeyval* entry = list.tqh_first; entry != nullptr; entry = entry->next.tqe_next) {
    std::string name = entry->key;
    if (lower_case)
      std::ranges::transform(name, name.begin(), [](unsigned char c) { return std::tolower(c); });
    fields.emplace(name, entry->value);
  }
  return fields;
}

bufferevent* new_socket(event_base* base, const TlsPtr& tls) {
  if (!tls) return bufferevent_socket_new(base, -1, BEV_OPT_CLOSE_ON_FREE);
  SslPtr session = tls->new_session();
  SSL_set_verify(session.get(), SSL_VERIFY_PEER, nullptr);
  return bufferevent_openssl_socket_new(base, -1, session.release(), BUFFEREVENT_SSL_ACCEPTING,
                                        BEV_OPT_CLOSE_ON_FREE);
}

bufferevent* socket_of(evhttp_request* request) {
  return evhttp_connection_get_bufferevent(evhttp_request_get_connection(request));
}

void add_reference(evbuffer* buffer, const SharedText& text, std::string_view part) {
  if (part.empty()) return;
  auto holder = std::make_unique<SharedText>(text);
  const auto let_go = [](const void*, std::size_t, void* held) { delete static_cast<SharedText*>(held); };
  if (evbuffer_add_reference(buffer, part.data(), part.size(), let_go, holder.get()) == 0)
    std::ignore = holder.release();
}

// libevent would first shut the socket down in good order. Linux resets one that is connected to AF_UNSPEC.
void reset(evhttp_connection* connection, void* /*unused*/ = nullptr) {
  const sockaddr nowhere{.sa_family = AF_UNSPEC};
  std::ignore =
      ::connect(bufferevent_getfd(evhttp_connection_get_bufferevent(connection)), &nowhere, sizeof nowhere);
}

void reset_on_close(evhttp_request* request, bool resets) {
  const linger option{resets ? 1 : 0, 0};
  ::setsockopt(bufferevent_getfd(socket_of(request)), SOL_SOCKET, SO_LINGER, &option, sizeof option);
}

// 0 is no limit.
void limit_unsent(evhttp_request* request, int bytes) {
  ::setsockopt(bufferevent_getfd(socket_of(request)), IPPROTO_TCP, TCP_NOTSENT_LOWAT, &bytes, sizeof bytes);
}

bool has_unsent(evhttp_request* request) {
  int bytes = 0;
  return ::ioctl(bufferevent_getfd(socket_of(request)), SIOCOUTQNSD, &bytes) == 0 && bytes > 0;
}

}  // namespace

HttpExchange::HttpExchange(Loop& loop, evhttp_request* request, HttpDoor& door)
    : loop_(loop), request_(request), door_(door) {
  const evhttp_cmd_type command = evhttp_request_get_command(request);
  method = command == EVHTTP_REQ_POST ? "POST" : command == EVHTTP_REQ_GET ? "GET" : "OPTIONS";
  const evhttp_uri* uri = evhttp_request_get_evhttp_uri(request);
  if (const char* raw = evhttp_uri_get_path(uri)) {
    std::size_t size = 0;
    const std::unique_ptr<char, void (*)(void*)> decoded(evhttp_uridecode(raw, 0, &size), free);
    path.assign(decoded.get(), size);
  }
  if (const char* raw = evhttp_uri_get_query(uri)) {
    evkeyvalq list{};
    // A query that doesn't parse must not read as "no parameters".
    query = evhttp_parse_query_str(raw, &list) == 0 ? fields_of(list, false) : HttpFields{{raw, ""}};
    evhttp_clear_headers(&list);
  }
  headers = fields_of(*evhttp_request_get_input_headers(request), true);
  evbuffer* input = evhttp_request_get_input_buffer(request);
  body.resize(evbuffer_get_length(input));
  evbuffer_remove(input, body.data(), body.size());
  if (const char* host = request->remote_host) address = host;
  if (const SSL* session = bufferevent_openssl_get_ssl(socket_of(request))) peer = peer_identity(session);

  const auto on_close = [](evhttp_connection* connection, void* self) {
    static_cast<HttpExchange*>(self)->stop_waiting();
    if (static_cast<HttpExchange*>(self)->ends_by_closing_) reset(connection);
    evhttp_request* orphan = std::exchange(static_cast<HttpExchange*>(self)->request_, nullptr);
    // libevent frees an unanswered request only if it is still attached to the connection.
    if (evhttp_request_get_connection(orphan) == nullptr) evhttp_request_free(orphan);
  };
  evhttp_connection_set_closecb(evhttp_request_get_connection(request), on_close, this);
}

HttpExchange::~HttpExchange() {
  if (!is_open()) return;
  begun_ ? evhttp_connection_free(evhttp_request_get_connection(release()))
         : evhttp_send_error(release(), HTTP_INTERNAL, nullptr);
}

bool HttpExchange::has_hung_up() const {
  if (!is_open()) return true;
  pollfd socket{.fd = bufferevent_getfd(socket_of(request_)), .events = POLLRDHUP};
  return ::poll(&socket, 1, 0) > 0;
}

bool HttpExchange::may_have_waited() const {
  return !is_open() || door_.is_from_before_a_standstill(socket_of(request_));
}

bool HttpExchange::names_loopback() const {
  static const std::regex loopback(R"((localhost|127\.\d+\.\d+\.\d+)(:\d+)?)");
  const auto host = headers.find("host");
  return host != headers.end() && host->second.size() < 64 && std::regex_match(host->second, loopback);
}

evhttp_request* HttpExchange::release() {
  stop_waiting();
  evhttp_connection_set_closecb(evhttp_request_get_connection(request_), ends_by_closing_ ? reset : nullptr,
                                nullptr);
  return std::exchange(request_, nullptr);
}

void HttpExchange::admit() { admitted_ = is_open() && door_.admit(socket_of(request_)); }

// libevent refuses a value with a line break in it.
void HttpExchange::add_headers(const HttpFields& reply_headers) {
  HttpFields all = reply_headers;
  all.insert(common_reply_headers.begin(), common_reply_headers.end());
  if (!admitted_) all.emplace("Connection", "close");
  for (const auto& [name, value] : all) {
    evhttp_add_header(evhttp_request_get_output_headers(request_), name.c_str(), value.c_str());
  }
}

void HttpExchange::respond(int status, const HttpFields& reply_headers, std::string_view content) {
  respond(status, reply_headers, share(std::string(content)));
}

void HttpExchange::respond(int status, const HttpFields& reply_headers, const SharedText& content) {
  if (!is_open()) return;
  add_headers(reply_headers);
  // libevent states none to a client of HTTP/1.0.
  if (status != HTTP_NOCONTENT)
    evhttp_add_header(evhttp_request_get_output_headers(request_), "Content-Length",
                      std::to_string(content->size()).c_str());
  add_reference(evhttp_request_get_output_buffer(request_), content, *content);
  evhttp_send_reply(release(), status, nullptr, nullptr);
}

void HttpExchange::begin(int status, const HttpFields& reply_headers) {
  if (!is_open()) return;
  begun_ = true;
  add_headers(reply_headers);
  // The client says nothing more, so only a stalled write may time out.
  const timeval timeout{idle_timeout_s, 0};
  bufferevent_set_timeouts(socket_of(request_), nullptr, &timeout);
  // HTTP/1.0 has no chunks, so a closed connection is all that marks an answer's end. Until the last byte is
  // out, any close is made a reset, that of a crash too.
  ends_by_closing_ = request_->major == 1 && request_->minor == 0;
  if (ends_by_closing_) {
    // To keep the connection alive, libevent would state a length of 0.
    while (evhttp_remove_header(evhttp_request_get_input_headers(request_), "Connection") == 0) {
    }
    reset_on_close(request_, true);
    limit_unsent(request_, unsent_before_alert_bytes);
    const auto on_complete = [](evhttp_request* whole, void*) {
      reset_on_close(whole, false);
      // Without TLS's closure alert the client must take the answer as cut off, and libevent sends none.
      limit_unsent(whole, 0);
      if (SSL* session = bufferevent_openssl_get_ssl(socket_of(whole))) SSL_shutdown(session);
      ERR_clear_error();
      evhttp_connection_set_closecb(evhttp_request_get_connection(whole), nullptr, nullptr);
    };
    evhttp_request_set_on_complete_cb(request_, on_complete, nullptr);
  }
  evhttp_send_reply_start(request_, status, nullptr);
}

void HttpExchange::write(Chunk chunk) {
  if (!is_open()) return;
  waiting_bytes_ += chunk.text->size();
  waiting_.push_back(std::move(chunk));
  if (waiting_.size() == 1) pass_on_waiting();
}

void HttpExchange::pass_on_waiting() {
  for (; !waiting_.empty(); waiting_.pop_front(), passed_bytes_ = 0) {
    const auto& [text, due, mark_late] = waiting_.front();
    std::string_view rest = std::string_view(*text).substr(passed_bytes_);
    const std::size_t kept_bytes = mark_late ? std::min(rest.size(), Chunk::ending_bytes_max) : 0;
    pass_on(text, rest.substr(0, rest.size() - kept_bytes));
    waiting_bytes_ -= rest.size() - kept_bytes;
    passed_bytes_ += rest.size() - kept_bytes;
    if (!mark_late) continue;
    rest.remove_prefix(rest.size() - kept_bytes);
    if (steady_clock() <= due && (queued_bytes() > waiting_bytes_ || has_unsent(request_)))
      return await_empty_socket(due);
    waiting_bytes_ -= kept_bytes;
    if (send_in_time(rest, due)) continue;
    const SharedText marked = share(mark_late(rest));
    pass_on(marked, *marked);
  }
  stop_waiting();
}

void HttpExchange::pass_on(const SharedText& text, std::string_view part) {
  if (part.empty()) return;
  const std::unique_ptr<evbuffer, void (*)(evbuffer*)> buffer(evbuffer_new(), evbuffer_free);
  add_reference(buffer.get(), text, part);
  evhttp_send_reply_chunk(request_, buffer.get());
}

// libevent would write only in a later turn of the loop, after any other work and any wait for a core. Its
// buffer must be empty. It gets whatever the socket doesn't take, and so meets any error too.
bool HttpExchange::send_in_time(std::string_view ending, Duration due) {
  const std::string bytes =
      request_->chunked != 0 ? fmt::format("{:x}\r\n{}\r\n", ending.size(), ending) : std::string(ending);
  bufferevent* socket = socket_of(request_);
  SSL* session = bufferevent_openssl_get_ssl(socket);
  if (steady_clock() > due) return false;
  const auto sent = static_cast<std::size_t>(std::max<ssize_t>(
      0, session != nullptr ? SSL_write(session, bytes.data(), static_cast<int>(bytes.size()))
                            : ::send(bufferevent_getfd(socket), bytes.data(), bytes.size(), MSG_NOSIGNAL)));
  if (sent == bytes.size()) return true;
  ERR_clear_error();
  bufferevent_write(socket, bytes.data() + sent, bytes.size() - sent);
  return true;
}

// With a limit of one byte, a socket is writable only once it has sent everything.
void HttpExchange::await_empty_socket(Duration due) {
  const bool awaits_kernel = queued_bytes() == waiting_bytes_;
  if (std::exchange(awaits_kernel_, awaits_kernel) != awaits_kernel)
    limit_unsent(request_, awaits_kernel ? 1 : usual_unsent_limit());
  if (!writable_) {
    const auto resume = [this] { pass_on_waiting(); };
    writable_.emplace(loop_, Event::On::writable, bufferevent_getfd(socket_of(request_)), resume);
    lateness_.emplace(loop_, resume);
    writable_->start();
  }
  lateness_->start_in(std::min<Duration>(due - steady_clock(), 1s) + 1ms);
}

int HttpExchange::usual_unsent_limit() const { return ends_by_closing_ ? unsent_before_alert_bytes : 0; }

void HttpExchange::stop_waiting() {
  if (std::exchange(awaits_kernel_, false) && evhttp_request_get_connection(request_) != nullptr)
    limit_unsent(request_, usual_unsent_limit());
  writable_.reset();
  lateness_.reset();
}

void HttpExchange::end() {
  if (!is_open()) return;
  // Nothing can say any more when these will leave.
  for (Chunk& chunk : waiting_) chunk.due = chunk.mark_late ? Duration::min() : chunk.due;
  pass_on_waiting();
  evhttp_send_reply_end(release());
}

std::size_t HttpExchange::queued_bytes() const {
  return is_open() ? waiting_bytes_ + evbuffer_get_length(bufferevent_get_output(socket_of(request_))) : 0;
}

// libevent 2.1 has no hook between a request's headers and its body. This sees what has come before libevent
// does, which takes only whole lines away.
void HttpServer::look_for_credential(evbuffer* input) {
  std::array<char, 8 << 10> start;  // NOLINT(cppcoreguidelines-pro-type-member-init)
  const std::string_view text(start.data(),
                              std::max<ev_ssize_t>(0, evbuffer_copyout(input, start.data(), start.size())));
  constexpr std::string_view scheme = "Bearer ";
  const std::size_t at = text.find(scheme);
  const std::string_view rest = at == std::string_view::npos ? "" : text.substr(at + scheme.size());
  bufferevent* socket = rest.empty() && !text.starts_with("POST ") ? nullptr : door_.guest_with(input);
  if (socket == nullptr) return;
  void* connection = nullptr;
  bufferevent_getcb(socket, nullptr, nullptr, nullptr, &connection);
  const SSL* session = bufferevent_openssl_get_ssl(socket);
  if (connection == nullptr || !may_send_much_(rest.substr(0, rest.find_first_of(" \r\n")),
                                               session != nullptr ? peer_identity(session) : std::nullopt))
    return;
  evhttp_connection_set_max_body_size(static_cast<evhttp_connection*>(connection), large_body_bytes_max);
  bufferevent_setwatermark(socket, EV_READ, 0, large_body_bytes_max + header_bytes_max);
}

HttpServer::HttpServer(Loop& loop, const Address& address, TlsPtr tls, Handler handler,
                       MaySendMuch may_send_much)
    : loop_(loop),
      may_send_much_(std::move(may_send_much)),
      tls_(std::move(tls)),
      handler_(std::move(handler)),
      door_(loop, tls_),
      http_(evhttp_new(loop.base()), evhttp_free) {
  evhttp_set_allowed_methods(http_.get(), EVHTTP_REQ_GET | EVHTTP_REQ_POST | EVHTTP_REQ_OPTIONS);
  evhttp_set_max_headers_size(http_.get(), header_bytes_max);
  evhttp_set_max_body_size(http_.get(), body_bytes_max);
  evhttp_set_timeout(http_.get(), idle_timeout_s);
  const auto make_socket = [](event_base* base, void* self) {
    HttpServer& server = *static_cast<HttpServer*>(self);
    bufferevent* socket = new_socket(base, server.tls_);
    // libevent goes on reading while it answers, and would hoard whatever a client sends.
    bufferevent_setwatermark(socket, EV_READ, 0, 2 * header_bytes_max);
    bufferevent_set_max_single_write(socket, 1 << 20);  // The default is 16 kB.
    const auto on_input = [](evbuffer* input, const evbuffer_cb_info* change, void* owner) {
      if (change->n_added > 0) static_cast<HttpServer*>(owner)->look_for_credential(input);
    };
    if (server.may_send_much_) evbuffer_add_cb(bufferevent_get_input(socket), on_input, self);
    server.door_.enter(socket);
    return socket;
  };
  evhttp_set_bevcb(http_.get(), make_socket, this);
  const auto serve = [](evhttp_request* request, void* self) {
    try {
      HttpServer& server = *static_cast<HttpServer*>(self);
      server.handler_(std::make_shared<HttpExchange>(server.loop_, request, server.door_));
    } catch (const std::exception& error) {
      log::warn("an HTTP request failed: {}", error.what());
    }
  };
  evhttp_set_gencb(http_.get(), serve, this);
  Socket socket = Socket::listen_tcp(address);
  socket.set_option(IPPROTO_TCP, TCP_NODELAY, 1);  // Accepted sockets inherit it.
  door_.guard(
      evhttp_bound_socket_get_listener(evhttp_accept_socket_with_handle(http_.get(), socket.release())));
}

}  // namespace meridian::net
