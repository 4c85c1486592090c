// A spool whose file is damaged gives back only frames that were put in.

#include "agent/disk_spool.hpp"
#include "world/machines/world.hpp"

using namespace meridian;

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  static world::World world(1);
  static Disk* const disk = &world.add({Role::station, 7}, nullptr).disk();
  static const Bytes sound = [] {
    agent::DiskSpool spool(*disk, 7, 1 << 20, nullptr);
    spool.add_configuration(1, Bytes(9));
    for (std::uint8_t i = 0; i < 8; ++i) spool.append(i, 1, Bytes(20, i), {}, station::Birth{});
    return disk->read_whole(disk->list().front()).value();
  }();

  Bytes damaged = sound;
  if (size >= 3) {
    const auto at = damaged.begin() + static_cast<std::ptrdiff_t>((data[0] << 8 | data[1]) % damaged.size());
    damaged.insert(damaged.erase(at, at + std::min<std::ptrdiff_t>(data[2], damaged.end() - at)), data + 3,
                   data + size);
  }
  disk->create(disk->list().front())->write_at(0, damaged);
  agent::DiskSpool spool(*disk, 7, 1 << 20, nullptr);
  for (wire::Sequence sequence = spool.first(); sequence < spool.end(); ++sequence) {
    const station::SpooledFrame* frame = spool.read(sequence);
    MERIDIAN_CHECK(frame == nullptr ||
                   (frame->frame == Bytes(20, sequence) && spool.configuration(frame->config).size() == 9));
  }
  return 0;
}
