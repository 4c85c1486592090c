#pragma once

#include <deque>
#include <map>

#include "net/http_door.hpp"
#include "net/socket.hpp"
#include "net/tls.hpp"

struct evhttp;
struct evhttp_request;

namespace meridian::net {

using HttpFields = std::multimap<std::string, std::string>;
using SharedText = std::shared_ptr<const std::string>;  // Any number of answers send it without a copy.

inline SharedText share(std::string text) { return std::make_shared<const std::string>(std::move(text)); }

// Part of a chunked answer.
struct Chunk {
  static constexpr std::size_t ending_bytes_max = 8 << 10;  // A new connection may send so much at once.

  SharedText text;
  // If its ending leaves the machine after this time by the steady clock, that goes as `mark_late` has it.
  Duration due = Duration::max();
  std::string (*mark_late)(std::string_view ending) = nullptr;
};

// One request and its answer. Its methods are for the server's loop; another thread posts to that.
// An exchange that is dropped unanswered gets a 500, and one dropped half answered is cut off.
class HttpExchange {
 public:
  HttpExchange(Loop& loop, evhttp_request* request, HttpDoor& door);
  HttpExchange(const HttpExchange&) = delete;
  HttpExchange& operator=(const HttpExchange&) = delete;
  ~HttpExchange();

  std::string method;
  std::string path;  // Percent-decoded, as is the query.
  HttpFields query;
  HttpFields headers;  // Names in lower case.
  std::string body;
  std::string address;           // The client's, without its port.
  std::optional<Identity> peer;  // If the client showed a certificate. The caller checks for revocation.

  HttpFields common_reply_headers;  // Sent with whatever the answer turns out to be.

  // Says that the client is a known user. Any other connection closes after one answer.
  void admit();

  void respond(int status, const HttpFields& reply_headers, std::string_view content);
  void respond(int status, const HttpFields& reply_headers, const SharedText& content);

  // A chunked answer.
  void begin(int status, const HttpFields& reply_headers);
  void write(const SharedText& text) { write(Chunk{text}); }
  void write(Chunk chunk);
  void end();
  [[nodiscard]] std::size_t queued_bytes() const;
  [[nodiscard]] bool is_open() const { return request_ != nullptr; }  // False once the client has gone.
  // Asks the socket, as nothing reads it while an answer is awaited. It is enough that the client's end is
  // shut.
  [[nodiscard]] bool has_hung_up() const;
  // Its connection is from before the process last stood still, so nothing says when it was sent.
  [[nodiscard]] bool may_have_waited() const;
  // Its Host is this machine's own. That of a web page whose name has been pointed at loopback isn't.
  [[nodiscard]] bool names_loopback() const;

 private:
  evhttp_request* release();
  void add_headers(const HttpFields& reply_headers);

  void pass_on_waiting();
  void pass_on(const SharedText& text, std::string_view part);
  bool send_in_time(std::string_view ending, Duration due);
  void await_empty_socket(Duration due);
  void stop_waiting();
  [[nodiscard]] int usual_unsent_limit() const;

  Loop& loop_;
  // The first has a due time. Its ending is kept back until all before it has left, or that time has passed.
  std::deque<Chunk> waiting_;
  std::size_t waiting_bytes_ = 0, passed_bytes_ = 0;  // The latter are of the first.
  std::optional<Event> writable_;
  std::optional<Timer> lateness_;
  bool awaits_kernel_ = false;
  evhttp_request* request_;
  HttpDoor& door_;
  bool admitted_ = false;
  bool begun_ = false;
  bool ends_by_closing_ = false;
};

// HTTP/1.1 on a loop, over TLS if `tls` is given. Clients may show a certificate but need not.
class HttpServer {
 public:
  using Handler = std::function<void(const std::shared_ptr<HttpExchange>&)>;

  static constexpr std::size_t header_bytes_max = 128 << 10;
  static constexpr std::size_t body_bytes_max = 64 << 10;

  static constexpr std::size_t large_body_bytes_max = 16 << 20;
  // Whether a connection that has shown this token or certificate may send large bodies. A body is in memory
  // before its request is handled, so a stranger's must be small.
  using MaySendMuch = std::function<bool(std::string_view token, const std::optional<Identity>& peer)>;

  // Throws Error.
  HttpServer(Loop& loop, const Address& address, TlsPtr tls, Handler handler, MaySendMuch may_send_much = {});

 private:
  void look_for_credential(evbuffer* input);

  Loop& loop_;
  MaySendMuch may_send_much_;
  TlsPtr tls_;
  Handler handler_;
  HttpDoor door_;
  std::unique_ptr<evhttp, void (*)(evhttp*)> http_;
};

}  // namespace meridian::net
