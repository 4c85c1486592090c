// A damaged logbook gives no entry that wasn't written, and any entry is refused or can be listed.

#include "alarms/entries.hpp"
#include "analytics/event_table.hpp"
#include "logbook/book_file.hpp"
#include "support/fuzzing.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace meridian;
  FuzzedDataProvider input(data, size);
  logbook::Entry entry = alarms::entry_of({.bus = 7,
                                           .buses = {7, 8},
                                           .sources = {{7, 1}},
                                           .shape = {{8, 1, 0}},
                                           .id = "one",
                                           .held_trips = {{}}});
  const Bytes file = testing::bend(logbook::encode_entries(std::array{entry, entry}), input);
  for (const logbook::Entry& read : logbook::decode_book(file).entries)
    MERIDIAN_CHECK(read.body == entry.body);
  entry.body = as_text(testing::bend(as_bytes(entry.body), input));
  if (const std::optional<analytics::Event> event = alarms::event_in(entry)) analytics::event_table({*event});
  return 0;
}
