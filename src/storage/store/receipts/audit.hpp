#pragma once

#include "archive/receipts/messages.hpp"
#include "site/site.hpp"
#include "store/receipts/receipt_files.hpp"
#include "store/retention/kind.hpp"

namespace meridian::store {

// What one store has heard from the others of a span of windows for which it owes receipts.
struct Audit {
  struct Shard {
    bool is_own = false;
    std::vector<NodeId> sure{};       // The members that were, if they were asked for their counts.
    archive::WindowSet taken_over{};  // A store that was asked has settled these.
  };
  struct Outcome {
    archive::WindowSet heard;     // As far as all the replies went.
    archive::WindowSet on_three;  // All that the receipts list is on three machines now, or is unkept.
    archive::WindowSet written;
    archive::WindowSet unreadable;            // This store's receipts that were.
    std::vector<archive::WindowSet> settled;  // By shard: the receipts list all that was saved there.
  };

  site::SitePtr site;
  archive::WindowSpan span;
  archive::WindowSet own_receipts;
  ByKind<archive::WindowSet> unkept;  // Retention lets the store delete these.
  std::vector<Shard> shards;
  std::map<NodeId, archive::Receipts> replies;

  // Raises this store's receipts to the others', and to what three machines hold. It blocks, and throws
  // Error.
  [[nodiscard]] Outcome conclude(Disk& disk) const;
};

}  // namespace meridian::store
