#pragma once

#include "client/signal_meter.hpp"
#include "gateway/node_subscription.hpp"
#include "node/metrics.hpp"
#include "web/query_pool.hpp"

namespace meridian::web {

void get_signals(const Request& request, Answer& answer);

// For POST /changes. Both throw Error.
site::Action adding_angle(const site::Site& site, Slot present, const std::string& name, std::int32_t bus,
                          std::int32_t to_bus);
site::Action removing_signal(const site::Site& site, const std::string& name);

// Gives Prometheus the signals' values, from one estimate a second.
class SignalMetrics {
 public:
  // `options` say which gateway to ask.
  SignalMetrics(net::Loop& loop, site::SitePtr site, net::TlsPtr tls, client::Options options,
                std::vector<grid::Signal> signals, node::Metrics& metrics);
  SignalMetrics(const SignalMetrics&) = delete;
  SignalMetrics& operator=(const SignalMetrics&) = delete;
  ~SignalMetrics() { show_none(); }  // The series outlast it.

  [[nodiscard]] const std::vector<grid::Signal>& signals() const { return meter_.signals(); }
  void set_site(site::SitePtr site) { subscription_.set_site(site_ = std::move(site)); }

 private:
  void show(std::span<const client::SignalValue> values);
  void show_none() { show(std::vector<client::SignalValue>(series_.size())); }

  site::SitePtr site_;
  client::SignalMeter meter_;
  std::vector<std::pair<node::Metric*, node::Metric*>> series_;  // By signal: its value and its status.
  gateway::NodeSubscription subscription_;
};

}  // namespace meridian::web
