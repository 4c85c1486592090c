#include "analytics/limits.hpp"

namespace meridian::analytics {
namespace {

constexpr Duration joining_span = 5s;
constexpr Duration blind_after = 5s;
constexpr Duration gap_max = 2s;                 // In the estimates. A longer one counts as a dark input.
constexpr Duration first_value_within = 1500ms;  // After a gap. A rate of change takes a second.
constexpr Duration others_word_within = 10s;     // By then a standby has said what it saw in a gap.
constexpr const char* changed_text = " The limit was then changed.";
constexpr Slot all_buses_every_ticks = 3;

grid::Range range_at(const Limit& limit, const grid::Network& network, BusIndex bus) {
  if (!limit.is_default) return {limit.low, limit.high};
  if (limit.quantity == Quantity::frequency)
    return {network.nominal_hz + limit.low, network.nominal_hz + limit.high};
  const double usual_pu = std::sqrt(std::norm(network.buses[bus].voltage_pu));
  return {std::min(limit.low, usual_pu - 0.05), std::max(limit.high, usual_pu + 0.05)};
}

}  // namespace

void LimitWatch::exempt(std::set<BusNumber> buses) { exempt_ = std::move(buses); }

void LimitWatch::on_tick(Gauges& gauges, Bulletin& bulletin) {
  const History& history = gauges.history();
  const Equipment& equipment = history.equipment();
  const Instant now = history.newest().first;
  if (now - looked_at_ > gap_max) {
    looks_since_ = now;
    for (auto& [bus, breach] : breaches_) breach.gap = breach.gap.value_or(Breach::Gap{looked_at_, now});
  }
  if (limit_.terms.empty()) {
    if (tick_of(looked_at_) / all_buses_every_ticks == tick_of(now) / all_buses_every_ticks) return;
    for (BusIndex bus = 0; bus < equipment.bus_count(); ++bus) {
      if (equipment.network.buses[bus].is_star() || exempt_.contains(equipment.number_of(bus))) continue;
      look_at(gauges, equipment.number_of(bus), gauges.at(limit_.quantity, bus),
              range_at(limit_, equipment.network, bus));
    }
    std::erase_if(breaches_, [&](const auto& entry) {
      return equipment.topology.find_bus(entry.first) < 0 || exempt_.contains(entry.first);
    });
  } else {
    const Gauge gauge = gauges.of(limit_);
    look_at(gauges, limit_.terms.front().bus, gauge, {limit_.low, limit_.high});
    // An adopted event may be of another limit that had this name.
    std::erase_if(breaches_, [&](const auto& entry) { return entry.first != limit_.terms.front().bus; });
    report_blindness(open_.empty() ? gauge.input() : Input::good, now, bulletin);
  }
  looked_at_ = now;
  resume_delays(now);
  raise_inherited(equipment, now);
  raise(now);
  held_count_ = std::ranges::count_if(breaches_, [&](const auto& entry) { return is_held(entry.second); });
  for (Event& event : open_) revise(history, event, bulletin);
  std::erase_if(open_, [](const Event& event) { return event.ended.has_value(); });
}

bool LimitWatch::is_held(const Breach& breach) const {
  return !breach.is_raised && breach.gap && breach.excess > 0 &&
         breach.back_since.value_or(looked_at_) - breach.began >= limit_.delay;
}

// Each is raised when the watcher that held it would have done so, wherever its value is by then.
void LimitWatch::raise_inherited(const Equipment& equipment, Instant now) {
  leave_to({looks_since_, now});
  for (const RunningDelays::Held& held : std::exchange(inherited_held_, {})) {
    const auto own = breaches_.find(held.bus);
    if ((own != breaches_.end() && own->second.is_raised) || equipment.topology.find_bus(held.bus) < 0 ||
        exempt_.contains(held.bus) || (!limit_.terms.empty() && limit_.terms.front().bus != held.bus))
      continue;
    if (now - held.gap_until < others_word_within) {
      inherited_held_.push_back(held);
    } else {
      breaches_[held.bus] = {.began = held.began,
                             .gauge = {held.value, held.forgeable, held.is_contested, held.section},
                             .excess = held.excess};
    }
  }
}

void LimitWatch::leave_to(Vigil vigil) {
  std::erase_if(inherited_held_, [&](const RunningDelays::Held& held) {
    return vigil.from <= held.gap_from && vigil.until >= held.gap_until;
  });
}

// Another watcher's word counts only for a bus that was as it says when this one began to look.
void LimitWatch::resume_delays(Instant now) {
  for (auto& [bus, breach] : breaches_) {
    if (breach.gap && now - breach.gap->until >= others_word_within) breach.gap.reset();
    for (auto [seen, end] = seen_inside_.equal_range(bus); seen != end; ++seen) {
      if (breach.is_raised && breach.back_since && *breach.back_since <= seen->second.until)
        breach.back_since = std::min(*breach.back_since, seen->second.from);
    }
    if (!vigil_ || breach.is_raised || breach.began - looks_since_ >= first_value_within) continue;
    const Instant theirs = inherited_.contains(bus) ? inherited_.at(bus) : Instant::max();
    const bool reaches_own = vigil_->until >= looks_since_;
    if (breach.gap && reaches_own && vigil_->from <= breach.gap->from) {
      breach.began = std::min(theirs, looks_since_);
      breach.gap.reset();
    } else if (theirs < breach.began) {
      breach.began = theirs;
      if (!reaches_own && !breach.gap) breach.gap = {vigil_->until, looks_since_};
    }
  }
  if (now - looks_since_ < first_value_within) return;
  inherited_.clear();
  seen_inside_.clear();
  vigil_.reset();
}

RunningDelays LimitWatch::running_delays() const {
  RunningDelays delays{.limit = limit_.name, .low = limit_.low, .high = limit_.high, .held = inherited_held_};
  std::set<BusNumber> listed;
  for (const RunningDelays::Held& held : inherited_held_) listed.insert(held.bus);
  for (const auto& [bus, breach] : breaches_) {
    if (const Gauge& gauge = breach.gauge; breach.gap && is_held(breach) && !listed.contains(bus))
      delays.held.push_back({bus, breach.began, breach.gap->from, breach.gap->until, gauge.value,
                             breach.excess, gauge.forgeable, gauge.is_contested, gauge.section});
    if (!breach.is_raised) delays.starts.push_back({bus, breach.began});
    if (breach.is_raised && breach.back_since) delays.returns.push_back({bus, *breach.back_since});
  }
  return delays;
}

void LimitWatch::resume(const RunningDelays& delays, Vigil vigil) {
  vigil_ = vigil;
  inherited_.clear();
  inherited_held_.clear();
  if (delays.low != limit_.low || delays.high != limit_.high) return;
  inherited_held_ = delays.held;
  for (const auto& [bus, time] : delays.starts) inherited_[bus] = time;
  for (const auto& [bus, time] : delays.returns) seen_inside_.emplace(bus, Vigil{time, vigil.until});
}

void LimitWatch::look_at(const Gauges& gauges, BusNumber number, Gauge gauge, grid::Range range) {
  const Instant now = gauges.history().newest().first;
  const auto excess_of = [&](const Gauge& one) {
    return std::max(one.value - range.most, range.least - one.value);
  };
  if (limit_.quantity == Quantity::voltage) {
    // A split bus goes by its worst part. One that was outside isn't back just because another is inside.
    const auto rank_of = [&](const Gauge& one) {
      const auto breach = breaches_.find(number);
      const bool is_awaited = breach != breaches_.end() && breach->second.gauge.section == one.section &&
                              one.input() != Input::good;
      return std::tuple(excess_of(one) > 0, is_awaited, std::fmax(excess_of(one), -INFINITY));
    };
    for (const Gauge& section : gauges.section_voltages(number)) {
      if (rank_of(section) > rank_of(gauge)) gauge = section;
    }
  }
  const double excess = excess_of(gauge);
  if (excess < -limit_.deadband) inherited_.erase(number);
  const auto found = excess > 0 ? breaches_.try_emplace(number, Breach{now}).first : breaches_.find(number);
  if (found == breaches_.end()) return;
  Breach& breach = found->second;
  if (!breach.is_raised) {
    // One that is due, and only awaits word of its gap, stays as it was last seen outside.
    const bool was_due = breach.excess > 0 && looked_at_ - breach.began >= limit_.delay;
    if (breach.gap && was_due && !(excess > 0)) breach.back_since = breach.back_since.value_or(looked_at_);
    if (breach.back_since && breach.gap) return;
    if (breach.back_since) breach = Breach{now};
  }
  breach.gauge = gauge;
  breach.excess = excess;
  if (!breach.is_raised) {
    // Noise around the limit doesn't start the delay afresh, and nor does a short gap.
    if (excess < -limit_.deadband || (!(excess > 0) && now - breach.began > limit_.delay + 1s))
      breaches_.erase(found);
  } else if (gauge.input() != Input::good || excess > -limit_.deadband || now - looked_at_ > gap_max) {
    breach.back_since.reset();
  } else if (breach.back_since = breach.back_since.value_or(now); now - *breach.back_since >= limit_.delay) {
    breaches_.erase(found);
  }
}

void LimitWatch::raise(Instant now) {
  for (auto& [number, breach] : breaches_) {
    const Instant until = breach.back_since.value_or(now);
    if (breach.is_raised || !(breach.excess > 0) || until - breach.began < limit_.delay) continue;
    if (breach.gap && until - looks_since_ < limit_.delay) continue;
    breach.is_raised = true;
    if (open_.empty() || breach.began - open_.back().began > joining_span)
      open_.push_back(new_event(breach.began));
    breach.began = open_.back().began;  // Which is how its event knows it.
    std::vector<BusNumber>& buses = open_.back().buses;
    if (const auto place = std::ranges::lower_bound(buses, number); place == buses.end() || *place != number)
      buses.insert(place, number);
  }
}

void LimitWatch::revise(const History& history, Event& event, Bulletin& bulletin) const {
  const Instant now = history.newest().first;
  const std::pair<const BusNumber, Breach>* worst = nullptr;
  Input input = Input::dark;
  bool is_confirmed = false;
  std::vector<BusNumber> back;
  std::vector<Event::Addenda::Section> sections;
  for (const BusNumber bus : event.buses) {
    const auto entry = breaches_.find(bus);
    if (entry == breaches_.end() || !entry->second.is_raised || entry->second.began != event.began) {
      back.push_back(bus);
      continue;
    }
    const Breach& breach = entry->second;
    if (worst == nullptr || breach.excess > worst->second.excess || std::isnan(worst->second.excess))
      worst = &*entry;
    if (breach.gauge.section) sections.push_back({bus, *breach.gauge.section});
    input = std::min(input, breach.gauge.input());
    is_confirmed |= breach.excess > breach.gauge.forgeable;
  }
  if (worst == nullptr) {
    event.ended = now;
    if (std::ranges::any_of(back, [&](BusNumber bus) {
          return exempt_.contains(bus) && !std::ranges::binary_search(event.progress.back, bus);
        }))
      event.text += changed_text;
    return bulletin.tell(event);
  }
  const bool is_new = event.id.empty();
  if (!is_new && now - event.updated < 1s) return;
  const auto& [number, breach] = *worst;
  const Equipment& equipment = history.equipment();
  const BusIndex bus = equipment.topology.find_bus(number);
  bool is_news = std::exchange(event.input, input) != input;
  is_news |= std::exchange(event.progress.back, back) != back;
  is_news |= std::exchange(event.addenda.sections, sections) != sections;
  if (breach.excess > 0) {
    const grid::Range range = range_at(limit_, equipment.network, bus);
    const bool is_high = breach.gauge.value > range.most;
    if (is_new || (breach.gauge.value - event.value) * (is_high ? 1 : -1) > limit_.deadband) {
      event.bus = number;
      event.value = breach.gauge.value;
      if (limit_.quantity == Quantity::flow) event.mw = event.value;
      if (limit_.quantity == Quantity::frequency) event.hz = event.value;
      const int decimals = limit_.quantity == Quantity::flow || limit_.quantity == Quantity::angle ? 1 : 3;
      event.text = fmt::format("{} reached {:.{}f} {}, {} its limit of {:g}.",
                               breach.gauge.section ? fmt::format("The voltage at section {} of bus {}",
                                                                  *breach.gauge.section, number)
                                                    : subject(number),
                               event.value, decimals, unit_of(limit_.quantity), is_high ? "over" : "under",
                               is_high ? range.most : range.least);
      is_news = true;
    }
    if (is_new || (is_confirmed && event.evidence != Evidence::confirmed)) {
      event.evidence = weigh_evidence(is_confirmed, equipment, history.aged(3), {bus});
      is_news = true;
    }
  }
  const bool may_have_grown = event.buses.size() > 1 && event.updated - event.raised <= joining_span + 1s;
  if (is_news || may_have_grown) bulletin.tell(event);
}

void LimitWatch::report_blindness(Input input, Instant now, Bulletin& bulletin) {
  if (input == Input::good) {
    if (blindness_ && !blindness_->id.empty()) {
      blindness_->ended = now;
      bulletin.tell(*blindness_);
    }
    return blindness_.reset();
  }
  if (!blindness_) blindness_ = new_event(now);
  Event& event = *blindness_;
  if (now - std::max(event.began, event.updated) < blind_after || event.input == input) return;
  event.input = input;
  event.severity = Severity::info;
  event.bus = limit_.terms.front().bus;
  event.text = fmt::format("{} {}, so its limit can't be relied on.", subject(*event.bus),
                           input == Input::dark ? "has no value" : "is contested");
  bulletin.tell(event);
}

void LimitWatch::end_all(Instant now, Bulletin& bulletin) {
  report_blindness(Input::good, now, bulletin);
  for (Event& event : open_) {
    event.ended = now;
    event.text += changed_text;
    bulletin.tell(event);
  }
}

void LimitWatch::adopt(const Event& event) {
  if (event.buses.empty()) {
    if (!event.ended) blindness_ = event;
    if (event.ended && blindness_ && is_same(*blindness_, event)) blindness_.reset();
    return;
  }
  const auto is_outside = [&](BusNumber bus) {
    return std::ranges::binary_search(event.buses, bus) &&
           !std::ranges::binary_search(event.progress.back, bus);
  };
  // Two logged events can share a bus, if it came back and then passed the limit again.
  auto own = std::ranges::find(open_, event.id, &Event::id);
  if (own == open_.end()) {
    own = std::ranges::find_if(
        open_, [&](const Event& one) { return !adopted_.contains(one.id) && is_same(one, event); });
  }
  if (own != open_.end()) {
    // A bus that is still outside, and isn't in an event that goes on, raises a new one.
    std::erase_if(breaches_, [&](const auto& entry) {
      return entry.second.began == own->began && (event.ended || !is_outside(entry.first));
    });
    open_.erase(own);
  }
  if (open_.empty()) adopted_.clear();
  if (event.ended) return;
  adopted_.insert(event.id);
  open_.insert(std::ranges::upper_bound(open_, event.began, {}, &Event::began), event);
  for (const BusNumber bus : event.buses) {
    if (!is_outside(bus)) continue;
    Breach& breach = breaches_[bus];
    // Release 0.4 didn't note which buses were back.
    if (breach.is_raised && breach.began > event.began &&
        std::ranges::count(open_, breach.began, &Event::began) > 0)
      continue;
    breach.began = event.began;
    const auto& sections = event.addenda.sections;
    if (const auto part = std::ranges::find(sections, bus, &Event::Addenda::Section::bus);
        part != sections.end())
      breach.gauge.section = part->number;
    breach.is_raised = true;
  }
}

Event LimitWatch::new_event(Instant began) const {
  Event event{.kind = Kind::limit, .began = began, .severity = limit_.severity, .limit = limit_.name};
  if (limit_.quantity == Quantity::flow && limit_.terms.size() == 1) {
    const Term& term = limit_.terms.front();
    event.branch =
        fmt::format("{}-{}{}{}", term.bus, term.to_bus, term.circuit.empty() ? "" : "/", term.circuit);
  }
  return event;
}

std::string LimitWatch::subject(BusNumber bus) const {
  if (limit_.terms.size() > 1) return fmt::format("The flow through {}", limit_.name);
  if (limit_.quantity == Quantity::angle || limit_.quantity == Quantity::flow)
    return fmt::format("The {} from bus {} to bus {}", to_string(limit_.quantity), bus,
                       limit_.terms.front().to_bus);
  return fmt::format(
      "The {} at bus {}",
      limit_.quantity == Quantity::rocof ? "frequency's rate of change" : to_string(limit_.quantity), bus);
}

void fit_watches(LimitWatches& watches, const AlarmTable& table, Instant now, Bulletin& bulletin) {
  std::map<Quantity, std::set<BusNumber>> named;
  for (const Limit& limit : table.limits) {
    if (!limit.terms.empty()) named[limit.quantity].insert(limit.terms.front().bus);
  }
  LimitWatches old = std::exchange(watches, {});
  for (const Limit& limit : table.limits) {
    if (const auto same = old.find(limit.name); same != old.end() && same->second.limit() == limit)
      watches.insert(old.extract(same));
    LimitWatch& watch = watches.try_emplace(limit.name, limit).first->second;
    if (limit.terms.empty()) watch.exempt(named[limit.quantity]);
  }
  for (auto& [name, watch] : old) watch.end_all(now, bulletin);
}

}  // namespace meridian::analytics
