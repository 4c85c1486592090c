#include "logbook/book.hpp"

#include <gtest/gtest.h>

#include "logbook/book_file.hpp"
#include "support/files.hpp"

namespace meridian::logbook {
namespace {

Entry event_at(int second, bool is_final = true) {
  const Instant time{1s * second};
  return {Topic::event, std::to_string(second), time, is_final ? time : Instant::max(), is_final, time, false,
          "text"};
}

TEST(Book, IncidentsCrowdOutOnlyOlderIncidents) {
  Book book(80'000);
  const auto incident_at = [](int second) {
    return Entry{Topic::incident, std::to_string(second), {}, {}, false, Instant{1s * second}};
  };
  book.merge(event_at(1));
  for (int second = 1000; second < 2000; ++second) EXPECT_TRUE(book.merge(incident_at(second)));
  EXPECT_LT(book.bytes(), 10'500U);
  EXPECT_TRUE(book.find(event_at(1).key()));
  EXPECT_FALSE(book.merge(incident_at(1000)));
  for (int second = 2; second < 1000; ++second) book.merge(event_at(second));
  EXPECT_TRUE(book.find(incident_at(1990).key()));
}

TEST(Book, KeepsTheSameVersionInAnyOrder) {
  std::array<Entry, 5> versions{event_at(1, false), event_at(1, false), event_at(1), event_at(1),
                                event_at(1)};
  versions[1].updated += 1s;
  versions[3].body = "text too";
  versions[4].updated += 1s;  // A second end.
  for (std::array order{0, 1, 2, 3, 4}; std::ranges::next_permutation(order).found;) {
    Book book;
    for (const int index : order) book.merge(versions.at(index));
    EXPECT_EQ(book.find(versions[0].key())->body, "text too");
    EXPECT_EQ(book.by_place().size(), 1U);
  }
}

TEST(Book, PagesHaveEachEntryOfTheSpanOnce) {
  Book book;
  for (int second = 0; second < 30'000; ++second) book.merge(event_at(second, second != 5));
  std::size_t count = 0;
  for (Page page; !page.is_last; count += page.entries.size())
    page = book.page(Span{Instant{20'000s}, Instant{22'000s}}, page.end.place);
  EXPECT_EQ(count, 2001U);
}

TEST(Book, NotesOfDutyPushOutNoEvent) {
  Book book(20'000);
  book.merge(event_at(1));
  for (int second = 2; second < 1000; ++second) {
    Entry note = event_at(second);
    note.topic = Topic::duty;
    book.merge(note);
  }
  EXPECT_LE(book.bytes(), 20'000U);
  EXPECT_NE(book.find(event_at(1).key()), nullptr);
  EXPECT_EQ(book.find({Topic::dropped, ""}), nullptr);
}

TEST(Book, AFloodDropsNeitherOpenNorPreciousEntriesAndIsNoted) {
  Book book(20'000);
  Entry precious = event_at(2);
  precious.is_precious = true;
  book.merge(event_at(1, false));
  book.merge(precious);
  for (int second = 3; second < 1000; ++second) book.merge(event_at(second));
  EXPECT_LE(book.bytes(), 20'000U);
  const Instant dropped_until = book.find({Topic::dropped, ""})->until;
  for (int second = 1; second < 1000; ++second)
    EXPECT_EQ(book.find(event_at(second).key()) != nullptr,
              second < 3 || Instant{1s * second} > dropped_until)
        << second;
}

TEST(BookFile, DamageAnywhereCostsOneEntry) {
  const meridian::testing::ScratchFolder folder;
  const std::unique_ptr<Disk> disk = open_disk(folder.path());
  EXPECT_FALSE(read_book(*disk).is_sound);
  replace_book(*disk, std::array{event_at(1), event_at(2)});
  append_to_book(*disk, std::array{event_at(3)});
  EXPECT_TRUE(read_book(*disk).is_sound);
  EXPECT_EQ(read_book(*disk).entries.size(), 3U);
  const std::string whole = read_file(folder.path() / "logbook");
  for (std::size_t at = 0; at < whole.size(); ++at) {
    std::string damaged = whole;
    damaged[at] ^= 0x10;
    disk->create("logbook")->write_at(0, as_bytes(damaged));
    const BookFile file = read_book(*disk);
    EXPECT_FALSE(file.is_sound);
    EXPECT_EQ(file.entries.size(), 2U) << at;
  }
}

}  // namespace
}  // namespace meridian::logbook
