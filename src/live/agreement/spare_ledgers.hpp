#pragma once

#include <map>
#include <set>

#include "agreement/ledger_file.hpp"
#include "node/node.hpp"

namespace meridian::agreement {

// A store's part in the fence: it syncs the horizons of a cell whose replicas' disks have stalled. The file
// "ledger-CELL" is made only then.
class SpareLedgers {
 public:
  explicit SpareLedgers(node::Host& host)
      : host_(host), worker_(host.make_worker("ledger", 1, node::Priority::live)) {}

  // From an estimator of that cell. Throws Malformed.
  void on_claim(node::Peer from, CellId cell, const StoreClaim& claim);

 private:
  // Used only on the worker.
  struct Book {
    LedgerFile file;
    std::optional<Ledger> ledger;
  };

  node::Host& host_;
  node::Worker& worker_;
  std::map<CellId, Book> books_;
  std::set<node::Peer> waiting_;
};

}  // namespace meridian::agreement
