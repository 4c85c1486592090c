#include "output/aligner.hpp"

#include <algorithm>
#include <ranges>

#include "frames/decoder.hpp"

namespace meridian::output {
namespace {

constexpr Duration heard_span = 2s;  // A station that is silent for longer isn't waited for.
constexpr Duration ahead_max = 1s;
constexpr Duration behind_max = 10s;  // Past its wait. Beyond either, it is the clock that has jumped.
constexpr std::size_t keyless_max = 4096;

bool names_a_newer_key(const site::Site& site, const wire::FrameRecord& record) {
  const auto keys =
      std::ranges::equal_range(site.station_keys, record.station, {}, &site::StationKey::station);
  return record.proof.size() >= sizeof(std::uint16_t) &&
         (keys.empty() || Reader(record.proof).read<std::uint16_t>() > keys.back().key_id);
}

bool is_due(const frames::StationConfiguration& configuration, Slot slot, SlotRate rate) {
  const int data_rate = configuration.shape.data_rate;
  return data_rate < 0 ? slot % (Slot{-data_rate} * rate.per_second) == 0
                       : slot * data_rate % rate.per_second == 0;
}

bool read_alike(const frames::StationConfiguration& one, const frames::StationConfiguration& other) {
  if (one.hash == other.hash) return true;
  // Analog values are passed on too, so a scale that only one of two kinds gives them is a difference.
  const auto scale_alike = [&](std::size_t analog) {
    return std::ranges::all_of(std::array{0.0, 1.0}, [&](double sent) {
      return c37118::scaled_analog(one.pmu(), analog, sent) ==
             c37118::scaled_analog(other.pmu(), analog, sent);
    });
  };
  return c37118::mean_the_same(one.parsed, other.parsed) &&
         std::ranges::all_of(std::views::iota(std::size_t{0}, one.pmu().analogs.size()), scale_alike);
}

}  // namespace

std::uint16_t Aligner::Frame::status() const {
  constexpr std::size_t time_quality_at = 10;
  const auto word = c37118::load<std::uint16_t>(&bytes[c37118::header_bytes]);
  const std::uint16_t of_clock = word & ~(c37118::status::invalid | c37118::status::device_error);
  const bool header_objects =
      frames::objection_to(of_clock, bytes[time_quality_at]) != frames::objection_to(of_clock, 0);
  return header_objects || wrong_clock ? word | c37118::status::not_synchronised : word;
}

Aligner::Aligner(const site::SitePtr& site, const std::vector<StationId>& stations, Slot every, Duration wait)
    : rate_(site->settings.rate), every_(every), wait_(wait) {
  for (const StationId id : stations) {
    if (site->models.station_from(id, 0) == nullptr) throw Error("this site has no station {}", id);
    if (!stations_.emplace(id, Station{stations_.size()}).second)
      throw Error("station {} is listed twice", id);
  }
  set_site(site);
}

void Aligner::set_site(const site::SitePtr& site) {
  if (std::exchange(site_, site) == site) return;
  verifier_.emplace(site, site::estimators_secret(*site));
  for (const Keyless& kept : std::exchange(keyless_, {})) {
    Reader record(kept.record);
    add(kept.came, kept.via, kept.configuration, wire::read_frame_record(record));
  }
}

void Aligner::add(Instant now, NodeId via, const frames::ConfigurationPtr& configuration,
                  const wire::FrameRecord& record) {
  const auto placement = frames::place(*configuration, record.frame, rate_);
  if (!placement || !placement->on_grid || placement->slot != record.slot || record.slot % every_ != 0 ||
      rate_.time_of(record.slot) > now + ahead_max)
    return;
  const grid::Station* modelled = site_->models.station_from(record.station, record.slot);
  if (modelled == nullptr) return;
  Station& station = stations_.at(record.station);
  station.last_heard = now;
  station.configuration = configuration;
  if (record.slot < next_) return void(dropped_.late += now >= rate_.time_of(record.slot) + wait_ ? 1 : 0);

  Copies& copies = open_.try_emplace(record.slot, stations_.size()).first->second[station.place];
  if (copies.proved) return;
  // A MAC can't be checked without the estimators' secret, so then its two paths must agree.
  if (modelled->is_signed() && !verifier_->lacks_key_for(record)) {
    if (names_a_newer_key(*site_, record) && keyless_.size() < keyless_max)
      return wire::append(keyless_.emplace_back(Keyless{now, via, configuration, record.slot}).record,
                          record);
    if (verifier_->verify(*configuration, record)) return void(++dropped_.forged);
    copies = {.settled = true, .proved = true};
  }
  Frame& frame = copies.frame;
  if (!frame.configuration) {
    frame = {configuration,
             {record.frame.begin(), record.frame.end()},
             record.delay_ms == wire::delay_of_wrong_clock};
    copies.first_via = via;
  } else if (!read_alike(*frame.configuration, *configuration) ||
             !std::ranges::equal(frame.bytes, record.frame)) {
    copies.disputed = true;
  }
  copies.settled |= modelled->paths == 1 || via != copies.first_via;
}

bool Aligner::is_complete(Instant now, const std::vector<Copies>& row) const {
  return std::ranges::all_of(stations_, [&](const auto& entry) {
    const Station& station = entry.second;
    return row[station.place].settled || !station.configuration || now - station.last_heard > heard_span ||
           !is_due(*station.configuration, next_, rate_);
  });
}

std::optional<Aligner::Row> Aligner::take(Instant now) {
  if (now > next_deadline() + behind_max || rate_.time_of(next_) > now + 2 * ahead_max) {
    next_ = (rate_.at_or_after(now) + every_ - 1) / every_ * every_;
    open_.clear();
    keyless_.clear();
  }
  const auto found = open_.find(next_);
  const bool early = found != open_.end() && now >= rate_.time_of(next_) && is_complete(now, found->second);
  if (!early && now < next_deadline()) return std::nullopt;

  Row row{std::exchange(next_, next_ + every_), std::vector<Frame>(stations_.size())};
  dropped_.forged += std::erase_if(keyless_, [&](const Keyless& kept) { return kept.slot < next_; });
  if (found == open_.end()) return row;
  for (std::size_t place = 0; place < row.frames.size(); ++place) {
    Copies& copies = found->second[place];
    dropped_.disputed += copies.disputed ? 1 : 0;
    if (!copies.disputed) row.frames[place] = std::move(copies.frame);
  }
  open_.erase(found);
  return row;
}

}  // namespace meridian::output
