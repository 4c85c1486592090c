#pragma once

#include "store/estimate_gaps.hpp"
#include "store/keeper.hpp"
#include "store/origins.hpp"

namespace meridian::store {

using Standing = std::vector<archive::ShardStanding>;  // By shard.

Fingerprint fingerprint_of_shards(const site::Site& site);

// Answers requests to read. Each is a small job on threads of its own, and the asker sends the next when it
// is ready, so a slow reader holds nothing and a huge export takes turns with everyone else.
class ReadService {
 public:
  using Reply = std::function<void(Instant now, const Bytes& reply)>;

  // What is remembered of one link.
  struct Asker {
    std::uint64_t drops_at_listing = 0;
  };

  ReadService(node::Host& host, const site::SitePtr& site, Shelf& shelf, OpenBlocks& open, Keeper& keeper,
              const Origins& origins, const Standing& standing);

  // Throws Malformed. `reply` is called once, and never from inside this call.
  void serve(Instant now, Asker& asker, ByteView request, Reply reply);

 private:
  void list(const archive::ListBlocks& request, bool with_gaps, Reply reply);
  void fetch(const archive::FetchBlocks& request, Asker asker, Reply reply);
  void outline(const archive::AskOutline& request, Reply reply);
  void check(const archive::CheckBlocks& request, Reply reply);
  void survey(Instant now, const archive::Survey& request, Reply reply);
  void run(std::uint64_t id, std::function<Bytes()> work, Reply reply);
  void refuse(std::uint64_t id, std::string_view reason, Reply reply);

  const site::SitePtr& site_;
  Shelf& shelf_;
  OpenBlocks& open_;
  Keeper& keeper_;
  const Origins& origins_;
  const Standing& standing_;
  node::Worker& worker_;
};

}  // namespace meridian::store
