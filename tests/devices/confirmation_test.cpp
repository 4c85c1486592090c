// From a device that is edited, through its readers' sightings, to the remarks on its archived frames.

#include "frames/confirmation.hpp"

#include <gtest/gtest.h>

#include <random>

#include "c37118/samples.hpp"
#include "devices/session.hpp"
#include "devices/station_split.hpp"

namespace meridian::devices {
namespace {

using namespace meridian::testing;
using frames::Confirmation;

// A stream of PMUs 1, 2 and so on, with two readers and the archive that they write to.
class Substation {
 public:
  static constexpr Duration period = 500ms;

  struct Row {
    StationId station = 0;
    Duration made{};
    Confirmation confirmation = Confirmation::not_judged;
    bool has_remark = false, is_wrong = false;
  };

  Substation(bool takes_commands, std::uint16_t pmus) : takes_commands_(takes_commands) {
    for (std::uint16_t id = 1; id <= static_cast<std::uint16_t>(pmus); ++id) {
      stream.pmus.push_back(sample_pmu(id, {.float_phasors = false}));
      stream.pmus.back().change_count = 7;
      wanted_.push_back({id});
    }
    for (std::size_t index = 0; index < readers_.size(); ++index) start_reader(index, false);
  }

  void kill_reader(std::size_t index) {
    Receiver& reader = readers_.at(index);
    if (reader.session) reader.memory = reader.session->memory();
    reader.session.reset();
  }

  void start_reader(std::size_t index, bool has_its_disk) {
    Receiver& reader = readers_.at(index);
    Session::Handlers handlers{
        .on_configuration =
            [this, &reader](const c37118::Configuration& known) {
              reader.split.emplace(known, wanted_, [](const std::string&) {});
            },
        .on_data =
            [this, &reader](const c37118::Header& header, ByteView frame, const Arrival& arrival) {
              reader.split->split(
                  header, frame, arrival, [&](const frames::ConfigurationPtr& configuration, ByteView own) {
                    const Complex volts = decode_data(configuration->parsed, own).pmus[0].phasors[0];
                    copies_[{configuration->station, c37118::time_of(header.stamp, stream.time_base) - noon}]
                        .push_back({configuration, std::abs(volts)});
                  });
            },
        .on_trouble = [](const std::string&) {},
        .on_sighting =
            [this, &reader](const StreamSighting& sighting) {
              reader.split->split(sighting, [&](const frames::ConfigurationPtr& configuration, ByteView own) {
                seen_[configuration->station].push_back(
                    {frames::decode_sighting(own).value(), configuration});
              });
            }};
    if (takes_commands_)
      handlers.send = [&reader](ByteView command) {
        reader.has_asked |= c37118::decode_command(command) == c37118::Command::send_cfg2;
      };
    reader.session.emplace(stream.stream_id, preferred, handlers);
    if (has_its_disk) reader.session->recall(reader.memory, false);
    reader.session->start(now);
  }

  void describe() {
    for (Receiver& reader : readers_) send(reader, encode_configuration(described.value_or(stream)));
  }

  void hang_up() {
    for (Receiver& reader : readers_) {
      if (reader.session && takes_commands_) reader.session->start(now);
    }
  }

  void run(Duration span) {
    for (const Duration end = now + span; now < end; now += period) {
      std::vector<c37118::PmuData> data;
      for (const c37118::Pmu& pmu : stream.pmus) {
        data.push_back(
            sample_data(now < announces_until[pmu.id] ? c37118::status::configuration_changing : 0));
        data.back().phasors[0] = true_volts_[{pmu.id, now}] = level * (50'000 + 5'000 * pmu.id);
      }
      Bytes frame;
      encode_data(frame, stream, c37118::stamp_of(noon + now + clock_error, stream.time_base), data);
      for (Receiver& reader : readers_) {
        if (!reader.session) continue;
        reader.session->on_tick(now);
        answer(reader);
        if (!is_silent) send(reader, frame);
        answer(reader);
      }
    }
  }

