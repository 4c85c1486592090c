#pragma once

#include "cli/command.hpp"
#include "net/allowed_peers.hpp"

namespace meridian::cli {

// What the commands that serve C37.118 or STTP have in common.
struct StreamOptions {
  std::string site;
  net::Address address{"127.0.0.1", 4712};
  std::vector<std::string> allowed;
  int rate = 0;

  void add_to(CLI::App& app) {
    app.add_option("site", site, "The site's folder")->required();
    app.add_option("--listen", address.host,
                   "Where to listen (default: 127.0.0.1; the stream has no authentication)");
    app.add_option("--allow", allowed,
                   "The addresses and networks that may connect, such as 10.1.2.3,10.4.0.0/16")
        ->delimiter(',')
        ->allow_extra_args(false);
    app.add_option("--port", address.port, "The first stream's TCP port (default: 4712)");
    app.add_option("--rate", rate, "Frames a second (default: the site's)")->check(CLI::PositiveNumber);
  }

  [[nodiscard]] net::AllowedPeers peers() const {
    if (allowed.empty() && !net::AllowedPeers().contains(net::resolve(address))) {
      throw Error(
          "the stream has no authentication, so --listen {} needs --allow with the addresses that may "
          "connect",
          address.host);
    }
    return net::AllowedPeers(allowed);
  }

  [[nodiscard]] int frames_per_second(int site_rate) const {
    if (rate > 0 && site_rate % rate != 0)
      throw Error("--rate must divide the site's {} frames a second", site_rate);
    return rate > 0 ? rate : site_rate;
  }
};

}  // namespace meridian::cli
