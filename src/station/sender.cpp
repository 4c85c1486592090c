#include "station/sender.hpp"

#include <algorithm>
#include <deque>
#include <random>

#include "station/path.hpp"

namespace meridian::station {
namespace {

using Phase = Path::Phase;
using PathSet = std::uint16_t;  // One bit for each place in paths_.

constexpr std::size_t paths_max = 16;
// After this a first dial no longer keeps the next from being tried. A whole fleet's handshakes take seconds.
constexpr Duration lone_dial_patience = 2s;
constexpr Duration dial_patience = 8s;
constexpr Duration dial_timeout = 15s;
constexpr Duration hang_up_silence = 10s;
// When all of a station's paths go bad together the cause is probably shared, and a fleet that dials its
// spares then makes an overload worse. Each station first waits one to three times this long.
constexpr Duration shared_silence_patience = 1s;
constexpr Duration shared_saving_patience = 10s;
constexpr Duration surplus_linger = 2s;  // Lets the last acknowledgements come in.
constexpr Duration redial_min = 250ms;
constexpr int redial_doublings_max = 3;
constexpr Duration probe_interval = 1s;
constexpr int datagrams_lost_max = 8;  // In a row, so each after the long wait for a later one.
// A lone path that is cut off from the estimators goes on acknowledging until it notices. So many settled
// frames are kept, to be repeated on the next path for corrections.
constexpr std::size_t lone_path_frames_kept = 120;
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
        first_(spool.first()),
        progress_(spool.end() - first_),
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
    release_settled(now);
  }

  void submit(Instant now, Slot slot, ByteView frame, ByteView proof) {
    MERIDIAN_CHECK(config_.has_value());
    const Sequence sequence = spool_.end();
    progress_.emplace_back();
    ++unsettled_;
    for (Path& path : paths_) {
      if (path.live) transmit(path, {sequence, wire::FrameWay::live, *config_, frame, proof});
    }
    spool_.append(slot, *config_, frame, proof);

    release_settled(now);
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
    if (message.size() == 1 && message[0] == wire::LinkProbe::kind) {
      path->datagrams_work = options_.datagrams;
      path->datagrams_lost = 0;
      return;
    }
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
    release_settled(now);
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
    bool repeat = false;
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
    return sequence < first_ ? nullptr : &progress_[sequence - first_];
  }

  // Connections.

  void enter(Path& path, Phase phase) const {
    path.phase = phase;
    path.phase_since = clock_;
  }

  void forget_connection(Path& path) {
    for (const Path::InFlight& frame : path.in_flight) give_up(path, frame.sequence);
    path = {.concentrator = path.concentrator, .failures = path.failures};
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
      if (clock_ - path.last_heard > Path::datagram_silence_max + path.round_trip && path.datagrams_work) {
        path.fall_back_on_stream(clock_);
      }
      if (options_.datagrams && !path.datagrams_work && clock_ >= path.probe_at) {
        links_.send_datagram(path.concentrator, encode(wire::LinkProbe{}));
        path.probe_at = clock_ + probe_interval;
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
      if (path.live && !is_live && required_ == 1 && path.health(clock_) >= Health::not_forwarding) {
        for (std::size_t i = progress_.size() - std::min(progress_.size(), lone_path_frames_kept);
             i < progress_.size(); ++i) {
          progress_[i].repeat = true;
        }
      }
      path.live = is_live;
    }
    good_paths_ = good;
  }