  // As a read gives them so long after the last frame.
  [[nodiscard]] std::vector<Row> rows(Duration later = 0s) {
    std::map<wire::ConfigTag, frames::Brackets> brackets;
    std::vector<Row> rows;
    for (const auto& [key, copies] : copies_) {
      if (!true_volts_.contains(key)) continue;  // Of a wrong clock.
      Row& row = rows.emplace_back(Row{key.first, key.second});
      for (const auto& [configuration, volts] : copies) {
        const auto known =
            brackets.try_emplace(configuration->tag, *configuration, seen_[row.station], noon + now + later)
                .first;
        row.confirmation = std::min(row.confirmation, known->second.at(noon + row.made));
        row.is_wrong |= std::abs(volts / true_volts_[key] - 1) > 0.001;
        row.has_remark |= volts != copies.front().volts;  // A conflict.
      }
      row.has_remark |=
          row.confirmation != Confirmation::confirmed && row.confirmation != Confirmation::provisional;
    }
    return rows;
  }

  // Each run of a station's rows with one verdict, after the second at which it begins.
  std::string verdicts(StationId station = 1, Duration later = 0s) {
    constexpr std::array names{"confirmed", "contradicted", "provisional", "unconfirmed"};
    std::string text;
    Confirmation last = Confirmation::not_judged;
    for (const Row& row : rows(later)) {
      if (row.station == station && std::exchange(last, row.confirmation) != row.confirmation)
        text += fmt::format("{}{} {}", text.empty() ? "" : ", ", to_seconds(row.made),
                            names.at(static_cast<std::size_t>(last)));
    }
    return text;
  }

  void rescale(double factor, int counted = 1) {
    stream.pmus[0].phasors[0].scale *= factor;
    stream.pmus[0].change_count += counted;
  }

  c37118::Configuration stream{c37118::FrameType::cfg2, 60, 1'000'000, {}, 2};
  std::optional<c37118::Configuration> described;  // If not the one that it goes by.
  std::map<std::uint16_t, Duration> announces_until;
  c37118::FrameType preferred = c37118::FrameType::cfg2;
  double level = 1;
  bool is_silent = false;
  Duration now{}, clock_error{};

 private:
  struct Receiver {
    std::optional<Session> session;
    std::optional<StationSplit> split;
    Session::Memory memory;
    bool has_asked = false;
  };
  struct Copy {
    frames::ConfigurationPtr configuration;
    double volts = 0;
  };

  void send(Receiver& reader, const Bytes& frame) const {
    if (reader.session) reader.session->on_frame(now, c37118::read_header(frame).value(), frame);
  }
  void answer(Receiver& reader) const {
    reader.session->commands().send_due(now);
    if (std::exchange(reader.has_asked, false))
      send(reader, encode_configuration(described.value_or(stream)));
  }

