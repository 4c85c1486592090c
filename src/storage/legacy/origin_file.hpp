#pragma once

// A store's file `origin`, in which release 0.3 recorded that three disks had been empty or old at once.

#include "archive/window_set.hpp"
#include "base/disk.hpp"

namespace meridian::legacy {

// A former disk of a store came back, and three stores got all that it held. That is all that the store had
// when it was lost, before these windows.
struct Voucher {
  NodeId store = 0;
  archive::Window whole_until = 0;
  std::vector<archive::Window> gained_from;  // By shard.
  MERIDIAN_FIELDS(store, whole_until, gained_from)
};

struct Wipe {
  archive::Window until = 0;
  std::uint64_t id = 0;
  std::vector<NodeId> stores;       // The members whose disks were lost.
  std::vector<Voucher> vouchers{};  // Of some of them.
  MERIDIAN_FIELDS(until, id, stores, vouchers)
};

// The start of the record. Nothing that follows has a use any more.
struct OriginFile {
  static constexpr const char* name = "origin";
  static constexpr std::uint8_t format = 6;
  std::uint64_t disk = 0;
  bool is_new = false;
  std::vector<std::uint64_t> began_with;
  std::vector<Wipe> wipes;
  MERIDIAN_FIELDS(disk, is_new, began_with, wipes)
};

// For each wipe, the windows in which saved items may be gone. It blocks, and throws as archive::read_record.
std::vector<archive::WindowSpan> read_wipes(Disk& disk, std::size_t shards);

}  // namespace meridian::legacy
