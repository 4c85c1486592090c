#pragma once

#include <deque>

#include "devices/sttp/publisher_link.hpp"
#include "net/mailbox.hpp"

namespace meridian::devices {

// Reads an STTP publisher on a thread of its own, because its metadata alone can take a second. The caller's
// loop gets only finished frames, and few in one turn, so the publisher can't delay other stations.
class SttpReader final : public Source {
 public:
  // They run on the caller's loop, and may not destroy the reader.
  struct Handlers {
    std::function<void(const StationFrames::Frame&)> on_frame;  // Sightings too.
    std::function<void(const std::string& cause)> on_trouble;  // Not repeated while the cause stays the same.
  };

  SttpReader(net::Loop& loop, const PublisherLink::Settings& settings, Handlers handlers);
  ~SttpReader() override;

  void want(const std::vector<WantedStation>& stations);
  void set_nominal_hz(int nominal_hz);
  void pass_to(Handlers handlers);

  [[nodiscard]] bool is_connected() const override { return state_.first; }
  [[nodiscard]] std::string trouble() const override { return state_.second; }
  void confirm() override;
  [[nodiscard]] bool awaits_an_answer() const override {
    return confirmations_awaited_ > 0 || !frames_.empty();
  }
  // As in net::Loop, for the frames that the caller has been given.
  [[nodiscard]] Duration read_through() const { return read_through_; }

 private:
  using State = std::pair<bool, std::string>;
  struct Report {
    State state;
    std::vector<StationFrames::Frame> frames;
    Duration read_through{};
    bool confirms = false;
  };
  using Reports = net::Mailbox<std::shared_ptr<Report>>;

  void take(Report& report);
  void hand_on_some();

  Handlers handlers_;
  State state_;
  std::deque<StationFrames::Frame> frames_;
  Duration read_through_{};
  std::deque<std::pair<std::uint64_t, Duration>> marks_;  // It moves there once so many are handed on.
  std::uint64_t handed_on_ = 0;
  int confirmations_awaited_ = 0;
  net::Timer timer_;

  std::shared_ptr<Reports> reports_ = std::make_shared<Reports>();
  std::atomic<std::size_t> waiting_bytes_ = 0;

  net::LoopThread thread_;  // The rest belongs to it.
  Report unsent_;
  std::optional<PublisherLink> link_;
};

}  // namespace meridian::devices
