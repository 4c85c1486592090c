#pragma once

#include <array>

#include "concentrator/sources/link_pace.hpp"
#include "concentrator/sources/range_set.hpp"
#include "concentrator/timing/frame_age.hpp"
#include "frames/station_configuration.hpp"
#include "node/node.hpp"

namespace meridian::concentrator {

// The concentrator's end of one connection of the acknowledged link: its configurations and its receipts.
class StationLink {
 public:
  // `number` tells this connection from the station's earlier ones, whose sequence numbers meant other
  // frames.
  StationLink(node::Host& host, StationId station, std::uint64_t number)
      : host_(host), station_(station), number_(number), began_(host.steady_time()) {}

  [[nodiscard]] std::uint64_t number() const { return number_; }
  [[nodiscard]] Duration began() const { return began_; }  // By the steady clock.
  // Not while it still waits to see the station's clock, by which frames without an age are judged.
  [[nodiscard]] bool is_ready_for_backfill() const;

  void prefetch_for_frame() const;

  // Throws Malformed.
  void add_configuration(ByteView frame);
  [[nodiscard]] const frames::ConfigurationPtr* find_configuration(wire::ConfigTag tag) const;

  // False for a frame that is already on its way to the stores. Throws Malformed.
  bool receive(const wire::LinkFrame& frame);
  void hold(wire::Sequence sequence) { held_.insert(sequence); }
  void release(wire::Sequence sequence) { held_.erase(sequence); }
  void acknowledge(wire::Sequence sequence, Instant report_by);
  void refuse(wire::Sequence sequence);

  // Receipts are most of what a concentrator sends, so acknowledgements wait until there are `batch` of them,
  // or one can wait no longer. A receipt is also due for a refusal, for credit, for a new state, and after a
  // whole interval or two without answers.
  void begin_interval(wire::ConcentratorState state);
  [[nodiscard]] bool owes_receipt(Instant now, int batch) const {
    return owes_receipt_ || unreported_ >= batch || now >= report_by_;
  }
  [[nodiscard]] Instant report_by() const { return report_by_; }
  void send_receipt();

  // In frames. ResendBudget keeps these.
  struct Resends {
    int wanted = 0;
    double place = 0;         // The lowest is served first.
    int credit = 0;           // For this interval.
    bool wished = false;      // That credit was asked for, and so is given only once.
    bool is_pressed = false;  // Its spool is over half full, so it goes before the others.
    int last_credit = 0;
  } resends;
  LinkPace pace;
  AgeGauge ages;
  bool asked_for_clock = false;

 private:
  void answer(RangeSet& answers, wire::Sequence sequence);

  node::Host& host_;
  StationId station_;
  std::uint64_t number_;
  Duration began_;
  struct Known {
    wire::ConfigTag tag = 0;
    frames::ConfigurationPtr configuration;
  };
  std::array<Known, wire::link_configurations_kept> configurations_;  // The latest first.
  RangeSet saved_, refused_, held_;
  std::size_t new_ranges_ = 0;  // Since the last receipt.
  int unreported_ = 0;
  Instant report_by_ = Instant::max();
  wire::ConcentratorState state_{};
  int credit_to_send_ = 0;
  bool by_datagram_ = false;
  bool has_had_live_frame_ = false;
  int quiet_intervals_ = 0;  // Whole ones, since the last answer or the last receipt for want of any.
  bool owes_receipt_ = false;
};

}  // namespace meridian::concentrator
