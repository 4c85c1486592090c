#include "replay/replay.hpp"

#include <algorithm>
#include <deque>
#include <ranges>

#include "archive/model_error_note.hpp"
#include "archive/reader/frame_checker.hpp"
#include "archive/reader/parallel.hpp"
#include "estimation/cell_state.hpp"
#include "estimation/lone_copies.hpp"
#include "estimation/state_estimator.hpp"
#include "frames/predecessor.hpp"
#include "replay/other_models_switching.hpp"
#include "replica/gather/slot_readings.hpp"
#include "replica/solve/archived_memory.hpp"
#include "site/history/history.hpp"
#include "wire/estimate_record.hpp"

namespace meridian::replay {
namespace {

using archive::Block;
using archive::CheckedFrame;
using estimation::Reason;
using Outcome = Confirmation::Outcome;

constexpr std::size_t slots_per_round = 64;
constexpr Duration look_back = 5s;           // For estimates from before a span: past a short run of skips.
constexpr std::size_t model_errors_max = 3;  // Each has a solver of its own.
constexpr int rival_trials_max = 16;         // For one estimate. Each reads its whole timestamp again.
// Beyond what the record's format rounds away.
constexpr double voltage_tolerance_pu = 2e-6;
constexpr double claim_tolerance = 0.02;
constexpr double compact_claim_step = 0.125;  // Format 2 rounds sigmas and bounds up by at most this share.

archive::SlotRange just_before(archive::SlotRange range, const site::Site& site) {
  return {std::max<Slot>(0, range.from - site.settings.rate.slots_in(look_back)), range.from};
}

// What a published estimate says that it had of a station.
enum class Had : std::uint8_t { one_frame, rival_frames, nothing };

std::vector<Had> frames_of(const std::vector<estimation::Finding>& findings, const grid::Model& model) {
  std::vector<Had> had(model.stations.size());
  // Older estimates never name a station that has only breaker bits. The findings hold its branches' states.
  for (std::size_t station = 0; station < had.size(); ++station) {
    if (model.stations[station].channel_count == 0) had[station] = Had::nothing;
  }
  for (const estimation::Finding& finding : findings) {
    if (finding.subject != estimation::Subject::station) continue;
    if (finding.reason == Reason::copies_differ) had.at(finding.index) = Had::rival_frames;
    if (estimation::is_about_delivery(finding)) had.at(finding.index) = Had::nothing;
  }
  return had;
}

struct Job {
  Slot slot = 0;
  grid::ModelPtr model;
  std::vector<estimation::Finding> findings;  // Of a published estimate, in `model`.
  std::vector<Had> had;                       // Empty: take all there is.
  std::map<StationId, std::size_t> picks;     // Which of conflicting frames it had; else the first to come.
  // By station. Where the estimate says whose copy it used, no pick is needed. Empty if `had` is.
  std::vector<NodeId> sole_paths;
  bool tells_every_path = false;  // Release 0.5 and those before left out the stations that have only one.
  switching::SettingPtr setting;  // Of a published estimate.
  // Results.
  std::shared_ptr<const estimator::SlotInput> input;
  bool has_frames = false;
  std::vector<StationId> not_saved;
  std::vector<StationId> rival_not_saved;  // No loss, unless that was the copy used.
  std::vector<StationId> conflicting;
  std::vector<std::pair<StationId, std::size_t>> other_picks;
};

// A bus that one concentrator could move isn't `checked`, and near liars that widens its sigma. The archive
// knows only a frame's first path, so it is the estimate that says where there was no second. 0 if there was.
NodeId lone_path_of(const Job& job, grid::StationIndex index, const archive::Item& item) {
  if (job.sole_paths.empty()) return 0;
  return job.model->stations[index].paths == 1 && !job.tells_every_path ? item.via : job.sole_paths[index];
}

// Of a signed frame, in its own block or the station's block before. Empty if they have none that is proved.
ByteView predecessor_of(const CheckedFrame& frame, std::array<const Block*, 2> blocks,
                        const frames::Verifier& verifier, SlotRate rate) {
  const frames::StationConfiguration& configuration = frame.decoder->configuration();
  for (const Block* block : blocks) {
    for (std::size_t index = block != nullptr ? block->lower_bound(frame.item.slot) : 0; index-- > 0;) {
      const wire::FrameRecord earlier = block->frame(index);
      if (earlier.config == frame.item.tag &&
          frames::slot_after(configuration.shape, earlier.frame, rate) == frame.item.slot &&
          (frames::Verifier::links_to(frame.item.proof, configuration, earlier) ||
           !verifier.verify(configuration, earlier)))
        return earlier.frame;
    }
  }
  return {};
}

void add_station(Job& job, grid::StationIndex station, const Block& block, const Block* block_before,
                 archive::FrameChecker& checker, SlotRate rate, estimator::SlotReadings& readings) {
  std::size_t index = block.lower_bound(job.slot);
  if (index == block.size() || block.slot_at(index) != job.slot) return;
  job.has_frames = true;
  const Had had = job.had.empty() ? Had::rival_frames : job.had[station];
  if (had == Had::nothing) return;
  const auto id = static_cast<StationId>(block.key().stream);
  std::vector<const CheckedFrame*> copies;
  checker.keep_parts(!job.had.empty());
  for (const CheckedFrame& frame : checker.check_slot(block, index, job.model)) {
    // A MAC that can't be checked here is no proof. An estimate that took the frame has checked it.
    const bool proved = frame.judgement != archive::Judgement::unverified || !job.had.empty();
    // What a frame says against itself is heard when it is added. This is what the archive knows besides.
    const std::optional<Reason> mark = frame.decoded.unusable ? std::nullopt : frame.objection();
    if (job.had.empty() && mark && frame.is_reading()) {
      readings.explain_absence(station, *mark);
    } else if (frame.is_reading() && proved) {
      copies.push_back(&frame);
    } else if (frame.judgement != archive::Judgement::repeat) {
      readings.explain_absence(station, frame.judgement == archive::Judgement::undecodable
                                            ? Reason::undecodable_frame
                                            : Reason::bad_signature);
    }
  }
  std::ranges::stable_sort(copies, {}, [](const CheckedFrame* frame) { return frame->timing.delay_ms; });
  if (copies.size() > 1) job.conflicting.push_back(id);
  if (copies.size() == 1 && had == Had::rival_frames && !job.had.empty()) job.rival_not_saved.push_back(id);
  if (copies.size() > 1 && had == Had::one_frame) {
    const auto is_unused = [&](const CheckedFrame* frame) {
      return frame->item.via != job.sole_paths[station];
    };
    if (!std::ranges::all_of(copies, is_unused)) std::erase_if(copies, is_unused);
    for (std::size_t pick = 1; pick < copies.size(); ++pick) job.other_picks.emplace_back(id, pick);
    copies = {copies.at(job.picks[id])};
  }
  for (const CheckedFrame* frame : copies) {
    const archive::Item& item = frame->item;
    // A published estimate's findings say what it left out.
    std::optional<ByteView> predecessor;
    if (job.had.empty() && job.model->stations[station].is_signed())
      predecessor = predecessor_of(*frame, {&block, block_before}, checker.verifier(), rate);
    readings.add(station, *frame->decoder, {id, item.slot, item.tag, item.delay_ms, item.body, item.proof},
                 frame->copy, copies.size() > 1 ? item.via : lone_path_of(job, station, item), predecessor);
  }
}

// Turns one window's blocks into readings, on several threads: signatures are most of the work.
class Gatherer {
 public:
  explicit Gatherer(archive::ArchiveReader& reader)
      : rate_(reader.site()->settings.rate),
        checkers_(reader.threads(), {reader.site(), archive::Proofs::all, frames::Units::per_unit,
                                     std::make_shared<archive::Confirmations>(reader)}) {}

