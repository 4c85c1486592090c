#include "archive/summaries/summary_reader.hpp"

#include <thread>

#include "archive/quorum.hpp"
#include "archive/summaries/currency.hpp"
#include "archive/summaries/summarize_signals.hpp"

namespace meridian::archive {
namespace {

constexpr int summary_attempts_max = 3;  // Each failure rules out a store.
constexpr Duration between_vouching_retries = 200ms;

WindowSet made_anywhere(const Currency& currency) {
  WindowSet made;
  for (const auto& [store, states] : currency.states) {
    for (const PageState& page : states.pages) made.add(WindowSet(page.made));
  }
  return made;
}

class PatientJudge {
 public:
  PatientJudge(ArchiveReader& reader, VouchingWait& wait) : reader_(reader), wait_(wait) {}

  Currency judge(Family family, const WindowSet& windows) {
    const Basis basis(*reader_.site());
    Currency currency = judge_summaries(reader_, basis, family, windows, ArchiveReader::Patience::brief);
    while (wait_.left > 0s && may_lack_a_last_record(currency, windows)) {
      const auto began = std::chrono::steady_clock::now();
      std::this_thread::sleep_for(between_vouching_retries);
      reader_.forget_failures();
      currency = judge_summaries(reader_, basis, family, windows, ArchiveReader::Patience::ample);
      wait_.left -= std::chrono::steady_clock::now() - began;
      if (currency.states.size() < copies) wait_.left = {};
    }
    return currency;
  }

 private:
  static bool may_lack_a_last_record(const Currency& currency, const WindowSet& windows) {
    if (currency.states.empty()) return true;
    WindowSet lacking = windows.shared_with(currency.expired);
    for (const auto& [page, verdict] : currency.pages) lacking = lacking.without(verdict.current);
    const auto has_all = [](const auto& one) { return one.second.has_all_summaries; };
    return !lacking.empty() && (std::cmp_less(std::ranges::count_if(currency.states, has_all), copies) ||
                                !lacking.shared_with(made_anywhere(currency)).empty());
  }

  ArchiveReader& reader_;
  VouchingWait& wait_;
};

// Goes through one family's part of a query in order of time.
class FamilyRead {
 public:
  // `subject_count` is about how many the request's subjects come to.
  FamilyRead(ArchiveReader& reader, Family family, std::vector<Subject> subjects, Window subject_count,
             Intervals intervals, const OnSummary& visit, std::function<void(SlotRange)> summarize)
      : reader_(reader),
        request_{0, family, std::move(subjects), window_of(intervals.origin), window_of(intervals.step)},
        subject_count_(std::max<Window>(subject_count, 1)),
        intervals_(intervals),
        visit_(visit),
        summarize_(std::move(summarize)) {}

  // Returns the windows whose summaries it took from a restored archive.
  WindowSet run(SlotRange range, PatientJudge& judge, Completeness& completeness) {
    next_ = range.from;
    const bool can_use_summaries =
        intervals_.origin % window_slots == 0 && intervals_.step % window_slots == 0;
    for (int attempt = 0; can_use_summaries && attempt < summary_attempts_max; ++attempt) {
      const WindowSet whole_windows(
          WindowSpan{window_of(next_ + window_slots - 1), std::min(window_of(range.until), window_end)});
      if (whole_windows.empty() || read(plan(judge.judge(request_.family, whole_windows), completeness)))
        break;
    }
    summarize_until(range.until);
    return restored_;
  }

 private:
  struct Run {
    NodeId keeper = 0;
    WindowSpan span;
  };

