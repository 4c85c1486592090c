#include "replica/solve/recollection.hpp"

#include "agreement/ledger_file.hpp"
#include "agreement/messages.hpp"
#include "agreement/timing.hpp"
#include "base/log.hpp"
#include "estimation/state_estimator.hpp"

namespace meridian::estimator {
namespace {

constexpr const char* file_name = "branches";
constexpr const char* disputes_file_name = "disputes";
// Under attack the memory changes all the time, and the disk is needed for the ledger.
constexpr Duration save_interval_min = 250ms;
// A replica can't tell that its disk is old or new. In so many timestamps every other one that works has had
// a turn, and has said what it remembers.
constexpr int timestamps_to_learn = 2 * agreement::replica_count;
// Each leaves over half a bus contested, and an estimate is usable with 0.5% of them.
constexpr std::size_t stations_per_unread = 100;
constexpr std::size_t unread_least = 8;
constexpr std::size_t estimates_kept = 128;

// The file of disputes is a list of these. Only release 0.5 wrote several, or anything in `unheard`.
struct Disputes {
  std::vector<estimation::ChannelName> channels, unheard;
  MERIDIAN_FIELDS(channels, unheard)
};

template <class Name>
struct Stored {
  static constexpr std::uint8_t current_format = 1;

  std::uint8_t format = current_format;
  std::vector<Name> names;
  MERIDIAN_FIELDS(format, names)
};

template <class Name>
std::optional<std::vector<Name>> read_names(Disk& disk, const char* file) {
  try {
    const std::optional<Bytes> bytes = disk.read_whole(file);
    if (!bytes) return std::nullopt;
    if (kind_of(*bytes) != Stored<Name>::current_format) throw Malformed("unknown format");
    return decode<Stored<Name>>(*bytes).names;
  } catch (const Error& error) {
    log::warn("can't read the file '{}', so what it held must come from other estimates: {}", file,
              error.what());
    return std::nullopt;
  }
}

template <class Name>
bool write_names(Disk& disk, const char* file, const std::vector<Name>& names) {
  try {
    disk.replace_whole(file, encode(Stored<Name>{.names = names}));
    return true;
  } catch (const DiskError&) {
    return false;  // It is tried again. The ledger is on the same disk, and tells of the trouble.
  }
}

std::vector<grid::StationIndex> silent_stations(const grid::Model& model,
                                                const estimation::Readings& readings,
                                                std::span<const StationId> except) {
  std::vector<grid::StationIndex> stations;
  for (grid::StationIndex station = 0; station < std::ssize(model.stations); ++station) {
    const std::optional<estimation::Reason> why = readings.stations[station].unusable;
    if (why && why != estimation::Reason::not_due &&
        !std::ranges::binary_search(except, model.stations[station].id))
      stations.push_back(station);
  }
  return stations;
}

}  // namespace

// The files are read here, before the node has anything else to do, so that no solve comes first.
Recollection::Recollection(node::Host& host, SlotRate rate)
    : rate_(rate), disk_(host.disk()), worker_(host.make_worker("branches", 1, node::Priority::normal)) {
  saved_ = read_names<estimation::BranchMemory::Name>(disk_, file_name);
  is_blank_ = !saved_;
  if (saved_) memory_.branches().restore(*saved_);
  for (const Disputes& some :
       read_names<Disputes>(disk_, disputes_file_name).value_or(std::vector<Disputes>()))
    memory_.disputes().restore(some.channels);
  saved_disputes_ = memory_.disputes().standing();
  memory_.disputes().begin_doubt();  // The file may be missing or old.
}

void Recollection::on_closed(const grid::Model& model, const estimation::Readings& readings) {
  const Slot slot = rate_.nearest(readings.time);
  absences_.resize(std::max(absences_.size(), model.by_id.size()));
  for (std::size_t station = 0; station < model.stations.size(); ++station) {
    Absence& absence = absences_[model.stations[station].id];
    const std::optional<estimation::Reason> why = readings.stations[station].unusable;
    if (!why) {
      absence = {};
    } else if (why != estimation::Reason::not_due && std::exchange(absence.has_begun, true)) {
      absence.second = std::min(absence.second, slot);
    }
  }
}

void Recollection::on_solved(const grid::Model& model, Instant time,
                             std::span<const estimation::Finding> findings,
                             estimation::BranchMemory::Switched switched) {
  memory_.learn(model, time, findings, switched);
  const auto [entry, is_new] = silent_.try_emplace(rate_.nearest(time));
  if (!is_new) return;
  for (const estimation::Finding& finding : findings) {
    if (finding.subject == estimation::Subject::station && estimation::is_about_delivery(finding) &&
        static_cast<std::size_t>(finding.index) < model.stations.size())
      entry->second.push_back(model.stations[finding.index].id);
  }
  std::ranges::sort(entry->second);
  // What is far ahead is from before a step of the clocks.
  silent_.erase(silent_.upper_bound(rate_.nearest(time + agreement::voting_window)), silent_.end());
  if (silent_.size() > estimates_kept) silent_.erase(silent_.begin());
}

void Recollection::on_decided(const grid::Model& model, Instant time,
                              std::span<const estimation::Finding> findings,
                              estimation::BranchMemory::Switched switched) {
  on_solved(model, time, findings, switched);
  if (missed_from_ && rate_.nearest(time) >= *missed_from_) {
    memory_.branches().doubt_unheard(model, time, findings, switched);
    missed_from_.reset();
  }
  first_decided_ = std::min(first_decided_.value_or(time), time);
  if (time > latest_decided_) timestamps_decided_ = std::min(timestamps_decided_ + 1, timestamps_to_learn);
  latest_decided_ = std::max(latest_decided_, time);
  if (!is_blank_ && !disk_busy_ && std::chrono::abs(time - saved_at_) >= save_interval_min) save(time);
}

void Recollection::save(Instant time) {
  // What is to be written, and then what was.
  struct Changed {
    std::optional<Names> branches;
    std::optional<Channels> disputes;
  };
  const auto changed =
      std::make_shared<Changed>(Changed{memory_.branches().standing(), memory_.disputes().standing()});
  if (changed->branches == saved_) changed->branches.reset();
  if (changed->disputes == saved_disputes_) changed->disputes.reset();
  if (!changed->branches && !changed->disputes) return;
  disk_busy_ = true;
  saved_at_ = time;
  worker_.submit(
      [&disk = disk_, changed] {
        if (changed->branches && !write_names(disk, file_name, *changed->branches)) changed->branches.reset();
        if (changed->disputes &&
            !write_names(disk, disputes_file_name, std::vector{Disputes{*changed->disputes, {}}}))
          changed->disputes.reset();
      },
      [this, changed](Instant) {
        if (changed->branches) saved_ = std::move(changed->branches);
        if (changed->disputes) saved_disputes_ = std::move(*changed->disputes);
        disk_busy_ = false;
      });
}

// Those that were heard in the last estimate before one that is still to come. While the stores have yet to
// tell what it lacks, any: no bit marks a branch that only a meter showed open.
std::vector<grid::StationIndex> Recollection::find_unread(const grid::Model& model,
                                                          const estimation::Readings& readings) const {
  if (rate_.nearest(readings.time) >= incomplete_from_) return silent_stations(model, readings, {});
  const Slot present = rate_.nearest(readings.time);
  Slot unknown = std::min(present - 1, rate_.nearest(readings.time - decision_wait_max));
  while (unknown < present && silent_.contains(unknown)) ++unknown;
  const auto after = silent_.lower_bound(unknown);
  if (unknown == present || after == silent_.begin()) return {};
  std::vector<grid::StationIndex> unread = silent_stations(model, readings, std::prev(after)->second);
  // A station that is always late is in a first version only if that was late too. It hasn't fallen silent,
  // and to wait on its account would make every later version as late.
  std::erase_if(unread, [&](grid::StationIndex station) {
    const StationId id = model.stations[station].id;
    return id < absences_.size() && absences_[id].second < unknown;
  });
  return unread;
}

bool Recollection::lacks_many_last_words(const grid::Model& model,
                                         const estimation::Readings& readings) const {
  return rate_.nearest(readings.time) < incomplete_from_ &&
         find_unread(model, readings).size() >
             std::max(model.stations.size() / stations_per_unread, unread_least);
}

estimation::Remembered Recollection::recall(const grid::Model& model, const estimation::Readings& readings) {
  memory_.learn(model, readings);
  estimation::Remembered remembered = memory_.recall(model, readings);
  remembered.may_lack_some = missed_from_ || rate_.nearest(readings.time) >= incomplete_from_ ||
                             timestamps_decided_ < timestamps_to_learn;
  remembered.unread = find_unread(model, readings);
  return remembered;
}

}  // namespace meridian::estimator
