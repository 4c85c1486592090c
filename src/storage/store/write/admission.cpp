#include "store/write/admission.hpp"

#include <algorithm>
#include <set>

#include "archive/messages.hpp"
#include "base/log.hpp"
#include "frames/sighting.hpp"
#include "site/history/history.hpp"

namespace meridian::store {
namespace {

using archive::Outcome;

// The first frame of a live slot is free up to an allowance that suits a three-phase device. All else is paid
// for twice: by its route, which can just afford the largest frames, and by its concentrator.
constexpr std::size_t allowance_base_bytes = 256;
constexpr std::size_t allowance_per_channel_bytes = 32;
constexpr std::size_t route_bytes_per_slot = frames::data_frame_bytes_max + 256;
constexpr Duration route_saves_for = 20s;
constexpr Duration unproved_saves_for = 10s;
constexpr double concentrator_bytes_per_second = 4e6;
constexpr Duration concentrator_saves_for = 90s;
constexpr std::size_t item_cost_bytes = 32;  // Even an empty frame takes memory and a place in the log.
constexpr std::size_t opening_cost_bytes = 32 << 10;
constexpr double share_for_first_openings = 0.1;  // Of a route's credit: what a few of its offers earn.
constexpr std::size_t opened_spans_max = 256;

constexpr std::size_t versions_max = 2;  // Of each frame, from each concentrator, under each kind of doubt.

// For each concentrator in one block. Five stores' worth of it still fits in one message.
constexpr std::size_t block_bytes_max = archive::window_slots * route_bytes_per_slot;
// Configurations count only beyond this, so that a few never take the room of the largest frames. Their
// number is free: a PDC's every edit gives all its stations a new one.
constexpr std::size_t block_configuration_bytes_free = 8 * frames::configuration_bytes_max;

constexpr int signature_checks_per_second = 1000;  // For each concentrator: 5% of a core.
constexpr std::size_t bytes_a_spot_check = 8 << 10;

std::uint32_t route_key(NodeId concentrator, StationId station) {
  return std::uint32_t{concentrator} << 16 | station;
}

bool is_sent_by(const archive::Item& item, NodeId concentrator) {
  return item.via == concentrator && item.standing != wire::Standing::filed_earlier;
}

std::size_t versions_from(const archive::Block& block, NodeId concentrator, Slot slot) {
  std::size_t count = 0;
  for (std::size_t index = block.lower_bound(slot); index < block.size() && block.slot_at(index) == slot;
       ++index) {
    count += is_sent_by(block[index], concentrator) ? 1 : 0;
  }
  return count;
}

// A reader may send each version as a guess, and then again to bear it out or take it back.
std::size_t versions_under(frames::Doubt doubt, const archive::Block& block, NodeId concentrator, Slot slot) {
  std::size_t count = 0;
  for (std::size_t index = block.lower_bound(slot); index < block.size() && block.slot_at(index) == slot;
       ++index) {
    const archive::Configuration* its = block.find_configuration(block[index].tag);
    const bool is_alike = its == nullptr || frames::doubt_in(*its->bytes) == doubt;
    count += is_sent_by(block[index], concentrator) && is_alike ? 1 : 0;
  }
  return count;
}

template <class Counts>
std::size_t configuration_bytes_charged(const archive::Block& block, const Counts& counts) {
  std::size_t bytes = 0;
  for (const archive::Configuration& configuration : block.configurations())
    bytes += counts(configuration.tag) ? configuration.bytes->size() : 0;
  return bytes - std::min(bytes, block_configuration_bytes_free);
}

// A guess leaves half of the room to the copies that may follow it.
bool has_filled(const archive::Block& block, NodeId concentrator,
                const archive::Configuration& configuration) {
  // The usual frame is judged without a look at any configuration, which would miss the cache.
  if (block.content_bytes() + block.configurations().size() * frames::configuration_bytes_max <
      block_bytes_max / 2)
    return false;
  const bool is_guess = frames::doubt_in(*configuration.bytes) == frames::Doubt::guess;
  const std::size_t room = is_guess ? block_bytes_max / 2 : block_bytes_max;
  const auto any = [](wire::ConfigTag) { return true; };
  if (block.content_bytes() + configuration_bytes_charged(block, any) < room) return false;
  std::size_t bytes = 0;
  std::set<wire::ConfigTag> tags;
  for (std::size_t index = 0; index < block.size(); ++index) {
    const archive::Item item = block[index];
    if (!is_sent_by(item, concentrator)) continue;
    bytes += item.body.size() + item.proof.size();
    tags.insert(item.tag);
  }
  const auto is_its_own = [&](wire::ConfigTag tag) { return tags.contains(tag); };
  return bytes + configuration_bytes_charged(block, is_its_own) >= room;
}

}  // namespace

Admission::Admission(site::SitePtr site, std::uint64_t seed) : verifier_(site, std::nullopt), random_(seed) {
  on_site(std::move(site));
}

void Admission::on_site(site::SitePtr site) {
  site_ = std::move(site);
  upgraded_from_ = site::first_slot_under(*site_, site::Release::v0_4);
  verifier_ = {site_, site::mac_secrets(*site_, Role::store), Role::store};
  lay_routes();
}

void Admission::set_former_routes(FormerRoutes routes) {
  former_routes_ = std::move(routes);
  lay_routes();
}

void Admission::lay_routes() {
  for (const auto& [key, route] : routes_) route->allowed = false;
  std::unordered_map<std::string_view, NodeId> concentrators;
  for (const site::NodeSpec& node : site_->nodes) {
    if (node.role == Role::concentrator && !node.banned) concentrators[node.name] = node.id;
  }
  const auto allow = [&](const std::string& name, const grid::Station& station, Slot until) {
    const auto concentrator = concentrators.find(name);
    if (concentrator == concentrators.end()) return;
    std::unique_ptr<Route>& known = routes_[route_key(concentrator->second, station.id)];
    if (!known) known = std::make_unique<Route>();
    Route& route = *known;
    if (route.allowed && until < route.until) return;
    route.allowed = true;
    route.until = until;
    route.concentrator = concentrator->second;
    route.is_signed |= station.is_signed();
    route.free_frames = frames::frames_a_slot(station.rate, site_->settings.rate);
    route.frame_allowance_bytes = allowance_base_bytes + allowance_per_channel_bytes * station.channel_count;
  };
  // Every recent model counts: frames on their way during a change must still be saved.
  for (const site::ModelVersion& version : site_->models) {
    for (const grid::Station& station : version.model->stations) {
      for (const std::string& name : station.concentrators)
        allow(name, station, std::numeric_limits<Slot>::max());
    }
  }
  // A store that was away takes all that it would have taken at the time. A plain device can't resend, and
  // its reader may have been cut off for any time before it heard of a move.
  const Slot grace = site_->settings.rate.slots_in(site::models_kept_for);
  for (const auto& [key, former] : former_routes_) {
    allow(key.first, former.station,
          former.station.address.empty() ? former.until + grace : std::numeric_limits<Slot>::max());
  }
  // Configurations that come for these meanwhile are dropped, so the last one kept would go stale.
  for (const auto& [key, route] : routes_) {
    if (!route->allowed) route->configuration = {};
  }
}

void Admission::Route::configure(ByteView sent) {
  configuration = {};  // Packed frames must not pass for frames of the one before.
  if (sent.size() > frames::configuration_bytes_max) return;
  const bool is_tag = sent.size() == sizeof(wire::ConfigTag);
  const auto tag = is_tag ? decode<wire::ConfigTag>(sent) : Reader(sha256(sent)).read<wire::ConfigTag>();
  if (const auto known = std::ranges::find(kept, tag, &archive::Configuration::tag); known != kept.end()) {
    configuration = std::move(*known);
    kept.erase(known);
  }
  if (!is_tag) configuration = {tag, std::make_shared<const Bytes>(sent.begin(), sent.end())};
  if (!configuration.bytes) return;
  if (kept.size() == archive::configurations_kept) kept.erase(kept.begin());
  kept.push_back(configuration);
}

Admission::Route* Admission::find_route(NodeId concentrator, StationId station) {
  const auto route = routes_.find(route_key(concentrator, station));
  return route != routes_.end() && route->second->allowed ? route->second.get() : nullptr;
}

Outcome Admission::check_time(Instant now, Slot slot) const {
  const SlotRate rate = site_->settings.rate;
  const Slot current = rate.nearest(now);
  if (slot > current + rate.slots_in(ahead_max)) return Outcome::try_later;
  return slot < std::max<Slot>(0, current - rate.slots_in(backfill_max)) ? Outcome::too_old : Outcome::saved;
}

void Credit::earn(Instant now, double bytes_per_second, Duration saved_for) {
  const Duration passed = std::max(now - std::exchange(counted, now), Duration{0});
  bytes = std::min(bytes + bytes_per_second * to_seconds(passed), bytes_per_second * to_seconds(saved_for));
}

bool Admission::charge(Instant now, Route& route, std::size_t bytes, double share_left) {
  const auto cost = static_cast<double>(bytes);
  const auto bytes_per_second = static_cast<double>(route_bytes_per_slot * site_->settings.rate.per_second);
  route.credit.earn(now, bytes_per_second, route_saves_for);
  if (route.credit.bytes < cost + share_left * bytes_per_second * to_seconds(route_saves_for)) return false;
  Sender& sender = senders_[route.concentrator];
  sender.credit.earn(now, concentrator_bytes_per_second, concentrator_saves_for);
  if (sender.credit.bytes < cost) {
    if (sender.warned.passed(now)) {
      log::warn("node {} is held to {} MB/s of backfill, conflicting and outsize frames", route.concentrator,
                concentrator_bytes_per_second / 1e6);
      sender.warned = {now, 60s};
    }
    return false;
  }
  route.credit.bytes -= cost;
  sender.credit.bytes -= cost;
  return true;
}

Outcome Admission::charge_for_opening(Instant now, Route& route, archive::BlockKey key) {
  archive::WindowSet& opened = route.opened.at(archive::holds_sightings(key.stream) ? 1 : 0);
  if (!charge(now, route, opening_cost_bytes, opened.contains(key.window) ? share_for_first_openings : 0))
    return Outcome::try_later;
  if (opened.spans().size() >= opened_spans_max) opened = {};
  opened.add({key.window, key.window + 1});
  return Outcome::saved;
}

Outcome Admission::check_new_frame(Instant now, Route& route, const wire::FrameRecord& record,
                                   const archive::Configuration& configuration, const archive::Block* block,
                                   bool live) {
  if (record.frame.size() > frames::data_frame_bytes_max) return Outcome::over_cap;
  if (record.slot >= route.until) return Outcome::try_later;  // This store may lack a newer model.
  const std::size_t versions = block != nullptr ? versions_from(*block, route.concentrator, record.slot) : 0;
  const bool new_configuration = block == nullptr || block->find_configuration(record.config) == nullptr;
  // A faster device's frames between two slots are kept with the first. The credits bound their bytes.
  const bool slot_is_full =
      versions >= versions_max &&
      versions_under(frames::doubt_in(*configuration.bytes), *block, route.concentrator, record.slot) >=
          versions_max * frames::frames_a_slot(*configuration.bytes, site_->settings.rate);
  const bool capped =
      slot_is_full || (block != nullptr && has_filled(*block, route.concentrator, configuration));
  if (!capped) {
    const std::size_t bytes = record.frame.size() + record.proof.size();
    // A live block's first configuration is free as well: there is only one such block in a window.
    const std::size_t configuration_bytes =
        new_configuration && !(live && block == nullptr) ? configuration.bytes->size() : 0;
    const std::size_t free_bytes =
        live && versions < route.free_frames ? std::min<std::size_t>(bytes, route.frame_allowance_bytes) : 0;
    const std::size_t cost =
        bytes - free_bytes + configuration_bytes + (free_bytes == 0 ? item_cost_bytes : 0);
    if (cost == 0) return Outcome::saved;
    if (route.is_signed && !passes_spot_check(now, route, record, configuration, cost))
      return Outcome::try_later;
    if (charge(now, route, cost)) return Outcome::saved;
  }
  if (!route.is_signed) return capped ? Outcome::over_cap : Outcome::try_later;
  // It may be the genuine frame, so its station must keep it until this machine has been given the secret.
  if (verifier_.lacks_key_for(record)) return Outcome::try_later;
  if (!may_check_signature(now, route.concentrator)) return Outcome::try_later;
  if (is_genuine(record, configuration)) return Outcome::saved;
  return capped ? Outcome::over_cap : Outcome::try_later;
}

// To check all of a signed station's backfill would take a store's whole thread. So frames are picked by
// chance, and one that fails is charged for all the bytes that it stands for. Once the credit is short, each
// is checked. It is earned as fast as the live allowance, and isn't nil, as honest frames can fail too: those
// from before the station signed, under a wrong key, or filed by when they were made.
bool Admission::passes_spot_check(Instant now, Route& route, const wire::FrameRecord& record,
                                  const archive::Configuration& configuration, std::size_t cost) {
  Credit& credit = route.unproved;
  credit.earn(now, 1.0 * route.frame_allowance_bytes * route.free_frames * site_->settings.rate.per_second,
              unproved_saves_for);
  const bool by_chance = credit.bytes >= bytes_a_spot_check;
  if (by_chance && random_() % bytes_a_spot_check >= cost) return true;
  if (may_check_signature(now, route.concentrator) && is_genuine(record, configuration)) return true;
  const auto charged = static_cast<double>(by_chance ? std::max(cost, bytes_a_spot_check) : cost);
  if (credit.bytes < charged) return false;
  credit.bytes -= charged;
  return true;
}

bool Admission::may_check_signature(Instant now, NodeId concentrator) {
  Sender& sender = senders_[concentrator];
  if (sender.second.passed(now)) {
    sender.second = {now, 1s};
    sender.signature_checks_left = signature_checks_per_second;
  }
  return sender.signature_checks_left-- > 0;
}

bool Admission::is_genuine(const wire::FrameRecord& record,
                           const archive::Configuration& configuration) const {
  try {
    const auto parsed = frames::parse_configuration(record.station, *configuration.bytes);
    const auto placement = frames::place_frame_or_sighting(*parsed, record.frame, site_->settings.rate);
    return placement && placement->slot == record.slot && !verifier_.verify(*parsed, record);
  } catch (const Malformed&) {
    return false;
  }
}

}  // namespace meridian::store
