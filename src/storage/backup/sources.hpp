#pragma once

#include <map>
#include <set>

#include "archive/messages.hpp"
#include "archive/reader/reader.hpp"
#include "archive/window_set.hpp"
#include "backup/pruning.hpp"

namespace meridian::backup {

// The sealed blocks of one window.
struct SealedBlocks {
  std::map<archive::Stream, std::map<archive::Fingerprint, std::vector<NodeId>>> holders;
  std::set<NodeId> damaged;
};

// As repair asks, so it takes in every kind of stream.
archive::ListBlocks all_blocks_of(archive::Window window);

// The stores that one run copies from. Each has sealed all that it held at the start, and has run since. One
// that fails is left out from then on. Calls block, and throw Error once the rest may lack something saved.
class Sources {
 public:
  Sources(site::SitePtr site, const archive::Dial& dial, double bytes_per_second_max);

  std::map<NodeId, Bytes> exchange(const std::map<NodeId, Bytes>& requests);

  template <Message Reply>
  std::map<NodeId, Reply> ask(const std::map<NodeId, Bytes>& requests) {
    std::map<NodeId, Reply> replies;
    for (const auto& [store, reply] : exchange(requests)) replies[store] = decode<Reply>(reply);
    return replies;
  }

  template <Message Reply>
  std::map<NodeId, Reply> ask_all(const Message auto& request) {
    std::map<NodeId, Bytes> requests;
    for (const auto& [store, link] : links_) requests[store] = encode(request);
    return ask<Reply>(requests);
  }

  Deleted ask_what_is_deleted();
  Deleted ask_what_may_be_pruned(Instant now);
  // Nothing if the stores answered too far apart to show every block.
  std::optional<SealedBlocks> ask_what_is_held(archive::Window window);

  // Whether they have every saved item of a window between them, in which these have damage.
  [[nodiscard]] bool have_all_despite(const std::set<NodeId>& damaged) const;
  [[nodiscard]] bool includes(NodeId store) const { return links_.contains(store); }
  [[nodiscard]] std::uint64_t bytes_received() const { return bytes_received_; }

 private:
  void require_enough() const;

  site::SitePtr site_;
  double bytes_per_second_max_;
  std::map<NodeId, std::unique_ptr<archive::StoreLink>> links_;
  std::map<NodeId, archive::SurveyReply> at_start_;
  std::vector<std::string> failures_;
  std::uint64_t bytes_received_ = 0;
};

}  // namespace meridian::backup
