#include "world/cluster/plain_device.hpp"

#include "c37118/data.hpp"

namespace meridian::world {
namespace {

constexpr Duration way_to_device = 2ms;

// Runs actions on a host's thread, unless it has gone or been cancelled by then.
class Agenda {
 public:
  Agenda(World& world, SimulatedHost& host) : world_(world), host_(host) {}

  void after(Duration delay, std::function<void()> action) const {
    world_.after(delay, [&host = host_, alive = std::weak_ptr(alive_), action = std::move(action)] {
      host.post([alive, action](Instant) {
        if (!alive.expired()) action();
      });
    });
  }
  void cancel() { alive_ = std::make_shared<bool>(); }

 private:
  World& world_;
  SimulatedHost& host_;
  std::shared_ptr<bool> alive_ = std::make_shared<bool>();
};

class SimulatedAlarm final : public devices::Alarm {
 public:
  SimulatedAlarm(Agenda agenda, std::function<void()> callback)
      : agenda_(std::move(agenda)), callback_(std::move(callback)) {}

  void start_in(Duration delay) override {
    stop();
    agenda_.after(std::max(delay, 1us), callback_);
  }
  void stop() override { agenda_.cancel(); }

 private:
  Agenda agenda_;
  std::function<void()> callback_;
};

}  // namespace

class SimulatedDevice::Client final : public devices::Line {
 public:
  Client(SimulatedDevice& device, SimulatedHost& host, Handlers handlers)
      : device_(device), host_(host), handlers_(std::move(handlers)), agenda_(device.world_, host) {
    agenda_.after(way_to_device, [this] { arrive(); });
  }
  Client(const Client&) = delete;
  Client& operator=(const Client&) = delete;
  ~Client() override { std::erase(device_.clients_, this); }

  void send(ByteView command) override {
    agenda_.after(way_to_device, [this, code = c37118::decode_command(command).value()] {
      if (std::ranges::count(device_.clients_, this) == 0) return;
      if (code == c37118::Command::start || code == c37118::Command::stop)
        is_streaming = code == c37118::Command::start || device_.streams_unasked;
      if (code == c37118::Command::send_cfg2) describe();
    });
  }

  void describe() {
    if (device_.describes) deliver(c37118::encode_configuration(device_.configuration), nullptr);
  }

  void deliver(Bytes bytes, Frame* frame) {
    agenda_.after(way_to_device, [this, bytes = std::move(bytes), frame] {
      if (frame != nullptr) frame->readings.emplace_back(&host_, device_.world_.now());
      (device_.pushes ? handlers_.on_datagram : handlers_.on_bytes)(bytes);
    });
  }

  void drop() {
    std::erase(device_.clients_, this);
    agenda_.after(way_to_device, [tell = handlers_.on_hang_up] { tell("closed by the other end"); });
  }

  bool is_streaming = false;

 private:
  void arrive() {
    const bool is_full = !device_.pushes && device_.clients_.size() >= device_.clients_max;
    if (is_full && device_.serves_newest) device_.clients_.front()->drop();
    device_.clients_.push_back(this);
    ++device_.connections;
    is_streaming = device_.pushes || device_.streams_unasked;
    if (is_full && !device_.serves_newest) drop();
    handlers_.on_open();
  }

  SimulatedDevice& device_;
  SimulatedHost& host_;
  Handlers handlers_;
  Agenda agenda_;
};

SimulatedDevice::SimulatedDevice(World& world, SlotRate rate, c37118::Configuration first)
    : configuration(std::move(first)), world_(world), rate_(rate) {
  send_from(rate.at_or_before(world.now()));
}

void SimulatedDevice::hang_up() {
  while (!pushes && !clients_.empty()) clients_.back()->drop();
}

void SimulatedDevice::describe() {
  for (Client* client : clients_) client->describe();
}

void SimulatedDevice::send_from(Slot slot) {
  world_.at(rate_.time_of(slot + 1) + 3ms, [this, slot] { send_from(slot + 1); });
  send_frame(slot);
}

void SimulatedDevice::send_frame(Slot slot) {
  std::vector<c37118::PmuData> data;
  data.reserve(configuration.pmus.size());
  for (const c37118::Pmu& pmu : configuration.pmus) {
    data.push_back(
        {.status = world_.now() < announces_until ? c37118::status::configuration_changing : std::uint16_t{0},
         .phasors = std::vector<Complex>(pmu.phasors.size(), 1000.0 * pmu.id),
         .frequency_hz = 60,
         .rocof_hz_s = static_cast<double>(slot % 1'000'000)});
  }
  Bytes bytes;
  c37118::encode_data(bytes, configuration, c37118::stamp_of(rate_.time_of(slot), configuration.time_base),
                      data);
  Frame& frame = frames.emplace_back(Frame{slot});
  for (Reader body(c37118::body_of(bytes)); const c37118::Pmu& pmu : configuration.pmus) {
    const ByteView block = body.raw(c37118::block_bytes(pmu));
    frame.blocks[pmu.id].assign(block.begin(), block.end());
  }
  for (Client* client : clients_) {
    frame.readers += client->is_streaming ? 1 : 0;
    if (client->is_streaming) client->deliver(bytes, &frame);
  }
}

namespace {

class SimulatedNetwork final : public devices::Network {
 public:
  SimulatedNetwork(World& world, SimulatedHost& host, SimulatedDevices& devices)
      : world_(world), host_(host), devices_(devices) {}

  [[nodiscard]] Duration now() const override { return host_.steady_time(); }
  std::unique_ptr<devices::Alarm> make_alarm(std::function<void()> callback) override {
    return std::make_unique<SimulatedAlarm>(Agenda(world_, host_), std::move(callback));
  }
  std::unique_ptr<devices::Line> open(const devices::DeviceAddress& address, devices::Line::Handlers handlers,
                                      devices::DeviceSockets& /*inherited*/) override {
    return std::make_unique<SimulatedDevice::Client>(devices_.at(address.device.host), host_,
                                                     std::move(handlers));
  }

 private:
  World& world_;
  SimulatedHost& host_;
  SimulatedDevices& devices_;
};

}  // namespace

concentrator::Surroundings surroundings_of(World& world, SimulatedHost& host, SimulatedDevices& devices,
                                           std::uint32_t boot) {
  return {std::make_unique<SimulatedNetwork>(world, host, devices),
          [&host, boot] { return station::ClockReading{boot, host.steady_time()}; },
          [] { return std::uint64_t{1} << 30; }};
}

}  // namespace meridian::world
