#include "world/cluster/audit.hpp"

#include "world/cluster/tiny_grid.hpp"

namespace meridian::world {
namespace {

// A tenth of what one slot's turn of the angles would make.
constexpr double error_max_pu = 0.0017;

bool means_absent(const auto& finding) {
  return finding.subject == estimation::Subject::station && finding.verdict != estimation::Verdict::flagged &&
         (finding.reason <= estimation::Reason::stamp_far_from_now || may_be_old(finding.reason));
}

}  // namespace

std::string Audit::name_of(Slot slot) const {
  return fmt::format("slot {:.3f} s", to_seconds(site_->settings.rate.time_of(slot) - World::beginning));
}

void Audit::on_delivery(const wire::Delivery& delivery) {
  const agreement::Key key{delivery.slot, delivery.version};
  const auto [entry, is_new] = estimates.try_emplace(key);
  Estimate& estimate = entry->second;
  if (!is_new) {
    if (estimate.digest != delivery.digest)
      violation("P1: two contents for {} v{}", name_of(key.slot), key.version);
    return;
  }
  estimate = {delivery.digest,
              delivery.model,
              {},
              delivery.estimator,
              world_.now() - site_->settings.rate.time_of(key.slot)};
  for (const wire::NamedFinding& finding : delivery.findings) {
    estimate.names_a_branch |=
        finding.subject == estimation::Subject::branch && finding.reason != estimation::Reason::tap_moved;
    estimate.is_model_unconfirmed |= finding.reason == estimation::Reason::model_unconfirmed;
    if (means_absent(finding)) estimate.absent.insert(finding.station);
  }

  for (grid::BusIndex bus = 0; bus < std::ssize(delivery.buses); ++bus) {
    const estimation::BusState state = delivery.buses.at(bus);
    if (state.status != estimation::BusStatus::unobservable &&
        !(std::abs(state.voltage_pu - true_voltage(bus, key.slot)) < error_max_pu)) {
      violation("P1: {} v{} is wrong at bus {}", name_of(key.slot), key.version, bus + 1);
    }
  }
  for (const grid::Station& station : site_->model_at(key.slot)->stations) {
    if (!estimate.absent.contains(station.id) && !sent.contains({station.id, key.slot})) {
      violation("P3: {} doesn't name station {}, which had sent nothing", name_of(key.slot), station.id);
    }
  }
  for (const std::uint32_t older : {key.version - 1, key.version}) {
    const auto before = estimates.find({key.slot, older});
    const auto after = estimates.find({key.slot, older + 1});
    if (before != estimates.end() && after != estimates.end() &&
        !std::ranges::includes(before->second.absent, after->second.absent)) {
      violation("P1: {} v{} lacks a frame of v{}", name_of(key.slot), older + 1, older);
    }
  }
}

void Audit::on_archived_cell(ByteView bytes) {
  grid::Model model = *site_->models.front().model;  // The storm's tap changes leave its tables alone.
  model.hash = wire::decode_without_buses(bytes).model;
  const wire::EstimateRecord record = wire::decode_estimate(bytes, model);
  const std::string name = fmt::format("cell {}'s {} v{}", record.cell, name_of(record.slot), record.version);
  const auto decision = decided.find({record.cell, {record.slot, record.version}});
  if (decision == decided.end() || decision->second != sha256(bytes))
    violation("P1: the archive has an undecided {}", name);
  const auto buses = model.cells.buses_of(record.cell);
  for (std::size_t row = 0; row < buses.size(); ++row) {
    if (std::abs(record.buses.at(row).voltage_pu - true_voltage(buses[row], record.slot)) >= error_max_pu)
      violation("P1: {} is wrong at bus {}", name, buses[row] + 1);
  }
  std::set<StationId>& absent = archived_absent_[{record.cell, {record.slot, record.version}}];
  for (const estimation::Finding& finding : record.findings) {
    if (means_absent(finding)) absent.insert(model.stations.at(finding.index).id);
  }
  for (const grid::Station& station : model.stations) {
    const bool used = std::ranges::count(station.cells, record.cell) > 0 && !absent.contains(station.id);
    if (used && !sent.contains({station.id, record.slot}))
      violation("P3: {} doesn't name station {}", name, station.id);
  }
  const auto before = archived_absent_.find({record.cell, {record.slot, record.version - 1}});
  if (before != archived_absent_.end() && !std::ranges::includes(before->second, absent))
    violation("P1: {} lacks a frame of the version before", name);
}

void Audit::on_send(const SimulatedHost& from, ByteView message) {
  if (kind_of(message) == agreement::Vote::kind) {
    const auto vote = decode<agreement::Vote>(message);
    count_vote(from, vote.key, vote.round, vote.digest);
  } else if (kind_of(message) == agreement::Propose::kind) {
    const auto propose = decode<agreement::Propose>(message);
    count_vote(from, propose.key, propose.round, propose.digest);
  }
}

void Audit::count_vote(const SimulatedHost& from, agreement::Key key, agreement::Round round,
                       const Digest& digest) {
  const CellId cell = site_->find_node(from.self())->cell;
  std::set<NodeId>& voters = votes_[{cell, key, round, digest}];
  const std::pair life{&from, from.starts()};
  if (life_that_voted_.try_emplace({from.self(), key.slot}, life).first->second != life) {
    violation("two lives of estimator {} voted on {}", from.self(), name_of(key.slot));
  }
  if (voters.insert(from.self()).second && voters.size() == agreement::majority &&
      decided.try_emplace({cell, key}, digest).first->second != digest) {
    violation("P1: two values were decided for {} v{}", name_of(key.slot), key.version);
  }
}

}  // namespace meridian::world
