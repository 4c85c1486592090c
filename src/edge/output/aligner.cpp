#include "output/aligner.hpp"

#include <algorithm>
#include <ranges>

#include "frames/decoder.hpp"
#include "frames/partial.hpp"

namespace meridian::output {
namespace {

// A station that is silent for longer than both this and the wait isn't waited for.
constexpr Duration heard_span = 2s;
constexpr Duration ahead_max = 1s;
constexpr Duration behind_max = 10s;  // Past its wait. Beyond either, it is the clock that has jumped.
constexpr std::size_t keyless_max = 4096;
constexpr std::size_t checks_at_once = 32;

Aligner::Frame frame_of(const frames::ConfigurationPtr& configuration, const wire::FrameRecord& record) {
  return {configuration, record.frame, record.delay_ms == wire::delay_of_wrong_clock};
}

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
  if (&one == &other || one.hash == other.hash || frames::are_gathered_alike(one, other)) return true;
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
  const std::uint16_t word = c37118::load<std::uint16_t>(&bytes[c37118::header_bytes]) |
                             (is_unvouched ? c37118::status::invalid : 0);
  const std::uint16_t of_clock = word & ~(c37118::status::invalid | c37118::status::device_error);
  const bool header_objects =
      frames::objection_to(of_clock, bytes[time_quality_at]) != frames::objection_to(of_clock, 0);
  return header_objects || wrong_clock ? word | c37118::status::not_synchronised : word;
}

Aligner::OpenRow::OpenRow(Slot slot, std::size_t stations)
    : row{slot, std::vector<Frame>(stations), std::make_unique<std::pmr::monotonic_buffer_resource>()},
      copies(stations) {}

void Aligner::OpenRow::keep(std::size_t place, Frame frame) {
  auto* const copy = static_cast<std::uint8_t*>(row.memory->allocate(frame.bytes.size(), 1));
  frame.bytes = {copy, std::ranges::copy(frame.bytes, copy).out};
  row.frames[place] = std::move(frame);
}

Aligner::Aligner(const site::SitePtr& site, const std::vector<StationId>& stations, Slot every, Duration wait)
    : rate_(site->settings.rate), every_(every), wait_(wait) {
  for (const StationId id : stations) {
    if (site->models.station_from(id, 0) == nullptr) throw Error("this site has no station {}", id);
    places_.resize(std::max<std::size_t>(places_.size(), id + 1), -1);
    if (std::exchange(places_[id], stations_.size()) >= 0) throw Error("station {} is listed twice", id);
    stations_.push_back({id});
  }
  set_site(site);
}

void Aligner::set_site(const site::SitePtr& site) {
  if (std::exchange(site_, site) == site) return;
  finish_checks();
  verifier_.emplace(site, site::estimators_secret(*site));
  for (Station& station : stations_) station.model_from.reset();
  for (const Keyless& kept : std::exchange(keyless_, {})) {
    Reader record(kept.record);
    add(kept.came, kept.via, kept.configuration, wire::read_frame_record(record));
  }
}

void Aligner::prefetch(const wire::FrameRecord& record) const {
  const std::size_t place = places_.at(record.station);
  prefetch_object(stations_.at(place));
  if (const auto row = open_.find(record.slot); row != open_.end())
    prefetch_object(row->second.row.frames[place]);
}

void Aligner::add(Instant now, NodeId via, const frames::ConfigurationPtr& configuration,
                  const wire::FrameRecord& record) {
  const auto placement = frames::place(*configuration, record.frame, rate_);
  if (!placement || !placement->on_grid || placement->slot != record.slot || record.slot % every_ != 0 ||
      rate_.time_of(record.slot) > now + ahead_max)
    return;
  const std::size_t place = places_.at(record.station);
  Station& station = stations_.at(place);
  const Slot model_from = site_->models.from(record.slot).front().from_slot;
  if (std::exchange(station.model_from, model_from) != model_from) {
    const grid::Station* modelled = site_->models.station_from(station.id, record.slot);
    station.paths = modelled != nullptr ? modelled->paths : 0;
    station.is_signed = modelled != nullptr && modelled->is_signed();
  }
  if (station.paths == 0) return;
  station.last_heard = now;
  station.configuration = configuration;
  if (record.slot < next_) return void(dropped_.late += now >= rate_.time_of(record.slot) + wait_ ? 1 : 0);

  OpenRow& open = open_.try_emplace(record.slot, record.slot, stations_.size()).first->second;
  Copies& copies = open.copies[place];
  if (copies.proved) return;
  // A MAC can't be checked without the estimators' secret, so then its two paths must agree.
  if (station.is_signed && !verifier_->lacks_key_for(record)) {
    if (names_a_newer_key(*site_, record) && keyless_.size() < keyless_max)
      return wire::append(keyless_.emplace_back(Keyless{now, via, configuration, record.slot}).record,
                          record);
    return begin_check(open, place, configuration, record);
  }
  Frame& frame = open.row.frames[place];
  if (!frame.configuration) {
    open.keep(place, frame_of(configuration, record));
    frame.is_unvouched = station.is_signed;
    copies.first_via = via;
  } else if (!read_alike(*frame.configuration, *configuration) ||
             !std::ranges::equal(frame.bytes, record.frame)) {
    copies.disputed = true;
  }
  copies.settled |= station.paths == 1 || via != copies.first_via;
  frame.is_unvouched &= via == copies.first_via;
}

void Aligner::begin_check(OpenRow& open, std::size_t place, const frames::ConfigurationPtr& configuration,
                          const wire::FrameRecord& record) {
  const trust::VerifyingKey::Check check = verifier_->begin_check(*configuration, record);
  // The hash h covers the frame, so this is the other path's copy.
  const auto is_the_same = [&](const trust::VerifyingKey::Check& other) {
    return other.key == check.key && other.r == check.r && other.s == check.s && other.h == check.h;
  };
  if (std::exchange(open.copies[place].awaits_its_check, true) && !check.good.has_value() &&
      std::ranges::any_of(checks_, is_the_same))
    return;
  checks_.push_back(check);
  unchecked_.push_back(
      {&open, place, frame_of(configuration, record), {record.frame.begin(), record.frame.end()}});
  if (checks_.size() == checks_at_once) finish_checks();
}

void Aligner::finish_checks() {
  trust::VerifyingKey::finish_checks(checks_);
  for (std::size_t index = 0; auto& [open, place, frame, bytes] : unchecked_) {
    Copies& copies = open->copies[place];
    copies.awaits_its_check = false;
    if (checks_[index++].good != true) {
      ++dropped_.forged;
    } else if (!copies.proved) {
      copies = {.settled = true, .proved = true};
      frame.bytes = bytes;
      open->keep(place, std::move(frame));
    }
  }
  checks_.clear();
  unchecked_.clear();
}

// It is asked after every read, so it starts where it stopped last time.
bool Aligner::is_complete(Instant now, const std::vector<Copies>& row) {
  for (std::size_t count = 0; count < row.size();
       ++count, awaited_ = awaited_ + 1 < row.size() ? awaited_ + 1 : 0) {
    const Station& station = stations_[awaited_];
    if (!row[awaited_].settled && !row[awaited_].awaits_its_check && station.configuration &&
        now - station.last_heard <= std::max(heard_span, wait_) &&
        is_due(*station.configuration, next_, rate_))
      return false;
  }
  return true;
}

std::optional<Aligner::Row> Aligner::take(Instant now) {
  if (now > next_deadline() + behind_max || rate_.time_of(next_) > now + 2 * ahead_max) {
    next_ = (rate_.at_or_after(now) + every_ - 1) / every_ * every_;
    finish_checks();
    open_.clear();
    keyless_.clear();
  }
  const auto found = open_.find(next_);
  const auto is_ready = [&] {
    return now >= next_deadline() ||
           (found != open_.end() && now >= rate_.time_of(next_) && is_complete(now, found->second.copies));
  };
  if (!is_ready()) return std::nullopt;
  finish_checks();
  if (!is_ready()) return std::nullopt;  // A forgery stood for a frame that may yet come.

  const Slot slot = std::exchange(next_, next_ + every_);
  dropped_.forged += std::erase_if(keyless_, [&](const Keyless& kept) { return kept.slot < next_; });
  if (found == open_.end()) return Row{slot, std::vector<Frame>(stations_.size())};
  Row row = std::move(found->second.row);
  for (std::size_t place = 0; place < row.frames.size(); ++place) {
    if (!found->second.copies[place].disputed) continue;
    ++dropped_.disputed;
    row.frames[place] = {};
  }
  open_.erase(found);
  return row;
}

}  // namespace meridian::output
