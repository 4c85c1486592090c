#pragma once

#include <deque>
#include <map>

#include "devices/source.hpp"
#include "sttp/metadata.hpp"

namespace meridian::devices {

// Gathers the values of one STTP device into a station's frames. A frame's bytes depend only on the values,
// and not on their order, their packets or the time. So two concentrators make the same frame, or one makes a
// part of the other's (frames/partial.hpp).
//
// A frame goes on once it has all its values, or none that it lacks is awaited. If more come after all, it
// goes on once more, for the archive. A missing value is NaN. A digital word can't be, and zeros could pass
// for open breakers, so such a frame goes under a configuration without that word.
class FrameBuilder {
 public:
  using OnFrame =
      std::function<void(const frames::ConfigurationPtr&, Instant stamp, ByteView frame, const Arrival&)>;

  // Throws Error if the device can't be a station.
  FrameBuilder(const sttp::Device& device, const WantedStation& wanted, int nominal_hz);

  // Whether some signal that both have is read as something else.
  [[nodiscard]] bool reads_otherwise_than(const FrameBuilder& other) const;
  [[nodiscard]] const frames::ConfigurationPtr& configuration() const { return configuration_; }
  // For each place in the frame, its signal, or zeros if the device has none.
  [[nodiscard]] const std::vector<sttp::Guid>& signals() const { return signals_; }

  void set_nominal_hz(int nominal_hz);  // It changes no frame's bytes.
  // By place: the signals that the subscription has. No other is waited for.
  void expect(std::vector<bool> places);
  // Hands on all that the builder of the device's former metadata has, so that a change loses no value.
  void succeed(FrameBuilder& former, const OnFrame& on_frame);
  [[nodiscard]] bool is_like(const FrameBuilder& other) const {
    return signals_ == other.signals_ && configuration_->hash == other.configuration_->hash &&
           has_c37118_status_ == other.has_c37118_status_;
  }
  // From its like on the last connection, so that values that lag still join their frames.
  void take_parts_of(FrameBuilder& former) { parts_ = std::move(former.parts_); }

  // `now` is any time that never steps.
  void add(Duration now, std::size_t place, const sttp::Value& value, const OnFrame& on_frame);
  // After each packet, hands on those that will get no more values.
  void finish_overdue(Duration now, const OnFrame& on_frame);
  // As the connection ends. The newest may have been cut short, and another reader has that frame whole.
  void finish_all_but_the_newest(const OnFrame& on_frame);

 private:
  using Values = std::vector<std::optional<sttp::Value>>;  // By place.
  struct Draft {
    std::uint64_t serial = 0;  // From 1, in the order in which they were begun.
    Duration begun{};
    bool is_behind = false;  // The one that was begun before it has no earlier stamp.
    Values values;
    std::size_t count = 0;
    std::size_t count_sent = 0;
  };
  using Drafts = std::map<sttp::Ticks, Draft>;  // By their first value's time.
  struct Progress {                             // Of one signal.
    std::uint64_t first = 0;                    // The serial of the frame of its first value,
    std::uint64_t filled = 0;                   // that of its last,
    std::uint64_t heard = 0;                    // and the newest at that time.
    sttp::Ticks ticks = 0;                      // Of its last value.
    std::int64_t gap = 0;                       // In frames, between its last two values.
    std::int64_t stride = 1;                    // The lesser of the last two gaps.
  };

  bool fill(Duration now, std::size_t place, const sttp::Value& value, const OnFrame& on_frame);
  [[nodiscard]] bool lacks_time_quality(sttp::Ticks ticks) const;
  Draft& draft_for(Duration now, std::size_t place, sttp::Ticks ticks, const OnFrame& on_frame);
  [[nodiscard]] std::int64_t frames_between(sttp::Ticks from, sttp::Ticks until) const;
  [[nodiscard]] bool awaits(const Drafts::value_type& draft, const Progress& signal) const;
  [[nodiscard]] bool is_stray(const Draft& draft) const;
  void close(Drafts::iterator draft, const OnFrame& on_frame);
  void forget(Drafts::iterator part, const OnFrame& on_frame);
  void send(Draft& draft, bool archive_only, const OnFrame& on_frame);
  [[nodiscard]] frames::ConfigurationPtr sighted(const c37118::Configuration& configuration) const;
  const frames::ConfigurationPtr& configuration_with(std::span<const std::optional<sttp::Value>> words);

  bool has_c37118_status_;
  frames::ConfigurationPtr configuration_;
  frames::ConfigurationPtr reduced_;   // The last that was made without some digital words,
  std::vector<std::size_t> left_out_;  // and which those are, descending.
  std::vector<sttp::Guid> signals_;
  std::size_t time_quality_place_ = 0;
  std::deque<sttp::Value> early_time_qualities_;  // Their frames haven't begun.
  std::map<sttp::Guid, std::string> meanings_;    // What each signal is read as.
  std::uint16_t source_;                          // As its sightings name it.
  std::vector<bool> expected_;
  std::size_t expected_count_ = 0;
  bool has_a_predecessor_ = false;
  std::vector<Progress> progress_;
  Drafts drafts_;
  Drafts parts_;            // They have gone on without some values.
  sttp::Ticks newest_ = 0;  // Of the one that was begun last.
  std::uint64_t serial_ = 0;
  Bytes frame_;
};

}  // namespace meridian::devices