  std::vector<Run> plan(const Currency& currency, Completeness& completeness) {
    // Only a read of the blocks can tell whether a doubt touches these subjects.
    const WindowSet better_read = currency.doubted.without(currency.expired);
    const Window run_max = std::max<Window>(summaries_per_request / subject_count_, 1) * request_.step;
    if (next_ < currency.unbroken_from) {
      completeness.assumptions.insert(
          assumption_of_joint_start(reader_.site()->settings.rate, currency.unbroken_from));
    }
    std::vector<Run> runs;
    for (const auto& [page, verdict] : currency.pages) {
      for (const WindowSpan span : verdict.current.without(better_read).spans()) {
        if (currency.doubted.overlaps(span)) completeness.doubts.insert(doubted_summary_doubt);
        restored_.add(WindowSet(span).shared_with(currency.restored));
        for (Window from = span.from; from < span.until; from += run_max)
          runs.push_back({verdict.keeper, {from, std::min(from + run_max, span.until)}});
      }
    }
    return runs;
  }

  // False if a store has failed.
  bool read(std::span<const Run> runs) {
    while (!runs.empty()) {
      std::map<NodeId, ReadSummaries> requests;
      std::map<NodeId, Window> work;
      std::size_t count = 0;
      for (; count < runs.size() && work[runs[count].keeper] < summaries_per_request; ++count) {
        const auto& [keeper, span] = runs[count];
        requests.try_emplace(keeper, request_).first->second.spans.push_back(span);
        work[keeper] += subject_count_ * request_.summaries_in(span);
      }
      if (!read(runs.first(count), requests)) return false;
      runs = runs.subspan(count);
    }
    return true;
  }

  bool read(std::span<const Run> runs, const std::map<NodeId, ReadSummaries>& requests) {
    std::map<NodeId, Bytes> encoded;
    for (const auto& [store, request] : requests) encoded[store] = encode(request);
    const std::map<NodeId, Bytes> replies = reader_.ask(encoded, ArchiveReader::Patience::ample);
    if (replies.size() < requests.size()) return false;
    std::vector<SummaryParts::Part> parts;
    for (const auto& [store, reply] : replies)
      std::ranges::move(decode<SummaryParts>(reply).parts, std::back_inserter(parts));
    std::ranges::sort(parts, {}, &SummaryParts::Part::first);
    auto part = parts.begin();
    for (const auto& [keeper, span] : runs) {
      summarize_until(first_slot_of(span.from));
      for (; part != parts.end() && part->first < span.until; ++part) {
        if (part->first < span.from) throw Malformed("a store sent another summary than the one asked for");
        visit_(intervals_.at(first_slot_of(part->first)), part->subject,
               decode_summary(part->subject, part->summary));
      }
      next_ = first_slot_of(span.until);
    }
    return true;
  }

  void summarize_until(Slot until) {
    if (next_ < until) summarize_({std::exchange(next_, until), until});
  }

