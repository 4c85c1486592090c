#include "scada/session.hpp"

#include <gtest/gtest.h>

#include "base/codec.hpp"
#include "tables/refusal.hpp"

namespace meridian::scada {
namespace {

PointStates states_of(const std::string& table, Instant now = {}) {
  return {read_points(tables::CsvReader::from_text(table, "points.csv", required_point_columns)), 1h, now};
}

class ScadaSession : public ::testing::Test {
 protected:
  void SetUp() override {
    EXPECT_EQ(sent(), "680407000000");
    session.receive(now, Bytes{0x68, 4, 0x0B, 0, 0, 0});
    EXPECT_EQ(sent(), "680e0000000064010600010000000014");
  }

  std::string sent() { return to_hex(session.take_output()); }

  // A byte at a time, acknowledging the first interrogation.
  void hear(std::uint8_t type, std::uint8_t count, std::uint8_t cause, const Bytes& objects) {
    Bytes frame{0x68, static_cast<std::uint8_t>(10 + objects.size())};
    Writer{frame}(std::exchange(number, number + 2), std::uint16_t{2}, type, count, std::uint16_t{cause},
                  std::uint16_t{1});
    Writer{frame}.raw(objects);
    for (const std::uint8_t& byte : frame) session.receive(now, {&byte, 1});
  }
  void end_scan() { hear(100, 1, 10, {0, 0, 0, 20}); }

  void wait(Duration span) {
    now = {now.steady + span, now.wall + span};
    session.tick(now);
  }

  std::string reports() {
    std::string text;
    for (const nlohmann::json& report : states.reports_of(states.take_unsent(100))) {
      text += fmt::format("{}={}{} ", report.value("id", ""),
                          report.value("closed", report.value("position", nlohmann::json())).dump(),
                          report.value("quality", ""));
      time = report.value("time", "");
    }
    return text;
  }

  Session::Clocks now{0s, Instant(1'800'014'400s)};  // 2027-01-15T12:00:00Z
  PointStates states = states_of("ioa,equipment,inverted,offset\n1,a\n2,b,yes\n65539,c,,17\n", now.wall);
  Session session{states, {.scan_interval = 100s, .stale_after = 1h}, now};
  std::uint16_t number = 0;
  std::string time;
};

TEST_F(ScadaSession, RowsThatFailAgainAndAgainKeepNoOtherWaiting) {
  hear(1, 2, 20, {1, 0, 0, 1, 2, 0, 0, 1});
  const auto offer_in_vain = [&] {
    const PointStates::Batch batch = states.take_unsent(1);
    states.put_back(batch);
    return batch.at(0);
  };
  EXPECT_EQ(offer_in_vain(), 0U);
  EXPECT_EQ(offer_in_vain(), 1U);
  hear(1, 1, 3, {2, 0, 0, 0});
  EXPECT_EQ(offer_in_vain(), 1U);
  hear(1, 1, 3, {1, 0, 0, 0});
  EXPECT_EQ(offer_in_vain(), 1U);
  EXPECT_EQ(offer_in_vain(), 0U);
}

TEST_F(ScadaSession, ReadsEveryFormAndQuality) {
  hear(1, 0x82, 20, {1, 0, 0, 0x01, 0x41});
  EXPECT_EQ(reports(), "a=true b=falsedoubtful ");
  hear(3, 3, 3, {1, 0, 0, 0x01, 2, 0, 0, 0x03, 9, 0, 0, 0x02});
  EXPECT_EQ(reports(), "a=false b=trueinvalid ");
  hear(5, 2, 3, {1, 0, 0, 0x85, 0, 3, 0, 1, 0x7E, 0});
  EXPECT_EQ(reports(), "a=5doubtful c=15 ");
  hear(11, 1, 3, {1, 0, 0, 0xFD, 0xFF, 0x80});
  EXPECT_EQ(reports(), "a=-3invalid ");
  hear(13, 2, 1, {1, 0, 0, 0, 0, 0xE0, 0x40, 0, 2, 0, 0, 0, 0, 0xC0, 0x7F, 0});
  EXPECT_EQ(reports(), "a=7 b=0invalid ");
  hear(13, 1, 1, {1, 0, 0, 0, 0, 0xE0, 0x40, 0});
  hear(1, 1, 0x83, {1, 0, 0, 0});
  EXPECT_EQ(reports(), "") << "a repeat and a test";
  EXPECT_THROW(hear(1, 2, 3, {1, 0, 0, 0}), Malformed);
}

TEST_F(ScadaSession, TheLastReportHoldsWhateverItsTimeTag) {
  const auto tagged = [&](std::uint8_t state, std::uint8_t hour) {
    hear(31, 1, 3, {1, 0, 0, state, 0xDC, 0x05, 0, hour, 15, 1, 27});
    reports();
    return time;
  };
  wait(5s);
  EXPECT_EQ(tagged(1, 0x80 | 14), "2027-01-15T12:00:01.500000Z");
  EXPECT_EQ(tagged(2, 3), "2027-01-15T12:00:01.500001Z");
  EXPECT_EQ(tagged(1, 23), "2027-01-15T12:00:05.000000Z");
}

TEST_F(ScadaSession, ScansAgainAfterARestartAndDoubtsWhatIsGone) {
  EXPECT_FALSE(session.is_current());
  hear(1, 0x82, 20, {1, 0, 0, 1, 1});
  end_scan();
  EXPECT_TRUE(session.is_current());
  EXPECT_EQ(reports(), "a=true b=false ");
  hear(70, 1, 4, {0, 0, 0, 0});
  EXPECT_EQ(sent(), "680e0200060064010600010000000014");
  hear(1, 1, 20, {1, 0, 0, 1});
  end_scan();
  EXPECT_EQ(reports(), "a=true b=falsedoubtful ");
}

TEST_F(ScadaSession, ARefusedScanIsTriedAgain) {
  hear(100, 1, 0x47, {0, 0, 0, 20});
  wait(10s);
  EXPECT_TRUE(sent().ends_with("64010600010000000014"));
  EXPECT_FALSE(session.is_current());
  EXPECT_THROW(wait(15s), Malformed);
}

TEST_F(ScadaSession, AcknowledgesAndTestsByItsTimers) {
  for (int i = 0; i < 8; ++i) hear(1, 1, 20, {1, 0, 0, 1});
  end_scan();
  EXPECT_EQ(sent(), "680401001000");
  wait(10s);
  EXPECT_EQ(sent(), "680401001200");
  session.receive(now, Bytes{0x68, 4, 0x43, 0, 0, 0});
  EXPECT_EQ(sent(), "680483000000");
  wait(20s);
  EXPECT_EQ(sent(), "680443000000");
  EXPECT_FALSE(session.is_current());
  EXPECT_THROW(wait(15s), Malformed);
}

TEST_F(ScadaSession, NumbersWrapAndAGapEndsTheLink) {
  for (int i = 0; i < 33'000; ++i) hear(1, 1, 3, {1, 0, 0, static_cast<std::uint8_t>(i % 2)});
  EXPECT_EQ(reports(), "a=true ");
  number += 2;
  EXPECT_THROW(end_scan(), Malformed);
}

TEST(ScadaPoints, SlipsAreRefusedByLine) {
  EXPECT_REFUSED(states_of("ioa,equipment\n1,a\n1,b"),
                 "points.csv:3: point 1 of common address 1 is already on line 2");
  EXPECT_REFUSED(states_of("ioa,equipment\n1,"), "points.csv:2: give the mRID");
}

}  // namespace
}  // namespace meridian::scada
