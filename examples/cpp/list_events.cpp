// Prints the grid's events of the last hour: list_events SITE

#include "alarms/entries.hpp"

int main(int argc, char** argv) {
  using namespace meridian;
  try {
    if (argc != 2) throw Error("usage: list_events SITE");
    const site::SitePtr site = site::load_site(argv[1]);
    const Instant now = wall_clock();
    const alarms::Found found =
        alarms::read_events(site, site::user_credential(*site), {.span = {now - 1h, now}}, now);
    for (const alarms::Event& event : found.events)
      fmt::print("{} {} {}\n", format_time(event.began), to_string(event.evidence), event.text);
    for (const logbook::Span& gap : found.unwatched)
      fmt::print("Nobody watched from {} to {}.\n", format_time(gap.from), format_time(gap.until));
    for (const std::string& doubt : found.doubts) fmt::print("Some may be missing: {}.\n", doubt);
    return 0;
  } catch (const Error& error) {
    fmt::print(stderr, "{}\n", error.what());
    return 1;
  }
}
