#include "concentrator/plain/left_frames.hpp"

#include "concentrator/plain/stream_bindings.hpp"
#include "concentrator/plain/stream_models.hpp"
#include "concentrator/plain/unread_frames.hpp"
#include "legacy/held_files.hpp"
#include "site/history/history.hpp"

namespace meridian::concentrator {
namespace {

void add_left(Leavings& leavings, station::ClockReading now, std::string stream, std::uint32_t boot,
              devices::Session::Memory memory) {
  if (boot != now.boot) agent::date_before_boot(memory.held);
  leavings.sessions.push_back({std::move(stream), std::move(memory)});
}

Slot oldest_slot_in(const Leavings& leavings, SlotRate rate) {
  std::uint32_t oldest = std::numeric_limits<std::uint32_t>::max();
  for (const agent::SavedSession& session : leavings.sessions) {
    for (const devices::KeptFrame& kept : session.memory.held) {
      if (const auto header = c37118::read_header(kept.frame))
        oldest = std::min(oldest, header->stamp.second);
    }
  }
  return rate.at_or_before(Instant{std::chrono::seconds{oldest}});
}

struct LeftStream {
  devices::DeviceAddress address;
  std::vector<StreamBindings::Period> periods;  // From the first that has stations.
};

std::map<std::string, LeftStream> streams_since(Slot first, const LeavingsContext& context) {
  const site::Site& site = context.site;
  std::map<std::string, LeftStream> streams;
  std::set<StationId> listed;
  const auto add_model = [&](Slot from_slot, const grid::Model& model) {
    for (auto& [name, stream] : streams) stream.periods.push_back({from_slot});
    for (const grid::Station& station : model.stations) {
      if (context.takes_any_station || is_listed_by(station, context.reader)) listed.insert(station.id);
      const auto address =
          listed.contains(station.id) ? sound_address_of(station, context.reader) : std::nullopt;
      if (!address) continue;
      LeftStream& stream =
          streams.try_emplace(devices::name_of_stream(*address), LeftStream{*address, {{from_slot}}})
              .first->second;
      stream.periods.back().stations.push_back(wanted_at(*address, station, site));
    }
  };
  if (!site.history) add_model(0, *site.models.front().model);
  for (const site::ActivateModel& activation :
       site.history ? site.history->models->activations_from(first) : std::vector<site::ActivateModel>{}) {
    if (const grid::ModelPtr model = site.history->models->staged_model(activation.hash))
      add_model(activation.from_slot, *model);
  }
  return streams;
}

void file_session(const agent::SavedSession& saved, const LeftStream& stream, const LeavingsContext& context,
                  const std::function<void(const SpoolRecord&)>& on_record) {
  StreamBindings bindings(context.site.settings.rate, [](const std::string&) {});
  bindings.follow(stream.periods, 0);
  const auto file = [&](const c37118::Header& header, ByteView frame, const devices::Arrival& arrival) {
    const Duration age = context.arrivals_now - arrival.at;
    const Reading reading{context.now.boot, context.now.steady - age, context.now.time - age, arrival.doubt,
                          true};
    bindings.period_for(arrival, reading.time)
        .split->split(
            header, frame, arrival, [&](const frames::ConfigurationPtr& configuration, ByteView own) {
              if (const SpoolRecord record{configuration, own, std::nullopt, reading}; is_readable(record))
                on_record(record);
            });
  };
  devices::Session session(
      stream.address.stream_id.value(), stream.address.configuration,
      {.on_configuration = [&](const c37118::Configuration& last) { bindings.configure(last); },
       .on_held = file});
  try {
    session.recall(saved.memory, false);
  } catch (const Malformed&) {
    // The frames' bytes can be kept without a configuration.
    devices::Session::Memory sound{.held = saved.memory.held};
    std::erase_if(sound.held,
                  [](const devices::KeptFrame& kept) { return !c37118::read_header(kept.frame); });
    session.recall(sound, false);
  }
  session.archive_held();
}

}  // namespace

std::string session_file_of(const std::string& stream) {
  return fmt::format("device-{:016x}-session", Reader(sha256(as_bytes(stream))).read<std::uint64_t>());
}

Leavings read_leavings(Disk& disk, station::ClockReading now) {
  legacy::HeldFiles held = legacy::read_held_files(disk);
  Leavings leavings{{}, std::move(held.names), std::move(held.damage)};
  for (legacy::HeldChunk& chunk : held.chunks)
    add_left(leavings, now, chunk.stream, chunk.boot, std::move(chunk.memory));

  std::map<std::string, Bytes> configurations;
  for (const std::string& name : disk.list()) {
    if (!name.starts_with("device-") || !name.ends_with("-session")) continue;
    std::optional<agent::SavedSession> saved = agent::read_session_file(disk, name, now);
    if (!saved) continue;
    if (!saved->memory.held.empty()) leavings.files.push_back(name);
    configurations[saved->stream_name] = saved->memory.configuration;
    leavings.sessions.push_back(*std::move(saved));
  }

  if (const std::optional<Bytes> content = disk.read_whole(unread_file)) {
    leavings.files.emplace_back(unread_file);
    for (UnreadFrames& unread : read_unread_frames(*content))
      add_left(leavings, now, unread.stream, unread.boot, {.held = std::move(unread.frames)});
  }
  for (agent::SavedSession& session : leavings.sessions) {
    if (session.memory.configuration.empty())
      session.memory.configuration = configurations[session.stream_name];
  }
  return leavings;
}

std::set<std::string> file_leavings(const Leavings& leavings, const LeavingsContext& context,
                                    const std::function<void(const SpoolRecord&)>& on_record) {
  if (leavings.files.empty()) return {};
  const SlotRate rate = context.site.settings.rate;
  const std::map<std::string, LeftStream> streams = streams_since(
      std::max<Slot>(oldest_slot_in(leavings, rate) - rate.slots_in(StreamBindings::kept_for), 0), context);
  std::set<std::string> unknown;
  for (const agent::SavedSession& saved : leavings.sessions) {
    if (saved.memory.held.empty()) continue;
    const auto stream = streams.find(saved.stream_name);
    stream != streams.end() ? file_session(saved, stream->second, context, on_record)
                            : void(unknown.insert(saved.stream_name));
  }
  return unknown;
}

}  // namespace meridian::concentrator
