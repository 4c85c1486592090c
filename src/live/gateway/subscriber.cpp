#include "gateway/subscriber.hpp"

#include <fmt/format.h>

#include <ranges>

#include "base/time_limits.hpp"

namespace meridian::gateway {
namespace {

constexpr std::size_t queued_bytes_max = 256 << 10;  // For each cell.
// Small corrections go together, up to a few packets. Larger ones go one at a time, each once the last has
// left.
constexpr std::size_t idle_bytes_max = 4 << 10;
constexpr std::size_t previewed_rows_least = 64;
constexpr std::size_t joined_kept = 8;
constexpr Duration corrected_within = 16s;
// After a former cell's last correction, and before clients and relays stop asking for that cell.
constexpr Duration former_cell_given_up = 12s;

std::optional<wire::WantOnTerms> read_want(ByteView message) {
  switch (kind_of(message)) {
    case wire::Want::kind:
      return {{decode<wire::Want>(message)}};
    case wire::WantPreviews::kind:
      return {{decode<wire::WantPreviews>(message), {.previews = true}}};
    case wire::WantOnTerms::kind:
      return decode<wire::WantOnTerms>(message);
    default:
      return std::nullopt;
  }
}

}  // namespace

void Subscriber::on_message(ByteView message) {
  const std::uint8_t kind = kind_of(message);
  if (kind == wire::Attend::kind) {
    attends_until_ = decode<wire::Attend>(message).until_slot;
    return send_progress();
  }
  if (kind == wire::Crowded::kind) return outlet_.suspect_narrowness();
  running_ = false;
  cursors_.clear();
  replaced_.clear();
  left_at_.clear();
  followed_slot_ = 0;
  passed_over_.clear();
  previewed_.clear();
  if (kind == wire::Unsubscribe::kind) return;
  if (kind == wire::Start::kind) {
    if (protocol_ == 1) throw Malformed("a start has come before what is wanted");
    if (current_) start(decode<wire::Start>(message));
    return;
  }
  std::optional<wire::WantOnTerms> wanted = read_want(message);
  const int protocol = wanted ? 2 : 1;
  if (std::exchange(protocol_, protocol) != protocol) current_.reset();
  const Terms terms = wanted ? wanted->terms : Terms{};
  if (terms.stripe != terms_.stripe || terms.differences != terms_.differences) current_.reset();
  terms_ = terms;
  if (wanted) {
    adopt(std::move(wanted->want));
    return;
  }
  if (holdings_.catalogues.serves) {
    refuse(holdings_.gateway_name + " serves a group of cells, which needs a client that speaks protocol 2");
    return;
  }
  const bool resuming = kind == wire::Resume::kind;
  wire::Resume request =
      resuming ? decode<wire::Resume>(message) : wire::Resume{decode<wire::Subscribe>(message)};
  if (!adopt({std::move(request.filter), {}, request.from_slot > 0})) return;
  if (want_.filter.corrections && current_->cells.size() > 1) {
    refuse("corrections of several cells need a client that speaks protocol 2");
    return;
  }
  send_bus_list(current_);
  wire::Start place{request.from_slot};
  if (resuming)
    place.places.push_back(
        {current_->selection.cells.front(), request.from_slot, std::move(request.versions)});
  start(place);
  // Its versions don't say which cell they are of.
  if (resuming && want_.filter.corrections &&
      had_other_cells_before(request.from_slot, std::ssize(place.places[0].versions) * want_.filter.every))
    report_missed({});
}

bool Subscriber::had_other_cells_before(Slot slot, Slot span) const {
  const site::Site& site = *holdings_.site;
  if (site.cell_count() == 1 || span == 0 || !is_plausible(slot)) return false;
  span = std::min(span, site.settings.rate.slots_in(corrected_within));
  return std::ranges::any_of(site.models.between(slot - span, slot), [&](const site::ModelVersion& version) {
    return select_buses(want_.filter, *version.model, {}).cells != current_->selection.cells;
  });
}

void Subscriber::keep(CellId cell) {
  const Sequencer& any = holdings_.sequences.begin()->second;
  kept_until_[cell] = any.next_slot() + any.rate().slots_in(corrected_within);
}

std::vector<CellId> Subscriber::cells() {
  if (!current_) return {};
  for (const CellId cell : current_->selection.cells) keep(cell);
  const Slot present = holdings_.sequences.begin()->second.next_slot();
  std::vector<CellId> cells;
  for (const auto& [cell, until] : kept_until_) {
    if (until > present) cells.push_back(cell);
  }
  return cells;
}

FeedPlanPtr Subscriber::plan_at(Slot slot) {
  const CataloguePtr catalogue = holdings_.catalogues.find(holdings_.site->ready_model_at(slot)->hash);
  return catalogue ? introduce(catalogue).plan : current_;
}

std::size_t Subscriber::plan_cost_bytes() const {
  if (known_.empty()) return 0;
  const FeedPlan& plan = *known_.back().plan;
  return (protocol_ == 1 && plan.is_shared ? plan.bus_list : plan.message)->size();
}

bool Subscriber::refuse(std::string reason) {
  current_.reset();
  outlet_.send(wire::Refusal{std::move(reason)});
  return false;
}

void Subscriber::need(std::span<const CellId> cells) {
  holdings_.takers[0][number_] = this;
  for (const CellId cell : cells) holdings_.takers[cell][number_] = this;
  const CellTest& serves = holdings_.catalogues.serves;
  if (!serves || std::ranges::all_of(cells, std::cref(serves))) return;
  std::set<CellId> all(cells.begin(), cells.end());
  if (current_) all.insert(current_->selection.cells.begin(), current_->selection.cells.end());
  outlet_.send(wire::Elsewhere{{all.begin(), all.end()}});
  outlet_.send(wire::Refusal{fmt::format(
      "{} serves only cells {}, and this needs {}: ask a gateway of the whole grid", holdings_.gateway_name,
      fmt::join(std::views::keys(holdings_.sequences), ", "), fmt::join(all, ", "))});
  outlet_.send_gathered();
  outlet_.mute();
}

void Subscriber::leave_takers() {
  for (auto& [cell, takers] : holdings_.takers) takers.erase(number_);
}

bool Subscriber::carries(CellId cell) const {
  const site::Grouping& grouping = holdings_.site->grouping;
  return !is_a_stripe() || (terms_.stripe != wire::WantOnTerms::no_cell &&
                            grouping.group_of(cell) == grouping.group_of(terms_.stripe));
}

void Subscriber::send_wanted_cells(const Known& known) {
  if (!is_a_stripe()) return;
  const site::Grouping& grouping = holdings_.site->grouping;
  std::map<site::GroupId, CellId> lowest;
  for (CellId cell = 1; cell <= known.plan->all_wanted.back(); ++cell)
    lowest.try_emplace(grouping.group_of(cell), cell);
  wire::WantedCells message{known.catalogue->model().older_hash};
  for (const CellId cell : known.plan->all_wanted)
    message.entries.push_back({cell, lowest.at(grouping.group_of(cell))});
  outlet_.send(message);
}

bool Subscriber::adopt(wire::Want want) {
  if (want.filter.every == 0) return refuse("`every` must be at least 1");
  if (want.filter.buses.size() + want.filter.areas.size() + want.cells.size() > wire::Filter::entries_max) {
    return refuse(fmt::format("a filter may list at most {} buses and areas", wire::Filter::entries_max));
  }
  // Standbys of protocol 1 come and go in crowds, just when time is short, so their plans are kept.
  const bool same = current_ && want.filter == want_.filter && want.cells == want_.cells;
  want_ = std::move(want);
  if (!same) {
    known_.clear();
    current_.reset();
    leave_takers();
    const Slot present = holdings_.sequences.begin()->second.next_slot();
    current_ = introduce(holdings_.catalogues.of(holdings_.site->ready_model_at(present))).plan;
  }
  // A running subscription outlives the removal of one of its buses, also when it resumes elsewhere.
  return want_.resuming || current_->selection.unknown.empty() || refuse(current_->selection.unknown);
}

void Subscriber::start(const wire::Start& request) {
  running_ = true;
  const bool catching_up = request.from_slot > 0;
  Slot from_slot = request.from_slot;
  // A stripe with none of the buses is there for a new cut, which may bring them to any of its cells.
  const auto is_followed = [this](CellId cell) {
    return current_->cells.contains(cell) || (current_->cells.empty() && is_a_stripe() && carries(cell));
  };
  for (const auto& [cell, sequence] : holdings_.sequences) {
    if (!catching_up && is_followed(cell)) from_slot = std::max(from_slot, sequence.next_slot());
  }
  for (const wire::Start::Place& place : request.places) {
    if (place.cell >= 1 && place.cell <= grid::cells_max && carries(place.cell))
      need(std::span(&place.cell, 1));
  }
  next_joined_ = from_slot;
  if (protocol_ == 1) serving_ = current_->selection.cells.front();
  if (protocol_ == 1 && current_->cells.size() > 1) return;
  for (const auto& [cell, sequence] : holdings_.sequences) {
    const auto place = std::ranges::find(request.places, cell, &wire::Start::Place::cell);
    const bool placed = place != request.places.end() && carries(cell);
    // A place in another cell is from before a new cut.
    if (!placed && !is_followed(cell)) continue;
    need(std::span(&cell, 1));
    keep(cell);
    const Slot slot = placed && place->from_slot > 0 ? place->from_slot : from_slot;
    Cursor& cursor = cursors_.try_emplace(cell, sequence, want_.filter, slot, catching_up).first->second;
    if (!want_.filter.corrections || request.places.empty()) continue;
    if (!placed) {
      if (auto versions = versions_in_a_new_cell(cell, request.places.front(), slot); !versions.empty())
        cursor.resume(std::move(versions), *this);
      continue;
    }
    cursor.resume(place->versions, *this);
    const auto elsewhere = std::ranges::count(place->versions, wire::Start::none_wanted);
    if (!current_->cells.contains(cell) && is_plausible(slot))
      left_at_[cell] = slot - elsewhere * want_.filter.every;
  }
}

// It skipped these last timestamps by itself, and can't have known that this cell had the buses by then.
std::vector<std::uint32_t> Subscriber::versions_in_a_new_cell(CellId cell, const wire::Start::Place& former,
                                                              Slot until) {
  std::vector<std::uint32_t> versions;
  if (protocol_ == 1 || former.from_slot != until || !is_plausible(until)) return versions;
  const Slot oldest = until - holdings_.site->settings.rate.slots_in(corrected_within);
  Slot slot = until - want_.filter.every;
  for (auto held = former.versions.rbegin(); held != former.versions.rend() && *held == 0;
       ++held, slot -= want_.filter.every) {
    if (slot < oldest || !plan_at(slot)->cells.contains(cell)) break;
    versions.push_back(0);
  }
  return versions;
}

Subscriber::Known& Subscriber::introduce(const CataloguePtr& catalogue) {
  const auto found = std::ranges::find(known_, catalogue, &Known::catalogue);
  if (found != known_.end()) return *found;
  std::erase_if(known_, [&](const Known& one) {
    return one.catalogue->model().older_hash == catalogue->model().older_hash;
  });
  known_.push_back({catalogue, catalogue->plan_for(want_, [this](CellId cell) { return carries(cell); })});
  if (known_.size() > wire::Plan::kept) known_.pop_front();
  need(known_.back().plan->selection.cells);
  if (protocol_ == 1) return known_.back();
  send_wanted_cells(known_.back());
  outlet_.send(known_.back().plan->message);
  for (const auto& [id, cell] : known_.back().plan->cells) {
    for (const SharedBytes& message : cell.tap_messages) outlet_.send(message);
  }
  return known_.back();
}

void Subscriber::prepare_for(const CataloguePtr& coming, const CataloguePtr& present) {
  if (!current_) return;
  if (!running_) current_ = introduce(present).plan;
  // A model may come back, whose plan the subscriber has had for long.
  const auto returning = std::ranges::find(known_, coming, &Known::catalogue);
  if (coming != present && returning != known_.end()) send_wanted_cells(*returning);
  const FeedPlanPtr plan = introduce(coming).plan;
  for (const CellId cell : plan->selection.cells) keep(cell);
  // If the grid is cut anew, its present cells may fall silent without a word of the new model.
  if (!cursors_.empty() && protocol_ == 2) add_cursors(*plan, cursors_.begin()->second.next_slot());
}

void Subscriber::send_names(Known& known, const Publication& estimate) {
  if (!want_.filter.findings) return;
  const NameSet lacked = known.names_sent[estimate.cell()].absorb(estimate.names());
  if (lacked.empty()) return;
  outlet_.send(
      known.catalogue->names(estimate.cell()).message_for(lacked, known.catalogue->model().older_hash));
}

void Subscriber::send_marked(SharedBytes message, wire::Mark mark) {
  // It is the first field of a delivery and of any piece.
  if (const auto code = static_cast<std::uint8_t>(mark); (*message)[1] != code) {
    Bytes marked = *message;
    marked[1] = code;
    message = std::make_shared<const Bytes>(std::move(marked));
  }
  outlet_.send(message);
}

// A base is only ever something that was sent on this link under this plan. So whatever is skipped, corrected
// or asked for again, and wherever the subscriber was before, it holds the base.
void Subscriber::send_piece(Known& known, const Publication& estimate, wire::Mark mark, bool as_preview) {
  send_names(known, estimate);
  // A few plain rows leave nothing to save.
  if (!terms_.differences || (!known.plan->findings && !known.plan->cells.at(estimate.cell()).as_chunks))
    return send_marked(estimate.piece_for(known.plan, as_preview), mark);
  std::deque<PublicationPtr>& bases = known.bases[estimate.cell()];
  // A correction shares most of its readings, and so of its noise, with its own first version.
  auto base = std::ranges::find(bases, estimate.slot(), &Publication::slot);
  if (mark == wire::Mark::first || base == bases.end()) base = bases.begin();
  const SharedBytes coded = bases.empty() ? nullptr : estimate.piece_against(**base, known.plan, as_preview);
  send_marked(coded ? coded : estimate.piece_for(known.plan, as_preview), mark);
  if (mark != wire::Mark::first) return;
  bases.push_front(estimate.shared_from_this());
  if (bases.size() > (want_.filter.corrections ? wire::PieceAgainst::bases_kept : 1)) bases.pop_back();
}

void Subscriber::send_bus_list(const FeedPlanPtr& plan) {
  const FeedPlanPtr before = std::exchange(listed_, plan);
  if (before != plan && (!before || before->selection.numbers != plan->selection.numbers))
    outlet_.send(plan->bus_list);
}

// A new model may have moved the buses that are wanted into other cells.
void Subscriber::follow(const FeedPlanPtr& plan, Slot slot) {
  followed_slot_ = slot;
  if (plan == current_) return;
  note_former_cells(*plan, slot);
  current_ = plan;
  if (protocol_ == 2) add_cursors(*plan, slot);
}

void Subscriber::note_former_cells(const FeedPlan& plan, Slot slot) {
  for (const CellId cell : current_->selection.cells) left_at_[cell] = slot;
  for (const CellId cell : plan.selection.cells) left_at_.erase(cell);
}

// Word of what it has missed would come only when the cell is heard again, and by then nobody asks for it.
void Subscriber::give_up_former_cells() {
  std::erase_if(left_at_, [&](const auto& entry) {
    const auto found = holdings_.sequences.find(entry.first);
    if (found == holdings_.sequences.end()) return true;
    const Sequencer& sequence = found->second;
    const Slot last = sequence.next_slot() - 1;
    if (last <
        std::max(entry.second + sequence.rate().slots_in(former_cell_given_up), sequence.oldest_slot()))
      return false;
    const Sequencer::FirstRecord& record = sequence.first_record(last);
    if (!record.estimate && tells_of_no_majority(record.skip_reason)) report_missed({entry.first});
    return true;
  });
}

void Subscriber::add_cursors(const FeedPlan& plan, Slot slot) {
  for (const auto& [cell, sequence] : holdings_.sequences) {
    if (plan.cells.contains(cell)) cursors_.try_emplace(cell, sequence, want_.filter, slot, true);
  }
}

bool Subscriber::has_room() const {
  return outlet_.queued_bytes() < queued_bytes_max * std::max<std::size_t>(current_->cells.size(), 1);
}

const char* Subscriber::reason_to_shed(Slot slot, Slot newest) {
  const site::Settings& settings = holdings_.site->settings;
  const auto rank =
      is_a_stripe() ? std::optional(LinkWidth::rank_of(slot / want_.filter.every)) : std::nullopt;
  if (outlet_.admits(settings.rate.time_of(slot), settings.rate.time_of(newest), settings.deadline, rank))
    return nullptr;
  return outlet_.has_a_slow_reader() ? too_slow : narrow_link;
}

bool Subscriber::is_idle() const { return !outlet_.is_narrow() && outlet_.unsent_bytes() <= idle_bytes_max; }

void Subscriber::tell_of_model(CellId cell, Slot slot, const Known& known) {
  const bool is_wanted = known.plan->cells.contains(cell);
  const Digest model = is_wanted ? Digest{} : known.catalogue->model().older_hash;
  if (std::exchange(passed_over_[cell], model) != model && !is_wanted)
    outlet_.send(wire::ModelUsed{slot, model});
}

bool Subscriber::send(const Publication& estimate, wire::Mark mark) {
  Known& known = introduce(estimate.catalogue());
  if (mark == wire::Mark::first) follow(known.plan, estimate.slot());
  if (mark == wire::Mark::first && protocol_ == 2) tell_of_model(estimate.cell(), estimate.slot(), known);
  if (!known.plan->cells.contains(estimate.cell())) return true;
  if (const auto ahead = previewed_.extract({estimate.slot(), estimate.cell()});
      ahead && ahead.mapped() == estimate.digest() && mark == wire::Mark::first) {
    outlet_.send(wire::Confirmation{estimate.cell(), estimate.slot(), estimate.digest()});
    return true;
  }
  try {
    if (protocol_ == 2 && estimate.is_compact()) {
      send_piece(known, estimate, mark, false);
    } else {
      send_bus_list(known.plan);
      send_marked(estimate.delivery_for(known.plan), mark);
    }
    return true;
  } catch (const Malformed&) {
    return false;
  }
}

void Subscriber::send_preview(const Publication& proposal) {
  const auto cursor = cursors_.find(proposal.cell());
  const auto known = std::ranges::find(known_, proposal.catalogue(), &Known::catalogue);
  if (!terms_.previews || takes_many_cells() || cursor == cursors_.end() ||
      !cursor->second.awaits(proposal.slot()) || known == known_.end() ||
      !known->plan->cells.contains(proposal.cell()) || !proposal.is_compact() || !has_room() ||
      outlet_.is_narrow()) {
    return;
  }
  // A confirmation is a second write, and the votes wait while previews are written. Only the pieces that
  // take longest to travel and to decode are worth that.
  const std::size_t cell_rows = proposal.catalogue()->model().cells.buses_of(proposal.cell()).size();
  if (known->plan->cells.at(proposal.cell()).rows.size() < std::max(previewed_rows_least, cell_rows / 2))
    return;
  // Those of slots that were skipped.
  std::erase_if(previewed_, [&](const auto& entry) {
    return entry.first.second == proposal.cell() && entry.first.first < cursor->second.next_slot();
  });
  try {
    send_piece(*known, proposal, wire::Mark::first, true);
    previewed_[{proposal.slot(), proposal.cell()}] = proposal.digest();
  } catch (const Malformed&) {
    return;  // If it is decided, it is skipped as unreadable.
  }
}

void Subscriber::send_skip(CellId cell, Slot slot, Slot until_slot, const char* reason) {
  // A cell that is lost never says that the buses have left it.
  if (protocol_ == 2 && (holdings_.sequences.size() > 1 || holdings_.catalogues.serves) &&
      until_slot == slot + 1) {
    if (const CataloguePtr catalogue =
            holdings_.catalogues.find(holdings_.site->ready_model_at(slot)->hash)) {
      const Known& known = introduce(catalogue);
      // An estimate's word on its model comes before ours.
      if (followed_slot_ == 0 ||
          holdings_.site->ready_model_at(followed_slot_)->hash != catalogue->model().hash)
        tell_of_model(cell, slot, known);
      add_cursors(*known.plan, slot);
    }
  }
  wire::Skip skip{slot, until_slot, holdings_.gateway_name, reason};
  if (protocol_ == 2) return outlet_.send(wire::CellSkip{cell, std::move(skip)});
  outlet_.send(skip);
}

void Subscriber::report_missed(const wire::MissedVersions& missed) {
  std::uint64_t count = missed.entries.size();
  if (count == 0) return outlet_.send(wire::MissedCorrections{1});
  if (protocol_ == 2) {
    outlet_.send(missed);
  } else {
    const Slot span = holdings_.site->settings.rate.slots_in(2 * corrected_within);
    told_missed_.erase(told_missed_.begin(), told_missed_.lower_bound(missed.entries.front().slot - span));
    count = 0;
    for (const auto& entry : missed.entries) count += told_missed_.insert(entry.slot).second ? 1 : 0;
  }
  if (count > 0) outlet_.send(wire::MissedCorrections{count});
}

bool Subscriber::note_decoding(CellId cell, std::vector<bool>& chunks) const {
  const auto is_of_cell = [cell](const auto& entry) { return entry.first.second == cell; };
  if (!running_ || std::ranges::any_of(previewed_, is_of_cell)) return false;
  const auto plan = current_->cells.find(cell);
  if (plan == current_->cells.end() || plan->second.chunks.empty() ||
      (protocol_ == 2 && plan->second.as_chunks))
    return false;
  chunks.resize(std::max<std::size_t>(chunks.size(), plan->second.chunks.back() + 1));
  for (const std::uint32_t chunk : plan->second.chunks) chunks[chunk] = true;
  return true;
}

bool Subscriber::send_first_records(CellId cell, Slot until_slot) {
  if (!running_) return true;
  if (cursors_.empty()) return protocol_ == 2 || send_joined_records(until_slot);
  if (protocol_ == 1) return send_from_one_cell(until_slot);
  is_behind_ = !(cell == 0 || is_behind_ ? send_oldest_first(until_slot) : send_news_of(cell, until_slot));
  return !is_behind_;
}

bool Subscriber::send_news_of(CellId cell, Slot until_slot) {
  const auto found = cursors_.find(cell);
  const auto send = [&] {
    return found == cursors_.end() || found->second.send_first_records(*this, until_slot);
  };
  if (!takes_many_cells()) return send();
  const bool all_sent = outlet_.gather(send);
  // The piece that completes a record never waits.
  if (const Slot until = std::min(until_slot, released_until(completed_until_)); until > completed_until_) {
    completed_until_ = until;
    outlet_.send_gathered();
  }
  return all_sent;
}

// Cell by cell, the first cells would take all of a full link, and no record would be whole.
bool Subscriber::send_oldest_first(Slot until_slot) {
  while (true) {
    Cursor& cursor = *std::ranges::min_element(std::views::values(cursors_), {}, &Cursor::oldest_unsent);
    const Slot slot = cursor.oldest_unsent();
    if (slot >= until_slot) return true;
    if (!cursor.send_first_records(*this, slot + 1)) return false;
  }
}

bool Subscriber::send_corrections() {
  if (!want_.filter.corrections) return true;
  give_up_former_cells();
  const auto has_some = [](const auto& entry) { return entry.second.has_corrections(); };
  if (std::ranges::none_of(cursors_, has_some) && std::ranges::none_of(replaced_, &Cursor::has_corrections))
    return true;
  if (outlet_.unsent_bytes() > 0) return false;
  bool all_sent = true;
  for (Cursor& cursor : replaced_) all_sent &= cursor.send_corrections(*this);
  for (auto& [cell, cursor] : cursors_) all_sent &= cursor.send_corrections(*this);
  return all_sent;
}

Slot Subscriber::released_until(Slot floor) const {
  Slot until = std::numeric_limits<Slot>::max();
  for (const CellId cell : current_->selection.cells) {
    const auto found = holdings_.sequences.find(cell);
    until = std::min(until, found != holdings_.sequences.end() ? found->second.next_slot() : 0);
    if (until <= floor) break;
  }
  return until;
}

// Goes over to another cell at the first estimate or skip whose model has the buses there. If that cell's
// estimate for the same timestamp has them in the first, neither has values for them.
bool Subscriber::send_from_one_cell(Slot until_slot) {
  while (true) {
    Cursor& cursor = cursors_.at(serving_);
    const Sequencer& sequence = holdings_.sequences.at(serving_);
    Slot slot = std::max(cursor.next_slot(), sequence.oldest_slot());
    FeedPlanPtr elsewhere;
    for (; slot < std::min(until_slot, sequence.next_slot()); ++slot) {
      const PublicationPtr& estimate = sequence.first_record(slot).estimate;
      if (slot % want_.filter.every != 0 || (!estimate && holdings_.sequences.size() == 1)) continue;
      const FeedPlanPtr plan = estimate ? introduce(estimate->catalogue()).plan : plan_at(slot);
      if (plan->cells.size() == 1 && plan->cells.contains(serving_)) continue;
      elsewhere = plan;
      break;
    }
    if (!cursor.send_first_records(*this, std::min(slot, until_slot))) return false;
    if (!elsewhere) return true;
    const auto next = holdings_.sequences.find(elsewhere->selection.cells.front());
    if (elsewhere->cells.size() > 1 || next == holdings_.sequences.end()) {
      running_ = false;
      outlet_.hang_up();  // It resumes, and is joined.
      return true;
    }
    if (std::exchange(changed_cell_at_, slot) == slot) {
      cursor.skip_next(*this, client::model_changed);
      continue;
    }
    cursor.retire();
    note_former_cells(*elsewhere, slot);
    current_ = elsewhere;
    serving_ = next->first;
    const Slot forgotten = slot - sequence.rate().slots_in(2 * corrected_within);
    std::erase_if(replaced_, [&](const Cursor& one) { return one.next_slot() < forgotten; });
    if (auto former = cursors_.extract(serving_)) replaced_.push_back(std::move(former.mapped()));
    cursors_.try_emplace(serving_, next->second, want_.filter, slot, true)
        .first->second.owe_nothing_earlier();
  }
}

// Protocol 1 can't say that a part is missing, so a timestamp is skipped if any of its cells is.
bool Subscriber::send_joined_records(Slot until_slot) {
  for (const Slot until = std::min(until_slot, released_until(next_joined_)); next_joined_ < until;
       ++next_joined_) {
    if (!has_room()) return false;
    Slot oldest = 0;
    for (const CellId cell : current_->selection.cells)
      oldest = std::max(oldest, holdings_.sequences.at(cell).oldest_slot());
    if (next_joined_ < oldest) {
      send_skip(0, next_joined_, oldest, too_old);
      next_joined_ = oldest - 1;
      continue;
    }
    if (next_joined_ % want_.filter.every != 0) continue;
    if (const auto made = holdings_.joined.find({next_joined_, current_}); made != holdings_.joined.end()) {
      send_bus_list(current_);
      outlet_.send(made->second);
      continue;
    }
    const char* skip_reason = nullptr;
    std::vector<client::Estimate> parts;
    const FeedPlanPtr planned = current_;
    for (const CellId cell : planned->selection.cells) {
      const Sequencer::FirstRecord& record = holdings_.sequences.at(cell).first_record(next_joined_);
      if (!record.estimate) {
        skip_reason = record.skip_reason;
        current_ = plan_at(next_joined_);
        break;
      }
      const FeedPlanPtr plan = introduce(record.estimate->catalogue()).plan;
      if (plan->selection.cells != planned->selection.cells || (!parts.empty() && plan != current_))
        skip_reason = client::model_changed;
      current_ = plan;
      try {
        if (skip_reason == nullptr) parts.push_back(record.estimate->estimate_for(*plan));
      } catch (const Malformed&) {
        skip_reason = unreadable;
      }
    }
    if (skip_reason != nullptr) {
      send_skip(0, next_joined_, next_joined_ + 1, skip_reason);
      if (current_->selection.cells == planned->selection.cells) continue;
      ++next_joined_;
      return false;
    }
    send_bus_list(current_);
    const auto delivery = std::make_shared<const Bytes>(
        encode(static_cast<const wire::Delivery&>(joiner_.join(std::move(parts), {}))));
    outlet_.send(delivery);
    if (current_->is_shared) holdings_.joined[{next_joined_, current_}] = delivery;
    if (holdings_.joined.size() > joined_kept) holdings_.joined.erase(holdings_.joined.begin());
  }
  return true;
}

void Subscriber::send_progress() {
  if (protocol_ == 1 || running_ || !current_ || current_->selection.cells.empty()) return;
  const Slot every = want_.filter.every;
  // The last report may have been under another `every`.
  const Slot next = (reported_ / every + 1) * every;
  const Slot slot = (released_until(next) - 1) / every * every;
  Slot pause = 1;
  if (terms_.quiet && next >= attends_until_)
    pause = std::max(pause, holdings_.site->settings.rate.slots_in(wire::WantOnTerms::quiet_interval));
  // Each subscriber has its own phase, so that no timestamp pays for all the words.
  const Slot phase = static_cast<Slot>(number_) % pause;
  if ((slot + phase) / pause <= (reported_ + phase) / pause || outlet_.queued_bytes() > 0) return;
  wire::Progress progress{reported_ = slot};
  wire::SkippedCells skipped;
  for (const CellId cell : current_->selection.cells) {
    const Sequencer& sequence = holdings_.sequences.at(cell);
    if (slot < sequence.oldest_slot()) return;
    sequence.first_record(slot).estimate ? void(++progress.estimates) : skipped.cells.push_back(cell);
  }
  if (progress.estimates > 0 && !skipped.cells.empty()) outlet_.send(skipped);
  outlet_.send(progress);
}

void Subscriber::note_holding(CellId cell, Slot slot) {
  if (protocol_ == 1 || !current_ || !current_->cells.contains(cell) || slot <= reported_holding_) return;
  if (outlet_.queued_bytes() == 0) outlet_.send(wire::Holding{reported_holding_ = slot});
}

}  // namespace meridian::gateway
