#pragma once

#include "devices/sttp/partner_tls.hpp"
#include "net/stream.hpp"
#include "scada/redial.hpp"
#include "scada/session.hpp"

namespace meridian::scada {

struct Server {
  net::Address address;
  net::TlsPtr tls;  // Null for plain TCP.
};

// Of "iec104://HOST[:PORT][?partner=NAME]". A partner's certificate is in the site's folder. Throws Error.
Server parse_server(std::string_view text, const std::filesystem::path& site_folder);

// Keeps a session with one of these servers, which have the same points, and takes the next when it fails.
class ServerReader {
 public:
  // `on_news` follows whatever may have changed the states, and comes ten times a second besides.
  ServerReader(net::Loop& loop, std::vector<Server> servers, SessionOptions options, PointStates& states,
               std::function<void()> on_news);

  [[nodiscard]] bool is_current() const { return session_ && session_->is_current(); }

 private:
  void dial();
  void tick();
  void serve(ByteView bytes);
  void give_up(const std::string& cause);

  net::Loop& loop_;
  std::vector<Server> servers_;  // The one in use comes first.
  SessionOptions options_;
  PointStates& states_;
  std::function<void()> on_news_;
  std::unique_ptr<net::Stream> stream_;
  std::unique_ptr<Session> session_;
  std::map<std::string, std::string> failures_;  // As last logged, by server.
  devices::PartnerWatch partner_;
  RedialPause pause_{options_.stale_after / 2};
  bool has_served_ = false;  // The present link.
  Duration dialled_at_{}, redial_at_{}, served_at_{};
  net::Timer timer_;
};

}  // namespace meridian::scada
