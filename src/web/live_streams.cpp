#include "web/live_streams.hpp"

namespace meridian::web {
namespace {

constexpr std::size_t queued_bytes_max = 2 << 20;

bool is_closed(const net::HttpExchange& exchange) { return !exchange.is_open(); }

}  // namespace

void LiveStreams::open(const ExchangePtr& exchange, const Request& request) {
  request.allow_only({"buses", "areas", "every", "measurements", "corrections", "flows", "angles", "format"});
  std::size_t count = 0;
  for (const auto& [query, audience] : audiences_) count += audience.streams.size();
  if (count >= streams_max) throw HttpError(503, "this gateway has too many live streams");
  Audience& audience = audiences_.try_emplace(request.query, Audience{Rendering(request)}).first->second;
  exchange->begin(200, headers_for(audience.rendering.content_type()));
  exchange->write(audience.rendering.preamble(request.site->settings));
  audience.streams.push_back({exchange});
}

void LiveStreams::publish(const client::Estimate& whole, const grid::ModelPtr& model) {
  close_if(is_closed);
  const bool first_record = whole.mark == wire::Mark::first;
  for (auto& [query, audience] : audiences_) {
    Rendering& rendering = audience.rendering;
    if (whole.slot % rendering.filter().every != 0 || !(first_record || rendering.filter().corrections))
      continue;
    std::string record;
    for (Stream& stream : audience.streams) {
      if (!has_room(stream, rendering, whole.slot, first_record)) continue;
      if (std::exchange(stream.model, model->hash) != model->hash)
        stream.exchange->write(rendering.bus_list(model));
      if (record.empty()) record = rendering.render(whole, model);
      stream.exchange->write(record);
    }
  }
}

void LiveStreams::publish(const client::Skipped& skipped) {
  close_if(is_closed);
  for (auto& [query, audience] : audiences_) {
    if (skipped.slot % audience.rendering.filter().every != 0) continue;
    for (Stream& stream : audience.streams) {
      if (!has_room(stream, audience.rendering, skipped.slot, true)) continue;
      stream.exchange->write(audience.rendering.render(skipped, skipped.slot + 1));
    }
  }
}

void LiveStreams::close_if(const std::function<bool(const net::HttpExchange&)>& condition) {
  for (auto& [query, audience] : audiences_) {
    audience.streams.remove_if(
        [&](const Stream& stream) { return !stream.exchange || condition(*stream.exchange); });
  }
  std::erase_if(audiences_, [](const auto& entry) { return entry.second.streams.empty(); });
}

bool LiveStreams::has_room(Stream& stream, const Rendering& rendering, Slot slot, bool first_record) {
  if (stream.exchange->queued_bytes() > queued_bytes_max) {
    // Nothing can stand in for a missed correction, so the stream ends, which its client will notice.
    if (!first_record) stream.exchange.reset();
    if (!stream.missed_from) stream.missed_from = slot;
    return false;
  }
  if (stream.missed_from && first_record) {
    const Slot from = *std::exchange(stream.missed_from, std::nullopt);
    stream.exchange->write(rendering.render({from, {}, "http", "the subscriber read too slowly"}, slot));
  }
  return true;
}

}  // namespace meridian::web
