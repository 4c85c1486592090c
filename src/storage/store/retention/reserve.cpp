#include "store/retention/reserve.hpp"

namespace meridian::store {
namespace {

const char* const reserve_file = "reserve";
constexpr std::uint64_t reserved_for_records_bytes = 4 << 20;

}  // namespace

void Reserve::give_up(Disk& disk) { disk.remove(reserve_file); }

void Reserve::adjust(Disk& disk, std::uint64_t window_bytes, const std::function<bool()>& has_a_use) {
  const std::uint64_t wanted = std::max(held_bytes_, reserved_for_records_bytes + 2 * window_bytes);
  const std::uint64_t free_bytes = disk.free_bytes();
  const bool is_needed = free_bytes + held_bytes_ < 2 * wanted && has_a_use();
  try {
    if (is_needed) {
      lent_bytes_ = wanted;
      held_bytes_ = 0;
      give_up(disk);
    } else if (held_bytes_ < wanted) {
      const std::shared_ptr<File> existing = disk.open(reserve_file);
      const std::uint64_t size = existing ? existing->size() : 0;
      lent_bytes_ = wanted - std::min(wanted, size);
      // Frames that were acknowledged may need the last of the room for their segments.
      if (free_bytes + size < 2 * wanted) return;
      (existing ? existing : disk.create(reserve_file))->allocate(wanted);
      held_bytes_ = wanted;
      lent_bytes_ = 0;
    }
  } catch (const DiskError&) {  // NOLINT(bugprone-empty-catch): frames then leave that much room free.
  }
}

}  // namespace meridian::store
