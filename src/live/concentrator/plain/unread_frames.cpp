#include "concentrator/plain/unread_frames.hpp"

#include <fcntl.h>
#include <sys/socket.h>
#include <unistd.h>
#include <xxhash.h>

#include <cstring>

#include "agent/boot_clock.hpp"
#include "c37118/splitter.hpp"
#include "net/loop.hpp"

namespace meridian::concentrator {
namespace {

// The stream's name and then its bytes follow.
struct UnreadHead {
  std::uint64_t hash = 0;  // Of the rest of the head, and the name. Frames have checksums of their own.
  std::int64_t at_us = 0, age_max_us = 0;  // On that boot's steady clock.
  std::uint32_t boot = 0, stream_id = 0, name_bytes = 0, bytes = 0;
};
static_assert(std::has_unique_object_representations_v<UnreadHead>);

std::uint64_t hash_of_head(const std::uint8_t* head, std::size_t name_bytes) {
  return XXH3_64bits(head + sizeof UnreadHead::hash,
                     sizeof(UnreadHead) - sizeof UnreadHead::hash + name_bytes);
}

}  // namespace

UnreadWriter::UnreadWriter(const std::filesystem::path& folder, Duration age_max)
    : file_(folder / unread_file), age_max_(age_max), boot_(agent::read_boot_clock().boot) {}

void UnreadWriter::add(std::string_view stream, std::uint16_t stream_id, int descriptor) {
  const std::size_t start = size_ + sizeof(UnreadHead) + stream.size();
  if (start >= bytes_max) return;
  const ssize_t bytes = recv(descriptor, room_->data() + start, bytes_max - start, MSG_PEEK | MSG_DONTWAIT);
  if (bytes <= 0) return;
  UnreadHead head{.at_us = net::steady_clock() / 1us,
                  .age_max_us = age_max_ / 1us,
                  .boot = boot_,
                  .stream_id = stream_id,
                  .name_bytes = static_cast<std::uint32_t>(stream.size()),
                  .bytes = static_cast<std::uint32_t>(bytes)};
  std::uint8_t* place = room_->data() + std::exchange(size_, start + bytes);
  std::memcpy(place, &head, sizeof head);
  std::ranges::copy(stream, place + sizeof head);
  head.hash = hash_of_head(place, stream.size());
  std::memcpy(place, &head, sizeof head);
}

void UnreadWriter::write() const {
  if (size_ == 0) return;
  const int file = open(file_.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600);
  std::ignore = ::write(file, room_->data(), size_);
  close(file);
}

std::vector<UnreadFrames> read_unread_frames(ByteView content) {
  std::vector<UnreadFrames> chunks;
  for (UnreadHead head; content.size() >= sizeof head;) {
    std::memcpy(&head, content.data(), sizeof head);
    ByteView rest = content.subspan(sizeof head);
    if (head.name_bytes > std::min<std::size_t>(rest.size(), 1024) ||
        head.hash != hash_of_head(content.data(), head.name_bytes)) {
      content = content.subspan(1);
      continue;
    }
    UnreadFrames& chunk =
        chunks.emplace_back(UnreadFrames{std::string(as_text(rest.first(head.name_bytes))), head.boot});
    rest = rest.subspan(head.name_bytes);
    const ByteView bytes = rest.first(std::min<std::size_t>(head.bytes, rest.size()));
    content = rest.subspan(bytes.size());
    const devices::Arrival arrival{false, head.at_us * 1us, head.age_max_us * 1us};
    c37118::Splitter().feed(bytes, [&](const c37118::Header& header, ByteView frame) {
      if (header.type == c37118::FrameType::data && header.stream_id == head.stream_id)
        chunk.frames.push_back({{frame.begin(), frame.end()}, arrival});
    });
  }
  return chunks;
}

}  // namespace meridian::concentrator
