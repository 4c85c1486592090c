#pragma once

// Who signed in to a node, who was refused, and who read the archive there.

#include <functional>
#include <map>

#include "base/codec.hpp"

namespace meridian::node {

struct Access {
  // These numbers are stored: append only.
  enum class Kind : std::uint8_t { sign_in, refusal, read };

  Kind kind{};
  std::string user;  // Only a name that the site's authority or a token vouches for. Empty for a stranger.
  std::string address;
  std::string what;
  // Reads of one occasion, such as a connection, count as one. With 0, each counts.
  std::uint64_t occasion = 0;
  Instant data_from = Instant::max(), data_until = Instant::min();  // What was read, if that is known.
  MERIDIAN_FIELDS(kind, user, address, what, occasion, data_from, data_until)
};

using NoteAccess = std::function<void(Access)>;

// An access and its repeats.
struct AccessLine {
  Access access;
  Instant first, last;
  std::uint64_t count = 0;
  std::uint64_t revision = 0;  // Rises with every change, whatever the clock does.
  MERIDIAN_FIELDS(access, first, last, count, revision)
};

std::string_view to_string(Access::Kind kind);
// One line of ASCII, whatever the access holds.
std::string describe(const AccessLine& line);

// Counts every access in exactly one line. Each user has a ration of lines a day for each kind, and so have
// all strangers together. What passes a ration is counted in one more line. So a flood takes bounded room,
// and none of anybody else's.
class AccessTally {
 public:
  static constexpr std::size_t users_lines_a_day = 200, strangers_lines_a_day = 30;
  static constexpr std::size_t text_bytes_max = 240;
  static constexpr Duration repeats_within = 1h;
  static constexpr const char* many_addresses = "many";

  void note(Instant now, Access access);
  // A new line is due at once. Its changes wait longer as it ages, so that a steady user costs few writes.
  [[nodiscard]] std::vector<AccessLine> take_due(Instant now);
  [[nodiscard]] bool has_untaken() const { return untaken_ > 0 || !closed_.empty(); }

 private:
  using Key = std::tuple<Access::Kind, std::string, std::string, std::string, std::uint64_t>;
  struct Open {
    AccessLine line;
    std::uint64_t taken_revision = 0;
    Instant taken_at;
  };

  void close(const Open& open);

  std::chrono::sys_days day_;
  std::map<Key, Open> open_;
  std::map<std::pair<Access::Kind, std::string>, std::size_t> lines_today_;
  std::vector<AccessLine> closed_;
  std::size_t untaken_ = 0;  // Of the open lines.
};

}  // namespace meridian::node
