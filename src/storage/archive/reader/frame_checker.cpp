#include "archive/reader/frame_checker.hpp"

#include <algorithm>
#include <ranges>

#include "frames/partial.hpp"
#include "site/history/history.hpp"

namespace meridian::archive {
namespace {

constexpr std::size_t decoders_max = 64 << 10;
constexpr Duration both_lists_count_for = 1min;

// Two paths may have been given a CFG-2 and a CFG-3, which describe one thing in different terms.
bool says_the_same(const CheckedFrame& left, const CheckedFrame& right) {
  const c37118::Configuration &one = left.decoder->configuration().parsed,
                              &other = right.decoder->configuration().parsed;
  const bool have_equal_values =
      std::ranges::equal(std::as_bytes(left.values_pu), std::as_bytes(right.values_pu));
  return std::ranges::equal(left.item.body, right.item.body) &&
         (c37118::mean_the_same(one, other) || (one.type != other.type && have_equal_values) ||
          frames::are_gathered_alike(left.decoder->configuration(), right.decoder->configuration()));
}

// One reader's knowledge outweighs another's guess, unless it has been retracted.
frames::Doubt doubt_of_both(frames::Doubt one, frames::Doubt other) {
  return std::max(one, other) == frames::Doubt::retraction ? frames::Doubt::retraction : std::min(one, other);
}

// Never for a signed station, which makes its own frames.
void dismiss_parts(std::span<CheckedFrame> checked) {
  for (CheckedFrame& part : checked) {
    for (CheckedFrame& whole : checked) {
      if (part.judgement != Judgement::unsigned_station || whole.judgement != part.judgement ||
          !frames::is_part_of(part.decoder->configuration(), part.item.body, whole.decoder->configuration(),
                              whole.item.body))
        continue;
      part.judgement = Judgement::repeat;
      whole.doubt = std::max(whole.doubt, part.doubt);
    }
  }
}

void dismiss_fragments(std::span<CheckedFrame> checked) {
  for (CheckedFrame& frame : checked) {
    const auto has_its_phasors = [&](const CheckedFrame& whole) {
      return whole.judgement == frame.judgement &&
             frames::is_fragment_beside(frame.decoder->configuration(), frame.item.body,
                                        whole.decoder->configuration(), whole.item.body);
    };
    if (frame.judgement == Judgement::unsigned_station && std::ranges::any_of(checked, has_its_phasors))
      frame.judgement = Judgement::fragment;
  }
}

// A frame that is held goes to the archive as a guess, and again once its configuration is known.
void dismiss_guesses(std::span<CheckedFrame> checked) {
  const auto is_known = [](const CheckedFrame& frame) {
    return frame.is_reading() && frame.doubt != frames::Doubt::guess;
  };
  if (std::ranges::none_of(checked, is_known)) return;
  for (CheckedFrame& frame : checked) {
    if (frame.doubt == frames::Doubt::guess &&
        (frame.is_reading() || frame.judgement == Judgement::undecodable))
      frame.judgement = Judgement::repeat;
  }
}

void dismiss_unlisted(std::span<CheckedFrame> checked) {
  const auto is_listed = [](const CheckedFrame& frame) {
    return frame.is_reading() && !frame.is_by_unlisted_path;
  };
  if (std::ranges::none_of(checked, is_listed)) return;
  for (CheckedFrame& frame : checked) {
    if (frame.is_reading() && frame.is_by_unlisted_path) frame.judgement = Judgement::unlisted;
  }
}

// Of two copies that say the same, whether `later` should stand for both. Like the estimators it prefers a
// CFG-3, so that the values don't depend on which came first.
bool is_better_copy(const CheckedFrame& later, const CheckedFrame& first) {
  const auto merit = [](const frames::StationConfiguration& configuration) {
    return std::pair(configuration.doubt != frames::Doubt::guess, configuration.pmu().is_from_cfg3);
  };
  return merit(later.decoder->configuration()) > merit(first.decoder->configuration());
}

// A reader that missed an edit also hands frames on under its outdated configuration. Such a copy is no rival
// to the same bytes under a confirmed one. Returns how many readings are left.
int dismiss_misread_copies(std::span<CheckedFrame> checked) {
  int copies = 0;
  for (CheckedFrame& frame : checked) {
    if (!frame.is_reading()) continue;
    const auto corrects = [&](const CheckedFrame& other) {
      return other.judgement == frame.judgement && other.confirmation == frames::Confirmation::confirmed &&
             !other.has_unknown_configuration() && std::ranges::equal(other.item.body, frame.item.body);
    };
    if (frame.confirmation == frames::Confirmation::contradicted && std::ranges::any_of(checked, corrects))
      frame.judgement = Judgement::repeat;
    frame.copy = frame.is_reading() ? ++copies : 0;
  }
  return copies;
}

}  // namespace

frames::ConfigurationPtr parse_stored(const Block& block, wire::ConfigTag tag) {
  const Configuration* stored = block.find_configuration(tag);
  try {
    return stored == nullptr ? nullptr
                             : frames::parse_configuration(station_of(block.key().stream), *stored->bytes);
  } catch (const Malformed&) {
    return nullptr;
  }
}

std::string_view to_string(Judgement judgement) {
  constexpr std::array<std::string_view, 8> names{"unsigned",    "verified", "unverified", "bad signature",
                                                  "undecodable", "repeat",   "fragment",   "unlisted"};
  return names.at(static_cast<std::size_t>(judgement));
}

std::string CheckedFrame::quality(bool tells_provisional) const {
  std::string text;
  const auto add = [&](std::string_view remark) { text.append(text.empty() ? "" : "; ").append(remark); };
  if (copies > 1) add(fmt::format("conflict {} of {}", copy, copies));
  if (judgement == Judgement::unverified) add(to_string(judgement));
  if (const auto reason = objection())
    add(*reason == estimation::Reason::stamp_far_from_now && timing.is_disputed()
            ? timing.text()
            : estimation::to_string(*reason));
  if (timing.is_late()) add(timing.text());
  if (item.standing == wire::Standing::filed_earlier) add("also filed earlier");
  if (is_unconfirmed()) add("configuration unconfirmed");
  if (is_by_unlisted_path) add("unlisted path");
  if (tells_provisional && is_provisional()) add("provisional");
  return text;
}

FrameChecker::FrameChecker(const site::SitePtr& site, Proofs proofs, frames::Units units,
                           std::shared_ptr<Confirmations> confirmations, Role checks_as)
    : site_(site),
      rate_(site->settings.rate),
      timing_(*site),
      first_release_until_(site::first_slot_under(*site, site::Release::v0_2)),
      proofs_(proofs),
      units_(units),
      verifier_(site, site::mac_secrets(*site, checks_as), checks_as),
      confirmations_(std::move(confirmations)) {}

void FrameChecker::follow_chain(Block& block, SlotRange range) const {
  if (proofs_ != Proofs::all) return;
  frames::ConfigurationPtr configuration;
  frames::Verifier::Voucher voucher;
  for (std::size_t first = block.lower_bound(range.from), index = block.lower_bound(range.until);
       index-- > first;) {
    const wire::FrameRecord record = block.frame(index);
    if (!frames::Verifier::is_chained(record.proof)) continue;
    if (!configuration || configuration->tag != record.config)
      configuration = parse_stored(block, record.config);
    if (configuration && verifier_.verify_earlier(*configuration, record, voucher)) block.mark_proved(index);
  }
}

const frames::Decoder* FrameChecker::find_decoder(const Block& block, const wire::FrameRecord& record,
                                                  const grid::ModelPtr& model) {
  const wire::ConfigTag tag = record.config;
  const auto corrections = record.slot < first_release_until_ ? frames::Corrections::of_release_0_1
                                                              : frames::Corrections::of_the_instrument;
  Prepared& prepared = prepared_[{block.key().stream, tag}];
  const Configuration* stored = block.find_configuration(tag);
  // A chain is proved against its own block's configuration, and a tag is too short to show that this is it.
  if (stored != nullptr && prepared.configuration && stored->bytes != prepared.configuration) {
    if (*stored->bytes != *prepared.configuration) prepared = {};
    prepared.configuration = stored->bytes;
  }
  if (prepared.model != model || prepared.corrections != corrections) {
    if (stored == nullptr) return nullptr;
    prepared = {model, stored->bytes, corrections};
    if (auto configuration = parse_stored(block, tag))
      prepared.decoder.emplace(std::move(configuration), *model, rate_, units_, corrections);
  }
  return prepared.decoder ? &*prepared.decoder : nullptr;
}

frames::ConfigurationVerdict FrameChecker::confirm(const Block& block, const CheckedFrame& frame) {
  const frames::StationConfiguration& configuration = frame.decoder->configuration();
  if (!configuration.sighted_stream || !confirmations_) return {frames::Confirmation::not_judged};
  const auto [window, stream] = block.key();
  auto& known = prepared_.at({stream, frame.item.tag}).brackets;
  if (!known || known->first != window) known.emplace(window, confirmations_->around(window, configuration));
  return known->second.verdict_at(frame.time);
}

// Around a move both lists count, as the old readers go on until the new ones have the device.
bool FrameChecker::is_by_unlisted_path(const Block& block, const Item& item, const grid::Station& station) {
  if (station.address.empty() || station.concentrators.empty() || item.via == 0) return false;
  std::vector<NodeId>& known = prepared_.at({block.key().stream, item.tag}).listed_paths;
  if (std::ranges::count(known, item.via) > 0) return false;
  const std::string name = site::name_of_node(*site_, item.via);
  if (std::ranges::count(station.concentrators, name) > 0) {
    known.push_back(item.via);
    return false;
  }
  const Slot span = rate_.slots_in(both_lists_count_for), start = first_slot_of(block.key().window);
  const std::array slots{start - span, start + window_slots + span};
  for (std::size_t side = 0; side < slots.size(); ++side) {
    auto& [slot, model] = nearby_models_.at(side);
    if (std::exchange(slot, slots.at(side)) != slots.at(side) || !model) model = site_->model_at(slot);
    const grid::StationIndex index = model->find_station(station.id);
    if (index >= 0 && std::ranges::count(model->stations[index].concentrators, name) > 0) return false;
  }
  return true;
}

Duration FrameChecker::past_slot_of(const wire::FrameRecord& record, const frames::Decoder* decoder) const {
  if (decoder == nullptr || decoder->configuration().shape.data_rate <= rate_.per_second) return {};
  const auto placement = frames::place(decoder->configuration(), record.frame, rate_);
  return placement && placement->slot == stamped_slot_of(record, *decoder) ? placement->past_slot
                                                                           : Duration{};
}

Slot FrameChecker::stamped_slot_of(const wire::FrameRecord& record, const frames::Decoder& decoder) const {
  if (!timing_.is_moved(record.slot, record.delay_ms)) return record.slot;
  const auto placement = frames::place(decoder.configuration(), record.frame, rate_);
  return placement ? placement->slot : record.slot;
}

std::span<const CheckedFrame> FrameChecker::check_slot(const Block& block, std::size_t& index,
                                                       const grid::ModelPtr& model, Duration past_slot) {
  if (prepared_.size() >= decoders_max) prepared_.clear();
  const std::size_t first = index;
  while (index < block.size() && block.slot_at(index) == block.slot_at(first)) ++index;
  const std::size_t count = index - first;
  const grid::StationIndex place = model->find_station(static_cast<StationId>(block.key().stream));
  const grid::Station* station = place >= 0 ? &model->stations[place] : nullptr;
  const std::size_t channels = station != nullptr ? station->channel_count : 0;
  values_.resize(count * channels);
  frames_.clear();
  later_in_slot_.reset();
  const Instant time = rate_.time_of(block.slot_at(first)) + past_slot;

  int copies = 0;
  for (std::size_t at = 0; at < count; ++at) {
    const wire::FrameRecord record = block.frame(first + at);
    const frames::Decoder* decoder = station != nullptr ? find_decoder(block, record, model) : nullptr;
    const Duration past = past_slot_of(record, decoder);
    if (past > past_slot) later_in_slot_ = std::min(later_in_slot_.value_or(past), past);
    if (past != past_slot) continue;
    CheckedFrame& frame = frames_.emplace_back(CheckedFrame{block[first + at], time, Judgement::undecodable});
    frame.timing = timing_.of(block, first + at);
    if (decoder == nullptr) continue;
    const std::span values = std::span(values_).subspan(at * channels, channels);
    wire::FrameRecord stamped = record;
    stamped.slot = stamped_slot_of(record, *decoder);
    const bool is_moved = stamped.slot != record.slot;
    // Any concentrator can move a copy of a signed frame, so it mustn't put the slot's own in conflict.
    if (is_moved && std::ranges::any_of(std::views::iota(first, index), [&](std::size_t other) {
          return !timing_.is_moved(record.slot, block[other].delay_ms);
        }))
      continue;
    frame.decoded = decoder->decode(stamped, values);
    if (past > 0us && frame.decoded.unusable == estimation::Reason::stamp_off_grid)
      frame.decoded.unusable.reset();
    frame.values_pu = values;
    frame.decoder = decoder;
    frame.doubt = decoder->configuration().doubt;
    frame.may_be_outdated = decoder->configuration().may_be_outdated;
    if (frame.decoded.unusable == estimation::Reason::undecodable_frame) continue;

    if (!station->is_signed()) {
      frame.judgement = Judgement::unsigned_station;
    } else if (block.is_proved(first + at)) {
      frame.judgement = Judgement::verified;
    } else if (block.is_refuted(first + at)) {
      frame.judgement = Judgement::bad_signature;
    } else if (verifier_.lacks_key_for(record) ||
               (!record.proof.empty() && proofs_ == Proofs::in_conflicts && count == 1)) {
      frame.judgement = Judgement::unverified;
    } else {
      frame.judgement =
          verifier_.verify(decoder->configuration(), record) ? Judgement::bad_signature : Judgement::verified;
    }
    const auto repeats = [&](const CheckedFrame& earlier) {
      return earlier.is_reading() && says_the_same(earlier, frame);
    };
    if (!frame.is_reading()) continue;
    const frames::ConfigurationVerdict verdict = confirm(block, frame);
    frame.confirmation = verdict.confirmation;
    frame.is_near_an_edit = verdict.is_near_an_edit;
    frame.is_by_unlisted_path = is_by_unlisted_path(block, frame.item, *station);
    if (const auto same = std::find_if(frames_.begin(), frames_.end() - 1, repeats); &*same != &frame) {
      if (is_better_copy(frame, *same)) {
        std::swap(*same, frame);
        std::swap(same->copy, frame.copy);
      }
      frame.judgement = Judgement::repeat;
      same->confirmation = std::min(same->confirmation, frame.confirmation);
      if (frame.confirmation != frames::Confirmation::not_judged)
        same->is_near_an_edit &= frame.is_near_an_edit;
      same->may_be_outdated |= frame.may_be_outdated;
      same->is_by_unlisted_path &= frame.is_by_unlisted_path;
      same->doubt = doubt_of_both(same->doubt, frame.doubt);
    } else {
      frame.copy = ++copies;
    }
  }
  if (frames_.size() > 1) {
    dismiss_unlisted(frames_);
    dismiss_guesses(frames_);
  }
  if (copies > 1 && !keeps_parts_) {
    dismiss_parts(frames_);
    dismiss_fragments(frames_);
  }
  if (copies > 1) copies = dismiss_misread_copies(frames_);
  for (CheckedFrame& frame : frames_) frame.copies = copies;
  return frames_;
}

WindowModels::WindowModels(const site::Site& site, Window window) {
  models_.reserve(window_slots);
  for (Slot slot = first_slot_of(window); slot < first_slot_of(window + 1); ++slot)
    models_.push_back(site.model_at(slot));
}

std::span<const Block> take_window(std::span<const Block>& blocks) {
  const auto end = std::ranges::upper_bound(blocks, blocks.front().key().window, {},
                                            [](const Block& block) { return block.key().window; });
  const std::span window(blocks.begin(), end);
  blocks = blocks.subspan(window.size());
  return window;
}

}  // namespace meridian::archive
