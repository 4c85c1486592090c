#include <gtest/gtest.h>

#include <random>

#include "logbook/access_entries.hpp"

namespace meridian::logbook {
namespace {

using node::Access;
using node::AccessLine;
using node::AccessTally;

constexpr Instant new_year{std::chrono::sys_days{std::chrono::year{2027} / 1 / 1}};

Entry sign_in_at(Instant time, const std::string& node = "store-1", const std::string& user = "ana") {
  return entry_of({node, {{Access::Kind::sign_in, user, "10.0.0.1", "a link"}, time, time, 1, 1}});
}

// Whatever floods come, in whatever order the entries reach a store, and however the clock steps.
TEST(AccessRecord, CountsEveryAccessOnceInBoundedRoomAndKeepsTheQuietUsersLines) {
  for (unsigned seed = 1; seed <= 20; ++seed) {
    std::mt19937 random(seed);
    AccessTally tally;
    std::vector<Entry> entries;
    std::map<std::pair<Access::Kind, std::string>, std::uint64_t> made;
    std::set<std::string> quiet_reads;
    Instant now = new_year + 1h;
    const auto take = [&] {
      for (AccessLine& line : tally.take_due(now))
        entries.push_back(entry_of({"gateway-1", std::move(line)}));
    };
    for (int step = 0; step < 6000; ++step) {
      now += random() % 500 == 0 ? 90min : 1ms * (static_cast<int>(random() % 30'000) - 100);
      Access access{Access::Kind::refusal, "", fmt::format("10.0.{}.{}", random() % 9, random() % 250),
                    "TLS"};
      if (random() % 3 == 0)
        access = {Access::Kind::read, "eve", "10.9.9.9", std::string(random() % 2000, 'x')};
      if (random() % 100 == 0)
        access = {Access::Kind::read, "ana", "10.1.1.1", *quiet_reads.insert(std::to_string(step)).first};
      ++made[{access.kind, access.user}];
      tally.note(now, access);
      if (random() % 20 == 0) take();
    }
    now += 1min;
    take();
    ASSERT_FALSE(tally.has_untaken());

    std::ranges::shuffle(entries, random);
    Book book = blank_book(Volume::access);
    AccessRules rules;
    for (const Entry& entry : entries) rules.take(now, entry, {Role::gateway, "gateway-1"}, book);
    decltype(made) counted;
    std::map<std::pair<std::string, std::chrono::sys_days>, std::size_t> lines;
    for (const auto& [place, entry] : book.by_place()) {
      const AccessLine line = access_in(entry).line;
      counted[{line.access.kind, line.access.user}] += line.count;
      ++lines[{line.access.user, std::chrono::floor<std::chrono::days>(line.first)}];
      if (line.access.user == "ana") quiet_reads.erase(line.access.what);
    }
    EXPECT_EQ(counted, made) << seed;
    EXPECT_TRUE(quiet_reads.empty()) << seed;
    for (const auto& [whose, count] : lines) {
      EXPECT_LE(count, 1 + (whose.first.empty() ? AccessTally::strangers_lines_a_day
                                                : AccessTally::users_lines_a_day))
          << seed;
    }
  }
}

TEST(AccessRecord, TheRequestsOfOneConnectionAreOneReadOfAllTheirData) {
  AccessTally tally;
  for (const int minute : {3, 1, 2})
    tally.note(new_year, {Access::Kind::read, "ana", "", "frames", 7, new_year + 1min * minute,
                          new_year + 1min * (minute + 1)});
  const std::vector<AccessLine> lines = tally.take_due(new_year);
  ASSERT_EQ(lines.size(), 1U);
  EXPECT_EQ(lines[0].count, 1U);
  EXPECT_EQ(lines[0].access.data_from, new_year + 1min);
  EXPECT_EQ(lines[0].access.data_until, new_year + 4min);
}

TEST(AccessRecord, ALineGoesOnlyAfterNinetyDaysByTheClockAndByTheRecord) {
  Book book = blank_book(Volume::access);
  AccessRules rules;
  const auto has_day = [&](int day) { return book.find(sign_in_at(new_year + 24h * day).key()) != nullptr; };
  for (int day = 0; day < 10; ++day) book.merge(sign_in_at(new_year + 24h * day));
  rules.expire(new_year + 24h * 5000, book);
  EXPECT_TRUE(has_day(0)) << "a wrong clock";
  Book lied_to = book;
  for (int day = 100; day < 300; ++day) lied_to.merge(sign_in_at(new_year + 24h * day, "concentrator-1"));
  rules.expire(new_year + 24h * 10, lied_to);
  EXPECT_EQ(lied_to.by_place().size(), 210U) << "false dates";
  for (int day = 10; day <= 100; ++day) book.merge(sign_in_at(new_year + 24h * day));
  rules.expire(new_year + 24h * 100, book);
  EXPECT_FALSE(has_day(9));
  EXPECT_TRUE(has_day(10));
}

TEST(AccessRecord, ACompromisedConcentratorNeitherSpeaksForOthersNorFillsAStore) {
  Book book = blank_book(Volume::access);
  AccessRules rules;
  const Identity liar{Role::concentrator, "concentrator-1"};
  book.merge(sign_in_at(new_year));
  EXPECT_THROW(rules.take(new_year + 1h, sign_in_at(new_year + 1s), liar, book), Malformed);
  Entry disguised = sign_in_at(new_year, liar.name, "eve");
  disguised.name = sign_in_at(new_year).name;
  disguised.updated = Instant::max();
  rules.take(new_year + 1h, disguised, liar, book);
  for (std::size_t line = 0; line < AccessRules::concentrators_lines_max + 100; ++line)
    rules.take(new_year + 1h, sign_in_at(new_year + 1us * line, liar.name), liar, book);
  EXPECT_EQ(book.by_place().size(), AccessRules::concentrators_lines_max + 2);
  EXPECT_NE(book.find({Topic::dropped, liar.name}), nullptr);
  EXPECT_EQ(access_in(*book.find(sign_in_at(new_year).key())).line.access.user, "ana");
}

TEST(AccessRecord, NoWriterCanPutTheFutureInDoubt) {
  const Identity liar{Role::concentrator, "concentrator-1"};
  const Instant far{std::chrono::sys_days{std::chrono::year{2200} / 1 / 1}}, now = new_year + 1h;
  for (const bool is_past_its_cap : {false, true}) {
    Book book = blank_book(Volume::access);
    AccessRules rules;
    for (std::size_t line = 0; is_past_its_cap && line < AccessRules::concentrators_lines_max; ++line)
      rules.take(now, sign_in_at(new_year + 1us * line, liar.name), liar, book);
    const Entry mark{.topic = Topic::dropped, .until = far, .updated = far};
    rules.take(now, is_past_its_cap ? sign_in_at(far, liar.name) : mark, liar, book);
    const Entry* kept = book.find({Topic::dropped, liar.name});
    ASSERT_NE(kept, nullptr);
    EXPECT_EQ(kept->until, now);
    EXPECT_EQ(kept->updated, now);
  }
}

TEST(AccessRecord, UsersTextStaysOnItsLine) {
  const std::string text = describe(
      AccessLine{{Access::Kind::read, "ana", "", "a\n\x1b[2J\xff\" count=9"}, new_year, new_year, 1});
  EXPECT_TRUE(std::ranges::all_of(text, [](char letter) { return letter >= ' ' && letter <= '~'; })) << text;
  EXPECT_NE(text.find(R"(\" count=9" count=1)"), std::string::npos) << text;
}

}  // namespace
}  // namespace meridian::logbook
