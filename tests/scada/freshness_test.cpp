// The feed is fresh only if each feeder has lately had an answer from its server.

#include <gtest/gtest.h>

#include <list>
#include <random>

#include "base/codec.hpp"
#include "base/log.hpp"
#include "scada/redial.hpp"
#include "scada/session.hpp"
#include "site/history/history.hpp"

namespace meridian::scada {
namespace {

constexpr Duration stale_after = 6s, step = 100ms;
constexpr Instant beginning{1'800'000'000s};

// One feeder's session, with a server that has one point.
struct Fed {
  enum class Fate : std::uint8_t { well, muted, muted_but_acknowledging, dead, feeder_stops };

  Fed(std::string user_name, std::string feeder_label, std::uint8_t scan_cause)
      : user(std::move(user_name)), label(std::move(feeder_label)), cause(scan_cause) {}

  void advance(Duration now) {
    if (fate == Fate::feeder_stops) session.reset();
    if (!session) return;
    try {
      session->tick({now, beginning + now});
      const Bytes asked = session->take_output();
      for (ByteView rest = asked; !rest.empty(); rest = rest.subspan(2 + rest[1])) answer(rest[2], now);
    } catch (const Malformed&) {
      session.reset();
    }
  }

  void answer(std::uint8_t control, Duration now) {
    if (fate == Fate::dead) return;
    Bytes frames;
    const auto send = [&](std::uint8_t type, std::uint16_t why, std::uint8_t address, std::uint8_t value) {
      Writer{frames}(std::uint8_t{0x68}, std::uint8_t{14}, std::exchange(sent, sent + 2), received, type,
                     std::uint8_t{1}, why, std::uint16_t{1}, address, std::uint16_t{0}, value);
    };
    if (control == 0x07 || control == 0x43)
      frames = {0x68, 4, static_cast<std::uint8_t>(2 * control - 3), 0, 0, 0};
    if (control % 2 == 0) received += 2;
    if (control % 2 == 0 && fate == Fate::muted_but_acknowledging)
      Writer{frames}(std::uint8_t{0x68}, std::uint8_t{4}, std::uint16_t{1}, received);
    if (control % 2 == 0 && fate == Fate::well) {
      send(1, cause, 1, 1);
      send(100, 10, 0, 20);
    }
    session->receive({now, beginning + now}, frames);
  }

  std::string user, label;
  std::uint8_t cause;
  Fate fate = Fate::well;
  std::uint16_t sent = 0, received = 0;
  PointStates states{read_points(tables::CsvReader::from_text("ioa,equipment\n1,a\n", "points.csv", {"ioa"})),
                     0s, beginning};
  std::unique_ptr<Session> session = std::make_unique<Session>(
      states, SessionOptions{.link = {.t3 = 1s}, .stale_after = stale_after}, Session::Clocks{0s, beginning});
};

site::Site site_with(std::initializer_list<const char*> users) {
  const auto history = std::make_shared<site::History>();
  for (const char* user : users) history->tokens[user];
  site::Site site;
  site.history = history;
  return site;
}

std::vector<switching::Report> by_point(const std::map<switching::PointId, switching::Report>& saved) {
  const auto reports = saved | std::views::values;
  return {reports.begin(), reports.end()};
}

TEST(Freshness, TheFeedIsStaleJustWhenSomeFeederHasLostItsServer) {
  log::configure("test", log::Level::silent);
  const switching::Feeders known(site_with({"north", "south"}));
  for (unsigned seed = 0; seed < 200; ++seed) {
    std::mt19937 random(seed);
    std::list<Fed> feeders;
    for (unsigned count = 1 + random() % 4; count > 0; --count)
      feeders.emplace_back(random() % 2 == 0 ? "north" : "south", std::to_string(count),
                           random() % 4 == 0 ? 37 : 20);
    Fed& victim = *std::next(feeders.begin(), static_cast<int>(random() % feeders.size()));
    const Duration failing_at = step * (20 + random() % 300);
    std::map<switching::PointId, switching::Report> saved;
    for (Duration now = 0s; now < 60s; now += step) {
      if (now == failing_at) victim.fate = static_cast<Fed::Fate>(1 + random() % 4);
      for (Fed& feeder : feeders) {
        feeder.advance(now);
        const switching::PointId id = switching::heartbeat_id(feeder.user, feeder.label);
        if (feeder.session && feeder.session->is_current())
          saved[id] = switching::heartbeat(id, beginning + now, stale_after);
      }
      const switching::FeedState state = known.state_in(by_point(saved));
      if (now > 1s && now < failing_at) {
        ASSERT_EQ(state.feeders.size(), feeders.size()) << seed;
        ASSERT_TRUE(state.stale_users(beginning + now).empty()) << seed;
      } else if (now > failing_at + stale_after * 3 / 2) {
        ASSERT_EQ(state.stale_users(beginning + now), std::vector{victim.user}) << seed;
      }
    }
  }
}

TEST(Freshness, OnlyFeedersThatStillExistCount) {
  using switching::heartbeat, switching::heartbeat_id;
  std::map<switching::PointId, switching::Report> saved{{0, heartbeat(0, beginning)}};
  const auto stale_at = [&](const site::Site& site) {
    return switching::Feeders(site).state_in(by_point(saved)).stale_users(beginning + 1h);
  };
  EXPECT_EQ(stale_at(site_with({"north"})).size(), 1U) << "release 0.5's heartbeat stands in";
  saved[heartbeat_id("north")] = heartbeat(heartbeat_id("north"), beginning, 0s);
  saved[heartbeat_id("south")] = heartbeat(heartbeat_id("south"), beginning);
  EXPECT_EQ(stale_at(site_with({"north", "south"})), std::vector<std::string>{"south"});
  EXPECT_TRUE(stale_at(site_with({"north"})).empty());
}

TEST(RedialPause, GrowsOnlyWhileEachLinkEndsAboutAsSoonAsARivalWouldEndIt) {
  RedialPause pause(30s);
  Duration last = 1s;
  for (const Duration expected : {1s, 2s, 4s, 8s, 16s, 30s, 30s})
    EXPECT_EQ(last = pause.after_link_of(last), expected);
  EXPECT_EQ(pause.after_link_of(2min), 1s);
  EXPECT_EQ(pause.after_link_of(10s), 1s);
}

}  // namespace
}  // namespace meridian::scada