  bool takes_commands_;
  std::vector<WantedStation> wanted_;
  std::array<Receiver, 2> readers_;
  std::map<std::pair<StationId, Duration>, double> true_volts_;
  std::map<std::pair<StationId, Duration>, std::vector<Copy>> copies_;
  std::map<StationId, std::vector<frames::Seen>> seen_;
};

// A pushing device describes itself at 0, 10, 20, 30 and 40 s. `act` comes at 10 s, and takes up to 10 s.
std::string verdicts_around(const std::function<void(Substation&)>& act, StationId station = 1) {
  Substation device(false, 2);
  for (Duration until = 10s; until <= 50s; until += 10s) {
    device.describe();
    if (until == 20s) act(device);
    device.run(until - device.now);
  }
  return device.verdicts(station);
}

constexpr std::string_view all_confirmed = "0 confirmed, 40 provisional";
constexpr std::string_view one_contradicted = "0 confirmed, 10 contradicted, 20 confirmed, 40 provisional";
constexpr std::string_view one_unconfirmed = "0 confirmed, 10 unconfirmed, 20 confirmed, 40 provisional";

TEST(Confirmation, AnEventOrANewPositionMarksNothing) {
  EXPECT_EQ(verdicts_around([](Substation& device) {
              device.run(3s);
              device.level = 0.5;
              ++device.stream.pmus[0].change_count;
            }),
            all_confirmed);
}

TEST(Confirmation, AnEditMarksItsOwnPmusBracketHoweverSmallOrAnnounced) {
  for (const Duration announced_for : {0s, 4s}) {
    const auto edit = [&](Substation& device) {
      device.run(3s);
      device.rescale(1.001, 0);
      device.announces_until[1] = device.now + announced_for;
    };
    EXPECT_EQ(verdicts_around(edit), one_contradicted);
    EXPECT_EQ(verdicts_around(edit, 2), all_confirmed);
  }
}

TEST(Confirmation, AnEventAmongAResizedDevicesHeldFramesMarksOnlyThatBracket) {
  const auto edit = [](Substation& device) {
    device.run(3s);
    device.stream.pmus[0].format.float_phasors = true;
    device.run(3s);
    device.level = 0.5;
  };
  EXPECT_EQ(verdicts_around(edit), one_contradicted);
  EXPECT_EQ(verdicts_around(edit, 2), all_confirmed);
}

TEST(Confirmation, AnEventBeforeARestartStaysUsable) {
  EXPECT_EQ(verdicts_around([](Substation& device) {
              device.run(3s);
              device.level = 0.5;
              device.stream.pmus[0].change_count = 0;
            }),
            one_unconfirmed);
}

TEST(Confirmation, AnEditThatIsUndoneShowsInTheCountOrInBit10) {
  for (const bool counts : {true, false}) {
    EXPECT_EQ(verdicts_around([&](Substation& device) {
                for (const double factor : {1.01, 1 / 1.01}) {
                  device.run(1s);
                  device.announces_until[1] = device.now + (counts ? 0s : 1s);
                  device.run(1s);
                  device.rescale(factor, counts ? 1 : 0);
                }
              }),
              one_unconfirmed);
  }
}

TEST(Confirmation, AConfigurationThatComesEarlyConfirmsNothingUntilBit10HasFallen) {
  EXPECT_EQ(verdicts_around([](Substation& device) {
              device.run(5s);
              device.announces_until[1] = 25s;
              device.rescale(1.01);
            }),
            "0 confirmed, 10 contradicted, 20 unconfirmed, 30 confirmed, 40 provisional");
}

TEST(Confirmation, PmusThatChangePlacesAreContradicted) {
  EXPECT_EQ(verdicts_around([](Substation& device) {
              device.run(3s);
              std::swap(device.stream.pmus[0], device.stream.pmus[1]);
            }),
            "0 confirmed, 10 contradicted, 20 unconfirmed");
}

TEST(Confirmation, FramesBeforeAFirstConfigurationOrLongAfterTheLastAreUnconfirmed) {
  Substation device(false, 2);
  for (int count = 0; count < 2; ++count) {
    device.run(10s);
    device.describe();
  }
  device.run(10s);
  EXPECT_EQ(device.verdicts(), "0 unconfirmed, 10 confirmed, 20 provisional");
  EXPECT_EQ(device.verdicts(1, 3min), "0 unconfirmed, 10 confirmed, 20 unconfirmed");
}

TEST(Confirmation, NewReadersJudgeTheLastFramesOfThoseThatLostPower) {
  for (const bool is_edited : {false, true}) {
    Substation device(true, 1);
    device.run(7s);
    if (is_edited) device.rescale(1.01, 0);
    device.run(1s);
    device.kill_reader(0);
    device.kill_reader(1);
    device.run(52s);
    device.start_reader(0, false);
    device.run(6s);
    EXPECT_EQ(device.verdicts(), is_edited ? "0 confirmed, 5 contradicted, 60 confirmed, 65 provisional"
                                           : "0 confirmed, 65 provisional");
  }
}

TEST(Confirmation, ACfg2ConfirmsNothingWhereTheCfg3IsWanted) {
  Substation device(true, 1);
  device.preferred = c37118::FrameType::cfg3;
  device.kill_reader(1);
  device.start_reader(0, false);
  device.run(1min);
  EXPECT_EQ(device.verdicts(), "0 unconfirmed");
}

TEST(Confirmation, ABit10ThatStaysUpDoesNoLastingHarm) {
  Substation device(true, 1);
  device.announces_until[1] = 1h;
  device.run(10min);
  EXPECT_EQ(device.verdicts(), "0 unconfirmed, 130 confirmed, 595 provisional");
}

TEST(Confirmation, GoodFramesBesideALongSilenceOrAWrongClockAreConfirmed) {
  for (const Duration clock_error : {0h, 1h, -1h}) {
    Substation device(true, 1);
    device.run(7s);
    device.is_silent = clock_error == 0h;
    device.clock_error = clock_error;
    device.run(10min);
    device.is_silent = false;
    device.clock_error = {};
    device.run(7s);
    EXPECT_EQ(device.verdicts(), "0 confirmed, 610 provisional");
  }
}

// Edits with every habit of announcing them, restarts of the device and its readers, and events on the grid.
class RandomHour {
 public:
  // A `restless` PDC has blocks of several sizes, and is reordered and edited about twice a minute.
  explicit RandomHour(unsigned seed, bool restless = false)
      : random_(seed),
        is_restless_(restless),
        pushes_(one_in(2)),
        device(!pushes_, (restless ? 2 : 1) + below(3)) {
    for (c37118::Pmu& pmu : device.stream.pmus) pmu.format.float_frequency ^= restless && one_in(2);
    for (Duration at = 2min; at < 55min; at += restless || one_in(2) ? up_to(50s) : up_to(12min))
      plan_.emplace(at, [this] { one_in(6) ? restart_device() : edit(); });
    for (Duration at = 1min; at < 55min; at += up_to(3min))
      plan_.emplace(at, [this] { device.level = 0.5 + 0.1 * below(6); });
    // So far apart that no two configurations in a row are lost.
    for (Duration at = 1min; at < 55min; at += 3min + up_to(3min))
      plan_.emplace(at, [this] { fail_readers(); });
    for (; device.now < 1h; device.run(Substation::period)) {
      while (!plan_.empty() && plan_.begin()->first <= device.now) plan_.extract(plan_.begin()).mapped()();
      if (pushes_ && device.now % 1min == 0s) device.describe();
    }
  }