  // Goes down the list until enough paths are good. A bad one stays connected, so that it is taken back as
  // soon as it recovers.
  void dial_wanted_paths() {
    const bool shared_trouble = required_ > 1 && std::ranges::none_of(paths_, [&](const Path& path) {
                                  return path.is_thriving(clock_);
                                });
    if (!shared_trouble) thrived_at_ = clock_;
    const auto is_excused = [&](Health health) {
      if (!shared_trouble || health == Health::closed) return false;
      return clock_ - thrived_at_ <
             (health == Health::not_saving ? shared_saving_patience : shared_silence_patience) *
                 patience_factor_;
    };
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
                           path.failures == 0 &&
                           clock_ - path.phase_since < (required_ > 1 ? dial_patience : lone_dial_patience);
      const Health health = path.health(clock_);
      if (hopeful || health == Health::good || is_excused(health)) ++found;
    }
  }

  // Frames.

  void transmit(Path& path, wire::LinkFrame frame) {
    constexpr std::size_t datagram_payload_max = 1300;
    if (path.in_flight.size() >= in_flight_max) {
      give_up(path, path.in_flight.front().sequence);
      path.in_flight.erase(path.in_flight.begin());
    }
    if (std::ranges::find(path.configurations, frame.config) == path.configurations.end()) {
      std::shift_right(path.configurations.begin(), path.configurations.end(), 1);
      path.configurations[0] = frame.config;
      links_.send(path.concentrator, encode(wire::LinkConfiguration{spool_.configuration(frame.config)}));
      // A datagram could overtake the configuration.
      path.stream_until = clock_ + 200ms + 2 * path.round_trip;
    }
    const bool as_datagram = path.datagrams_work && frame.way == wire::FrameWay::live &&
                             clock_ >= path.stream_until &&
                             frame.frame.size() + frame.proof.size() <= datagram_payload_max;
    if (as_datagram) frame.way = wire::FrameWay::live_datagram;
    message_.clear();
    Writer writer(message_);
    writer(wire::LinkFrame::kind, frame);
    as_datagram ? links_.send_datagram(path.concentrator, message_)
                : links_.send(path.concentrator, message_);

    progress_of(frame.sequence)->in_flight |= bit_of(path);
    path.in_flight.push_back({frame.sequence, clock_, ++path.frames_sent, as_datagram});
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
      const bool answered = saved || contains(receipt_.refused, frame.sequence);
      if (answered || contains(receipt_.held, frame.sequence)) {
        std::uint64_t& latest = path.latest_mentioned[frame.as_datagram ? 1 : 0];
        latest = std::max(latest, frame.order);
        if (frame.as_datagram) path.datagrams_lost = 0;
        if (answered) record_answer(now, path, frame.sequence, saved);
        return answered;
      }
      if (!path.is_lost(frame, clock_)) return false;
      // Without credit the concentrator may have turned it away, which says nothing of datagrams.
      if (frame.as_datagram && receipt_.resend_credit > 0) ++path.datagrams_lost;
      give_up(path, frame.sequence);
      return true;
    });
    if (path.datagrams_lost >= datagrams_lost_max && path.datagrams_work) path.fall_back_on_stream(clock_);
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
    sequence = std::max(sequence, first_);
    for (const Sequence end = std::min(spool_.end(), sequence + resend_scan_max); sequence < end;
         ++sequence) {
      Progress& progress = *progress_of(sequence);
      const PathSet covered = progress.answered | (progress.in_flight & (good_paths_ | bit_of(path)));
      const bool needed =
          !progress.settled && (covered & bit_of(path)) == 0 && std::popcount(covered) < required_;
      if (!needed && !progress.repeat) continue;
      if (credit-- == 0 || path.in_flight.size() >= in_flight_max) return;
      progress.repeat = false;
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

  void release_settled(Instant now) {
    Sequence first = first_;
    const Sequence fits = spool_.first_that_fits();
    for (Sequence oldest = first; oldest < fits; ++oldest) settle(now, oldest, Outcome::dropped);
    const std::size_t kept = required_ == 1 ? lone_path_frames_kept : 0;
    for (; first < fits || (progress_.size() > kept && progress_.front().settled); ++first) {
      progress_.pop_front();
    }
    if (first != first_) spool_.release_before(first_ = first);
  }

  Links& links_;
  Spool& spool_;
  Observer observer_;
  SenderOptions options_;
  std::minstd_rand random_;
  double patience_factor_ = 1 + static_cast<double>(random_() % 1000) / 500;
  Duration thrived_at_{};

  std::vector<Path> paths_;
  std::vector<std::size_t> order_;  // Places in paths_, best first.
  int required_ = 1;
  PathSet good_paths_ = 0;

  std::optional<wire::ConfigTag> config_;
  Sequence first_;                 // As in the spool.
  std::deque<Progress> progress_;  // From first_ on.
  std::size_t unsettled_;

  Duration clock_{};  // Never steps.
  std::optional<Instant> last_tick_;
  // Shared by all of a thread's stations, which keeps them in the cache.
  static inline thread_local Bytes message_;
  static inline thread_local wire::LinkReceipt receipt_;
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
