#include "archive/reader/confirmations.hpp"

#include "archive/reader/frame_checker.hpp"

namespace meridian::archive {
namespace {

// For one request to the stores.
constexpr std::size_t sighting_blocks_wanted = 4096;
constexpr Window sighting_windows_max = 16;

// How far to look before a window and after it. The first suits a device that is asked, and the second one
// that describes itself once a minute.
constexpr std::array<std::pair<Duration, Duration>, 3> sighting_reaches{
    {{frames::announcement_time + 12s, 6s},
     {frames::announcement_time + 122s, 61s},
     {frames::sightings_needed_before, frames::sightings_needed_after}}};

Window windows_a_run_for(std::size_t stations) {
  return std::clamp<Window>(static_cast<Window>(sighting_blocks_wanted / (stations + 1)), 1,
                            sighting_windows_max);
}

}  // namespace

Confirmations::Confirmations(ArchiveReader& reader, std::vector<StationId> stations, Role checks_as)
    : reader_(reader),
      site_(reader.site()),
      stations_(std::move(stations)),
      windows_a_run_(windows_a_run_for(stations_.empty() ? site_->models.front().model->stations.size()
                                                         : stations_.size())),
      verifier_(site_, site::mac_secrets(*site_, checks_as), checks_as) {}

frames::Brackets Confirmations::around(Window window, const frames::StationConfiguration& configuration) {
  const Instant from = site_->settings.rate.time_of(first_slot_of(window));
  const Instant until = site_->settings.rate.time_of(first_slot_of(window + 1));
  for (const auto* reach = sighting_reaches.begin();;) {
    std::vector<frames::Seen> seen;
    for (const auto& batch : batches_of(configuration.station, from - reach->first, until + reach->second)) {
      std::call_once(batch->decoded, [&] { decode(*batch); });
      seen.insert(seen.end(), batch->seen.begin(), batch->seen.end());
    }
    frames::Brackets brackets(configuration, std::move(seen), began_);
    if (++reach == sighting_reaches.end() || brackets.settles(from, until)) return brackets;
  }
}

std::int64_t Confirmations::run_at(Instant time) const {
  return window_of(site_->settings.rate.at_or_before(std::max(time, Instant{}))) / windows_a_run_;
}

std::vector<std::shared_ptr<Confirmations::Batch>> Confirmations::batches_of(StationId station, Instant from,
                                                                             Instant until) {
  const std::scoped_lock lock(mutex_);
  runs_.erase(runs_.begin(), runs_.lower_bound(run_at(from - frames::sightings_needed_before)));
  std::vector<std::shared_ptr<Batch>> batches;
  for (std::int64_t number = run_at(from); number <= run_at(until); ++number) {
    if (!runs_.contains(number)) {
      Run run;
      const SlotRange range{first_slot_of(number * windows_a_run_),
                            first_slot_of((number + 1) * windows_a_run_)};
      for (FetchedBlock& block : reader_.fetch_sightings(range, stations_)) {
        std::shared_ptr<Batch>& batch = run[station_of(block.key.stream)];
        if (!batch) batch = std::make_shared<Batch>();
        batch->blocks.push_back(std::move(block));
      }
      runs_[number] = std::move(run);
    }
    if (const auto found = runs_[number].find(station); found != runs_[number].end())
      batches.push_back(found->second);
  }
  return batches;
}

void Confirmations::decode(Batch& batch) const {
  for (const FetchedBlock& fetched : batch.blocks) {
    const Block block = fetched.decode();
    frames::ConfigurationPtr configuration;
    for (std::size_t index = 0; index < block.size(); ++index) {
      const wire::FrameRecord record = block.frame(index);
      if (!configuration || configuration->tag != record.config)
        configuration = parse_stored(block, record.config);
      // One that was filed by when it was made has the time of a wrong clock.
      const auto placement = frames::place_sighting(record.frame, site_->settings.rate);
      if (configuration && placement && placement->slot == record.slot && is_genuine(*configuration, record))
        batch.seen.push_back({frames::decode_sighting(record.frame).value(), configuration});
    }
  }
  batch.blocks = {};
}

// A MAC that this machine can't check passes, as the station's frames then say `unverified`.
bool Confirmations::is_genuine(const frames::StationConfiguration& configuration,
                               const wire::FrameRecord& record) const {
  const grid::ModelPtr model = site_->model_at(record.slot);
  const grid::StationIndex station = model->find_station(record.station);
  return station < 0 || !model->stations[station].is_signed() || verifier_.lacks_key_for(record) ||
         !verifier_.verify(configuration, record);
}

}  // namespace meridian::archive
