#include "web/live_streams.hpp"

#include "client/joiner.hpp"

namespace meridian::web {
namespace {

constexpr std::size_t queued_bytes_max = 2 << 20;
constexpr Duration correction_span = 20s;  // By then the last has come, or a notice of it.
constexpr Duration last_chance = 4s;       // Before that span's end.
constexpr std::size_t everything = std::numeric_limits<std::size_t>::max();

std::size_t bytes_of(const std::vector<net::Chunk>& chunks) {
  std::size_t bytes = 0;
  for (const net::Chunk& chunk : chunks) bytes += chunk.text->size();
  return bytes;
}

bool is_closed(const net::HttpExchange& exchange) { return !exchange.is_open(); }

}  // namespace

LiveStreams::LiveStreams(net::Loop& loop, std::vector<CellId> cells, Slot from_slot,
                         std::function<void()> on_leaving)
    : cells_(std::move(cells)),
      from_slot_(from_slot),
      on_leaving_(std::move(on_leaving)),
      lull_(loop, [this] {
        lull_awaited_ = false;
        for (auto& [query, audience] : audiences_) send_held(audience, audience.bytes_per_lull);
      }) {}

std::size_t LiveStreams::size() const {
  std::size_t count = 0;
  for (const auto& [query, audience] : audiences_) count += audience.streams.size();
  for (const Leaver& leaver : leavers_) count += leaver.audience.mapped().streams.size();
  return count;
}

void LiveStreams::open(const ExchangePtr& exchange, const Request& request, Slot from_slot) {
  net::HttpFields query = request.query;
  query.erase("from");
  auto found = audiences_.find(query);
  if (found == audiences_.end()) {
    const Slot lulls =
        std::min<Slot>(request.filter().every / 2, request.site->settings.rate.slots_in(spread_max));
    found = audiences_.emplace(query, Audience{Rendering(request), std::max<Slot>(lulls, 1)});
  }
  Audience& audience = found->second;
  exchange->begin(200, headers_for(audience.rendering.content_type()));
  exchange->write(net::share(audience.rendering.preamble(request.site->settings)));
  audience.streams.push_back({exchange, from_slot});
}

void LiveStreams::absorb(LiveStreams& other) {
  if (other.cells_ != cells_ || other.next_slot_ != next_slot_ || next_slot_ == 0) return;
  for (auto next = other.audiences_.begin(); next != other.audiences_.end();) {
    const auto entry = next++;
    if (entry->second.rendering.filter().corrections) continue;
    auto audience = other.audiences_.extract(entry);
    send_held(audience.mapped(), everything);
    if (const auto alike = audiences_.find(audience.key()); alike != audiences_.end()) {
      alike->second.streams.splice(alike->second.streams.end(), audience.mapped().streams);
    } else {
      audiences_.insert(std::move(audience));
    }
  }
}

void LiveStreams::hand_over(const std::function<LiveStreams&(const std::vector<CellId>&, Slot)>& find) {
  for (Leaver& leaver : std::exchange(leavers_, {})) {
    LiveStreams& next = find(leaver.cells, leaver.from_slot);
    leaver.audience.mapped().fitting_model = {};
    leaver.audience.mapped().left_at.erase(&next);  // One that is gone may have had its address.
    next.audiences_.insert(std::move(leaver.audience));
  }
}

bool LiveStreams::fits(Audience& audience, const grid::ModelPtr& model) const {
  if (audience.fitting_model != model->hash && audience.rendering.cells_under(model) != cells_) return false;
  audience.fitting_model = model->hash;
  return true;
}

void LiveStreams::publish(const client::Estimate& whole, const grid::ModelPtr& model,
                          const LiveStreams* former) {
  close_if(is_closed);
  if (whole.mark != wire::Mark::first) {
    for (Audience* audience : takers_of_corrections()) {
      if (whole.slot % audience->rendering.filter().every == 0 && takes(*audience, former, whole.slot))
        send(*audience, whole, model);
    }
    return;
  }
  next_slot_ = whole.slot + 1;
  await_lull();
  for (auto next = audiences_.begin(); next != audiences_.end();) {
    const auto entry = next++;
    Audience& audience = entry->second;
    if (whole.slot % audience.rendering.filter().every != 0) continue;
    send_held(audience, everything);
    if (!fits(audience, model)) {
      // If it came here for this very timestamp, each cell has the buses in the other.
      if (whole.slot == from_slot_) {
        send_skip(audience, {whole.slot, whole.time, "http", client::model_changed});
      } else {
        leave(entry, whole.slot);
      }
      continue;
    }
    send(audience, whole, model);
  }
}

void LiveStreams::send(Audience& audience, const client::Estimate& whole, const grid::ModelPtr& model) {
  Rendering& rendering = audience.rendering;
  net::SharedText bus_list;
  net::Chunk record;
  for (Stream& stream : audience.streams) {
    const bool is_first = whole.mark == wire::Mark::first;
    // Before a stream began, a cut may have had its buses in other cells than these.
    if (!is_first && (!stream.first_slot || whole.slot < *stream.first_slot)) continue;
    if (!has_room(stream, rendering, whole.slot, is_first)) continue;
    if (std::exchange(stream.model, model->hash) != model->hash) {
      if (!bus_list) bus_list = net::share(rendering.bus_list(model));
      stream.held.push_back({bus_list});
    }
    if (!record.text) record = rendering.render_live(whole, model);
    stream.held.push_back(record);
  }
  pace(audience);
}

bool LiveStreams::takes(const Audience& audience, const LiveStreams* former, Slot slot) const {
  const auto left = audience.left_at.find(former != nullptr ? former : this);
  return left != audience.left_at.end() ? slot < left->second : former == nullptr;
}

// Those that are about to be handed over too.
std::vector<LiveStreams::Audience*> LiveStreams::takers_of_corrections() {
  std::vector<Audience*> takers;
  for (auto& [query, audience] : audiences_) takers.push_back(&audience);
  for (Leaver& leaver : leavers_) takers.push_back(&leaver.audience.mapped());
  std::erase_if(takers, [](const Audience* one) { return !one->rendering.filter().corrections; });
  return takers;
}

bool LiveStreams::gives_up_on_leavers() {
  return net::steady_clock() > needed_until_ - last_chance && !std::exchange(gave_up_, true);
}

void LiveStreams::leave(Audiences::iterator entry, Slot slot) {
  std::vector<CellId> cells = entry->second.rendering.cells();
  entry->second.left_at[this] = slot;
  if (entry->second.rendering.filter().corrections) {
    needed_until_ = net::steady_clock() + correction_span;
    gave_up_ = false;
  }
  leavers_.push_back({audiences_.extract(entry), std::move(cells), slot});
  on_leaving_();
}

void LiveStreams::publish(const client::Skipped& skipped, const grid::ModelPtr& model) {
  close_if(is_closed);
  next_slot_ = skipped.slot + 1;
  await_lull();
  for (auto next = audiences_.begin(); next != audiences_.end();) {
    const auto entry = next++;
    Audience& audience = entry->second;
    if (skipped.slot % audience.rendering.filter().every != 0) continue;
    const bool stays = !model || skipped.slot == from_slot_ || fits(audience, model);
    stays ? send_skip(audience, skipped) : leave(entry, skipped.slot);
  }
}

void LiveStreams::publish(const std::vector<client::Missed>& missed, const LiveStreams* former) {
  close_if(is_closed);
  for (Audience* taker : takers_of_corrections()) {
    Audience& audience = *taker;
    const wire::Filter& filter = audience.rendering.filter();
    for (Stream& stream : audience.streams) {
      const std::uint64_t count = std::ranges::count_if(missed, [&](const client::Missed& one) {
        return stream.first_slot && takes(audience, former, one.slot) &&
               (one.version == 0 || (one.slot >= *stream.first_slot && one.slot % filter.every == 0));
      });
      if (count > 0 && has_room(stream, audience.rendering, 0, false))
        stream.held.push_back({net::share(audience.rendering.render(wire::MissedCorrections{count}))});
    }
    send_held(audience, everything);
  }
}

void LiveStreams::send_skip(Audience& audience, const client::Skipped& skipped) {
  const net::SharedText record = net::share(audience.rendering.render(skipped, skipped.slot + 1));
  for (Stream& stream : audience.streams) {
    if (has_room(stream, audience.rendering, skipped.slot, true)) stream.held.push_back({record});
  }
  send_held(audience, everything);
}

void LiveStreams::await_lull() {
  if (!std::exchange(lull_awaited_, true)) lull_.start_in(lull_delay);
}

void LiveStreams::pace(Audience& audience) {
  std::size_t bytes = 0;
  for (const Stream& stream : audience.streams) bytes += bytes_of(stream.held);
  if (audience.rendering.filter().every == 1 || bytes <= lull_bytes_min)
    return send_held(audience, everything);
  audience.bytes_per_lull = std::max({audience.bytes_per_lull, lull_bytes_min, bytes / audience.lulls + 1});
}

// Always in the same order, so that each stream's records come evenly spaced.
void LiveStreams::send_held(Audience& audience, std::size_t bytes) {
  std::size_t sent = 0;
  for (Stream& stream : audience.streams) {
    if (sent >= bytes) return;
    if (!stream.exchange) continue;
    sent += bytes_of(stream.held);
    for (net::Chunk& chunk : std::exchange(stream.held, {})) stream.exchange->write(std::move(chunk));
  }
  audience.bytes_per_lull = 0;
}

void LiveStreams::close_if(const std::function<bool(const net::HttpExchange&)>& condition) {
  for (Leaver& leaver : leavers_)
    leaver.audience.mapped().streams.remove_if([](const Stream& stream) { return !stream.exchange; });
  for (auto& [query, audience] : audiences_) {
    audience.streams.remove_if(
        [&](const Stream& stream) { return !stream.exchange || condition(*stream.exchange); });
  }
  std::erase_if(audiences_, [](const auto& entry) { return entry.second.streams.empty(); });
}

bool LiveStreams::has_room(Stream& stream, const Rendering& rendering, Slot slot, bool first_record) {
  if (first_record && slot < stream.from_slot) return false;
  if (first_record && !stream.first_slot) stream.first_slot = slot;
  if (stream.exchange->queued_bytes() + bytes_of(stream.held) > queued_bytes_max) {
    // Nothing can stand in for a missed correction, so the stream ends, which its client will notice.
    if (!first_record) stream.exchange.reset();
    if (!stream.missed_from) stream.missed_from = slot;
    stream.missed_until = slot + 1;
    return false;
  }
  // These skips are first records, so nothing may pass them.
  if (stream.missed_from) {
    const Slot from = *std::exchange(stream.missed_from, std::nullopt);
    const Slot until = first_record ? slot : stream.missed_until;
    stream.held.push_back(
        {net::share(rendering.render({from, {}, "http", "the subscriber read too slowly"}, until))});
  }
  return true;
}

}  // namespace meridian::web
