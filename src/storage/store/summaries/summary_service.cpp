#include "store/summaries/summary_service.hpp"

namespace meridian::store {
namespace {

constexpr std::size_t fetched_summary_bytes = 2 << 20;
constexpr std::size_t summary_spans_max = 16 << 10;
constexpr Window indexes_read_for_a_user_max = 256;
constexpr std::size_t prompt_subjects_max = 64;  // A read of more is bulk.

bool is_real(WindowSpan span) {
  return 0 <= span.from && span.from < span.until && span.until <= archive::window_end;
}

bool is_in_one_page(WindowSpan span) {
  return is_real(span) && span.until <= archive::page_start(span.from) + archive::page_windows;
}

void require_sensible(bool is_sensible) {
  if (!is_sensible) throw Malformed("a message about summaries makes no sense");
}

}  // namespace

SummaryService::SummaryService(node::Host& host, Summaries& summaries, const SegmentStore& segment_store,
                               const OpenBlocks& open, ReadService& reads, const Coverage& coverage,
                               const Inventory& inventory, const Standing& standing)
    : summaries_(summaries),
      files_(summaries.files()),
      holdings_(summaries.holdings()),
      segment_store_(segment_store),
      open_(open),
      reads_(reads),
      coverage_(coverage),
      inventory_(inventory),
      standing_(standing),
      worker_(host.make_worker("trend", 2, node::Priority::normal)),
      bulk_worker_(host.make_worker("report", 2, node::Priority::background)) {}

void SummaryService::serve(Instant now, Askers& askers, ByteView request, ReadService::Reply reply) {
  const bool is_errand = kind_of(request) == Errand::kind;
  if (is_errand) {
    const auto errand = decode<Errand>(request);
    request = errand.message;
    reply = [link = errand.link, plain = std::move(reply)](Instant when, const Bytes& answer) {
      plain(when, encode(ErrandReply{{link, answer}}));
    };
  }
  askers.of_errands.is_urgent = is_errand && summaries_.are_urgent();
  const auto run = [&](node::Worker& worker, Job job) {
    ReadService::run_on(worker, archive::request_id_of(request), std::move(job), std::move(reply));
  };
  switch (kind_of(request)) {
    case archive::AskSummaryStates::kind:
      return run(worker_, states(decode<archive::AskSummaryStates>(request), is_errand));
    case archive::AskEditions::kind: {
      const auto asked = decode<archive::AskEditions>(request);
      require_sensible(is_errand || !asked.with_sources);
      return run(asked.with_sources && !askers.of_errands.is_urgent ? bulk_worker_ : worker_,
                 editions(asked));
    }
    case FetchSummaries::kind:
      return run(worker_, fetch(decode<FetchSummaries>(request)));
    case AskSavedSummaries::kind:
      return run(worker_, [this, asked = decode<AskSavedSummaries>(request)] {
        return encode(
            SavedSummaries{asked.id, files_.on_three({asked.family, asked.page}, asked.print).spans()});
      });
    case archive::ReadSummaries::kind: {
      const auto asked = decode<archive::ReadSummaries>(request);
      const bool is_bulk = asked.subjects.empty() || asked.subjects.size() > prompt_subjects_max;
      return run(is_bulk ? bulk_worker_ : worker_, read(asked));
    }
    default:
      return reads_.serve(now, is_errand ? askers.of_errands : askers.own, request, std::move(reply));
  }
}

// Memory is looked at before the segments, so no item slips between the two.
SummaryService::Job SummaryService::states(const archive::AskSummaryStates& request, bool is_errand) {
  require_sensible(request.spans.size() <= summary_spans_max && std::ranges::all_of(request.spans, is_real));
  const SummarySitePtr site = summaries_.summary_site();
  archive::SummaryStates states{request.id};
  const WindowSet asked(request.spans);
  WindowSet doubted = reads_.lost_windows();
  doubted.add(inventory_.vanished(kind_of_family(request.family)));
  // Breaks aren't among these doubts. A summary that is made after one says if a due frame was lacking, and
  // one from before it has all but later backfill.
  states.unbroken_from = coverage_.unbroken_from();
  for (const archive::ShardCoverage& shard : coverage_.of_shards({0, archive::window_end}, false, false)) {
    states.vouches.push_back(shard.is_judged && standing_[states.vouches.size()].caught_up ? 1 : 0);
    doubted.add(WindowSet(shard.doubted));
  }
  const bool may_compare = std::ranges::count(states.vouches, 1) > 0;
  states.doubted = doubted.shared_with(asked).spans();
  if (!request.family.is_of_estimates()) states.restored = coverage_.statements().own().restored;
  states.has_all_summaries = summaries_.has_all_of(request.family);
  states.needs_room = summaries_.needs_room();
  states.can_make = summaries_.can_make(request.family);
  return [this, site, request, states = std::move(states), unsettled = open_.unsealed(), may_compare,
          is_errand]() mutable {
    Window reads_max = is_errand ? 4 * archive::page_windows : indexes_read_for_a_user_max;
    WindowSet pages;
    for (const auto [from, until] : request.spans)
      pages.add({archive::page_start(from), archive::page_start(until - 1) + archive::page_windows});
    for (const WindowSpan span : pages.spans()) {
      if (may_compare) {
        std::ranges::move(holdings_.states(*site, request.family, span, reads_max),
                          std::back_inserter(states.pages));
        continue;
      }
      for (const PageHead& head : files_.heads(request.family, span))
        states.pages.emplace_back(head.state).outdated = head.state.made;
    }
    unsettled.add(segment_store_.damaged_windows());
    unsettled.add(files_.unreadable_pages(request.family));  // Lest they pass for pages without summaries.
    // If all three holders say this, a user reads the blocks, and their receipts show any loss. The summary
    // itself stays as it is, since the segments may be put back.
    if (!is_errand) unsettled.add(holdings_.emptied(request.family).shared_with(pages));
    states.unsettled = unsettled.spans();
    states.expired = pages.shared_with(segment_store_.deleted(kind_of_family(request.family))).spans();
    states.basis = archive::basis_print(site->basis, request);
    return encode(states);
  };
}

SummaryService::Job SummaryService::editions(const archive::AskEditions& request) {
  require_sensible(is_in_one_page(request.span) &&
                   (request.family.is_of_estimates() || request.family.number < standing_.size()));
  return [this, site = summaries_.summary_site(), request] {
    archive::Editions answer{request.id};
    const auto index = files_.index({request.family, archive::page_start(request.span.from)});
    for (Window window = request.span.from; window < request.span.until; ++window) {
      const SummaryLabel* label = index->find(window);
      answer.editions.push_back(label != nullptr ? label->edition : archive::Edition{});
    }
    if (request.with_sources)
      answer.sources = holdings_.sources(*site, request.family, request.span, request.with_stations);
    return encode(answer);
  };
}

SummaryService::Job SummaryService::read(const archive::ReadSummaries& request) {
  const auto is_sensible = [&](WindowSpan span) {
    return is_in_one_page(span) && span.from >= request.origin;
  };
  require_sensible(request.origin >= 0 && is_real({0, request.step}) &&
                   std::ranges::is_sorted(request.subjects) && request.spans.size() <= summary_spans_max &&
                   std::ranges::all_of(request.spans, is_sensible));
  Window work = 0;
  for (const WindowSpan span : request.spans) work += request.summaries_in(span);
  require_sensible(work <= 2 * archive::summaries_per_request);
  return [this, request] {
    archive::SummaryParts answer{request.id};
    std::size_t bytes = 0;
    for (const WindowSpan span : request.spans) {
      files_.read(request, span, [&](archive::SummaryParts::Part part) {
        bytes += sizeof part + part.summary.size();
        if (bytes > node::message_bytes_max) throw Error("those summaries don't fit in one reply");
        answer.parts.push_back(std::move(part));
      });
    }
    return encode(answer);
  };
}

SummaryService::Job SummaryService::fetch(const FetchSummaries& request) {
  require_sensible(std::ssize(request.windows) <= archive::page_windows);
  return [this, request] {
    FetchedSummaries answer{request.id};
    std::size_t bytes = 0;
    for (auto window = request.windows.begin();
         window != request.windows.end() && bytes < fetched_summary_bytes; ++window) {
      const FamilyPage key{request.family, archive::page_start(*window)};
      const auto index = files_.index(key);
      const SummaryLabel* label = index->find(*window);
      if (label == nullptr || (request.with_tables && label->lacks_table())) continue;
      answer.summaries.push_back(
          {*label, request.with_tables ? files_.table_of(key, *index, *label) : Bytes{}});
      bytes += answer.summaries.back().table.size();
    }
    return encode(answer);
  };
}

}  // namespace meridian::store
