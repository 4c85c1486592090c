#include "site/history/signals.hpp"

#include "tables/text.hpp"

namespace meridian::site {
namespace {

// An interface's rows may come in any order.
auto comparable_inputs(const grid::Signal& signal, const grid::Network& network,
                       const grid::Topology& topology) {
  const grid::SignalInputs inputs = inputs_of(signal, network, topology).value_or(grid::SignalInputs{});
  std::set<std::pair<grid::BranchIndex, grid::End>> ends;
  for (const grid::BranchEnd& end : inputs.ends) ends.emplace(end.branch, end.end);
  return std::tuple(signal.kind, inputs.buses, ends);
}

}  // namespace

SignalEdit SignalEdit::of(const EditSignals& action) {
  auto edit = decode<SignalEdit>(as_bytes(action.table));
  for (const grid::Signal& signal : edit.put) check_signal(signal);
  return edit;
}

void SignalEdit::apply_to(std::vector<grid::Signal>& signals) const {
  for (const std::string& name : removed) {
    if (const grid::Signal* old = find_signal(signals, name))
      signals.erase(signals.begin() + (old - signals.data()));
  }
  for (const grid::Signal& signal : put) {
    const grid::Signal* old = find_signal(signals, signal.name);
    (old != nullptr ? signals[old - signals.data()] : signals.emplace_back()) = signal;
  }
}

std::vector<grid::Signal> signals_of(const Site& site) {
  std::vector<grid::Signal> signals;
  if (!site.history) return signals;
  for (const ChangePtr& change : site.history->signal_edits) {
    try {
      for (const EditSignals& action : change->all<EditSignals>()) SignalEdit::of(action).apply_to(signals);
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch): only a later release admits such an edit.
    }
  }
  return signals;
}

std::vector<grid::Signal> signals_named(const Site& site, std::span<const std::string> names) {
  if (names.empty()) return {};
  std::vector<grid::Signal> all = signals_of(site);
  if (all.empty()) throw Error("this site has no signals: name some with `meridian signals`");
  if (names.size() == 1 && names.front() == "all") return all;
  std::vector<grid::Signal> chosen;
  for (const std::string& name : names) {
    const grid::Signal* signal = find_signal(all, name);
    if (signal == nullptr) throw Error("this site has no signal {}", tables::excerpt(name));
    if (find_signal(chosen, name) == nullptr) chosen.push_back(*signal);
  }
  return chosen;
}

SignalEdit edit_towards(const Site& site, std::vector<grid::Signal> wanted, const grid::Network& network) {
  const grid::Topology topology(network);
  const std::vector<grid::Signal> before = signals_of(site);
  SignalEdit edit;
  std::map<decltype(comparable_inputs({}, network, topology)), const grid::Signal*> by_inputs;
  for (const grid::Signal& old : before) {
    by_inputs.emplace(comparable_inputs(old, network, topology), &old);
    if (find_signal(wanted, old.name) == nullptr) edit.removed.push_back(old.name);
  }
  for (grid::Signal& signal : wanted) {
    const grid::Signal* namesake = find_signal(before, signal.name);
    const auto inputs = comparable_inputs(signal, network, topology);
    if (namesake != nullptr && comparable_inputs(*namesake, network, topology) == inputs) {
      signal.places = namesake->places;
    } else if (const auto same = by_inputs.find(inputs); same != by_inputs.end()) {
      signal.places = same->second->places;
    }
    if (namesake == nullptr || *namesake != signal) edit.put.push_back(std::move(signal));
  }
  return edit;
}

std::set<std::string> orphaned_signals(const Site& site, const grid::Network& network) {
  const grid::Topology topology(network);
  std::set<std::string> orphans;
  for (const grid::Signal& signal : signals_of(site)) {
    if (!inputs_of(signal, network, topology)) orphans.insert(signal.name);
  }
  return orphans;
}

}  // namespace meridian::site
