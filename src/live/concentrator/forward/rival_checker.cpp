#include "concentrator/forward/rival_checker.hpp"

namespace meridian::concentrator {
namespace {

constexpr std::size_t station_waiting_max = 128;
constexpr std::size_t unchecked_bytes_max = 8 << 20;
constexpr std::size_t checks_a_turn = 8;
constexpr int threads = 2;  // All that a flood can cost.

}  // namespace

wire::FrameRecord RivalChecker::Rival::record() const {
  Reader reader(bytes);
  return wire::read_frame_record(reader);
}

RivalChecker::RivalChecker(node::Host& host, const site::SitePtr& site, OnVerdict on_verdict)
    : worker_(host.make_worker("rivals", threads, node::Priority::normal)),
      on_verdict_(std::move(on_verdict)) {
  on_site(site);
}

bool RivalChecker::add(Origin origin, const frames::ConfigurationPtr& configuration,
                       const wire::FrameRecord& record) {
  std::deque<Rival>& waiting = queues_[origin.station].waiting;
  const bool full =
      waiting.size() >= station_waiting_max || (waiting_bytes_ > unchecked_bytes_max && !waiting.empty());
  if (full) {
    waiting_bytes_ -= waiting.front().bytes.size();
    waiting.pop_front();
  }
  wire::append(waiting.emplace_back(Rival{origin, record.slot, configuration}).bytes, record);
  waiting_bytes_ += waiting.back().bytes.size();
  return !full;
}

void RivalChecker::start_checks() {
  std::erase_if(queues_,
                [](const auto& entry) { return !entry.second.in_check && entry.second.waiting.empty(); });
  for (auto& [station, queue] : queues_) {
    if (!queue.in_check) start_check(station, queue);
  }
}

void RivalChecker::start_check(StationId station, Queue& queue) {
  struct Turn {
    std::vector<Rival> rivals;  // All of one slot, the newest first.
    std::size_t genuine = 0;    // Past the end if none is.
  };
  // The latest slot first: only it can still make a first version.
  const Slot slot = std::ranges::max_element(queue.waiting, {}, &Rival::slot)->slot;
  const auto turn = std::make_shared<Turn>();
  for (std::size_t i = queue.waiting.size(); i-- > 0 && turn->rivals.size() < checks_a_turn;) {
    if (queue.waiting[i].slot != slot) continue;
    waiting_bytes_ -= queue.waiting[i].bytes.size();
    turn->rivals.push_back(std::move(queue.waiting[i]));
    queue.waiting.erase(queue.waiting.begin() + static_cast<std::ptrdiff_t>(i));
  }
  queue.in_check = true;

  const auto check = [turn, verifier = verifier_] {
    const auto is_genuine = [&](const Rival& rival) {
      return !verifier->verify(*rival.configuration, rival.record());
    };
    turn->genuine = std::ranges::find_if(turn->rivals, is_genuine) - turn->rivals.begin();
  };
  worker_.submit(check, [this, station, slot, turn](Instant now) {
    Queue& own = queues_.at(station);
    own.in_check = false;
    for (std::size_t i = 0; i < turn->rivals.size(); ++i)
      on_verdict_(now, turn->rivals[i], i == turn->genuine);
    if (turn->genuine < turn->rivals.size()) {
      std::erase_if(own.waiting, [&](const Rival& rival) {
        if (rival.slot != slot) return false;
        waiting_bytes_ -= rival.bytes.size();
        on_verdict_(now, rival, false);
        return true;
      });
    }
    if (!own.waiting.empty()) start_check(station, own);
  });
}

}  // namespace meridian::concentrator
