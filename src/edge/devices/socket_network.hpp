#pragma once

#include <set>

#include "devices/data_ports.hpp"
#include "devices/network.hpp"

namespace meridian::devices {

class SocketNetwork final : public Network {
 public:
  explicit SocketNetwork(net::Loop& loop) : ports(loop), loop_(loop) {}

  [[nodiscard]] Duration now() const override { return net::steady_clock(); }
  std::unique_ptr<Alarm> make_alarm(std::function<void()> callback) override;
  std::unique_ptr<Line> open(const DeviceAddress& address, Line::Handlers handlers,
                             DeviceSockets& inherited) override;

  DataPorts ports;

 private:
  net::Loop& loop_;
  std::set<std::string> hosts_;  // That have been dialled.
};

// As a process ends, after DeviceReader::confirm: runs the loop until its readers `have_answers`, or for half
// a second.
void await_last_answers(net::Loop& loop, const std::function<bool()>& have_answers);

}  // namespace meridian::devices
