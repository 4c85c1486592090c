#include "analytics/limits.hpp"

#include "analytics/step.hpp"

namespace meridian::analytics {
namespace {

constexpr Duration joining_span = 5s;
constexpr Duration blind_after = 5s;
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
    // A reopened event may be of another limit that had this name.
    std::erase_if(breaches_, [&](const auto& entry) { return entry.first != limit_.terms.front().bus; });
    report_blindness(history, open_.empty() ? gauge.input() : Input::good, bulletin);
  }
  looked_at_ = now;
  raise(now);
  for (Event& event : open_) revise(history, event, bulletin);
  std::erase_if(open_, [](const Event& event) { return event.ended.has_value(); });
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
  const auto found = excess > 0 ? breaches_.try_emplace(number, Breach{now}).first : breaches_.find(number);
  if (found == breaches_.end()) return;
  Breach& breach = found->second;
  breach.gauge = gauge;
  breach.excess = excess;
  if (!breach.is_raised) {
    // Noise around the limit doesn't start the delay afresh, and nor does a short gap.
    if (excess < -limit_.deadband || (!(excess > 0) && now - breach.began > limit_.delay + 1s))
      breaches_.erase(found);
  } else if (gauge.input() != Input::good || excess > -limit_.deadband ||
             now - looked_at_ > Gap::length_least) {
    breach.back_since.reset();
  } else if (breach.back_since = breach.back_since.value_or(now); now - *breach.back_since >= limit_.delay) {
    breaches_.erase(found);
  }
}

bool LimitWatch::has_delay_running_from(Instant time) const {
  return std::ranges::any_of(breaches_, [&](const auto& entry) {
    const Breach& breach = entry.second;
    const std::optional<Instant> since = breach.is_raised ? breach.back_since : breach.began;
    return since && abs(*since - time) < same_instant;
  });
}

void LimitWatch::raise(Instant now) {
  for (auto& [number, breach] : breaches_) {
    if (breach.is_raised || !(breach.excess > 0) || now - breach.began < limit_.delay) continue;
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
    if (std::ranges::any_of(back, [&](BusNumber bus) {
          return exempt_.contains(bus) && !std::ranges::binary_search(event.progress.back, bus);
        }))
      event.text += changed_text;
    return bulletin.end(event, now, limit_.delay);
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
      event.text =
          fmt::format("{} reached {:.{}f} {}, {} its limit of {:g}.",
                      breach.gauge.section ? fmt::format("The voltage at section {} of bus {}",
                                                         equipment.captions.bus(*breach.gauge.section),
                                                         equipment.captions.bus(number))
                                           : subject(equipment.captions, number),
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

void LimitWatch::end_blindness(Instant now, Bulletin& bulletin) {
  if (blindness_ && !blindness_->id.empty()) bulletin.end(*blindness_, now);
  blindness_.reset();
}

void LimitWatch::report_blindness(const History& history, Input input, Bulletin& bulletin) {
  const Instant now = history.newest().first;
  if (input == Input::good) return end_blindness(now, bulletin);
  if (!blindness_) blindness_ = new_event(now);
  Event& event = *blindness_;
  if (now - std::max(event.began, event.updated) < blind_after || event.input == input) return;
  event.input = input;
  event.severity = Severity::info;
  event.bus = limit_.terms.front().bus;
  event.text = fmt::format("{} {}, so its limit can't be relied on.",
                           subject(history.equipment().captions, *event.bus),
                           input == Input::dark ? "has no value" : "is contested");
  bulletin.tell(event);
}

void LimitWatch::end_all(Instant now, Bulletin& bulletin) {
  end_blindness(now, bulletin);
  for (Event& event : open_) {
    event.text += changed_text;
    bulletin.end(event, now);
  }
}

// Of two that share a bus, the later one has it: the bus came back, and then passed the limit again.
void LimitWatch::reopen(const Event& event) {
  if (event.buses.empty()) {
    blindness_ = event;
    return;
  }
  open_.push_back(event);
  for (const BusNumber bus : event.buses) {
    if (std::ranges::binary_search(event.progress.back, bus)) continue;
    Breach& breach = breaches_[bus];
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

std::string LimitWatch::subject(const grid::Captions& captions, BusNumber bus) const {
  if (limit_.terms.size() > 1) return fmt::format("The flow through {}", limit_.name);
  if (limit_.quantity == Quantity::angle || limit_.quantity == Quantity::flow)
    return fmt::format("The {} from bus {} to bus {}", to_string(limit_.quantity), captions.bus(bus),
                       captions.bus(limit_.terms.front().to_bus));
  return fmt::format(
      "The {} at bus {}",
      limit_.quantity == Quantity::rocof ? "frequency's rate of change" : to_string(limit_.quantity),
      captions.bus(bus));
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