  void gather(std::span<const Block> blocks, std::span<Job> jobs) {
    archive::for_each_index(
        jobs.size(), static_cast<int>(checkers_.size()), [&](std::size_t index, int thread) {
          Job& job = jobs[index];
          if (!job.model) return;
          estimator::SlotReadings readings(job.model, job.slot, rate_);
          if (job.setting) readings.set(job.setting);
          for (const Block& block : blocks) {
            const grid::StationIndex station =
                job.model->find_station(static_cast<StationId>(block.key().stream));
            if (station < 0) continue;
            const auto before = blocks_before_.find(block.key().stream);
            add_station(job, station, block, before != blocks_before_.end() ? &before->second : nullptr,
                        checkers_[thread], rate_, readings);
          }
          for (grid::StationIndex station = 0; station < std::ssize(job.had); ++station) {
            if (job.had[station] != Had::nothing && readings.is_due(station) &&
                !readings.has_frame(station)) {
              job.not_saved.push_back(job.model->stations[station].id);
            }
          }
          job.input = readings.snapshot();
        });
  }

  // Blocks that are done with, in their order. They have the predecessors of the next window's first frames.
  void keep_signed(std::span<const Block> blocks) {
    for (const Block& block : blocks) {
      if (block.size() > 0 && !block[block.size() - 1].proof.empty())
        blocks_before_[block.key().stream] = block;
    }
  }

