#include "replica/save/covers_file.hpp"

#include "base/log.hpp"
#include "replica/save/sealed_records.hpp"

namespace meridian::estimator {
namespace {

const char* const covers_name = "covers";

// What releases 0.3 to 0.5 kept in its place.
const char* const stopped_name = "stopped";
const char* const unkept_name = "unkept";
const char* const known_from_name = "known-from";

CoversFound read_earlier_marks(Disk& disk) {
  CoversFound found{.is_open_ended = true};
  archive::Cover cover;
  cover.show({0, archive::no_end});
  bool is_any_there = false;
  const auto take_out = [&](const char* name, const std::function<void(Reader&)>& read) {
    bool is_read = false;
    const bool is_there = for_each_sealed(disk, name, [&](Reader& fields) {
      read(fields);
      is_read = true;
    });
    if (is_there && !is_read) cover = {};
    is_any_there |= is_there;
  };
  take_out(known_from_name, [&](Reader& fields) { cover.remove({0, fields.read<Slot>()}); });
  take_out(unkept_name, [&](Reader& fields) {
    while (!fields.done()) cover.remove(fields.read<archive::SlotSpan>());
  });
  is_any_there |= for_each_sealed(disk, stopped_name, [&](Reader& fields) {
    const Slot horizon = fields.read<Slot>();
    found.file.stop = {.horizon = horizon, .claimed = horizon};
    if (!fields.done()) fields(found.file.stop->votes);  // Release 0.4 wrote none.
  });
  found.file.cover = cover.spans();
  return is_any_there ? found : CoversFound{.is_missing = true};
}

}  // namespace

CoversFound read_covers(Disk& disk) {
  try {
    CoversFound found;
    const auto read = [&](Reader& fields) { found.file = fields.read<CoversFile>(); };
    return for_each_sealed(disk, covers_name, read) ? found : read_earlier_marks(disk);
  } catch (const DiskError& error) {
    log::warn("can't tell what earlier starts left unsaved: {}", error.what());
    return {};
  }
}

void write_covers(Disk& disk, const CoversFile& file) {
  disk.replace_whole(covers_name, seal(file));
  // They would claim too much if they outlasted it. The next write syncs their removal.
  for (const char* name : {stopped_name, unkept_name, known_from_name}) disk.remove(name);
}

}  // namespace meridian::estimator
