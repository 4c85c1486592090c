// Prints one bus's voltage at the next ten timestamps that have an estimate. docs/use/cpp.md explains it.

#include <iostream>

#include "client/subscription.hpp"

int main(int count, char** arguments) try {
  using namespace meridian;
  if (count != 3) throw Error("usage: watch_bus SITE BUS");
  const site::SitePtr site = site::load_site(arguments[1]);
  const int number = std::stoi(arguments[2]);

  net::Loop loop;
  int left = 10;
  const auto on_estimate = [&](const client::Estimate& estimate) {
    const estimation::BusState bus = estimate.bus(number);
    std::cout << format_time(estimate.time) << ' ' << to_string(bus.status) << ' ' << std::abs(bus.voltage_pu)
              << " pu, bound " << bus.bound_pu << " pu\n";
    if (--left == 0) loop.stop();
  };
  const auto on_skip = [](const client::Skipped& skip) {
    std::cout << format_time(skip.time) << " skipped: " << skip.reason << '\n';
  };

  const client::Subscription feed(loop, site, std::make_shared<net::Tls>(site::user_credential(*site)),
                                  {.filter = {.all_buses = false, .buses = {number}}},
                                  {.on_estimate = on_estimate, .on_skip = on_skip});
  loop.run();
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