 private:
  SlotRate rate_;
  std::map<archive::Stream, Block> blocks_before_;
  std::vector<archive::FrameChecker> checkers_;
};

// Earlier releases took more of a model's taps as fixed.
grid::ModelPtr as_taken_by(estimation::Revision revision, const grid::ModelPtr& model) {
  if (revision == estimation::Revision::current) return model;
  auto earlier = std::make_shared<grid::Model>(*model);
  std::erase_if(earlier->tap_changers, [&](const grid::TapChanger& changer) {
    return changer.is_step_up || revision < estimation::Revision::v0_4;
  });
  return earlier;
}

// Analyses a model only when it changes.
class Solver {
 public:
  explicit Solver(estimation::EstimatorOptions options) : options_(options) {}

  estimation::StateEstimator& of(const switching::Setting& setting, estimation::Revision revision) {
    const std::pair key{setting.key(), revision};
    if (std::exchange(key_, key) != key || !estimator_)
      estimator_.emplace(as_taken_by(revision, setting.model), options_, setting.arrangement);
    return *estimator_;
  }

 private:
  estimation::EstimatorOptions options_;
  std::pair<switching::Setting::Key, estimation::Revision> key_;
  std::optional<estimation::StateEstimator> estimator_;
};

// The model that a record was solved on. Null if the site has none such.
class CellModels {
 public:
  explicit CellModels(const site::Site& site) : site_(site) {}

  grid::ModelPtr of(const wire::EstimateRecord& record) {
    grid::ModelPtr& last = last_[record.cell];
    if (last && grid::whole_of(*last).hash == record.model) return last;
    const grid::ModelPtr whole =
        site_.find_model(record.model, record.slot, record.lineage, site::Search::thorough);
    return whole ? last = grid::make_cell_model(whole, record.cell) : nullptr;
  }

  switching::SettingPtr setting_of(const grid::ModelPtr& model, const wire::Switched& switched) {
    if (!setting_ || setting_->model != model || setting_->state.code() != switched.code)
      setting_ = std::make_shared<const switching::Setting>(switching::Setting{
          model, switched.state(), switched.arrangement_of(*model, site_.settings.model_error == 0)});
    return setting_;
  }

 private:
  const site::Site& site_;
  switching::SettingPtr setting_;
  std::map<CellId, grid::ModelPtr> last_;
};

// The switching state that the published estimates had. A timestamp without one has its own orders, and
// SCADA's reports from before.
class PublishedSwitching {
 public:
  void add(const wire::EstimateRecord& record) {
    if (record.version == 1)
      coming_.push_back({record.slot, record.cell, record.model, record.switched.code});
  }

