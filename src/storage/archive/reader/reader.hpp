#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>

#include "archive/block.hpp"
#include "site/site.hpp"

namespace meridian::archive {

inline SlotRange slots_between(SlotRate rate, Instant from, Instant until) {
  const Instant epoch{};
  return {rate.at_or_after(std::max(from, epoch)), rate.at_or_after(std::max(until, epoch))};
}

struct Completeness {
  static constexpr const char* deleted =
      "some of this span has passed the retention time, and may have been deleted";
  static constexpr const char* damaged = "stores have found damage in this span, and not yet repaired it";
  static constexpr const char* past_repair =
      "saved data of this span may be lost for good, to damage or to lost disks";
  static constexpr const char* unjudged =
      "too few stores and estimators are up to show that the stores' disks are neither new nor old";
  static constexpr const char* unchecked =
      "the MACs of some frames couldn't be checked, so these figures may be wrong";
  // Particulars follow these.
  static constexpr const char* missing = "saved data is missing from the stores";
  static constexpr const char* unknown_frames =
      "three stores stopped together or had new or old disks, so it is unknown whether more frames were "
      "saved";
  static constexpr const char* unknown = "it is unknown whether all published estimates were saved";
  static constexpr const char* overdue = "the estimators have yet to save some estimates";

  std::set<std::string> doubts;  // In words: why something that was saved may be missing from the result.
  std::set<std::string> assumptions{};  // In words: what a complete result rests on, and nothing can show.

  [[nodiscard]] bool complete() const { return doubts.empty(); }
  void add(Completeness other) {
    doubts.merge(other.doubts);
    assumptions.merge(other.assumptions);
  }
};

// Of a read that begins before the stores' last joint start. No disk can show that it is the latest.
std::string assumption_of_joint_start(SlotRate rate, Slot start);

// A blocking connection to one store. Both calls throw Error when it breaks or the store stays silent.
class StoreLink {
 public:
  virtual ~StoreLink() = default;
  virtual void send(ByteView message, Duration patience) = 0;
  virtual Bytes receive(Duration patience) = 0;
};
using Dial = std::function<std::unique_ptr<StoreLink>(const site::NodeSpec& store)>;

// A reader has no other source of time, so one in the seeded simulation replays however slowly that runs.
struct Clocks {
  std::function<Instant()> wall;
  std::function<Duration()> steady;

  static Clocks of_this_machine();
};

// Over TLS, as a user or a gateway.
Dial dial_with(const site::SitePtr& site, const Credential& credential);

// A block as it came from the stores: in more than one version if they differ.
struct FetchedBlock {
  BlockKey key;
  std::vector<Bytes> versions;

  [[nodiscard]] Block unite() const;  // Every item, as receipts count them.
  // Each frame once, with the verdict on its time that holds. That takes the site, for its bans.
  [[nodiscard]] Block decode(const site::Site* site = nullptr) const;
};

struct Picks;

enum class Batches : std::uint8_t { whole_windows, small };

// Merges what the stores hold. It blocks, and serves one thread at a time. It keeps its connections
// between reads, so keep it for as long as the site stays the same. A store that fails is a doubt at
// worst, never an exception. A visitor may throw to stop the read.
class ArchiveReader {
 public:
  // `threads` decompress.
  ArchiveReader(site::SitePtr site, Dial dial, int threads = 1,
                const Clocks& clocks = Clocks::of_this_machine());
  ~ArchiveReader();

  // Each call has the blocks of one or more whole windows, by window and then station, and calls come in
  // order of time. Blocks can hold slots outside the range. No stations means all of them. Proofs aren't
  // checked here: FrameChecker turns blocks into checked values.
  using OnBlocks = std::function<void(std::span<const Block> blocks)>;
  Completeness read_frames(SlotRange range, std::span<const StationId> stations, const OnBlocks& visit);

  // The same blocks in the same order, left for the caller to decode.
  using OnFetched = std::function<void(std::vector<FetchedBlock> blocks)>;
  Completeness fetch_frames(SlotRange range, std::span<const StationId> stations, Batches batches,
                            const OnFetched& visit);

  // The blocks of the stations' sightings, as far as the stores give them: one that is missing only costs a
  // claim. It has connections of its own, so it may be called during another read, by one thread at a time.
  std::vector<FetchedBlock> fetch_sightings(SlotRange range, std::span<const StationId> stations);

  // Every version of every estimate, by slot, cell and version, as an encoded wire::EstimateRecord. No cells
  // means all of them. A span in which a published one may be missing is a doubt.
  using OnEstimate = std::function<void(Slot slot, std::uint32_t version, ByteView estimate)>;
  Completeness read_estimates(SlotRange range, const OnEstimate& visit, const std::set<CellId>& cells = {});
  Completeness read_estimate_items(SlotRange range, const std::function<void(const Item&)>& visit,
                                   const std::set<CellId>& cells = {});
  // A block has one cell's versions of one slot. With `picks`, the stores may cut them down to those.
  Completeness read_estimate_blocks(SlotRange range, const std::function<void(const Block&)>& visit,
                                    const std::set<CellId>& cells, const Picks* picks = nullptr);

  // One request for each store, and the replies of those that gave one.
  enum class Patience : std::uint8_t { brief, ample };
  std::map<NodeId, Bytes> ask(const std::map<NodeId, Bytes>& requests, Patience patience);
  template <Message Reply>
  std::map<NodeId, Reply> ask_all(const std::set<NodeId>& stores, const Message auto& request,
                                  Patience patience) {
    std::map<NodeId, Bytes> requests;
    for (const NodeId store : stores) requests[store] = encode(request);
    std::map<NodeId, Reply> replies;
    for (const auto& [store, reply] : ask(requests, patience)) replies[store] = decode<Reply>(reply);
    return replies;
  }

  // It has connections of its own, so any thread may call it during a read. Nothing if the store fails.
  std::optional<Bytes> ask_aside(NodeId store, Bytes request);

  // A store that has failed is left alone for a while. After this, it is asked again.
  void forget_failures();

  // Blocks are fetched from this store if it has them.
  void prefer(NodeId store);

  // It is called between the steps of every read, and may throw to stop it.
  void set_checkpoint(std::function<void()> checkpoint);

  // It is called with a read's assumption about the stores' disks before anything is visited.
  void set_on_assumption(std::function<void(const std::string&)> tell);

  [[nodiscard]] const site::SitePtr& site() const;
  [[nodiscard]] int threads() const;
  [[nodiscard]] Instant now() const;

 private:
  [[nodiscard]] OnFetched decoding_for(OnBlocks visit) const;

  class State;
  std::unique_ptr<State> state_, for_sightings_, aside_;
};

}  // namespace meridian::archive
