// A loop never says that it has read through a moment while anything that came before it is unread.

#include <gtest/gtest.h>

#include <list>

#include "net/datagrams.hpp"

namespace meridian::net {
namespace {

// Each byte that is sent counts as one arrival.
struct Arrivals {
  void note_sent(std::size_t bytes) { sent_by.emplace(steady_clock(), sent += bytes); }
  void run_turn() {
    loop.post([] {});
    loop.run_turn();
    const auto later = sent_by.lower_bound(loop.read_through());
    ASSERT_GE(read, later == sent_by.begin() ? 0 : std::prev(later)->second);
  }
  void run_until_through(Duration time) {
    for (int turns = 0; loop.read_through() <= time && !::testing::Test::HasFailure(); ++turns) {
      ASSERT_LT(turns, 100'000);
      run_turn();
      if (after_turn) after_turn();
    }
  }

  Loop loop;
  std::size_t sent = 0, read = 0;
  std::multimap<Duration, std::size_t> sent_by;
  std::function<void()> after_turn;
};

// Two ends of a connection, of which the loop reads `read_bytes` a turn.
struct Pipe {
  Pipe(Arrivals& its_arrivals, std::size_t read_bytes) : arrivals(its_arrivals) {
    std::array<int, 2> ends{};
    socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends.data());
    sender = Socket(ends[0]);
    stream.emplace(arrivals.loop, std::make_shared<Connection>(Connection{Socket(ends[1])}),
                   Stream::Handlers{.on_bytes = [this](ByteView bytes) { arrivals.read += bytes.size(); }},
                   Stream::Limits{.read_bytes = read_bytes});
  }
  void send(std::size_t bytes) const {
    arrivals.note_sent(std::max<ssize_t>(::send(sender.descriptor(), Bytes(bytes).data(), bytes, 0), 0));
  }

  Arrivals& arrivals;
  Socket sender;
  std::optional<Stream> stream;
};

TEST(Backlog, DatagramsBeyondATurnsShareHoldTheMarkEvenUnderAFlood) {
  for (const bool floods : {false, true}) {
    Arrivals arrivals;
    // So large a limit makes a turn's share 32 datagrams.
    const DatagramSocket socket(arrivals.loop, {"127.0.0.1", 0},
                                [&](ByteView, const Endpoint&) { ++arrivals.read; });
    const auto send = [&](int count) {
      for (int index = 0; index < count; ++index)
        socket.send(Bytes(1), resolve({"127.0.0.1", socket.port()}));
      arrivals.note_sent(count);
    };
    send(1);
    arrivals.run_until_through(steady_clock());
    send(100);
    if (floods) arrivals.after_turn = [&] { send(32); };
    arrivals.run_until_through(steady_clock());
  }
}

TEST(Backlog, AStreamsBytesBeyondATurnsShareHoldTheMarkEvenUnderAFlood) {
  for (const bool floods : {false, true}) {
    Arrivals arrivals;
    const Pipe pipe(arrivals, 100);
    pipe.send(1);
    arrivals.run_until_through(steady_clock());
    pipe.send(5000);
    if (floods) arrivals.after_turn = [&] { pipe.send(100); };
    arrivals.run_until_through(steady_clock());
  }
}

TEST(Backlog, MoreReadySocketsThanATurnServesHoldTheMark) {
  Arrivals arrivals;
  std::list<Pipe> pipes;
  while (pipes.size() < 300) pipes.emplace_back(arrivals, 100).send(1);
  arrivals.run_until_through(steady_clock());
}

}  // namespace
}  // namespace meridian::net
