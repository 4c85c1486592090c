#include "agreement/spare_ledgers.hpp"

namespace meridian::agreement {

void SpareLedgers::on_claim(node::Peer from, CellId cell, const StoreClaim& claim) {
  check_plausible(claim.horizon);
  if (claim.seat < 0 || claim.seat >= replica_count) throw Malformed("a claim is for no seat");
  if (!waiting_.insert(from).second) return;  // It will ask again.
  Book& book =
      books_.try_emplace(cell, Book{LedgerFile(host_.disk(), fmt::format("ledger-{}", cell))}).first->second;
  const auto answer = std::make_shared<std::optional<Ledger>>();
  worker_.submit(
      [&book, claim, answer] {
        if (!book.ledger) book.ledger = book.file.load();
        Slot& horizon = book.ledger->lives[claim.seat].horizon;
        horizon = std::max(horizon, claim.horizon);
        // Even if nothing is new: it may have been read from a cache, or the last save may have failed.
        if (claim.horizon == 0 || book.file.save(*book.ledger)) *answer = book.ledger;
      },
      [this, from, claim, answer](Instant) {
        waiting_.erase(from);
        if (*answer) host_.send(from, StoreWitnessed{claim.horizon, **answer});
      });
}

}  // namespace meridian::agreement
