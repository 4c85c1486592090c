#include "devices/kept_sockets.hpp"

#include <csignal>
#include <sstream>

#include "base/log.hpp"
#include "net/loop.hpp"

namespace meridian::devices {
namespace {

// One for each stream, as the kernel limits a variable's size. It has the stream's name, a line feed, and the
// description.
std::string variable_of_stream(std::size_t index) { return fmt::format("MERIDIAN_STREAM_{}", index); }

}  // namespace

std::string describe_sockets(const DeviceSockets& sockets) {
  std::string text = fmt::format("{} {} {} {}", sockets.stream.descriptor(), sockets.datagrams.descriptor(),
                                 sockets.unread_since.value().count(), sockets.host);
  if (const auto& frame = sockets.last_frame)
    text += fmt::format(" {} {}", frame->stamp.time_since_epoch().count(), frame->at.count());
  return text;
}

// Releases before 0.5 give only the sockets.
DeviceSockets adopt_sockets(const std::string& description) {
  std::istringstream words(description);
  int stream = -1, datagrams = -1;
  words >> stream >> datagrams;
  DeviceSockets sockets{net::Socket(stream), net::Socket(datagrams)};
  if (Duration::rep since = 0; words >> since) sockets.unread_since = Duration{since};
  if (Duration::rep stamp = 0, at = 0; words >> sockets.host >> stamp >> at)
    sockets.last_frame = {Instant{Duration{stamp}}, Duration{at}};
  return sockets;
}

void KeptSockets::take_from_environment() {
  for (std::size_t index = 0; const char* value = std::getenv(variable_of_stream(index).c_str()); ++index) {
    const std::string text = value;
    unsetenv(variable_of_stream(index).c_str());
    const std::size_t end = text.rfind('\n');
    if (end != std::string::npos) keep(text.substr(0, end), adopt_sockets(text.substr(end + 1)));
  }
}

std::vector<int> KeptSockets::put_into_environment() {
  const std::scoped_lock lock(mutex_);
  std::vector<int> descriptors;
  for (std::size_t index = 0; auto& [stream, sockets] : streams_) {
    setenv(variable_of_stream(index++).c_str(), (stream + '\n' + describe_sockets(sockets)).c_str(), 1);
    descriptors.insert(descriptors.end(), {sockets.stream.release(), sockets.datagrams.release()});
  }
  streams_.clear();
  return descriptors;
}

void KeptSockets::keep(const std::string& stream, DeviceSockets sockets) {
  if (sockets.stream.descriptor() < 0 && sockets.datagrams.descriptor() < 0) return;
  const Duration until = sockets.unread_since.value_or(net::steady_clock()) + patience_;
  std::unique_lock lock(mutex_);
  const bool is_first = streams_.empty();
  streams_.insert_or_assign(stream, std::move(sockets));
  lock.unlock();
  if (is_first) guard_ = std::jthread([this, until](const std::stop_token& stop) { guard(stop, until); });
}

std::map<std::string, DeviceSockets> KeptSockets::take_all() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(streams_, {});
}

void KeptSockets::guard(const std::stop_token& stop, Duration until) {
  sigset_t all;
  sigfillset(&all);
  pthread_sigmask(SIG_BLOCK, &all, nullptr);
  std::unique_lock lock(mutex_);
  std::condition_variable_any().wait_for(lock, stop, until - net::steady_clock(), [] { return false; });
  if (stop.stop_requested() || streams_.empty()) return;
  streams_.clear();
  lock.unlock();
  log::warn("its restart has taken {} s, so it leaves its devices to others", to_seconds(patience_));
}

}  // namespace meridian::devices