  // In order of time. Another model's rows mean nothing, so one that no estimate names has only the orders.
  grid::SwitchingState at(const site::Site& site, Slot slot, const grid::Model& model) {
    for (; !coming_.empty() && coming_.front().slot <= slot; coming_.pop_front())
      latest_[coming_.front().cell] = coming_.front();
    std::erase_if(latest_, [&](const auto& one) { return one.second.model != model.hash; });
    std::vector<grid::Position> positions;
    const auto is_stale = [&](const auto& one) { return one.second.slot < slot; };
    if (site.history && (latest_.empty() || std::ranges::any_of(latest_, is_stale)))
      positions = site.history->models->orders_at(slot, model);
    for (const auto& one : latest_) {
      const grid::SwitchingState used = grid::SwitchingState::from_code(one.second.code);
      std::ranges::copy_if(
          used.positions(), std::back_inserter(positions),
          [&](const grid::Position& position) { return !position.is_signed || !is_stale(one); });
    }
    return grid::SwitchingState(std::move(positions));
  }

  // As of the last call.
  [[nodiscard]] bool has_every_cell_since(Slot slot, const grid::Model& model) const {
    return std::ranges::count_if(latest_, [&](const auto& one) { return one.second.slot >= slot; }) >=
           model.cells.count();
  }

