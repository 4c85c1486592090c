#include "concentrator/waiting_log.hpp"

#include <xxhash.h>

#include <map>

#include "base/log.hpp"

namespace meridian::concentrator {
namespace {

constexpr std::string_view prefix = "waiting-1-";  // With the format.
constexpr Duration page_span = 5s;
constexpr Duration sync_interval = 1s;

// Each is written as its hash, and then as bytes.
struct Record {
  StationId station = 0;
  wire::ConfigTag tag = 0;
  ByteView configuration;  // Empty unless it is the page's first with that tag.
  ByteView frame;
  std::uint32_t boot = 0;
  Duration steady{};  // When it was read, by that boot's clock
  Instant time;       // and by the cluster's.
  Duration doubt{};
  bool archive_only = false;
  MERIDIAN_FIELDS(station, tag, configuration, frame, boot, steady, time, doubt, archive_only)
};

// Throws Malformed at a torn record, and passes over a damaged one.
void read_page(ByteView content, const WaitingLog::Page& page, std::uint32_t boot,
               std::vector<WaitingLog::Frame>& frames) {
  std::map<wire::ConfigTag, frames::ConfigurationPtr> configurations;
  for (Reader reader(content); !reader.done();) {
    const auto hash = reader.read<std::uint64_t>();
    const auto body = reader.read<ByteView>();
    if (hash != XXH3_64bits(body.data(), body.size())) continue;
    const auto record = decode<Record>(body);
    frames::ConfigurationPtr& configuration = configurations[record.tag];
    if (!record.configuration.empty())
      configuration = frames::parse_configuration(record.station, record.configuration);
    if (!configuration) continue;
    frames.push_back({configuration,
                      {record.frame.begin(), record.frame.end()},
                      {.most = record.doubt, .archive_only = record.archive_only},
                      record.steady,
                      record.boot == boot ? std::nullopt : std::optional(record.time),
                      page});
  }
}

}  // namespace

WaitingLog::WaitingLog(node::Host& host, std::uint32_t boot)
    : host_(host),
      boot_(boot),
      writing_(host.make_worker("waiting", 1, node::Priority::normal)),
      syncing_(host.make_worker("waiting-sync", 1, node::Priority::normal)),
      writer_(host.disk(), [this](std::function<void()> job) { writing_.submit(std::move(job), {}); }) {}

std::vector<WaitingLog::Frame> WaitingLog::recover() {
  std::vector<Frame> frames;
  try {
    for (const std::string& name : host_.disk().list()) {
      if (name.starts_with(prefix)) pages_.push_back(std::make_shared<const std::string>(name));
    }
  } catch (const DiskError& error) {
    log::warn("frames that waited for a clock can't be looked for: {}", error.what());
  }
  for (const Page& page : pages_) {
    try {
      read_page(host_.disk().read_whole(*page).value_or(Bytes{}), page, boot_, frames);
    } catch (const Error& error) {
      log::warn("the file '{}' can't be read to its end, so frames may be lost: {}", *page, error.what());
    }
  }
  for (Frame& frame : frames) {
    if (frame.read_at) frame.since = {};
  }
  return frames;
}

WaitingLog::Page WaitingLog::append(Instant now, const Frame& frame) {
  if (!open_) {
    open_ = pages_.emplace_back(
        std::make_shared<const std::string>(fmt::format("{}{:016x}", prefix, host_.random())));
    opened_at_ = host_.steady_time();
    configurations_.clear();
  }
  const frames::StationConfiguration& configuration = *frame.configuration;
  const bool is_first = configurations_.insert(configuration.tag).second;
  const Bytes body =
      encode(Record{configuration.station, configuration.tag, is_first ? configuration.frame : ByteView{},
                    frame.frame, boot_, frame.since - frame.age.least, now - frame.age.least,
                    frame.age.most.value() - frame.age.least, frame.age.archive_only});
  Bytes record;
  Writer{record}(std::uint64_t{XXH3_64bits(body.data(), body.size())}, body);
  writer_.append(*open_, std::move(record), 0);
  return open_;
}

void WaitingLog::tick() {
  const Duration steady = host_.steady_time();
  if (!pages_.empty() && !is_syncing_ && steady - synced_at_ >= sync_interval) {
    synced_at_ = steady;
    is_syncing_ = true;
    syncing_.submit([this] { sync(); }, [this](Instant) { is_syncing_ = false; });
  }
  if (steady - opened_at_ >= page_span) open_.reset();
  std::erase_if(pages_, [&](const Page& page) {
    if (page.use_count() == 1) writer_.remove(*page);
    return page.use_count() == 1;
  });
}

}  // namespace meridian::concentrator
