#pragma once

#include "agreement/messages.hpp"
#include "base/disk.hpp"

namespace meridian::agreement {

// The file "ledger": two checksummed copies, a page apart, overwritten in turn. A torn write spoils only
// the copy being written, and a save takes one sync and changes no metadata. Both calls block.
class LedgerFile {
 public:
  static constexpr const char* usual_name = "ledger";

  explicit LedgerFile(Disk& disk, std::string name = usual_name) : disk_(disk), name_(std::move(name)) {}

  // A missing or damaged file reads as empty. That is safe: any disk may be old, so no start relies on one.
  Ledger load();
  // True once it is durable.
  bool save(const Ledger& ledger);

 private:
  Disk& disk_;
  std::string name_;
  std::shared_ptr<File> file_;
  std::uint64_t sequence_ = 0;  // Of the newest good copy.
  bool failing_ = false;
};

}  // namespace meridian::agreement