 private:
  struct Used {
    Slot slot = 0;
    CellId cell = 1;
    Digest model{};
    Bytes code;
  };
  std::deque<Used> coming_;
  std::map<CellId, Used> latest_;
};

struct Archived {
  wire::EstimateRecord head;
  Bytes bytes;
  std::optional<double> model_error;
};

bool same_claim(double published, double again, double rounding_pu, double rounding_share) {
  if (std::isnan(published) || std::isnan(again)) return std::isnan(published) == std::isnan(again);
  const double tolerance = claim_tolerance * published + voltage_tolerance_pu;
  return published >= again - tolerance &&
         published <= (again + rounding_pu) * (1 + rounding_share) + tolerance;
}

// An estimator may have claimed less, for want of a second path or a steady current.
bool claims_no_more(const estimation::BusState& published, const estimation::BusState& again) {
  return published.status >= again.status && published.dead == again.dead &&
         !(published.loose_bound_pu < (1 - claim_tolerance) * again.loose_bound_pu);
}

// Of the tap changers that have a setting in both.
int count_taps_differing(const wire::EstimateRecord& record, const grid::Model& whole,
                         const estimation::State& again) {
  if (record.taps.settings.empty() || again.inner_voltages_pu.empty()) return 0;
  const wire::CellTaps taps(whole, record.cell);
  const wire::TapEncoder encoder(whole, record.cell);
  int count = 0;
  for (const wire::TapLayout& section : taps.sections) {
    for (std::size_t at = 0; at < section.rows.size(); ++at) {
      const wire::TapSetting& setting = record.taps.settings[section.rows[at]];
      if (std::isnan(setting.ratio)) continue;
      const Complex published =
          std::polar(setting.ratio / section.ratios[at], setting.shift_rad - section.shifts_rad[at]);
      count += std::abs(published - encoder.move_of(section.rows[at], again)) >
                       std::ldexp(1, -section.step_bits[at]) + voltage_tolerance_pu
                   ? 1
                   : 0;
    }
  }
  return count;
}

// A station of one path resends its unanswered frames to its next concentrator. So an older estimate may have
// had one by both, or by another than the archive did. The paths only decide whether a bus is `checked`, so
// the best case and the worst cover all between.
enum class Paths : std::uint8_t { as_archived, two_each, all_the_same };

estimation::Readings as_if_by(Paths paths, const Job& job) {
  estimation::Readings readings = job.input->readings;
  NodeId shared = 0;
  for (std::size_t station = 0; station < readings.stations.size() && paths != Paths::as_archived;
       ++station) {
    if (job.model->stations[station].paths != 1) continue;
    NodeId& via = readings.stations[station].via;
    if (paths == Paths::all_the_same && shared == 0) shared = via;
    via = shared;
  }
  return readings;
}

// Fills in how the two differ. True if that is within the tolerance for an older release.
bool compare(const Archived& archived, const Job& job, Solver& solver, Confirmation& result) {
  result.buses_differing = 0;
  result.largest_difference_pu = 0;
  const grid::Model& whole = grid::whole_of(*job.model);
  const wire::EstimateRecord record = wire::decode_estimate(archived.bytes, whole);
  const auto recompute = [&](const estimation::Readings& readings, bool all_steady) {
    estimation::State state =
        solver.of(*job.setting, record.revision).recompute(readings, job.findings, all_steady);
    if (result.older_release)
      state.inner_voltages_pu.clear();  // They are of other tap changers than the model's.
    if (job.setting->arrangement) wire::restate_for_model(*job.model, *job.setting->arrangement, state);
    return published_state(*job.model, state);
  };
  const estimation::State state = recompute(job.input->readings, true);
  const std::vector<estimation::BusState>& again = state.buses;
  // A bus claims less where its author had not seen a current steady. No estimate records that.
  std::map<std::pair<Paths, bool>, std::vector<estimation::BusState>> variants;
  const auto variant = [&](Paths paths, bool all_steady) -> const std::vector<estimation::BusState>& {
    std::vector<estimation::BusState>& buses = variants[{paths, all_steady}];
    if (buses.empty()) buses = recompute(as_if_by(paths, job), all_steady).buses;
    return buses;
  };
  const std::vector<double> rounding_errors_pu = wire::rounding_errors_pu(record, whole);
  const double share = record.format != wire::plain_format ? compact_claim_step : 0;
  if (again.size() != record.buses.size()) throw Malformed("an archived estimate doesn't fit its model");
  int valued_in_one = 0;
  bool is_near = true;
  for (std::size_t row = 0; row < again.size(); ++row) {
    const estimation::BusState before = record.buses.at(row);
    const estimation::BusState after =
        again[row].status == estimation::BusStatus::unobservable ? estimation::BusState{} : again[row];
    const double rounding_pu = rounding_errors_pu[row] * std::max(1.0, std::abs(after.voltage_pu));
    const double difference = std::abs(before.voltage_pu - after.voltage_pu);
    if (difference > result.largest_difference_pu) result.largest_difference_pu = difference;
    const auto is_same = [&](const estimation::BusState& other) {
      return !(std::abs(before.voltage_pu - other.voltage_pu) > voltage_tolerance_pu + rounding_pu) &&
             same_claim(before.sigma_pu, other.sigma_pu, rounding_pu,
                        estimation::may_cover_a_move(before.status) ? std::numeric_limits<double>::infinity()
                                                                    : share) &&
             same_claim(before.bound_pu, other.bound_pu, rounding_pu, share) && claims_no_more(before, other);
    };
    const auto is_same_by = [&](Paths paths) {
      return (paths != Paths::as_archived && is_same(variant(paths, true)[row])) ||
             is_same(variant(paths, false)[row]);
    };
    const bool agrees =
        is_same(after) || is_same_by(Paths::as_archived) ||
        (!job.tells_every_path && (is_same_by(Paths::two_each) || is_same_by(Paths::all_the_same)));
    result.buses_differing += agrees ? 0 : 1;
    valued_in_one += std::isnan(before.sigma_pu) != std::isnan(after.sigma_pu) ? 1 : 0;
    is_near = is_near && !(difference > older_release_sigmas * before.sigma_pu + voltage_tolerance_pu);
  }
  for (const wire::BusSection& section : record.switched.sections) {
    const auto found = std::ranges::find(state.sections, section.number, &estimation::SectionState::number);
    const double difference = found == state.sections.end()
                                  ? std::numeric_limits<double>::infinity()
                                  : std::abs(section.state().voltage_pu - found->state.voltage_pu);
    result.buses_differing += difference > voltage_tolerance_pu + wire::float_error_pu ? 1 : 0;
    is_near =
        is_near && !(difference > older_release_sigmas * section.state().sigma_pu + voltage_tolerance_pu);
  }
  if (result.buses_differing == 0) result.buses_differing = count_taps_differing(record, whole, state);
  return is_near && valued_in_one <= std::max(1.0, older_release_share * static_cast<double>(again.size()));
}

Confirmation judge(const Archived& archived, const Job& job, Solver& solver) {
  const wire::EstimateRecord& head = archived.head;
  if (head.revision > estimation::Revision::current)
    throw Error(
        "a later release of Meridian made the estimates of this span, so only its program can replay them");
  Confirmation result{.slot = head.slot,
                      .version = head.version,
                      .outcome = Outcome::model_unknown,
                      .cell = head.cell,
                      .older_release = head.revision < estimation::Revision::current};
  if (!job.model) return result;
  if (!job.not_saved.empty()) {
    result.outcome = Outcome::frames_not_saved;
    result.stations = job.not_saved;
    return result;
  }
  const bool is_near = compare(archived, job, solver, result);
  if (result.buses_differing == 0) {
    result.outcome = Outcome::confirmed;
  } else if (result.older_release && is_near) {
    result.outcome = Outcome::within_tolerance;
  } else if (!job.rival_not_saved.empty()) {
    result.outcome = Outcome::frames_not_saved;
    result.stations = job.rival_not_saved;
  } else {
    result.outcome = job.conflicting.empty() ? Outcome::differs : Outcome::ambiguous;
    result.stations = job.conflicting;
  }
  return result;
}

// Tries what an estimate doesn't record until something agrees with it: `model_error`, of which the note is
// another estimator's while they restart with a new one, and which of conflicting frames it had.
class Trials {
 public:
  Trials(Gatherer& gatherer, double model_error) : gatherer_(gatherer), usual_(model_error) {}