  [[nodiscard]] bool is_near_a_cause(Duration time) const {
    return std::ranges::any_of(causes_,
                               [&](Duration cause) { return std::chrono::abs(cause - time) <= 3min; });
  }

 private:
  int below(int count) { return static_cast<int>(random_() % count); }
  bool one_in(int count) { return below(count) == 0; }
  Duration up_to(Duration most) { return (1 + below(static_cast<int>(most / 1s))) * 1s; }

  [[nodiscard]] c37118::Configuration edited(std::size_t index) {
    c37118::Configuration next = device.stream;
    c37118::Pmu &pmu = next.pmus[index], &other = next.pmus[(index + 1) % next.pmus.size()];
    ++pmu.change_count;
    if (one_in(5)) {
      pmu.format.float_frequency = !pmu.format.float_frequency;
    } else if (one_in(is_restless_ ? 2 : 5)) {
      ++other.change_count;
      std::swap(pmu, other);
    } else {
      double& scale = pmu.phasors[0].scale;  // Every second such edit undoes the one before.
      scale = scale != 10 ? 10 : std::array{10.03, 10.3, 20.0}.at(below(3));
    }
    return next;
  }

  void edit() {
    if (std::exchange(is_editing_, true)) return;
    const c37118::Configuration next = edited(below(static_cast<int>(device.stream.pmus.size())));
    std::vector<std::uint16_t> ids;
    for (const c37118::Pmu& pmu : next.pmus) {
      if (pmu.change_count != std::ranges::find(device.stream.pmus, pmu.id, &c37118::Pmu::id)->change_count)
        ids.push_back(pmu.id);
    }
    if (is_restless_ && one_in(2)) ids = {ids[below(static_cast<int>(ids.size()))]};
    const Duration span = up_to(40s);
    const auto announce = [=, this] {
      for (const std::uint16_t id : ids)
        device.announces_until[id] = std::max(device.announces_until[id], device.now + span);
    };
    const bool announces_first = one_in(3);
    if (announces_first) announce();
    if (announces_first && one_in(2)) device.described = next;
    if (!announces_first && one_in(2)) plan_.emplace(device.now + (one_in(2) ? 0s : up_to(10s)), announce);
    plan_.emplace(device.now + (announces_first ? span : 0s), [=, this] {
      causes_.push_back(device.now);
      device.stream = next;
      device.described.reset();
      is_editing_ = false;
      if (one_in(4)) pushes_ ? device.describe() : device.hang_up();
    });
  }

