// Built against an installed Meridian. It prints the number of buses in the first estimate that it gets.

#include <cstdio>

#include "client/subscription.hpp"

int main(int /*count*/, char** arguments) {
  using namespace meridian;
  const site::SitePtr site = site::load_site(arguments[1]);
  net::Loop loop;
  const client::Subscription subscription(loop, site,
                                          std::make_shared<net::Tls>(site::user_credential(*site)), {},
                                          {.on_estimate =
                                               [&](const client::Estimate& estimate) {
                                                 std::printf("%zu\n", estimate.bus_numbers->size());
                                                 loop.stop();
                                               },
                                           .on_skip = [](const client::Skipped&) {}});
  loop.run();
}
