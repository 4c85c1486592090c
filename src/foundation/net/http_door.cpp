#include "net/http_door.hpp"

#include <event2/bufferevent.h>
#include <event2/bufferevent_ssl.h>
#include <event2/event.h>
#include <event2/listener.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <algorithm>
#include <utility>

#include "net/socket.hpp"

namespace meridian::net {
namespace {

constexpr Duration quiet_round = 1s;
constexpr Duration standstill_least = 500ms, pulse_interval = 100ms;
// Connections that were made during a standstill wait in the kernel's backlog, and enter within this time.
constexpr Duration backlog_time = 250ms;

// Freeing a socket clears its callbacks, even while others hold it.
bool is_abandoned(bufferevent* socket) {
  bufferevent_event_cb on_event = nullptr;
  bufferevent_getcb(socket, nullptr, nullptr, &on_event, nullptr);
  return on_event == nullptr;
}

// 0 if the connection has been reset.
std::uint32_t address_of(bufferevent* socket) {
  return remote_end_of(bufferevent_getfd(socket)).sin_addr.s_addr;
}

bool has_left_without_a_word(bufferevent* socket) {
  char byte = 0;
  const ssize_t size = ::recv(bufferevent_getfd(socket), &byte, 1, MSG_PEEK | MSG_DONTWAIT);
  return size == 0 || (size < 0 && errno != EAGAIN);
}

void turn_away(bufferevent* socket) {
  bufferevent_trigger_event(socket, BEV_EVENT_READING | BEV_EVENT_TIMEOUT, 0);
}

}  // namespace

HttpDoor::HttpDoor(Loop& loop, TlsPtr tls)
    : loop_(loop), tls_(std::move(tls)), timer_(loop, [this] { next_round(); }) {
  note_running();
}

void HttpDoor::note_running() {
  pulse_.start_in(pulse_interval);
  const Duration now = steady_clock();
  if (now - std::exchange(ran_at_, now) >= standstill_least) backlog_drained_at_ = now + backlog_time;
}

bool HttpDoor::is_from_before_a_standstill(const bufferevent* socket) {
  note_running();
  const auto is_later = [&](const Guest& guest) {
    return guest.socket.get() == socket && guest.entered > backlog_drained_at_;
  };
  return std::ranges::none_of(admitted_, is_later) && std::ranges::none_of(strangers_, is_later);
}

// libevent gives the socket its descriptor after this, and reads it no sooner than the next turn.
void HttpDoor::enter(bufferevent* socket) {
  bufferevent_incref(socket);
  arrived_->emplace_back(socket, bufferevent_decref);
  count_in_round(arrivals_);
  if (std::ssize(*arrived_) >= entries_per_round) evconnlistener_disable(listener_);
  if (arrived_->size() > 1) return;
  loop_.defer([this, alive = std::weak_ptr(arrived_)] {
    if (!alive.expired()) queue_arrivals();
  });
}

void HttpDoor::queue_arrivals() {
  for (Held& socket : std::exchange(*arrived_, {})) {
    if (is_abandoned(socket.get())) continue;
    bufferevent_disable(socket.get(), EV_READ);
    queues_[address_of(socket.get())].push_back(std::move(socket));
    ++waiting_;
  }
  serve_queues();
}

void HttpDoor::serve_queues() {
  while (waiting_ > 0 && entries_ < entries_per_round) {
    const auto next = queues_.upper_bound(last_served_);
    const auto queue = next != queues_.end() ? next : queues_.begin();
    last_served_ = queue->first;
    Held socket = take_oldest(queue);
    if (has_left_without_a_word(socket.get())) {
      turn_away(socket.get());
      continue;
    }
    bufferevent_enable(socket.get(), EV_READ);
    strangers_.push_back({std::move(socket), steady_clock()});
    count_in_round(entries_);
  }
  const auto length = [](const auto& queue) { return queue.second.size(); };
  while (waiting_ > waiting_max && crowded_rounds_ > rounds_of_a_burst_max)
    turn_away(take_oldest(std::ranges::max_element(queues_, {}, length)).get());
  const bool has_room = waiting_ <= waiting_max && arrivals_ < arrivals_per_round;
  has_room ? evconnlistener_enable(listener_) : evconnlistener_disable(listener_);
}

// Only a round's end frees what has been counted, so whatever counts first begins one.
void HttpDoor::count_in_round(int& count) {
  if (arrivals_ == 0 && entries_ == 0) timer_.start_in(round);
  ++count;
}

HttpDoor::Held HttpDoor::take_oldest(Queues::iterator queue) {
  Held socket = std::move(queue->second.front());
  queue->second.pop_front();
  if (queue->second.empty()) queues_.erase(queue);
  --waiting_;
  return socket;
}

bool HttpDoor::admit(bufferevent* socket) {
  const auto is_it = [&](const Guest& guest) { return guest.socket.get() == socket; };
  const auto stranger = std::ranges::find_if(strangers_, is_it);
  if (stranger == strangers_.end()) return true;
  if (admitted_.size() >= admitted_max) return false;
  admitted_.splice(admitted_.end(), strangers_, stranger);
  return true;
}

bufferevent* HttpDoor::guest_with(const evbuffer* input) const {
  for (const auto* guests : {&strangers_, &admitted_}) {
    for (const Guest& guest : *guests) {
      if (bufferevent_get_input(guest.socket.get()) == input) return guest.socket.get();
    }
  }
  return nullptr;
}

void HttpDoor::next_round() {
  const auto has_left = [](const Guest& guest) { return is_abandoned(guest.socket.get()); };
  admitted_.remove_if(has_left);
  strangers_.remove_if(has_left);
  admitted_.remove_if([&](const Guest& guest) {
    if (!tls_) return false;
    const ssl_st* session = bufferevent_openssl_get_ssl(guest.socket.get());
    const bool is_trusted = tls_->still_trusts(session) && !has_expired(session, wall_clock());
    if (!is_trusted) turn_away(guest.socket.get());
    return !is_trusted;
  });
  const Duration limit = steady_clock() - stranger_life;
  while (!strangers_.empty() && (strangers_.size() > strangers_max || strangers_.front().entered < limit)) {
    turn_away(strangers_.front().socket.get());
    strangers_.pop_front();
  }
  crowded_rounds_ = waiting_ > 0 ? crowded_rounds_ + 1 : 0;
  arrivals_ = entries_ = 0;
  if (!strangers_.empty() || !admitted_.empty()) timer_.start_in(quiet_round);
  serve_queues();
}

}  // namespace meridian::net
