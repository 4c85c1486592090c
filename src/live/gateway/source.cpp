#include "gateway/source.hpp"

#include "gateway/sequencer.hpp"
#include "site/cell_view.hpp"

namespace meridian::gateway {

Source::Source(node::Host& host, const site::Site& site, CellId cell,
               agreement::Learner::OnDecision on_decision, agreement::Learner::OnDecision on_proposal,
               agreement::Learner::OnLoss on_loss)
    : host_(host), cell_(cell), on_decision_(std::move(on_decision)), on_loss_(std::move(on_loss)) {
  if (!site.find_node(host.self())->relay)
    learner_.emplace(host, site::roster_of_cell(site, cell), on_decision_, std::move(on_proposal), on_loss_);
}

bool Source::majority_reachable(Instant now) const {
  return learner_ ? learner_->majority_reachable(now) : upstream_has_majority_;
}

void Source::take_in(const site::SitePtr& site, Slot from_slot) {
  if (is_taken_in()) return;
  const auto pass_on = [this](const client::Estimate& estimate) { on_estimate(estimate); };
  const auto note_skip = [this](const client::Skipped& skipped) {
    upstream_has_majority_ = !tells_of_no_majority(skipped.reason) && skipped.by != "client";
  };
  try {
    upstream_.emplace(
        *host_.loop(), site,
        std::make_shared<net::Tls>(site->credential_of(site->find_node(host_.self())->name)),
        client::Options{.filter = {.corrections = true},
                        .cells = {cell_},
                        .for_relay = true,
                        .from_slot = from_slot,
                        .clock = [this] { return host_.loop_time(); }},
        client::Handlers{.on_estimate = pass_on,
                         .on_skip = note_skip,
                         .on_correction = pass_on,
                         .on_missed_versions = [this](const std::vector<client::Missed>& missed) {
                           for (const client::Missed& one : missed) {
                             if (one.cell == cell_ || one.version == 0)
                               on_loss_(host_.loop_time(), one.slot, one.version);
                           }
                         }});
  } catch (const Error& error) {  // As while its credential is being replaced.
    if (std::exchange(trouble_, error.what()) != error.what())
      log::warn("can't take in cell {}: {}", cell_, trouble_);
  }
}

void Source::on_estimate(const client::Estimate& estimate) {
  upstream_has_majority_ = true;
  if (estimate.record)
    on_decision_(host_.loop_time(), {estimate.slot, estimate.version, estimate.digest, estimate.record});
}

}  // namespace meridian::gateway