  // A count that comes back to where it was would leave no trace, so only a high one starts again.
  void restart_device() {
    if (is_editing_) return;
    causes_.push_back(device.now);
    for (c37118::Pmu& pmu : device.stream.pmus) {
      if (pmu.change_count < 7) continue;
      pmu.change_count = 0;
      if (one_in(2)) pmu.phasors[0].scale = 10;  // The edit wasn't saved.
    }
    device.hang_up();
  }

  void fail_readers() {
    for (const std::size_t index : {0, 1}) {
      if (one_in(3)) continue;
      device.kill_reader(index);
      plan_.emplace(device.now + up_to(50s), [=, this] { device.start_reader(index, one_in(2)); });
    }
  }

  std::mt19937 random_;
  bool is_restless_, pushes_;
  bool is_editing_ = false;
  std::multimap<Duration, std::function<void()>> plan_;
  std::vector<Duration> causes_;

 public:
  Substation device;
};

TEST(Confirmation, UnderRandomEditsEveryMisreadRowHasARemarkAndNoneFarFromAnEditHas) {
  int misread = 0, calm = 0;
  for (unsigned seed = 0; seed < 40; ++seed) {
    RandomHour hour(seed);
    for (const Substation::Row& row : hour.device.rows()) {
      const bool is_calm = !hour.is_near_a_cause(row.made);
      misread += row.is_wrong ? 1 : 0;
      calm += is_calm ? 1 : 0;
      if (!(row.has_remark ? is_calm : row.is_wrong)) continue;
      ADD_FAILURE() << (row.has_remark ? "a needless remark: " : "no remark: ") << "seed " << seed
                    << ", station " << row.station << " at " << to_seconds(row.made)
                    << " s: " << hour.device.verdicts(row.station);
      break;
    }
  }
  EXPECT_GT(misread, 10'000);
  EXPECT_GT(calm, 10'000);
}

// The four of the first 3,000 seeds in which a PDC reorders its PMUs just after another edit or a restart.
TEST(Confirmation, MarksAnEarlyReorderingThatFollowsAnotherEdit) {
  for (const unsigned seed : {1553, 1734, 2014, 2069}) {
    const auto is_unmarked = [](const Substation::Row& row) { return row.is_wrong && !row.has_remark; };
    EXPECT_EQ(std::ranges::count_if(RandomHour(seed).device.rows(), is_unmarked), 0) << seed;
  }
}

// In seeds 24 to 119 two PMUs shift a third. In the rest a reader cuts frames by the wrong layout.
TEST(Confirmation, EveryMisreadRowOfARestlessPdcHasARemark) {
  for (const unsigned seed : {24, 105, 119, 632, 1926, 7226, 7651}) {
    const auto is_unmarked = [](const Substation::Row& row) { return row.is_wrong && !row.has_remark; };
    EXPECT_EQ(std::ranges::count_if(RandomHour(seed, true).device.rows(), is_unmarked), 0) << seed;
  }
}

TEST(Confirmation, APdcThatCountsAnEditForAllItsPmusMarksOnlyTheEditedOne) {
  Substation device(false, 5);
  for (int count = 0; count < 3; ++count) {
    device.describe();
    device.run(10s);
    device.rescale(1.01, 0);
    for (c37118::Pmu& pmu : device.stream.pmus) ++pmu.change_count;
  }
  EXPECT_EQ(device.verdicts(3), "0 confirmed, 20 provisional");
}

TEST(Confirmation, AFirstConfigurationMayBeAnEarlyReordering) {
  Substation device(false, 2);
  device.described = device.stream;
  std::swap(device.stream.pmus[0], device.stream.pmus[1]);
  device.announces_until[1] = 5s;
  for (int count = 0; count < 3; ++count) {
    device.describe();
    device.run(5s);
    device.stream = *device.described;
    device.run(5s);
  }
  EXPECT_EQ(device.verdicts(), "0 unconfirmed, 10 confirmed, 20 provisional");
}

}  // namespace
}  // namespace meridian::devices
