#include "archive/analog_blocks.hpp"

#include "archive/messages.hpp"
#include "archive/quorum.hpp"

namespace meridian::archive {

AnalogsFate save_analog_item(ArchiveReader& stores, Instant arrival, ByteView body) {
  const site::Site& site = *stores.site();
  const std::vector<NodeId>& members = site.shards.front().stores;
  const Bytes item = encode(Item{.slot = analog_slot(site.settings.rate, arrival), .body = body});
  const Write write{{{.id = 1, .content = Content::analogs, .items = item}}};
  MachineCount synced(site);
  AnalogsFate fate = AnalogsFate::unsaved;
  for (const auto& [store, written] :
       stores.ask_all<Written>({members.begin(), members.end()}, write, ArchiveReader::Patience::brief)) {
    if (written.answers.size() != 1 || written.answers.front().answer != Answer::synced) continue;
    if (const std::vector<Refusal>& refusals = written.answers.front().refusals; refusals.empty()) {
      synced.add(store);
    } else {
      const bool is_late = refusals.front().outcome == Outcome::too_old;
      if (fate != AnalogsFate::too_many) fate = is_late ? AnalogsFate::too_late : AnalogsFate::too_many;
    }
  }
  if (synced.enough()) return AnalogsFate::saved;
  stores.forget_failures();
  return fate;
}

Completeness read_analog_items(ArchiveReader& stores, std::span<const Slot> slots,
                               const std::function<void(const Item&)>& visit, Seconds seconds) {
  if (slots.empty()) return {};
  constexpr auto brief = ArchiveReader::Patience::brief;
  const site::Shard& shard = stores.site()->shards.front();
  const std::vector<NodeId> holders = possible_holders(shard);
  Completeness completeness;
  std::map<NodeId, Witness> witnesses;
  std::set<NodeId> asked;
  // The listing only tells how far each store can be relied on.
  const ListBlocks list{.id = 1, .range = {slots.front(), slots.back() + 1}, .estimates = true};
  for (const auto& [store, listing] :
       stores.ask_all<Listing>({holders.begin(), holders.end()}, list, brief)) {
    const bool is_caught_up = !listing.caught_up.empty() && listing.caught_up.front() != 0;
    witnesses[store] = std::ranges::any_of(listing.windows, &WindowListing::damaged) ? Witness::damaged
                       : is_caught_up                                                ? Witness::sure
                                                                                     : Witness::unsure;
    if (listing.expired) completeness.doubts.insert(Completeness::deleted);
    asked.insert(store);
  }
  if (seconds == Seconds::closed) {
    auto replies = stores.ask_all<AnalogsClosed>(asked, CloseAnalogs{3, {slots.begin(), slots.end()}}, brief);
    for (const NodeId store : asked) {
      if (!replies[store].are_closed) witnesses[store] = Witness::silent;
    }
  }
  for (const Slot slot : slots) {
    FetchedBlock fetched{{window_of(slot), analog_stream(slot)}};
    auto replies = stores.ask_all<Blocks>(asked, FetchBlocks{.id = 2, .keys = {fetched.key}}, brief);
    for (const NodeId store : std::exchange(asked, {})) {
      if (replies[store].blocks.size() != 1) {
        witnesses[store] = Witness::silent;
        continue;
      }
      asked.insert(store);
      EncodedBlock& block = replies[store].blocks.front();
      if (block.damaged) witnesses[store] = Witness::damaged;
      if (!block.bytes.empty() && std::ranges::count(fetched.versions, block.bytes) == 0)
        fetched.versions.push_back(std::move(block.bytes));
    }
    if (fetched.versions.empty()) continue;
    const Block block = fetched.unite();
    for (std::size_t index = 0; index < block.size(); ++index) visit(block[index]);
  }
  if (!covers_all_saved(shard, [&](NodeId store) { return witnesses[store]; })) {
    completeness.doubts.insert("too few stores have answered to show that no analogs are missing");
    stores.forget_failures();
  }
  return completeness;
}

}  // namespace meridian::archive
