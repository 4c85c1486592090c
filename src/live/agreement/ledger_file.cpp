#include "agreement/ledger_file.hpp"

#include <algorithm>

#include "base/log.hpp"

namespace meridian::agreement {
namespace {

constexpr std::uint64_t page_bytes = 4096;

struct Copy {
  static constexpr std::uint8_t current_format = 1;
  std::uint8_t format = current_format;
  std::uint64_t sequence = 0;
  Ledger ledger;
  MERIDIAN_FIELDS(format, sequence, ledger)
};

struct SealedCopy {
  Copy copy;
  Digest checksum{};
  MERIDIAN_FIELDS(copy, checksum)
};

}  // namespace

Ledger LedgerFile::load() {
  Copy newest;
  try {
    const std::shared_ptr<File> file = disk_.open(name_);
    for (std::uint64_t page = 0; file && page < 2; ++page) {
      Bytes bytes = encode(SealedCopy{});
      file->read_at(page * page_bytes, bytes);
      const auto [copy, checksum] = decode<SealedCopy>(bytes);
      const bool good = copy.format == Copy::current_format && checksum == sha256(encode(copy));
      if (good && copy.sequence > newest.sequence) newest = copy;
    }
    if (file && newest.sequence == 0)
      log::warn("the ledger is damaged: check this disk. The other replicas' ledgers take its place.");
  } catch (const DiskError& error) {
    log::warn("can't read the ledger: {}", error.what());
  }
  sequence_ = newest.sequence;
  return newest.ledger;
}

bool LedgerFile::save(const Ledger& ledger) {
  const Copy copy{.sequence = sequence_ + 1, .ledger = ledger};
  try {
    if (!file_) {
      std::shared_ptr<File> file = disk_.open(name_);
      if (!file) file = disk_.create(name_);
      disk_.sync_names();
      file_ = std::move(file);
    }
    // A retry after a failure rewrites the same page whole, so nothing rests on the failed write.
    file_->write_at((copy.sequence % 2) * page_bytes, encode(SealedCopy{copy, sha256(encode(copy))}));
    file_->sync();
  } catch (const DiskError& error) {
    if (!std::exchange(failing_, true)) log::warn("can't save the ledger: {}", error.what());
    return false;
  }
  failing_ = false;
  sequence_ = copy.sequence;
  return true;
}

}  // namespace meridian::agreement
