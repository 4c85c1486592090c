#pragma once

#include "net/stream.hpp"
#include "scada/session.hpp"

namespace meridian::scada {

// Of "iec104://HOST" or "iec104://HOST:PORT". Throws Error.
net::Address parse_server(std::string_view text);

// Keeps a session with one of these servers, which have the same points, and takes the next when it fails.
class ServerReader {
 public:
  // `on_news` follows whatever may have changed the states.
  ServerReader(net::Loop& loop, std::vector<net::Address> servers, SessionOptions options,
               PointStates& states, std::function<void()> on_news);

  [[nodiscard]] bool is_current() const { return session_ && session_->is_current(); }

 private:
  void dial();
  void tick();
  void serve(ByteView bytes);
  void give_up(const std::string& cause);

  net::Loop& loop_;
  std::vector<net::Address> servers_;  // The one in use comes first.
  SessionOptions options_;
  PointStates& states_;
  std::function<void()> on_news_;
  std::unique_ptr<net::Stream> stream_;
  std::unique_ptr<Session> session_;
  std::map<std::string, std::string> failures_;  // As last logged, by server.
  Duration dialled_at_{};
  net::Timer timer_;
};

}  // namespace meridian::scada
