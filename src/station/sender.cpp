#include "station/sender.hpp"

#include <algorithm>
#include <random>

#include "station/path.hpp"

namespace meridian::station {
namespace {

using Phase = Path::Phase;
using PathSet = std::uint16_t;  // One bit for each place in paths_.

constexpr std::size_t paths_max = 16;
constexpr Duration dial_patience = 2s;  // After this a first dial no longer keeps the next from being tried.
constexpr Duration dial_timeout = 10s;
constexpr Duration hang_up_silence = 3s;
constexpr Duration surplus_linger = 2s;  // Lets the last acknowledgements come in.
constexpr Duration redial_min = 250ms;
constexpr int redial_doublings_max = 3;
constexpr int datagrams_lost_max = 8;
constexpr std::size_t in_flight_max = 4096;
constexpr std::size_t resend_scan_max = 100'000;  // For each receipt, so that a long spool stalls nothing.

bool contains(const std::vector<wire::SequenceRange>& ranges, Sequence sequence) {
  return std::ranges::any_of(
      ranges, [&](const auto& range) { return range.first <= sequence && sequence < range.end; });
}

}  // namespace

Route route_of(const site::Site& site, StationId station) {
  const grid::Model& model = *site.models.back().model;
  const grid::StationIndex index = model.find_station(station);
  if (index < 0) return {};
  Route route{{}, model.stations[index].paths};
  for (const std::string& name : model.stations[index].concentrators) {
    const site::NodeSpec* node = site.find_node(name);
    if (node != nullptr && node->role == Role::concentrator && !node->banned)
      route.concentrators.push_back(node->id);
  }
  return route;
}

class Sender::State {
 public:
  State(Links& links, Spool& spool, Observer observer, SenderOptions options)
      : links_(links),
        spool_(spool),
        observer_(std::move(observer)),
        options_(options),
        random_(options.seed * 2'654'435'761 + 1),
        progress_(spool.end() - spool.first()),
        unsettled_(progress_.size()) {}

  void set_configuration(const frames::StationConfiguration& configuration) {
    config_ = configuration.tag;
    spool_.add_configuration(configuration.tag, configuration.frame);
  }

  void set_route(Route route) {
    route.concentrators.resize(std::min(route.concentrators.size(), paths_max));
    for (Path& path : paths_) {
      if (path.concentrator == 0 || std::ranges::count(route.concentrators, path.concentrator) > 0) continue;
      hang_up(path);
      // It may have been banned, so its word no longer counts.
      for (Progress& progress : progress_) progress.answered &= ~bit_of(path);
      path = {};
    }
    order_.clear();
    for (const NodeId concentrator : route.concentrators) {
      if (find(concentrator) == nullptr)
        (find(0) != nullptr ? *find(0) : paths_.emplace_back()).concentrator = concentrator;
      const auto place = static_cast<std::size_t>(find(concentrator) - paths_.data());
      if (std::ranges::count(order_, place) == 0) order_.push_back(place);
    }
    required_ = std::max(1, std::min<int>(route.paths, order_.size()));
    choose_live_paths();
  }

  // With fewer paths, a frame may have enough answers already.
  void settle_answered(Instant now) {
    for (Sequence sequence = spool_.first(); sequence < spool_.end(); ++sequence)
      settle_if_answered(now, sequence);
    release_settled();
  }

  void submit(Instant now, Slot slot, ByteView frame, ByteView proof) {
    MERIDIAN_CHECK(config_.has_value());
    const Sequence sequence = spool_.end();
    progress_.emplace_back();
    ++unsettled_;
    for (Path& path : paths_) {
      if (path.live) transmit(path, {sequence, wire::FrameWay::live, *config_, frame, proof});
    }
    spool_.append({slot, *config_, {frame.begin(), frame.end()}, {proof.begin(), proof.end()}});
    for (Sequence oldest = spool_.first(), fits = spool_.first_that_fits(); oldest < fits; ++oldest) {
      settle(now, oldest, Outcome::dropped);
    }
    release_settled();
  }

  void on_tick(Instant now) {
    // Neither a step of the clock nor a pause of this process may look like a silent concentrator.
    if (last_tick_) clock_ += std::clamp<Duration>(now - *last_tick_, 0ms, 2 * tick_interval);
    last_tick_ = now;
    for (Path& path : paths_) watch(path);
    choose_live_paths();
    dial_wanted_paths();
  }

  void on_connected(NodeId concentrator) {
    Path* path = find(concentrator);
    if (path == nullptr || path->phase != Phase::dialling) return;
    enter(*path, Phase::greeting);
    links_.send(concentrator, encode(wire::LinkHello{}));
  }

  void on_disconnected(NodeId concentrator) {
    Path* path = find(concentrator);
    if (path == nullptr || path->phase == Phase::idle) return;
    forget_connection(*path);
    back_off(*path);
    choose_live_paths();
    dial_wanted_paths();
  }

  void on_message(Instant now, NodeId concentrator, ByteView message) {
    Path* path = find(concentrator);
    if (path == nullptr || path->phase < Phase::greeting) return;
    try {
      Reader reader(message);
      if (reader.read<std::uint8_t>() != wire::LinkReceipt::kind) throw Malformed("not a receipt");
      reader(receipt_);
      if (std::max({receipt_.saved.size(), receipt_.refused.size(), receipt_.held.size()}) >
          wire::link_ranges_max) {
        throw Malformed("a receipt has too many ranges");
      }
    } catch (const Malformed&) {
      links_.hang_up(concentrator);
      on_disconnected(concentrator);
      return;
    }
    path->last_heard = clock_;
    path->state = receipt_.state;
    if (path->phase == Phase::greeting) {
      path->round_trip = std::min<Duration>(clock_ - path->phase_since, 500ms);
      enter(*path, Phase::open);
      choose_live_paths();
    }
    read_receipt(now, *path);
    if (path->live) resend(now, *path, receipt_.resend_credit);
    release_settled();
  }

  [[nodiscard]] std::vector<NodeId> live_paths() const {
    std::vector<NodeId> live;
    for (const std::size_t place : order_) {
      if (paths_[place].live) live.push_back(paths_[place].concentrator);
    }
    return live;
  }

  [[nodiscard]] std::size_t unsettled() const { return unsettled_; }

 private:
  struct Progress {
    PathSet answered = 0;
    PathSet in_flight = 0;
    bool refused = false;
    bool settled = false;
  };

  Path* find(NodeId concentrator) {
    const auto path = std::ranges::find(paths_, concentrator, &Path::concentrator);
    return path == paths_.end() ? nullptr : &*path;
  }
  [[nodiscard]] PathSet bit_of(const Path& path) const {
    return static_cast<PathSet>(1U << (&path - paths_.data()));
  }
  // Null once the spool has let go of the frame.
  Progress* progress_of(Sequence sequence) {
    return sequence < spool_.first() ? nullptr : &progress_[sequence - spool_.first()];
  }

  // Connections.

  void enter(Path& path, Phase phase) const {
    path.phase = phase;
    path.phase_since = clock_;
  }

  void forget_connection(Path& path) {
    for (const Path::InFlight& frame : path.in_flight) give_up(path, frame.sequence);
    path = {
        .concentrator = path.concentrator, .failures = path.failures, .stream_penalty = path.stream_penalty};
  }

  void hang_up(Path& path) {
    if (path.phase != Phase::idle) links_.hang_up(path.concentrator);
    forget_connection(path);
  }

  void back_off(Path& path) {
    const Duration pause = redial_min * (1 << std::min(path.failures, redial_doublings_max));
    path.redial_at = clock_ + pause / 2 + Duration{random_() % pause.count()};
    path.failures = std::min(path.failures + 1, redial_doublings_max);
  }

  void watch(Path& path) {
    if (path.phase == Phase::idle) return;
    const bool open = path.phase == Phase::open;
    if (open ? clock_ - path.last_heard > hang_up_silence : clock_ - path.phase_since > dial_timeout) {
      hang_up(path);
      back_off(path);
    } else if (open) {
      if (clock_ - path.phase_since > dial_timeout) path.failures = 0;
      if (clock_ - path.last_heard > Path::datagram_silence_max + path.round_trip &&
          clock_ >= path.stream_until) {
        path.fall_back_on_stream(clock_);
      }
      if (path.unanswered_since && clock_ - *path.unanswered_since > Path::unanswered_forgiven) {
        path.unanswered_since.reset();
      }
    }
  }

  void choose_live_paths() {
    PathSet live = 0;
    PathSet good = 0;
    for (const Health health : {Health::good, Health::not_saving, Health::not_forwarding, Health::silent}) {
      for (const std::size_t place : order_) {
        if (paths_[place].health(clock_) != health) continue;
        if (health == Health::good) good |= bit_of(paths_[place]);
        if (std::popcount(live) < required_) live |= bit_of(paths_[place]);
      }
    }
    for (Path& path : paths_) {
      const bool is_live = (live & bit_of(path)) != 0;
      if (is_live != path.live || good != good_paths_) path.resend_cursor = 0;
      path.live = is_live;
    }
    good_paths_ = good;
  }

  // Goes down the list until enough paths are good. A bad one stays connected, so that it is taken back as
  // soon as it recovers.
  void dial_wanted_paths() {
    int found = 0;
    for (const std::size_t place : order_) {
      Path& path = paths_[place];
      if (found >= required_ && !path.live) {
        if (!path.surplus_since) path.surplus_since = clock_;
        if (path.phase != Phase::idle && clock_ - *path.surplus_since > surplus_linger) hang_up(path);
        continue;
      }
      path.surplus_since.reset();
      if (path.phase == Phase::idle && clock_ >= path.redial_at) {
        enter(path, Phase::dialling);
        links_.dial(path.concentrator);
      }
      const bool hopeful = (path.phase == Phase::dialling || path.phase == Phase::greeting) &&
                           path.failures == 0 && clock_ - path.phase_since < dial_patience;
      if (hopeful || path.health(clock_) == Health::good) ++found;
    }
  }

  // Frames.

  void transmit(Path& path, wire::LinkFrame frame) {
    constexpr std::size_t datagram_payload_max = 1300;
    if (path.in_flight.size() >= in_flight_max) {
      give_up(path, path.in_flight.front().sequence);
      path.in_flight.pop_front();
    }
    if (std::ranges::count(path.configurations, frame.config) == 0) {
      if (path.configurations.size() == wire::link_configurations_kept) path.configurations.pop_front();
      path.configurations.push_back(frame.config);
      links_.send(path.concentrator, encode(wire::LinkConfiguration{spool_.configuration(frame.config)}));
      // A datagram could overtake the configuration.
      path.stream_until = std::max(path.stream_until, clock_ + path.resend_after());
    }
    const bool as_datagram = options_.datagrams && frame.way == wire::FrameWay::live &&
                             clock_ >= path.stream_until &&
                             frame.frame.size() + frame.proof.size() <= datagram_payload_max;
    if (as_datagram) frame.way = wire::FrameWay::live_datagram;
    message_.clear();
    Writer writer(message_);
    writer(wire::LinkFrame::kind, frame);
    as_datagram ? links_.send_datagram(path.concentrator, message_)
                : links_.send(path.concentrator, message_);

    progress_of(frame.sequence)->in_flight |= bit_of(path);
    path.in_flight.push_back({frame.sequence, clock_, as_datagram});
    if (!path.unanswered_since) path.unanswered_since = clock_;
  }

  void give_up(const Path& on, Sequence sequence) {
    Progress* progress = progress_of(sequence);
    if (progress == nullptr) return;
    progress->in_flight &= ~bit_of(on);
    for (Path& path : paths_) path.resend_cursor = std::min(path.resend_cursor, sequence);
  }

  // Only frames in flight on this connection can be answered, whatever ranges the concentrator claims.
  void read_receipt(Instant now, Path& path) {
    std::erase_if(path.in_flight, [&](const Path::InFlight& frame) {
      const bool saved = contains(receipt_.saved, frame.sequence);
      if (saved || contains(receipt_.refused, frame.sequence)) {
        if (frame.as_datagram) path.datagrams_lost = 0;
        record_answer(now, path, frame.sequence, saved);
        return true;
      }
      if (clock_ - frame.sent <= path.resend_after() || contains(receipt_.held, frame.sequence)) return false;
      // Without credit the concentrator may have turned it away, which says nothing of datagrams.
      if (frame.as_datagram && receipt_.resend_credit > 0) ++path.datagrams_lost;
      give_up(path, frame.sequence);
      return true;
    });
    if (path.datagrams_lost >= datagrams_lost_max && clock_ >= path.stream_until)
      path.fall_back_on_stream(clock_);
  }

  void record_answer(Instant now, Path& path, Sequence sequence, bool saved) {
    path.unanswered_since.reset();
    Progress* progress = progress_of(sequence);
    if (progress == nullptr || progress->settled) return;
    progress->in_flight &= ~bit_of(path);
    progress->answered |= bit_of(path);
    progress->refused |= !saved;
    if (saved && observer_.on_saved) {
      if (const SpooledFrame* frame = spool_.read(sequence))
        observer_.on_saved(now, *frame, path.concentrator);
    }
    settle_if_answered(now, sequence);
  }

  void resend(Instant now, Path& path, int credit) {
    Sequence& sequence = path.resend_cursor;
    sequence = std::max(sequence, spool_.first());
    for (const Sequence end = std::min(spool_.end(), sequence + resend_scan_max); sequence < end;
         ++sequence) {
      const Progress progress = *progress_of(sequence);
      const PathSet covered = progress.answered | (progress.in_flight & (good_paths_ | bit_of(path)));
      if (progress.settled || (covered & bit_of(path)) != 0 || std::popcount(covered) >= required_) continue;
      if (credit-- == 0 || path.in_flight.size() >= in_flight_max) return;
      if (const SpooledFrame* frame = spool_.read(sequence)) {
        transmit(path, {sequence, wire::FrameWay::resent, frame->config, frame->frame, frame->proof});
      } else {
        settle(now, sequence, Outcome::dropped);
      }
    }
  }

  void settle_if_answered(Instant now, Sequence sequence) {
    const Progress& progress = *progress_of(sequence);
    if (std::popcount(progress.answered) < required_) return;
    settle(now, sequence, progress.refused ? Outcome::refused : Outcome::acknowledged);
  }

  void settle(Instant now, Sequence sequence, Outcome outcome) {
    if (std::exchange(progress_of(sequence)->settled, true)) return;
    --unsettled_;
    if (!observer_.on_outcome) return;
    static const SpooledFrame unreadable;
    const SpooledFrame* frame = spool_.read(sequence);
    observer_.on_outcome(now, frame != nullptr ? *frame : unreadable, outcome);
  }

  void release_settled() {
    Sequence first = spool_.first();
    for (; !progress_.empty() && progress_.front().settled; ++first) progress_.pop_front();
    spool_.release_before(first);
  }

  Links& links_;
  Spool& spool_;
  Observer observer_;
  SenderOptions options_;
  std::minstd_rand random_;

  std::vector<Path> paths_;
  std::vector<std::size_t> order_;  // Places in paths_, best first.
  int required_ = 1;
  PathSet good_paths_ = 0;

  std::optional<wire::ConfigTag> config_;
  std::deque<Progress> progress_;  // From spool_.first() on.
  std::size_t unsettled_;

  Duration clock_{};  // Never steps.
  std::optional<Instant> last_tick_;
  Bytes message_;
  wire::LinkReceipt receipt_;
};

Sender::Sender(Route route, Links& links, Spool& spool, Observer observer, SenderOptions options)
    : state_(std::make_unique<State>(links, spool, std::move(observer), options)) {
  state_->set_route(std::move(route));
}

Sender::~Sender() = default;

void Sender::set_configuration(const frames::StationConfiguration& configuration) {
  state_->set_configuration(configuration);
}
void Sender::submit(Instant now, Slot slot, ByteView frame, ByteView proof) {
  state_->submit(now, slot, frame, proof);
}
void Sender::set_route(Instant now, Route route) {
  state_->set_route(std::move(route));
  state_->settle_answered(now);
}
void Sender::on_tick(Instant now) { state_->on_tick(now); }
void Sender::on_connected(Instant /*now*/, NodeId concentrator) { state_->on_connected(concentrator); }
void Sender::on_disconnected(Instant /*now*/, NodeId concentrator) { state_->on_disconnected(concentrator); }
void Sender::on_message(Instant now, NodeId concentrator, ByteView message) {
  state_->on_message(now, concentrator, message);
}
std::vector<NodeId> Sender::live_paths() const { return state_->live_paths(); }
std::size_t Sender::unsettled() const { return state_->unsettled(); }

}  // namespace meridian::station
