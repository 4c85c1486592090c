#pragma once

// What a browser needs: the console's files, and leave to turn from one gateway to another.

#include <set>

#include "web/request.hpp"

namespace meridian::web {

// Answers, and returns true, if the request is for one of the files compiled in. They need no credential.
bool serve_page(net::HttpExchange& exchange, const site::Site& site);

// Where a console may have come from. One stays open for longer than the gateway that served it may last.
class Origins {
 public:
  explicit Origins(const site::Site& site);

  // Lets the page at `origin` read the answer, if a gateway of the site served that page.
  void allow(net::HttpExchange& exchange, const std::string& origin) const;
  // Whoever has that address now can serve pages too, and the browser would show its certificate for them.
  // So such a page must bring a token.
  [[nodiscard]] bool is_former(const std::string& origin) const {
    return ever_.contains(origin) && !present_.contains(origin);
  }

 private:
  std::set<std::string> present_, ever_;
};

}  // namespace meridian::web
