#pragma once

#include <map>

#include "c37118/configuration.hpp"

namespace meridian::devices {

// Which of the three kinds of configuration frame to ask a device for. A device that lacks a kind may ignore
// the request, answer with another kind, or hang up.
class Kinds {
 public:
  explicit Kinds(c37118::FrameType preferred);

  // A CFG-1 needn't tell what a device does, and one whose CFG-3 is preferred may have a scale that only that
  // kind tells.
  [[nodiscard]] bool confirms(c37118::FrameType kind) const {
    return kind == kinds_.front() ||
           (kinds_.front() != c37118::FrameType::cfg3 && kind != c37118::FrameType::cfg1);
  }
  [[nodiscard]] std::size_t rank_of(c37118::FrameType kind) const;  // 0 is the best.
  // For a connection that has left so many requests unanswered.
  [[nodiscard]] c37118::FrameType to_try(std::size_t unanswered) const;
  // Those that are worth asking for now, best first. They count as asked.
  std::vector<c37118::FrameType> take_better(Duration now, c37118::FrameType than);

  void on_answer(c37118::FrameType kind);
  // The device has hung up. `has_answered` if it gave a configuration on that connection.
  void on_hang_up(Duration now, bool has_answered);

 private:
  struct Record {
    std::optional<Duration> asked_at;  // As a better kind, and not answered since.
    int hang_ups = 0;
    Duration shunned_for{}, shunned_until{};
  };

  std::vector<c37118::FrameType> kinds_;  // Best first.
  std::map<c37118::FrameType, Record> records_;
  std::size_t opening_ = 0;  // The rank of a connection's first request.
};

// A device that can't be asked may send several kinds that read differently, and one of them may be lost. Or
// it may have gone over to a lesser kind for good.
class LesserKinds {
 public:
  enum class Verdict : std::uint8_t {
    nothing_new,
    news,  // Frames should wait until it comes again, or the kind in use does.
    takes_over,
  };

  // `in_use` last came at `in_use_at`.
  Verdict take(Duration now, const c37118::Configuration& lesser, const c37118::Configuration& in_use,
               Duration in_use_at);
  void on_kind_in_use();

 private:
  struct Unused {
    c37118::Configuration configuration;
    int in_a_row = 0;  // Since the kind in use. Copies that come together count once.
    std::optional<Duration> counted_at;
    bool is_news = false;
  };

  std::map<c37118::FrameType, Unused> unused_;
};

}  // namespace meridian::devices