  void expect(double model_error) {
    const bool is_usual = std::abs(model_error - usual_) * archive::model_error_steps < 1;
    if (!is_usual) noted_.insert(model_error);
  }

  Confirmation best(const Archived& archived, const Job& job, std::span<const Block> blocks) {
    const double first =
        archived.model_error && noted_.contains(*archived.model_error) ? *archived.model_error : usual_;
    Confirmation result = with_rivals(archived, job, blocks, first);
    if (result.buses_differing == 0 || result.outcome == Outcome::within_tolerance) return result;
    std::set<double> others = noted_;
    others.insert(usual_);
    others.erase(first);
    for (const double model_error : others) {
      Confirmation other = with_rivals(archived, job, blocks, model_error);
      if (other.outcome == Outcome::confirmed) return other;
    }
    return result;
  }

 private:
  Solver& solver_for(double model_error) {
    if (!solvers_.contains(model_error) && solvers_.size() == model_errors_max) solvers_.clear();
    return solvers_.try_emplace(model_error, estimation::EstimatorOptions{model_error}).first->second;
  }

  // A wrong pick shows around its station, so each is put right by itself.
  Confirmation with_rivals(const Archived& archived, const Job& job, std::span<const Block> blocks,
                           double model_error) {
    Confirmation best = judge(archived, job, solver_for(model_error));
    std::map<StationId, std::size_t> picks;
    for (const auto& [station, pick] : job.other_picks | std::views::take(rival_trials_max)) {
      if (best.outcome != Outcome::ambiguous) break;
      Job other{job.slot, job.model,      job.findings,         job.had,
                picks,    job.sole_paths, job.tells_every_path, job.setting};
      other.picks[station] = pick;
      gatherer_.gather(blocks, {&other, 1});
      const Confirmation result = judge(archived, other, solver_for(model_error));
      const auto distance = [](const Confirmation& any) {
        return std::pair(any.buses_differing, any.largest_difference_pu);
      };
      if (other.not_saved.empty() && distance(result) < distance(best)) {
        best = result;
        picks = other.picks;
      }
    }
    return best;
  }