  ArchiveReader& reader_;
  ReadSummaries request_;
  Window subject_count_;
  Intervals intervals_;
  const OnSummary& visit_;
  std::function<void(SlotRange)> summarize_;
  Slot next_ = 0;
  WindowSet restored_;
};

std::map<std::size_t, std::set<StationId>> stations_by_shard(const site::Site& site, const Query& query) {
  std::map<std::size_t, std::set<StationId>> shards;
  for (const StationId station : query.stations) shards[site.shard_of(station)].insert(station);
  if (query.stations.empty()) {
    std::ignore = site.any_model_between(query.range.from, query.range.until, [&](const grid::Model& model) {
      for (const grid::Station& station : model.stations)
        shards[site.shard_of(station.id)].insert(station.id);
      return false;
    });
  }
  return shards;
}

WindowSet only_summarized_in(ArchiveReader& reader, VouchingWait& wait, std::span<const Family> families,
                             const WindowSet& windows) {
  WindowSet found;
  PatientJudge judge(reader, wait);
  for (const Family family : families) {
    const WindowSet left = windows.shared_with(WindowSet(WindowSpan{0, window_end})).without(found);
    if (left.empty()) break;
    const Currency currency = judge.judge(family, left);
    found.add(left.shared_with(currency.expired).shared_with(made_anywhere(currency)));
  }
  return found;
}

}  // namespace

WindowSet only_summarized(ArchiveReader& reader, VouchingWait& wait, const Query& query,
                          const WindowSet& windows) {
  std::vector<Family> families;
  for (const auto& [shard, stations] : stations_by_shard(*reader.site(), query))
    families.push_back(Family::of_shard(shard));
  return only_summarized_in(reader, wait, families, windows);
}

WindowSet only_summarized(ArchiveReader& reader, VouchingWait& wait, CellId cell, const WindowSet& windows) {
  return only_summarized_in(reader, wait, Family::all_of_cell(cell, *reader.site()), windows);
}

WindowSet windows_cut_by(SlotRange range) {
  WindowSet windows;
  for (const Slot end : {range.from, range.until}) {
    if (range.from < range.until && end % window_slots != 0) windows.add(WindowSet::of(window_of(end)));
  }
  return windows;
}

SlotRange with_whole(const WindowSet& windows, SlotRange range) {
  if (range.from >= range.until) return range;
  if (windows.contains(window_of(range.from))) range.from = first_slot_of(window_of(range.from));
  if (const Window last = window_of(range.until - 1); windows.contains(last))
    range.until = first_slot_of(last + 1);
  return range;
}

QueryResult read_frame_summaries(ArchiveReader& reader, VouchingWait& wait, const Query& query, Detail detail,
                                 Intervals intervals, const OnSummary& visit) {
  QueryResult result;
  PatientJudge judge(reader, wait);
  const OnSummary tally_and_visit = [&](std::int64_t interval, Subject subject, const Summary& part) {
    result.tally.readings += part.arrivals.readings;
    result.tally.unverified += part.arrivals.unverified;
    result.tally.conflicts += part.arrivals.conflicts;
    result.tally.bad_signatures += part.arrivals.bad_signatures;
    result.tally.undecodable += part.arrivals.undecodable;
    visit(interval, subject, part);
  };
  for (const auto& [shard, stations] : stations_by_shard(*reader.site(), query)) {
    Query of_shard = query;
    of_shard.stations.assign(stations.begin(), stations.end());
    const auto summarize = [&](SlotRange range) {
      of_shard.range = range;
      QueryResult read = summarize_frames(reader, of_shard, detail, intervals, tally_and_visit);
      result.completeness.add(std::move(read.completeness));
      result.tally.provisional_from = std::min(result.tally.provisional_from, read.tally.provisional_from);
    };
    std::vector<Subject> subjects;
    if (detail == Detail::signals_too) subjects.assign(stations.begin(), stations.end());
    std::ranges::transform(stations, std::back_inserter(subjects), arrivals_of);
    const Window count = std::ssize(subjects);
    if (detail == Detail::arrivals && query.stations.empty()) subjects.clear();
    result.restored.add(FamilyRead(reader, Family::of_shard(shard), std::move(subjects), count, intervals,
                                   tally_and_visit, summarize)
                            .run(query.range, judge, result.completeness));
  }
  if (result.tally.unverified > 0) result.completeness.doubts.insert(Completeness::unchecked);
  return result;
}

Completeness read_bus_summaries(ArchiveReader& reader, VouchingWait& wait, SlotRange range, CellId cell,
                                const std::set<std::int32_t>& buses, Intervals intervals,
                                const OnSummary& visit, std::span<const grid::Signal> signals) {
  std::set<Subject> subjects(buses.begin(), buses.end());
  for (const grid::Signal& signal : signals) subjects.insert(SignalKey(signal).subject);
  Completeness completeness;
  PatientJudge judge(reader, wait);
  const auto summarize = [&](SlotRange part) {
    completeness.add(summarize_estimates(reader, part, cell, buses, intervals, visit, signals));
  };
  for (const Family family : Family::all_of_cell(cell, *reader.site())) {
    const auto [from, until] = FamilyHome(family, *reader.site()).windows;
    FamilyRead(reader, family, {subjects.begin(), subjects.end()}, std::ssize(subjects), intervals, visit,
               summarize)
        .run({std::max(range.from, first_slot_of(from)), std::min(range.until, first_slot_of(until))}, judge,
             completeness);
  }
  return completeness;
}

}  // namespace meridian::archive
