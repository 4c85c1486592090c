#include "changes/intents.hpp"

#include <algorithm>

#include "base/codec.hpp"
#include "base/log.hpp"

namespace meridian::changes {
namespace {

constexpr const char* file_name = "intents";
constexpr Duration pause_after_unsaved_intents = 1s;

struct IntentsFile {
  static constexpr std::uint8_t kind = 1;  // Its format.
  std::vector<Digest> ids;
  MERIDIAN_FIELDS(ids)
};

}  // namespace

// It needs no checksum: the loss of one store's list is that of one disk, and an id that no change has is
// overruled to no effect.
void Intents::load() {
  try {
    if (const auto bytes = host_.disk().read_whole(file_name)) saved_ = decode<IntentsFile>(*bytes).ids;
  } catch (const DiskError& error) {
    save_again_at_ = host_.steady_time() + pause_after_unsaved_intents;
    return log::warn("can't note site changes: {}", error.what());
  } catch (const Error& error) {
    log::warn("passing over {}, which other stores hold too: {}", file_name, error.what());
  }
  is_loaded_ = true;
  for (const Digest& id : std::exchange(ids_, saved_)) {
    if (std::ranges::count(ids_, id) == 0) ids_.push_back(id);
  }
}

void Intents::note(const Digest& id) {
  if (std::ranges::count(ids_, id) == 0) {
    std::erase_if(ids_, is_settled_);
    ids_.push_back(id);
  }
  if (!is_loaded_ && host_.steady_time() >= save_again_at_) load();
  if (!is_loaded_ || saving_ || ids_ == saved_ || host_.steady_time() < save_again_at_) return;
  saving_ = true;
  const auto failure = std::make_shared<std::optional<std::string>>();
  disk_worker_.submit(
      [&disk = host_.disk(), ids = ids_, failure] {
        try {
          disk.replace_whole(file_name, encode(IntentsFile{ids}));
        } catch (const Error& error) {
          *failure = error.what();
        }
      },
      [this, ids = ids_, failure](Instant) {
        saving_ = false;
        if (!*failure) return void(saved_ = ids);
        log::warn("could not note a site change: {}", **failure);
        save_again_at_ = host_.steady_time() + pause_after_unsaved_intents;
      });
}

}  // namespace meridian::changes