  Gatherer& gatherer_;
  double usual_;
  std::set<double> noted_;
  std::map<double, Solver> solvers_;
};

}  // namespace

std::string_view to_string(Confirmation::Outcome outcome) {
  constexpr std::array<std::string_view, 6> names{"confirmed", "frames not saved", "ambiguous",
                                                  "differs",   "model unknown",    "within tolerance"};
  return names.at(static_cast<std::size_t>(outcome));
}

archive::Completeness confirm(archive::ArchiveReader& estimates, archive::ArchiveReader& frames,
                              archive::SlotRange range,
                              const std::function<void(const Confirmation&)>& report,
                              const std::set<CellId>& cells, std::optional<double> model_error) {
  const site::Site& site = *estimates.site();
  Gatherer gatherer(frames);
  Trials trials(gatherer, model_error.value_or(site.settings.model_error));
  // An estimate that only a gateway kept through a power cut is noted with the setting of the next start.
  const auto expect_note = [&](const archive::Item& item) {
    if (const std::optional<double> noted = archive::noted_model_error(item)) trials.expect(*noted);
  };
  estimates.read_estimate_items(just_before(range, site), expect_note, cells);
  CellModels models(site);
  std::vector<Archived> records;  // Of one window.
  const auto judge_records = [&](std::span<const Block> blocks) {
    // Cell by cell, so that one solver and one set of decoders at a time will do.
    std::ranges::stable_sort(records, {}, [](const Archived& record) { return record.head.cell; });
    std::vector<Confirmation> results;
    for (std::size_t first = 0; first < records.size(); first += slots_per_round) {
      std::vector<Job> jobs;
      for (std::size_t at = first; at < std::min(first + slots_per_round, records.size()); ++at) {
        const wire::EstimateRecord& head = records[at].head;
        Job& job = jobs.emplace_back(Job{head.slot, models.of(head)});
        if (!job.model) continue;
        job.setting = models.setting_of(job.model, head.switched);
        job.findings = estimation::findings_in(*job.model, {head.findings.begin(), head.findings.end()});
        job.had = frames_of(job.findings, *job.model);
        std::map<StationId, NodeId> listed;
        for (const wire::LoneCopiesRecord& copies : head.lone_copies) {
          for (const StationId station : copies.stations) listed[station] = copies.via;
        }
        job.sole_paths = estimation::sole_paths_from(*job.model, listed);
        job.tells_every_path = head.revision > estimation::Revision::v0_5;
      }
      gatherer.gather(blocks, jobs);
      for (std::size_t at = 0; at < jobs.size(); ++at)
        results.push_back(trials.best(records[first + at], jobs[at], blocks));
    }
    records.clear();
    std::ranges::stable_sort(results, {}, &Confirmation::slot);
    std::ranges::for_each(results, report);
  };

  archive::Completeness completeness;
  const auto finish_window = [&] {
    if (records.empty()) return;
    std::vector<StationId> stations;  // None means all.
    for (std::set<grid::ModelPtr> seen; const Archived& record : records) {
      const grid::ModelPtr model = cells.empty() ? nullptr : models.of(record.head);
      if (!model || !seen.insert(model).second) continue;
      for (const grid::Station& station : model->stations) stations.push_back(station.id);
    }
    completeness.add(frames.read_frames({records.front().head.slot, records.back().head.slot + 1}, stations,
                                        judge_records));
    judge_records({});  // If the window has no frames at all.
  };
  const auto take = [&](const archive::Item& item) {
    if (!records.empty() && archive::window_of(records.back().head.slot) != archive::window_of(item.slot))
      finish_window();
    expect_note(item);
    records.push_back({wire::decode_without_buses(item.body),
                       {item.body.begin(), item.body.end()},
                       archive::noted_model_error(item)});
  };
  completeness.add(estimates.read_estimate_items(range, take, cells));
  finish_window();
  return completeness;
}

archive::Completeness estimate_afresh(archive::ArchiveReader& estimates, archive::ArchiveReader& frames,
                                      archive::SlotRange range, const grid::ModelPtr& model,
                                      double model_error, const OnState& on_state, bool has_reports) {
  Gatherer gatherer(frames);
  // Where the span begins, the published estimates knew which silent branches were open.
  std::vector<wire::EstimateRecord> earlier;
  PublishedSwitching switching;
  estimates.read_estimates(just_before(range, *frames.site()), [&](Slot, std::uint32_t, ByteView bytes) {
    switching.add(earlier.emplace_back(wire::decode_without_buses(bytes)));
  });
  std::optional<estimation::CellEstimators> solver;
  Digest hash{};
  const auto solver_of = [&](const grid::ModelPtr& next) -> estimation::CellEstimators& {
    if (solver && hash == next->hash) return *solver;
    const auto switched = solver ? solver->switched_branches()
                                 : estimator::memory_in(*frames.site(), std::move(earlier)).branches;
    hash = next->hash;
    solver.emplace(next, estimation::EstimatorOptions{model_error}).adopt_switched_branches(switched);
    return *solver;
  };
  constexpr Duration report_lag_max = 1500ms;  // As for a live estimate.
  bool lacks_reports = false;
  std::optional<OtherModelsSwitching> other;
  if (model) other.emplace(*model);
  const auto switching_at = [&](Slot slot) {
    const site::Site& site = *frames.site();
    const grid::ModelPtr own = site.model_at(slot);
    const grid::SwitchingState published = switching.at(site, slot, *own);
    lacks_reports |=
        !switching.has_every_cell_since(slot - site.settings.rate.slots_in(report_lag_max), *own);
    return other && site.history
               ? other->carry_over(published, *own, site.history->models->orders_at(slot, *model))
               : published;
  };
  // What may be missing there is no doubt about the span: it costs a signed station one timestamp.
  const Slot start = archive::first_slot_of(archive::window_of(range.from));
  const archive::SlotRange lead{std::max<Slot>(0, start - frames.site()->settings.rate.per_second), start};
  frames.read_frames(lead, {}, [&](std::span<const Block> blocks) { gatherer.keep_signed(blocks); });
  archive::Completeness completeness = frames.read_frames(range, {}, [&](std::span<const Block> batch) {
    while (!batch.empty()) {
      const std::span<const Block> blocks = archive::take_window(batch);
      const archive::Window window = blocks.front().key().window;
      const Slot until = std::min(range.until, archive::first_slot_of(window + 1));
      const Slot first = std::max(range.from, archive::first_slot_of(window));
      estimates.read_estimates({first, until}, [&](Slot, std::uint32_t, ByteView bytes) {
        switching.add(wire::decode_without_buses(bytes));
      });
      for (Slot slot = first; slot < until;) {
        std::vector<Job> jobs;
        for (; slot < until && jobs.size() < slots_per_round; ++slot)
          jobs.push_back({slot, model ? model : frames.site()->model_at(slot)});
        gatherer.gather(blocks, jobs);
        for (const Job& job : jobs) {
          if (!job.has_frames) continue;
          solver_of(job.model).follow(switching_at(job.slot));
          on_state(*job.model, job.input->readings.time, solver->estimate(job.input->readings));
        }
      }
      gatherer.keep_signed(blocks);
    }
  });
  if (other && other->has_dropped_any())
    completeness.doubts.emplace(
        "that grid lacks switches or branches that SCADA had moved, so they are left out");
  if (has_reports && lacks_reports)
    completeness.doubts.emplace(
        "the archive has no estimates of some of this span, so SCADA's switching of then is unknown");
  return completeness;
}

}  // namespace meridian::replay
